//! Rules that keep a service's host and its visitors from being found or linked.

use std::collections::HashSet;

use finchway_client::GuardState;
use finchway_protocol::identity::Identity;

use super::*;

/// Six middles leave exactly two that are not among a service's four gateways.
const SIX_MIDDLES: &str = "--relays=18";

/// Returns the relays in the layer `layer_name` of the service `name`, once the node `host` has saved them.
pub fn read_layer(testnet: &Testnet, name: ServiceName, layer_name: &str) -> HashSet<Identity> {
    let path = testnet.directory.path().join("host/vanguards.json");
    let mut members = serde_json::Value::Null;
    wait_until("the host has saved the service's relays", || {
        let text = std::fs::read(&path).unwrap_or_default();
        let file: serde_json::Value = serde_json::from_slice(&text).unwrap_or_default();
        members = file["state"]["services"][name.to_string()][layer_name]["members"].clone();
        members.is_object()
    });
    let parse_identity =
        |member: &serde_json::Value| serde_json::from_value(member["identity"].clone()).unwrap();
    let members = members.as_object().unwrap().values();
    members.map(parse_identity).collect()
}

/// Whoever can take a host's guards down must not make it try the next ones.
fn check_host_without_guards(stop_duration: Duration, uses_reserve_afterwards: bool) {
    let testnet = Testnet::start(&["--relays=12"]);
    let guards = ["guard0", "guard1"].map(|name| testnet.get_node(name));
    let identities = guards.map(|guard| guard.identity);
    let [host, control] = ["host", "control"].map(|name| {
        Node::start_with(&testnet, name, |settings| {
            settings.paths.guards = identities.into();
        })
    });
    let service = host.publish(&ServiceKey::generate(), start_echo_server(), None);
    let uses_reserve = |node: &Node| {
        (node.client.get_status().guards.iter())
            .any(|guard| !identities.contains(&guard.identity) && guard.state != GuardState::Unused)
    };

    let kill_time = Instant::now();
    guards.into_iter().for_each(kill_node);
    wait_until("a client without a service uses a reserve guard", || {
        uses_reserve(&control)
    });
    let assert_no_reserve_for = |duration| {
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            assert!(!uses_reserve(&host), "{:#?}", host.client.get_status());
            std::thread::sleep(Duration::from_millis(20));
        }
    };
    assert_no_reserve_for(kill_time.elapsed().max(Duration::from_secs(2)));

    drop(service);
    assert_no_reserve_for(stop_duration);
    if uses_reserve_afterwards {
        wait_until("the former host uses a reserve guard", || {
            uses_reserve(&host)
        });
    }
}

#[test]
fn host_uses_no_reserve_guard_while_it_publishes_a_service_or_may_restart_it() {
    check_host_without_guards(Duration::from_secs(5), false);
}

#[test]
fn restarted_host_uses_no_reserve_guard_before_it_publishes_again() {
    let testnet = Testnet::start(&["--relays=12"]);
    let guards = ["guard0", "guard1"].map(|name| testnet.get_node(name));
    let identities = guards.map(|guard| guard.identity);
    let [host, control] = ["host", "control"].map(|name| {
        let node = Node::start_with(&testnet, name, |settings| {
            settings.paths.guards = identities.into();
        });
        let _service = (name == "host")
            .then(|| node.publish(&ServiceKey::generate(), start_echo_server(), None));
        node.run(node.client.shut_down());
        name
    });
    guards.into_iter().for_each(kill_node);

    let runtime = Runtime::new().unwrap();
    let _context = runtime.enter();
    let mut settings = create_client_settings(&testnet);
    settings.paths.guards = identities.into();
    let [host, control] = [host, control].map(|name| {
        let directory = DataDirectory::open(testnet.directory.path().join(name)).unwrap();
        ClientCore::start(&settings, Arc::new(directory)).unwrap()
    });
    let uses_reserve = |client: &ClientCore| {
        (client.get_status().guards.iter())
            .any(|guard| !identities.contains(&guard.identity) && guard.state != GuardState::Unused)
    };
    wait_until("the other client uses a reserve", || uses_reserve(&control));
    std::thread::sleep(Duration::from_secs(2));
    assert!(!uses_reserve(&host), "{:#?}", host.get_status());
}

#[test]
#[ignore = "slow: run by .ci/run"]
fn former_host_uses_a_reserve_guard_after_five_minutes() {
    check_host_without_guards(Duration::from_secs(298), true);
}

/// A gateway that saw a service's stores could recognize a private service by them.
#[test]
fn no_upload_hop_of_a_service_is_one_of_its_gateways() {
    let testnet = Testnet::start(&[SIX_MIDDLES]);
    let (host, address) = (Node::start(&testnet, "host"), start_echo_server());
    // Independent draws would pass for one service in 15.
    for _ in 0..4 {
        let service = host.publish(&ServiceKey::generate(), address, None);
        let [gateways, upload_hops] = ["gateways", "upload_hops"]
            .map(|layer_name| read_layer(&testnet, service.get_name(), layer_name));
        assert_eq!((gateways.len(), upload_hops.len()), (4, 2));
        assert!(gateways.is_disjoint(&upload_hops));
    }
}

/// A service chooses its gateways, and can make each of them appear to fail. It must not steer the
/// visitor's other streams to the remaining middles by that.
#[test]
fn failures_at_the_gateways_of_a_service_do_not_change_the_middles_of_other_streams() {
    const STREAM_COUNT: usize = 60;

    let testnet = Testnet::start(&[SIX_MIDDLES]);
    let [host, visitor] = ["host", "visitor"].map(|name| Node::start(&testnet, name));
    let address = start_echo_server();
    let service = host.publish(&ServiceKey::generate(), address, None);
    let name = service.get_name();
    let gateways = read_layer(&testnet, name, "gateways");
    let mut stream = visitor.connect(name).unwrap();
    visitor.assert_echoes(&mut stream, b"message");
    // The stream keeps the visitor joining, which now fails at every gateway.
    host.kill(service);
    assert_eq!(
        visitor.connect(name).err(),
        Some(StreamError::ServiceStopped)
    );

    let open_exit_stream = |_| {
        let options = create_isolated_options();
        let stream = (visitor.client).connect("127.0.0.1", address.port(), &options);
        visitor.run(stream).unwrap()
    };
    let _streams = Vec::from_iter((0..STREAM_COUNT).map(open_exit_stream));
    let circuits = visitor.client.get_status().circuits.into_iter();
    let gateway_stream_count: usize = circuits
        .filter(|circuit| gateways.contains(&circuit.path[1].identity))
        .map(|circuit| circuit.stream_count)
        .sum();
    // The mean is two thirds, and fewer than one third occur once in 10^8 runs.
    assert!(
        gateway_stream_count >= STREAM_COUNT / 3,
        "{gateway_stream_count} of {STREAM_COUNT} streams have a gateway as their middle"
    );
}
