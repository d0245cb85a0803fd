//! Connects to a host with several addresses, of which some may not answer (RFC 8305).

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use finchway_protocol::reason::ResetReason;
use itertools::Itertools;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

const MAX_ADDRESSES: usize = 8;
const MAX_PARALLEL_ATTEMPTS: usize = 2;
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Applies only to an attempt that holds up a later one. The caller's timeout ends the others.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);

/// Returns the first connection that succeeds, alternating between the address families.
pub async fn connect_any<T: Send + 'static, F>(
    addresses: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> Result<T, ResetReason>
where
    F: Future<Output = Result<T, ResetReason>> + Send + 'static,
{
    let (ipv4, ipv6): (Vec<_>, Vec<_>) = addresses.into_iter().partition(SocketAddr::is_ipv4);
    let mut addresses: VecDeque<_> = ipv4
        .into_iter()
        .interleave(ipv6)
        .take(MAX_ADDRESSES)
        .collect();
    let mut attempts = JoinSet::new();
    let mut failure = ResetReason::HostUnreachable;
    loop {
        if let Some(address) = addresses.pop_front() {
            let holds_up_others = addresses.len() >= MAX_PARALLEL_ATTEMPTS;
            let duration = if holds_up_others {
                ATTEMPT_TIMEOUT
            } else {
                Duration::MAX
            };
            attempts.spawn(timeout(duration, connect(address)));
        }
        let may_start_attempt = !addresses.is_empty() && attempts.len() < MAX_PARALLEL_ATTEMPTS;
        let attempt = tokio::select! {
            attempt = attempts.join_next() => attempt,
            () = sleep(ATTEMPT_DELAY), if may_start_attempt => continue,
        };
        let Some(Ok(result)) = attempt else {
            return Err(failure);
        };
        match result.unwrap_or(Err(ResetReason::ConnectTimeout)) {
            Ok(connection) => return Ok(connection),
            // A missing route for one address family says less than any other failure.
            Err(ResetReason::HostUnreachable) => {}
            Err(reason) => failure = reason,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    const OPEN: u16 = 1;
    const SILENT: u16 = 2;
    const REFUSING: u16 = 3;
    const UNROUTABLE: u16 = 4;

    /// Connects to simulated hosts whose port selects their behaviour.
    async fn connect_to_ports(ports: &[u16]) -> (Result<(), ResetReason>, Duration) {
        let started_at = Instant::now();
        let addresses = ports.iter().map(|&port| ([192, 0, 2, 1], port).into());
        let result = connect_any(
            addresses.collect(),
            async |address: SocketAddr| match address.port() {
                OPEN => Ok(()),
                SILENT => std::future::pending().await,
                REFUSING => Err(ResetReason::ConnectionRefused),
                _ => Err(ResetReason::HostUnreachable),
            },
        );
        (result.await, started_at.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_address_delays_the_next_one_by_a_bounded_time() {
        assert_eq!(
            connect_to_ports(&[UNROUTABLE, OPEN]).await,
            (Ok(()), Duration::ZERO)
        );
        assert_eq!(
            connect_to_ports(&[SILENT, OPEN]).await,
            (Ok(()), ATTEMPT_DELAY)
        );
        assert_eq!(
            connect_to_ports(&[SILENT, SILENT, OPEN]).await,
            (Ok(()), ATTEMPT_TIMEOUT)
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_refusal_is_reported_in_preference_to_a_missing_route() {
        for ports in [[REFUSING, UNROUTABLE], [UNROUTABLE, REFUSING]] {
            assert_eq!(
                connect_to_ports(&ports).await,
                (Err(ResetReason::ConnectionRefused), Duration::ZERO)
            );
        }
    }
}
