//! Resolves a stream's target, applies the exit policy to the result, and connects.

mod own_addresses;
mod racing;
mod resolver;

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use finchway_directory::ExitPolicy;
use finchway_protocol::{message::Target, reason::ResetReason};
use tokio::net::TcpStream;

use self::{own_addresses::OwnAddresses, racing::connect_any, resolver::Resolver};
use crate::{DaemonError, RelaySettings};

pub struct Exit {
    policy: ExitPolicy,
    resolver: Resolver,
    own_addresses: OwnAddresses,
}

impl Exit {
    /// Returns `None` if `settings` lack the exit role.
    pub fn from_settings(settings: &RelaySettings) -> Result<Option<Arc<Self>>, DaemonError> {
        if !settings.roles.exit {
            return Ok(None);
        }
        let advertised_addresses = settings.advertised_addresses.iter().map(SocketAddr::ip);
        Ok(Some(Arc::new(Self {
            policy: settings.exit_policy.clone(),
            resolver: Resolver::from_system()?,
            own_addresses: OwnAddresses::new(advertised_addresses.collect())
                .map_err(DaemonError::InterfaceAddresses)?,
        })))
    }

    /// `listed_addresses` count as this host's own, like those of its interfaces.
    pub fn allows_address(&self, address: SocketAddr, listed_addresses: &[IpAddr]) -> bool {
        let ip = address.ip().to_canonical();
        let is_own = listed_addresses.contains(&ip) || self.own_addresses.contains(ip);
        self.policy
            .allows_destination(address, is_own.then_some(ip.into()).as_slice())
    }

    /// Connects to exactly the addresses that were checked, so a second DNS answer changes nothing.
    pub async fn connect_target(
        &self,
        target: &Target,
        listed_addresses: &[IpAddr],
    ) -> Result<TcpStream, ResetReason> {
        if !self.policy.allows_some_address(target.port) {
            return Err(ResetReason::NotPermitted);
        }
        let addresses = self.resolver.resolve_host(&target.host).await?;
        let allowed_addresses: Vec<_> = addresses
            .into_iter()
            .map(|address| SocketAddr::new(address.to_canonical(), target.port))
            .filter(|&address| self.allows_address(address, listed_addresses))
            .collect();
        if allowed_addresses.is_empty() {
            return Err(ResetReason::NotPermitted);
        }
        connect_any(allowed_addresses, crate::server::connect_destination).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_default_policy_rejects_advertised_and_listed_addresses() {
        let [advertised, listed, other] = [1, 2, 3].map(|host| IpAddr::from([11, 0, 0, host]));
        let exit = Exit {
            policy: ExitPolicy::default(),
            resolver: Resolver::from_system().unwrap(),
            own_addresses: OwnAddresses::new(vec![advertised]).unwrap(),
        };
        let mapped_advertised = "::ffff:11.0.0.1".parse().unwrap();
        let decisions = [advertised, mapped_advertised, listed, other]
            .map(|address| exit.allows_address((address, 443).into(), &[listed]));
        assert_eq!(decisions, [false, false, false, true]);
        assert!(exit.own_addresses.contains([127, 0, 0, 1].into()));
    }
}
