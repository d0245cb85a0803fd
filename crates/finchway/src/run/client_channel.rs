//! The connection to the client, and the failures that it reports.

use std::{
    future::pending,
    io,
    os::{
        fd::{AsFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::Path,
};

use anyhow::{Result, anyhow};
use finchway_proxy::{Handover, HandoverAddress, HandoverConnection};
use rustix::process::geteuid;

use super::failure_log::FailureLog;

/// How a user namespace shows the users that it does not map.
const OVERFLOW_USER_ID: u32 = 65534;

pub struct ClientChannel {
    address: HandoverAddress,
    /// Those under which a restarted client may appear.
    trusted_user_ids: Vec<u32>,
    /// `None` from the client's exit until the next handover to a new one.
    connection: Option<HandoverConnection>,
    failure_log: FailureLog,
}

impl ClientChannel {
    pub fn connect(data_directory: &Path) -> Result<Self> {
        let connect = || -> io::Result<Self> {
            let address = HandoverAddress::for_data_directory(data_directory)?;
            let (owner_id, own_id) = (data_directory.metadata()?.uid(), geteuid().as_raw());
            let mut trusted_user_ids = vec![0, owner_id, own_id];
            let connection = HandoverConnection::connect(&address, &trusted_user_ids)?;
            trusted_user_ids.extend((owner_id != own_id).then_some(OVERFLOW_USER_ID));
            Ok(Self {
                address,
                trusted_user_ids,
                connection: Some(connection),
                failure_log: FailureLog::default(),
            })
        };
        connect().map_err(|cause| match cause.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused => anyhow!(
                "no client is running with data_directory {data_directory:?} in this network \
                 namespace; start it with `finchway client`"
            ),
            _ => anyhow!("cannot reach the client of data_directory {data_directory:?}: {cause}"),
        })
    }

    /// Dropping `socket` afterwards resets it if no client has taken it. Cancel-safe.
    pub async fn hand_over(&mut self, handover: &Handover, socket: &OwnedFd) {
        if let Some(connection) = &self.connection
            && (connection.send_handover(handover, socket.as_fd()).await).is_ok()
        {
            return;
        }
        let retry = async {
            let connection = HandoverConnection::connect(&self.address, &self.trusted_user_ids)?;
            connection.send_handover(handover, socket.as_fd()).await?;
            io::Result::Ok(connection)
        };
        match retry.await {
            Ok(connection) => self.connection = Some(connection),
            Err(cause) => {
                self.report_failure(format!("{handover}: cannot reach the client: {cause}"))
            }
        }
    }

    /// Waits for a message from the client, and prints it. Cancel-safe.
    pub async fn report_next_failure(&mut self) {
        let Some(connection) = &self.connection else {
            return pending().await;
        };
        let failure = connection.receive_failure().await.unwrap_or_else(|| {
            self.connection = None;
            self.failure_log = FailureLog::default();
            "the client has stopped, or has reached its file descriptor limit".to_owned()
        });
        self.report_failure(failure);
    }

    pub fn report_failure(&mut self, failure: String) {
        self.failure_log.report_failure(failure);
    }

    /// Prints the failures of the streams that are still opening. Open streams continue.
    pub async fn close(mut self) {
        if let Some(connection) = self.connection.take()
            && connection.finish_handovers().is_ok()
        {
            while let Some(failure) = connection.receive_failure().await {
                self.report_failure(failure);
            }
        }
    }
}
