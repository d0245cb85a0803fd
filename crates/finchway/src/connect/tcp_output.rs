//! Passes a failure to a TCP socket on standard output, whose peer cannot see the exit status.

use std::{fs, io, os::unix::process::parent_id, time::Duration};

use finchway_transport::tcp_socket::wait_until_delivered;
use rustix::{
    fs::{fstat, stat},
    net::{
        connect_unspec,
        sockopt::{set_socket_linger, tcp_nodelay},
    },
};

use super::is_same_file;

/// Standard output while its close sends a reset, even if a signal ends this process.
pub struct TcpOutput;

impl TcpOutput {
    /// Returns `None` if standard output is not a TCP socket.
    ///
    /// After a failed open, a script may use the socket for a fallback. So a socket that the parent
    /// may also have open qualifies only if `is_stream_open`.
    pub fn acquire(is_stream_open: bool) -> io::Result<Option<Self>> {
        let output = fstat(io::stdout())?;
        let is_shared = || {
            // Another user's process, such as `sudo`, hides its descriptors.
            fs::read_dir(format!("/proc/{}/fd", parent_id()))
                .ok()
                .is_none_or(|entries| {
                    let mut files = entries.flatten().flat_map(|entry| stat(entry.path()));
                    files.any(|other| is_same_file(&output, &other))
                })
        };
        if tcp_nodelay(io::stdout()).is_err() || (!is_stream_open && is_shared()) {
            return Ok(None);
        }
        set_socket_linger(io::stdout(), Some(Duration::ZERO))?;
        Ok(Some(Self))
    }

    /// Waits until the peer has all output. The close is then an end of file.
    pub async fn prepare_close(self) {
        // This fails only for a descriptor that is not a socket.
        let _ = set_socket_linger(io::stdout(), None);
        wait_until_delivered(&io::stdout()).await;
    }

    /// Sends a reset once the peer has all output, even if other processes have the socket open.
    pub async fn reset_connection(self) {
        wait_until_delivered(&io::stdout()).await;
        // If this fails, the last close sends the reset.
        let _ = connect_unspec(io::stdout());
    }
}
