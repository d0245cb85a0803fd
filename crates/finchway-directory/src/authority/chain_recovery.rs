//! Downloads the earlier successors, which an authority with a new or old disk lacks and late
//! nodes need.

use std::{io, sync::Arc};

use rand::seq::IndexedRandom;
use tokio::task::JoinSet;

use super::AuthorityState;
use crate::{
    dialer::Dialer,
    message::{IO_TIMEOUT, Request, Response, limit_time},
    run_blocking,
    settings::ServerAddress,
};

/// The peers may be as new as this authority, so it also asks this many relays.
const RELAY_COUNT: usize = 16;
const MAX_CHAIN_SIZE: usize = 512 * 1024;

pub async fn recover_chains(state: Arc<AuthorityState>) {
    let settings = state.store.get_settings();
    if settings.get_serial() <= 1 {
        return;
    }
    let peers = state.get_peers().into_iter();
    let mut sources = Vec::from_iter(peers.map(|peer| settings.find_addresses(peer).collect()));
    let claims = state.table.lock().get_claims();
    for claim in claims.sample(&mut rand::rng(), RELAY_COUNT) {
        sources.push(claim.record.iter_server_addresses().collect());
    }
    let downloads = sources
        .into_iter()
        .map(|addresses| download_chain(state.clone(), addresses));
    JoinSet::from_iter(downloads).join_all().await;
}

async fn download_chain(
    state: Arc<AuthorityState>,
    addresses: Vec<ServerAddress>,
) -> io::Result<()> {
    let mut connection = Dialer::new(&state.connector, addresses)
        .connect_next()
        .await?;
    let response = connection.send_request(&Request::GetSuccessors, MAX_CHAIN_SIZE);
    match limit_time(IO_TIMEOUT, response).await? {
        Response::Successors(chain) => {
            run_blocking(move || state.store.network.recover_chain(chain)).await;
            Ok(())
        }
        response => Err(response.into_error()),
    }
}
