//! Links that cross a proxy or bridge, so that their sockets describe only a part of the path.

use std::time::Instant;

use finchway_protocol::ProtocolError;
use finchway_scheduler::DeliveryWindow;

use super::{Egress, get_socket};

impl Egress {
    /// Gives the link a [`DeliveryWindow`] at its next write. Returns false if it was indirect already.
    pub fn mark_indirect(&mut self, index: usize) -> bool {
        !std::mem::replace(&mut get_socket(&mut self.sockets, index).is_indirect, true)
    }

    /// Times no write of the link. Its ACKs never cross the uplink, although its bytes may.
    pub fn stop_timing(&mut self, index: usize) {
        get_socket(&mut self.sockets, index).is_timed = false;
    }

    /// Returns the size of an indirect link's writes, which the pacer must not split, or 0.
    pub fn compute_indirect_batch(&mut self, index: usize) -> usize {
        let window = &get_socket(&mut self.sockets, index).delivery_window;
        window
            .as_ref()
            .map_or(0, |window| window.compute_batch_bytes())
    }

    /// Announces a link's next write, and returns whether it must end with a `DeliveryRequest`.
    pub fn request_delivery(&mut self, index: usize, byte_count: usize, now: Instant) -> bool {
        get_socket(&mut self.sockets, index).is_indirect
            && (self.ensure_delivery_window(index, now)).take_request(byte_count, now)
    }

    /// Returns the field of the `Delivered` frame for a request that has just arrived.
    pub fn confirm_request(&mut self, index: usize, now: Instant) -> u32 {
        self.ensure_delivery_window(index, now).confirm_request(now)
    }

    /// Applies the peer's `Delivered` frame.
    pub fn handle_delivery(
        &mut self,
        index: usize,
        elapsed_micros: u32,
        now: Instant,
    ) -> Result<(), ProtocolError> {
        let window = get_socket(&mut self.sockets, index)
            .delivery_window
            .as_mut();
        match window.is_some_and(|window| window.handle_confirmation(elapsed_micros, now)) {
            true => Ok(()),
            false => Err(ProtocolError::Unexpected("Delivered without a request")),
        }
    }

    fn ensure_delivery_window(&mut self, index: usize, now: Instant) -> &mut DeliveryWindow {
        let window = &mut get_socket(&mut self.sockets, index).delivery_window;
        window.get_or_insert_with(|| Box::new(DeliveryWindow::new(now)))
    }
}
