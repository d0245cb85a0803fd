//! Checks on a scenario that its types cannot express.

use std::ops::RangeInclusive;
use std::time::Duration;

use finchway_config::{Rate, Size, TimeSpan};

use super::rejection::{
    Rejection, find_node, require, require_bounds, require_name, require_range, require_unique,
    validate_each,
};
use super::{
    Change, Fault, FaultKind, HostStalls, MachineFault, Node, NodeGroup, NodeKind, RandomFaults,
    RegionDelay, Role, SCENARIO_VERSION, Scenario, Workload, WorkloadKind,
};

const NODE_COUNT_RANGE: RangeInclusive<usize> = 1..=100_000;
/// Every node has its own address, in which 18 bits number it.
const MAX_TOTAL_NODE_COUNT: usize = 250_000;
const MAX_CLIENTS_PER_PROCESS: usize = 1000;
const FLOW_COUNT_RANGE: RangeInclusive<usize> = 1..=1_000_000;
/// A listed peer has a port of its own.
const PEER_COUNT_RANGE: RangeInclusive<usize> = 1..=10_000;
const RATE_RANGE: RangeInclusive<Rate> =
    Rate::from_bits_per_second(8_000)..=Rate::from_bits_per_second(100_000_000_000);
const BURST_LOSS_DURATION_RANGE: RangeInclusive<TimeSpan> =
    MIN_INTERVAL..=TimeSpan(Duration::from_secs(60));
/// The kernel's smallest quota is 1 ms, and the period is 100 ms.
const INITCWND_RANGE: RangeInclusive<u32> = 1..=1000;
const CPU_QUOTA_RANGE: RangeInclusive<f64> = 0.01..=1024.0;
const MIN_INTERVAL: TimeSpan = TimeSpan(Duration::from_millis(1));

pub(super) fn validate_scenario(scenario: &Scenario) -> Result<(), Rejection> {
    require(
        scenario.version == SCENARIO_VERSION,
        "version",
        format_args!("expected `version = {SCENARIO_VERSION}`"),
    )?;
    validate_each("nodes", &scenario.nodes, validate_group)?;
    let node_count = scenario.nodes.iter().map(|group| group.count).sum();
    require_range("nodes", Some(node_count), 0..=MAX_TOTAL_NODE_COUNT)?;
    validate_each("region_delays", &scenario.region_delays, |entry| {
        validate_regions(entry, scenario)
    })?;
    validate_each(
        "machine_faults",
        &scenario.machine_faults,
        validate_machine_fault,
    )?;
    let nodes = scenario.list_nodes();
    let group_names = scenario.nodes.iter().map(|group| &group.name);
    require_unique(
        "nodes",
        group_names.chain(nodes.iter().map(|node| &node.name)),
    )?;
    require(
        scenario
            .nodes
            .iter()
            .any(|group| group.kind == NodeKind::Authority),
        "nodes",
        "expected a node with `kind = \"authority\"`",
    )?;
    validate_each("nodes", &scenario.nodes, |group| {
        validate_shared_link(group, &nodes).and_then(|()| validate_path(group, &nodes))
    })?;
    require(
        !scenario.workloads.is_empty(),
        "workloads",
        "expected at least one workload",
    )?;
    require_unique(
        "workloads",
        scenario.workloads.iter().map(|workload| &workload.name),
    )?;
    validate_each("workloads", &scenario.workloads, |workload| {
        validate_workload(workload, scenario, &nodes)
    })?;
    validate_each("faults", &scenario.faults, |fault| {
        validate_fault(fault, scenario, &nodes)
    })?;
    validate_each("random_faults", &scenario.random_faults, |rules| {
        validate_random_faults(rules, &nodes)
    })?;
    validate_each("host_stalls", &scenario.host_stalls, |rules| {
        validate_host_stalls(rules, &nodes)
    })?;
    validate_each("nodes", &scenario.nodes, |group| {
        validate_peers(group, scenario, &nodes)
    })?;
    validate_each("changes", &scenario.changes, |change| {
        validate_change(change, &nodes)
    })?;
    require(
        scenario.changes.is_sorted_by_key(|change| change.at),
        "changes",
        "expected changes in ascending order of `at`",
    )
}

fn validate_group(group: &NodeGroup) -> Result<(), Rejection> {
    require_name(&group.name)?;
    require_range("count", Some(group.count), NODE_COUNT_RANGE)?;
    let max_client_count = if group.kind == NodeKind::Client {
        MAX_CLIENTS_PER_PROCESS
    } else {
        1
    };
    require_range(
        "clients_per_process",
        Some(group.clients_per_process),
        1..=max_client_count,
    )?;
    require_range("uplink", group.uplink, RATE_RANGE)?;
    require_range("downlink", group.downlink, RATE_RANGE)?;
    validate_percentages([
        ("loss_percent", Some(group.loss_percent)),
        ("inbound_loss_percent", Some(group.inbound_loss_percent)),
        ("burst_loss_percent", Some(group.burst_loss_percent)),
        ("reorder_percent", Some(group.reorder_percent)),
    ])?;
    require_range(
        "burst_loss_duration",
        Some(group.burst_loss_duration),
        BURST_LOSS_DURATION_RANGE,
    )?;
    require_range("initcwnd", group.initcwnd, INITCWND_RANGE)?;
    require_range("cpu_quota", group.cpu_quota, CPU_QUOTA_RANGE)?;
    require(
        group.cpu_quota.is_none() || group.kind != NodeKind::Server,
        "cpu_quota",
        "a server has no process of its own",
    )?;
    require(
        (group.kind == NodeKind::Relay) != group.roles.is_empty(),
        "roles",
        "a relay requires at least one role, and other kinds take none",
    )
}

fn validate_regions(entry: &RegionDelay, scenario: &Scenario) -> Result<(), Rejection> {
    entry.between.iter().try_for_each(|name| {
        require(
            scenario
                .nodes
                .iter()
                .any(|group| group.region.as_ref() == Some(name)),
            "between",
            format_args!("no node has the region {name:?}"),
        )
    })
}

fn validate_machine_fault(fault: &MachineFault) -> Result<(), Rejection> {
    require_range("percent", Some(fault.percent), 0.1..=100.0)?;
    require(
        !matches!(fault.kind, FaultKind::CutLink | FaultKind::ChangeAddress),
        "kind",
        format_args!("{} does not apply to a machine", fault.kind),
    )
}

fn validate_shared_link(group: &NodeGroup, nodes: &[Node]) -> Result<(), Rejection> {
    let Some(name) = &group.share_link_with else {
        return Ok(());
    };
    let mut earlier_nodes = nodes
        .iter()
        .take_while(|node| node.group.name != group.name);
    require(
        earlier_nodes.any(|node| &node.name == name && node.group.share_link_with.is_none()),
        "share_link_with",
        format_args!("{name:?} names no earlier node that has its own link"),
    )?;
    require(
        group.uplink.or(group.downlink).is_none()
            && group.delay.max(group.jitter) == TimeSpan::default()
            && group.loss_percent == 0.0
            && !group.needs_delay_line(),
        "share_link_with",
        "a node on another node's link cannot set link properties",
    )
}

fn validate_peers(group: &NodeGroup, scenario: &Scenario, nodes: &[Node]) -> Result<(), Rejection> {
    let Some(peers) = group.peers else {
        return Ok(());
    };
    require_range("peers.count", Some(peers.count), PEER_COUNT_RANGE)?;
    require(
        group.kind == NodeKind::Server,
        "peers",
        "expected `kind = \"server\"`",
    )?;
    let relays = nodes
        .iter()
        .filter(|node| node.group.kind == NodeKind::Relay);
    require(
        relays.count() == 1,
        "peers",
        "expected exactly one relay in the scenario",
    )?;
    let mut all_peers = scenario.nodes.iter().filter_map(|group| group.peers);
    require(
        all_peers.any(|peers| !peers.anonymous),
        "peers",
        "expected some peers that are not anonymous",
    )?;
    require(
        scenario.phases.bare == TimeSpan::default(),
        "peers",
        "peers have no bare path; set `phases.bare = \"0 s\"`",
    )?;
    require(
        scenario.skip_history,
        "peers",
        "peers record no history; set `skip_history = true`",
    )
}

/// Peers extend their circuits to listed peers, and listed peers also exit to a server.
fn validate_peer_workload(
    workload: &Workload,
    source: &Node,
    destination: &Node,
) -> Result<(), Rejection> {
    let Some(peers) = source.group.peers else {
        return Ok(());
    };
    require(
        !matches!(workload.kind, WorkloadKind::Upload | WorkloadKind::Duplex),
        "kind",
        "peers do not upload",
    )?;
    require(
        !matches!(workload.kind, WorkloadKind::Push | WorkloadKind::Call)
            && !workload.kind.is_interrupted(),
        "kind",
        "peers do not push, call, cancel or reset",
    )?;
    require(
        !destination.group.peers.unwrap_or(peers).anonymous,
        "to",
        "expected a node with peers that are not anonymous",
    )
}

fn validate_path(group: &NodeGroup, nodes: &[Node]) -> Result<(), Rejection> {
    for role in Role::PATH {
        let key = format!("{role}s");
        let mut relays = nodes.iter().filter(|node| node.group.roles.contains(&role));
        for selector in group.get_relay_selectors(role) {
            require(
                relays.clone().any(|node| node.matches(selector)),
                &key,
                format_args!("{selector:?} names no relay with the role {role}"),
            )?;
        }
        require(
            !matches!(group.kind, NodeKind::Client | NodeKind::Service) || relays.next().is_some(),
            "kind",
            format_args!("a client requires a relay with the role {role}"),
        )?;
    }
    Ok(())
}

fn validate_workload(
    workload: &Workload,
    scenario: &Scenario,
    nodes: &[Node],
) -> Result<(), Rejection> {
    require_name(&workload.name)?;
    require_range("count", Some(workload.count), FLOW_COUNT_RANGE)?;
    require_range(
        "request_count",
        Some(workload.request_count),
        FLOW_COUNT_RANGE,
    )?;
    require_range(
        "connection_count",
        Some(workload.connection_count),
        1..=workload.request_count,
    )?;
    require_bounds("request_size", workload.request_size, Size(0))?;
    require_bounds("response_size", workload.response_size, Size(1))?;
    require_bounds("interval", workload.interval, MIN_INTERVAL)?;
    validate_stream_opening(workload)?;
    let destination = find_node("to", &workload.to, nodes)?;
    let source = find_node("from", &workload.from, nodes)?;
    validate_peer_workload(workload, source, destination)?;
    require(
        workload.direct || source.group.kind == NodeKind::Client || source.group.peers.is_some(),
        "from",
        format_args!(
            "{:?} is not a client, which requires `direct = true`",
            workload.from
        ),
    )?;
    require(
        workload.kind != WorkloadKind::Link
            || (workload.direct && destination.group.kind == NodeKind::Relay),
        "kind",
        "link requires `direct = true` and a relay in `to`",
    )?;
    require(
        !workload.kind.is_interrupted()
            || workload
                .stop
                .is_some_and(|stop| stop < scenario.phases.loaded),
        "kind",
        "cancel and reset require a `stop` within the loaded phase",
    )?;
    require(
        workload
            .stop
            .is_none_or(|stop| stop > workload.start.unwrap_or_default()),
        "stop",
        "expected a time after `start`",
    )?;
    workload.share_circuits_with.iter().try_for_each(|name| {
        require(
            scenario.workloads.iter().any(|other| &other.name == name),
            "share_circuits_with",
            format_args!("{name:?} names no workload"),
        )
    })
}

fn validate_stream_opening(workload: &Workload) -> Result<(), Rejection> {
    use WorkloadKind::{Download, Query, Upload};
    for (key, is_set) in [
        ("open_spread", workload.open_spread != TimeSpan::default()),
        (
            "prior_response_size",
            workload.prior_response_size.is_some(),
        ),
    ] {
        require(
            !is_set || matches!(workload.kind, Download | Upload | Query),
            key,
            "expected the kind download, upload or query",
        )?;
    }
    require(
        workload.prior_response_size != Some(Size(0)),
        "prior_response_size",
        "expected at least 1 B",
    )
}

fn validate_change(change: &Change, nodes: &[Node]) -> Result<(), Rejection> {
    let group = &find_node("node", &change.node, nodes)?.group;
    require(
        group.share_link_with.is_none(),
        "node",
        "expected a node that has its own link",
    )?;
    for (key, rate, initial_rate) in [
        ("uplink", change.uplink, group.uplink),
        ("downlink", change.downlink, group.downlink),
    ] {
        require_range(key, rate, RATE_RANGE)?;
        require(
            rate.is_none() || initial_rate.is_some(),
            key,
            format_args!("{:?} has no initial {key} rate", change.node),
        )?;
    }
    validate_percentages([
        ("loss_percent", change.loss_percent),
        ("inbound_loss_percent", change.inbound_loss_percent),
        ("burst_loss_percent", change.burst_loss_percent),
        ("reorder_percent", change.reorder_percent),
    ])
}

fn validate_percentages(values: [(&str, Option<f64>); 4]) -> Result<(), Rejection> {
    values
        .into_iter()
        .try_for_each(|(key, percent)| require_range(key, percent, 0.0..=100.0))
}

fn validate_fault(fault: &Fault, scenario: &Scenario, nodes: &[Node]) -> Result<(), Rejection> {
    validate_fault_target("node", &fault.node, fault.kind, nodes)?;
    require(
        (fault.kind == FaultKind::CutLink) == fault.peer.is_some(),
        "kind",
        "cut-link requires `peer`, and other kinds take none",
    )?;
    require(
        fault
            .peer
            .iter()
            .all(|peer| nodes.iter().any(|node| &node.name == peer)),
        "peer",
        "expected the name of a single node",
    )?;
    let mut conflicts = scenario
        .faults
        .iter()
        .filter(|other| !std::ptr::eq(*other, fault) && other.has_ended_process_at(fault.at));
    require(
        !fault.kind.ends_process()
            || !conflicts.any(|other| {
                nodes
                    .iter()
                    .any(|node| node.matches(&fault.node) && node.matches(&other.node))
            }),
        "at",
        "another fault has already ended the process at this time",
    )
}

fn validate_random_faults(rules: &RandomFaults, nodes: &[Node]) -> Result<(), Rejection> {
    require(
        !rules.kinds.is_empty(),
        "kinds",
        "expected at least one kind",
    )?;
    require(
        !rules.nodes.is_empty(),
        "nodes",
        "expected at least one node",
    )?;
    require_bounds("interval", rules.interval, MIN_INTERVAL)?;
    require_bounds("duration", rules.duration, MIN_INTERVAL)?;
    require_range(
        "max_concurrent",
        Some(rules.max_concurrent),
        NODE_COUNT_RANGE,
    )?;
    rules.nodes.iter().try_for_each(|selector| {
        rules
            .kinds
            .iter()
            .try_for_each(|&kind| validate_fault_target("nodes", selector, kind, nodes))
    })
}

fn validate_host_stalls(rules: &HostStalls, nodes: &[Node]) -> Result<(), Rejection> {
    require_range("percent", Some(rules.percent), 0.0..=100.0)?;
    require_bounds("interval", rules.interval, MIN_INTERVAL)?;
    require_bounds("duration", rules.duration, MIN_INTERVAL)?;
    require(
        rules.stop > rules.start,
        "stop",
        "expected a time after `start`",
    )?;
    (rules.nodes.iter()).try_for_each(|selector| find_node("nodes", selector, nodes).map(drop))
}

fn validate_fault_target(
    key: &str,
    selector: &str,
    kind: FaultKind,
    nodes: &[Node],
) -> Result<(), Rejection> {
    let node_kind = find_node(key, selector, nodes)?.group.kind;
    let is_applicable = match kind {
        FaultKind::ChangeAddress => matches!(node_kind, NodeKind::Client | NodeKind::Service),
        _ => node_kind != NodeKind::Server,
    };
    require(
        is_applicable,
        key,
        format_args!("{kind} does not apply to the {node_kind} {selector:?}"),
    )
}
