//! What the clients of one process can share. Guards, links and circuits are never shared.

use std::sync::Arc;

use finchway_directory::Subscriber;
use finchway_transport::{DataPath, source_address::NetworkMonitor, tls::Connector};
use parking_lot::Mutex;

use crate::error::StreamError;

#[derive(Clone)]
pub struct ClientServices {
    pub(crate) data_path: DataPath,
    pub(crate) subscriber: Subscriber,
    pub(crate) connector: Connector,
    pub(crate) network_monitor: NetworkMonitor,
    /// The clients that are not dormant.
    pub(crate) awake_count: Arc<Mutex<usize>>,
}

impl ClientServices {
    /// Counts a client that starts, wakes or becomes dormant. Downloads are rare while none is awake.
    pub(crate) fn record_dormancy(&self, is_dormant: bool) {
        let mut count = self.awake_count.lock();
        *count = if is_dormant { *count - 1 } else { *count + 1 };
        self.subscriber.set_paused(*count == 0);
    }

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
