//! Copies lists from the other authorities, so that a relay gets all lists from any one of them.

use std::{io, sync::Arc};

use finchway_protocol::identity::Identity;
use tokio::time::sleep;

use super::AuthorityState;
use crate::{
    dialer::Dialer, list::MAX_RELAYS, message::Connection, store::Download, time::MIRROR_PHASE,
};

pub async fn mirror_peers(state: Arc<AuthorityState>) {
    let create_task = |peer| mirror_peer(state.clone(), peer);
    state.store.network.run_per_authority(create_task).await;
}

async fn mirror_peer(state: Arc<AuthorityState>, peer: Identity) {
    if peer == state.identity_key.get_identity() {
        return;
    }
    let timing = state.store.timing;
    let mut was_failing = false;
    loop {
        // A first list is signed as soon as it is complete, and clients are waiting for it.
        let delay = if state.is_serving() {
            timing.compute_phase_delay(MIRROR_PHASE)
        } else {
            timing.min_retry_delay
        };
        sleep(delay).await;
        let result = download_from_peer(state.clone(), peer).await;
        match (&result, was_failing) {
            (Err(error), false) => tracing::warn!("authority {peer:.8} does not answer: {error}"),
            (Ok(_), true) => tracing::info!("authority {peer:.8} has answered"),
            _ => {}
        }
        was_failing = result.is_err();
    }
}

pub async fn download_from_peer(
    state: Arc<AuthorityState>,
    peer: Identity,
) -> io::Result<Download> {
    let mut connection = connect_to_peer(&state, peer).await?;
    state
        .store
        .download_lists(&mut connection, false, MAX_RELAYS)
        .await
}

pub async fn connect_to_peer(state: &AuthorityState, peer: Identity) -> io::Result<Connection> {
    let mut dialer = Dialer::new(
        &state.connector,
        state.store.get_settings().find_addresses(peer),
    );
    dialer.connect_next().await
}
