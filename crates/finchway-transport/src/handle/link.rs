use std::{sync::Arc, time::Duration};

use finchway_datapath::{Command, LinkCommand, LinkKey, Permit};
use finchway_protocol::{
    frame::{CircuitPurpose, CreateRequest},
    handshake::{HandshakeReply, OnionPublicKey},
    identity::Identity,
    onion::Report,
    reason::{RefusalReason, TeardownReason},
};
use tokio::sync::{oneshot, watch};

use super::{BuildError, Circuit};
use crate::inbox::{Inboxes, Request};

/// Decides on the circuits that one link's peer requests.
pub trait CircuitAcceptor: Send {
    /// Runs on the data-path thread, so it must not block or do public-key work.
    ///
    /// An error refuses the circuit at once. Otherwise answer later, from any thread, with
    /// [`Circuit::accept`] or [`Circuit::refuse`]. `request.purpose` is a known one, and
    /// `request.position` is below [`MAX_HOP_COUNT`](finchway_protocol::onion::MAX_HOP_COUNT).
    fn admit_circuit(
        &mut self,
        request: CreateRequest,
        circuit: Circuit,
    ) -> Result<Permit, RefusalReason>;
}

/// A TLS connection to a neighbour. Dropping the handle leaves it open; it closes by itself after
/// its idle timeout without a circuit.
#[derive(Clone)]
pub struct Link {
    pub(crate) inboxes: Arc<Inboxes>,
    pub(crate) worker: usize,
    pub(crate) key: LinkKey,
    pub(crate) close_reason: watch::Receiver<Option<TeardownReason>>,
}

impl Link {
    /// Builds a client's circuit whose first hop is this link's peer.
    pub async fn build_circuit(
        &self,
        identity: Identity,
        onion_key: &OnionPublicKey,
        purpose: CircuitPurpose,
    ) -> Result<Circuit, BuildError> {
        let (initiator, handshake) = self.inboxes.start_handshake(&identity, onion_key, 0)?;
        let (mut circuit, reply) = self
            .request_circuit(CreateRequest {
                position: 0,
                purpose,
                handshake,
            })
            .await?;
        circuit.add_hop(identity, initiator.finish(&reply)?);
        Ok(circuit)
    }

    /// Sends `request` and waits for the peer's answer. The caller sets the timeout; dropping the
    /// future tears the circuit down.
    pub async fn request_circuit(
        &self,
        request: CreateRequest,
    ) -> Result<(Circuit, HandshakeReply), BuildError> {
        let (reply, circuit) = oneshot::channel();
        self.inboxes.post_requests(
            self.worker,
            [Request::CreateCircuit {
                link: self.key,
                request,
                reply,
            }],
        );
        let circuit = circuit.await.map_err(|_| {
            BuildError::Closed(Report {
                position: None,
                reason: self.get_close_reason(),
            })
        })?;
        let reply = circuit.receive_handshake_reply().await?;
        Ok((circuit, reply))
    }

    /// Sends padding, with the priority of a long download, until `duration` after the latest call.
    pub fn send_padding(&self, duration: Duration) {
        self.post_command(LinkCommand::SendPadding(duration));
    }

    /// Replaces the default of two minutes. The time counts from the link's last circuit.
    pub fn set_idle_timeout(&self, timeout: Duration) {
        self.post_command(LinkCommand::SetIdleTimeout(timeout));
    }

    /// Declares that a proxy or bridge ends the TCP connection, and so hides the path's queue.
    pub fn mark_indirect(&self) {
        (self.inboxes).post_requests(self.worker, [Request::MarkLinkIndirect(self.key)]);
    }

    pub fn is_closed(&self) -> bool {
        self.close_reason.borrow().is_some() || self.close_reason.has_changed().is_err()
    }

    pub async fn wait_closed(&self) -> TeardownReason {
        // An error means that the worker has stopped, which closes the link too.
        let _ = self.close_reason.clone().wait_for(Option::is_some).await;
        self.get_close_reason()
    }

    /// Resets the connection and tears down its circuits.
    pub fn close(&self) {
        self.post_command(LinkCommand::Close);
    }

    fn post_command(&self, command: LinkCommand) {
        self.inboxes
            .post_command(self.worker, Command::Link(self.key, command));
    }

    fn get_close_reason(&self) -> TeardownReason {
        self.close_reason
            .borrow()
            .unwrap_or(TeardownReason::LinkClosed)
    }
}
