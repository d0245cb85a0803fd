//! The progress floor: when a flow that priority keeps waiting is served regardless.

use finchway_protocol::cell::CellSize;

use super::{Micros, ROUND_DURATION};

/// A flow is promoted one round after its last service, once it has waited for half a round. Among
/// so many flows that the floor would exceed this share, the interval grows up to the maximum. Only
/// the waits add up over the hops of a circuit, so three of them leave a gap of 700 ms at most.
const TARGET_SHARE: f64 = 0.1;
pub(super) const MAX_SERVICE_INTERVAL: Micros = 450_000;

/// A write costs about the same CPU time whatever its size, so the interval also grows with the number
/// of flows beyond this many writes a second. Otherwise 2,000 flows would each get two writes per round.
const MAX_WRITES_PER_SECOND: f64 = 4000.0;

/// This long after its promotion, a flow may pass low-rate flows too.
const ESCALATION_WAIT: Micros = 100_000;

/// A transfer's first cell ranks as if promoted this long ago. With 450 ms, a surge of them kept
/// running transfers waiting for up to 0.95 s at one hop.
const FIRST_CELL_LEAD: Micros = 250_000;

/// After this long without bulk service, a flow's next cell starts a transfer.
pub(super) const TRANSFER_TIMEOUT: Micros = 2_000_000;

/// `served_at` is the time of the flow's latest bulk service.
pub(super) fn compute_promotion_time(
    waiting_since: Micros,
    served_at: Option<Micros>,
    service_interval: Micros,
) -> Micros {
    let Some(served_at) = served_at.filter(|time| time + TRANSFER_TIMEOUT > waiting_since) else {
        // The request has used up part of the second already, so the first cell leads the floor.
        return waiting_since.saturating_sub(FIRST_CELL_LEAD);
    };
    (waiting_since + ROUND_DURATION / 2).max(served_at + service_interval)
}

/// `equal_rate` is one flow's equal share of the node's `total_rate`, in bytes per second.
pub(super) fn compute_service_interval(equal_rate: f64, total_rate: f64) -> Micros {
    let line_interval = 1e6 * CellSize::Large.to_bytes() as f64 / (TARGET_SHARE * equal_rate);
    let interval = line_interval.max(1e6 * total_rate / equal_rate / MAX_WRITES_PER_SECOND);
    (interval as Micros).clamp(ROUND_DURATION, MAX_SERVICE_INTERVAL)
}

/// Returns the rank in the floor of one of a circuit's first cells. On a circuit that was built in
/// advance, it belongs to the first request or its answer, and leads the floor.
pub(super) fn compute_setup_time(now: Micros, first_served_at: Option<Micros>) -> Micros {
    let is_built = first_served_at.is_some_and(|time| time + TRANSFER_TIMEOUT <= now);
    now - Micros::from(is_built) * FIRST_CELL_LEAD
}

/// When low-rate flows fill the uplink or a socket, promoted flows match them byte for byte.
#[derive(Debug, Default)]
pub(super) struct EscalationCredit {
    /// Low-rate bytes that no escalated flow has matched yet.
    byte_count: usize,
}

impl EscalationCredit {
    /// At most one cell of credit carries over, so escalated flows never form a burst.
    pub fn record_low_rate_service(&mut self, byte_count: usize) {
        self.byte_count = self.byte_count.min(CellSize::Large.to_bytes()) + byte_count;
    }

    /// Returns whether a flow that was promoted `wait` ago may pass the low-rate flows, and charges
    /// one cell if so. `last_service_bytes` predicts the size of that cell.
    pub fn take_escalation(&mut self, wait: Micros, last_service_bytes: usize) -> bool {
        let cell_bytes =
            last_service_bytes.clamp(CellSize::Small.to_bytes(), CellSize::Large.to_bytes());
        let is_due = wait >= ESCALATION_WAIT && self.byte_count >= cell_bytes;
        if is_due {
            self.byte_count -= cell_bytes;
        }
        is_due
    }
}
