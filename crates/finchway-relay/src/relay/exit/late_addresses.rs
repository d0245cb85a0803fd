//! Adds the addresses of a late AAAA answer to a connection attempt (RFC 8305, section 6).

use std::{net::IpAddr, sync::Arc};

use futures_util::TryFutureExt;

use super::resolver::{LookupError, Resolver};

/// Calls `connect` with the addresses of `host`, and again if more arrive before it succeeds.
/// Also returns whether the name server has answered for both address families.
pub async fn connect_resolved<T, E, F: Future<Output = Result<T, E>>>(
    resolver: &Arc<Resolver>,
    host: &str,
    connect: impl Fn(Result<Vec<IpAddr>, LookupError>) -> F,
) -> (Result<T, E>, bool) {
    let mut resolution = match resolver.look_up_host(host).await {
        Ok(resolution) => resolution,
        Err(error) => return (connect(Err(error)).await, error == LookupError::NotFound),
    };
    // An answer with IPv6 addresses has already waited for the A query.
    if !resolution.is_complete && resolution.addresses.iter().all(IpAddr::is_ipv4) {
        let (mut connect_error, mut lookup_error) = (None, None);
        let attempt = connect(Ok(resolution.addresses.clone()));
        // Boxed, so that the task of every other stream stays small.
        let lookup = Box::pin(resolver.look_up_ipv6_addresses(host));
        tokio::select! {
            biased;
            Ok(connection) = attempt.map_err(|error| connect_error = Some(error)) => {
                return (Ok(connection), false);
            }
            Ok(late) = lookup.map_err(|error| lookup_error = Some(error)) => {
                resolution.addresses.extend(late.addresses);
                resolution.is_complete = true;
            }
            else => {
                let error = connect_error.expect("the attempt has failed");
                return (Err(error), lookup_error == Some(LookupError::NotFound));
            }
        }
    }
    (
        connect(Ok(resolution.addresses)).await,
        resolution.is_complete,
    )
}
