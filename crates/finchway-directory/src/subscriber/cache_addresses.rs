//! The last listed addresses of a client's guards.
//!
//! A guard that a list lacks may still run, and may be the only server that the client may ask.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use finchway_protocol::identity::Identity;
use finchway_storage::DataDirectory;
use parking_lot::Mutex;

use crate::{NetworkView, settings::ServerAddress};

const FILE_NAME: &str = "guard-addresses.json";
const VERSION: u32 = 1;

pub struct CacheAddresses {
    addresses: Mutex<BTreeMap<Identity, Vec<SocketAddr>>>,
    data_directory: Option<Arc<DataDirectory>>,
}

impl CacheAddresses {
    /// Damage is not fatal: the next list that has the guards restores the file.
    pub fn load(data_directory: Option<Arc<DataDirectory>>) -> Self {
        let addresses = data_directory.as_ref().and_then(|directory| {
            let result = directory.load_state(FILE_NAME, VERSION);
            result.inspect_err(|error| tracing::warn!("{error}")).ok()?
        });
        Self {
            addresses: Mutex::new(addresses.unwrap_or_default()),
            data_directory,
        }
    }

    /// Returns the addresses of `guards` in `view`, and then the previous ones of those that it lacks.
    /// Forgets all other relays.
    pub fn locate_guards(&self, guards: &[Identity], view: &NetworkView) -> Vec<ServerAddress> {
        let known = &mut *self.addresses.lock();
        let current = BTreeMap::from_iter(guards.iter().filter_map(|guard| {
            let listed = view.get_relay(guard).map(|relay| &relay.addresses);
            let previous = || known.get(guard).filter(|_| !view.is_denied(guard));
            Some((*guard, listed.or_else(previous)?.clone()))
        }));
        if current != *known {
            *known = current;
            if let Some(directory) = &self.data_directory
                && let Err(error) = directory.save_state(FILE_NAME, VERSION, known)
            {
                tracing::warn!("{error}");
            }
        }
        let mut guards = guards.to_vec();
        guards.sort_by_key(|guard| view.get_relay(guard).is_none());
        let servers = guards.into_iter().flat_map(|identity| {
            let addresses = known.get(&identity).into_iter().flatten();
            addresses.map(move |&address| ServerAddress { address, identity })
        });
        servers.collect()
    }
}
