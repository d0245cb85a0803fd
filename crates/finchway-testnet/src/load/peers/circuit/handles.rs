//! The handles through which a flow uses an emulated circuit on a link's task.

use std::time::Instant;

use anyhow::{Context, Result};
use finchway_directory::RelayRecord;
use finchway_protocol::frame::{CircuitId, CircuitPurpose, CreateRequest};
use finchway_protocol::handshake::Initiator;
use finchway_protocol::message::Message;
use finchway_protocol::onion::Onion;
use finchway_protocol::stream::{DOWNLOAD_WINDOW, StreamReceiver};
use tokio::sync::{mpsc, oneshot, watch};

use super::{ClientEnd, Command, Progress};
use crate::load::request::Request;

/// A flow's handle for sending requests. Dropping it closes the circuit.
pub struct RequestSender {
    link: mpsc::UnboundedSender<Command>,
    circuit_id: CircuitId,
    closes_circuit: bool,
}

/// A flow's view of the response bytes that its link has verified.
pub struct ResponseReceiver {
    progress: watch::Receiver<Progress>,
    failure: oneshot::Receiver<anyhow::Error>,
    reported_bytes: u64,
}

impl RequestSender {
    /// Leaves the circuit open until `close_at`, or else until the run ends.
    pub fn keep_circuit_open(mut self, close_at: Option<Instant>) -> Result<()> {
        self.closes_circuit = false;
        close_at.map_or(Ok(()), |time| {
            send_command(&self.link, Command::CloseAt(self.circuit_id, time))
        })
    }

    pub fn send_request(&self, request: Request) -> Result<()> {
        send_command(&self.link, Command::Send(self.circuit_id, request))
    }
}

impl Drop for RequestSender {
    fn drop(&mut self) {
        if self.closes_circuit {
            // A closed link has no circuits.
            let _ = self.link.send(Command::Close(self.circuit_id));
        }
    }
}

impl ResponseReceiver {
    /// Waits for the next `byte_count` bytes, and calls `on_progress` as they arrive.
    pub async fn receive_bytes(
        &mut self,
        byte_count: u64,
        mut on_progress: impl FnMut(usize),
    ) -> Result<()> {
        let end_offset = self.reported_bytes.saturating_add(byte_count);
        while self.reported_bytes < end_offset {
            let start_offset = self.reported_bytes;
            let progress = self
                .wait_until(|progress| progress.verified_bytes > start_offset)
                .await?;
            self.reported_bytes = progress.verified_bytes.min(end_offset);
            on_progress((self.reported_bytes - start_offset) as usize);
        }
        Ok(())
    }

    async fn wait_until(&mut self, condition: impl FnMut(&Progress) -> bool) -> Result<Progress> {
        let progress = self
            .progress
            .wait_for(condition)
            .await
            .map(|progress| *progress);
        match progress {
            Ok(progress) => Ok(progress),
            Err(_) => Err((&mut self.failure).await.context("the link is closed")?),
        }
    }
}

impl ClientEnd {
    /// Creates a circuit to `relay` on `link`, sends `first_message`, and waits for its answer.
    pub async fn open(
        link: &mpsc::UnboundedSender<Command>,
        relay: &RelayRecord,
        (position, purpose): (u8, CircuitPurpose),
        first_message: Option<Message<'static>>,
        will_fail: bool,
    ) -> Result<(ResponseReceiver, RequestSender)> {
        let (initiator, handshake) = Initiator::start(&relay.identity, &relay.onion_key, position)?;
        let (progress_sender, progress) = watch::channel(Progress::default());
        let (failure_sender, failure) = oneshot::channel();
        let mut receiver = StreamReceiver::new(DOWNLOAD_WINDOW, Instant::now());
        receiver.grant_base_window(usize::MAX, Instant::now());
        // The open carries this credit.
        receiver.take_resume_point();
        let client = Box::new(Self {
            position,
            initiator: Some(initiator),
            onion: Onion::default(),
            next_message: first_message,
            will_fail,
            receiver,
            is_acknowledgement_due: false,
            probe_count: 0,
            is_receipt_due: false,
            acknowledge_at: None,
            progress: progress_sender,
            failure: Some(failure_sender),
        });
        send_command(
            link,
            Command::Create(
                CreateRequest {
                    position,
                    purpose,
                    handshake,
                },
                client,
            ),
        )?;
        let mut receiver = ResponseReceiver {
            progress,
            failure,
            reported_bytes: 0,
        };
        let progress = receiver.wait_until(|progress| progress.is_open).await?;
        let sender = RequestSender {
            link: link.clone(),
            closes_circuit: true,
            circuit_id: progress
                .circuit_id
                .context("a cell preceded the handshake")?,
        };
        Ok((receiver, sender))
    }
}

fn send_command(link: &mpsc::UnboundedSender<Command>, command: Command) -> Result<()> {
    link.send(command).ok().context("the link is closed")
}
