//! The time against which a node judges whether a server has withheld newer lists.
//!
//! On a local clock that is ahead, current lists look stale, and a client would ask the authorities
//! in every round. The estimate is therefore the latest time that a server has reported or a
//! majority has signed, advanced by the monotonic clock. A cache cannot set it back, so lists that
//! stop advancing become stale whatever time the cache reports.

use std::time::Instant;

use crate::time::UnixTime;

#[derive(Default)]
pub struct NetworkClock(Option<(UnixTime, Instant)>);

impl NetworkClock {
    /// Returns the estimate, which is never later than `local_time`.
    pub fn get_time(&self, local_time: UnixTime) -> UnixTime {
        self.get_reported_time()
            .map_or(local_time, |time| time.min(local_time))
    }

    /// Moves the estimate to `time` if that is later.
    pub fn advance_to(&mut self, time: UnixTime) {
        if Some(time) > self.get_reported_time() {
            self.set_time(time);
        }
    }

    pub fn set_time(&mut self, time: UnixTime) {
        self.0 = Some((time, Instant::now()));
    }

    fn get_reported_time(&self) -> Option<UnixTime> {
        self.0
            .map(|(time, instant)| time.saturating_add(instant.elapsed().as_secs()))
    }
}
