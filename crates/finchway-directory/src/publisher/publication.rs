//! Keeps a relay on one authority's list.

use std::{io, sync::Arc};

use finchway_protocol::identity::Identity;
use finchway_transport::tls::Connector;
use tokio::time::timeout;

use super::PublisherState;
use crate::{
    RelayRecord,
    dialer::Dialer,
    message::{MAX_SMALL_MESSAGE_SIZE, Request, Response},
    time::{add_jitter, get_unix_time},
};

/// Publishes at start, after a reload, and whenever the list of `authority` lacks the current
/// record. Nothing is sent otherwise: the authority fetches the descriptor in each of its tests.
pub async fn maintain_publication(state: Arc<PublisherState>, authority: Identity) {
    let timing = state.store.settings.get_timing();
    let connector = Connector::new(Some(&state.identity_key));
    let mut settings = state.settings.subscribe();
    let mut retry_delay = timing.min_retry_delay;
    let mut is_pending = true;
    loop {
        let interval = state.store.get_update_interval();
        // Long enough for an accepted descriptor to come back in a list.
        let mut delay = 2 * (interval + timing.epoch);
        if is_pending || !(state.is_withdrawn() || is_record_listed(&state, &authority)) {
            let result = publish_descriptor(&state, &connector, authority).await;
            is_pending = result.is_err();
            if is_pending {
                delay = retry_delay;
                retry_delay = (2 * retry_delay).min(interval);
            } else {
                retry_delay = timing.min_retry_delay;
            }
            record_result(&state, authority, result);
        }
        is_pending |= timeout(add_jitter(delay), settings.changed()).await.is_ok();
    }
}

/// A stale list does not count: its authority may have lost its disk and be waiting for relays.
fn is_record_listed(state: &PublisherState, authority: &Identity) -> bool {
    let list = state.store.get_list(authority);
    let Some(list) = list.filter(|list| state.store.is_fresh(list, get_unix_time())) else {
        return false;
    };
    let expected = state.create_descriptor().record;
    let entry = list
        .iter_entries()
        .find(|entry| entry.record.identity == expected.identity);
    entry.is_some_and(|entry| {
        let addresses = entry.record.addresses.clone();
        entry.record.has_addresses(&expected.addresses)
            && *entry.record
                == RelayRecord {
                    addresses,
                    ..expected
                }
    })
}

async fn publish_descriptor(
    state: &PublisherState,
    connector: &Connector,
    authority: Identity,
) -> io::Result<()> {
    let mut dialer = Dialer::new(connector, state.store.settings.find_addresses(authority));
    let mut connection = dialer.connect_next().await?;
    let request = state
        .sign_descriptor()
        .map_or(Request::Withdraw, Request::Publish);
    match connection
        .send_request(&request, MAX_SMALL_MESSAGE_SIZE)
        .await?
    {
        Response::Accepted => Ok(()),
        response => Err(response.into_error()),
    }
}

/// Logs each different error once.
fn record_result(state: &PublisherState, authority: Identity, result: io::Result<()>) {
    let mut errors = state.publication_errors.lock();
    match result.map_err(|error| error.to_string()) {
        Ok(()) => {
            errors.remove(&authority);
            // A process with thousands of siblings reports only on its first identity.
            if state
                .subscriber
                .is_owned_by(state.identity_key.get_identity())
            {
                tracing::info!(
                    "authority {authority:.8} has accepted the {}",
                    if state.is_withdrawn() {
                        "withdrawal"
                    } else {
                        "descriptor"
                    }
                );
            }
            state.subscriber.request_refresh();
        }
        Err(error) if errors.get(&authority) == Some(&error) => {}
        Err(error) => {
            tracing::warn!(
                "cannot publish the descriptor to authority {authority:.8}, retrying: {error}"
            );
            errors.insert(authority, error);
        }
    }
}
