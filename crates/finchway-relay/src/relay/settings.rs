use std::{
    net::{IpAddr, SocketAddr},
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
        self.to_descriptor_settings().validate()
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
            advertised_bandwidth: self.advertised_bandwidth,
            family_secret: self.family_secret.clone(),
            details: self.details.clone(),
        }
    }
}
