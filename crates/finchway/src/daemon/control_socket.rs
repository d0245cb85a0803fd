//! A client's `control_socket`, whose files need room on the disk at every start.

use std::{
    io::ErrorKind,
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result};
use finchway_client::ClientCore;
use finchway_proxy::ControlServer;
use tokio::{task::JoinSet, time::sleep};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Dropping it stops the server.
pub struct ControlSocket {
    _server: Arc<OnceLock<ControlServer>>,
    _retries: JoinSet<()>,
}

impl ControlSocket {
    /// On a full disk the proxy starts without the server, which follows once there is room.
    pub fn start(core: ClientCore, path: PathBuf, own_ports: Vec<u16>) -> Result<Self> {
        let context = format!("cannot create control_socket {path:?}");
        let start_server = move || ControlServer::start(core.clone(), &path, own_ports.clone());
        let (server, mut retries) = (Arc::new(OnceLock::new()), JoinSet::new());
        match start_server() {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                ) =>
            {
                tracing::warn!("{context}, retrying: {error}");
                let server = Arc::downgrade(&server);
                retries.spawn(async move {
                    loop {
                        sleep(RETRY_INTERVAL).await;
                        if let Ok(started) = start_server() {
                            return drop(server.upgrade().map(|server| server.set(started)));
                        }
                    }
                });
            }
            result => drop(server.set(result.context(context)?)),
        }
        Ok(Self {
            _server: server,
            _retries: retries,
        })
    }
}
