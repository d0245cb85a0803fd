//! The servers of a client that has `bridges` or `reachable_ports`.

use std::io;

use finchway_transport::access::AccessSettings;
use rand::seq::IteratorRandom;

use super::{SubscriberState, round::CACHE_COUNT};
use crate::{RelayRecord, Role, settings::ServerAddress};

impl SubscriberState {
    pub(super) fn get_access(&self) -> &AccessSettings {
        self.connector.get_access().get_settings()
    }

    /// Returns the bridges of the preferred guards, which need no list to be reached.
    pub(super) fn list_bridges(&self) -> Vec<ServerAddress> {
        let guards = self.preferred_caches.lock().clone();
        let servers = guards.into_iter().flat_map(|identity| {
            let addresses = self.get_access().list_addresses(&identity, &[]);
            (addresses.into_iter()).map(move |address| ServerAddress { address, identity })
        });
        servers.collect()
    }

    /// Returns the caches that take the place of the authorities, whose ports may be unreachable.
    ///
    /// Each one that is asked learns the client's address. So other relays than the fallback caches
    /// are drawn only if the client `lacks_cache`, not while its guards are merely down.
    pub(super) fn draw_substitute_caches(&self, lacks_cache: bool) -> Vec<ServerAddress> {
        let access = self.get_access();
        if access.reachable_ports.is_empty() {
            return Vec::new();
        }
        let mut caches = Vec::new();
        if lacks_cache {
            let view = self.create_stored_view();
            let is_reachable =
                |relay: &RelayRecord| access.permits_node(&relay.identity, &relay.addresses);
            let relays =
                (0..CACHE_COUNT).filter_map(|_| view.choose_relay(Role::Guard, is_reachable));
            caches.extend(relays.flat_map(|relay| relay.iter_server_addresses()));
        }
        let fallback_caches = self.fallback_caches.iter().copied();
        let reachable = fallback_caches.filter(|cache| access.permits_address(cache.address));
        caches.extend(reachable.sample(&mut rand::rng(), CACHE_COUNT));
        caches
    }

    /// Returns whether only a cache can explain that the lists have expired: no authority can be asked.
    pub(super) fn lacks_clock_source(&self) -> bool {
        let settings = self.store.get_settings();
        self.store.get_view().get_relay_count() == 0
            && !(settings.authorities.iter())
                .any(|server| self.get_access().permits_address(server.address))
    }

    /// Explains a round without any server.
    pub(super) fn check_first_server(&self) -> io::Result<()> {
        if self.get_access().reachable_ports.is_empty() {
            return Ok(());
        }
        Err(io::Error::other(
            "reachable_ports has the port of no authority and no known cache; use a network file \
             from `finchway network show --caches`, or set fallback_caches or bridges",
        ))
    }
}
