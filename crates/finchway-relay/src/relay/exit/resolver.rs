//! Resolves host names with the system's name servers and hosts file.

use std::net::IpAddr;

use finchway_protocol::reason::ResetReason;
use hickory_resolver::{
    TokioResolver,
    config::{LookupIpStrategy, ResolverConfig, ResolverOpts},
    net::runtime::TokioRuntimeProvider,
    system_conf::read_system_conf,
};

use crate::DaemonError;

/// With the library's default of 32, one client's unanswered queries would fail all others.
const MAX_ACTIVE_REQUESTS: usize = 16_384;

pub struct Resolver(TokioResolver);

impl Resolver {
    /// Ignores the search domains, which would let clients probe the operator's internal names.
    pub fn from_system() -> Result<Self, DaemonError> {
        let (name_servers, mut options) = match read_system_conf() {
            Ok((config, options)) => (config.name_servers, options),
            Err(error) => {
                tracing::warn!(
                    "cannot use /etc/resolv.conf, so the exit resolves only the names in /etc/hosts: {error}"
                );
                (Vec::new(), ResolverOpts::default())
            }
        };
        options.ip_strategy = LookupIpStrategy::Ipv4AndIpv6;
        // One socket per address family at a time, which is what admission has counted.
        options.num_concurrent_reqs = 1;
        options.max_active_requests = MAX_ACTIVE_REQUESTS;
        let config = ResolverConfig::from_name_servers(name_servers);
        let builder = TokioResolver::builder_with_config(config, TokioRuntimeProvider::default());
        builder
            .with_options(options)
            .build()
            .map(Self)
            .map_err(DaemonError::Resolver)
    }

    /// `host` is a name or an IP address.
    pub async fn resolve_host(&self, host: &str) -> Result<Vec<IpAddr>, ResetReason> {
        if let Ok(address) = host.parse() {
            return Ok(vec![address]);
        }
        let lookup = Box::pin(self.0.lookup_ip(host)).await;
        Ok(lookup
            .map_err(|_| ResetReason::HostUnreachable)?
            .iter()
            .collect())
    }
}
