//! A client whose guards are gone finds a reserve that runs.

use finchway_client::GuardState;
use rustix::process::Signal;

use crate::support::*;

#[test]
fn client_without_an_authority_gets_past_a_dead_first_reserve() {
    let testnet = Testnet::start(&["--relays=12"]);
    let (client, guards) = (testnet.get_node("client0"), testnet.list_guards());
    send_signal(client.pid, Signal::STOP);
    kill_node(testnet.get_node("authority0"));
    let dead_guards = (testnet.list_nodes()).filter(|node| guards[..3].contains(&node.identity));
    dead_guards.for_each(kill_node);
    send_signal(client.pid, Signal::CONT);
    wait_until("the second reserve is connected", || {
        testnet.fetch_client_status().guards[3].state == GuardState::Connected
    });
    assert_echoes(&testnet.open_stream(start_echo_server()), &PAYLOAD[..1000]);
}

#[test]
fn client_skips_the_reserves_to_which_it_has_no_route() {
    run_in_namespaces(|| {
        let testnet = Testnet::start(&["--relays=24"]);
        let (client, guards) = (testnet.get_node("client0"), testnet.list_guards());
        let (last_guard, other_guards) = guards.split_last().unwrap();
        send_signal(client.pid, Signal::STOP);
        // The lists must keep the guards.
        kill_node(testnet.get_node("authority0"));
        run_script("ip rule add priority 100 table local; ip rule delete priority 0");
        for guard in (testnet.list_nodes()).filter(|node| other_guards.contains(&node.identity)) {
            let address = guard.address.unwrap();
            let (host, port) = (address.ip(), address.port());
            run_script(&format!(
                "ip rule add priority 10 to {host} dport {port} unreachable"
            ));
        }
        send_signal(client.pid, Signal::CONT);
        wait_until("the last reserve is connected", || {
            let mut guards = testnet.fetch_client_status().guards.into_iter();
            guards
                .any(|guard| guard.identity == *last_guard && guard.state == GuardState::Connected)
        });
    });
}
