//! Starts a client from paths alone, and waits until it can carry streams.

use std::{path::Path, sync::Arc, time::Duration};

use finchway_storage::DataDirectory;

use super::{ClientCore, ClientError};
use crate::settings::ClientSettings;

/// A start takes about a second. This also covers retries at authorities and guards that are down.
const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(60);

impl ClientCore {
    /// Joins the network of `network_file`, and returns once the client has a circuit.
    ///
    /// `data_directory` is created if absent, and serves one client at a time. Use the same one at
    /// each start: it holds the choice of guards, and each new choice risks a hostile one.
    pub async fn bootstrap(
        network_file: impl AsRef<Path>,
        data_directory: impl AsRef<Path>,
    ) -> Result<Self, ClientError> {
        let settings = ClientSettings::from_network_file(network_file)?;
        Self::bootstrap_with(&settings, data_directory, BOOTSTRAP_TIMEOUT).await
    }

    /// Like [`Self::bootstrap`], with other `settings` or another `timeout` than 60 s.
    pub async fn bootstrap_with(
        settings: &ClientSettings,
        data_directory: impl AsRef<Path>,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        let client = Self::start(settings, Arc::new(DataDirectory::open(data_directory)?))?;
        if tokio::time::timeout(timeout, client.wait_until_ready())
            .await
            .is_err()
        {
            let problem = client.get_status().problem;
            let problem = problem.unwrap_or_else(|| "no relay has answered".to_owned());
            return Err(ClientError::BootstrapTimeout { timeout, problem });
        }
        Ok(client)
    }
}
