//! The client's side of a circuit on a raw link, which grants credit and reads the answers.

use std::iter;

use finchway_protocol::{
    cell::CellSize,
    frame::Frame,
    message::{Message, OpenRequest, StreamId, StreamMessage},
    onion::Onion,
    reason::ResetReason,
};
use finchway_transport::frame_stream::FrameStream;

use super::{CIRCUIT_ID, run_with_timeout};

/// Fits a large cell.
pub const MAX_BATCH_SIZE: usize = 32;

pub struct RawCircuit {
    link: FrameStream,
    onion: Onion,
    next_stream_id: u32,
}

impl RawCircuit {
    pub fn new((link, onion): (FrameStream, Onion)) -> Self {
        Self {
            link,
            onion,
            next_stream_id: 0,
        }
    }

    pub fn queue_messages(&mut self, size: CellSize, messages: &[Message<'_>]) {
        self.link
            .queue_messages(CIRCUIT_ID, &mut self.onion, size, messages);
    }

    /// Sends `requests` in one cell, and returns the reasons of their resets.
    pub async fn exchange_opens(&mut self, requests: &[OpenRequest]) -> Vec<ResetReason> {
        let first_id = self.next_stream_id;
        self.next_stream_id += requests.len() as u32;
        let messages: Vec<_> = (first_id..)
            .zip(requests)
            .map(|(id, request)| {
                Message::Stream(StreamId(id), StreamMessage::Open(request.clone()))
            })
            .collect();
        self.queue_messages(CellSize::Large, &messages);
        let mut reasons = Vec::new();
        while reasons.len() < requests.len() {
            let select_reason = |message: &Message<'_>| match *message {
                Message::Stream(_, StreamMessage::Reset(reason)) => Some(reason),
                _ => None,
            };
            reasons.extend(self.receive_messages(select_reason).await);
        }
        reasons
    }

    /// Returns what `select` finds in the next cell.
    pub async fn receive_messages<T>(
        &mut self,
        select: impl Fn(&Message<'_>) -> Option<T>,
    ) -> Vec<T> {
        let cell = run_with_timeout(self.receive_cell()).await;
        let mut cell = cell.expect("the circuit is open");
        let mut payload = self.onion.open_cell(&mut cell).unwrap();
        iter::from_fn(|| Message::decode(&mut payload).unwrap())
            .filter_map(|message| select(&message))
            .collect()
    }

    /// Discards cells, after which none can be read. Cancel-safe.
    pub async fn wait_destroyed(&mut self) {
        while self.receive_cell().await.is_some() {}
    }

    /// Returns `None` once the circuit is destroyed. Cancel-safe.
    async fn receive_cell(&mut self) -> Option<Vec<u8>> {
        let find_cell = self.link.find_frame(|frame| match frame {
            Frame::Cell {
                circuit_id: CIRCUIT_ID,
                cell,
                ..
            } => Some(Some(cell.to_vec())),
            Frame::Destroy { .. } => Some(None),
            _ => None,
        });
        let cell = find_cell.await.unwrap()?;
        self.link.queue_frame(&Frame::Credit {
            circuit_id: CIRCUIT_ID,
            byte_count: cell.len() as u32,
        });
        Some(cell)
    }
}
