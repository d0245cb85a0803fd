//! What an operator's commands read and change in a running node's directory.

use std::{net::SocketAddr, sync::Arc};

use finchway_protocol::identity::Identity;
use serde::{Deserialize, Serialize};

use crate::{
    DirectoryError, DirectorySettings, ExitPolicy, Role,
    list::{BAD_EXIT_FLAG, UNSTABLE_FLAG, WEIGHT_UNIT},
    store::ListStore,
    time::HOUR_SECONDS,
};

#[derive(Clone)]
pub struct DirectoryHandle(pub(crate) Arc<ListStore>);

/// One relay as a majority of the authorities describes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelaySummary {
    pub identity: Identity,
    /// The operator's own text, as is `contact`.
    pub nickname: Option<String>,
    pub contact: Option<String>,
    pub addresses: Vec<SocketAddr>,
    /// Without the exit role if `is_bad_exit` is set.
    pub roles: Vec<Role>,
    pub weight_bytes_per_second: u64,
    pub age_hours: u64,
    pub is_guard_eligible: bool,
    pub is_unstable: bool,
    pub is_bad_exit: bool,
    pub family: Option<String>,
    pub exit_policy: ExitPolicy,
    pub capabilities: Vec<u16>,
}

impl DirectoryHandle {
    pub fn list_relays(&self) -> Vec<RelaySummary> {
        let view = self.0.get_view();
        let convert_text = |text: &str| (!text.is_empty()).then(|| text.to_owned());
        let summaries = view.as_entries().iter().map(|entry| {
            let record = &entry.record;
            RelaySummary {
                identity: record.identity,
                nickname: convert_text(&record.details.nickname),
                contact: convert_text(&record.details.contact),
                addresses: record.addresses.clone(),
                roles: record.roles.into(),
                weight_bytes_per_second: u64::from(entry.weight) * WEIGHT_UNIT,
                age_hours: (view.get_time() / HOUR_SECONDS)
                    .saturating_sub(entry.first_listed_hour.into()),
                is_guard_eligible: view.is_guard_eligible(&record.identity),
                is_unstable: entry.has_flag(UNSTABLE_FLAG),
                is_bad_exit: entry.has_flag(BAD_EXIT_FLAG),
                family: record.family.map(hex::encode),
                exit_policy: record.exit_policy.clone(),
                capabilities: record.details.capabilities.clone(),
            }
        });
        summaries.collect()
    }

    /// Fails if a running node cannot change to `settings`.
    pub fn check_reloadable(&self, settings: &DirectorySettings) -> Result<(), DirectoryError> {
        self.0.network.check_reloadable(settings)
    }

    /// Adopts the successor in `settings` if it follows the present authorities.
    pub fn reload_network(&self, settings: &DirectorySettings) {
        self.0.network.reload_settings(settings);
    }
}
