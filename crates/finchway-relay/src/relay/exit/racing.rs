//! Tries the addresses of a host or of the name servers, of which some may not answer (RFC 8305).

use std::{net::SocketAddr, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

const MAX_ADDRESSES: usize = 8;
const MAX_PARALLEL_ATTEMPTS: usize = 2;
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Applies only to an attempt that holds up a later one. The caller's timeout ends the others.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);

/// Returns the first success, or else the errors in the order of their occurrence.
pub async fn race_attempts<T, E, F: Future<Output = Result<T, E>>>(
    addresses: Vec<SocketAddr>,
    start_attempt: impl Fn(SocketAddr) -> F,
) -> Result<T, Vec<E>> {
    let mut addresses = addresses.into_iter().take(MAX_ADDRESSES);
    let (mut attempts, mut errors) = (FuturesUnordered::new(), Vec::new());
    loop {
        if let Some(address) = addresses.next() {
            let holds_up_others = addresses.len() >= MAX_PARALLEL_ATTEMPTS;
            let duration = if holds_up_others {
                ATTEMPT_TIMEOUT
            } else {
                Duration::MAX
            };
            attempts.push(timeout(duration, start_attempt(address)));
        }
        let may_start_attempt = addresses.len() > 0 && attempts.len() < MAX_PARALLEL_ATTEMPTS;
        let attempt = tokio::select! {
            attempt = attempts.next() => attempt,
            () = sleep(ATTEMPT_DELAY), if may_start_attempt => continue,
        };
        match attempt {
            Some(Ok(Ok(value))) => return Ok(value),
            Some(Ok(Err(error))) => errors.push(error),
            Some(Err(_elapsed)) => {}
            None => return Err(errors),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    const OPEN: u16 = 1;
    const SILENT: u16 = 2;
    const UNROUTABLE: u16 = 3;

    /// Connects to simulated hosts whose port selects their behaviour.
    async fn connect_to_ports(ports: &[u16]) -> (Result<(), Vec<()>>, Duration) {
        let started_at = Instant::now();
        let addresses = ports.iter().map(|&port| ([192, 0, 2, 1], port).into());
        let result = race_attempts(
            addresses.collect(),
            async |address: SocketAddr| match address.port() {
                OPEN => Ok(()),
                SILENT => std::future::pending().await,
                _ => Err(()),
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
}
