//! Tells `finchway connect` whether its stream has delivered everything.
//!
//! Once both directions of its socket have ended, the client may still hold part of the upload, and
//! the socket can no longer carry a reset. So the command asks on a second connection, with the SOCKS5
//! command [`OUTCOME_COMMAND`] and the stream's password.

use std::{
    collections::{HashMap, VecDeque},
    io,
};

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::socks5::{Reply, UNSPECIFIED_HOST, encode_reply};

/// Unassigned in RFC 1928, and not one of Tor's.
pub const OUTCOME_COMMAND: u8 = 0xfc;

/// The reply code for a stream whose outcome is unknown.
pub const UNKNOWN_STREAM_REPLY: u8 = Reply::UnknownStream as u8;

/// Outcomes are kept for a command that is still writing its output, up to this many.
const MAX_ENDED_COUNT: usize = 16_384;

/// The error is the cause of a reset.
type Outcome = Result<(), String>;

#[derive(Default)]
pub struct Outcomes(Mutex<Table>);

#[derive(Default)]
struct Table {
    streams: HashMap<Vec<u8>, watch::Receiver<Option<Outcome>>>,
    /// Oldest first.
    ended_passwords: VecDeque<Vec<u8>>,
}

impl Outcomes {
    pub async fn record_outcome(
        &self,
        password: Vec<u8>,
        stream: impl Future<Output = io::Result<()>>,
    ) -> io::Result<()> {
        let (sender, receiver) = watch::channel(None);
        self.0.lock().streams.insert(password.clone(), receiver);
        let result = stream.await;
        sender.send_replace(Some(result.as_ref().copied().map_err(ToString::to_string)));
        let mut table = self.0.lock();
        table.ended_passwords.push_back(password);
        if table.ended_passwords.len() > MAX_ENDED_COUNT
            && let Some(oldest) = table.ended_passwords.pop_front()
        {
            table.streams.remove(&oldest);
        }
        result
    }

    /// Returns the SOCKS5 reply, which the cause of a failure follows as text. Unless `may_wait`, an
    /// open stream gives the reply "TTL expired", and the command asks again.
    pub async fn fetch_reply(&self, password: &[u8], may_wait: bool) -> Vec<u8> {
        let receiver = self.0.lock().streams.get(password).cloned();
        let mut outcome = None;
        if let Some(mut receiver) = receiver {
            if !may_wait && receiver.borrow().is_none() {
                return encode_reply(Reply::TtlExpired, UNSPECIFIED_HOST);
            }
            let result = receiver.wait_for(Option::is_some).await;
            outcome = result.ok().and_then(|outcome| outcome.clone());
        }
        match outcome {
            None => encode_reply(Reply::UnknownStream, UNSPECIFIED_HOST),
            Some(Ok(())) => encode_reply(Reply::Succeeded, UNSPECIFIED_HOST),
            Some(Err(cause)) => {
                let reply = encode_reply(Reply::GeneralFailure, UNSPECIFIED_HOST);
                [reply, cause.into()].concat()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_a_stream_that_is_known_to_be_complete_is_a_success() {
        let outcomes = Outcomes::default();
        let fetch_code = async |password: &[u8]| outcomes.fetch_reply(password, false).await[1];
        let mut open_stream = Box::pin(outcomes.record_outcome("open".into(), pending()));
        assert!((&mut open_stream).now_or_never().is_none());
        let failure = ready(Err(io::Error::other("cause")));
        let _ = outcomes.record_outcome("reset".into(), failure).await;
        let _ = outcomes.record_outcome("done".into(), ready(Ok(()))).await;
        assert!(
            outcomes
                .fetch_reply(b"reset", true)
                .await
                .ends_with(b"cause")
        );
        for (password, expected) in [
            ("open", 6),
            ("reset", 1),
            ("done", 0),
            ("unknown", UNKNOWN_STREAM_REPLY),
        ] {
            assert_eq!(
                fetch_code(password.as_bytes()).await,
                expected,
                "{password}"
            );
        }

        for index in 0..MAX_ENDED_COUNT {
            let password = index.to_string().into();
            let _ = outcomes.record_outcome(password, ready(Ok(()))).await;
        }
        assert_eq!(outcomes.0.lock().streams.len(), MAX_ENDED_COUNT + 1);
        assert_eq!(
            [fetch_code(b"open").await, fetch_code(b"done").await],
            [6, UNKNOWN_STREAM_REPLY]
        );
    }
}
