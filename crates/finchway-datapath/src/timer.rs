//! The periods of an engine's timers.

use std::time::Duration;

/// The interval of maintenance.
pub(crate) const TICK: Duration = Duration::from_millis(20);

/// The shortest wait of the event loop.
pub(crate) const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
