//! Passes the ages of absent relays and the downtimes, which are in no list, to a new authority.
//!
//! The predecessors send them, since a successor does not hold the predecessors' addresses.

use std::{
    collections::HashMap,
    io,
    time::{Duration, Instant},
};

use finchway_protocol::identity::Identity;

use super::{AuthorityState, history::combine_reports, mirror::connect_to_peer};
use crate::{
    list::MAX_RELAYS,
    message::{HISTORY_BATCH_SIZE, MAX_SMALL_MESSAGE_SIZE, RelayHistory, Request, Response},
};

/// The keys of the predecessors count for this long after the new authority's first list.
const TRANSFER_PERIOD: Duration = Duration::from_hours(1);

pub struct HistoryReports {
    /// Has an entry for each predecessor that may still report.
    reports: HashMap<Identity, HashMap<Identity, RelayHistory>>,
    first_signed_at: Option<Instant>,
}

impl HistoryReports {
    pub fn new(predecessors: &[Identity]) -> Self {
        Self {
            reports: HashMap::from_iter(
                predecessors.iter().map(|sender| (*sender, HashMap::new())),
            ),
            first_signed_at: None,
        }
    }

    pub fn record_signature(&mut self, now: Instant) {
        if now - *self.first_signed_at.get_or_insert(now) > TRANSFER_PERIOD {
            self.reports.clear();
        }
    }

    /// Returns what at least half of the predecessors have reported about the relays of `batch`.
    pub fn insert_batch(&mut self, sender: Identity, batch: &[RelayHistory]) -> Vec<RelayHistory> {
        let report = self.reports.get_mut(&sender);
        let Some(report) = report.filter(|report| report.len() < 2 * MAX_RELAYS) else {
            return Vec::new();
        };
        report.extend(batch.iter().map(|history| (history.identity, *history)));
        let reports = self.reports.values().map(|report| {
            let histories = batch
                .iter()
                .filter_map(|history| report.get(&history.identity));
            histories.copied().collect()
        });
        combine_reports(reports.collect(), self.reports.len().div_ceil(2))
    }
}

/// Sends nothing unless this authority is a predecessor and `peer` is new.
pub(super) async fn send_histories(state: &AuthorityState, peer: Identity) -> io::Result<()> {
    let settings = state.store.get_settings();
    let predecessors = settings.get_predecessors();
    if !predecessors.contains(&state.identity_key.get_identity()) || predecessors.contains(&peer) {
        return Ok(());
    }
    let histories = state.histories.lock().get_saved_histories();
    for batch in histories.chunks(HISTORY_BATCH_SIZE) {
        let mut connection = connect_to_peer(state, peer).await?;
        let request = Request::PutHistories(batch.into());
        match connection
            .send_request(&request, MAX_SMALL_MESSAGE_SIZE)
            .await?
        {
            Response::Accepted { .. } => {}
            response => return Err(response.into_error()),
        }
    }
    Ok(())
}
