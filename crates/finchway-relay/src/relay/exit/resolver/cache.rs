//! Keeps answers for a time from which a client cannot tell when another one asked.

use std::{num::NonZero, sync::Arc, time::Duration};

use hickory_proto::rr::{Name, RecordType};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::Instant};

use super::exchange::Answer;

const MAX_ENTRIES: NonZero<usize> = NonZero::new(16_384).unwrap();

/// The bounds and the jitter are those of Tor's exits.
const MIN_TTL_SECONDS: u32 = 300;
const MAX_TTL_SECONDS: u32 = 3600;
const TTL_JITTER_SECONDS: f64 = 240.0;

type Key = (Name, RecordType);

/// Empty while the query is in progress, so that concurrent lookups share it.
type Slot = Arc<OnceCell<Entry>>;

struct Entry {
    answer: Option<Answer>,
    expires_at: Instant,
}

/// The flag is set if a request for an endpoint has created the slot.
pub struct Cache(Mutex<LruCache<Key, (Slot, bool)>>);

impl Default for Cache {
    fn default() -> Self {
        let mut entries = LruCache::unbounded();
        // Unlike a capacity at construction, this allocates nothing.
        entries.resize(MAX_ENTRIES);
        Self(Mutex::new(entries))
    }
}

impl Cache {
    /// Returns `None` if `query` fails. Failures and empty answers are not kept.
    pub async fn get_or_query(
        &self,
        key: Key,
        query: impl Future<Output = Option<Answer>>,
    ) -> Option<Answer> {
        let create_entry = || async {
            let answer = query.await;
            let ttl = answer.as_ref().and_then(|answer| answer.ttl_seconds);
            Entry {
                expires_at: Instant::now() + ttl.map_or(Duration::ZERO, draw_lifetime),
                answer,
            }
        };
        self.get_slot(key, false)
            .0
            .get_or_init(create_entry)
            .await
            .answer
            .clone()
    }

    pub fn has_answer(&self, key: &Key) -> bool {
        self.0
            .lock()
            .peek(key)
            .is_some_and(|(slot, _)| slot.initialized())
    }

    pub fn remove_answer(&self, key: &Key) {
        self.0.lock().pop(key);
    }

    /// Also removes the names of cancelled lookups.
    pub fn remove_expired_entries(&self) {
        let (mut entries, now) = (self.0.lock(), Instant::now());
        let expired_entries = entries.iter().filter(|(_, (slot, _))| match slot.get() {
            Some(entry) => entry.expires_at <= now,
            None => Arc::strong_count(slot) == 1,
        });
        for key in Vec::from_iter(expired_entries.map(|(key, _)| key.clone())) {
            entries.pop(&key);
        }
    }

    /// Returns whether this request for an endpoint, or an earlier one, has created the slot of `key`.
    pub fn claim_for_endpoint(&self, key: Key) -> bool {
        self.get_slot(key, true).1
    }

    fn get_slot(&self, key: Key, is_for_endpoint: bool) -> (Slot, bool) {
        let mut entries = self.0.lock();
        let create_value = || (Slot::default(), is_for_endpoint);
        let value = entries.get_or_insert_mut(key, create_value);
        if (value.0.get()).is_some_and(|entry| entry.expires_at <= Instant::now()) {
            *value = create_value();
        }
        value.clone()
    }
}

fn draw_lifetime(ttl_seconds: u32) -> Duration {
    let clipped_seconds = f64::from(ttl_seconds.clamp(MIN_TTL_SECONDS, MAX_TTL_SECONDS));
    Duration::from_secs_f64(
        clipped_seconds + rand::random_range(-TTL_JITTER_SECONDS..TTL_JITTER_SECONDS),
    )
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures_util::FutureExt;
    use itertools::Itertools;
    use tokio::time::advance;

    use super::*;

    /// Returns the seconds after which an answer with `ttl_seconds` needs another query.
    async fn measure_lifetime(ttl_seconds: u32) -> u64 {
        let (cache, key, started_at) = (
            Cache::default(),
            (Name::root(), RecordType::A),
            Instant::now(),
        );
        let mut answer = Some(Answer {
            ttl_seconds: Some(ttl_seconds),
            ..Answer::default()
        });
        while cache
            .get_or_query(key.clone(), async { answer.take() })
            .await
            .is_some()
        {
            advance(Duration::from_secs(1)).await;
        }
        started_at.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn expired_failed_and_cancelled_lookups_leave_no_name() {
        let (cache, create_key) = (Cache::default(), |record_type| (Name::root(), record_type));
        let answer = Answer {
            ttl_seconds: Some(0),
            ..Answer::default()
        };
        cache
            .get_or_query(create_key(RecordType::A), ready(Some(answer)))
            .await;
        cache
            .get_or_query(create_key(RecordType::AAAA), ready(None))
            .await;
        let mut lookup = Box::pin(cache.get_or_query(create_key(RecordType::PTR), pending()));
        assert!((&mut lookup).now_or_never().is_none());
        cache.remove_expired_entries();
        assert_eq!(cache.0.lock().len(), 2);
        drop(lookup);
        advance(Duration::from_secs(540)).await;
        cache.remove_expired_entries();
        assert_eq!(cache.0.lock().len(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn lifetimes_are_clipped_and_randomized() {
        for (ttl_seconds, expected) in [(0, 60..=540), (1000, 760..=1240), (86_400, 3360..=3840)] {
            let mut lifetimes = Vec::new();
            for _ in 0..30 {
                lifetimes.push(measure_lifetime(ttl_seconds).await);
            }
            let (shortest, longest) = lifetimes.into_iter().minmax().into_option().unwrap();
            assert!(expected.contains(&shortest) && expected.contains(&longest));
            assert!(longest - shortest > 200);
        }
    }
}
