//! What the circuits of hidden services need beyond other circuits.

use finchway_datapath::{Address, CircuitCommand, TokenScope};
use finchway_protocol::{
    extension::ExtensionSet,
    frame::CircuitPurpose,
    handshake::{HandshakeReply, HandshakeRequest, HopKeys, ServiceInitiator},
    identity::Identity,
    message::{ControlMessage, HopAddress},
};

use super::{BuildError, Circuit};

impl Circuit {
    /// Like [`Self::extend_to`], from a client's third hop to the gateway or store `relay`.
    ///
    /// A stream that has been opened on the circuit moves only to circuits with the same `far_end`.
    /// Returns the transcript hash, and the extensions that `far_end` has accepted.
    pub async fn extend_to_service(
        &mut self,
        address: impl Into<HopAddress>,
        relay: Identity,
        far_end: Identity,
        (initiator, handshake): (ServiceInitiator, HandshakeRequest),
    ) -> Result<([u8; 32], ExtensionSet), BuildError> {
        self.send_message(ControlMessage::Extend {
            address: address.into(),
            identity: relay,
            purpose: CircuitPurpose::Service,
            handshake,
        });
        let keys = initiator.finish(&self.receive_handshake_reply().await?)?;
        let outcome = (keys.transcript_hash, keys.extensions);
        self.add_hop(far_end, keys);
        Ok(outcome)
    }

    /// Makes this node the far end of a circuit that it has built, after it has answered a client's
    /// handshake for the next position. The last hop must join the circuit to that client's.
    ///
    /// Messages that were sent before still go to that hop. Send none until the client's first event.
    /// The circuit then raises [`CircuitEvent::StreamRequested`](super::CircuitEvent::StreamRequested),
    /// like an accepted one, and resumes only the streams that were opened in `scope`.
    pub fn become_far_end(&self, keys: HopKeys, scope: TokenScope) {
        self.post_command(CircuitCommand::BecomeFarEnd(keys, scope));
    }

    /// Accepts this admitted circuit with `reply` and without a layer, and from then on forwards cells
    /// between it and `listener`, which has this node's layer.
    pub fn join_listener(mut self, mut listener: Self, reply: HandshakeReply) {
        self.mark_consumed();
        listener.mark_consumed();
        self.post_command(CircuitCommand::JoinListener {
            listener: listener.get_address(),
            reply,
        });
    }

    /// Returns the name under which [`Reservation::record_attachment`](crate::Reservation::record_attachment)
    /// reports the circuit.
    pub fn get_id(&self) -> Address {
        self.get_address()
    }
}
