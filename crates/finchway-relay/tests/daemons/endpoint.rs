//! An endpoint serves only its clients, and its streams outlive the exit.

use std::{sync::Arc, time::Duration};

use finchway_directory::{ExitPolicy, RelayRecord};
use finchway_protocol::{
    frame::{CircuitId, CircuitPurpose, CreateRequest, Frame},
    handshake::{AUTHENTICATION_CONTEXT, Initiator, OnionPublicKey},
    identity::IdentityKey,
    message::{ControlMessage, HopAddress, Target},
    reason::{ExtendFailure, RefusalReason, ResetReason},
};
use finchway_relay::{AuthorizedClients, DEFAULT_SHUTDOWN_TIMEOUT, Endpoint, EndpointSettings};
use finchway_storage::DataDirectory;
use finchway_transport::{
    Circuit, DataPathSettings, StreamEvent,
    frame_stream::FrameStream,
    listener::bind_listener,
    tcp_socket::connect_node,
    tls::{Connector, Service, TlsStream},
};
use futures_util::future::{join_all, select_all};
use prometheus_client::registry::Registry;
use tokio::{
    io::copy_bidirectional,
    net::{TcpSocket, TcpStream},
    time::{sleep, timeout},
};

use crate::support::{
    LOOPBACK, Network, TestStream, check_move_to_standby, create_settings_without_extensions,
    extend_circuit, get_failure, reserve_address, run_with_timeout,
    start_network_without_readmission, wait_until,
};

struct Fixture {
    network: Network,
    endpoint: Endpoint,
    settings: EndpointSettings,
    /// The endpoint's address and keys.
    record: RelayRecord,
    client_key: IdentityKey,
}

impl Fixture {
    async fn start() -> Self {
        Self::start_with(true, Default::default()).await
    }

    async fn start_public() -> Self {
        let mut fixture = Self::start_with(false, Default::default()).await;
        fixture.settings.authorized_clients = AuthorizedClients::Everyone;
        fixture.endpoint.reload(fixture.settings.clone()).unwrap();
        fixture
    }

    async fn start_with(testing_network: bool, data_path: DataPathSettings) -> Self {
        Self::start_in(Network::start().await, testing_network, data_path).await
    }

    async fn start_without_readmission() -> Self {
        let network = start_network_without_readmission().await;
        Self::start_in(network, true, Default::default()).await
    }

    async fn start_in(
        network: Network,
        testing_network: bool,
        data_path: DataPathSettings,
    ) -> Self {
        let client_key = IdentityKey::generate();
        let data_directory =
            DataDirectory::open(network.directory.path().join("endpoint")).unwrap();
        let identity = data_directory
            .load_or_create_identity_key()
            .unwrap()
            .get_identity();
        let (_reservation, address) = reserve_address();
        let settings = EndpointSettings {
            listen: vec![address],
            forward: network.echo_address,
            authorized_clients: AuthorizedClients::Listed([client_key.get_identity()].into()),
            max_circuits: None,
            resume_timeout: None,
            shutdown_timeout: DEFAULT_SHUTDOWN_TIMEOUT,
            testing_network,
            data_path,
        };
        let record = RelayRecord {
            identity,
            addresses: vec![address],
            onion_key: OnionPublicKey::from_identity(&identity).unwrap(),
            ..(*network.relays[2].get_record()).clone()
        };
        let registry = &mut Registry::default();
        let endpoint = Endpoint::start(settings.clone(), Arc::new(data_directory), registry)
            .await
            .unwrap();
        Self {
            network,
            endpoint,
            settings,
            record,
            client_key,
        }
    }

    /// Makes exits reach the endpoint through a TCP proxy, which hides their source ports.
    fn add_proxy(mut self) -> Self {
        let listener = bind_listener(LOOPBACK).unwrap();
        self.record.addresses = vec![listener.local_addr().unwrap()];
        let address = self.settings.listen[0];
        tokio::spawn(async move {
            while let Ok((mut incoming, _)) = listener.accept().await {
                tokio::spawn(async move {
                    let mut outgoing = TcpStream::connect(address).await?;
                    copy_bidirectional(&mut incoming, &mut outgoing).await
                });
            }
        });
        self
    }

    /// Returns a circuit to the endpoint, and the unsent message that authenticates `key` on it.
    async fn build_circuit(&self, key: &IdentityKey) -> (Circuit, ControlMessage) {
        let mut circuit = self.network.build_circuit(3).await;
        let transcript_hash = extend_circuit(&mut circuit, &self.record).await.unwrap();
        let signature = key.sign_message(AUTHENTICATION_CONTEXT, &transcript_hash);
        (
            circuit,
            ControlMessage::Authenticate {
                identity: key.get_identity(),
                signature,
            },
        )
    }

    async fn build_authenticated_circuit(&self, key: &IdentityKey) -> Circuit {
        let (circuit, message) = self.build_circuit(key).await;
        circuit.send_message(message);
        circuit
    }

    async fn open_stream(&self, circuit: &Circuit) -> Result<TestStream, ResetReason> {
        self.network
            .client
            .open_stream_to_host(circuit, "service.finch", 22)
            .await
    }
}

#[tokio::test]
async fn only_authorized_clients_open_streams() {
    let fixture = Fixture::start().await;
    let (anonymous, proof) = fixture.build_circuit(&fixture.client_key).await;
    let stranger = fixture
        .build_authenticated_circuit(&IdentityKey::generate())
        .await;
    for circuit in [&anonymous, &stranger] {
        assert_eq!(
            fixture.open_stream(circuit).await.err(),
            Some(ResetReason::NotPermitted)
        );
    }
    let (replayer, _) = fixture.build_circuit(&fixture.client_key).await;
    replayer.send_message(proof);
    assert_eq!(
        fixture.open_stream(&replayer).await.err(),
        Some(ResetReason::ConnectionReset)
    );
    assert_eq!(
        run_with_timeout(replayer.wait_closed()).await.position,
        Some(3)
    );

    let settings = EndpointSettings {
        authorized_clients: AuthorizedClients::Everyone,
        ..fixture.settings.clone()
    };
    fixture.endpoint.reload(settings).unwrap();
    fixture
        .open_stream(&anonymous)
        .await
        .unwrap()
        .check_echo(5000)
        .await;
}

#[tokio::test]
async fn a_request_that_is_pending_at_its_revocation_is_not_permitted() {
    let fixture = Fixture::start().await;
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(0).unwrap();
    let mut settings = EndpointSettings {
        forward: listener.local_addr().unwrap(),
        ..fixture.settings.clone()
    };
    // Fills the backlog, so that the service ignores further handshakes.
    let _queued = TcpStream::connect(settings.forward).await.unwrap();
    fixture.endpoint.reload(settings.clone()).unwrap();
    let circuit = fixture
        .build_authenticated_circuit(&fixture.client_key)
        .await;
    let revoke_client = async {
        wait_until(|| fixture.endpoint.get_status().data_path.stream_count == 1).await;
        sleep(Duration::from_millis(200)).await;
        let other_client = IdentityKey::generate().get_identity();
        settings.authorized_clients = AuthorizedClients::Listed([other_client].into());
        fixture.endpoint.reload(settings).unwrap();
    };
    let (result, ()) = tokio::join!(fixture.open_stream(&circuit), revoke_client);
    assert_eq!(result.err(), Some(ResetReason::NotPermitted));
}

#[tokio::test]
async fn a_stream_survives_a_crash_of_the_exit() {
    let mut fixture = Fixture::start().await;
    let circuit = fixture
        .build_authenticated_circuit(&fixture.client_key)
        .await;
    let mut stream = fixture.open_stream(&circuit).await.unwrap();
    stream.check_echo(100_000).await;

    let exit = &mut fixture.network.relays[2];
    exit.stop_daemon().await;
    run_with_timeout(circuit.wait_closed()).await;
    exit.start_daemon().await;
    wait_until(|| exit.get_status().publisher.directory.relay_count == 3).await;
    let circuit = fixture
        .build_authenticated_circuit(&fixture.client_key)
        .await;
    stream.attach_to(&circuit).await.unwrap();
    stream.check_echo(100_000).await;
}

#[tokio::test]
async fn the_exit_checks_the_address_and_identity_of_an_endpoint() {
    let mut fixture = Fixture::start().await;
    let mut circuit = fixture.network.build_circuit(3).await;
    let (_reservation, closed_address) = reserve_address();
    let (identity, port) = (fixture.record.identity, fixture.record.addresses[0].port());
    let create_name = |host: &str| HopAddress::Name {
        host: host.into(),
        port,
    };
    let (onion_key, purpose) = (fixture.record.onion_key, CircuitPurpose::Normal);
    for (address, identity, expected) in [
        (closed_address.into(), identity, ExtendFailure::NotListening),
        (
            create_name("localhost"),
            fixture.client_key.get_identity(),
            ExtendFailure::WrongIdentity,
        ),
        (
            create_name("missing.invalid"),
            identity,
            ExtendFailure::HostNotFound,
        ),
    ] {
        let result = circuit
            .extend_to(address, identity, &onion_key, purpose)
            .await;
        assert_eq!(get_failure(result), expected);
    }
    let mut named_circuit = fixture.network.build_circuit(3).await;
    named_circuit
        .extend_to(create_name("localhost"), identity, &onion_key, purpose)
        .await
        .unwrap();

    fixture.network.relays[2].reload_with(|settings| settings.exit_policy = ExitPolicy::default());
    let result = extend_circuit(&mut circuit, &fixture.record).await;
    assert_eq!(get_failure(result), ExtendFailure::NotPermitted);
}

#[tokio::test]
async fn a_removed_client_loses_its_attached_and_detached_streams() {
    let (fixture, other_key) = (Fixture::start().await, IdentityKey::generate());
    let authorize_keys = |keys: &[&IdentityKey]| {
        let authorized_clients =
            AuthorizedClients::Listed(keys.iter().map(|key| key.get_identity()).collect());
        fixture
            .endpoint
            .reload(EndpointSettings {
                authorized_clients,
                ..fixture.settings.clone()
            })
            .unwrap();
    };
    let open_stream = async |key| {
        let circuit = fixture.build_authenticated_circuit(key).await;
        let mut stream = fixture.open_stream(&circuit).await.unwrap();
        stream.check_echo(100).await;
        (circuit, stream)
    };
    authorize_keys(&[&fixture.client_key, &other_key]);
    let (_circuit, mut attached_stream) = open_stream(&fixture.client_key).await;
    let (lost_circuit, mut detached_stream) = open_stream(&fixture.client_key).await;
    let (_circuit, mut other_stream) = open_stream(&other_key).await;
    lost_circuit.close();

    authorize_keys(&[&other_key]);
    let (anonymous_circuit, _) = fixture.build_circuit(&fixture.client_key).await;
    detached_stream
        .attach_to(&anonymous_circuit)
        .await
        .unwrap_err();
    let event = run_with_timeout(attached_stream.handle.receive_event()).await;
    assert_eq!(
        event,
        StreamEvent::Closed(Err(ResetReason::ConnectionReset))
    );
    other_stream.check_echo(100).await;
}

#[tokio::test]
async fn a_detached_stream_is_kept_for_resume_timeout() {
    let fixture = Fixture::start().await;
    assert_eq!(
        fixture.settings.get_resume_timeout(),
        Duration::from_hours(24)
    );
    let resume_timeout = Some(Duration::from_secs(1));
    fixture
        .endpoint
        .reload(EndpointSettings {
            resume_timeout,
            ..fixture.settings.clone()
        })
        .unwrap();
    let circuit = fixture
        .build_authenticated_circuit(&fixture.client_key)
        .await;
    let _stream = fixture.open_stream(&circuit).await.unwrap();
    let get_stream_count = || fixture.endpoint.get_status().data_path.stream_count;
    wait_until(|| get_stream_count() == 1).await;
    circuit.close();
    wait_until(|| get_stream_count() == 0).await;
}

#[tokio::test]
async fn a_stranger_leaves_circuits_for_authorized_clients() {
    let fixture = Fixture::start().await;
    let settings = EndpointSettings {
        max_circuits: Some(20),
        ..fixture.settings.clone()
    };
    fixture.endpoint.reload(settings).unwrap();
    let record = &fixture.record;
    let connect = async || {
        let connector = Connector::new(None);
        let socket = connect_node(record.addresses[0], Some([127, 0, 0, 9].into()))
            .await
            .unwrap();
        let stream = connector
            .connect_over(socket, record.identity, Service::Link)
            .await;
        FrameStream::new(stream.unwrap())
    };
    let (mut link, mut circuit_ids) = (connect().await, (1..).step_by(2).map(CircuitId));
    let (_, handshake) = Initiator::start(&record.identity, &record.onion_key, 3).unwrap();
    for purpose in [CircuitPurpose::Normal, CircuitPurpose::Resume] {
        loop {
            link.queue_frame(&Frame::Create {
                circuit_id: circuit_ids.next().unwrap(),
                request: CreateRequest {
                    position: 3,
                    purpose,
                    handshake: handshake.clone(),
                },
            });
            let find_answer = link.find_frame(|frame| match frame {
                Frame::Created { .. } => Some(false),
                Frame::Refused { reason, .. } => Some(reason != RefusalReason::EventLoopLag),
                _ => None,
            });
            let is_full = run_with_timeout(find_answer).await.unwrap();
            if is_full {
                break;
            }
        }
    }
    let circuit = fixture
        .build_authenticated_circuit(&fixture.client_key)
        .await;
    fixture
        .open_stream(&circuit)
        .await
        .unwrap()
        .check_echo(100)
        .await;
}

#[tokio::test]
async fn a_stream_resumes_through_a_full_exit_within_its_reserve() {
    let mut fixture = Fixture::start_without_readmission().await;
    let lost_circuit = fixture
        .build_authenticated_circuit(&fixture.client_key)
        .await;
    let mut stream = fixture.open_stream(&lost_circuit).await.unwrap();
    let _idle_circuits = [
        fixture.network.build_circuit(3).await,
        fixture.network.build_circuit(3).await,
    ];
    wait_until(|| {
        fixture.network.relays[2]
            .get_status()
            .data_path
            .circuit_count
            == 3
    })
    .await;
    lost_circuit.close();
    let exit = &mut fixture.network.relays[2];
    exit.reload_with(|settings| settings.max_circuits = Some(2));
    wait_until(|| exit.get_status().data_path.circuit_count == 2).await;

    let mut circuit = fixture.network.build_resume_circuit().await;
    extend_circuit(&mut circuit, &fixture.record).await.unwrap();
    stream.attach_to(&circuit).await.unwrap();
    stream.check_echo(100).await;
    let mut excess_circuit = fixture.network.build_resume_circuit().await;
    extend_circuit(&mut excess_circuit, &fixture.record)
        .await
        .unwrap_err();
}

#[tokio::test]
async fn a_standby_to_an_endpoint_activates_at_a_full_exit_without_streams() {
    let mut fixture = Fixture::start_without_readmission().await;
    let (network, purpose) = (&fixture.network, CircuitPurpose::Standby);
    let _idle_circuits = [
        network.build_circuit(3).await,
        network.build_circuit(3).await,
    ];
    let (mut standby, exit) = (
        network.build_circuit(2).await,
        network.relays[2].get_record(),
    );
    let extend = standby.extend_to(exit.addresses[0], exit.identity, &exit.onion_key, purpose);
    extend.await.unwrap();
    let transcript_hash = extend_circuit(&mut standby, &fixture.record).await.unwrap();
    standby.send_message(ControlMessage::Authenticate {
        identity: fixture.client_key.get_identity(),
        signature: fixture
            .client_key
            .sign_message(AUTHENTICATION_CONTEXT, &transcript_hash),
    });
    fixture.network.relays[2].reload_with(|settings| settings.max_circuits = Some(2));
    let mut stream = fixture.open_stream(&standby).await.unwrap();
    stream.check_echo(100_000).await;
}

#[tokio::test]
async fn silent_connections_from_an_exits_address_do_not_block_its_link() {
    let fixture = Fixture::start_with(false, Default::default()).await;
    let mut silent_sockets = Vec::new();
    for _ in 0..140 {
        silent_sockets.push(
            connect_node(fixture.settings.listen[0], None)
                .await
                .unwrap(),
        );
    }
    let circuit = fixture
        .build_authenticated_circuit(&fixture.client_key)
        .await;
    fixture
        .open_stream(&circuit)
        .await
        .unwrap()
        .check_echo(5000)
        .await;
}

#[tokio::test]
async fn idle_tls_connections_from_an_exits_address_do_not_block_its_link() {
    let fixture = Fixture::start_with(false, Default::default()).await;
    let (address, connector) = (fixture.settings.listen[0], Connector::new(None));
    let identity = fixture.record.identity;
    let mut idle_connections = Vec::new();
    for _ in 0..140 {
        idle_connections.extend(connector.connect(address, identity, Service::Link).await);
    }
    let exit_connector = Connector::new(Some(&IdentityKey::generate()));
    let result = exit_connector
        .connect(address, identity, Service::Link)
        .await;
    assert!(result.is_ok(), "the exit's address is locked out");
}

#[tokio::test]
async fn streams_that_act_as_links_do_not_block_their_exits_link() {
    let fixture = Fixture::start_public().await.add_proxy();
    let (network, record) = (&fixture.network, &fixture.record);
    let (stream_circuit, mut other_stream) = network.open_echo_stream().await;
    let open_stream = || {
        network
            .client
            .open_stream(&stream_circuit, record.addresses[0])
    };
    let mut links = Vec::new();
    for _ in 0..128 {
        let stream = open_stream().await.unwrap();
        links.push((
            stream.handle,
            request_circuit(stream.application, record).await,
        ));
    }

    run_with_timeout(async {
        loop {
            let mut circuit = network.build_circuit(3).await;
            let result = extend_circuit(&mut circuit, record).await;
            if result.is_ok() {
                break;
            }
            assert_eq!(
                get_failure(result),
                ExtendFailure::Refused(RefusalReason::ConnectionRate)
            );
        }
    })
    .await;
    // The exit resets a new link too, as soon as it recognizes that.
    let TestStream {
        mut handle,
        application,
    } = open_stream().await.unwrap();
    let identity = record.identity;
    let _link = tokio::spawn(async move {
        (Connector::new(None).connect_over(application, identity, Service::Link)).await
    });
    run_with_timeout(async {
        while handle.receive_event().await != StreamEvent::Closed(Err(ResetReason::ConnectionReset))
        {
        }
    })
    .await;
    other_stream.check_echo(5000).await;
}

#[tokio::test]
async fn links_of_another_process_at_an_exits_address_do_not_block_its_link() {
    assert_extends_beside_other_links(Fixture::start_public().await).await;
}

#[tokio::test]
async fn low_source_ports_have_a_limit_of_their_own() {
    let fixture = Fixture::start_public().await;
    let (address, identity) = (fixture.settings.listen[0], fixture.record.identity);
    let mut low_ports = 20_000..30_000;
    let mut connect_from_low_port = async || {
        let socket = TcpSocket::new_v4().unwrap();
        let bind_port = |port| socket.bind(([127, 0, 0, 1], port).into()).ok();
        low_ports.find_map(bind_port).unwrap();
        socket.connect(address).await.unwrap()
    };
    let get_connection_count = || fixture.endpoint.get_status().admission.descriptor_count;
    let mut links = Vec::new();
    // A new link evicts the previous one if that has only just created its circuit.
    let message = loop {
        assert!(get_connection_count() <= 128 + 16);
        let socket = connect_from_low_port().await;
        match Connector::new(None)
            .connect_over(socket, identity, Service::Link)
            .await
        {
            Ok(stream) => links.push(request_circuit_over(stream, &fixture.record).await),
            Err(error) => break error.to_string(),
        }
    };
    assert_eq!(get_connection_count(), 128 + 16);
    assert!(message.contains("peer_share"), "{message}");
}

#[tokio::test]
async fn unauthorized_links_at_an_exits_address_do_not_block_its_link() {
    assert_extends_beside_other_links(
        Fixture::start_with(false, Default::default())
            .await
            .add_proxy(),
    )
    .await;
}

#[tokio::test]
async fn link_of_a_stream_that_has_resumed_at_a_full_endpoint_is_not_evicted() {
    let mut fixture = Fixture::start_with(false, Default::default()).await;
    let lost_circuit = fixture
        .build_authenticated_circuit(&fixture.client_key)
        .await;
    let mut stream = fixture.open_stream(&lost_circuit).await.unwrap();
    let exit = &mut fixture.network.relays[2];
    exit.stop_daemon().await;
    run_with_timeout(lost_circuit.wait_closed()).await;
    exit.start_daemon().await;
    wait_until(|| exit.get_status().publisher.directory.relay_count == 3).await;
    fixture.settings.max_circuits = Some(0);
    fixture.endpoint.reload(fixture.settings.clone()).unwrap();
    let (mut circuit, record) = (fixture.network.build_circuit(3).await, &fixture.record);
    let (address, purpose) = (record.addresses[0], CircuitPurpose::Resume);
    let extend = circuit.extend_to(address, record.identity, &record.onion_key, purpose);
    extend.await.unwrap();
    stream.attach_to(&circuit).await.unwrap();

    let (connector, mut idle_connections) = (Connector::new(None), Vec::new());
    for _ in 0..140 {
        idle_connections.extend(
            connector
                .connect(address, record.identity, Service::Link)
                .await,
        );
    }
    assert!(circuit.get_teardown().is_none(), "the link was evicted");
    stream.check_echo(5000).await;
}

async fn assert_extends_beside_other_links(fixture: Fixture) {
    let mut links = Vec::new();
    for _ in 0..128 {
        let socket = connect_node(fixture.settings.listen[0], None)
            .await
            .unwrap();
        links.push(request_circuit(socket, &fixture.record).await);
    }
    let mut circuit = fixture.network.build_circuit(3).await;
    let result = extend_circuit(&mut circuit, &fixture.record).await;
    result.expect("the exit's address is locked out");
}

/// Creates a circuit and closes it. A link without circuits needs no heartbeats.
async fn request_circuit(socket: TcpStream, endpoint: &RelayRecord) -> FrameStream {
    let connector = Connector::new(None);
    let tls = connector.connect_over(socket, endpoint.identity, Service::Link);
    request_circuit_over(tls.await.unwrap(), endpoint).await
}

async fn request_circuit_over(stream: TlsStream, endpoint: &RelayRecord) -> FrameStream {
    let mut link = FrameStream::new(stream);
    let (_, handshake) = Initiator::start(&endpoint.identity, &endpoint.onion_key, 3).unwrap();
    link.queue_frame(&Frame::Create {
        circuit_id: CircuitId(1),
        request: CreateRequest {
            position: 3,
            purpose: CircuitPurpose::Normal,
            handshake,
        },
    });
    let find_reply = link.find_frame(|frame| matches!(frame, Frame::Created { .. }).then_some(()));
    run_with_timeout(find_reply).await.unwrap();
    link.queue_frame(&Frame::Destroy {
        circuit_id: CircuitId(1),
        report: Default::default(),
    });
    link.flush_frames().await.unwrap();
    link
}

/// Both steps must end before the connects time out, after 20 s.
#[tokio::test]
async fn later_requests_of_a_burst_take_no_memory_from_the_first() {
    let fixture = Fixture::start().await;
    let mut settings = fixture.settings.clone();
    settings.data_path.max_queue_memory = 1 << 20;
    fixture.endpoint.reload(settings).unwrap();
    let circuit = fixture
        .build_authenticated_circuit(&fixture.client_key)
        .await;
    let create_stream =
        |_| (fixture.network.client).create_stream(Target::new("service.finch", 22));
    let mut streams = join_all((0..120).map(create_stream)).await;
    for stream in &mut streams {
        stream.handle.attach_to(&circuit);
    }
    // The endpoint's control plane runs on this thread, so the requests wait for it together.
    std::thread::sleep(Duration::from_millis(500));
    let results = join_all(streams.iter_mut().map(TestStream::receive_answer)).await;
    assert_eq!(results[0], Ok(()));
    assert!(results.iter().any(Result::is_err));
}

#[tokio::test]
async fn slow_connects_make_no_request_wait_and_end_with_their_streams() {
    let fixture = Fixture::start().await;
    let (socket, forward) = reserve_address();
    // A full accept queue drops SYNs.
    let _server = (
        socket.listen(0).unwrap(),
        TcpStream::connect(forward).await.unwrap(),
    );
    let mut settings = EndpointSettings {
        forward,
        ..fixture.settings.clone()
    };
    // Allows about 80 descriptors.
    settings.data_path.max_queue_memory = 1 << 20;
    fixture.endpoint.reload(settings).unwrap();
    let circuit = fixture
        .build_authenticated_circuit(&fixture.client_key)
        .await;
    let get_descriptor_count = || fixture.endpoint.get_status().admission.descriptor_count;
    let idle_count = get_descriptor_count();
    let repeat_request = || async {
        loop {
            match fixture.open_stream(&circuit).await.err() {
                Some(ResetReason::Busy) => sleep(Duration::from_millis(100)).await,
                reason => break reason,
            }
        }
    };
    let requests = select_all((0..60).map(|_| Box::pin(repeat_request())));
    let step_timeout = Duration::from_secs(9);
    let (reason, _, requests) = timeout(step_timeout, requests)
        .await
        .expect("the endpoint stays busy");
    assert_eq!(reason, Some(ResetReason::Overloaded));
    let status = fixture.endpoint.get_status();
    assert!(
        status.admission.descriptor_count > idle_count,
        "idle_count={idle_count}, {status:?}"
    );
    drop(requests);
    let release = wait_until(|| get_descriptor_count() == idle_count);
    timeout(step_timeout, release)
        .await
        .expect("reset streams keep their descriptors");
}

#[tokio::test]
async fn an_endpoint_without_extensions_carries_and_moves_a_stream() {
    let fixture = Fixture::start_with(true, create_settings_without_extensions()).await;
    let build_circuit = || fixture.build_authenticated_circuit(&fixture.client_key);
    check_move_to_standby(
        &fixture.network,
        build_circuit().await,
        build_circuit().await,
    )
    .await;
}
