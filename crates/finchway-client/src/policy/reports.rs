//! Decides when the reports of relays about the next node are believed.

use std::time::{Duration, Instant};

use finchway_protocol::identity::Identity;

use crate::route::Step;

/// For how long a single relay has to repeat a report about the next node before it is believed.
/// It is asked repeatedly only if no other route exists.
pub const CONFIRMATION_TIME: Duration = Duration::from_secs(2);

/// A series of reports. One relay may lie or be firewalled, so it takes a second to confirm them.
#[derive(Clone, Copy)]
pub struct Reports {
    first_reporter: Option<Identity>,
    pub first_time: Instant,
    pub last_time: Instant,
    pub is_confirmed: bool,
}

impl Reports {
    pub fn new(step: Step, now: Instant) -> Self {
        Self {
            first_reporter: step.from,
            first_time: now,
            last_time: now,
            is_confirmed: false,
        }
    }

    /// With `accepts_repetition`, one relay's reports over [`CONFIRMATION_TIME`] also confirm the series.
    pub fn add_report(self, step: Step, accepts_repetition: bool, now: Instant) -> Self {
        Self {
            last_time: now,
            is_confirmed: self.is_confirmed
                || step.from != self.first_reporter
                || (accepts_repetition && now - self.first_time >= CONFIRMATION_TIME),
            ..self
        }
    }
}
