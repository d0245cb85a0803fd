//! Many clients in one process, for test networks with more clients than processes.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use finchway_storage::DataDirectory;
use prometheus_client::registry::Registry;

use super::{Client, Daemon, client::bind_listeners, run_life_cycle};
use crate::{
    config::{ClientConfig, ClientDaemonSettings, NamePins},
    status::StatusDetails,
};

/// Runs `client_count` clients in this process.
pub fn run_client_group(config_path: &Path, client_count: u16) -> Result<()> {
    run_life_cycle(
        config_path,
        async |settings: ClientDaemonSettings, data_directory, registry: &mut Registry| {
            let mut group = ClientGroup::start(settings.clone(), data_directory, registry).await?;
            group.add_clients(&settings, client_count)?;
            Ok(group)
        },
    )
}

/// The clients share the data path and the directory. Each has its own guards, links and circuits.
struct ClientGroup(Vec<Client>);

impl ClientGroup {
    /// Adds clients without persistent state, on the ports that follow `socks_listen`.
    fn add_clients(&mut self, settings: &ClientDaemonSettings, total_count: u16) -> Result<()> {
        ensure!(
            settings.core.directory.testing_network,
            "a client group requires testing_network = true"
        );
        ensure!(
            NamePins::default().covers_names(&settings.relays),
            "a client group requires the full identities of relays"
        );
        for index in 1..total_count {
            let mut address = settings.socks_listen[0];
            address.set_port(
                address
                    .port()
                    .checked_add(index)
                    .context("the ports exceed 65535")?,
            );
            let listeners = bind_listeners(&[address])?;
            let core = self.0[0].core.start_shared(&settings.core)?;
            self.0.push(Client::start_on(listeners, core)?);
        }
        Ok(())
    }
}

impl Daemon for ClientGroup {
    type Config = ClientConfig;

    async fn start(
        settings: ClientDaemonSettings,
        data_directory: Arc<DataDirectory>,
        registry: &mut Registry,
    ) -> Result<Self> {
        Ok(Self(vec![
            Client::start(settings, data_directory, registry).await?,
        ]))
    }

    fn is_ready(&self) -> bool {
        self.0.iter().all(Client::is_ready)
    }

    fn get_details(&self) -> StatusDetails {
        self.0[0].get_details()
    }
}
