//! `max_circuits` at a guard or middle, which cannot verify that a circuit serves moving streams.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_protocol::reason::RefusalReason;

/// After a refused move, free slots are kept for moves this long. A client retries within 300 ms,
/// and a standby that awaits a slot once a second.
const MOVE_PRIORITY_DURATION: Duration = Duration::from_secs(2);
/// An idle stream moves only after the teardown, and its client may be briefly absent.
const LOST_SLOT_DURATION: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Ceiling {
    pub max_circuits: Option<usize>,
    move_priority_until: Option<Instant>,
    /// Until when the slot of each lost circuit is kept for a move, earliest first.
    lost_slot_expiries: VecDeque<Instant>,
}

impl Ceiling {
    /// Decides on one more circuit beside `active_count` that are no standbys. A move that passes all
    /// other limits too must be reported to [`Self::record_move`].
    pub fn admit_circuit(
        &mut self,
        active_count: usize,
        is_move: bool,
        now: Instant,
    ) -> Result<(), RefusalReason> {
        let has_free_slot = self.has_free_slot(active_count, now);
        let is_admitted = if !is_move {
            has_free_slot
        } else if active_count < self.max_circuits.unwrap_or(usize::MAX) {
            true
        } else {
            self.move_priority_until = Some(now + MOVE_PRIORITY_DURATION);
            false
        };
        is_admitted.then_some(()).ok_or(RefusalReason::MaxCircuits)
    }

    /// Returns whether a slot is neither used nor kept for a move.
    pub fn has_free_slot(&mut self, active_count: usize, now: Instant) -> bool {
        while self
            .lost_slot_expiries
            .pop_front_if(|time| *time <= now)
            .is_some()
        {}
        active_count + self.lost_slot_expiries.len() < self.max_circuits.unwrap_or(usize::MAX)
            && Some(now) >= self.move_priority_until
    }

    /// Hands the oldest slot that is kept for a move to one that has been admitted.
    pub fn record_move(&mut self) {
        self.lost_slot_expiries.pop_front();
    }

    pub fn record_lost_circuit(&mut self, now: Instant) {
        if Some(self.lost_slot_expiries.len()) < self.max_circuits {
            self.lost_slot_expiries.push_back(now + LOST_SLOT_DURATION);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_moves_get_the_slots_of_lost_circuits() {
        let (mut ceiling, now) = (Ceiling::default(), Instant::now());
        ceiling.max_circuits = Some(10);
        (0..2).for_each(|_| ceiling.record_lost_circuit(now));
        assert!(ceiling.admit_circuit(8, false, now).is_err());
        assert!(ceiling.admit_circuit(8, true, now).is_ok());
        ceiling.record_move();
        assert!(ceiling.admit_circuit(8, false, now).is_ok());
        assert!(ceiling.admit_circuit(9, false, now).is_err());
        assert!(
            ceiling
                .admit_circuit(9, false, now + LOST_SLOT_DURATION)
                .is_ok()
        );
    }

    #[test]
    fn a_refused_move_gets_the_next_free_slot() {
        let (mut ceiling, now) = (Ceiling::default(), Instant::now());
        ceiling.max_circuits = Some(10);
        for (active_count, is_move, time, is_admitted) in [
            (10, false, now, false),
            (9, false, now, true),
            (10, true, now, false),
            (9, false, now, false),
            (9, true, now, true),
            (9, false, now + MOVE_PRIORITY_DURATION, true),
        ] {
            let result = ceiling.admit_circuit(active_count, is_move, time);
            assert_eq!(result.is_ok(), is_admitted);
        }
    }
}
