//! What the clients of one process can share. Guards, links and circuits are never shared.

use finchway_directory::Subscriber;
use finchway_transport::{DataPath, source_address::NetworkMonitor, tls::Connector};

use crate::error::StreamError;

#[derive(Clone)]
pub struct ClientServices {
    pub(crate) data_path: DataPath,
    pub(crate) subscriber: Subscriber,
    pub(crate) connector: Connector,
    pub(crate) network_monitor: NetworkMonitor,
}

impl ClientServices {
    /// Adds the cause of a missing directory, which only the subscriber knows.
    pub(crate) fn describe_error(&self, error: StreamError) -> String {
        let is_missing = error == StreamError::NoDirectory;
        match is_missing
            .then(|| self.subscriber.get_status().problem)
            .flatten()
        {
            Some(problem) => format!("{error}: {problem}"),
            None => error.to_string(),
        }
    }
}
