//! The circuits of hidden services follow the settings and the lists.

use std::collections::HashSet;

use finchway_client::Isolation;
use finchway_protocol::identity::Identity;
use serde_json::json;

use finchway_protocol::identity::IdentityKey;

use super::*;

/// Returns the route of each open stream, oldest first.
fn list_routes(visitor: &Node) -> Vec<Vec<Identity>> {
    let streams = visitor.client.list_streams().into_iter();
    let routes = streams.map(|stream| stream.path.iter().map(|hop| hop.identity).collect());
    routes.collect()
}

fn reload_node(testnet: &Testnet, node: &Node, edit: impl FnOnce(&mut ClientSettings)) {
    let mut settings = create_client_settings(testnet);
    edit(&mut settings);
    node.run(async { node.client.reload(&settings) }).unwrap();
}

#[test]
fn streams_to_a_service_leave_a_relay_that_is_excluded_or_denied() {
    let testnet = Testnet::start(&["--relays=18"]);
    let [host, visitor] = ["host", "visitor"].map(|name| Node::start(&testnet, name));
    let service = host.publish(&ServiceKey::generate(), start_echo_server(), None);
    let mut stream = visitor.connect(service.get_name()).unwrap();
    for position in 0..4 {
        visitor.assert_echoes(&mut stream, b"before");
        let relay = list_routes(&visitor)[0][position];
        reload_node(&testnet, &visitor, |settings| {
            settings.paths.excluded_relays = vec![relay];
        });
        let mut new_stream = visitor.connect(service.get_name()).unwrap();
        visitor.assert_echoes(&mut new_stream, b"new");
        let route = list_routes(&visitor).pop().unwrap();
        assert!(!route.contains(&relay), "position {position}");
        wait_until("the open stream has left the excluded relay", || {
            !list_routes(&visitor)[0].contains(&relay)
        });
    }

    // The service notices nothing of this relay, unless it also has it on the route.
    let relay = list_routes(&visitor)[0][1];
    let change = format!("denied_relays = ['{relay}']");
    reload_config(&testnet.manifest.authorities[0], &change, 0);
    wait_until("the open stream has left the denied relay", || {
        !list_routes(&visitor)[0].contains(&relay)
    });
    visitor.assert_echoes(&mut stream, b"after");
}

#[test]
fn service_whose_guard_is_unlisted_names_the_guard_as_its_problem() {
    let testnet = Testnet::start(&["--relays=12"]);
    let guard = testnet.get_node("guard0");
    let host = Node::start_with(&testnet, "host", |settings| {
        settings.paths.guards = vec![guard.identity]
    });
    let service = host.publish(&ServiceKey::generate(), start_echo_server(), None);
    kill_node(guard);
    reload_node(&testnet, &host, |settings| {
        (settings.paths.guards, settings.paths.excluded_relays) =
            (vec![IdentityKey::generate().get_identity()], Vec::new());
    });
    wait_until("the service has a problem", || {
        service.get_status().problem.is_some()
    });
    // A shorter wait only makes the test weaker.
    std::thread::sleep(Duration::from_secs(3));
    assert_contains(&service.get_status().problem.unwrap(), "guard");
}

#[test]
fn service_closes_the_circuits_through_a_guard_that_it_has_left() {
    let testnet = Testnet::start(&["--relays=12"]);
    let guards = ["guard0", "guard1", "guard2"].map(|name| testnet.get_node(name).identity);
    let host = Node::start_with(&testnet, "host", |settings| {
        settings.paths.guards = vec![guards[0]];
    });
    let visitor = Node::start(&testnet, "visitor");
    let service = host.publish(&ServiceKey::generate(), start_echo_server(), None);
    let mut stream = visitor.connect(service.get_name()).unwrap();
    for (guard, excluded_relays) in [(guards[1], vec![guards[0]]), (guards[2], Vec::new())] {
        visitor.assert_echoes(&mut stream, b"before");
        let get_move_count = || visitor.client.list_streams()[0].move_count;
        let move_count = get_move_count();
        reload_node(&testnet, &host, |settings| {
            (settings.paths.guards, settings.paths.excluded_relays) =
                (vec![guard], excluded_relays);
        });
        wait_until("the stream has moved", || get_move_count() > move_count);
    }
    visitor.assert_echoes(&mut stream, b"after");
}

/// Each third hop can learn a vanguard, and a page can name any number of hosts.
#[test]
fn isolation_by_destination_gives_the_hosts_of_a_page_no_further_third_hops() {
    let testnet = Testnet::start(&["--relays=36"]);
    let host = Node::start(&testnet, "host");
    let visitor = Node::start_with(&testnet, "visitor", |settings| {
        settings.paths.isolation = Isolation::Destination;
    });
    let address = start_echo_server();
    let services = [(); 2].map(|()| host.publish(&ServiceKey::generate(), address, None));
    let open_stream = |index: usize| {
        let hostname = format!("image{index}.{}", services[index % 2].get_name());
        let options = StreamOptions::default();
        let mut stream = visitor
            .run(visitor.client.connect(&hostname, PORT, &options))
            .unwrap();
        visitor.assert_echoes(&mut stream, b"request");
        stream
    };
    let _streams = Vec::from_iter((0..30).map(open_stream));
    let third_hops = HashSet::<_>::from_iter(list_routes(&visitor).iter().map(|route| route[2]));
    assert!(third_hops.len() <= 8, "{} third hops", third_hops.len());
}

#[test]
fn service_has_two_routes_although_its_listed_vanguards_and_gateways_have_different_indexes() {
    let testnet = Testnet::start(&["--relays=12"]);
    let key = ServiceKey::generate();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let create_layer = |names: [Option<&str>; 4]| {
        let members = names.iter().zip(0..).map(|(name, index)| {
            let identity = name.map_or(Identity([index; 32]), |name| {
                testnet.get_node(name).identity
            });
            (
                index.to_string(),
                json!({ "identity": identity, "expiry_time": now + 3600 }),
            )
        });
        json!({ "members": serde_json::Map::from_iter(members), "replacement_times": [now, now, now] })
    };
    let empty_layer = json!({ "members": {}, "replacement_times": [] });
    let choices = json!({
        "client_vanguards": empty_layer,
        "service_vanguards": create_layer([None, None, Some("middle0"), Some("middle1")]),
        "services": { key.get_name().to_string(): {
            "gateways": create_layer([Some("middle2"), Some("middle3"), None, None]),
            "upload_hops": empty_layer,
        } },
    });
    let directory = DataDirectory::open(testnet.directory.path().join("host")).unwrap();
    directory.save_state("vanguards.json", 1, &choices).unwrap();
    drop(directory);

    let [host, visitor] = ["host", "visitor"].map(|name| Node::start(&testnet, name));
    let service = host.publish(&key, start_echo_server(), None);
    wait_until("the service has two gateways", || {
        service.get_status().gateway_count == 2
    });
    visitor.assert_echoes(&mut visitor.connect(key.get_name()).unwrap(), b"message");
}

#[test]
fn service_uses_the_last_of_three_configured_guards() {
    let testnet = Testnet::start(&["--relays=12"]);
    let guards = ["guard0", "guard1", "guard2"].map(|name| testnet.get_node(name));
    let host = Node::start_with(&testnet, "host", |settings| {
        settings.paths.guards = guards.map(|guard| guard.identity).into();
    });
    let service = host.publish(&ServiceKey::generate(), start_echo_server(), None);
    for status in &host.client.get_status().guards[..2] {
        kill_node(
            guards
                .iter()
                .find(|guard| guard.identity == status.identity)
                .unwrap(),
        );
    }
    let visitor = Node::start_with(&testnet, "visitor", |settings| {
        settings.paths.guards = vec![testnet.get_node("guard3").identity];
    });
    visitor.assert_echoes(
        &mut visitor.connect(service.get_name()).unwrap(),
        b"message",
    );
}

#[test]
fn service_is_reachable_while_no_exit_is_listed() {
    let (testnet, host, visitor) = start_network();
    let exits = testnet
        .list_nodes()
        .filter(|node| node.name.starts_with("exit"));
    let exits = Vec::from_iter(exits.map(|exit| exit.identity.to_string()));
    reload_config(
        &testnet.manifest.authorities[0],
        &format!("bad_exits = {exits:?}"),
        0,
    );
    wait_until("both clients know of no exit", || {
        [&host, &visitor].iter().all(|node| {
            let relays = node.client.get_directory().list_relays();
            relays.iter().filter(|relay| relay.is_bad_exit).count() == exits.len()
        })
    });
    let service = host.publish(&ServiceKey::generate(), start_echo_server(), None);
    visitor.assert_echoes(
        &mut visitor.connect(service.get_name()).unwrap(),
        b"message",
    );
}

#[test]
fn stream_resumes_through_a_reserve_if_one_guard_is_down_and_the_other_is_full() {
    let testnet = Testnet::start(&["--relays=12"]);
    let [lost, full, other] = ["guard0", "guard1", "guard2"].map(|name| testnet.get_node(name));
    let [host, visitor] = [("host", other), ("visitor", lost)].map(|(name, guard)| {
        Node::start_with(&testnet, name, |settings| {
            settings.paths.guards = vec![guard.identity]
        })
    });
    let address = start_echo_server();
    reload_config(
        testnet.get_node("client0"),
        &format!("guards = ['{}']", full.identity),
        0,
    );
    let other_stream = testnet.open_stream(address);
    assert_echoes(&other_stream, &PAYLOAD[..200_000]);
    reload_config(full, "max_circuits = 1", 0);
    let service = host.publish(&ServiceKey::generate(), address, None);
    let mut stream = visitor.connect(service.get_name()).unwrap();
    visitor.assert_echoes(&mut stream, b"before");

    // Even a full guard admits a standby, so the stream must have none there.
    send_signal(lost.pid, Signal::STOP);
    send_signal(full.pid, Signal::STOP);
    reload_node(&testnet, &visitor, |settings| {
        settings.paths.guards = vec![lost.identity, full.identity];
    });
    kill_node(lost);
    send_signal(full.pid, Signal::CONT);
    visitor.assert_echoes(&mut stream, b"after");
}
