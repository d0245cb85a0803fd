//! The periods of an engine's timers.

use std::time::Duration;

/// The interval of maintenance.
pub(crate) const TICK: Duration = Duration::from_millis(20);

/// One timer that is this late is a pause. Shorter ones are usual on a busy relay, and lower no estimate much.
pub(crate) const MIN_PAUSE: Duration = Duration::from_millis(30);

/// The shortest wait of the event loop.
pub(crate) const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
