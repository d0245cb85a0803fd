//! Test networks, load, faults and reports.
//!
//! [`up`] starts daemons on loopback. A measured run goes through these modules in order:
//! [`scenario`], [`sandbox`], [`network`], [`system`], [`load`] beside [`monitor`], [`records`]
//! and [`report`]. [`experiment`] connects them.

mod demo;
pub mod distributed;
pub mod experiment;
pub mod fault;
mod generate;
pub mod history;
pub mod load;
pub mod monitor;
pub mod network;
pub mod node;
mod random;
pub mod records;
pub mod report;
mod run;
pub mod sandbox;
pub mod scenario;
mod sweep;
pub mod system;
pub mod timeline;
pub mod up;

pub use demo::{DemoArguments, run_demo};
pub use distributed::{MergeArguments, RecoverArguments, merge_shares, recover_share};
pub use generate::{GenerateArguments, print_generated_scenario};
pub use random::{RandomArguments, print_random_scenario};
pub use run::{RunArguments, run_scenario};
pub use sweep::{SummarizeArguments, SweepArguments, run_sweep, summarize_sweeps};
