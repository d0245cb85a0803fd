//! A guard, a middle, an exit and their clients, as processes of `finchway testnet up`.

use std::{
    fs,
    net::SocketAddr,
    process::{Child, Command, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use fast_socks5::client::Socks5Stream;
use finchway_directory::{AuthorityAddress, DirectorySettings, RelayRecord, Subscriber};
use finchway_metrics::fetch_metrics;
use finchway_testnet::{monitor::read_status_value, up::Manifest};
use finchway_transport::{
    frame_stream::FrameStream,
    tls::{Connector, Service},
};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::{
    net::{TcpSocket, TcpStream},
    time::sleep,
};

pub const CLIENT_COUNT: usize = 3;

pub struct Network {
    /// Its relays, like `records`, are in the order guard, middle, exit.
    pub manifest: Manifest,
    pub records: Vec<Arc<RelayRecord>>,
    _supervisor: Supervisor,
    _directory: TempDir,
}

/// The nodes exit with this process.
struct Supervisor(Child);

impl Drop for Supervisor {
    fn drop(&mut self) {
        send_signal(self.0.id(), Signal::INT).ok();
        self.0.wait().ok();
    }
}

impl Network {
    pub async fn start(descriptor_limit: usize, guard_cpu: Option<usize>) -> Result<Self> {
        let directory = TempDir::new()?;
        let mut command = Command::new("prlimit");
        command.args([
            &format!("--nofile={descriptor_limit}"),
            env!("CARGO_BIN_EXE_finchway"),
        ]);
        command.args([
            "testnet",
            "up",
            "--relays=3",
            &format!("--clients={CLIENT_COUNT}"),
        ]);
        command.arg("--output-directory").arg(directory.path());
        let mut supervisor = Supervisor(
            command
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn()?,
        );
        let manifest_path = directory.path().join(Manifest::FILE_NAME);
        while !manifest_path.exists() {
            ensure!(supervisor.0.try_wait()?.is_none(), "{command:?} has failed");
            sleep(Duration::from_millis(50)).await;
        }
        let manifest: Manifest = serde_json::from_slice(&fs::read(manifest_path)?)?;
        if let Some(cpu) = guard_cpu {
            let arguments = [
                "-apc".to_owned(),
                cpu.to_string(),
                manifest.relays[0].pid.to_string(),
            ];
            ensure!(
                Command::new("taskset")
                    .args(arguments)
                    .output()?
                    .status
                    .success(),
                "cannot use CPU {cpu}"
            );
        }
        Ok(Self {
            records: fetch_records(&manifest).await?,
            manifest,
            _supervisor: supervisor,
            _directory: directory,
        })
    }

    /// Adds the keys of `config_text` to the relay at `position`, and has it reload.
    pub async fn configure_relay(&self, position: usize, config_text: &str) -> Result<()> {
        let relay = &self.manifest.relays[position];
        let mut config: toml::Table = fs::read_to_string(&relay.config)?.parse()?;
        config.extend(config_text.parse::<toml::Table>()?);
        fs::write(&relay.config, config.to_string())?;
        send_signal(relay.pid, Signal::HUP)?;
        sleep(Duration::from_millis(100)).await;
        Ok(())
    }

    pub async fn configure_all_relays(&self, config_text: &str) -> Result<()> {
        for position in 0..self.records.len() {
            self.configure_relay(position, config_text).await?;
        }
        Ok(())
    }

    /// Opens a stream on a circuit of its own.
    pub async fn open_stream(
        &self,
        client_index: usize,
        destination: SocketAddr,
    ) -> Result<TcpStream> {
        let proxy = self.manifest.clients[client_index]
            .socks_address
            .context("the client has no proxy")?;
        let [username, password] = rand::random::<[u64; 2]>().map(|value| value.to_string());
        let (host, port) = (destination.ip().to_string(), destination.port());
        let connect = Socks5Stream::connect_with_password(
            proxy,
            host,
            port,
            username,
            password,
            Default::default(),
        );
        let socket = connect.await?.get_socket();
        socket.set_nodelay(true)?;
        Ok(socket)
    }

    /// The fixed receive buffer makes a stall reach the guard quickly.
    pub fn connect_to_guard(&self) -> impl Future<Output = Result<FrameStream>> + use<> {
        let guard = self.records[0].clone();
        async move {
            let socket = TcpSocket::new_v4()?;
            socket.set_recv_buffer_size(64 * 1024)?;
            let socket = socket.connect(guard.addresses[0]).await?;
            Ok(FrameStream::new(
                Connector::new(None)
                    .connect_over(socket, guard.identity, Service::Link)
                    .await?,
            ))
        }
    }

    /// Prints the memory use of the relays and the first client.
    pub fn print_memory(&self) -> Result<()> {
        for node in self
            .manifest
            .relays
            .iter()
            .chain(&self.manifest.clients[..1])
        {
            let metrics = fetch_metrics(node.metrics_address)?;
            let mut teardowns = metrics.list_by_label("finchway_circuit_teardowns_total", "reason");
            println!(
                "  {}: peak RSS {:.1} MiB, {} circuits closed for memory",
                node.name,
                read_status_value(node.pid, "VmHWM:").context("the node has exited")? as f64
                    / 1024.0,
                teardowns
                    .find(|&(reason, _)| reason == "memory_limit")
                    .map_or(0.0, |(_, count)| count),
            );
        }
        Ok(())
    }
}

pub fn send_signal(pid: u32, signal: Signal) -> Result<()> {
    Ok(kill_process(
        Pid::from_raw(pid.try_into()?).context("pid is 0")?,
        signal,
    )?)
}

async fn fetch_records(manifest: &Manifest) -> Result<Vec<Arc<RelayRecord>>> {
    let authorities = manifest.authorities.iter().filter_map(|entry| {
        Some(AuthorityAddress {
            address: entry.address?,
            identity: entry.identity,
        })
    });
    let settings = DirectorySettings::new(authorities.collect(), true);
    let subscriber = Subscriber::start(settings, None)?;
    let view = subscriber
        .watch_view()
        .wait_for(|view| view.is_usable())
        .await?
        .clone();
    Ok(manifest
        .relays
        .iter()
        .filter_map(|entry| view.get_relay(&entry.identity).cloned())
        .collect())
}
