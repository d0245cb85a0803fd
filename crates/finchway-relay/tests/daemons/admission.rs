//! An overloaded relay names its reason, and the circuits that it has admitted keep working.

use std::time::Duration;

use finchway_protocol::{
    frame::CircuitPurpose,
    reason::{ExtendFailure, RefusalReason, ResetReason, TeardownReason},
};
use finchway_relay::RelaySettings;
use finchway_transport::{
    Circuit,
    tls::{Connector, Service},
};
use tokio::io::AsyncWriteExt;

use crate::support::{
    Network, extend_circuit, get_failure, run_with_timeout, start_network_without_readmission,
    wait_until,
};

/// Builds circuits of `hop_count` hops for one client until a relay refuses one.
async fn build_until_refused(network: &Network, hop_count: usize) -> (Vec<Circuit>, ExtendFailure) {
    let (link, guard) = (
        network.connect_to_guard().await,
        network.relays[0].get_record(),
    );
    let build_circuit = async || {
        let mut circuit = link
            .build_circuit(guard.identity, &guard.onion_key, CircuitPurpose::Normal)
            .await?;
        for relay in &network.relays[1..hop_count] {
            extend_circuit(&mut circuit, &relay.get_record()).await?;
        }
        Ok(circuit)
    };
    let mut circuits = Vec::new();
    loop {
        match build_circuit().await {
            Ok(circuit) if circuits.len() < 1000 => circuits.push(circuit),
            result => return (circuits, get_failure(result)),
        }
    }
}

/// Fills the middle under `limit`, and returns how many circuits it admitted.
async fn check_capacity_limit(reason: RefusalReason, limit: fn(&mut RelaySettings)) -> usize {
    let mut network = Network::start().await;
    let (_circuit, mut stream) = network.open_echo_stream().await;
    network.relays[1].reload_with(limit);

    let (circuits, failure) = build_until_refused(&network, 2).await;
    let get_reported_reason = || network.relays[1].get_status().admission.refusal_reason;
    assert_eq!(failure, ExtendFailure::Refused(reason));
    stream.check_echo(5000).await;

    circuits.iter().for_each(Circuit::close);
    wait_until(|| get_reported_reason().is_none()).await;
    network.build_circuit(3).await;
    circuits.len() + 1
}

#[tokio::test]
async fn max_circuits_is_a_ceiling() {
    let limit = |settings: &mut RelaySettings| settings.max_circuits = Some(12);
    assert_eq!(
        check_capacity_limit(RefusalReason::MaxCircuits, limit).await,
        12
    );
}

#[tokio::test]
async fn moving_streams_may_exceed_the_uplinks_capacity_but_not_max_circuits() {
    check_reserves(
        |settings| settings.data_path.bandwidth_rate = Some(10 * 3584),
        4,
    )
    .await;
    check_reserves(|settings| settings.max_circuits = Some(10), 0).await;
}

/// `limit` must give the middle a capacity of 10 circuits.
async fn check_reserves(limit: fn(&mut RelaySettings), expected_resume_count: usize) {
    use CircuitPurpose::{Normal, Resume, Standby};

    let mut network = Network::start().await;
    network.relays[1].reload_with(limit);
    let (middle, mut circuits) = (network.relays[1].get_record(), Vec::new());
    for (purpose, request_count, expected_count) in [
        (Standby, 5, 5),
        (Normal, 12, 10),
        (Standby, 7, 5),
        (Resume, 6, expected_resume_count),
    ] {
        let mut admitted_count = 0;
        for _ in 0..request_count {
            let mut circuit = network.build_circuit(1).await;
            let extend = circuit.extend_to(
                middle.addresses[0],
                middle.identity,
                &middle.onion_key,
                purpose,
            );
            admitted_count += usize::from(extend.await.is_ok());
            circuits.push(circuit);
        }
        assert_eq!(admitted_count, expected_count, "{purpose:?}");
    }
}

#[tokio::test]
async fn the_uplink_limits_circuits() {
    let limit = |settings: &mut RelaySettings| settings.data_path.bandwidth_rate = Some(50 * 3584);
    assert_eq!(
        check_capacity_limit(RefusalReason::Bandwidth, limit).await,
        50
    );
}

#[tokio::test]
async fn memory_limits_circuits() {
    let limit = |settings: &mut RelaySettings| settings.data_path.max_queue_memory = 1 << 20;
    assert!((100..256).contains(&check_capacity_limit(RefusalReason::Memory, limit).await));
}

#[tokio::test]
async fn a_connection_past_the_limit_is_refused_with_a_reason() {
    let mut network = Network::start().await;
    let guard = &mut network.relays[0];
    guard.reload_with(|settings| settings.data_path.max_queue_memory = 1 << 20);
    let (address, identity) = (guard.settings.listen[0], guard.key.get_identity());
    let mut connections = Vec::new();
    let error = loop {
        match Connector::new(None)
            .connect(address, identity, Service::Link)
            .await
        {
            Ok(connection) if connections.len() < 200 => connections.push(connection),
            result => break result.unwrap_err(),
        }
    };
    assert_eq!(error.to_string(), "the node refused the connection: memory");
    // The authority has this address too, and must still be able to test the relay.
    Connector::new(None)
        .connect(address, identity, Service::Directory)
        .await
        .unwrap();
}

#[tokio::test]
async fn a_greedy_client_leaves_room_for_the_next() {
    let mut network = start_network_without_readmission().await;
    for relay in &mut network.relays {
        relay.reload_with(|settings| settings.max_circuits = Some(64));
    }
    let (first_circuits, failure) = build_until_refused(&network, 3).await;
    assert_eq!(failure, ExtendFailure::Refused(RefusalReason::PeerShare));
    let (second_circuits, _) = build_until_refused(&network, 3).await;
    assert_eq!([first_circuits.len(), second_circuits.len()], [56, 7]);
}

#[tokio::test]
async fn a_detached_stream_keeps_the_slot_of_its_circuit() {
    let mut network = start_network_without_readmission().await;
    network.relays[2].reload_with(|settings| settings.max_circuits = Some(3));
    let (lost_circuit, mut stream) = network.open_echo_stream().await;
    let get_status = || network.relays[2].get_status();
    wait_until(|| get_status().data_path.circuit_count == 1).await;
    lost_circuit.close();
    wait_until(|| get_status().data_path.circuit_count == 0).await;
    let (circuits, _) = build_until_refused(&network, 3).await;
    assert_eq!(circuits.len(), 2);

    let circuit = network.build_resume_circuit().await;
    stream.attach_to(&circuit).await.unwrap();
    circuits[0].close();
    wait_until(|| get_status().admission.refusal_reason.is_none()).await;
}

#[tokio::test]
async fn a_full_exit_admits_circuits_only_for_resuming_its_streams() {
    let mut network = start_network_without_readmission().await;
    let (lost_circuit, mut stream) = network.open_echo_stream().await;
    let mut idle_circuits = Vec::new();
    for _ in 0..40 {
        idle_circuits.push(network.build_circuit(3).await);
    }
    network.relays[2].reload_with(|settings| settings.data_path.bandwidth_rate = Some(100_000));
    let (mut circuit, exit) = (
        network.build_circuit(2).await,
        network.relays[2].get_record(),
    );
    lost_circuit.close();
    wait_until(|| network.relays[2].get_status().data_path.circuit_count == 40).await;
    let failure = get_failure(extend_circuit(&mut circuit, &exit).await);
    assert_eq!(failure, ExtendFailure::Refused(RefusalReason::Bandwidth));

    let circuit = network.build_resume_circuit().await;
    let unused_circuit = network.build_resume_circuit().await;
    let result = network
        .client
        .open_stream(&unused_circuit, network.echo_address)
        .await;
    assert_eq!(result.err(), Some(ResetReason::Overloaded));
    stream.attach_to(&circuit).await.unwrap();
    run_with_timeout(unused_circuit.wait_closed()).await;
    stream.check_echo(5000).await;
}

#[tokio::test]
async fn resumes_stay_within_max_circuits_at_a_relay_that_can_hold_no_stream() {
    let mut network = start_network_without_readmission().await;
    let relay = network.relays[2].get_record();
    network.relays[2].reload_with(|settings| {
        (settings.roles.exit, settings.roles.middle) = (false, true);
        settings.max_circuits = Some(5);
    });
    let mut circuits = Vec::new();
    for _ in 0..10 {
        let mut circuit = network.build_circuit(2).await;
        let extend = circuit.extend_to(
            relay.addresses[0],
            relay.identity,
            &relay.onion_key,
            CircuitPurpose::Resume,
        );
        if run_with_timeout(extend).await.is_ok() {
            circuits.push(circuit);
        }
    }
    assert_eq!(circuits.len(), 5);
}

async fn build_standbys(network: &Network, count: usize) -> Vec<Circuit> {
    let [guard, later_hops @ ..] = network.relays.each_ref().map(|relay| relay.get_record());
    let (link, purpose) = (network.connect_to_guard().await, CircuitPurpose::Standby);
    let mut standbys = Vec::new();
    for _ in 0..count {
        let mut circuit = link
            .build_circuit(guard.identity, &guard.onion_key, purpose)
            .await
            .unwrap();
        for hop in &later_hops {
            circuit
                .extend_to(hop.addresses[0], hop.identity, &hop.onion_key, purpose)
                .await
                .unwrap();
        }
        standbys.push(circuit);
    }
    standbys
}

#[tokio::test]
async fn an_idle_stream_on_a_standby_gets_the_slot_of_its_former_circuit() {
    let check_position = async |position: usize| {
        let mut network = Network::start().await;
        let (former_circuit, _former_stream) = network.open_echo_stream().await;
        let standbys = build_standbys(&network, 1).await;
        network.relays[position].reload_with(|settings| settings.max_circuits = Some(1));
        let open = network
            .client
            .open_stream(&standbys[0], network.echo_address);
        let mut stream = open.await.unwrap();
        let reporter = run_with_timeout(standbys[0].wait_draining()).await;
        assert_eq!(reporter, Some(position as u8));
        assert!(standbys[0].is_activation_refused());
        stream.check_echo(100).await;
        former_circuit.close();
        wait_until(|| {
            let status = network.relays[position].get_status();
            status.data_path.circuit_count == 1 && status.admission.refusal_reason.is_some()
        })
        .await;
        let (new_circuits, _) = build_until_refused(&network, 2).await;
        assert!(new_circuits.is_empty());
        stream.check_echo(100_000).await;
    };
    tokio::join!(check_position(0), check_position(1));
}

#[tokio::test]
async fn a_former_primary_frees_its_slot_and_takes_it_again_when_its_stream_returns() {
    let check_position = async |position: usize| {
        let mut network = start_network_without_readmission().await;
        let (first, mut stream) = network.open_echo_stream().await;
        stream.check_echo(100_000).await;
        let second = network.build_circuit(3).await;
        network.relays[position].reload_with(|settings| settings.max_circuits = Some(2));
        let is_full = || {
            let status = network.relays[position].get_status();
            status.admission.refusal_reason.is_some()
        };
        wait_until(is_full).await;
        second.set_standby(&first);
        stream.attach_to(&second).await.unwrap();
        wait_until(|| !is_full()).await;
        // An exit gets no `Activate`, and counts a standby in full only after its allowance.
        let byte_count = if position == 2 { 100_000 } else { 100 };
        stream.attach_to(&first).await.unwrap();
        stream.check_echo(byte_count).await;
        wait_until(is_full).await;
    };
    tokio::join!(check_position(0), check_position(1), check_position(2));
}

#[tokio::test]
async fn a_spare_frees_its_slot_and_its_first_stream_is_admitted_like_a_new_user() {
    let check_position = async |position: usize| {
        let mut network = Network::start().await;
        let spares = [
            network.build_circuit(3).await,
            network.build_circuit(3).await,
        ];
        network.relays[position].reload_with(|settings| settings.max_circuits = Some(1));
        let is_full = || {
            let status = network.relays[position].get_status();
            status.admission.refusal_reason.is_some()
        };
        wait_until(|| !is_full()).await;
        let open_stream = |spare| network.client.open_stream(spare, network.echo_address);
        let mut stream = open_stream(&spares[0]).await.unwrap();
        assert!(is_full());
        if position == 2 {
            let reason = open_stream(&spares[1]).await.err();
            assert_eq!(reason, Some(ResetReason::Overloaded));
        } else {
            let report = tokio::select! {
                report = run_with_timeout(spares[1].wait_closed()) => report,
                Ok(_) = open_stream(&spares[1]) => panic!("position {position} has exceeded max_circuits"),
            };
            let expected = (Some(position as u8), TeardownReason::ActivationRefused);
            assert_eq!((report.position, report.reason), expected);
        }
        stream.check_echo(100_000).await;
    };
    tokio::join!(check_position(0), check_position(1), check_position(2));
}

#[tokio::test]
async fn a_standby_counts_a_tenth_until_it_carries_traffic() {
    let mut network = Network::start().await;
    network.relays[1].reload_with(|settings| settings.max_circuits = Some(2));
    let standbys = build_standbys(&network, 20).await;
    let open_stream = async |index: usize| {
        network
            .client
            .open_stream(&standbys[index], network.echo_address)
            .await
            .unwrap()
    };
    let (mut admitted_stream, mut refused_stream) = (open_stream(0).await, open_stream(1).await);
    admitted_stream.check_echo(100_000).await;
    refused_stream.check_echo(100).await;
    refused_stream
        .application
        .write_all(&[0; 20_000])
        .await
        .unwrap();
    let report = run_with_timeout(standbys[1].wait_closed()).await;
    assert_eq!(
        (report.position, report.reason),
        (Some(1), TeardownReason::ActivationRefused)
    );
    admitted_stream.check_echo(100_000).await;
}

#[tokio::test]
async fn the_uplink_limits_the_streams_of_an_exit() {
    let mut network = Network::start().await;
    network.relays[2].reload_with(|settings| settings.data_path.bandwidth_rate = Some(50 * 3584));
    let (mut circuits, mut streams) = (Vec::new(), Vec::new());
    while streams.len() < 50 {
        let circuit = network.build_circuit(3).await;
        let mut was_busy = false;
        let reason = loop {
            match network
                .client
                .open_stream(&circuit, network.echo_address)
                .await
            {
                Ok(stream) if streams.len() < 50 => streams.push(stream),
                // The exit first looks for detached streams to give up.
                Err(ResetReason::Busy) if !std::mem::replace(&mut was_busy, true) => {}
                result => break result.err(),
            }
        };
        assert_eq!(reason, Some(ResetReason::Overloaded));
        circuits.push(circuit);
    }
    assert!(circuits.len() > 1, "one circuit has taken every stream");
    let (_, failure) = build_until_refused(&network, 3).await;
    assert_eq!(failure, ExtendFailure::Refused(RefusalReason::Streams));
    let circuit = network.build_resume_circuit().await;
    streams[0].attach_to(&circuit).await.unwrap();
    streams[0].check_echo(5000).await;
}

#[tokio::test]
async fn status_names_the_reason_while_lost_circuits_keep_their_slots() {
    let mut network = start_network_without_readmission().await;
    network.relays[0].reload_with(|settings| settings.max_circuits = Some(1));
    let circuit = network.build_circuit(3).await;
    let get_status = |network: &Network| network.relays[0].get_status();
    wait_until(|| get_status(&network).data_path.circuit_count == 1).await;
    network.relays[1].stop_daemon().await;
    run_with_timeout(circuit.wait_closed()).await;
    wait_until(|| get_status(&network).data_path.circuit_count == 0).await;
    assert_eq!(
        get_status(&network).admission.refusal_reason,
        Some(RefusalReason::MaxCircuits)
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: a client without streams")]
async fn a_client_without_streams_gets_none_of_the_reserve_for_moves() {
    let mut network = Network::start().await;
    network.relays[1].reload_with(|settings| settings.data_path.bandwidth_rate = Some(10 * 3584));
    let _circuits = build_until_refused(&network, 2).await;
    let (mut circuit, middle) = (
        network.build_circuit(1).await,
        network.relays[1].get_record(),
    );
    // Any refusal may be momentary.
    for _ in 0..10 {
        let extend = circuit.extend_to(
            middle.addresses[0],
            middle.identity,
            &middle.onion_key,
            CircuitPurpose::Resume,
        );
        assert!(
            extend.await.is_err(),
            "known issue: a client without streams can take the reserve"
        );
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

/// The exit answers `Busy` when it has begun to give up detached streams.
#[tokio::test]
async fn one_circuit_at_its_share_makes_the_exit_give_up_no_streams() {
    assert_eq!(fill_circuit_share(0).await, ResetReason::Overloaded);
}

#[tokio::test]
async fn exit_gives_up_detached_streams_if_other_streams_reduce_a_circuits_share() {
    assert_eq!(fill_circuit_share(15).await, ResetReason::Busy);
}

/// Returns the first rejection on one circuit, while another has `other_stream_count` streams.
async fn fill_circuit_share(other_stream_count: usize) -> ResetReason {
    let mut network = Network::start().await;
    network.relays[2].reload_with(|settings| settings.data_path.bandwidth_rate = Some(50 * 3584));
    let (circuit, mut streams) = (network.build_circuit(3).await, Vec::new());
    let other_circuit = network.build_circuit(3).await;
    loop {
        let circuit = if streams.len() < other_stream_count {
            &other_circuit
        } else {
            &circuit
        };
        match network
            .client
            .open_stream(circuit, network.echo_address)
            .await
        {
            Ok(stream) => streams.push(stream),
            Err(reason) => break reason,
        }
    }
}
