//! Limits on how soon and how often a service's host contacts further relays.

use std::collections::HashSet;

use finchway_client::GuardState;
use tokio::time;

use super::{anonymity::read_layer, *};

#[test]
fn host_uses_a_reserve_guard_only_after_an_hour_without_guards() {
    let testnet = Testnet::start(&["--relays=12"]);
    let guards = ["guard0", "guard1"].map(|name| testnet.get_node(name));
    let identities = guards.map(|guard| guard.identity);
    // Only this kind of runtime can advance its clock.
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().build().unwrap();
    let host = Node::start_on(runtime, &testnet, "host", |settings| {
        settings.paths.guards = identities.into();
    });
    let _service = host.publish(&ServiceKey::generate(), start_echo_server(), None);
    let has_guard = |condition: &dyn Fn(bool, GuardState) -> bool| {
        host.run(async { sleep(Duration::from_millis(50)).await });
        (host.client.get_status().guards.iter())
            .any(|guard| condition(!identities.contains(&guard.identity), guard.state))
    };
    let uses_reserve = || has_guard(&|is_reserve, state| is_reserve && state != GuardState::Unused);
    let advance_clock = |minutes| {
        host.runtime.as_ref().unwrap().block_on(async {
            time::pause();
            time::advance(Duration::from_mins(minutes)).await;
            time::resume();
        });
    };

    guards.into_iter().for_each(kill_node);
    wait_until("the host has lost its guards", || {
        !has_guard(&|_, state| state == GuardState::Connected)
    });
    for minutes in [0, 57] {
        advance_clock(minutes);
        for _ in 0..60 {
            assert!(!uses_reserve(), "{:#?}", host.client.get_status());
        }
    }
    advance_clock(3);
    wait_until("the host uses a reserve guard", uses_reserve);
}

#[test]
fn services_of_one_node_choose_at_most_24_gateways() {
    let testnet = Testnet::start(&["--relays=33"]);
    for relay in &testnet.manifest.relays {
        if !["guard0", "guard1", "exit0"].contains(&relay.name.as_str()) {
            reload_config(relay, "roles = ['middle']", 0);
        }
    }
    wait_until("30 middles are listed", || {
        let mut command = create_command(FINCHWAY);
        (command.args(["relays", "--config"])).arg(&testnet.manifest.clients[0].config);
        command.read_text().matches("middle").count() >= 30
    });
    let (host, address) = (Node::start(&testnet, "host"), start_echo_server());
    let mut gateways = HashSet::new();
    let mut add_gateways = || {
        let service = host.publish(&ServiceKey::generate(), address, None);
        gateways.extend(read_layer(&testnet, service.get_name(), "gateways"));
        gateways.len()
    };
    wait_until("the services have 24 gateways", || add_gateways() >= 24);
    // Without the limit, a service's four draws avoid the other six relays once in 2.6 times.
    for _ in 0..20 {
        assert_eq!(add_gateways(), 24);
    }
}
