//! Start, reload, restart, shutdown and the monthly quota.

use std::{fs, io::ErrorKind, time::Duration};

use finchway_directory::RelayRecord;
use finchway_protocol::{
    identity::Identity,
    reason::{ExtendFailure, RefusalReason, ResetReason},
};
use finchway_relay::Relay;
use finchway_transport::StreamEvent;
use prometheus_client::registry::Registry;
use tokio::{io::AsyncReadExt, net::TcpListener};

use crate::support::{
    LOOPBACK, Network, TestRelay, extend_circuit, get_failure, run_with_timeout, wait_until,
};

#[tokio::test]
async fn a_failed_start_or_reload_names_its_cause_and_changes_nothing() {
    let network = Network::start().await;
    let guard = &network.relays[0];
    let get_start_error = async || {
        let (settings, registry) = (guard.settings.clone(), &mut Registry::default());
        Relay::start(settings, guard.data_directory.clone(), registry)
            .await
            .err()
            .unwrap()
            .to_string()
    };
    assert!(
        get_start_error()
            .await
            .contains("the program that uses the port")
    );
    fs::write(guard.data_directory.get_path().join("quota.json"), "{").unwrap();
    assert!(get_start_error().await.contains("quota.json"));

    let mut settings = guard.settings.clone();
    settings.max_circuits = Some(0);
    settings.advertised_addresses.push(settings.listen[0]);
    let error = guard.get_daemon().reload(settings).unwrap_err();
    assert!(
        error.to_string().contains("advertised_addresses"),
        "{error}"
    );
    network.check_recovery().await;
}

#[tokio::test]
async fn a_stream_resumes_through_a_restarted_middle() {
    let mut network = Network::start().await;
    let [_, middle, exit] = network.relays.each_ref().map(TestRelay::get_record);
    let (circuit, mut stream) = network.open_echo_stream().await;
    network.relays[1].stop_daemon().await;
    assert_eq!(
        run_with_timeout(circuit.wait_closed()).await.position,
        Some(0)
    );

    let mut circuit = network.build_circuit(1).await;
    assert_eq!(
        get_failure(extend_circuit(&mut circuit, &middle).await),
        ExtendFailure::Unreachable
    );
    network.relays[1].start_daemon().await;
    wait_until(|| {
        network.relays[1]
            .get_status()
            .publisher
            .directory
            .relay_count
            == 3
    })
    .await;
    for relay in [middle, exit] {
        extend_circuit(&mut circuit, &relay).await.unwrap();
    }
    stream.attach_to(&circuit).await.unwrap();
    stream.check_echo(5000).await;
}

#[tokio::test]
async fn an_exit_keeps_its_circuits_if_the_next_program_cannot_be_executed() {
    let network = Network::start().await;
    let (circuit, mut stream) = network.open_echo_stream().await;
    let exit = network.relays[2].get_daemon();
    let error = exit.hand_over(|_| ErrorKind::OutOfMemory.into()).await;
    assert_eq!(error.kind(), ErrorKind::OutOfMemory);
    stream.check_echo(5000).await;
    circuit.close();
    network.check_recovery().await;
}

#[tokio::test]
async fn a_draining_middle_relays_until_its_circuits_have_moved() {
    let network = Network::start().await;
    let middle = &network.relays[1];
    let (circuit, mut stream) = network.open_echo_stream().await;
    let use_relay = async {
        assert_eq!(circuit.wait_draining().await, Some(1));
        assert!(!middle.get_daemon().is_ready());
        let result =
            extend_circuit(&mut network.build_circuit(1).await, &middle.get_record()).await;
        assert_eq!(
            get_failure(result),
            ExtendFailure::Refused(RefusalReason::ShuttingDown)
        );
        stream.check_echo(5000).await;
    };
    run_during_shutdown(middle, use_relay).await;
    circuit.close();
    run_with_timeout(middle.get_daemon().shut_down()).await;
}

#[tokio::test]
async fn a_draining_exit_resumes_streams_and_opens_none_until_its_timeout() {
    let mut network = Network::start().await;
    let (circuit, mut stream) = network.open_echo_stream().await;
    wait_until(|| network.relays[2].get_status().data_path.stream_count == 1).await;
    let use_relay = async {
        assert_eq!(circuit.wait_draining().await, Some(2));
        circuit.close();
        let circuit = network.build_resume_circuit().await;
        stream.attach_to(&circuit).await.unwrap();
        stream.check_echo(5000).await;
        let result = network
            .client
            .open_stream(&circuit, network.echo_address)
            .await;
        assert_eq!(result.err(), Some(ResetReason::Overloaded));
    };
    run_during_shutdown(&network.relays[2], use_relay).await;
    network.relays[2].reload_with(|settings| settings.shutdown_timeout = Duration::from_millis(50));
    run_with_timeout(network.relays[2].get_daemon().shut_down()).await;
}

/// A reset that leaves only with the process is lost if the host's network goes with it.
#[tokio::test]
async fn an_exit_resets_its_servers_before_its_process_ends() {
    let mut network = Network::start().await;
    network.relays[2].reload_with(|settings| settings.shutdown_timeout = Duration::from_millis(50));
    let listener = TcpListener::bind(LOOPBACK).await.unwrap();
    let (circuit, address) = (
        network.build_circuit(3).await,
        listener.local_addr().unwrap(),
    );
    let _stream = network.client.open_stream(&circuit, address).await.unwrap();
    let (mut server, _) = listener.accept().await.unwrap();
    run_with_timeout(network.relays[2].get_daemon().shut_down()).await;
    let error = run_with_timeout(server.read_u8()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionReset);
}

async fn run_during_shutdown(relay: &TestRelay, future: impl Future<Output = ()>) {
    tokio::select! {
        () = relay.get_daemon().shut_down() => panic!("the relay shut down while it was in use"),
        () = run_with_timeout(future) => {}
    }
}

#[tokio::test]
async fn a_nearly_used_quota_is_announced_on_a_new_circuit() {
    let mut network = Network::start().await;
    network.relays[1].reload_with(|settings| settings.monthly_quota = Some(1 << 30));
    let (_circuit, mut stream) = network.open_echo_stream().await;
    stream.check_echo(4 << 20).await;
    // The relay counts its traffic every 250 ms.
    tokio::time::sleep(Duration::from_secs(1)).await;

    let circuit = network.build_circuit(2).await;
    let used_bytes = network.relays[1].get_status().quota.unwrap().used_bytes;
    network.relays[1].reload_with(|settings| settings.monthly_quota = Some(used_bytes * 101 / 100));
    assert_eq!(run_with_timeout(circuit.wait_draining()).await, Some(1));
}

#[tokio::test]
async fn the_quota_closes_links_and_survives_a_crash() {
    const QUOTA: u64 = 1_000_000;
    let mut network = Network::start().await;
    let record = network.relays[1].get_record();
    let (circuit, mut stream) = network.open_echo_stream().await;
    // The middle receives and sends each byte in both directions.
    stream.check_echo(QUOTA as usize / 4).await;
    network.relays[1].reload_with(|settings| settings.monthly_quota = Some(QUOTA));
    run_with_timeout(circuit.wait_closed()).await;

    let mut circuit = network.build_circuit(1).await;
    let middle = &mut network.relays[1];
    wait_until(|| middle.data_directory.get_path().join("quota.json").exists()).await;
    middle.stop_daemon().await;
    middle.start_daemon().await;
    assert!((QUOTA..2 * QUOTA).contains(&middle.get_status().quota.unwrap().used_bytes));
    let result = extend_circuit(&mut circuit, &record).await;
    assert_eq!(
        get_failure(result),
        ExtendFailure::Refused(RefusalReason::Quota)
    );
    wait_until(|| !middle.get_status().publisher.is_listed).await;

    middle.reload_with(|settings| settings.monthly_quota = Some(10 * QUOTA));
    wait_until(|| middle.get_daemon().is_ready()).await;
    extend_circuit(&mut circuit, &record).await.unwrap();
}

#[tokio::test]
async fn a_quota_file_of_the_first_release_opens_whole() {
    let mut network = Network::start().await;
    let middle = &mut network.relays[1];
    middle.stop_daemon().await;
    write_first_release_quota_file(middle, 600_000_000);
    middle.settings.monthly_quota = Some(1 << 30);
    middle.start_daemon().await;
    assert_eq!(
        middle.get_status().quota.unwrap().used_bytes / 1_000_000,
        600
    );
}

#[tokio::test]
async fn a_stream_resumes_at_a_relay_that_has_given_up_the_exit_role() {
    let mut network = Network::start().await;
    let (lost_circuit, mut stream) = network.open_echo_stream().await;
    wait_until(|| network.relays[2].get_status().data_path.stream_count == 1).await;
    network.relays[2]
        .reload_with(|settings| (settings.roles.exit, settings.roles.middle) = (false, true));
    lost_circuit.close();
    let circuit = network.build_resume_circuit().await;
    stream.attach_to(&circuit).await.unwrap();
    stream.check_echo(100).await;
    let result = network
        .client
        .open_stream(&circuit, network.echo_address)
        .await;
    assert_eq!(result.err(), Some(ResetReason::NotPermitted));
}

#[tokio::test]
async fn an_exit_that_restarts_without_its_role_reports_that_a_stream_is_gone() {
    assert_restarted_exit_resets_stream(RefusalReason::Role, |exit| {
        (exit.settings.roles.exit, exit.settings.roles.middle) = (false, true);
    })
    .await;
}

#[tokio::test]
async fn an_exit_that_restarts_with_a_nearly_used_quota_reports_that_a_stream_is_gone() {
    assert_restarted_exit_resets_stream(RefusalReason::Quota, |exit| {
        write_first_release_quota_file(exit, 9_950_000_000);
        exit.settings.monthly_quota = Some(10_000_000_000);
    })
    .await;
}

/// The exit must also refuse new work on a resume's circuit, an extension with `expected_reason`.
async fn assert_restarted_exit_resets_stream(
    expected_reason: RefusalReason,
    change_exit: impl FnOnce(&mut TestRelay),
) {
    let mut network = Network::start().await;
    let (lost_circuit, mut stream) = network.open_echo_stream().await;
    stream.check_echo(100).await;
    let exit = &mut network.relays[2];
    exit.stop_daemon().await;
    run_with_timeout(lost_circuit.wait_closed()).await;
    change_exit(exit);
    exit.start_daemon().await;
    wait_until(|| exit.get_status().publisher.directory.relay_count > 0).await;

    let mut circuit = network.build_resume_circuit().await;
    let endpoint = RelayRecord {
        identity: Identity([7; 32]),
        addresses: vec![network.echo_address],
        ..RelayRecord::clone(&network.relays[0].get_record())
    };
    let failure = get_failure(extend_circuit(&mut circuit, &endpoint).await);
    assert_eq!(failure, ExtendFailure::ExitFull(expected_reason));
    stream.handle.attach_to(&circuit);
    let receive_result = async {
        loop {
            if let StreamEvent::Closed(result) = stream.handle.receive_event().await {
                break result;
            }
        }
    };
    assert_eq!(
        run_with_timeout(receive_result).await,
        Err(ResetReason::UnknownToken)
    );
    let circuit = network.build_resume_circuit().await;
    let open = network.client.open_stream(&circuit, network.echo_address);
    assert!(matches!(
        open.await.err(),
        Some(ResetReason::NotPermitted | ResetReason::Overloaded)
    ));
}

fn write_first_release_quota_file(relay: &TestRelay, byte_count: u64) {
    let month_start = jiff::Timestamp::now().strftime("%Y-%m-01");
    let content = format!(
        r#"{{"version":1,"state":{{"month_start":"{month_start}","byte_count":{byte_count}}}}}"#
    );
    fs::write(relay.data_directory.get_path().join("quota.json"), content).unwrap();
}
