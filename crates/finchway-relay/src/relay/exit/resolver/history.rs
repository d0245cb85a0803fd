//! What the name servers have recently done. It holds no host name, and makes no diagnosis: a broken
//! domain, an allowlist and a broken server can give the same responses.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A busy exit thus warns soon after its name servers fail.
const MAX_RECENT_LOOKUPS: usize = 30;

/// Shorter than the 10 minutes of the packaged alert, so that one failed lookup cannot raise it.
const MAX_LOOKUP_AGE: Duration = Duration::from_secs(300);

/// The C library's default timeout for one server, with both attempts.
const SILENCE_THRESHOLD: Duration = Duration::from_secs(10);

/// The results of the latest lookups that needed a name server: at most 30, of the last 5 minutes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookupCounts {
    /// A server has sent records, or has stated that the name has none.
    pub answered: usize,
    /// A server has responded with an error, and none with an answer.
    pub refused: usize,
    pub unanswered: usize,
}

/// Why a lookup has no answer.
#[derive(Debug)]
pub struct LookupFailure {
    /// A server has responded with an error.
    pub is_refused: bool,
    /// Each server's address and failure.
    pub cause: String,
}

#[derive(Default)]
pub struct History {
    /// When each lookup ended, oldest first.
    lookups: VecDeque<(Instant, Result<(), LookupFailure>)>,
    responded_at: Option<Instant>,
    is_silent: bool,
}

impl History {
    /// Records any response of a name server, also an error.
    pub fn record_response(&mut self, now: Instant) {
        self.responded_at = Some(now);
        self.is_silent = false;
    }

    pub fn record_lookup(&mut self, result: Result<(), LookupFailure>, now: Instant) {
        self.is_silent |= result.is_err()
            && (self.responded_at).is_none_or(|time| now - time >= SILENCE_THRESHOLD);
        if self.lookups.len() == MAX_RECENT_LOOKUPS {
            self.lookups.pop_front();
        }
        self.lookups.push_back((now, result));
    }

    /// Returns whether a lookup has failed after [`SILENCE_THRESHOLD`] without any response, and no
    /// server has responded since.
    pub fn is_silent(&self) -> bool {
        self.is_silent
    }

    pub fn count_lookups(&self, now: Instant) -> LookupCounts {
        let mut counts = LookupCounts::default();
        for result in self.iter_recent_results(now) {
            match result {
                Ok(()) => counts.answered += 1,
                Err(failure) if failure.is_refused => counts.refused += 1,
                Err(_) => counts.unanswered += 1,
            }
        }
        counts
    }

    /// Returns the counts and the latest cause, if there are recent lookups and all have failed.
    pub fn describe_failures(&self, now: Instant) -> Option<String> {
        let LookupFailure { cause, .. } = self.iter_recent_results(now).last()?.as_ref().err()?;
        let LookupCounts {
            answered,
            refused,
            unanswered,
        } = self.count_lookups(now);
        (answered == 0).then(|| {
            format!("recent lookups: 0 answered, {refused} refused, {unanswered} unanswered; latest error: {cause}")
        })
    }

    fn iter_recent_results(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = &Result<(), LookupFailure>> {
        let lookups = self.lookups.iter();
        lookups.filter_map(move |(time, result)| (now - *time < MAX_LOOKUP_AGE).then_some(result))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_failure() -> Result<(), LookupFailure> {
        Err(LookupFailure {
            is_refused: false,
            cause: "timed out".into(),
        })
    }

    #[test]
    fn warns_only_while_all_recent_lookups_have_failed() {
        let (mut history, now) = (History::default(), Instant::now());
        history.record_lookup(Ok(()), now);
        for _ in 0..MAX_RECENT_LOOKUPS {
            assert_eq!(history.describe_failures(now), None);
            history.record_lookup(create_failure(), now);
        }
        assert_eq!(
            history.describe_failures(now).unwrap(),
            "recent lookups: 0 answered, 0 refused, 30 unanswered; latest error: timed out"
        );
        assert_eq!(history.describe_failures(now + MAX_LOOKUP_AGE), None);
        history.record_lookup(Ok(()), now);
        assert_eq!(history.describe_failures(now), None);
    }

    #[test]
    fn a_failure_soon_after_a_response_is_no_silence() {
        let (mut history, now) = (History::default(), Instant::now());
        history.record_response(now);
        history.record_lookup(create_failure(), now + SILENCE_THRESHOLD / 2);
        assert!(!history.is_silent());
        history.record_lookup(create_failure(), now + SILENCE_THRESHOLD);
        assert!(history.is_silent());
        history.record_response(now + SILENCE_THRESHOLD);
        assert!(!history.is_silent());
    }
}
