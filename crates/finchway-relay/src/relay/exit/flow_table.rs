//! Divides an exit's datagram flows evenly among circuits.
//!
//! An exit cannot tell which circuits belong to one client, so no limit per circuit keeps room for
//! the others. A full table evicts instead. That costs a flow only its source port, since its client
//! opens another one with the next datagram.

use std::{collections::HashMap, sync::Arc, time::Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::admission::Holder;

/// A clone shares the flows.
#[derive(Clone)]
pub struct FlowTable {
    capacity: usize,
    /// No list is empty.
    by_circuit: Arc<Mutex<HashMap<Holder, Vec<Arc<Flow>>>>>,
}

/// A flow's entry, which is free again when this is dropped.
pub struct FlowSlot {
    table: FlowTable,
    circuit: Holder,
    flow: Arc<Flow>,
}

struct Flow {
    used_at: Mutex<Instant>,
    eviction: Notify,
}

impl FlowTable {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            by_circuit: Arc::default(),
        }
    }

    /// If the table is full, evicts the least recently used flow of the circuits that have the most.
    /// Returns `None` if `circuit` has its share. A circuit's first flow is always admitted.
    pub fn acquire_slot(&self, circuit: Holder, now: Instant) -> Option<FlowSlot> {
        let by_circuit = &mut *self.by_circuit.lock();
        if by_circuit.values().map(Vec::len).sum::<usize>() >= self.capacity {
            let max_count = by_circuit.values().map(Vec::len).max()?;
            if (by_circuit.get(&circuit)).is_some_and(|flows| flows.len() + 1 >= max_count) {
                return None;
            }
            let (holder, flow) = (by_circuit.iter())
                .filter(|(_, flows)| flows.len() == max_count)
                .flat_map(|(holder, flows)| flows.iter().map(move |flow| (*holder, flow)))
                .min_by_key(|(_, flow)| *flow.used_at.lock())
                .map(|(holder, flow)| (holder, flow.clone()))?;
            remove_flow(by_circuit, holder, &flow);
            flow.eviction.notify_one();
        }
        let flow = Arc::new(Flow {
            used_at: Mutex::new(now),
            eviction: Notify::new(),
        });
        by_circuit.entry(circuit).or_default().push(flow.clone());
        Some(FlowSlot {
            table: self.clone(),
            circuit,
            flow,
        })
    }
}

impl FlowSlot {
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

fn remove_flow(
    by_circuit: &mut HashMap<Holder, Vec<Arc<Flow>>>,
    circuit: Holder,
    flow: &Arc<Flow>,
) {
    if let Some(flows) = by_circuit.get_mut(&circuit) {
        flows.retain(|other| !Arc::ptr_eq(other, flow));
        if flows.is_empty() {
            by_circuit.remove(&circuit);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{iter, time::Duration};

    use futures_util::FutureExt;

    use super::*;

    fn is_evicted(slot: &FlowSlot) -> bool {
        slot.wait_for_eviction().now_or_never().is_some()
    }

    #[test]
    fn each_circuit_gets_an_equal_share_and_then_evicts_nothing() {
        let (table, now) = (FlowTable::new(12), Instant::now());
        let circuits = [(); 3].map(|()| {
            let circuit = Holder::create_unique();
            Vec::from_iter(iter::from_fn(|| table.acquire_slot(circuit, now)))
        });
        let counts = (circuits.each_ref())
            .map(|slots| slots.iter().filter(|slot| !is_evicted(slot)).count());
        assert_eq!(counts, [4; 3]);
        drop(circuits);
        assert!(table.by_circuit.lock().is_empty());
    }

    #[test]
    fn first_flow_evicts_the_least_recently_used_of_as_many_circuits_as_flows() {
        let (table, now) = (FlowTable::new(3), Instant::now());
        let acquire_slot = || table.acquire_slot(Holder::create_unique(), now).unwrap();
        let slots = [(); 3].map(|()| acquire_slot());
        for index in [0, 2] {
            slots[index].record_use(now + Duration::from_secs(1));
        }
        let _slot = acquire_slot();
        assert_eq!(slots.each_ref().map(is_evicted), [false, true, false]);
    }
}
