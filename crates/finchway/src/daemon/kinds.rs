//! Adapts each crate's daemon type to [`Daemon`].

use std::{io, os::fd::RawFd, path::Path, sync::Arc, thread};

use anyhow::Result;
use finchway_directory::{Authority, DirectoryHandle};
use finchway_relay::{Endpoint, Relay, load_line_rates};
use finchway_storage::DataDirectory;
use finchway_transport::handover::InheritedState;
use prometheus_client::registry::Registry;

use super::{Daemon, Settings, worker_count::select_workers};
use crate::{
    config::{AuthorityConfig, EndpointConfig, RelayConfig},
    status::StatusDetails,
};

/// Forwards to the inherent methods of the same names.
macro_rules! forward_required_methods {
    ($daemon:ident) => {
        async fn start(
            settings: Settings<Self>,
            data_directory: Arc<DataDirectory>,
            registry: &mut Registry,
        ) -> Result<Self> {
            Ok($daemon::start(settings, data_directory, registry).await?)
        }

        fn is_ready(&self) -> bool {
            $daemon::is_ready(self)
        }

        fn get_details(&self) -> StatusDetails {
            StatusDetails::$daemon(self.get_status())
        }
    };
}

macro_rules! forward_all_methods {
    ($daemon:ident) => {
        forward_required_methods!($daemon);

        fn reload(&self, settings: Settings<Self>) -> Result<()> {
            Ok($daemon::reload(self, settings)?)
        }

        async fn take_over(
            settings: Settings<Self>,
            data_directory: Arc<DataDirectory>,
            registry: &mut Registry,
            inherited: InheritedState,
        ) -> Result<Self> {
            Ok($daemon::take_over(settings, data_directory, registry, inherited).await?)
        }

        async fn hand_over(&self, execute: impl FnOnce(RawFd) -> io::Error + Send) -> io::Error {
            $daemon::hand_over(self, execute).await
        }

        async fn shut_down(&self) {
            $daemon::shut_down(self).await;
        }
    };
}

impl Daemon for Relay {
    type Config = RelayConfig;
    forward_all_methods!(Relay);

    fn choose_worker_threads(settings: &mut Settings<Self>, data_directory: &Path) -> usize {
        // The links of a network on one host do not cross the line.
        let mut addresses = settings.listen.iter().chain(&settings.advertised_addresses);
        if addresses.all(|address| address.ip().is_loopback()) {
            return 1;
        }
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        let rates = load_line_rates(&DataDirectory::open_read_only(data_directory));
        let data_path = &mut settings.data_path;
        (data_path.worker_threads, data_path.min_parallel_rate) = select_workers(
            rates,
            data_path.bandwidth_rate,
            settings.roles.exit,
            core_count,
        );
        data_path.worker_threads
    }

    fn get_directory(&self) -> Option<DirectoryHandle> {
        Some(self.get_publisher().get_subscriber().get_handle())
    }
}

impl Daemon for Endpoint {
    type Config = EndpointConfig;
    forward_all_methods!(Endpoint);
}

/// An authority has no stream to drain.
impl Daemon for Authority {
    type Config = AuthorityConfig;
    forward_required_methods!(Authority);

    fn get_directory(&self) -> Option<DirectoryHandle> {
        Some(self.get_handle())
    }

    fn reload(&self, settings: Settings<Self>) -> Result<()> {
        Authority::reload(self, settings.membership);
        Ok(())
    }
}
