//! The relay daemon.

mod circuit;
mod endpoint_history;
mod exit;
mod gateway;
mod known_relays;
mod line_file;
mod line_test;
mod link_detector;
mod link_table;
mod links;
mod metrics;
mod quota;
mod service_hops;
mod settings;
mod state;
mod stop_history;
mod store;
mod stream_destinations;
mod uplink;

use std::{
    io,
    net::IpAddr,
    os::fd::RawFd,
    sync::{Arc, OnceLock},
};

use finchway_directory::{LineRates, Publisher, PublisherStatus, Roles, Timing};
use finchway_protocol::reason::RefusalReason;
use finchway_storage::DataDirectory;
use finchway_transport::{
    DataPathSettings, DataPathStatus, handover::InheritedState, host_warnings::list_host_warnings,
    tls::Connector, window_restoration::RestorationStatus,
};
use parking_lot::RwLock;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

pub use self::{
    exit::ExitStatus,
    line_file::load_line_rates,
    quota::{QuotaStartDay, QuotaStatus},
    settings::RelaySettings,
};
use self::{
    exit::{Exit, ExitHost},
    known_relays::KnownRelays,
    link_table::LinkTable,
    metrics::RelayCollector,
    quota::{Quota, QuotaLevel},
    state::RelayState,
    store::DescriptorStore,
    uplink::SharedUplink,
};
use crate::{
    AdmissionStatus, DaemonError,
    destination_pacer::DestinationPacer,
    server::{HopOwner, Server, bind_listeners, retest_full_uplink, start_accepting},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayStatus {
    pub roles: Roles,
    pub admission: AdmissionStatus,
    /// Present if `monthly_quota` is set.
    pub quota: Option<QuotaStatus>,
    /// Present if the relay has the exit role.
    pub exit: Option<ExitStatus>,
    /// Present if the relay has, or has had, the exit role.
    #[serde(rename = "window_withdrawal")]
    pub window_restoration: Option<RestorationStatus>,
    pub publisher: PublisherStatus,
    /// Present once the line has been tested.
    #[serde(default)]
    pub line: Option<LineRates>,
    /// The settings of the host that hurt the relay's users.
    #[serde(default)]
    pub host_warnings: Vec<String>,
    /// The configured ones that are in use.
    #[serde(default)]
    pub exit_source_addresses: Vec<IpAddr>,
    pub data_path: DataPathStatus,
}

/// A running relay. Dropping it resets its connections.
pub struct Relay(HopOwner<RelayState>);

impl Relay {
    pub async fn start(
        settings: RelaySettings,
        data_directory: Arc<DataDirectory>,
        registry: &mut Registry,
    ) -> Result<Self, DaemonError> {
        Self::take_over(
            settings,
            data_directory,
            registry,
            InheritedState::default(),
        )
        .await
    }

    /// Starts with the streams and sockets of the relay that has called [`Self::hand_over`].
    pub async fn take_over(
        settings: RelaySettings,
        data_directory: Arc<DataDirectory>,
        registry: &mut Registry,
        inherited: InheritedState,
    ) -> Result<Self, DaemonError> {
        settings.validate()?;
        let identity_key = data_directory.load_or_create_identity_key()?;
        let quota = Arc::new(Quota::load(
            settings.monthly_quota,
            settings.quota_start_day,
            data_directory.clone(),
        )?);
        let listeners = bind_listeners(&settings.listen, inherited.listeners)?;
        let testing_network = settings.directory.testing_network;
        let server = Server::start(
            &DataPathSettings {
                is_relay: true,
                ..settings.data_path.clone()
            },
            settings.max_circuits,
            testing_network,
            registry,
        )?;
        server.admission.set_serves_streams(settings.roles.exit);
        server.admission.limit_to_proven_rate();
        enable_window_restoration(&server, &settings)?;
        let uplink = Arc::new(SharedUplink::new(server.data_path.clone(), quota.clone()));
        if let Some(rates) = load_line_rates(&data_directory) {
            uplink.assume_rates(rates);
        }
        let publisher = Publisher::start(
            settings.directory.clone(),
            settings.to_descriptor_settings(),
            &identity_key,
            Some(data_directory.clone()),
            uplink.clone(),
        )?;
        publisher.get_subscriber().register_metrics(registry);

        let exit_host = Arc::new(ExitHost::register_in(
            registry,
            DestinationPacer::new(server.data_path.clone()),
        ));
        let state = Arc::new(RelayState {
            identity: identity_key.get_identity(),
            connector: Connector::new(Some(&identity_key)),
            known_relays: KnownRelays::load(
                publisher.get_subscriber().get_view(),
                data_directory.clone(),
            ),
            endpoint_history: Default::default(),
            gateway: Default::default(),
            descriptor_store: DescriptorStore::new(
                data_directory.clone(),
                Timing::select(testing_network).get_store_catch_up_period(),
            ),
            stop_history: Default::default(),
            stream_destinations: Default::default(),
            links: LinkTable::default(),
            exit: RwLock::new(Exit::from_settings(&settings, &exit_host)?),
            exit_host,
            settings: RwLock::new(settings),
            server,
            publisher,
            quota,
            uplink,
        });
        registry.register_collector(Box::new(RelayCollector(Arc::downgrade(&state))));
        let tasks = &state.server.tasks;
        tasks.spawn_control(state.clone().follow_directory());
        tasks.spawn_control(state.clone().enforce_quota());
        tasks.spawn_control(state.clone().maintain_line_rates(data_directory));
        tasks.spawn_control(state.clone().keep_descriptors_saved());
        tasks.spawn_control(retest_full_uplink(state.clone()));
        tasks.spawn_control(state.exit_host.clone().purge_resolver_cache());
        state.server.restore_streams(inherited.streams, |stream| {
            // A link whose ClientHello has passed before the upgrade counts as any other stream.
            let address = Arc::new(
                (stream.socket.peer_addr().ok()).map_or_else(OnceLock::new, OnceLock::from),
            );
            let registration =
                (state.stream_destinations).create_registration(address, stream.aborter);
            Box::new(registration)
        });
        start_accepting(
            &state,
            listeners,
            inherited.monitor_connections,
            &identity_key,
        );
        Ok(Self(HopOwner(state)))
    }

    /// Returns whether the relay is listed and in service. Overload does not make it unready.
    pub fn is_ready(&self) -> bool {
        self.0.publisher.is_listed() && self.0.get_drain_reason().is_none()
    }

    pub fn get_publisher(&self) -> &Publisher {
        &self.0.publisher
    }

    pub fn get_status(&self) -> RelayStatus {
        let state = &self.0;
        let mut admission = state.server.get_admission_status();
        if state.quota.get_level() != QuotaLevel::Available {
            admission.refusal_reason = Some(RefusalReason::Quota);
        }
        let exit_source_addresses = state.settings.read().list_source_addresses();
        let worker_threads = state.settings.read().data_path.worker_threads;
        RelayStatus {
            admission,
            exit_source_addresses,
            quota: state.quota.get_status(),
            exit: state.get_exit_status(),
            window_restoration: state.server.data_path.get_restoration_status(),
            publisher: state.publisher.get_status(),
            line: state.uplink.is_tested().then(|| state.uplink.get_rates()),
            host_warnings: list_host_warnings(worker_threads),
            data_path: state.server.data_path.get_status(),
            roles: state.settings.read().roles,
        }
    }

    /// Applies `settings` to new circuits and streams, or changes nothing if it fails.
    ///
    /// `listen`, `directory` and `worker_threads` need a restart.
    pub fn reload(&self, mut settings: RelaySettings) -> Result<(), DaemonError> {
        let state = &self.0;
        settings.data_path.worker_threads = state.settings.read().data_path.worker_threads;
        settings.check_new_source_addresses(&state.settings.read().list_source_addresses())?;
        let exit = Exit::from_settings(&settings, &state.exit_host)?;
        enable_window_restoration(&state.server, &settings)?;
        state.publisher.reload(settings.to_descriptor_settings())?;
        state
            .server
            .reload_limits(&settings.data_path, settings.max_circuits);
        state.charge_descriptors();
        state
            .quota
            .set_limit(settings.monthly_quota, settings.quota_start_day);
        state
            .server
            .admission
            .set_serves_streams(settings.roles.exit);
        *state.exit.write() = exit;
        state.exit_host.datagrams.report_reload();
        *state.settings.write() = settings;
        Ok(())
    }

    /// Queues its last writes, and calls `execute` with the descriptor of the relay's state. If that returns, the relay continues.
    pub async fn hand_over(&self, execute: impl FnOnce(RawFd) -> io::Error) -> io::Error {
        let state = &self.0;
        state.descriptor_store.save_descriptors();
        let execute = |descriptor| {
            let process_bytes = state.get_traffic_bytes();
            (state.quota).call_with_exact_usage(process_bytes, || execute(descriptor))
        };
        state.server.hand_over(execute).await
    }

    /// Asks clients to move their circuits, and waits up to `shutdown_timeout` until they have
    /// and until the streams that exit here have finished.
    pub async fn shut_down(&self) {
        let state = &self.0;
        let get_timeout = || state.settings.read().shutdown_timeout;
        state.server.drain_circuits(get_timeout).await;
    }
}

/// Other relays never connect to the helper, so systemd does not start it for them.
fn enable_window_restoration(server: &Server, settings: &RelaySettings) -> Result<(), DaemonError> {
    match settings.roles.exit {
        true => (server.data_path.enable_window_restoration()).map_err(DaemonError::Workers),
        false => Ok(()),
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.0.quota.save_exact_usage(self.0.get_traffic_bytes());
        self.0.descriptor_store.save_descriptors();
    }
}
