//! Name lookups. An exit answers on a stream, with one result per line.

use std::{net::IpAddr, time::Duration};

use finchway_protocol::message::TargetKind;
use tokio::{io::AsyncReadExt, time::timeout};

use super::ClientCore;
use crate::{
    failure::StreamFailure,
    options::StreamOptions,
    target::{canonicalize_host, create_target},
};

const MAX_ANSWER_BYTES: u64 = 4096;

/// Longer than any wait for a circuit, so it ends only an answer that an exit leaves unfinished.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(120);

impl ClientCore {
    /// Returns at least one address of `host`, according to an exit.
    pub async fn resolve(
        &self,
        host: &str,
        options: &StreamOptions,
    ) -> Result<Vec<IpAddr>, StreamFailure> {
        let lines = self.fetch_lines(host, TargetKind::Resolve, options).await?;
        let addresses = Vec::from_iter(lines.lines().filter_map(|line| line.parse().ok()));
        (!addresses.is_empty())
            .then_some(addresses)
            .ok_or(StreamFailure::InvalidAnswer)
    }

    /// Returns the name of `address`, according to an exit.
    pub async fn resolve_address(
        &self,
        address: IpAddr,
        options: &StreamOptions,
    ) -> Result<String, StreamFailure> {
        let host = address.to_string();
        let lines = self
            .fetch_lines(&host, TargetKind::ResolvePointer, options)
            .await?;
        let name = lines.lines().next().and_then(canonicalize_host);
        name.ok_or(StreamFailure::InvalidAnswer)
    }

    /// Returns the complete lines of the answer.
    async fn fetch_lines(
        &self,
        host: &str,
        kind: TargetKind,
        options: &StreamOptions,
    ) -> Result<String, StreamFailure> {
        let target = create_target(host, 0, kind)?;
        let fetch_answer = async {
            let (stream, mut answer) =
                (self.open_data_stream(target, options).await?, String::new());
            let result = stream
                .take(MAX_ANSWER_BYTES)
                .read_to_string(&mut answer)
                .await;
            result.map_err(|_| StreamFailure::InvalidAnswer)?;
            answer.truncate(answer.rfind('\n').unwrap_or(0));
            Ok(answer)
        };
        let result = timeout(LOOKUP_TIMEOUT, fetch_answer).await;
        result.unwrap_or(Err(StreamFailure::InvalidAnswer))
    }
}
