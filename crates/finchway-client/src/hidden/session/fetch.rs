//! Fetches a service's descriptor from its stores.

use std::{sync::Arc, time::Duration};

use finchway_directory::hidden::{DescriptorContents, OpenError, ServiceName};
use finchway_protocol::{
    frame::CircuitPurpose, handshake::OnionKey, hop::HopRole, identity::Identity,
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use tokio::time::timeout;

use crate::{
    error::StreamError,
    hidden::{
        HiddenNode,
        client_routes::{Avoidance, ClientPath, FailedHop, list_identities},
    },
    random::create_rng,
};

/// A store that has not answered by then may be paused, so the client asks the next one as well.
const STORE_STALL_TIMEOUT: Duration = Duration::from_secs(2);

impl HiddenNode {
    /// Asks one store at a time, so that each sees only its share of a name's lookups.
    /// `attempt_index` selects the first one, so that an outdated store does not answer every fetch.
    pub(super) async fn fetch_descriptor(
        self: &Arc<Self>,
        path: &ClientPath,
        name: ServiceName,
        client_key: Option<&OnionKey>,
        attempt_index: usize,
    ) -> Result<DescriptorContents, StreamError> {
        let view = self.get_view()?;
        let day = view.get_day();
        let key = &name.blind(day);
        let stores = order_stores(view.select_stores(day, key)).into_iter();
        let stores = stores.filter(|store| !self.is_excluded(store));
        let mut stores = Vec::from_iter(stores.filter_map(|store| view.get_relay(&store)));
        let store_count = stores.len();
        if store_count == 0 {
            return Err(StreamError::NoStores);
        }
        stores.rotate_left(attempt_index % store_count);

        let (mut stores, mut requests) = (stores.into_iter(), FuturesUnordered::new());
        let (mut avoidance, mut miss_count) = (Avoidance::default(), 0);
        let mut is_rejected = false;
        loop {
            if let Some(store) = stores.next() {
                let route = self.select_client_route(&view, path, store, &avoidance)?;
                let (relays, third_hop) = (list_identities(&route.relays), route.relays[2].clone());
                avoidance.routes = vec![relays.clone()];
                requests.push(async move {
                    let fetch = async {
                        let circuit = self.obtain_circuit(route, CircuitPurpose::Normal).await?;
                        self.exchange_descriptor(circuit, [&third_hop, store], key, None)
                            .await
                    };
                    (fetch.await).map_err(|failure| FailedHop::find(&relays, failure))
                });
            }
            match timeout(STORE_STALL_TIMEOUT, requests.next()).await {
                Ok(Some(Ok(Some(descriptor)))) => match descriptor.open(&name, client_key) {
                    Ok(contents) => return Ok(contents),
                    // One store may have a revision from before this key was listed.
                    Err(OpenError::NotAuthorized) if is_rejected => break,
                    Err(OpenError::NotAuthorized) => is_rejected = true,
                    Err(_) => miss_count += 1,
                },
                Ok(Some(Ok(None))) => miss_count += 1,
                Ok(Some(Err(failed_hop))) => avoidance.failed_hops.extend(failed_hop),
                Ok(None) => break,
                Err(_) => {}
            }
            if stores.len() == 0 && 2 * miss_count > store_count {
                break;
            }
        }
        Err(match 2 * miss_count > store_count {
            _ if is_rejected => StreamError::ServiceNotAuthorized,
            true => StreamError::ServiceNotFound,
            false => StreamError::Unreachable {
                role: HopRole::GatewayOrStore,
            },
        })
    }
}

/// Returns the best store of each pair in a random order, then the second ones, and so on.
fn order_stores(mut pairs: Vec<Vec<Identity>>) -> Vec<Identity> {
    pairs.shuffle(&mut create_rng());
    let mut stores = Vec::new();
    for rank in 0..pairs.iter().map(Vec::len).max().unwrap_or(0) {
        for store in pairs.iter().filter_map(|pair| pair.get(rank)) {
            if !stores.contains(store) {
                stores.push(*store);
            }
        }
    }
    stores
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// An authority can choose the stores of only those pairs whose seeds it has seen. It must not
    /// get every first request by that, nor a second one before each other pair has had its first.
    #[test]
    fn every_pair_can_come_first_and_precedes_the_second_store_of_any_other() {
        let pairs = [[1, 4], [2, 5], [3, 1]].map(|pair| pair.map(|byte| Identity([byte; 32])));
        let mut first_stores = HashSet::new();
        for _ in 0..200 {
            let stores = order_stores(pairs.map(Vec::from).into());
            let mut bytes = Vec::from_iter(stores.iter().map(|store| store.0[0]));
            first_stores.insert(bytes[0]);
            bytes[..3].sort();
            bytes[3..].sort();
            assert_eq!(bytes, [1, 2, 3, 4, 5]);
        }
        assert_eq!(first_stores, HashSet::from([1, 2, 3]));
    }
}
