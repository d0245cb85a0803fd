//! Tries the addresses of a host or of the name servers, of which some may not answer (RFC 8305).

use std::{net::SocketAddr, time::Duration};

use futures_util::future::select_all;
use tokio::time::{Instant, sleep_until};

pub const MAX_ADDRESSES: usize = 8;
const MAX_PARALLEL_ATTEMPTS: usize = 2;
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Applies only to an attempt that holds up a later one. The caller's timeout ends the others.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);

/// Returns the first success, or else the errors in the order of their occurrence.
pub async fn race_attempts<T, E, F: Future<Output = Result<T, E>>>(
    addresses: Vec<SocketAddr>,
    start_attempt: impl Fn(SocketAddr) -> F,
) -> Result<T, Vec<E>> {
    race_limited_attempts(addresses, MAX_PARALLEL_ATTEMPTS, start_attempt).await
}

/// Like [`race_attempts`], with up to `max_parallel_attempts` in progress.
pub async fn race_limited_attempts<T, E, F: Future<Output = Result<T, E>>>(
    addresses: Vec<SocketAddr>,
    max_parallel_attempts: usize,
    start_attempt: impl Fn(SocketAddr) -> F,
) -> Result<T, Vec<E>> {
    let mut addresses = addresses.into_iter().take(MAX_ADDRESSES);
    let (mut attempts, mut errors) = (Vec::new(), Vec::new());
    loop {
        if let Some(address) = addresses.next() {
            if attempts.len() == max_parallel_attempts {
                attempts.remove(0);
            }
            attempts.push((Instant::now(), Box::pin(start_attempt(address))));
        }
        let next_start_time = match attempts.first() {
            None => return Err(errors),
            Some(_) if attempts.len() < max_parallel_attempts => Instant::now() + ATTEMPT_DELAY,
            Some((start_time, _)) => *start_time + ATTEMPT_TIMEOUT,
        };
        let (result, index) = tokio::select! {
            biased;
            (result, index, _) = select_all(attempts.iter_mut().map(|(_, attempt)| attempt)) => (result, index),
            () = sleep_until(next_start_time), if addresses.len() > 0 => continue,
        };
        attempts.remove(index);
        match result {
            Ok(value) => return Ok(value),
            Err(error) => errors.push(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OPEN: u16 = 1;
    const SILENT: u16 = 2;
    const UNROUTABLE: u16 = 3;
    const SLOW: u16 = 4;

    /// Connects to simulated hosts whose port selects their behaviour.
    async fn connect_to_ports(ports: &[u16]) -> (Result<(), Vec<()>>, Duration) {
        let started_at = Instant::now();
        let addresses = ports.iter().map(|&port| ([192, 0, 2, 1], port).into());
        let result = race_attempts(
            addresses.collect(),
            async |address: SocketAddr| match address.port() {
                OPEN => Ok(()),
                SLOW => {
                    tokio::time::sleep(2 * ATTEMPT_TIMEOUT).await;
                    Ok(())
                }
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

    #[tokio::test(start_paused = true)]
    async fn a_slow_attempt_continues_if_no_address_waits_for_it() {
        assert_eq!(
            connect_to_ports(&[SLOW, UNROUTABLE, UNROUTABLE]).await,
            (Ok(()), 2 * ATTEMPT_TIMEOUT)
        );
    }
}
