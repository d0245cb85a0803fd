//! Signs one list per epoch.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Instant,
};

use tokio::{task::JoinSet, time::sleep};

use super::{
    AuthorityState, catch_up::catch_up, chain_recovery::recover_chains, slots::assign_slots,
    weights::assign_weights,
};
use crate::{
    hidden::seeds::Shares,
    list::SignedList,
    run_blocking,
    time::{SIGNING_PHASE, UnixTime, get_unix_time},
};

pub async fn sign_lists(state: Arc<AuthorityState>) {
    catch_up(&state).await;
    let _recovery = JoinSet::from_iter([recover_chains(state.clone())]);
    loop {
        if state
            .store
            .get_settings()
            .is_authority(&state.identity_key.get_identity())
        {
            let signer = state.clone();
            run_blocking(move || {
                let unix_time = get_unix_time();
                #[cfg(test)]
                let unix_time = unix_time - *signer.clock_lag_seconds.lock();
                sign_list(&signer, Instant::now(), unix_time)
            })
            .await;
        }
        state.has_latest_list.store(true, Ordering::Relaxed);
        state.store.run_maintenance().await;
        sleep(state.store.timing.compute_phase_delay(SIGNING_PHASE)).await;
    }
}

pub fn sign_list(state: &AuthorityState, now: Instant, unix_time: UnixTime) {
    let (store, view) = (&state.store, state.store.get_view());
    let mut claims = state.table.lock().get_claims();
    state.capacities.lock().update_claims(&mut claims);
    let is_view_fresh = view.get_time().abs_diff(unix_time) <= store.get_max_fresh_age();
    let previous_list = state.get_own_list();
    let previous_time = previous_list
        .as_ref()
        .map_or(0, |list| list.header.signed_at);
    let mut histories = state.histories.lock();
    state.clock_steps.lock().correct_histories(
        &mut histories,
        &state.data_directory,
        previous_time,
        unix_time,
        now,
    );
    histories.update_claims(&mut claims, is_view_fresh.then_some(&view), now, unix_time);
    histories.save_changes(&state.data_directory, now, unix_time);
    drop(histories);
    state.history_reports.lock().record_signature(now);

    // Nodes accept only a later list than the one they hold. After the clock has been set back,
    // changes are therefore dated just after the last list, until the clock has caught up.
    let accepted_list = previous_list
        .as_ref()
        .filter(|list| list.is_transferable(unix_time));
    let epoch_start = store.timing.get_epoch_start(unix_time);
    let signed_at = epoch_start.max(accepted_list.map_or(0, |list| list.header.signed_at + 1));
    let mut entries = assign_weights(&claims, unix_time, store.get_settings().testing_network);
    if let Some(list) = &previous_list {
        let mut recent_relays = state.recent_relays.lock();
        recent_relays.record_list(list);
        recent_relays.append_denials(&mut entries, |record| {
            state.table.lock().is_excluded(record)
        });
    }
    let slots = assign_slots(previous_list.as_ref(), entries, &view, signed_at);
    if signed_at == epoch_start || accepted_list.is_none_or(|list| list.body.slots != slots) {
        let (key, settings) = (&state.identity_key, store.get_settings());
        let mut lists = store.get_lists().to_vec();
        lists.retain(|list| settings.is_authority(&list.header.authority));
        let (majority, day_seconds) = (settings.get_majority(), store.timing.day_seconds);
        let shares = Shares::create(key, &lists, majority, signed_at, day_seconds);
        let list = SignedList::with_shares(slots, shares, signed_at, key);
        store.insert_lists(vec![list], unix_time);
    }
}
