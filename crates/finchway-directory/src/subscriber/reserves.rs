//! Finds a reserve guard for a client whose lists have expired. Without valid lists it adds no substitute.
//!
//! A reserve learns the client's address, and failed rounds may only mean that the client is offline.
//! So each probe is short and rare, and directly follows another failure of the guards.

use std::time::Duration;

use tokio::task::JoinSet;

use super::SubscriberState;
use crate::settings::ServerAddress;

/// The time until the first probe. It doubles for each further one, up to the maximum.
const MIN_PROBE_INTERVAL_SECONDS: u64 = 15;
const MAX_PROBE_INTERVAL_SECONDS: u64 = 1800;
const GUARD_TIMEOUT: Duration = Duration::from_secs(2);
/// Ends before TCP repeats the SYN.
const RESERVE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ReserveSearch {
    probe_count: u64,
    /// The addresses of the reserve that has answered.
    pub servers: Vec<ServerAddress>,
}

impl ReserveSearch {
    /// Probes the next reserve if that is due, and none of `guards` answers.
    pub async fn update_servers(&mut self, state: &SubscriberState, guards: &[ServerAddress]) {
        let failing_since = *state.failing_since.lock();
        let has_no_lists = state.store.get_view().get_relay_count() == 0;
        let Some(time) = failing_since.filter(|_| has_no_lists) else {
            return *self = Self::default();
        };
        let seconds = time.elapsed().as_secs();
        let due_count = u64::from((seconds / MIN_PROBE_INTERVAL_SECONDS + 1).ilog2())
            + seconds / MAX_PROBE_INTERVAL_SECONDS;
        if self.probe_count >= due_count {
            return;
        }
        let reserves = state.list_reserves();
        let index = (self.probe_count as usize).checked_rem(reserves.len());
        self.probe_count += 1;
        if let Some(servers) = index.map(|index| &reserves[index])
            && !state.can_connect(guards, GUARD_TIMEOUT).await
            && state.can_connect(servers, RESERVE_TIMEOUT).await
        {
            self.servers.clone_from(servers);
        }
    }
}

impl SubscriberState {
    /// Returns the permitted addresses of each reserve in the expired lists.
    fn list_reserves(&self) -> Vec<Vec<ServerAddress>> {
        let (view, guards) = (
            self.create_stored_view(),
            self.preferred_caches.lock().clone(),
        );
        let reserves = self.reserve_caches.lock().clone();
        let relays = (reserves.iter().filter(|relay| !guards.contains(relay)))
            .filter_map(|relay| view.get_relay(relay));
        let servers =
            relays.map(|relay| self.remove_excluded(relay.iter_server_addresses().collect()));
        servers.filter(|servers| !servers.is_empty()).collect()
    }

    async fn can_connect(&self, servers: &[ServerAddress], time_limit: Duration) -> bool {
        let mut attempts = JoinSet::from_iter(servers.iter().map(|&server| {
            let connector = self.connector.clone();
            async move {
                connector
                    .probe_server(server.address, server.identity, time_limit)
                    .await
            }
        }));
        while let Some(result) = attempts.join_next().await {
            if matches!(result, Ok(true)) {
                return true;
            }
        }
        false
    }
}
