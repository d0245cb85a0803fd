//! Downloads lists from one server into the store.

use std::{io, sync::Arc};

use super::ListStore;
use crate::{
    list::MAX_RELAYS,
    message::{Connection, Request, Response},
    run_blocking,
    settings::ServerAddress,
    time::get_unix_time,
    update::{DiffError, KnownLists},
};

/// A response may have this size, which holds 25,000 relays, plus an allowance per known relay.
const BASE_RESPONSE_SIZE: usize = 4 * 1024 * 1024;
const RESPONSE_SIZE_PER_RELAY: usize = 200;

pub enum Download {
    Complete {
        /// The local time minus the server's time.
        clock_offset_seconds: i64,
    },
    Referral {
        relay_count: usize,
        caches: Vec<ServerAddress>,
    },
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
            0 => expected_relay_count.min(MAX_RELAYS),
            relay_count => relay_count,
        };
        let max_size = BASE_RESPONSE_SIZE + RESPONSE_SIZE_PER_RELAY * relay_count;
        let mut known = self.get_known_lists();
        let mut is_retry = false;
        loop {
            let request = Request::GetLists {
                known,
                accepts_referral,
            };
            let requested_at = get_unix_time();
            let response = connection.send_request(&request, max_size).await?;
            self.metrics
                .downloaded_bytes
                .inc_by(connection.response_size as u64);
            let (update, server_time) = match response {
                Response::Lists {
                    update,
                    server_time,
                    relay_count,
                } => {
                    // An authority has its own count.
                    if self.own_identity.is_none() {
                        self.report_relay_count(relay_count);
                    }
                    (update, server_time)
                }
                Response::Referral {
                    relay_count,
                    caches,
                } if accepts_referral => {
                    return Ok(Download::Referral {
                        relay_count,
                        caches,
                    });
                }
                response => return Err(response.into_error()),
            };
            let store = self.clone();
            let failures = run_blocking(move || store.apply_update(update, get_unix_time())).await;
            match failures.first() {
                None => {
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
}
