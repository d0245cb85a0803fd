//! Copies lists from the other authorities, so that a relay gets all lists from any one of them.

use std::{io, sync::Arc};

use finchway_protocol::identity::Identity;
use tokio::time::sleep;

use super::AuthorityState;
use crate::{dialer::Dialer, list::MAX_RELAYS, store::Download};

pub async fn mirror_peer(state: Arc<AuthorityState>, peer: Identity) {
    let timing = state.store.settings.get_timing();
    let mut was_failing = false;
    loop {
        timing.wait_for_next_epoch().await;
        // The peer signs at the start of the epoch.
        sleep(timing.epoch / 10).await;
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
    let mut dialer = Dialer::new(&state.connector, state.store.settings.find_addresses(peer));
    let mut connection = dialer.connect_next().await?;
    state
        .store
        .download_lists(&mut connection, false, MAX_RELAYS)
        .await
}
