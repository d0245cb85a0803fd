//! An authority, a relay in each role and an echo server.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
};

use finchway_directory::{
    Authority, AuthorityAddress, AuthoritySettings, DirectorySettings, RelayRecord, Roles,
    Subscriber,
};
use finchway_protocol::{frame::CircuitPurpose, identity::IdentityKey};
use finchway_relay::{DEFAULT_SHUTDOWN_TIMEOUT, Relay, RelaySettings, RelayStatus};
use finchway_storage::DataDirectory;
use finchway_transport::{Circuit, DataPathSettings, Link};
use prometheus_client::registry::Registry;
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpSocket};

use super::{TestClient, TestStream, extend_circuit, interceptor::Interceptor, wait_until};

pub const LOOPBACK: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// Returns a free address. While the socket exists, a daemon can listen there, but the kernel
/// assigns the port to no other socket.
pub fn reserve_address() -> (TcpSocket, SocketAddr) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(LOOPBACK).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

/// A relay that advertises the address of its [`Interceptor`], as one behind NAT does.
pub struct TestRelay {
    daemon: Option<Relay>,
    pub settings: RelaySettings,
    pub key: IdentityKey,
    pub data_directory: Arc<DataDirectory>,
    pub interceptor: Interceptor,
    subscriber: Subscriber,
    _reservation: TcpSocket,
}

impl TestRelay {
    pub fn get_daemon(&self) -> &Relay {
        self.daemon.as_ref().unwrap()
    }

    pub fn get_status(&self) -> RelayStatus {
        self.get_daemon().get_status()
    }

    pub fn get_record(&self) -> Arc<RelayRecord> {
        self.subscriber
            .get_view()
            .get_relay(&self.key.get_identity())
            .unwrap()
            .clone()
    }

    pub fn reload_with(&mut self, change: impl FnOnce(&mut RelaySettings)) {
        change(&mut self.settings);
        self.get_daemon().reload(self.settings.clone()).unwrap();
    }

    /// Drops the daemon without a shutdown, like a crash.
    pub async fn stop_daemon(&mut self) {
        self.daemon = None;
        wait_until(|| std::net::TcpListener::bind(self.settings.listen[0]).is_ok()).await;
    }

    pub async fn start_daemon(&mut self) {
        let (settings, registry) = (self.settings.clone(), &mut Registry::default());
        self.daemon = Some(
            Relay::start(settings, self.data_directory.clone(), registry)
                .await
                .unwrap(),
        );
    }
}

pub struct Network {
    /// Indexed by position: guard, middle, exit.
    pub relays: [TestRelay; 3],
    pub client: TestClient,
    pub echo_address: SocketAddr,
    pub directory: TempDir,
    _authority: Authority,
}

impl Network {
    pub async fn start() -> Self {
        Self::start_with(|_| DataPathSettings::default()).await
    }

    /// `create_settings` gets `"client"`, or a relay's role.
    pub async fn start_with(create_settings: impl Fn(&str) -> DataPathSettings) -> Self {
        let directory = TempDir::new().unwrap();
        let open_directory =
            |name: &str| Arc::new(DataDirectory::open(directory.path().join(name)).unwrap());
        let (authority, directory_settings) = start_authority(open_directory("authority")).await;
        let subscriber = Subscriber::start(directory_settings.clone(), None).unwrap();
        let mut relays = ["guard", "middle", "exit"].map(|role| {
            let data_directory = open_directory(role);
            let key = data_directory.load_or_create_identity_key().unwrap();
            let (_reservation, listen) = reserve_address();
            let interceptor = Interceptor::start(&key, listen, directory.path());
            let settings = RelaySettings {
                listen: vec![listen],
                advertised_addresses: vec![interceptor.address],
                roles: Roles {
                    guard: role == "guard",
                    middle: role == "middle",
                    exit: role == "exit",
                },
                exit_policy: ["accept 127.0.0.1:*".parse().unwrap()]
                    .into_iter()
                    .collect(),
                datagram_policy: finchway_directory::ExitPolicy::REJECT_ALL,
                exit_source_addresses: None,
                advertised_bandwidth: None,
                family_secret: None,
                details: Default::default(),
                max_circuits: None,
                monthly_quota: None,
                quota_start_day: Default::default(),
                shutdown_timeout: DEFAULT_SHUTDOWN_TIMEOUT * 10,
                directory: directory_settings.clone(),
                data_path: create_settings(role),
            };
            let subscriber = subscriber.clone();
            TestRelay {
                daemon: None,
                settings,
                key,
                data_directory,
                interceptor,
                subscriber,
                _reservation,
            }
        });
        for relay in &mut relays {
            relay.start_daemon().await;
        }
        let has_full_view =
            |relay: &TestRelay| relay.get_status().publisher.directory.relay_count == 3;
        wait_until(|| relays.iter().all(has_full_view) && subscriber.get_view().is_usable()).await;
        Self {
            relays,
            client: TestClient::start(&create_settings("client")),
            echo_address: start_echo_server().await,
            directory,
            _authority: authority,
        }
    }

    pub async fn connect_to_guard(&self) -> Link {
        self.client.open_link(&self.relays[0], None).await
    }

    /// Builds a circuit through the first `hop_count` relays, on a link of its own.
    pub async fn build_circuit(&self, hop_count: usize) -> Circuit {
        let (link, guard) = (self.connect_to_guard().await, self.relays[0].get_record());
        let mut circuit = link
            .build_circuit(guard.identity, &guard.onion_key, CircuitPurpose::Normal)
            .await
            .unwrap();
        for relay in &self.relays[1..hop_count] {
            extend_circuit(&mut circuit, &relay.get_record())
                .await
                .unwrap();
        }
        circuit
    }

    pub async fn build_resume_circuit(&self) -> Circuit {
        let (mut circuit, exit) = (self.build_circuit(2).await, self.relays[2].get_record());
        let extend = circuit.extend_to(
            exit.addresses[0],
            exit.identity,
            &exit.onion_key,
            CircuitPurpose::Resume,
        );
        extend.await.unwrap();
        circuit
    }

    /// Checks that the relays have released every circuit, and that a new one carries data.
    pub async fn check_recovery(&self) {
        wait_until(|| {
            self.relays
                .iter()
                .all(|relay| relay.get_status().data_path.circuit_count == 0)
        })
        .await;
        let (circuit, mut stream) = self.open_echo_stream().await;
        stream.check_echo(5000).await;
        circuit.close();
    }

    pub async fn open_echo_stream(&self) -> (Circuit, TestStream) {
        let circuit = self.build_circuit(3).await;
        let stream = self.client.open_stream(&circuit, self.echo_address).await;
        (circuit, stream.unwrap())
    }
}

async fn start_authority(data_directory: Arc<DataDirectory>) -> (Authority, DirectorySettings) {
    let identity = data_directory
        .load_or_create_identity_key()
        .unwrap()
        .get_identity();
    let (_reservation, address) = reserve_address();
    let directory = DirectorySettings::new(vec![AuthorityAddress { address, identity }], true);
    let settings = AuthoritySettings {
        capacity_test_interval: None,
        membership: Default::default(),
        listen: address,
        directory: directory.clone(),
    };
    (
        Authority::start(settings, data_directory, &mut Registry::default())
            .await
            .unwrap(),
        directory,
    )
}

async fn start_echo_server() -> SocketAddr {
    let listener = TcpListener::bind(LOOPBACK).await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        loop {
            let (mut reader, mut writer) = listener.accept().await.unwrap().0.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut reader, &mut writer).await });
        }
    });
    address
}
