//! Faults: the schedule of a run, and its application to processes and to the network.

mod injector;
mod schedule;
mod stalls;

pub use self::{
    injector::{inject_faults, record_unexpected_exits},
    schedule::build_schedule,
    stalls::{StallSchedule, merge_periods},
};
