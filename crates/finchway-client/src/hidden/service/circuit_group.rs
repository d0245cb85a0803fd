//! Limits a service's circuits at one guard.
//!
//! A gateway cannot tell a resume from a standby or a new client, so a full service still listens. As at a
//! full endpoint, a circuit beyond the limit then stays only if it gets a stream.

use std::{
    collections::{HashSet, VecDeque},
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use finchway_transport::{Address, Circuit};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::{listeners::LISTENER_COUNT, streams::StreamRegistry};

/// A group has two gateways.
const GROUP_LISTENER_COUNT: usize = 2 * LISTENER_COUNT;

/// 20 builds a second per guard, after a burst that fills both of its gateways.
const BUILD_INTERVAL: Duration = Duration::from_millis(50);
const BUILD_BURST: u32 = GROUP_LISTENER_COUNT as u32;

/// A relay admits one circuit per 3,584 bytes/s, and a node's services take an eighth of those.
/// Otherwise a client could fill the guard, and then find it by its refusals.
const GUARD_WEIGHT_PER_CIRCUIT: u64 = 8 * 3584;
const MIN_CIRCUIT_LIMIT: usize = 64;

/// A service's circuits through one guard.
#[derive(Default)]
pub struct CircuitGroup {
    /// The earliest time for the next build. Builds wait in order for this lock.
    build_time: tokio::sync::Mutex<Option<Instant>>,
    /// Each circuit and build holds a clone.
    permit: Arc<()>,
    circuit_limit: AtomicUsize,
    /// The joined circuits that may stay without a stream, oldest first.
    admitted: Mutex<VecDeque<Weak<Circuit>>>,
}

impl CircuitGroup {
    /// Each of `service_count` services has its own part, so that a flood of one does not exclude the others.
    pub fn set_guard_weight(&self, weight: u64, service_count: usize) {
        let limit = (weight / GUARD_WEIGHT_PER_CIRCUIT) as usize / service_count.max(1);
        self.circuit_limit.store(limit, Ordering::Relaxed);
    }

    pub fn get_limit(&self) -> usize {
        (self.circuit_limit.load(Ordering::Relaxed)).max(MIN_CIRCUIT_LIMIT)
    }

    pub fn count_admitted(&self) -> usize {
        let admitted = self.admitted.lock();
        let circuits = admitted.iter().filter(|circuit| circuit.strong_count() > 0);
        circuits.count()
    }

    /// Returns once the rate and the limit permit another listening circuit. The reserve for moves is
    /// as large as the limit, because a fault can bring all of the other group's streams here.
    pub async fn acquire_permit(&self, streams: &StreamRegistry) -> Arc<()> {
        let mut build_time = self.build_time.lock().await;
        let now = Instant::now();
        let earliest = now.checked_sub(BUILD_INTERVAL * BUILD_BURST).unwrap_or(now);
        let time = build_time.map_or(earliest, |time| time.max(earliest));
        sleep_until(time).await;
        while Arc::strong_count(&self.permit) > 2 * self.get_limit() + GROUP_LISTENER_COUNT {
            self.close_excess(&mut self.admitted.lock(), &streams.list_used_circuits());
            sleep(BUILD_INTERVAL).await;
        }
        *build_time = Some(time + BUILD_INTERVAL);
        self.permit.clone()
    }

    /// Returns whether `circuit` may stay. At the limit that needs a stream, and displaces the oldest
    /// circuit without one.
    pub fn admit_circuit(&self, circuit: &Arc<Circuit>, streams: &StreamRegistry) -> bool {
        let (mut admitted, entry) = (self.admitted.lock(), Arc::downgrade(circuit));
        admitted.retain(|other| other.strong_count() > 0);
        if admitted.iter().any(|other| other.ptr_eq(&entry)) {
            return true;
        }
        if admitted.len() < self.get_limit() {
            admitted.push_back(entry);
            return true;
        }
        let used_circuits = streams.list_used_circuits();
        let is_used = used_circuits.contains(&circuit.get_id());
        if is_used {
            admitted.push_back(entry);
            self.close_excess(&mut admitted, &used_circuits);
        }
        is_used
    }

    fn close_excess(&self, admitted: &mut VecDeque<Weak<Circuit>>, used: &HashSet<Address>) {
        let mut excess_count = admitted.len().saturating_sub(self.get_limit());
        admitted.retain(|circuit| {
            let circuit = circuit.upgrade();
            if excess_count == 0
                || (circuit.as_ref()).is_some_and(|circuit| used.contains(&circuit.get_id()))
            {
                return true;
            }
            circuit.inspect(|circuit| circuit.close());
            excess_count -= 1;
            false
        });
    }
}
