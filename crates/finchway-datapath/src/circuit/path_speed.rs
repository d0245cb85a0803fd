//! Decides from one circuit's own grants and receipts whether its later hops are too slow for large cells.
//!
//! Relays cannot split a cell, and their initial windows take dozens at once, however slow the last hop is.
//! So a transfer's cells are small until the grants can show that. See `journal/bounded-queues.md`.

use std::time::Duration;

use finchway_protocol::{credit::CIRCUIT_WINDOW, probe::Prober, stream::MAX_UNCONFIRMED_BYTES};

/// With a longer wait for credit, a circuit gets fewer than about three large cells a second.
const MAX_LARGE_CELL_CREDIT_WAIT: Duration = Duration::from_millis(1200);

/// The peer has had more than a first flight once it confirms the first of these, or once the later
/// hops have granted credit for the second.
const CONFIRMED_DATA_BYTES: u64 = CIRCUIT_WINDOW as u64;
const GRANTED_DATA_BYTES: u64 = 3 * CIRCUIT_WINDOW as u64;

#[derive(Default)]
pub(crate) struct PathSpeed {
    /// How long the circuit was blocked before its latest grant, if it has had one.
    last_credit_wait: Option<Duration>,
    /// The number of the probe that follows [`CONFIRMED_DATA_BYTES`].
    probe_number: Option<u64>,
    /// Below this count of the circuit's data, cells may be large for a stream that has moved here.
    moved_data_bytes: u64,
}

impl PathSpeed {
    pub fn record_grant(&mut self, credit_wait: Duration) {
        self.last_credit_wait = Some(credit_wait);
    }

    /// In small cells, the data that a move repeats would take many turns of a progress floor.
    /// A stream that `is_transfer` keeps large ones until a grant is late.
    pub fn record_move(&mut self, is_transfer: bool, prober: &Prober) {
        self.moved_data_bytes = match is_transfer {
            true => u64::MAX,
            false => (self.moved_data_bytes)
                .max(prober.get_sent_data_bytes() + MAX_UNCONFIRMED_BYTES as u64),
        };
    }

    /// Takes the bulk cell that is being written.
    pub fn record_bulk_cell(&mut self, prober: &mut Prober) {
        let sent_bytes = prober.get_sent_data_bytes();
        if (CONFIRMED_DATA_BYTES.max(self.moved_data_bytes)..GRANTED_DATA_BYTES)
            .contains(&sent_bytes)
        {
            (self.probe_number).get_or_insert_with(|| prober.require_probe());
        }
    }

    /// Returns whether the next cell may be large. With a bulk window, the first grant suffices.
    pub fn is_fast(&self, is_bulk: bool, has_window: bool, prober: &Prober) -> bool {
        let sent_bytes = prober.get_sent_data_bytes();
        let is_measured = (has_window && self.last_credit_wait.is_some())
            || sent_bytes >= GRANTED_DATA_BYTES
            || (self.probe_number)
                .is_some_and(|number| prober.get_answered_probe_count() >= number);
        (!is_bulk || is_measured || sent_bytes < self.moved_data_bytes)
            && (self.last_credit_wait).is_none_or(|wait| wait <= MAX_LARGE_CELL_CREDIT_WAIT)
    }
}
