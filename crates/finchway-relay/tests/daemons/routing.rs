//! Who may use a relay in which position, and where a circuit or stream may go from there.

use std::{
    future::pending,
    sync::Arc,
    time::{Duration, SystemTime},
};

use finchway_directory::{ExitPolicy, RelayRecord, Roles};
use finchway_protocol::{
    frame::{CircuitPurpose, CreateRequest},
    handshake::Initiator,
    identity::{Identity, IdentityKey},
    reason::{ExtendFailure, RefusalReason, ResetReason},
};
use finchway_relay::{Relay, RelaySettings};
use finchway_storage::{DataDirectory, load_or_create_identity_key};
use finchway_transport::{
    BuildError, connection_refusal::refuse_connection, monitor_connection::answer_preamble,
    pending_handshakes::wait_for_client_hello, tls::Acceptor,
};
use serde::Serialize;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
    sync::Notify,
    task::JoinSet,
    time::sleep,
};

use crate::support::{
    LOOPBACK, Network, extend_circuit, get_failure, reserve_address, run_with_timeout, wait_until,
};

#[tokio::test]
async fn a_position_needs_the_role_and_a_listed_previous_hop() {
    let network = Network::start().await;
    let unlisted_key =
        load_or_create_identity_key(&network.directory.path().join("unlisted")).unwrap();
    for (role_position, relay) in (0..).zip(&network.relays) {
        let record = relay.get_record();
        let listed_key = &network.relays[usize::from(role_position + 1) % 3].key;
        for (key, is_listed) in [
            (None, false),
            (Some(&unlisted_key), false),
            (Some(listed_key), true),
        ] {
            let link = network.client.open_link(relay, key).await;
            for position in 0..4 {
                let (_, handshake) =
                    Initiator::start(&record.identity, &record.onion_key, position).unwrap();
                let result = link
                    .request_circuit(CreateRequest {
                        position,
                        purpose: CircuitPurpose::Normal,
                        handshake,
                    })
                    .await;
                if position == role_position && (position == 0 || is_listed) {
                    result.unwrap();
                } else {
                    assert_eq!(
                        get_failure(result),
                        ExtendFailure::Refused(RefusalReason::Role)
                    );
                }
            }
        }
    }
}

#[tokio::test]
async fn a_circuit_extends_only_to_another_listed_relay_at_its_listed_address() {
    let network = Network::start().await;
    let [guard, middle, exit] = network
        .relays
        .each_ref()
        .map(|relay| (*relay.get_record()).clone());
    let unlisted = RelayRecord {
        identity: IdentityKey::generate().get_identity(),
        ..middle.clone()
    };
    let wrong_key = RelayRecord {
        onion_key: guard.onion_key,
        ..middle.clone()
    };
    let mut circuit = network.build_circuit(1).await;
    for (record, expected) in [
        (&unlisted, ExtendFailure::NotPermitted),
        (&guard, ExtendFailure::NotPermitted),
        (&exit, ExtendFailure::Refused(RefusalReason::Role)),
        (&wrong_key, ExtendFailure::Refused(RefusalReason::Handshake)),
    ] {
        assert_eq!(
            get_failure(extend_circuit(&mut circuit, record).await),
            expected
        );
    }
    let (_reservation, closed_address) = reserve_address();
    extend_circuit(
        &mut circuit,
        &RelayRecord {
            addresses: vec![closed_address],
            ..middle
        },
    )
    .await
    .unwrap();

    for _ in 0..16 {
        assert_eq!(
            get_failure(extend_circuit(&mut circuit, &unlisted).await),
            ExtendFailure::NotPermitted
        );
    }
    assert!(matches!(
        extend_circuit(&mut circuit, &exit).await,
        Err(BuildError::Closed(_))
    ));
}

#[tokio::test]
async fn two_relays_share_one_link_in_both_directions() {
    let mut network = Network::start().await;
    for relay in &mut network.relays[..2] {
        relay.reload_with(|settings| settings.roles = Roles::default());
    }
    let mut circuits = Vec::new();
    for [first, second] in [[0, 1], [1, 0]].map(|pair| pair.map(|index| &network.relays[index])) {
        let link = network.client.open_link(first, None).await;
        let builds = (0..10).map(|_| {
            let (link, first, second) = (link.clone(), first.get_record(), second.get_record());
            async move {
                let mut circuit = link
                    .build_circuit(first.identity, &first.onion_key, CircuitPurpose::Normal)
                    .await
                    .unwrap();
                extend_circuit(&mut circuit, &second).await.unwrap();
                circuit
            }
        });
        circuits.extend(builds.collect::<JoinSet<_>>().join_all().await);
    }
    for relay in &network.relays[..2] {
        wait_until(|| relay.get_status().data_path.circuit_count == 20).await;
        assert_eq!(
            relay.get_status().data_path.link_count,
            2,
            "the client's link and one more"
        );
    }
}

#[tokio::test]
async fn the_exit_reports_why_a_stream_cannot_open() {
    let mut network = Network::start().await;
    let circuit = network.build_circuit(3).await;
    let echo_port = network.echo_address.port();
    let (_reservation, closed_address) = reserve_address();
    let overlong_label = "a".repeat(64);
    for (host, port, expected) in [
        ("localhost", echo_port, None),
        ("LOCALHOST.", echo_port, None),
        ("::ffff:127.0.0.1", echo_port, None),
        (
            "localhost",
            closed_address.port(),
            Some(ResetReason::EgressRefused),
        ),
        (&overlong_label, echo_port, Some(ResetReason::HostNotFound)),
    ] {
        let result = network
            .client
            .open_stream_to_host(&circuit, host, port)
            .await;
        assert_eq!(result.err(), expected, "{host}");
    }

    network.relays[2].reload_with(|settings| settings.exit_policy = ExitPolicy::default());
    for host in ["127.0.0.1", "::ffff:127.0.0.1", "localhost"] {
        let result = network
            .client
            .open_stream_to_host(&circuit, host, echo_port)
            .await;
        assert_eq!(result.err(), Some(ResetReason::NotPermitted), "{host}");
    }
}

#[tokio::test]
async fn a_relay_does_not_adopt_a_link_through_the_forwarder_of_a_client() {
    let network = Network::start().await;
    let middle = &network.relays[1];
    let listener = TcpListener::bind(LOOPBACK).await.unwrap();
    let false_endpoint = RelayRecord {
        addresses: vec![listener.local_addr().unwrap()],
        ..(*middle.get_record()).clone()
    };
    let middle_address = middle.settings.listen[0];
    let forwarder = tokio::spawn(async move {
        let (mut socket, _) = listener.accept().await?;
        copy_bidirectional(&mut socket, &mut TcpStream::connect(middle_address).await?).await
    });
    let mut circuit = network.build_circuit(3).await;
    // An earlier link would count as a simultaneous open, which the identities decide.
    sleep(Duration::from_millis(5100)).await;
    let failure = get_failure(extend_circuit(&mut circuit, &false_endpoint).await);
    assert_eq!(failure, ExtendFailure::Refused(RefusalReason::Role));

    let (_circuit, mut stream) = network.open_echo_stream().await;
    forwarder.abort();
    stream.check_echo(5000).await;
}

#[tokio::test]
async fn streams_cannot_hold_an_exits_connections_to_an_authority() {
    let network = Network::start().await;
    let address = network.relays[2].settings.directory.authorities[0].address;
    let circuit = network.build_circuit(3).await;
    let result = network.client.open_stream(&circuit, address).await;
    assert_eq!(result.err(), Some(ResetReason::NotPermitted));
}

#[tokio::test]
async fn a_relay_whose_requested_address_refuses_is_reached_at_its_other_one() {
    assert_reached_at_other_address(AddressFault::ClosedPort).await;
}

#[tokio::test]
async fn a_relay_whose_requested_address_has_another_identity_is_reached_at_its_other_one() {
    assert_reached_at_other_address(AddressFault::OtherIdentity).await;
}

#[tokio::test]
async fn a_relay_whose_requested_address_accepts_and_stays_silent_is_reached_at_its_other_one() {
    assert_reached_at_other_address(AddressFault::SilentListener).await;
}

/// Acts as another address of the node at `address`, and so answers monitor connections itself.
async fn forward_connections(
    listener: TcpListener,
    address: std::net::SocketAddr,
    monitor_answered: Arc<Notify>,
) {
    let mut connections = JoinSet::new();
    loop {
        let (mut peer, _) = listener.accept().await.unwrap();
        let monitor_answered = monitor_answered.clone();
        connections.spawn(async move {
            if wait_for_client_hello(&peer).await.is_err() && answer_preamble(&peer) {
                monitor_answered.notify_one();
                return pending().await;
            }
            copy_bidirectional(&mut peer, &mut TcpStream::connect(address).await?).await
        });
    }
}

#[derive(PartialEq)]
enum AddressFault {
    ClosedPort,
    OtherIdentity,
    SilentListener,
}

async fn assert_reached_at_other_address(fault: AddressFault) {
    let mut network = Network::start().await;
    let exit = &mut network.relays[2];
    let ipv4_address = exit.interceptor.address;
    // The first socket keeps the port from other tests once the second stops listening.
    let [reservation, socket] = [(); 2].map(|()| {
        let socket = tokio::net::TcpSocket::new_v6().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket
    });
    reservation.bind("[::1]:0".parse().unwrap()).unwrap();
    let ipv6_address = reservation.local_addr().unwrap();
    socket.bind(ipv6_address).unwrap();
    let listener = socket.listen(16).unwrap();
    let forwarder = tokio::spawn(forward_connections(listener, ipv4_address, Arc::default()));
    exit.reload_with(|settings| settings.advertised_addresses.push(ipv6_address));
    let record = exit.get_record();
    let subscriber = network.relays[1]
        .get_daemon()
        .get_publisher()
        .get_subscriber();
    wait_until(|| {
        (subscriber.get_view().get_relay(&record.identity))
            .is_some_and(|exit| exit.addresses.len() == 2)
    })
    .await;
    let mut circuit = network.build_circuit(2).await;
    forwarder.abort();
    forwarder.await.unwrap_err();
    if fault != AddressFault::ClosedPort {
        let listener = reservation.listen(16).unwrap();
        let acceptor = Acceptor::new(&network.relays[0].key);
        tokio::spawn(async move {
            if fault == AddressFault::SilentListener {
                std::future::pending::<()>().await;
            }
            loop {
                let _ = acceptor.accept(listener.accept().await.unwrap().0).await;
            }
        });
    }

    let extend = circuit.extend_to(
        ipv6_address,
        record.identity,
        &record.onion_key,
        CircuitPurpose::Normal,
    );
    run_with_timeout(extend).await.unwrap();
}

#[tokio::test]
async fn a_silent_address_does_not_hide_the_closed_port_of_a_relay() {
    let failure = extend_to_closed_and_silent_address(true).await;
    assert!(
        matches!(failure, ExtendFailure::Stopped { .. }),
        "{failure}"
    );
}

#[tokio::test]
async fn a_closed_port_does_not_count_while_the_address_of_the_last_link_is_silent() {
    assert_eq!(
        extend_to_closed_and_silent_address(false).await,
        ExtendFailure::Unreachable
    );
}

/// Closes the middle's link to the exit and the exit's IPv4 port, and makes its IPv6 address silent.
async fn extend_to_closed_and_silent_address(is_link_over_ipv4: bool) -> ExtendFailure {
    let mut network = Network::start().await;
    let exit = &mut network.relays[2];
    let (_ipv4_reservation, ipv4_address) = reserve_address();
    let ipv6_reservation = tokio::net::TcpSocket::new_v6().unwrap();
    ipv6_reservation.set_reuseaddr(true).unwrap();
    ipv6_reservation.bind("[::1]:0".parse().unwrap()).unwrap();
    let ipv6_address = ipv6_reservation.local_addr().unwrap();
    let (mut forwarders, monitor_answered) = (JoinSet::new(), Arc::new(Notify::new()));
    for address in [ipv4_address, ipv6_address] {
        let listener = TcpListener::bind(address).await.unwrap();
        forwarders.spawn(forward_connections(
            listener,
            exit.interceptor.address,
            monitor_answered.clone(),
        ));
    }
    exit.reload_with(|settings| settings.advertised_addresses = vec![ipv4_address, ipv6_address]);
    let record = exit.get_record();
    let subscriber = network.relays[1]
        .get_daemon()
        .get_publisher()
        .get_subscriber();
    wait_until(|| {
        (subscriber.get_view().get_relay(&record.identity))
            .is_some_and(|exit| exit.addresses.len() == 2)
    })
    .await;
    let link_address = if is_link_over_ipv4 {
        ipv4_address
    } else {
        ipv6_address
    };
    let mut circuit = network.build_circuit(2).await;
    circuit
        .extend_to(
            link_address,
            record.identity,
            &record.onion_key,
            CircuitPurpose::Normal,
        )
        .await
        .unwrap();
    let mut circuit = network.build_circuit(2).await;
    run_with_timeout(monitor_answered.notified()).await;
    forwarders.shutdown().await;
    // A full accept queue drops SYNs. The authority's connection may fill it first.
    let _listener = ipv6_reservation.listen(0).unwrap();
    let _connection =
        tokio::time::timeout(Duration::from_millis(500), TcpStream::connect(ipv6_address)).await;
    get_failure(extend_circuit(&mut circuit, &record).await)
}

#[tokio::test]
async fn a_refused_link_resets_no_streams_of_a_service_that_shares_its_port() {
    for reason in [RefusalReason::ConnectionRate, RefusalReason::PeerShare] {
        check_streams_beside_refused_link(reason).await;
    }
}

async fn check_streams_beside_refused_link(reason: RefusalReason) {
    // A ClientHello's record, as far as its ALPN name.
    const HANDSHAKE_RECORD: &[u8] = b"\x16\x03\x01\x00\x07\x01\x00\x00\x03\x02h2";

    let network = Network::start().await;
    let listener = TcpListener::bind(LOOPBACK).await.unwrap();
    let address = listener.local_addr().unwrap();
    let (stream_circuit, mut streams) = (network.build_circuit(3).await, Vec::new());
    let open_stream = || network.client.open_stream(&stream_circuit, address);
    for _ in 0..100 {
        streams.push(open_stream().await.unwrap());
        let (mut reader, mut writer) = listener.accept().await.unwrap().0.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut reader, &mut writer).await });
        let application = &mut streams.last_mut().unwrap().application;
        application.write_all(HANDSHAKE_RECORD).await.unwrap();
        application
            .read_exact(&mut [0; HANDSHAKE_RECORD.len()])
            .await
            .unwrap();
    }
    tokio::spawn(async move {
        loop {
            let (socket, _) = listener.accept().await.unwrap();
            socket.readable().await.unwrap();
            refuse_connection(socket, reason);
        }
    });
    let record = RelayRecord {
        identity: finchway_protocol::identity::Identity([7; 32]),
        addresses: vec![address],
        ..RelayRecord::clone(&network.relays[0].get_record())
    };
    let result = extend_circuit(&mut network.build_circuit(3).await, &record).await;
    assert_eq!(get_failure(result), ExtendFailure::Refused(reason));
    for stream in &mut streams {
        stream.check_echo(100).await;
    }
    open_stream().await.unwrap();
}

#[tokio::test]
async fn a_middle_serves_as_a_detour_to_a_listed_exit_and_to_nothing_else() {
    let mut network = Network::start().await;
    network.relays[0].reload_with(|settings| settings.roles.middle = true);
    let [detour, exit] = [0, 2].map(|index| network.relays[index].get_record());
    let mut circuit = network.build_circuit(2).await;
    let mut extend_to = async |record: &RelayRecord, address, purpose| {
        run_with_timeout(circuit.extend_to(address, record.identity, &record.onion_key, purpose))
            .await
    };
    let result = extend_to(&detour, detour.addresses[0], CircuitPurpose::Normal).await;
    assert_eq!(
        get_failure(result),
        ExtendFailure::Refused(RefusalReason::Role)
    );
    extend_to(&detour, detour.addresses[0], CircuitPurpose::Detour)
        .await
        .unwrap();
    let result = extend_to(&exit, network.echo_address, CircuitPurpose::Resume).await;
    assert_eq!(get_failure(result), ExtendFailure::NotPermitted);
    extend_to(&exit, exit.addresses[0], CircuitPurpose::Resume)
        .await
        .unwrap();
    let stream = network.client.open_stream(&circuit, network.echo_address);
    stream.await.unwrap().check_echo(100_000).await;
}

#[tokio::test]
async fn a_detour_extends_to_an_exit_whose_grace_period_has_ended() {
    /// An entry of a relay's `delisted-relays.json`.
    #[derive(Serialize)]
    struct SavedRelay {
        identity: Identity,
        addresses: [std::net::SocketAddr; 1],
        expires_at: SystemTime,
        is_former: bool,
    }

    let mut network = Network::start().await;
    // The authority does not list this exit, because nothing listens at its advertised address.
    let [(_listen_socket, listen), (_advertised_socket, advertised)] =
        [(); 2].map(|()| reserve_address());
    let settings = RelaySettings {
        listen: vec![listen],
        advertised_addresses: vec![advertised],
        ..network.relays[2].settings.clone()
    };
    let data_directory = DataDirectory::open(network.directory.path().join("former")).unwrap();
    let key = data_directory.load_or_create_identity_key().unwrap();
    let exit = Relay::start(settings, data_directory.into(), &mut Default::default())
        .await
        .unwrap();

    let detour = &mut network.relays[0];
    detour.stop_daemon().await;
    let saved_relays = [SavedRelay {
        identity: key.get_identity(),
        addresses: [listen],
        expires_at: SystemTime::now() + Duration::from_hours(24),
        is_former: true,
    }];
    (detour.data_directory)
        .save_state("delisted-relays.json", 1, &saved_relays)
        .unwrap();
    detour.settings.roles.middle = true;
    detour.start_daemon().await;
    let has_full_view = |relay: &Relay| relay.get_status().publisher.directory.relay_count == 3;
    wait_until(|| has_full_view(detour.get_daemon()) && has_full_view(&exit)).await;

    let record = detour.get_record();
    let exit_key = exit.get_publisher().get_onion_keys()[0].get_public_key();
    let mut circuit = network.build_circuit(2).await;
    for (address, identity, onion_key, purpose) in [
        (
            record.addresses[0],
            record.identity,
            &record.onion_key,
            CircuitPurpose::Detour,
        ),
        (
            listen,
            key.get_identity(),
            &exit_key,
            CircuitPurpose::Resume,
        ),
    ] {
        run_with_timeout(circuit.extend_to(address, identity, onion_key, purpose))
            .await
            .unwrap();
    }
    let stream = network.client.open_stream(&circuit, network.echo_address);
    stream.await.unwrap().check_echo(5000).await;
}
