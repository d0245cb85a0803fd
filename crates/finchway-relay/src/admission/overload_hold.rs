//! Hysteresis for `interactive_load`. Low-rate streams that overload has backlogged count as bulk for a
//! while, so their share of a full uplink dips although their demand has not.

use std::time::{Duration, Instant};

use finchway_protocol::reason::RefusalReason;

use super::rules::Resources;

/// For this long after the low-rate share of a full uplink exceeded its limit, half of that limit applies.
const HOLD_DURATION: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct OverloadHold {
    expires_at: Option<Instant>,
}

impl OverloadHold {
    /// As [`Resources::find_overload`], with the hysteresis.
    pub fn find_overload(&mut self, resources: &Resources, now: Instant) -> Option<RefusalReason> {
        let reason = resources.find_overload();
        let Some(rate) = resources.saturated_rate else {
            return reason;
        };
        if reason == Some(RefusalReason::InteractiveLoad) {
            self.expires_at = Some(now + HOLD_DURATION);
        }
        if self.expires_at.is_none_or(|time| time <= now) {
            return reason;
        }
        let resources = Resources {
            saturated_rate: Some(rate / 2),
            ..*resources
        };
        resources.find_overload()
    }
}
