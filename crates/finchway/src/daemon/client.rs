//! The client daemon: the library, and a proxy in front of it.

use std::{net::SocketAddr, sync::Arc};

use anyhow::{Context, Result};
use finchway_client::{ClientCore, ClientError};
use finchway_directory::DirectoryHandle;
use finchway_proxy::{HandoverAddress, HandoverServer, Proxy};
use finchway_storage::DataDirectory;
use finchway_transport::listener::bind_listener;
use prometheus_client::registry::Registry;

use super::{Daemon, HiddenServices};
use crate::{
    config::{ClientConfig, ClientDaemonSettings},
    status::{ClientDaemonStatus, StatusDetails},
};

pub struct Client {
    pub(super) core: ClientCore,
    proxy: Proxy,
    /// Absent in a client without a data directory.
    services: Option<Arc<HiddenServices>>,
    /// Absent in such a client too.
    handover_server: Option<HandoverServer>,
}

impl Client {
    /// Calls `start_core` only once `socks_listen` has proved usable.
    pub(super) fn start_on(
        socks_listen: SocketAddr,
        start_core: impl FnOnce() -> Result<ClientCore, ClientError>,
    ) -> Result<Self> {
        let listener = bind_listener(socks_listen)
            .with_context(|| format!("cannot listen on socks_listen {socks_listen}"))?;
        let core = start_core()?;
        let proxy = Proxy::start(core.clone(), listener)?;
        Ok(Self {
            core,
            proxy,
            services: None,
            handover_server: None,
        })
    }
}

impl Daemon for Client {
    type Config = ClientConfig;

    async fn start(
        settings: ClientDaemonSettings,
        data_directory: Arc<DataDirectory>,
        registry: &mut Registry,
    ) -> Result<Self> {
        let start_core = || ClientCore::start(&settings.core, data_directory.clone());
        let mut client = Self::start_on(settings.socks_listen, start_core)?;
        // Any local user can take the address, which must not stop the proxy.
        client.handover_server = HandoverAddress::for_data_directory(data_directory.get_path())
            .and_then(|address| HandoverServer::start(client.core.clone(), &address))
            .inspect_err(|error| tracing::warn!("cannot listen for `finchway run`: {error}"))
            .ok();
        let services =
            HiddenServices::start(client.core.clone(), data_directory, &settings.services);
        client.services = Some(services?);
        client.core.register_metrics(registry);
        let port = client.proxy.get_address().port();
        tracing::info!("serving SOCKS and HTTP on port {port}");
        Ok(client)
    }

    fn is_ready(&self) -> bool {
        self.core.is_ready()
    }

    fn get_details(&self) -> StatusDetails {
        StatusDetails::Client(ClientDaemonStatus {
            socks_address: self.proxy.get_address(),
            core: self.core.get_status(),
        })
    }

    fn get_directory(&self) -> Option<DirectoryHandle> {
        Some(self.core.get_directory())
    }

    fn get_services(&self) -> Option<Arc<HiddenServices>> {
        self.services.clone()
    }

    fn reload(&self, settings: ClientDaemonSettings) -> Result<()> {
        let services = self
            .services
            .as_ref()
            .context("the client has no data directory")?;
        let entries = services.load_entries(&settings.services)?;
        self.core.reload(&settings.core)?;
        services.apply_entries(entries)
    }

    async fn shut_down(&self) {
        self.proxy.shut_down().await;
    }
}
