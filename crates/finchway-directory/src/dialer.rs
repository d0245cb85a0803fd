//! Connects to the first server of a queue that answers.

use std::{collections::VecDeque, io, time::Duration};

use finchway_transport::tls::Connector;
use prometheus_client::metrics::counter::Counter;
use tokio::{task::JoinSet, time::timeout};

use crate::{
    message::{Connection, SERVER_FULL_KIND},
    settings::ServerAddress,
    store::ListStore,
};

/// The next attempt starts after this delay, so a paused or unreachable server costs no timeout.
const ATTEMPT_DELAY: Duration = Duration::from_secs(1);

pub struct Dialer {
    connector: Connector,
    pub servers: VecDeque<ServerAddress>,
    /// Set once a server has refused a connection for lack of capacity.
    pub has_full_server: bool,
    attempts: JoinSet<io::Result<Connection>>,
    traffic_counter: Option<Counter>,
}

impl Dialer {
    pub fn new(connector: &Connector, servers: impl IntoIterator<Item = ServerAddress>) -> Self {
        Self {
            connector: connector.clone(),
            servers: servers.into_iter().collect(),
            has_full_server: false,
            attempts: JoinSet::new(),
            traffic_counter: None,
        }
    }

    pub fn count_traffic_in(mut self, store: &ListStore) -> Self {
        self.traffic_counter = Some(store.metrics.traffic_bytes.clone());
        self
    }

    pub fn is_exhausted(&self) -> bool {
        self.servers.is_empty() && self.attempts.is_empty()
    }

    /// Returns a connection to one more server, or the last error if no remaining server answers.
    pub async fn connect_next(&mut self) -> io::Result<Connection> {
        let mut last_error = io::Error::other("no directory server remains");
        while !self.is_exhausted() {
            if let Some(server) = self.servers.pop_front() {
                let connector = self.connector.clone();
                self.attempts
                    .spawn(async move { Connection::open(&connector, server).await });
            }
            let Ok(Some(attempt)) = timeout(ATTEMPT_DELAY, self.attempts.join_next()).await else {
                continue;
            };
            match attempt? {
                Ok(mut connection) => {
                    connection.traffic_counter = self.traffic_counter.clone();
                    self.servers
                        .retain(|server| server.identity != connection.server.identity);
                    return Ok(connection);
                }
                Err(error) => {
                    self.has_full_server |= error.kind() == SERVER_FULL_KIND;
                    last_error = error;
                }
            }
        }
        Err(last_error)
    }
}
