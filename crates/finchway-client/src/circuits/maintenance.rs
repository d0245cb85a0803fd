//! The task that keeps spare circuits ready and expires old state.

use std::{sync::Arc, time::Duration};

use finchway_protocol::identity::Identity;
use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::{CircuitManager, Requirement};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

impl CircuitManager {
    pub(super) async fn maintain_pool(self: Arc<Self>) {
        let requirement = Requirement::for_spare();
        let mut builds = FuturesUnordered::new();
        let mut view = self.services.subscriber.watch_view();
        let mut preferred_guards = Vec::new();
        let mut expiry_timer = interval(EXPIRY_INTERVAL);
        expiry_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let missing_count = self.state.lock().pool.count_missing_spares(Instant::now());
            // Builds outlast their demand at a full relay, and would take its next free slots.
            if builds.len() > 2 * missing_count.max(1) {
                builds.clear();
            }
            builds.extend((builds.len()..missing_count).map(|_| self.build_circuit(&requirement)));
            tokio::select! {
                Some(Ok(circuit)) = builds.next() => self.add_spare(circuit),
                Ok(()) = view.changed() => self.handle_view_change(&mut preferred_guards),
                _ = expiry_timer.tick() => self.remove_expired(Instant::now()),
                () = self.spare_demand.notified() => {}
            }
        }
    }

    /// Sends new streams back to a preferred guard that is listed again.
    fn handle_view_change(&self, preferred_guards: &mut Vec<Identity>) {
        let view = self.services.subscriber.get_view();
        let is_listed = |guard: &Identity| view.get_relay(guard).is_some();
        let mut state = self.state.lock();
        let mut guards: Vec<_> = state
            .configured_guards
            .iter()
            .copied()
            .filter(is_listed)
            .collect();
        if guards.is_empty() {
            guards.extend(state.selector.get_guards().into_iter().find(is_listed));
        }
        if guards.iter().any(|guard| !preferred_guards.contains(guard)) {
            state.pool.retire_circuits(|entry| {
                !guards.contains(&entry.circuit.route.get_guard().identity)
            });
        }
        *preferred_guards = guards;
        self.health_change.notify_waiters();
    }

    fn remove_expired(&self, now: Instant) {
        let mut state = self.state.lock();
        state.pool.remove_expired(now);
        state.health.remove_expired(now);
        state.build_locks.retain(|_, lock| lock.strong_count() > 0);
    }
}
