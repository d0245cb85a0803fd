//! The client daemon: the library, and a proxy in front of it.

use std::{net::SocketAddr, sync::Arc};

use anyhow::{Context, Result};
use finchway_client::{ClientCore, ClientError};
use finchway_directory::DirectoryHandle;
use finchway_proxy::Proxy;
use finchway_storage::DataDirectory;
use finchway_transport::listener::bind_listener;
use prometheus_client::registry::Registry;

use super::Daemon;
use crate::{
    config::{ClientConfig, ClientDaemonSettings},
    status::{ClientDaemonStatus, StatusDetails},
};

pub struct Client {
    pub(super) core: ClientCore,
    proxy: Proxy,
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
        Ok(Self { core, proxy })
    }
}

impl Daemon for Client {
    type Config = ClientConfig;

    async fn start(
        settings: ClientDaemonSettings,
        data_directory: Arc<DataDirectory>,
        registry: &mut Registry,
    ) -> Result<Self> {
        let start_core = || ClientCore::start(&settings.core, data_directory);
        let client = Self::start_on(settings.socks_listen, start_core)?;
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

    fn reload(&self, settings: ClientDaemonSettings) -> Result<()> {
        Ok(self.core.reload(&settings.core)?)
    }

    async fn shut_down(&self) {
        self.proxy.shut_down().await;
    }
}
