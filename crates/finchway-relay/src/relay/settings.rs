use std::{
    io::ErrorKind,
    net::{IpAddr, SocketAddr, UdpSocket},
    time::Duration,
};

use finchway_directory::{
    DescriptorSettings, DirectoryError, DirectorySettings, ExitPolicy, FamilySecret, RelayDetails,
    Roles,
};
use finchway_transport::DataPathSettings;

use crate::{QuotaStartDay, server::remove_covered_addresses};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelaySettings {
    pub listen: Vec<SocketAddr>,
    /// Where others reach the relay, if that differs from `listen`, as it does behind NAT.
    pub advertised_addresses: Vec<SocketAddr>,
    pub roles: Roles,
    pub exit_policy: ExitPolicy,
    /// Where an exit sends UDP.
    pub datagram_policy: ExitPolicy,
    /// Where an exit connects from. The default is the addresses of `listen`.
    pub exit_source_addresses: Option<Vec<IpAddr>>,
    /// The path selection weight in bytes per second. The default is the observed capacity.
    pub advertised_bandwidth: Option<u64>,
    pub family_secret: Option<FamilySecret>,
    pub details: RelayDetails,
    pub max_circuits: Option<usize>,
    /// Bytes sent plus bytes received per month, from `quota_start_day` in UTC.
    pub monthly_quota: Option<u64>,
    pub quota_start_day: QuotaStartDay,
    pub shutdown_timeout: Duration,
    pub directory: DirectorySettings,
    pub data_path: DataPathSettings,
}

impl RelaySettings {
    /// Checks what can be checked without starting a relay.
    pub fn validate(&self) -> Result<(), DirectoryError> {
        self.directory.validate()?;
        match self.to_descriptor_settings().validate() {
            Err(DirectoryError::InvalidSetting {
                key: "advertised_addresses",
                cause,
            }) if self.advertised_addresses.is_empty() => Err(DirectoryError::InvalidSetting {
                key: "advertised_addresses",
                cause: format!("must be set, because its default, `listen`, {cause}"),
            }),
            result => result,
        }
    }

    pub fn is_gateway(&self) -> bool {
        self.details.is_gateway(self.roles)
    }

    pub(super) fn list_source_addresses(&self) -> Vec<IpAddr> {
        let addresses = self.exit_source_addresses.clone();
        addresses.filter(|_| self.roles.exit).unwrap_or_default()
    }

    /// Fails if an exit would begin to connect from an address that this host lacks. At a start, such
    /// an address may only be late.
    pub fn check_new_source_addresses(
        &self,
        previous_addresses: &[IpAddr],
    ) -> Result<(), DirectoryError> {
        let is_missing = |address: &IpAddr| {
            !previous_addresses.contains(address)
                && UdpSocket::bind((address.to_canonical(), 0))
                    .is_err_and(|error| error.kind() == ErrorKind::AddrNotAvailable)
        };
        match self.list_source_addresses().into_iter().find(is_missing) {
            Some(address) => Err(DirectoryError::InvalidSetting {
                key: "exit_source_addresses",
                cause: format!("has {address}, which is not an address of this host"),
            }),
            None => Ok(()),
        }
    }

    pub(super) fn to_descriptor_settings(&self) -> DescriptorSettings {
        let addresses = match &self.advertised_addresses[..] {
            [] => &self.listen,
            addresses => addresses,
        };
        DescriptorSettings {
            addresses: remove_covered_addresses(addresses),
            roles: self.roles,
            exit_policy: self.exit_policy.clone(),
            // Clients take the weight for the capacity, which an authority would test only later.
            advertised_bandwidth: (self.advertised_bandwidth)
                .map(|rate| rate.min(self.data_path.bandwidth_rate.unwrap_or(rate))),
            family_secret: self.family_secret.clone(),
            details: self
                .details
                .clone()
                .with_datagram_policy(&self.datagram_policy),
        }
    }
}
