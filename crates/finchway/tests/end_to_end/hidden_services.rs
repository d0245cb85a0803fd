//! Hidden services and their clients within the test's own process, against real relays.

mod anonymity;
mod draw_limits;
mod limits;
mod lost_disks;
mod older_visitors;
mod routes;

use std::{
    io::{Read, Write},
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use finchway_client::{
    ClientCore, ClientEvent, ClientSettings, DataStream, IsolationToken, NameAccess, Service,
    ServiceOptions, StreamError, StreamFailure, StreamOptions,
};
use finchway_directory::hidden::{ServiceKey, ServiceName};
use finchway_protocol::handshake::{OnionKey, OnionPublicKey};
use finchway_storage::DataDirectory;
use rustix::process::Signal;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    runtime::Runtime,
    time::{sleep, timeout},
};

use crate::{library::create_client_settings, support::*};

const PORT: u16 = 7;

/// A client with a runtime of its own, so that dropping it acts like the end of its process.
struct Node {
    runtime: Option<Runtime>,
    client: ClientCore,
}

impl Node {
    fn start(testnet: &Testnet, name: &str) -> Self {
        Self::start_with(testnet, name, |_| {})
    }

    fn start_with(testnet: &Testnet, name: &str, edit: impl FnOnce(&mut ClientSettings)) -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        Self::start_on(runtime, testnet, name, edit)
    }

    fn start_on(
        runtime: Runtime,
        testnet: &Testnet,
        name: &str,
        edit: impl FnOnce(&mut ClientSettings),
    ) -> Self {
        let mut settings = create_client_settings(testnet);
        edit(&mut settings);
        let data_directory = DataDirectory::open(testnet.directory.path().join(name)).unwrap();
        let client = {
            let _context = runtime.enter();
            ClientCore::start(&settings, Arc::new(data_directory))
        };
        let node = Self {
            runtime: Some(runtime),
            client: client.unwrap(),
        };
        node.run(node.client.wait_until_ready());
        node
    }

    fn run<T>(&self, future: impl Future<Output = T>) -> T {
        let runtime = self.runtime.as_ref().unwrap();
        let result = runtime.block_on(async { timeout(TIMEOUT, future).await });
        result.unwrap_or_else(|_| panic!("timed out: {:#?}", self.client.get_status()))
    }

    fn publish(
        &self,
        key: &ServiceKey,
        address: SocketAddr,
        clients: Option<Vec<OnionPublicKey>>,
    ) -> Service {
        self.run(async {
            let service = self.client.serve(ServiceOptions {
                key: ServiceKey::from_expanded_bytes(key.as_expanded_bytes()),
                name: Some(key.get_name().to_string()),
                ports: [(PORT, address)].into(),
                authorized_clients: clients,
            });
            let service = service.unwrap();
            service.wait_until_published().await;
            service
        })
    }

    fn connect_with(
        &self,
        name: ServiceName,
        port: u16,
        options: &StreamOptions,
    ) -> Result<DataStream, StreamError> {
        let result = self.run(self.client.connect(&name.to_string(), port, options));
        result.map_err(get_cause)
    }

    fn connect(&self, name: ServiceName) -> Result<DataStream, StreamError> {
        let options = StreamOptions {
            name_access: NameAccess::Private,
            ..Default::default()
        };
        self.connect_with(name, PORT, &options)
    }

    #[track_caller]
    fn assert_echoes(&self, stream: &mut DataStream, bytes: &[u8]) {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let mut received = vec![0; bytes.len()];
        let exchange =
            async { tokio::try_join!(writer.write_all(bytes), reader.read_exact(&mut received)) };
        self.run(exchange).unwrap();
        assert!(received == bytes, "the echoed bytes differ");
    }

    /// Returns the cause of the reset that must end `stream`.
    fn wait_for_reset(&self, stream: &mut DataStream) -> StreamError {
        self.run(async {
            stream.read_to_end(&mut Vec::new()).await.unwrap_err();
            get_cause(stream.wait_for_result().await.unwrap_err())
        })
    }

    /// Ends the node without a shutdown. Its services and streams are in `handles`, without which it
    /// would keep its data directory and its links.
    fn kill(mut self, handles: impl Sized) {
        drop(self.runtime.take());
        drop((self, handles));
    }
}

fn get_cause(failure: StreamFailure) -> StreamError {
    match failure {
        StreamFailure::Stream { cause, .. } => cause,
        failure => panic!("unexpected failure: {failure}"),
    }
}

fn start_network() -> (Testnet, Node, Node) {
    let testnet = Testnet::start(&["--relays=12"]);
    let (host, visitor) = (
        Node::start(&testnet, "host"),
        Node::start(&testnet, "visitor"),
    );
    (testnet, host, visitor)
}

fn create_isolated_options() -> StreamOptions {
    StreamOptions {
        isolation: IsolationToken::generate(),
        ..Default::default()
    }
}

#[test]
fn public_service_carries_streams_and_every_failure_names_its_cause() {
    let ((_testnet, host, visitor), key) = (start_network(), ServiceKey::generate());
    let name = key.get_name();
    assert_eq!(
        visitor.connect(name).err(),
        Some(StreamError::ServiceNotFound)
    );

    let service = host.publish(&key, start_echo_server(), None);
    let (mut chat, mut transfer) = (
        visitor.connect(name).unwrap(),
        visitor.connect(name).unwrap(),
    );
    visitor.assert_echoes(&mut transfer, &PAYLOAD);
    visitor.assert_echoes(&mut chat, b"message");
    visitor.run(async {
        transfer.shutdown().await.unwrap();
        assert_eq!(transfer.read(&mut [0]).await.unwrap(), 0);
        transfer.wait_for_result().await.unwrap();
    });
    let closed_port = visitor.connect_with(name, PORT + 1, &Default::default());
    assert_eq!(closed_port.err(), Some(StreamError::ConnectionRefused));
    // A node reaches its own service like any other.
    host.assert_echoes(&mut host.connect(name).unwrap(), b"message");

    drop(service);
    assert_eq!(
        visitor.wait_for_reset(&mut chat),
        StreamError::ConnectionReset
    );
    assert!(host.client.get_service_statuses().is_empty());
    // The circuit that has carried the reset is still open.
    let error = visitor.connect(name).err();
    let expected = [StreamError::ConnectionRefused, StreamError::ServiceStopped];
    assert!(expected.map(Some).contains(&error), "{error:?}");
    wait_until("the client finds the service stopped", || {
        visitor.connect(name).err() == Some(StreamError::ServiceStopped)
    });
}

#[test]
fn private_service_admits_only_listed_keys_and_a_revocation_ends_their_streams() {
    let ((testnet, host, visitor), key) = (start_network(), ServiceKey::generate());
    let (name, second_visitor) = (key.get_name(), Node::start(&testnet, "second"));
    let keys = [(); 2].map(|()| OnionKey::generate());
    let public_keys = keys.each_ref().map(OnionKey::get_public_key);
    let service = host.publish(&key, start_echo_server(), Some(public_keys.into()));

    let rejection = Some(StreamError::ServiceNotAuthorized);
    assert_eq!(visitor.connect(name).err(), rejection);
    visitor
        .client
        .set_service_key(name, OnionKey::generate(), false);
    assert_eq!(visitor.connect(name).err(), rejection);
    assert_eq!(service.get_status().circuit_count, 0);

    visitor.client.set_service_key(name, keys[0].clone(), false);
    second_visitor
        .client
        .set_service_key(name, keys[1].clone(), true);
    let mut revoked = visitor.connect(name).unwrap();
    let mut remaining = second_visitor
        .connect_with(name, PORT, &Default::default())
        .unwrap();
    visitor.assert_echoes(&mut revoked, b"message");
    // A web page's request uses neither the key nor the circuits that it has opened.
    assert_eq!(
        visitor.connect_with(name, PORT, &Default::default()).err(),
        rejection
    );

    let mut events = second_visitor.client.subscribe();
    service
        .set_authorized_clients(Some(vec![public_keys[1]]))
        .unwrap();
    assert_eq!(
        visitor.wait_for_reset(&mut revoked),
        StreamError::ConnectionReset
    );
    assert_eq!(visitor.connect(name).err(), rejection);
    // Every handle is replaced, so the other client's stream moves.
    second_visitor.run(async {
        while !matches!(events.recv().await, Ok(ClientEvent::StreamMoved { .. })) {}
    });
    second_visitor.assert_echoes(&mut remaining, b"message");
}

/// Each relay stays paused until the stream has carried data without it.
#[test]
fn stream_survives_the_pause_of_each_relay_and_the_loss_of_a_guard_and_a_middle() {
    let ((testnet, host, visitor), key) = (start_network(), ServiceKey::generate());
    let _service = host.publish(&key, start_echo_server(), None);
    let mut events = visitor.client.subscribe();
    let mut stream = visitor.connect(key.get_name()).unwrap();
    let mut chunks = PAYLOAD.chunks(20_000);
    for relay in &testnet.manifest.relays {
        send_signal(relay.pid, Signal::STOP);
        let start_time = Instant::now();
        visitor.assert_echoes(&mut stream, chunks.next().unwrap());
        println!("{} paused: {:?}", relay.name, start_time.elapsed());
        send_signal(relay.pid, Signal::CONT);
    }
    let moves = std::iter::from_fn(|| events.try_recv().ok());
    assert!(
        moves
            .filter(|event| matches!(event, ClientEvent::StreamMoved { .. }))
            .count()
            > 0
    );

    let host_guard = host.client.get_status().guards[0].identity;
    let find_middle = || {
        testnet
            .manifest
            .relays
            .iter()
            .find(|relay| relay.name.contains("middle"))
    };
    for relay in [
        testnet
            .list_nodes()
            .find(|node| node.identity == host_guard),
        find_middle(),
    ] {
        std::thread::scope(|scope| {
            scope.spawn(|| visitor.assert_echoes(&mut stream, &PAYLOAD));
            kill_node(relay.unwrap());
        });
    }
}

/// The proxy reports success before the service has confirmed the stream, which a paused guard delays.
#[test]
fn data_before_an_abort_arrives_although_the_stream_was_unconfirmed() {
    let testnet = Testnet::start(&["--relays=12"]);
    let (host, key) = (Node::start(&testnet, "host"), ServiceKey::generate());
    let (sender, requests) = std::sync::mpsc::channel();
    let address = start_tcp_server(move |mut stream| {
        let mut request = Vec::new();
        let is_reset = stream.read_to_end(&mut request).is_err();
        let _ = sender.send((request, is_reset));
    });
    let _service = host.publish(&key, address, None);
    let destination = format!("{}:{PORT}", key.get_name());
    let _first_stream = testnet.open_stream(&destination);
    let guards = testnet
        .manifest
        .relays
        .iter()
        .filter(|relay| relay.name.contains("guard"));
    for length in [100, 40_000] {
        guards
            .clone()
            .for_each(|guard| send_signal(guard.pid, Signal::STOP));
        let mut stream = testnet.open_stream(&destination);
        stream.write_all(&PAYLOAD[..length]).unwrap();
        // The loopback interface delivers this many bytes within the write.
        socket2::SockRef::from(&stream)
            .set_linger(Some(Duration::ZERO))
            .unwrap();
        drop(stream);
        std::thread::sleep(Duration::from_millis(100));
        guards
            .clone()
            .for_each(|guard| send_signal(guard.pid, Signal::CONT));
        let (request, is_reset) = requests.recv_timeout(TIMEOUT).unwrap();
        assert_eq!((request.len(), is_reset), (length, true));
        assert!(request == PAYLOAD[..length]);
    }
}

/// Counts the requests of one byte that it receives, and answers each.
fn start_counting_server() -> (SocketAddr, Arc<AtomicUsize>) {
    let count = Arc::new(AtomicUsize::new(0));
    let server_count = count.clone();
    let address = start_tcp_server(move |mut stream| {
        let mut request = [0];
        while stream.read_exact(&mut request).is_ok() {
            server_count.fetch_add(1, Ordering::Relaxed);
            let _ = stream.write_all(&request);
        }
    });
    (address, count)
}

#[test]
fn streams_stay_with_their_instance_and_are_reset_once_only_another_one_runs() {
    let ((testnet, second_host, visitor), key) = (start_network(), ServiceKey::generate());
    let name = key.get_name();
    let [(first_address, first_count), (second_address, second_count)] =
        [(); 2].map(|()| start_counting_server());
    let get_counts = || [&first_count, &second_count].map(|count| count.load(Ordering::Relaxed));
    // The first host is a process, so that it can end without resetting anything.
    let host = &testnet.manifest.clients[0];
    let copy_key = || ServiceKey::from_expanded_bytes(key.as_expanded_bytes());
    ServiceKey::load_or_store(
        &host.config.with_file_name("data"),
        &"first".parse().unwrap(),
        copy_key,
    )
    .unwrap();
    let entry = format!(r#"name = "first", ports = {{ {PORT} = "{first_address}" }}"#);
    reload_config(
        host,
        &format!(r#"services = [{{ {entry}, authorized_clients = ["*"] }}]"#),
        0,
    );
    wait_until("the first host has published the service", || {
        (testnet.fetch_client_status().services.iter()).any(|service| service.is_published)
    });
    let mut stream = visitor.connect(name).unwrap();
    visitor.assert_echoes(&mut stream, b"a");

    let _second_service = second_host.publish(&key, second_address, None);
    let mut other_stream = visitor
        .connect_with(name, PORT, &create_isolated_options())
        .unwrap();
    visitor.assert_echoes(&mut other_stream, b"b");
    visitor.assert_echoes(&mut stream, b"c");
    assert_eq!(get_counts().iter().sum::<usize>(), 3);
    let counts = get_counts();

    kill_node(host);
    visitor.run(stream.write_all(b"d")).unwrap();
    assert_eq!(
        visitor.wait_for_reset(&mut stream),
        StreamError::ServiceRestarted
    );
    assert_eq!(get_counts(), counts);
    visitor.assert_echoes(&mut visitor.connect(name).unwrap(), b"e");
    assert_eq!(get_counts(), [counts[0], counts[1] + 1]);
}

#[test]
fn restarted_service_keeps_its_vanguards_and_gateways_and_replaces_its_descriptor() {
    let ((testnet, host, visitor), key) = (start_network(), ServiceKey::generate());
    let address = start_echo_server();
    let service = host.publish(&key, address, None);
    visitor.assert_echoes(&mut visitor.connect(key.get_name()).unwrap(), b"message");
    host.kill(service);
    let read_choices =
        || std::fs::read_to_string(testnet.directory.path().join("host/vanguards.json")).unwrap();
    let choices = read_choices();
    assert_contains(&choices, &key.get_name().to_string());

    let host = Node::start(&testnet, "host");
    let service = host.publish(&key, address, None);
    visitor.assert_echoes(&mut visitor.connect(key.get_name()).unwrap(), b"message");
    host.kill(service);
    assert_eq!(read_choices(), choices);
}

/// The stores of this network are its guards. The gateways keep running, so the service has no reason to upload again.
#[test]
fn service_is_found_after_all_of_its_stores_have_restarted() {
    let ((testnet, host, visitor), key) = (start_network(), ServiceKey::generate());
    let _service = host.publish(&key, start_echo_server(), None);
    let guards = testnet
        .manifest
        .relays
        .iter()
        .filter(|relay| relay.name.contains("guard"));
    let _relays = Vec::from_iter(guards.map(|relay| {
        let path = relay.config.with_file_name("data/service-descriptors.bin");
        wait_until("the store has saved the descriptor", || path.exists());
        kill_node(relay);
        start_under(&[], "relay", relay)
    }));
    wait_until("the visitor reaches the service", || {
        let result = visitor.connect(key.get_name());
        assert_ne!(result.as_ref().err(), Some(&StreamError::ServiceNotFound));
        result.is_ok()
    });
}

#[test]
fn many_joins_stay_within_the_limit_and_disturb_no_stream_or_other_service() {
    const MAX_CIRCUIT_COUNT: usize = 2 * 64;

    let (testnet, host, visitor) = start_network();
    let (keys, address) = (
        [(); 2].map(|()| ServiceKey::generate()),
        start_echo_server(),
    );
    let [busy, _quiet] = keys.each_ref().map(|key| host.publish(key, address, None));
    let mut established = visitor.connect(busy.get_name()).unwrap();
    let crowd = Node::start(&testnet, "crowd");
    let (hostname, mut peak_count) = (busy.get_name().to_string(), 0);
    crowd.run(async {
        let mut requests = tokio::task::JoinSet::new();
        for _ in 0..MAX_CIRCUIT_COUNT + 32 {
            let (client, hostname) = (crowd.client.clone(), hostname.clone());
            requests.spawn(async move {
                client
                    .connect(&hostname, PORT, &create_isolated_options())
                    .await
                    .map(drop)
            });
            sleep(Duration::from_millis(10)).await;
        }
        while let Some(result) = requests.join_next().await {
            result.unwrap().unwrap();
            peak_count = peak_count.max(busy.get_status().circuit_count);
        }
    });
    assert!(
        (MAX_CIRCUIT_COUNT / 2..=MAX_CIRCUIT_COUNT).contains(&peak_count),
        "{peak_count} circuits"
    );
    // That count omits the circuits in the reserve for moves, which must close without a stream.
    wait_until("the host has closed the circuits beyond the limit", || {
        const LISTENER_AND_SPARE_COUNT: usize = 2 * 32 + 8;

        let admitted_count = busy.get_status().circuit_count;
        let total_count = host.client.get_status().data_path.circuit_count as usize;
        admitted_count >= MAX_CIRCUIT_COUNT / 2
            && total_count <= admitted_count + LISTENER_AND_SPARE_COUNT
    });
    visitor.assert_echoes(&mut established, b"message");
    visitor.assert_echoes(
        &mut visitor.connect(keys[1].get_name()).unwrap(),
        b"message",
    );
    let options = StreamOptions::default();
    let exit_stream = host.run(host.client.connect("127.0.0.1", address.port(), &options));
    host.assert_echoes(&mut exit_stream.unwrap(), b"message");
}
