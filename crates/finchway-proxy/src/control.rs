//! The part of Tor's control protocol with which programs such as OnionShare publish hidden services.

mod authentication;
mod commands;
mod new_service;
mod reply;
mod service_table;

use std::{
    fs, io,
    os::unix::fs::FileTypeExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use finchway_client::ClientCore;
use futures_util::StreamExt;
use tokio::{
    io::AsyncWriteExt,
    net::{UnixListener, UnixSocket, UnixStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_util::codec::{FramedRead, LinesCodec};

use self::{
    authentication::{Authentication, Cookie, Outcome},
    commands::Controller,
    reply::Reply,
    service_table::ServiceTable,
};
use crate::tasks::TaskGroup;

/// Programs compare this with the release of Tor that introduced each command.
const TOR_VERSION: &str = "0.4.9.11";
const MAX_CONNECTIONS: usize = 32;
/// Enough for a service with the most ports and clients.
const MAX_LINE_BYTES: usize = 16 * 1024;
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Dropping the server closes its connections, withdraws their services and removes its files.
pub struct ControlServer {
    shared: Arc<Shared>,
    socket_path: PathBuf,
}

struct Shared {
    core: ClientCore,
    cookie: Cookie,
    services: ServiceTable,
    /// A service that led to one of them would open the proxy or the metrics to its visitors.
    own_ports: Vec<u16>,
    tasks: TaskGroup,
}

impl ControlServer {
    /// Creates the socket, and its cookie in `SOCKET_PATH.authcookie`. Only this user can use either.
    pub fn start(core: ClientCore, socket_path: &Path, own_ports: Vec<u16>) -> io::Result<Self> {
        let socket_path = std::path::absolute(socket_path)?;
        let listener = bind_socket(&socket_path)?;
        let tasks = TaskGroup::default();
        let shared = Arc::new(Shared {
            cookie: Cookie::create(socket_path.with_added_extension("authcookie"))?,
            services: ServiceTable::new(core.clone(), tasks.clone()),
            core,
            own_ports,
            tasks,
        });
        (shared.tasks).spawn_task(accept_connections(listener, shared.clone()));
        Ok(Self {
            shared,
            socket_path,
        })
    }
}

impl Drop for ControlServer {
    fn drop(&mut self) {
        self.shared.tasks.cancel_tasks();
        let _ = fs::remove_file(&self.socket_path);
        let _ = fs::remove_file(&self.shared.cookie.path);
    }
}

/// Replaces only the socket of a program that has ended.
fn bind_socket(path: &Path) -> io::Result<UnixListener> {
    let is_socket = fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket());
    let is_refused = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
    if is_socket && std::os::unix::net::UnixStream::connect(path).is_err_and(is_refused) {
        fs::remove_file(path)?;
    }
    let socket = UnixSocket::new_stream()?;
    socket.bind(path)?;
    finchway_storage::restrict_socket_file(path)?;
    socket.listen(MAX_CONNECTIONS as u32)
}

async fn accept_connections(listener: UnixListener, shared: Arc<Shared>) {
    let slots = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        if let Ok(slot) = slots.clone().try_acquire_owned() {
            let task = serve_connection(socket, shared.clone());
            shared.tasks.spawn_task(async { drop((task.await, slot)) });
        }
    }
}

async fn serve_connection(mut socket: UnixStream, shared: Arc<Shared>) -> io::Result<()> {
    let (reader, mut writer) = socket.split();
    let mut lines = FramedRead::new(reader, LinesCodec::new_with_max_length(MAX_LINE_BYTES));
    let mut write_reply = async |reply: Reply| writer.write_all(reply.as_bytes()).await;
    let authenticate = async {
        let mut authentication = Authentication::new(&shared.cookie);
        while let Some(Ok(line)) = lines.next().await {
            let (keyword, arguments) = split_command(&line);
            let (reply, outcome) = authentication.handle_command(&keyword, &arguments);
            write_reply(reply).await?;
            if outcome != Outcome::Pending {
                return Ok(outcome);
            }
        }
        io::Result::Ok(Outcome::Rejected)
    };
    if timeout(AUTHENTICATION_TIMEOUT, authenticate).await?? != Outcome::Accepted {
        return Ok(());
    }
    let mut controller = Controller::new(&shared);
    loop {
        let line = tokio::select! {
            biased;
            event = controller.receive_event() => {
                write_reply(event).await?;
                continue;
            }
            line = lines.next() => line,
        };
        let Some(Ok(line)) = line else {
            return Ok(());
        };
        let (keyword, arguments) = split_command(&line);
        write_reply(controller.run_command(&keyword, &arguments)).await?;
        // The data lines of a multi-line command must not run as commands.
        if keyword == "QUIT" || keyword.starts_with('+') {
            return Ok(());
        }
    }
}

/// Returns the keyword in capitals. No supported argument can contain a space.
fn split_command(line: &str) -> (String, Vec<&str>) {
    let mut words = line.split_ascii_whitespace();
    let keyword = words.next().unwrap_or_default().to_ascii_uppercase();
    (keyword, words.collect())
}
