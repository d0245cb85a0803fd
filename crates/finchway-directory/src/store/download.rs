//! Downloads lists from one server into the store.

use std::{io, sync::Arc, time::Instant};

use finchway_protocol::identity::Identity;

use super::ListStore;
use crate::{
    list::{MAX_RELAYS, find_majority_time},
    message::{Connection, OVERSIZE_KIND, Request, Response},
    run_blocking,
    settings::ServerAddress,
    time::get_unix_time,
    update::{DiffError, KnownLists},
};

/// A response may have this size, which holds 25,000 relays, plus an allowance per known relay.
const BASE_RESPONSE_SIZE: usize = 4 * 1024 * 1024;
const RESPONSE_SIZE_PER_RELAY: usize = 200;
/// The largest network that a node without lists believes one authority. A decoded response takes up
/// to seven times its size.
pub const MAX_UNCONFIRMED_RELAY_COUNT: usize = 20_000;

pub enum Download {
    Complete {
        /// The local time minus the server's time.
        clock_offset_seconds: i64,
    },
    Referral {
        relay_count: usize,
        caches: Vec<ServerAddress>,
    },
    /// The server has not caught up yet.
    Starting { clock_offset_seconds: i64 },
}

impl ListStore {
    /// Downloads the lists that are newer at the server.
    ///
    /// `expected_relay_count` bounds the size of the response while the view is empty.
    pub async fn download_lists(
        self: &Arc<Self>,
        connection: &mut Connection,
        accepts_referral: bool,
        expected_relay_count: usize,
    ) -> io::Result<Download> {
        let relay_count = match self.get_view().get_relay_count() {
            0 if self.is_large_network_confirmed() => expected_relay_count.min(MAX_RELAYS),
            0 => expected_relay_count.min(MAX_UNCONFIRMED_RELAY_COUNT),
            relay_count => relay_count,
        };
        let max_size = BASE_RESPONSE_SIZE + RESPONSE_SIZE_PER_RELAY * relay_count;
        let server = connection.server.identity;
        let mut known = self.get_known_lists(get_unix_time());
        let mut is_retry = false;
        loop {
            let settings = self.get_settings();
            let request = Request::GetLists {
                known,
                accepts_referral,
                network: settings.get_version(),
            };
            let requested_at = get_unix_time();
            let response = connection.send_request(&request, max_size).await;
            let response = response.inspect_err(|error| {
                if error.kind() == OVERSIZE_KIND {
                    self.report_large_network(server);
                }
            })?;
            self.metrics
                .downloaded_bytes
                .inc_by(connection.response_size as u64);
            // An authority has its own count.
            if let Response::Lists { relay_count, .. } | Response::Starting { relay_count, .. } =
                response
                && self.own_identity.is_none()
            {
                self.report_relay_count(relay_count);
            }
            let store = self.clone();
            let (update, server_time) = match response {
                Response::Lists {
                    update,
                    server_time,
                    ..
                } => (update, server_time),
                Response::Referral {
                    relay_count,
                    caches,
                } if accepts_referral => {
                    return Ok(Download::Referral {
                        relay_count,
                        caches,
                    });
                }
                Response::Starting {
                    run_id,
                    server_time,
                    ..
                } => {
                    self.authority_starts.send_if_modified(|starts| {
                        settings.is_authority(&server)
                            && starts.insert(server, run_id) != Some(run_id)
                    });
                    return Ok(Download::Starting {
                        clock_offset_seconds: requested_at.wrapping_sub(server_time) as i64,
                    });
                }
                Response::Successors(successors) => {
                    if !run_blocking(move || store.network.adopt_successors(&successors)).await {
                        return Err(io::Error::other("the server sent an invalid successor"));
                    }
                    known = self.get_known_lists(get_unix_time());
                    continue;
                }
                response => return Err(response.into_error()),
            };
            let now = get_unix_time();
            let failures = run_blocking(move || store.apply_update(update, now)).await;
            match failures.first() {
                None => {
                    if settings.is_authority(&server) {
                        self.record_authority_time();
                    }
                    if self.has_fresh_majority() {
                        self.network.confirm_serial(settings.get_serial());
                    }
                    let clock_offset_seconds = requested_at.wrapping_sub(server_time) as i64;
                    return Ok(Download::Complete {
                        clock_offset_seconds,
                    });
                }
                // An authority that lost its disk may have continued from another list than ours.
                Some((_, DiffError::Mismatch)) if !is_retry => is_retry = true,
                Some((authority, error)) => {
                    return Err(io::Error::other(format!(
                        "authority {authority:.8}: {error}"
                    )));
                }
            }
            known = KnownLists::default();
        }
    }

    /// Returns whether `server` is an authority that had not made this report before.
    pub fn report_large_network(&self, server: Identity) -> bool {
        self.get_settings().is_authority(&server)
            && self.large_network_reporters.lock().insert(server)
    }

    /// One report suffices if no majority could outvote its authority.
    pub fn is_large_network_confirmed(&self) -> bool {
        let authority_count = self.get_settings().get_identities().len();
        self.large_network_reporters.lock().len() >= if authority_count > 2 { 2 } else { 1 }
    }

    fn record_authority_time(&self) {
        let (lists, now) = (self.get_lists(), get_unix_time());
        let lists = lists.iter().filter(|list| list.is_transferable(now));
        if let Some(time) = find_majority_time(lists, self.get_settings().get_majority()) {
            *self.authority_time.lock() = Some((time, Instant::now()));
        }
    }
}
