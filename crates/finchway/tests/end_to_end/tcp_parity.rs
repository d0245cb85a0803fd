//! Wherever plain TCP delivers every byte, so does Finchway, and a broken stream has no clean end.
//!
//! Every row runs over plain TCP too, and must meet the same expectation there. The rows run side by
//! side in real time, so that the kernel's timers for closed sockets, 60 s and 340 s, expire.

mod peer;
mod row;

use std::{thread, time::Duration};

use rustix::process::{Resource, Signal, getrlimit, setrlimit};
use tokio::{net::TcpListener, runtime::Runtime, task::JoinSet, time::timeout};

use self::{
    peer::open_peers,
    row::{LONG_PAUSE, list_rows},
};
use crate::{service_commands::Session, support::*};

#[test]
#[ignore = "slow: run by .ci/run"]
fn without_a_fault() {
    run_table(FarEnds::ExitsAndEndpoint, |_| {});
}

#[test]
#[ignore = "slow: run by .ci/run"]
fn with_relay_faults() {
    run_table(FarEnds::ExitsAndEndpoint, restart_relays);
}

#[test]
#[ignore = "slow: run by .ci/run"]
fn with_an_outage_of_the_client() {
    run_table(FarEnds::ExitsAndEndpoint, pause_contacted_nodes);
}

#[test]
#[ignore = "slow: run by .ci/run"]
fn with_a_hidden_service_and_relay_faults() {
    run_table(FarEnds::HiddenService, restart_relays);
}

#[test]
#[ignore = "slow: run by .ci/run"]
fn with_an_outage_of_a_hidden_service_and_its_visitor() {
    run_table(FarEnds::HiddenService, pause_contacted_nodes);
}

#[derive(Clone, Copy, PartialEq)]
enum FarEnds {
    ExitsAndEndpoint,
    HiddenService,
}

/// Each guard and middle is paused until it is abandoned, and then killed.
fn restart_relays(testnet: &Testnet) -> Vec<BackgroundProcess> {
    let names = (0..3).flat_map(|index| [format!("middle{index}"), format!("guard{index}")]);
    Vec::from_iter(names.map(|name| {
        let relay = testnet.get_node(&name);
        send_signal(relay.pid, Signal::STOP);
        thread::sleep(Duration::from_secs(8));
        let process = restart_under(&[], "relay", relay);
        thread::sleep(Duration::from_secs(8));
        process
    }))
}

fn pause_contacted_nodes(testnet: &Testnet) {
    // These are all the nodes that a client contacts.
    let is_contacted = |name: &str| name.starts_with("guard") || name.starts_with("authority");
    let nodes = Vec::from_iter(testnet.list_nodes().filter(|node| is_contacted(&node.name)));
    assert_eq!(nodes.len(), 4);
    nodes
        .iter()
        .for_each(|node| send_signal(node.pid, Signal::STOP));
    thread::sleep(Duration::from_secs(100));
    nodes
        .iter()
        .for_each(|node| send_signal(node.pid, Signal::CONT));
}

/// `apply_faults` starts when some rows are in mid-transfer and others have yet to send. Its result
/// lives until the rows have ended.
fn run_table<T>(far_ends: FarEnds, apply_faults: impl FnOnce(&Testnet) -> T) {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).unwrap();
    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let (address, mut rows) = (listener.local_addr().unwrap(), list_rows());
    let testnet = Testnet::start(&[&match far_ends {
        FarEnds::ExitsAndEndpoint => format!("--endpoint=service={address}"),
        FarEnds::HiddenService => "--clients=2".to_owned(),
    }]);
    let service = (far_ends == FarEnds::HiddenService).then(|| {
        rows.retain(|row| row.has_endpoint);
        let mapping = format!("{}={address}", address.port());
        Session::start(&testnet.manifest.clients[1], &["--public", &mapping])
    });
    let name = (service.as_ref()).map_or("service.finch", |service| &service.hostname);

    let rows = Vec::from_iter(rows.into_iter().map(|row| {
        let peers = runtime.block_on(async {
            timeout(TIMEOUT, open_peers(&testnet, &listener, name, &row)).await
        });
        (row, peers.expect("a stream opens in time"))
    }));
    let mut tasks = JoinSet::new();
    for (row, peers) in rows {
        let task = async move {
            let result = timeout(LONG_PAUSE + TIMEOUT, row.run_transfer(peers)).await;
            let result = result.unwrap_or(Err("the transfer does not end".into()));
            result.map_err(|failure| format!("{row:?}: {failure}"))
        };
        tasks.spawn_on(task, runtime.handle());
    }
    thread::sleep(Duration::from_millis(200));
    let _processes = apply_faults(&testnet);
    let results = runtime.block_on(tasks.join_all());
    let failures = Vec::from_iter(results.iter().filter_map(|result| result.clone().err()));
    assert!(
        failures.is_empty(),
        "{} of {} rows fail:\n{}",
        failures.len(),
        results.len(),
        failures.join("\n")
    );
    let log = read_log(&testnet.manifest.clients[0]);
    assert!(
        !log.contains("a stream failed"),
        "the client has reported a false failure"
    );
}
