//! Copies lists from the other authorities, so that a relay gets all lists from any one of them.

use std::{collections::BTreeMap, io, sync::Arc};

use finchway_protocol::identity::Identity;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{AuthorityState, history_transfer::send_histories};
use crate::{
    dialer::Dialer, list::MAX_RELAYS, message::Connection, store::Download, time::MIRROR_PHASE,
};

/// The local time minus that of each peer whose last download succeeded, in seconds.
type ClockOffsets = Mutex<BTreeMap<Identity, i64>>;

pub async fn mirror_peers(state: Arc<AuthorityState>) {
    let clock_offsets = Arc::new(ClockOffsets::default());
    let create_task = |peer| mirror_peer(state.clone(), peer, clock_offsets.clone());
    state.store.network.run_per_authority(create_task).await;
}

async fn mirror_peer(state: Arc<AuthorityState>, peer: Identity, clock_offsets: Arc<ClockOffsets>) {
    if peer == state.identity_key.get_identity() {
        return;
    }
    let timing = state.store.timing;
    let mut was_failing = false;
    let mut has_sent_histories = false;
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
        compare_clocks(&state, &clock_offsets, peer, &result);
        if !was_failing && !has_sent_histories {
            has_sent_histories = send_histories(&state, peer).await.is_ok();
        }
    }
}

fn compare_clocks(
    state: &AuthorityState,
    clock_offsets: &ClockOffsets,
    peer: Identity,
    result: &io::Result<Download>,
) {
    let (settings, mut offsets) = (state.store.get_settings(), clock_offsets.lock());
    offsets.retain(|identity, _| *identity != peer && settings.is_authority(identity));
    if let Ok(Download::Complete {
        clock_offset_seconds,
    }) = result
    {
        offsets.insert(peer, *clock_offset_seconds);
        state
            .store
            .check_clock(&Vec::from_iter(offsets.values().copied()));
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
