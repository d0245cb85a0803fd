//! The progress floor: finds the flows that priority has kept waiting for too long.

use std::collections::BTreeSet;

use super::{FlowId, Micros};

/// Three hops in a row may each hold a circuit this long, and it still moves once a second.
const PROMOTION_WAIT: Micros = 250_000;

/// After a flow has sent this many bytes at once, the floor starts counting this much later, because
/// each promotion costs a write. The delay runs from the flow's last output and not from its input,
/// so the delays of several hops do not add up.
const LARGE_SERVICE_BYTES: usize = 8 * 1024;
const LARGE_SERVICE_DELAY: Micros = 225_000;

/// This long after its promotion, a flow may pass interactive flows too.
const ESCALATION_WAIT: Micros = 100_000;

/// A promoted flow sends one cell.
const MIN_PROMOTION_BYTES: usize = 512;
const MAX_PROMOTION_BYTES: usize = 2048;

/// The largest share of the rate that promoted flows take, in percent. Promotions are spaced to
/// match, so flows that became overdue together do not form one burst.
const MAX_SHARE_PERCENT: u64 = 60;

/// Once the floor is this far behind, the promise of progress is at risk and it takes the full rate.
const URGENT_WAIT: Micros = 550_000;

/// Promotions that a late timer may catch up on.
const MAX_CATCH_UP: Micros = 4_000;

#[derive(Debug, Default)]
pub(super) struct ProgressFloor {
    /// Ready flows that are not promoted, longest wait first.
    flows: BTreeSet<(Micros, FlowId)>,
    next_promotion_at: Micros,
    /// Interactive bytes that no escalated flow has matched yet.
    escalation_credit: usize,
}

impl ProgressFloor {
    pub fn insert_flow(&mut self, id: FlowId, waiting_since: Micros) {
        self.flows.insert((waiting_since, id));
    }

    pub fn remove_flow(&mut self, id: FlowId, waiting_since: Micros) {
        self.flows.remove(&(waiting_since, id));
    }

    pub fn get_next_promotion_time(&self) -> Option<Micros> {
        let (waiting_since, _) = self.flows.first()?;
        Some(self.next_promotion_at.max(waiting_since + PROMOTION_WAIT))
    }

    pub fn pop_overdue_flow(&mut self, now: Micros) -> Option<FlowId> {
        if now < self.get_next_promotion_time()? {
            return None;
        }
        self.flows.pop_first().map(|(_, id)| id)
    }

    /// Delays the next promotion by the cell that the flow is expected to send.
    pub fn charge_promotion(
        &mut self,
        last_service_bytes: usize,
        wait: Micros,
        rate: u64,
        now: Micros,
    ) {
        let share_percent = if wait < URGENT_WAIT {
            MAX_SHARE_PERCENT
        } else {
            100
        };
        let floor_rate = (rate / 100 * share_percent).max(1);
        self.next_promotion_at = self.next_promotion_at.max(now.saturating_sub(MAX_CATCH_UP))
            + predict_cell_bytes(last_service_bytes) as u64 * 1_000_000 / floor_rate;
    }

    /// Less than one cell of credit carries over, so escalated flows never form a burst.
    pub fn record_interactive_service(&mut self, byte_count: usize) {
        self.escalation_credit = self.escalation_credit.min(MAX_PROMOTION_BYTES) + byte_count;
    }

    /// Returns whether a promoted flow may pass the interactive flows, and charges it if so.
    pub fn take_escalation(&mut self, wait: Micros, last_service_bytes: usize) -> bool {
        let byte_count = predict_cell_bytes(last_service_bytes);
        let is_due = wait >= ESCALATION_WAIT && self.escalation_credit >= byte_count;
        if is_due {
            self.escalation_credit -= byte_count;
        }
        is_due
    }
}

/// Returns the additional wait of a flow that has just sent `service_bytes`.
pub(super) fn compute_delay(service_bytes: usize) -> Micros {
    if service_bytes >= LARGE_SERVICE_BYTES {
        LARGE_SERVICE_DELAY
    } else {
        0
    }
}

fn predict_cell_bytes(last_service_bytes: usize) -> usize {
    last_service_bytes.clamp(MIN_PROMOTION_BYTES, MAX_PROMOTION_BYTES)
}
