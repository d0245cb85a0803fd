//! A testing network of real authorities, publishers and subscribers on loopback sockets.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use finchway_protocol::identity::IdentityKey;
use finchway_storage::DataDirectory;
use finchway_transport::tls::{Accepted, Acceptor};
use prometheus_client::registry::Registry;
use tempfile::TempDir;
use tokio::{
    net::{TcpListener, TcpSocket},
    task::JoinSet,
    time::{Instant, sleep},
};

use super::synthetic::{Signer, create_entry, create_record};
use crate::{
    Authority, AuthorityAddress, AuthoritySettings, DescriptorSettings, DirectorySettings,
    ExitPolicy, Publisher, RelayRecord, Roles, Subscriber, TestOffer, Uplink, list::SignedList,
    time::UnixTime,
};

pub const ALL_ROLES: Roles = Roles {
    guard: true,
    middle: true,
    exit: true,
};

pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timeout waiting until {description}"
        );
        sleep(Duration::from_millis(20)).await;
    }
}

/// The key, port and disk of a node, which outlive a restart.
pub struct Host {
    pub key: IdentityKey,
    pub address: SocketAddr,
    pub data_directory: Arc<DataDirectory>,
    /// Bound but not listening, which keeps the kernel from giving the port to another test.
    _port_reservation: TcpSocket,
    _temporary_directory: TempDir,
}

impl Host {
    pub fn new() -> Self {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let temporary_directory = TempDir::new().unwrap();
        let data_directory = Arc::new(DataDirectory::open(&temporary_directory).unwrap());
        Self {
            key: data_directory.load_or_create_identity_key().unwrap(),
            address: socket.local_addr().unwrap(),
            data_directory,
            _port_reservation: socket,
            _temporary_directory: temporary_directory,
        }
    }

    pub fn get_server_address(&self) -> AuthorityAddress {
        AuthorityAddress {
            address: self.address,
            identity: self.key.get_identity(),
        }
    }

    /// Returns a record with the identity and address of this host, and an unrelated onion key.
    pub fn create_record(&self) -> RelayRecord {
        RelayRecord {
            identity: self.key.get_identity(),
            addresses: vec![self.address],
            ..create_record(0)
        }
    }

    pub fn get_descriptor_settings(&self) -> DescriptorSettings {
        DescriptorSettings {
            addresses: vec![self.address],
            roles: ALL_ROLES,
            exit_policy: ExitPolicy::default(),
            advertised_bandwidth: Some(1_000_000),
            family_secret: None,
            details: Default::default(),
        }
    }

    /// Passes each TLS connection to `serve`, until the result is dropped.
    pub async fn listen<F: Future<Output = ()> + Send>(
        &self,
        serve: impl FnOnce(Accepted) -> F + Clone + Send + 'static,
    ) -> JoinSet<()> {
        let listener = TcpListener::bind(self.address).await.unwrap();
        let acceptor = Acceptor::new(&self.key);
        JoinSet::from_iter([async move {
            let mut connections = JoinSet::new();
            while let Ok((socket, _)) = listener.accept().await {
                let (acceptor, serve) = (acceptor.clone(), serve.clone());
                connections.spawn(async move {
                    if let Ok(accepted) = acceptor.accept(socket).await {
                        serve(accepted).await;
                    }
                });
            }
        }])
    }
}

pub struct FixedUplink {
    pub capacity: u64,
    pub charged_bytes: AtomicUsize,
    pub tested_rate_count: AtomicUsize,
}

impl FixedUplink {
    pub fn new(capacity: u64) -> Arc<Self> {
        Arc::new(Self {
            capacity,
            tested_rate_count: AtomicUsize::new(0),
            charged_bytes: AtomicUsize::new(0),
        })
    }
}

impl Uplink for FixedUplink {
    fn get_capacity(&self) -> u64 {
        self.capacity
    }

    fn create_test_offer(&self, _: u64) -> Option<TestOffer> {
        Some(TestOffer {
            max_rate: self.capacity,
            safe_rate: self.capacity,
        })
    }

    fn record_tested_rate(&self, _: u64) {
        self.tested_rate_count.fetch_add(1, Ordering::Relaxed);
    }

    fn charge_bytes(&self, byte_count: usize, _: u64) {
        self.charged_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }
}

pub struct RunningRelay {
    pub publisher: Publisher,
    pub uplink: Arc<FixedUplink>,
    listener: JoinSet<()>,
}

impl RunningRelay {
    pub async fn shut_down(mut self) {
        self.listener.shutdown().await;
    }
}

pub struct Network {
    pub authority_hosts: Vec<Host>,
    pub relay_hosts: Vec<Host>,
    pub settings: DirectorySettings,
    pub capacity_test_interval: Option<Duration>,
    /// What each relay's line carries, whatever it claims.
    pub relay_capacity: u64,
}

impl Network {
    pub fn new(authority_count: usize, relay_count: usize) -> Self {
        let create_hosts = |count| (0..count).map(|_| Host::new()).collect::<Vec<_>>();
        let authority_hosts = create_hosts(authority_count);
        let authorities = authority_hosts
            .iter()
            .map(Host::get_server_address)
            .collect();
        Self {
            authority_hosts,
            relay_hosts: create_hosts(relay_count),
            settings: DirectorySettings::new(authorities, true),
            capacity_test_interval: None,
            relay_capacity: 12_500_000,
        }
    }

    pub async fn start_authority(&self, index: usize) -> Authority {
        let host = &self.authority_hosts[index];
        let settings = AuthoritySettings {
            membership: Default::default(),
            capacity_test_interval: self.capacity_test_interval,
            listen: host.address,
            directory: self.settings.clone(),
        };
        Authority::start(
            settings,
            host.data_directory.clone(),
            &mut Registry::default(),
        )
        .await
        .unwrap()
    }

    pub async fn start_authorities(&self) -> Vec<Authority> {
        let mut authorities = Vec::new();
        for index in 0..self.authority_hosts.len() {
            authorities.push(self.start_authority(index).await);
        }
        authorities
    }

    /// Waits until a dropped authority has stopped, and then removes its state if `is_disk_lost`.
    pub async fn finish_authority(&self, index: usize, is_disk_lost: bool) {
        let directory = &self.authority_hosts[index].data_directory;
        wait_until("the authority has stopped", || {
            Arc::strong_count(directory) == 1
        })
        .await;
        assert!(directory.flush_writes(Duration::MAX));
        for name in ["relay-lists.bin", "relay-history.json"]
            .iter()
            .filter(|_| is_disk_lost)
        {
            let _ = std::fs::remove_file(directory.get_path().join(name));
        }
    }

    pub async fn start_relay(&self, index: usize) -> RunningRelay {
        let host = &self.relay_hosts[index];
        let settings = host.get_descriptor_settings();
        let uplink = FixedUplink::new(self.relay_capacity);
        let publisher = Publisher::start(
            self.settings.clone(),
            settings,
            &host.key,
            None,
            uplink.clone(),
        )
        .unwrap();
        RunningRelay {
            uplink,
            publisher: publisher.clone(),
            listener: host
                .listen(async move |accepted| {
                    publisher
                        .serve_connection(accepted.stream, accepted.peer_identity)
                        .await
                })
                .await,
        }
    }

    pub async fn start_relays(&self) -> Vec<RunningRelay> {
        let mut relays = Vec::new();
        for index in 0..self.relay_hosts.len() {
            relays.push(self.start_relay(index).await);
        }
        relays
    }

    /// Returns a list of every authority with the relay hosts, and with `extra_relay_count` middles
    /// that have the address of the first host.
    pub fn sign_lists(&self, extra_relay_count: usize, signed_at: UnixTime) -> Vec<SignedList> {
        let middles = (0..extra_relay_count).map(|index| RelayRecord {
            addresses: vec![self.relay_hosts[0].address],
            roles: Roles {
                guard: false,
                ..Roles::default()
            },
            ..create_record(index)
        });
        let records = self
            .relay_hosts
            .iter()
            .map(Host::create_record)
            .chain(middles);
        let entries: Vec<_> = records.map(|record| create_entry(record, 100)).collect();
        let sign_list =
            |host: &Host| Signer::new(&host.key).sign_entries(entries.clone(), signed_at);
        self.authority_hosts.iter().map(sign_list).collect()
    }

    pub fn start_client(&self) -> Subscriber {
        Subscriber::start(self.settings.clone(), None).unwrap()
    }
}

pub async fn wait_for_relay_count(client: &Subscriber, expected_count: usize) {
    let description = format!("the view has {expected_count} relays");
    wait_until(&description, || {
        client.get_view().get_relay_count() == expected_count
    })
    .await;
}
