//! Configures Finchway's daemons for a scenario. No daemon learns how its link is shaped.

use anyhow::Result;
use finchway_scheduler::SchedulerKind;
use serde_json::json;

use super::{Daemon, list_allowed_relays, select_daemons};
use crate::experiment::Experiment;
use crate::history::HISTORY_FILE_NAME;
use crate::network::Port;
use crate::scenario::{NodeKind, Role};

pub(super) fn start_network(daemons: &mut [Daemon], experiment: &Experiment) -> Result<()> {
    let authorities: Vec<_> = select_daemons(daemons, NodeKind::Authority)
        .map(|Daemon { host, node }| {
            json!({ "address": host.get_socket_address(Port::Directory), "identity": node.identity })
        })
        .collect();
    announce_endpoints(daemons);
    for index in 0..daemons.len() {
        daemons[index].node.set_key("authorities", &authorities);
        if !experiment.scenario.skip_history && daemons[index].get_kind() != NodeKind::Authority {
            daemons[index]
                .node
                .set_key("history_file", HISTORY_FILE_NAME);
        }
        restrict_path(daemons, index);
        configure_daemon(&mut daemons[index], experiment.scheduler);
    }
    let relay_count = select_daemons(daemons, NodeKind::Relay).count();
    // Daemons may start in any order, but this one avoids waiting for their retry timers.
    for (kind, expected_relay_count) in [
        (NodeKind::Authority, 0),
        (NodeKind::Endpoint, 0),
        (NodeKind::Relay, relay_count),
        (NodeKind::Client, relay_count),
    ] {
        select_daemons(daemons, kind).try_for_each(Daemon::start)?;
        for daemon in select_daemons(daemons, kind) {
            daemon.wait_until_ready(expected_relay_count)?;
        }
    }
    Ok(())
}

fn announce_endpoints(daemons: &mut [Daemon]) {
    let endpoints: Vec<_> = select_daemons(daemons, NodeKind::Endpoint)
        .map(|Daemon { host, node }| {
            json!({
                "hostname": host.node.get_endpoint_hostname(),
                "address": host.get_socket_address(Port::Relay),
                "identity": node.identity,
            })
        })
        .collect();
    for client in select_daemons(daemons, NodeKind::Client) {
        client.node.set_key("endpoints", &endpoints);
    }
}

fn restrict_path(daemons: &mut [Daemon], client_index: usize) {
    let client = daemons[client_index].host;
    for role in Role::PATH {
        if !client.node.group.get_relay_selectors(role).is_empty() {
            let relay_indices = list_allowed_relays(daemons, client, role);
            let identities: Vec<_> = relay_indices
                .map(|index| daemons[index].node.identity)
                .collect();
            daemons[client_index]
                .node
                .set_key(&format!("{role}s"), identities);
        }
    }
}

fn configure_daemon(Daemon { host, node }: &mut Daemon, scheduler: SchedulerKind) {
    let group = &host.node.group;
    node.set_key("metrics_listen", host.get_socket_address(Port::Metrics));
    match group.kind {
        NodeKind::Authority => {
            node.set_key("listen", host.get_socket_address(Port::Directory));
        }
        NodeKind::Relay => {
            node.set_key("listen", host.get_socket_address(Port::Relay))
                .set_key("roles", &group.roles)
                .set_key("scheduler", scheduler);
        }
        NodeKind::Client => {
            node.set_key("socks_listen", host.get_socket_address(Port::Socks))
                .set_key("scheduler", scheduler);
        }
        NodeKind::Endpoint => {
            node.set_key("listen", host.get_socket_address(Port::Relay))
                .set_key("forward", host.get_socket_address(Port::LoadServer))
                .set_key("authorized_clients", ["*"])
                .set_key("scheduler", scheduler);
        }
        NodeKind::Server => {}
    }
    if group.roles.contains(&Role::Exit) {
        node.set_key(
            "exit_policy",
            [format!("accept {}.0.0.0/8:*", host.address.octets()[0])],
        );
    }
    node.config.extend(group.settings.clone());
}

/// An authority has nothing to list until relays start, so it only has to be listening.
pub(super) fn is_ready(daemon: &Daemon, expected_relay_count: usize) -> bool {
    let address = daemon.host.get_socket_address(Port::Metrics);
    let result = daemon.host.enter(|| {
        let relay_count =
            finchway_metrics::fetch_metrics(address)?.sum_samples("finchway_directory_relays");
        Ok(expected_relay_count == 0
            || relay_count >= expected_relay_count as f64 && finchway_metrics::is_ready(address))
    });
    result.unwrap_or(false)
}
