//! What the process passes to its next program besides the streams, and that program's side of it.

use std::{
    env,
    ffi::{CString, OsString},
    fs::File,
    net::TcpListener,
    os::{
        fd::{OwnedFd, RawFd},
        unix::{
            ffi::OsStrExt,
            net::{UnixListener, UnixStream},
        },
    },
    path::PathBuf,
};

use anyhow::{Context, Result, bail};
use finchway_config::ConfigSnapshot;
use finchway_storage::PendingWrite;
use finchway_transport::handover::{InheritedState, StateReader, adopt_descriptor};
use serde::{Deserialize, Serialize};

use super::{UpgradeResult, send_result};
use crate::daemon::VERSION;

/// Has the descriptors of the streams' state, of the connection from `finchway upgrade` and, from
/// version 2 on, of the [`SavedProcess`].
pub const HANDOVER_VARIABLE: &str = "FINCHWAY_HANDOVER";

#[derive(Default, Serialize, Deserialize)]
pub struct SavedProcess {
    pub binary_path: Option<OsString>,
    /// The JSON that the new program's check has printed.
    pub config_snapshot: Option<String>,
    pub lock_file: Option<RawFd>,
    pub status_listener: Option<RawFd>,
    pub metrics_listener: Option<RawFd>,
    pub pending_writes: Vec<PendingWrite>,
}

pub struct Takeover {
    pub streams: InheritedState,
    pub requester: Requester,
    pub binary_path: Option<PathBuf>,
    pub config_snapshot: ConfigSnapshot,
    pub lock_file: Option<File>,
    pub status_listener: Option<UnixListener>,
    pub metrics_listener: Option<TcpListener>,
    pub pending_writes: Vec<PendingWrite>,
}

pub struct Requester(UnixStream);

impl Takeover {
    /// Returns `None` at an ordinary start. Call it on the main thread.
    pub fn receive_state() -> Result<Option<Self>> {
        let Ok(value) = env::var(HANDOVER_VARIABLE) else {
            return Ok(None);
        };
        // The kernel has named the process after the descriptor's number.
        let program = env::current_exe().unwrap_or_default();
        if let Ok(name) = CString::new(program.file_name().unwrap_or_default().as_bytes()) {
            let _ = rustix::thread::set_name(&name);
        }
        (Self::adopt_descriptors(&value).map(Some))
            .with_context(|| format!("cannot take over from {HANDOVER_VARIABLE}={value}"))
    }

    fn adopt_descriptors(list: &str) -> Result<Self> {
        let descriptors = list.split(',').map(str::parse);
        let (streams, requester, saved) = match descriptors.collect::<Result<Vec<_>, _>>()?[..] {
            [streams, requester] => (streams, requester, SavedProcess::default()),
            [streams, requester, process] => {
                let saved = StateReader::open(adopt_descriptor(process)?)?.read_record()?;
                (streams, requester, saved)
            }
            _ => bail!("expected two or three descriptors"),
        };
        let config_snapshot = saved.config_snapshot.as_deref().map(serde_json::from_str);
        Ok(Self {
            requester: Requester(adopt_descriptor(requester)?),
            streams: InheritedState::read_from(adopt_descriptor::<OwnedFd>(streams)?)?,
            binary_path: saved.binary_path.map(PathBuf::from),
            config_snapshot: config_snapshot.transpose()?.unwrap_or_default(),
            lock_file: saved.lock_file.map(adopt_descriptor).transpose()?,
            status_listener: saved.status_listener.map(adopt_descriptor).transpose()?,
            metrics_listener: saved.metrics_listener.map(adopt_descriptor).transpose()?,
            pending_writes: saved.pending_writes,
        })
    }
}

impl Requester {
    pub fn report_success(self) {
        send_result(self.0, &UpgradeResult::Version(VERSION.to_owned()));
    }
}
