//! Encodes responses that hold lists, off the async threads and a few at a time.

use std::sync::Arc;

use tokio::sync::{Mutex, Semaphore};

use crate::{
    message::{Response, encode_message},
    run_blocking,
    store::ListStore,
    time::{UnixTime, get_unix_time},
    update::{KnownLists, Update},
};

/// A smaller network is cheap to encode, and starts sooner if no response is a second old.
const MIN_CACHED_RELAY_COUNT: usize = 100;

pub struct Encoder {
    threads: Semaphore,
    /// The last response to a node without lists, and its `server_time`. In a cold start, every
    /// relay asks for the same bytes.
    first_download: Mutex<Option<(UnixTime, Arc<Vec<u8>>)>>,
}

impl Encoder {
    pub fn new(thread_count: usize) -> Self {
        Self {
            threads: Semaphore::new(thread_count),
            first_download: Mutex::default(),
        }
    }

    pub async fn encode_response(&self, store: &ListStore, known: KnownLists) -> Arc<Vec<u8>> {
        if !known.0.is_empty() || store.get_view().get_relay_count() < MIN_CACHED_RELAY_COUNT {
            return self.encode_uncached(store, known).await;
        }
        let mut first_download = self.first_download.lock().await;
        let now = get_unix_time();
        match &*first_download {
            Some((server_time, message)) if *server_time == now => message.clone(),
            _ => first_download
                .insert((now, self.encode_uncached(store, known).await))
                .1
                .clone(),
        }
    }

    async fn encode_uncached(&self, store: &ListStore, known: KnownLists) -> Arc<Vec<u8>> {
        let _permit = self.threads.acquire().await;
        let (lists, relay_count) = (store.get_lists(), store.estimate_relay_count());
        run_blocking(move || {
            let update = Update::new(&lists, &known);
            Arc::new(encode_message(&Response::Lists {
                update,
                server_time: get_unix_time(),
                relay_count,
            }))
        })
        .await
    }
}
