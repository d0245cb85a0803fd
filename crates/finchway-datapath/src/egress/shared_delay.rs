//! Compares the delays of all workers' links, to find the part of one link's delay that is the uplink's.

use std::time::{Duration, Instant};

use finchway_scheduler::{AckDelay, PathDelay};

/// Links are named by their node-wide identifiers. A socket index repeats in every worker.
#[derive(Debug)]
pub(super) struct SharedDelay {
    path_delay: PathDelay,
    /// The latest heartbeats of two different links.
    heartbeats: [(usize, AckDelay); 2],
}

impl SharedDelay {
    pub fn new(now: Instant) -> Self {
        Self {
            path_delay: PathDelay::new(now),
            heartbeats: [(usize::MAX, AckDelay::new(Duration::ZERO, now)); 2],
        }
    }

    pub fn record_heartbeat(&mut self, link_id: usize, delay: AckDelay) {
        if self.heartbeats[0].0 != link_id {
            self.heartbeats[1] = self.heartbeats[0];
        }
        self.heartbeats[0] = (link_id, delay);
    }

    /// Returns the latest heartbeats of two links. One peer's delay may be that of its own uplink.
    pub fn get_heartbeats(&self) -> [AckDelay; 2] {
        self.heartbeats.map(|(_, delay)| delay)
    }

    /// Returns a write's `delay` without the part of its link's persistent `link_delay` that another link lacks.
    pub fn remove_link_delay(
        &mut self,
        delay: Duration,
        link_delay: Duration,
        now: Instant,
    ) -> Duration {
        delay - link_delay + self.path_delay.record_sample(delay, now).min(link_delay)
    }
}
