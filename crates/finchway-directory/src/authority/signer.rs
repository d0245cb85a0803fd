//! Signs one list per epoch.

use std::{sync::Arc, time::Instant};

use super::{AuthorityState, catch_up::catch_up, slots::assign_slots, weights::assign_weights};
use crate::{list::SignedList, run_blocking, time::get_unix_time};

pub async fn sign_lists(state: Arc<AuthorityState>) {
    catch_up(&state).await;
    loop {
        let signer = state.clone();
        run_blocking(move || sign_list(&signer)).await;
        state.store.run_maintenance().await;
        state
            .store
            .settings
            .get_timing()
            .wait_for_next_epoch()
            .await;
    }
}

fn sign_list(state: &AuthorityState) {
    let settings = &state.store.settings;
    let now = get_unix_time();
    let signed_at = settings.get_timing().get_epoch_start(now);
    let previous_list = state.get_own_list();
    let previous_signed_at = previous_list
        .as_ref()
        .map_or(0, |list| list.header.signed_at);
    if signed_at < previous_signed_at {
        tracing::warn!(
            "clock skew: the local clock is {} s behind this authority's last list; not signing",
            previous_signed_at - signed_at
        );
    }
    if signed_at <= previous_signed_at {
        return;
    }

    let claims = {
        let view = state.store.get_view();
        let own_entries = previous_list.iter().flat_map(SignedList::iter_entries);
        let mut table = state.table.lock();
        table.adopt_ages(own_entries.chain(view.as_entries()));
        table.forget_expired_ages(Instant::now());
        table.get_claims()
    };
    let entries = assign_weights(&claims, now, settings.testing_network);
    let slots = assign_slots(previous_list.as_ref(), entries, signed_at);
    state
        .store
        .insert_own_list(SignedList::new(slots, signed_at, &state.identity_key), now);
}
