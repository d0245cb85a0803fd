//! Test networks, load, faults and reports.
//!
//! [`up`] starts daemons on loopback. A measured run goes through these modules in order:
//! `scenario`, `sandbox`, `network`, `system`, `load` beside `monitor` and `fault`, `records`,
//! `history` and `report`. `execution` connects them, and `sweep` repeats such runs.

mod demo;
mod distributed;
mod execution;
mod experiment;
mod fault;
mod generate;
mod history;
pub mod load;
pub mod monitor;
mod network;
pub mod node;
mod random;
mod records;
pub mod report;
mod run;
mod sandbox;
mod scenario;
mod statistics;
mod sweep;
mod system;
mod table;
mod threads;
mod timeline;
pub mod up;

pub use demo::{DemoArguments, run_demo};
pub use distributed::{MergeArguments, RecoverArguments, merge_shares, recover_share};
pub use generate::{GenerateArguments, print_generated_scenario};
pub use random::{RandomArguments, print_random_scenario};
pub use run::{RunArguments, run_scenario};
pub use sweep::{SummarizeArguments, SweepArguments, run_sweep, summarize_sweeps};
