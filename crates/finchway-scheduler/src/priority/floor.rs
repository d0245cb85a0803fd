//! The progress floor: finds the flows that priority has kept waiting for too long.

use std::collections::BTreeSet;

use super::{FlowId, Micros};

/// Three hops in a row may each hold a circuit this long, and it still moves once a second.
const MIN_WAIT: Micros = 250_000;
const MAX_WAIT: Micros = 600_000;

/// A promoted flow sends one cell.
const MIN_PROMOTION_BYTES: usize = 512;
const MAX_PROMOTION_BYTES: usize = 2048;

/// The largest share of the rate that promoted flows take, in percent. Promotions are spaced to
/// match, so flows that became overdue together do not form one burst.
const MAX_SHARE_PERCENT: u64 = 80;

/// Promotions that a late timer may catch up on.
const MAX_CATCH_UP: Micros = 4_000;

#[derive(Debug, Default)]
pub(super) struct ProgressFloor {
    /// Ready flows that are not promoted, longest wait first.
    flows: BTreeSet<(Micros, FlowId)>,
    next_promotion_at: Micros,
}

impl ProgressFloor {
    pub fn insert_flow(&mut self, id: FlowId, waiting_since: Micros) {
        self.flows.insert((waiting_since, id));
    }

    pub fn remove_flow(&mut self, id: FlowId, waiting_since: Micros) {
        self.flows.remove(&(waiting_since, id));
    }

    pub fn get_flow_count(&self) -> usize {
        self.flows.len()
    }

    /// The permitted wait grows with the number of flows, to keep the floor's share near half.
    pub fn get_next_promotion_time(&self, rate: u64) -> Option<Micros> {
        let (waiting_since, _) = self.flows.first()?;
        let wait = 2 * compute_duration(self.flows.len() * MAX_PROMOTION_BYTES, rate);
        Some(
            self.next_promotion_at
                .max(waiting_since + wait.clamp(MIN_WAIT, MAX_WAIT)),
        )
    }

    pub fn pop_overdue_flow(&mut self, rate: u64, now: Micros) -> Option<(FlowId, Micros)> {
        if now < self.get_next_promotion_time(rate)? {
            return None;
        }
        self.flows
            .pop_first()
            .map(|(waiting_since, id)| (id, waiting_since))
    }

    /// Delays the next promotion by the cell that the flow is expected to send.
    pub fn charge_promotion(&mut self, last_service_bytes: usize, rate: u64, now: Micros) {
        let byte_count = last_service_bytes.clamp(MIN_PROMOTION_BYTES, MAX_PROMOTION_BYTES);
        self.next_promotion_at = self.next_promotion_at.max(now.saturating_sub(MAX_CATCH_UP))
            + compute_duration(byte_count, rate) * 100 / MAX_SHARE_PERCENT;
    }
}

fn compute_duration(byte_count: usize, rate: u64) -> Micros {
    byte_count as u64 * 1_000_000 / rate.max(1)
}
