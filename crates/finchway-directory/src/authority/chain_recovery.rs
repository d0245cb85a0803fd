//! Downloads the successors that an authority with a new or old disk lacks: the earlier ones, which
//! late nodes need, and those that have replaced its peers.

use std::{io, sync::Arc};

use rand::seq::IndexedRandom;
use tokio::{task::JoinSet, time::sleep};

use super::AuthorityState;
use crate::{
    Successor,
    dialer::Dialer,
    message::{IO_TIMEOUT, Request, Response, limit_time},
    run_blocking,
    settings::ServerAddress,
};

/// The peers may be as new as this authority, so it also asks this many relays.
const RELAY_COUNT: usize = 16;
const POLLED_RELAY_COUNT: usize = 3;
const MAX_CHAIN_SIZE: usize = 512 * 1024;

pub async fn recover_chains(state: Arc<AuthorityState>) {
    let settings = state.store.get_settings();
    if settings.get_serial() <= 1 {
        return;
    }
    let peers = state.get_peers().into_iter();
    let mut sources = Vec::from_iter(peers.map(|peer| settings.find_addresses(peer).collect()));
    sources.extend(sample_relays(&state, RELAY_COUNT));
    download_chains(&state, sources, |state, chain| {
        state.store.network.recover_chain(chain)
    })
    .await;
}

/// Asks relays for successors in each epoch without a majority, since the peers that this authority
/// has may all be replaced and stopped.
pub async fn poll_successors(state: Arc<AuthorityState>) {
    loop {
        sleep(state.store.timing.epoch).await;
        if !state.store.has_fresh_majority() && !state.get_peers().is_empty() {
            let sources = sample_relays(&state, POLLED_RELAY_COUNT);
            download_chains(&state, sources, adopt_later_successors).await;
        }
    }
}

fn adopt_later_successors(state: &AuthorityState, chain: Vec<Successor>) {
    let version = state.store.get_settings().get_version();
    if let Some(index) = chain.iter().position(|next| next.follows_version(&version)) {
        state.store.network.adopt_successors(&chain[index..]);
    }
}

fn sample_relays(state: &AuthorityState, count: usize) -> Vec<Vec<ServerAddress>> {
    let claims = state.table.lock().get_claims();
    claims
        .sample(&mut rand::rng(), count)
        .map(|claim| claim.record.iter_server_addresses().collect())
        .collect()
}

type ChainHandler = fn(&AuthorityState, Vec<Successor>);

async fn download_chains(
    state: &Arc<AuthorityState>,
    sources: Vec<Vec<ServerAddress>>,
    handle_chain: ChainHandler,
) {
    let downloads = sources
        .into_iter()
        .map(|addresses| download_chain(state.clone(), addresses, handle_chain));
    JoinSet::from_iter(downloads).join_all().await;
}

async fn download_chain(
    state: Arc<AuthorityState>,
    addresses: Vec<ServerAddress>,
    handle_chain: ChainHandler,
) -> io::Result<()> {
    let mut connection = Dialer::new(&state.connector, addresses)
        .connect_next()
        .await?;
    let response = connection.send_request(&Request::GetSuccessors, MAX_CHAIN_SIZE);
    match limit_time(IO_TIMEOUT, response).await? {
        Response::Successors(chain) => {
            run_blocking(move || handle_chain(&state, chain)).await;
            Ok(())
        }
        response => Err(response.into_error()),
    }
}
