//! How the harness divides the machine's cores between itself and the daemons.

use std::thread;

use crate::scenario::{NodeKind, Scenario};

/// Small networks get this many threads of each kind, for their bursts. More would only add
/// wake-ups to the CPU time of a measurement.
const SMALL_NETWORK_THREAD_COUNT: usize = 4;
/// A relay of a generated network sends about 700 packets a second. A thread of the delay line
/// forwards 60,000, because it also runs each receiver's TCP input, and needs a reserve for bursts.
const HOSTS_PER_THREAD: usize = 16;
/// With 250,000 flows at 10 Gbit/s, four threads of the delay line dropped packets, and twelve did not.
const FLOWS_PER_THREAD: usize = 20_000;
/// A relay's bytes per second for each thread. They pass the delay line at every hop of their circuits.
/// When an exit of 1 Gbit/s was upgraded, four threads were 0.1 s late, and twelve 0.6 ms.
const RELAY_RATE_PER_THREAD: u64 = 10_000_000;

/// Returns the most threads of one kind: half of the usable cores. The daemons need the rest.
pub fn get_max_thread_count() -> usize {
    thread::available_parallelism().map_or(1, |count| count.get().div_ceil(2))
}

/// Returns the threads of the delay line, and those of the load generator, for `host_count` hosts.
pub fn compute_thread_count(host_count: usize) -> usize {
    (host_count / HOSTS_PER_THREAD)
        .max(SMALL_NETWORK_THREAD_COUNT)
        .min(get_max_thread_count())
}

/// As [`compute_thread_count`], but also enough for the flows and the fastest relay of `scenario`.
pub fn compute_delay_line_thread_count(host_count: usize, scenario: &Scenario) -> usize {
    let flow_count: usize = scenario
        .workloads
        .iter()
        .map(|workload| workload.count)
        .sum();
    // The circuits of emulated peers have one hop.
    let has_whole_circuits = scenario.nodes.iter().all(|group| group.peers.is_none());
    let relay_rate = (scenario.nodes.iter())
        .filter(|group| has_whole_circuits && group.kind == NodeKind::Relay)
        .filter_map(|group| Some(group.uplink?.as_bytes_per_second()))
        .max();
    let required_count = (flow_count / FLOWS_PER_THREAD)
        .max((relay_rate.unwrap_or(0) / RELAY_RATE_PER_THREAD) as usize);
    compute_thread_count(host_count).max(get_max_thread_count().min(required_count))
}

/// Returns whether so many daemons can be runnable at once that the harness needs priority over them.
pub fn is_large_network(host_count: usize) -> bool {
    host_count / HOSTS_PER_THREAD > SMALL_NETWORK_THREAD_COUNT
}
