//! Keeps a worker that is short of CPU from shrinking its servers' windows.
//!
//! A turn costs about the same CPU time whatever its size. A worker that took its own lateness for a
//! queue would open smaller windows, and never catch up. After a pause of the host, all input is late and
//! its rate looks low, so the downlink's estimate would collapse. See `journal/late-hosts.md`.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_scheduler::DecayingMaximum;

use super::NORMAL_LATENESS;
use crate::timer::MIN_PAUSE;

const LATENESS_TIME_CONSTANT: Duration = Duration::from_millis(500);

/// A window is opened, and found used, up to one loop iteration late each. A timer is on average
/// half an iteration late.
const DELAY_PER_LATENESS: f64 = 4.0;

/// Servers send what an iteration has leased at once, so this bounds the downlink's queue.
const MAX_ITERATION_SECONDS: f64 = 0.1;

pub(super) struct CpuShortage {
    latest_lateness: Duration,
    /// The seconds by which two timers in a row have been late.
    lateness: DecayingMaximum,
    /// The seconds of the longest recent pause.
    pause: DecayingMaximum,
}

impl CpuShortage {
    pub fn new(now: Instant) -> Self {
        Self {
            latest_lateness: Duration::ZERO,
            lateness: DecayingMaximum::new(LATENESS_TIME_CONSTANT, now),
            pause: DecayingMaximum::new(LATENESS_TIME_CONSTANT, now),
        }
    }

    pub fn record_lateness(&mut self, lateness: Duration, now: Instant) {
        if lateness >= MIN_PAUSE {
            self.pause.record_sample(lateness.as_secs_f64(), now);
        }
        let lateness = lateness.saturating_sub(NORMAL_LATENESS);
        let lateness = mem::replace(&mut self.latest_lateness, lateness).min(lateness);
        self.lateness.record_sample(lateness.as_secs_f64(), now);
    }

    /// Returns how long an iteration of the event loop takes with its pauses, or 0 if the worker keeps up.
    pub fn compute_iteration_seconds(&self, now: Instant) -> f64 {
        (2.0 * self.lateness.get_maximum(now))
            .max(self.pause.get_maximum(now))
            .min(MAX_ITERATION_SECONDS)
    }

    /// Returns the seconds of any input's delay that a pause may have caused. Senders have waited for
    /// acknowledgements meanwhile, so their bytes are late for some round trips afterwards.
    pub fn compute_pause_delay(&self, now: Instant) -> f64 {
        DELAY_PER_LATENESS * self.pause.get_maximum(now)
    }

    /// Returns the seconds of the servers' delay that this worker may have caused.
    pub fn compute_own_delay(&self, now: Instant) -> f64 {
        DELAY_PER_LATENESS * self.lateness.get_maximum(now)
    }
}
