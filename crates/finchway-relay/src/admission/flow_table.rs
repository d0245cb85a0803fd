//! Divides an exit's datagram flows evenly among circuits, and gives up flows whose room is needed.
//!
//! An exit cannot tell which circuits belong to one client, so no limit per circuit keeps room for
//! the others. A full exit evicts instead. That costs a flow only its source port, since its client
//! opens another one with the next datagram.

use std::{
    cmp::Reverse,
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Holder, Lease};

/// A flow without a datagram for this long yields to any request. Most queries have their answer sooner.
const IDLE_DURATION: Duration = Duration::from_secs(2);

/// The flows of a circuit with more also yield to TCP while they are in use. A call has fewer. A client
/// can spread its flows over circuits, so the same applies to all flows once they are most of the streams.
const MAX_PROTECTED_FLOWS: usize = 16;

/// No list is empty.
type FlowLists = HashMap<Holder, Vec<Arc<Flow>>>;

/// A clone shares the flows.
#[derive(Clone, Default)]
pub struct FlowTable {
    by_circuit: Arc<Mutex<FlowLists>>,
}

/// A flow's entry, which is free again when this is dropped.
pub struct FlowSlot {
    table: FlowTable,
    circuit: Holder,
    flow: Arc<Flow>,
}

struct Flow {
    opened_at: Instant,
    used_at: Mutex<Instant>,
    /// An eviction releases these at once, so that the request which has caused it is admitted.
    leases: Mutex<Option<[Lease; 2]>>,
    eviction: Notify,
}

impl FlowTable {
    /// If the table has `capacity` flows, evicts one of a circuit that has more than its share, or an idle
    /// one of a circuit that has no fewer than `circuit`. A circuit's first flow is always admitted.
    ///
    /// One client can have any number of circuits. So a flow in use that is older than most others stays,
    /// unless its circuit has over [`MAX_PROTECTED_FLOWS`].
    pub fn acquire_slot(&self, circuit: Holder, capacity: usize, now: Instant) -> Option<FlowSlot> {
        let by_circuit = &mut *self.by_circuit.lock();
        let own_count = by_circuit.get(&circuit).map_or(0, Vec::len);
        if count_flows(by_circuit) >= capacity {
            let median_time = find_median_open_time(by_circuit);
            let is_evictable = |flow: &Flow, count, is_idle: bool| {
                let is_protected =
                    !is_idle && count <= MAX_PROTECTED_FLOWS && Some(flow.opened_at) < median_time;
                !is_protected
                    && (own_count == 0 || count > own_count + 1 || (is_idle && count >= own_count))
            };
            if !evict_flow(by_circuit, is_evictable, now) {
                return None;
            }
        }
        let flow = Arc::new(Flow {
            opened_at: now,
            used_at: Mutex::new(now),
            leases: Mutex::default(),
            eviction: Notify::new(),
        });
        by_circuit.entry(circuit).or_default().push(flow.clone());
        Some(FlowSlot {
            table: self.clone(),
            circuit,
            flow,
        })
    }

    /// Makes room for another request at an exit with `stream_count` streams, which include the flows.
    /// Returns false if no flow yields to it.
    pub fn evict_flow(&self, is_for_flow: bool, stream_count: usize, now: Instant) -> bool {
        let by_circuit = &mut *self.by_circuit.lock();
        let is_majority = count_flows(by_circuit) > MAX_PROTECTED_FLOWS.max(stream_count / 2);
        // Flows that are in use would otherwise replace each other with each datagram.
        let is_evictable = |_: &Flow, count, is_idle| {
            is_idle || (!is_for_flow && (is_majority || count > MAX_PROTECTED_FLOWS))
        };
        evict_flow(by_circuit, is_evictable, now)
    }
}

impl FlowSlot {
    pub fn hold_leases(&self, leases: [Lease; 2]) {
        *self.flow.leases.lock() = Some(leases);
    }

    pub fn record_use(&self, now: Instant) {
        *self.flow.used_at.lock() = now;
    }

    pub async fn wait_for_eviction(&self) {
        self.flow.eviction.notified().await;
    }
}

impl Drop for FlowSlot {
    fn drop(&mut self) {
        remove_flow(&mut self.table.by_circuit.lock(), self.circuit, &self.flow);
    }
}

fn count_flows(by_circuit: &FlowLists) -> usize {
    by_circuit.values().map(Vec::len).sum()
}

fn find_median_open_time(by_circuit: &FlowLists) -> Option<Instant> {
    let mut times = Vec::from_iter(by_circuit.values().flatten().map(|flow| flow.opened_at));
    let index = times.len().checked_sub(1)? / 2;
    Some(*times.select_nth_unstable(index).1)
}

/// Evicts the least recently used flow of the circuits that have the most. `is_evictable` takes a
/// flow, the count of its circuit, and whether it is idle.
fn evict_flow(
    by_circuit: &mut FlowLists,
    is_evictable: impl Fn(&Flow, usize, bool) -> bool,
    now: Instant,
) -> bool {
    let candidates = by_circuit.iter().flat_map(|(circuit, flows)| {
        (flows.iter()).map(|flow| (flows.len(), *flow.used_at.lock(), *circuit, flow))
    });
    let Some((circuit, flow)) = candidates
        .filter(|&(count, used_at, _, flow)| {
            is_evictable(flow, count, now - used_at >= IDLE_DURATION)
        })
        .min_by_key(|&(count, used_at, ..)| (Reverse(count), used_at))
        .map(|(.., circuit, flow)| (circuit, flow.clone()))
    else {
        return false;
    };
    remove_flow(by_circuit, circuit, &flow);
    flow.leases.lock().take();
    flow.eviction.notify_one();
    true
}

fn remove_flow(by_circuit: &mut FlowLists, circuit: Holder, flow: &Arc<Flow>) {
    if let Some(flows) = by_circuit.get_mut(&circuit) {
        flows.retain(|other| !Arc::ptr_eq(other, flow));
        if flows.is_empty() {
            by_circuit.remove(&circuit);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use futures_util::FutureExt;

    use super::*;

    fn is_evicted(slot: &FlowSlot) -> bool {
        slot.wait_for_eviction().now_or_never().is_some()
    }

    #[test]
    fn each_circuit_gets_an_equal_share_and_then_evicts_nothing() {
        let (table, now) = (FlowTable::default(), Instant::now());
        let circuits = [(); 3].map(|()| {
            let circuit = Holder::create_unique();
            Vec::from_iter(iter::from_fn(|| table.acquire_slot(circuit, 12, now)))
        });
        let counts = (circuits.each_ref())
            .map(|slots| slots.iter().filter(|slot| !is_evicted(slot)).count());
        assert_eq!(counts, [4; 3]);
        drop(circuits);
        assert!(table.by_circuit.lock().is_empty());
    }

    #[test]
    fn first_flow_evicts_the_least_recently_used_of_as_many_circuits_as_flows() {
        let (table, now) = (FlowTable::default(), Instant::now());
        let acquire_slot = || table.acquire_slot(Holder::create_unique(), 3, now).unwrap();
        let slots = [(); 3].map(|()| acquire_slot());
        for index in [0, 2] {
            slots[index].record_use(now + Duration::from_secs(1));
        }
        let _slot = acquire_slot();
        assert_eq!(slots.each_ref().map(is_evicted), [false, true, false]);
    }

    #[test]
    fn flows_of_new_circuits_do_not_evict_a_flow_in_use() {
        let (table, now) = (FlowTable::default(), Instant::now());
        let acquire_slot = |millis| {
            table.acquire_slot(
                Holder::create_unique(),
                12,
                now + Duration::from_millis(millis),
            )
        };
        let call = acquire_slot(0).unwrap();
        let _slots = Vec::from_iter((1..=12).map(acquire_slot));
        assert!(!is_evicted(&call), "new circuits have evicted a call");
    }

    #[test]
    fn new_circuits_evict_none_of_a_calls_flows_until_they_are_idle() {
        let (table, now, circuit) = (
            FlowTable::default(),
            Instant::now(),
            Holder::create_unique(),
        );
        let call = [(); 3].map(|()| table.acquire_slot(circuit, 12, now).unwrap());
        let mut slots = Vec::new();
        for (delay, expected_evicted) in [(IDLE_DURATION / 2, false), (IDLE_DURATION, true)] {
            slots.extend((0..100).map(|_| {
                table
                    .acquire_slot(Holder::create_unique(), 12, now + delay)
                    .unwrap()
            }));
            assert_eq!(call.each_ref().map(is_evicted), [expected_evicted; 3]);
        }
    }

    #[test]
    fn flows_in_use_yield_only_to_tcp_and_only_on_a_circuit_with_many() {
        let (table, now) = (FlowTable::default(), Instant::now());
        let _slots = [2, MAX_PROTECTED_FLOWS + 3].map(|count| {
            let circuit = Holder::create_unique();
            Vec::from_iter((0..count).map(|_| table.acquire_slot(circuit, usize::MAX, now)))
        });
        let count_evictions = |is_for_flow, now| {
            (0..100)
                .filter(|_| table.evict_flow(is_for_flow, 100, now))
                .count()
        };
        assert_eq!(count_evictions(true, now), 0);
        assert_eq!(count_evictions(false, now), 3);
        assert_eq!(
            count_evictions(true, now + IDLE_DURATION),
            2 + MAX_PROTECTED_FLOWS
        );
    }

    #[test]
    fn flows_in_use_on_many_circuits_yield_half_of_the_streams_to_tcp() {
        let (table, now) = (FlowTable::default(), Instant::now());
        let acquire_slot = |_| table.acquire_slot(Holder::create_unique(), usize::MAX, now);
        let _slots = Vec::from_iter((0..100).map(acquire_slot));
        assert!(!table.evict_flow(true, 100, now));
        assert_eq!(
            (0..100)
                .filter(|_| table.evict_flow(false, 100, now))
                .count(),
            50
        );
    }
}
