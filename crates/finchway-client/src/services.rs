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

    /// Adds the cause of a missing directory or link, which the pool does not know.
    pub(crate) fn describe_error(&self, error: StreamError) -> String {
        let problem = match error {
            StreamError::NoDirectory => {
                (self.describe_intermediaries()).or_else(|| self.subscriber.get_status().problem)
            }
            StreamError::Offline => self.describe_intermediaries(),
            _ => None,
        };
        match problem {
            Some(problem) => format!("{error}: {problem}"),
            None => error.to_string(),
        }
    }

    /// Returns the problem of the proxy, or of the first bridge if all have one.
    fn describe_intermediaries(&self) -> Option<String> {
        let statuses = self.connector.get_access().list_statuses().into_iter();
        let problems = statuses.map(|status| {
            let (prefix, problem) = (format!("{}: ", status.name), status.problem?);
            Some(prefix.clone() + problem.trim_start_matches(&prefix))
        });
        Option::<Vec<_>>::from_iter(problems)?.into_iter().next()
    }
}
