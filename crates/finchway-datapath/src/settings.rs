//! What all engines of a node are created with.

use finchway_protocol::extension::ExtensionSet;
use finchway_scheduler::SchedulerKind;

#[derive(Clone, Debug)]
pub struct EngineSettings {
    pub scheduler: SchedulerKind,
    /// A ceiling for the pacer, in bytes per second.
    pub bandwidth_rate: Option<u64>,
    pub max_queue_memory: u64,
    pub worker_count: usize,
    /// Any other node wakes less often while it is idle.
    pub is_relay: bool,
    /// The protocol extensions that the node supports.
    pub extensions: ExtensionSet,
    pub records_history: bool,
    /// Stream tokens derive from this, so outside tests it must be secret and random.
    pub seed: [u8; 32],
}
