//! `finchway-client` within the test's own process, against real relays.

use std::{
    io::{ErrorKind, Read, Write},
    net::{IpAddr, Ipv4Addr, TcpListener, TcpStream},
    sync::Arc,
    time::Duration,
};

use finchway_client::{
    ClientCore, ClientError, ClientEvent, ClientSettings, DataStream, EndpointAddress, FailureKind,
    IsolationToken, NameAccess, ServiceKey, ServiceOptions, StreamError, StreamFailure,
    StreamOptions,
};
use finchway_directory::{AuthorityAddress, DirectorySettings};
use finchway_protocol::message::HopAddress;
use finchway_storage::DataDirectory;
use socket2::SockRef;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::broadcast::Receiver,
    time::{sleep, timeout},
};

use crate::support::*;

/// Returns the settings of a client of `testnet`, whose endpoints are private.
pub fn create_client_settings(testnet: &Testnet) -> ClientSettings {
    let authorities = testnet
        .manifest
        .authorities
        .iter()
        .map(|entry| AuthorityAddress {
            address: entry.address.unwrap(),
            identity: entry.identity,
        });
    let endpoints = testnet
        .manifest
        .endpoints
        .iter()
        .map(|entry| EndpointAddress {
            hostname: entry.hostname.clone().unwrap(),
            address: HopAddress::Socket(entry.address.unwrap()),
            identity: entry.identity,
            allow_any_program: false,
        });
    ClientSettings {
        directory: DirectorySettings::new(authorities.collect(), true),
        fallback_caches: Vec::new(),
        paths: Default::default(),
        endpoints: endpoints.collect(),
        data_path: Default::default(),
    }
}

fn run_with_client(testnet: &Testnet, test: impl AsyncFnOnce(&ClientCore)) {
    let settings = create_client_settings(testnet);
    let data_directory = DataDirectory::open(testnet.directory.path().join("library")).unwrap();
    let run_test = async {
        let client = ClientCore::start(&settings, Arc::new(data_directory)).unwrap();
        client.wait_until_ready().await;
        test(&client).await;
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime
        .block_on(async { timeout(TIMEOUT, run_test).await })
        .unwrap();
}

async fn connect_loopback(client: &ClientCore, port: u16) -> DataStream {
    let options = StreamOptions::default();
    client.connect("127.0.0.1", port, &options).await.unwrap()
}

async fn receive_stream_event(events: &mut Receiver<ClientEvent>) -> ClientEvent {
    loop {
        match events.recv().await.unwrap() {
            ClientEvent::ReadinessChanged { .. } => {}
            event => return event,
        }
    }
}

fn list_stream_counts(client: &ClientCore) -> Vec<usize> {
    let circuits = client.get_status().circuits.into_iter();
    let counts = circuits.map(|circuit| circuit.stream_count);
    counts.filter(|&count| count > 0).collect()
}

#[test]
fn stream_survives_the_loss_of_its_middle_and_reports_each_step() {
    let (port, testnet) = (start_echo_server().port(), Testnet::start(&["--relays=6"]));
    run_with_client(&testnet, async |client| {
        let mut events = client.subscribe();
        let mut stream = connect_loopback(client, port).await;
        let circuits = client.get_status().circuits;
        let circuit = circuits
            .iter()
            .find(|circuit| circuit.stream_count == 1)
            .unwrap();
        let middle = testnet
            .list_nodes()
            .find(|node| node.identity == circuit.path[1].identity);
        kill_node(middle.unwrap());

        let (mut reader, mut writer) = tokio::io::split(&mut stream);
        let mut received = Vec::new();
        let upload = async {
            writer.write_all(&PAYLOAD).await?;
            writer.shutdown().await
        };
        tokio::try_join!(upload, reader.read_to_end(&mut received)).unwrap();
        assert_is_payload(&received);
        stream.wait_for_result().await.unwrap();

        let mut history = Vec::new();
        while !matches!(history.last(), Some(ClientEvent::StreamEnded { .. })) {
            history.push(receive_stream_event(&mut events).await);
        }
        history.dedup();
        let (id, host) = (0, "127.0.0.1".into());
        let expected = [
            ClientEvent::StreamRequested { id, host, port },
            ClientEvent::StreamOpened { id },
            ClientEvent::StreamMoved { id },
            ClientEvent::StreamEnded { id, result: Ok(()) },
        ];
        assert_eq!(history, expected);
    });
}

#[test]
fn failures_are_typed_and_a_reset_follows_its_data() {
    let ((server, connections), closed_port) =
        (start_accepting_server(), ReservedPort::reserve().unwrap());
    run_with_client(&Testnet::start_with_endpoint(server), async |client| {
        let closed_port = closed_port.address.port();
        for (host, port, name_access, expected) in [
            (
                "127.0.0.1",
                closed_port,
                NameAccess::Public,
                FailureKind::ConnectionRefused,
            ),
            ("a.test", 0, NameAccess::Public, FailureKind::NotPermitted),
            (
                "A.Onion.",
                80,
                NameAccess::Public,
                FailureKind::HostUnreachable,
            ),
            (
                "service.finch",
                80,
                NameAccess::Public,
                FailureKind::HostUnreachable,
            ),
            // The endpoint's `authorized_clients` lacks this client.
            (
                "service.finch",
                80,
                NameAccess::Private,
                FailureKind::NotPermitted,
            ),
        ] {
            let options = StreamOptions {
                name_access,
                ..StreamOptions::default()
            };
            let failure = client.connect(host, port, &options).await.err().unwrap();
            assert_eq!(failure.get_kind(), expected, "{host}: {failure}");
        }

        let mut stream = connect_loopback(client, server.port()).await;
        let mut destination = connections.recv_timeout(TIMEOUT).unwrap();
        destination.write_all(b"part").unwrap();
        reset_after_delivery(destination);
        let mut received = Vec::new();
        let error = stream.read_to_end(&mut received).await.unwrap_err();
        assert_eq!(
            (&received[..], error.kind()),
            (&b"part"[..], ErrorKind::ConnectionReset)
        );
        let failure = stream.wait_for_result().await.unwrap_err();
        assert!(matches!(
            failure,
            StreamFailure::Stream {
                cause: StreamError::ConnectionReset,
                ..
            }
        ));

        let _stream = connect_loopback(client, server.port()).await;
        client.shut_down().await;
        let result = connections.recv_timeout(TIMEOUT).unwrap().read(&mut [0]);
        assert_eq!(result.unwrap_err().kind(), ErrorKind::ConnectionReset);
        let failure = client
            .resolve("a.test", &StreamOptions::default())
            .await
            .unwrap_err();
        assert!(matches!(
            failure,
            StreamFailure::Stream {
                cause: StreamError::ShuttingDown,
                ..
            }
        ));
    });
}

#[test]
fn only_equal_tokens_share_a_circuit() {
    let port = start_echo_server().port();
    run_with_client(&Testnet::start_minimal(), async |client| {
        let (token, mut streams) = (IsolationToken::generate(), Vec::new());
        for isolation in [token.clone(), token.derive_child(b""), token] {
            let options = StreamOptions {
                isolation,
                ..StreamOptions::default()
            };
            streams.push(client.connect("localhost", port, &options).await.unwrap());
        }
        let mut counts = list_stream_counts(client);
        counts.sort();
        assert_eq!(counts, [1, 2]);
    });
}

#[test]
fn cancelled_connect_leaves_no_stream() {
    // A listener with a full backlog drops further SYN segments.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    SockRef::from(&listener).listen(0).unwrap();
    let address = listener.local_addr().unwrap();
    let _queued_connection = TcpStream::connect(address).unwrap();
    run_with_client(&Testnet::start_minimal(), async |client| {
        let wait_for_counts = async |expected: &[usize]| {
            while list_stream_counts(client) != expected {
                sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::select! {
            _ = connect_loopback(client, address.port()) => panic!("the stream has opened"),
            () = wait_for_counts(&[1]) => {}
        }
        // Shorter than the timeout of an open, which would remove the stream too.
        timeout(Duration::from_secs(15), wait_for_counts(&[]))
            .await
            .unwrap();
    });
}

#[test]
fn exit_resolves_names_and_addresses() {
    run_with_client(&Testnet::start_minimal(), async |client| {
        let (options, loopback) = (StreamOptions::default(), IpAddr::from(Ipv4Addr::LOCALHOST));
        assert!(
            client
                .resolve("localhost", &options)
                .await
                .unwrap()
                .contains(&loopback)
        );
        assert_eq!(
            client.resolve_address(loopback, &options).await.unwrap(),
            "localhost"
        );
        let failure = client.resolve("a.invalid", &options).await.unwrap_err();
        assert!(matches!(
            failure,
            StreamFailure::Stream {
                cause: StreamError::HostNotFound,
                ..
            }
        ));
    });
}

#[test]
fn bootstrapped_clients_publish_and_reach_a_service() {
    let (server, testnet) = (start_echo_server(), Testnet::start(&["--relays=12"]));
    let (network_file, directory) = (testnet.write_network_file(), testnet.directory.path());
    let run_test = async {
        let host = ClientCore::bootstrap(&network_file, directory.join("host")).await;
        let visitor = ClientCore::bootstrap(&network_file, directory.join("visitor")).await;
        let (host, visitor) = (host.unwrap(), visitor.unwrap());
        assert!(visitor.is_ready());
        let duplicate = ClientCore::bootstrap(&network_file, directory.join("host")).await;
        assert!(matches!(duplicate, Err(ClientError::Storage(_))));

        let service = host.serve(ServiceOptions {
            key: ServiceKey::generate(),
            name: None,
            ports: [(7, server)].into(),
            authorized_clients: None,
        });
        let service = service.unwrap();
        // The service keeps its client running.
        drop(host);
        service.wait_until_published().await;
        let (name, options) = (service.get_name().to_string(), StreamOptions::default());
        let mut stream = visitor.connect(&name, 7, &options).await.unwrap();
        stream.write_u8(42).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), 42);
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    (runtime.block_on(async { timeout(TIMEOUT, run_test).await })).unwrap();
}

#[tokio::test]
async fn bootstrap_reports_a_bad_network_file_and_a_silent_authority() {
    let directory = tempfile::tempdir().unwrap();
    let [network_file, data_directory] =
        ["network.toml", "data"].map(|name| directory.path().join(name));
    let result = ClientCore::bootstrap(&network_file, &data_directory).await;
    assert!(matches!(result, Err(ClientError::Config(_))));

    let authority = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = authority.local_addr().unwrap();
    let identity = finchway_protocol::identity::IdentityKey::generate().get_identity();
    let text = format!("authorities = [{{ address = '{address}', identity = '{identity}' }}]");
    std::fs::write(&network_file, text).unwrap();
    let settings = ClientSettings::from_network_file(&network_file).unwrap();
    let result =
        ClientCore::bootstrap_with(&settings, &data_directory, Duration::from_millis(200)).await;
    let Err(ClientError::BootstrapTimeout { problem, .. }) = result else {
        panic!("expected a timeout");
    };
    assert_contains(&problem, "no directory");
}

/// A runtime of one thread polls no cancelled task between the end of one client and the next start.
#[tokio::test]
async fn data_directory_is_free_after_a_shutdown_a_drop_and_a_failed_start() {
    let testnet = Testnet::start_minimal();
    let settings = create_client_settings(&testnet);
    let path = testnet.directory.path().join("library");
    let bootstrap = |timeout| ClientCore::bootstrap_with(&settings, &path, timeout);
    let result = bootstrap(Duration::ZERO).await;
    assert!(matches!(result, Err(ClientError::BootstrapTimeout { .. })));
    drop(bootstrap(TIMEOUT).await.unwrap());

    let client = bootstrap(TIMEOUT).await.unwrap();
    let guards = client.get_status().guards;
    let _stream = connect_loopback(&client, start_echo_server().port()).await;
    client.shut_down().await;
    let successor = bootstrap(TIMEOUT).await.unwrap();
    assert_eq!(
        successor.get_status().guards[0].identity,
        guards[0].identity
    );
    drop(client);
    assert!(DataDirectory::open(&path).is_err());
}

#[test]
fn download_that_a_shutdown_truncates_is_reported_as_failed() {
    let server = start_tcp_server(|mut socket| {
        socket.read_to_end(&mut Vec::new()).unwrap();
        socket.write_all(&PAYLOAD[..100_000]).unwrap();
    });
    run_with_client(&Testnet::start_minimal(), async |client| {
        let mut events = client.subscribe();
        let mut stream = connect_loopback(client, server.port()).await;
        stream.shutdown().await.unwrap();
        // The stream leaves its circuit when the client has all data, of which 64 KiB fit its buffer.
        while !list_stream_counts(client).is_empty() {
            sleep(Duration::from_millis(20)).await;
        }
        client.shut_down().await;
        stream.read_to_end(&mut Vec::new()).await.unwrap_err();
        stream.wait_for_result().await.unwrap_err();
        loop {
            if let ClientEvent::StreamEnded { result, .. } = events.recv().await.unwrap() {
                break assert!(result.is_err());
            }
        }
    });
}
