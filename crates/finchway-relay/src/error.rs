use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
};

use finchway_directory::DirectoryError;
use finchway_storage::StorageError;

/// The reason that a relay or an endpoint cannot start or reload.
#[derive(Debug, thiserror::Error)]
pub enum DaemonError {
    #[error("cannot listen on {address}: {cause}{}", suggest_remedy(.cause))]
    Listen {
        address: SocketAddr,
        cause: io::Error,
    },
    #[error(
        "the file descriptor limit of {limit} is below the minimum of {minimum}; raise it with \
         `ulimit -n` or LimitNOFILE"
    )]
    DescriptorLimit { limit: usize, minimum: usize },
    #[error("cannot start the worker threads: {0}")]
    Workers(io::Error),
    #[error("cannot list this host's addresses, which an exit must not connect to: {0}")]
    InterfaceAddresses(io::Error),
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

fn suggest_remedy(listen_error: &io::Error) -> &'static str {
    match listen_error.kind() {
        ErrorKind::AddrInUse => "; stop the program that uses the port, or change `listen`",
        ErrorKind::AddrNotAvailable => {
            "; `listen` must be an address of this host, also behind NAT"
        }
        ErrorKind::PermissionDenied => "; a port below 1024 needs CAP_NET_BIND_SERVICE",
        _ => "",
    }
}
