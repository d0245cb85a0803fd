//! Destination servers on free loopback ports. They run until the test process exits.

use std::{
    fs,
    io::{self, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use axum::{
    Router,
    body::Bytes,
    extract::DefaultBodyLimit,
    response::Html,
    routing::{get, put},
};
use tempfile::TempDir;

use super::{CommandExt, FINCHWAY, PAYLOAD, TIMEOUT, create_command, create_command_with_timeout};

/// Its final text appears only if the browser also fetches and runs the script.
const PAGE: &str = r#"<body><script src="/script.js"></script></body>"#;
const SCRIPT: &str = "document.body.append('result ' + 6 * 7)";

pub fn start_tcp_server(
    handle_connection: impl Fn(TcpStream) + Clone + Send + 'static,
) -> SocketAddr {
    start_tcp_server_on("127.0.0.1", handle_connection)
}

pub fn start_tcp_server_on(
    ip_address: &str,
    handle_connection: impl Fn(TcpStream) + Clone + Send + 'static,
) -> SocketAddr {
    let listener = TcpListener::bind((ip_address, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let handle_connection = handle_connection.clone();
            thread::spawn(move || handle_connection(stream));
        }
    });
    address
}

pub fn start_echo_server() -> SocketAddr {
    start_echo_server_on("127.0.0.1")
}

pub fn start_echo_server_on(ip_address: &str) -> SocketAddr {
    start_tcp_server_on(ip_address, |stream| {
        drop(io::copy(&mut &stream, &mut &stream))
    })
}

/// Asserts that `stream`, which leads to an echo server, returns `bytes`.
#[track_caller]
pub fn assert_echoes(stream: &TcpStream, bytes: &[u8]) {
    let (mut reader, mut writer) = (stream, stream);
    let mut received = vec![0; bytes.len()];
    thread::scope(|scope| {
        scope.spawn(|| writer.write_all(bytes).unwrap());
        reader.read_exact(&mut received).unwrap();
    });
    assert!(received == bytes, "the echoed bytes differ");
}

pub fn start_http_server(ip_address: &str) -> SocketAddr {
    let router = Router::new()
        .route("/", get(Html(PAGE)))
        .route("/script.js", get(SCRIPT))
        .route("/payload", get(PAYLOAD.as_slice()))
        .route(
            "/compare",
            put(async |body: Bytes| {
                if body == *PAYLOAD {
                    "equal"
                } else {
                    "different"
                }
            }),
        )
        .layer(DefaultBodyLimit::disable());
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    let listener = runtime
        .block_on(tokio::net::TcpListener::bind((ip_address, 0)))
        .unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || runtime.block_on(axum::serve(listener, router).into_future()));
    address
}

/// OpenSSH's `sshd` in inetd mode, which accepts one temporary key for the current user.
pub struct SshServer {
    pub address: SocketAddr,
    directory: TempDir,
}

impl SshServer {
    pub fn start() -> Self {
        Self::start_on("127.0.0.1")
    }

    pub fn start_on(ip_address: &str) -> Self {
        Self::start_with_timeout(ip_address, TIMEOUT)
    }

    /// Each session is killed after `timeout`.
    pub fn start_with_timeout(ip_address: &str, timeout: Duration) -> Self {
        let directory = TempDir::new().unwrap();
        let [key_path, config_path] =
            ["key", "sshd_config"].map(|name| directory.path().join(name));
        create_command("ssh-keygen")
            .args(["-t", "ed25519", "-N", "", "-f"])
            .arg(&key_path)
            .read_output();
        let (key, home) = (key_path.display(), directory.path().display());
        let config = format!(
            "HostKey {key}\nAuthorizedKeysFile {key}.pub\nAuthenticationMethods publickey\n\
             StrictModes no\nSetEnv HOME={home}\nSubsystem sftp internal-sftp\n"
        );
        fs::write(&config_path, config).unwrap();
        // Debian's sshd needs this directory when it runs as root, and its service creates it.
        if rustix::process::geteuid().is_root() {
            fs::create_dir_all("/run/sshd").unwrap();
        }
        let address = start_tcp_server_on(ip_address, move |stream| {
            let socket = OwnedFd::from(stream);
            let mut command = create_command_with_timeout("/usr/sbin/sshd", timeout);
            command.args(["-i", "-f"]).arg(&config_path);
            command
                .stdin(socket.try_clone().unwrap())
                .stdout(socket)
                .status()
                .unwrap();
        });
        Self { address, directory }
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Writes an `ssh_config` that reaches this server through `finchway connect`.
    pub fn write_client_config(&self, proxy_address: SocketAddr) -> PathBuf {
        let (directory, port) = (self.get_directory().display(), self.address.port());
        let user = create_command("id").arg("-un").read_text();
        let config = format!(
            "ProxyCommand '{FINCHWAY}' connect --socks {proxy_address} %h %p\nPort {port}\n\
             IdentityFile {directory}/key\nUserKnownHostsFile {directory}/known_hosts\n\
             StrictHostKeyChecking accept-new\nBatchMode yes\nUser {user}"
        );
        let path = self.get_directory().join("ssh_config");
        fs::write(&path, config).unwrap();
        path
    }
}
