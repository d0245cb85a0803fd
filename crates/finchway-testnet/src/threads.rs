//! How the harness divides the machine's cores between itself and the daemons.

use std::thread;

/// Small networks get this many threads of each kind, for their bursts. More would only add
/// wake-ups to the CPU time of a measurement.
const SMALL_NETWORK_THREAD_COUNT: usize = 4;
/// A relay of a generated network sends about 700 packets a second. A thread of the delay line
/// forwards 60,000, because it also runs each receiver's TCP input, and needs a reserve for bursts.
const HOSTS_PER_THREAD: usize = 16;
/// With 250,000 flows at 10 Gbit/s, four threads of the delay line dropped packets, and twelve did not.
const FLOWS_PER_THREAD: usize = 20_000;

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

/// As [`compute_thread_count`], but also enough for the `flow_count` flows of all workloads.
pub fn compute_delay_line_thread_count(host_count: usize, flow_count: usize) -> usize {
    compute_thread_count(host_count).max(get_max_thread_count().min(flow_count / FLOWS_PER_THREAD))
}

/// Returns whether so many daemons can be runnable at once that the harness needs priority over them.
pub fn is_large_network(host_count: usize) -> bool {
    host_count / HOSTS_PER_THREAD > SMALL_NETWORK_THREAD_COUNT
}
