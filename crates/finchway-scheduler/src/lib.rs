//! Priority, progress floor, write limit, pacer and uplink estimator, without I/O.

mod kind;

pub use kind::{SchedulerKind, Urgency};
