//! The client daemon: the library, and a proxy in front of it.

use std::{net::SocketAddr, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use finchway_client::ClientCore;
use finchway_directory::DirectoryHandle;
use finchway_proxy::{HandoverAddress, HandoverServer, Proxy};
use finchway_storage::DataDirectory;
use finchway_transport::listener::bind_listener;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::{net::TcpListener, time::timeout};

use super::{Daemon, HiddenServices, control_socket::ControlSocket, services::load_key};
use crate::{
    config::{ClientConfig, ClientDaemonSettings, NamePins},
    status::{ClientDaemonStatus, StatusDetails},
};

/// Below the 90 s for which systemd waits for a start.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Client {
    pub(super) core: ClientCore,
    proxy: Proxy,
    control_server: Option<ControlSocket>,
    /// Absent in a client without a data directory.
    services: Option<Arc<HiddenServices>>,
    /// Absent in such a client too.
    handover_server: Option<HandoverServer>,
    /// Absent in such a client too. With the directory in which they are saved.
    name_pins: Option<(Mutex<NamePins>, Arc<DataDirectory>)>,
}

impl Client {
    pub(super) fn start_on(listeners: Vec<TcpListener>, core: ClientCore) -> Result<Self> {
        Ok(Self {
            proxy: Proxy::start(core.clone(), listeners)?,
            core,
            control_server: None,
            services: None,
            handover_server: None,
            name_pins: None,
        })
    }
}

/// Call it before the client starts, which then contacts nobody if an address is in use.
pub(super) fn bind_listeners(socks_listen: &[SocketAddr]) -> Result<Vec<TcpListener>> {
    let bind = |&address: &SocketAddr| {
        bind_listener(address).with_context(|| format!("cannot listen on socks_listen {address}"))
    };
    socks_listen.iter().map(bind).collect()
}

/// Adds the named relays to `settings.core`, before any circuit is built. Returns their pins.
async fn resolve_names(
    settings: &mut ClientDaemonSettings,
    data_directory: &Arc<DataDirectory>,
) -> Result<NamePins> {
    let (saved_pins, paths) = (NamePins::load(data_directory)?, &mut settings.core.paths);
    settings
        .relays
        .apply_to(paths, |name| saved_pins.get_identity(name))?;
    let mut relays = Vec::new();
    if !saved_pins.covers_names(&settings.relays) {
        let download = ClientCore::fetch_relays(&settings.core, data_directory.clone());
        relays = timeout(DIRECTORY_TIMEOUT, download).await.ok().with_context(|| {
            format!("cannot look up the relays that the configuration names: no directory after {DIRECTORY_TIMEOUT:?}")
        })??;
    }
    let pins = saved_pins.pin_names(&settings.relays, &relays)?;
    (settings.relays).apply_to(&mut settings.core.paths, |name| pins.get_identity(name))?;
    if pins != saved_pins {
        pins.save(data_directory)?;
    }
    Ok(pins)
}

impl Daemon for Client {
    type Config = ClientConfig;

    async fn start(
        mut settings: ClientDaemonSettings,
        data_directory: Arc<DataDirectory>,
        registry: &mut Registry,
    ) -> Result<Self> {
        let listeners = bind_listeners(&settings.socks_listen)?;
        let pins = resolve_names(&mut settings, &data_directory).await?;
        let core = ClientCore::start(&settings.core, data_directory.clone())?;
        let mut client = Self::start_on(listeners, core)?;
        client.name_pins = Some((Mutex::new(pins), data_directory.clone()));
        // Any local user can take the address, which must not stop the proxy.
        client.handover_server = HandoverAddress::for_data_directory(data_directory.get_path())
            .and_then(|address| HandoverServer::start(client.core.clone(), &address))
            .inspect_err(|error| tracing::warn!("cannot listen for `finchway run`: {error}"))
            .ok();
        Self::prepare_reload(&mut settings, data_directory.get_path())?;
        let services = HiddenServices::start(client.core.clone(), data_directory)?;
        services
            .apply_entries(services.check_entries(&settings.services, &settings.service_keys)?)?;
        client.services = Some(services);
        client.core.set_onion_alias(settings.onion_alias);
        client.proxy.set_early_replies(settings.early_socks_reply);
        if let Some(path) = &settings.control_socket {
            let proxy_ports = client.proxy.get_addresses().iter().map(SocketAddr::port);
            let own_ports = proxy_ports.chain(settings.metrics_port).collect();
            let server = ControlSocket::start(client.core.clone(), path.clone(), own_ports);
            client.control_server = Some(server?);
        }
        client.core.register_metrics(registry);
        for address in client.proxy.get_addresses() {
            tracing::info!("serving SOCKS and HTTP on port {}", address.port());
        }
        Ok(client)
    }

    fn is_ready(&self) -> bool {
        self.core.is_ready()
    }

    fn get_details(&self) -> StatusDetails {
        StatusDetails::Client(ClientDaemonStatus {
            socks_address: self.proxy.get_addresses()[0],
            socks_addresses: self.proxy.get_addresses().to_vec(),
            core: self.core.get_status(),
        })
    }

    fn get_directory(&self) -> Option<DirectoryHandle> {
        Some(self.core.get_directory())
    }

    fn get_client(&self) -> Option<&ClientCore> {
        Some(&self.core)
    }

    fn get_services(&self) -> Option<Arc<HiddenServices>> {
        self.services.clone()
    }

    fn prepare_reload(settings: &mut ClientDaemonSettings, data_directory: &Path) -> Result<()> {
        let keys =
            (settings.services.iter()).map(|entry| load_key(data_directory, entry.name.as_ref()));
        settings.service_keys = Result::from_iter(keys)?;
        Ok(())
    }

    fn reload(&self, mut settings: ClientDaemonSettings) -> Result<()> {
        let state = self.services.as_ref().zip(self.name_pins.as_ref());
        let (services, (current_pins, data_directory)) =
            state.context("the client has no data directory")?;
        let mut current_pins = current_pins.lock();
        let pins =
            current_pins.pin_names(&settings.relays, &self.core.get_directory().list_relays())?;
        (settings.relays).apply_to(&mut settings.core.paths, |name| pins.get_identity(name))?;
        let entries = services.check_entries(&settings.services, &settings.service_keys)?;
        self.core.reload(&settings.core)?;
        self.core.set_onion_alias(settings.onion_alias);
        self.proxy.set_early_replies(settings.early_socks_reply);
        if pins != *current_pins {
            pins.save(data_directory)?;
            *current_pins = pins;
        }
        services.apply_entries(entries)
    }

    async fn shut_down(&self) {
        self.proxy.shut_down().await;
    }
}
