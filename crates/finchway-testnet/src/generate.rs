//! `finchway testnet generate`: a scenario with the proportions of a public relay network.
//!
//! Every client selects its paths freely. The network is idle but for the probes until the loaded
//! phase, so that the opening of all other streams is measured.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use clap::builder::RangedU64ValueParser;
use finchway_config::{Rate, Size, TimeSpan};

use crate::scenario::{
    Bounds, Fault, FaultKind, MachineFault, NodeGroup, NodeKind, RandomFaults, Role, Scenario,
    Target, Workload, WorkloadKind,
};

/// Relay capacity in Mbit/s by quantile, interpolated on a logarithmic scale.
const CAPACITY_QUANTILES: [(f64, f64); 6] = [
    (0.0, 2.0),
    (0.1, 6.0),
    (0.5, 30.0),
    (0.9, 160.0),
    (0.99, 400.0),
    (1.0, 1000.0),
];
const MIN_UPLINK_MEGABITS: u64 = 5;
/// Each region's share of the nodes. `generate.toml` has the delays between them.
const REGIONS: [(&str, f64); 3] = [("europe", 0.6), ("america", 0.3), ("asia", 0.1)];

/// Name and roles, with the class's share of the relays.
const RELAY_CLASSES: [((&str, &[Role]), f64); 3] = [
    (("exit", &[Role::Exit]), 0.15),
    (("middle", &[Role::Middle]), 0.32),
    (("guard", &[Role::Guard, Role::Middle]), 0.53),
];

/// The share of the clients whose stream is open from the start, and so has an idle latency.
const PROBE_SHARE: f64 = 0.05;
const PROBE_INTERVAL_SECONDS: f64 = 2.0;
const UPLOAD_SHARE_OF_BULK: f64 = 0.1;
/// The time within which all other streams open.
const OPENING_SECONDS: f64 = 10.0;
const CHAT_BYTE_SHARE: f64 = 0.12;
/// The payload of all flows as a share of the exits' uplinks.
const PAYLOAD_SHARE: f64 = 0.8;
/// Keeps a chat flow low-rate in a network with few clients.
const MIN_CHAT_INTERVAL_SECONDS: f64 = 0.5;
const MAX_STANDBY_STALL_MS: f64 = 1000.0;
const MAX_SURVIVOR_STALL_MS: f64 = 1500.0;
/// An overloaded relay advertises this multiple of its rate.
const OVERLOAD_FACTOR: u64 = 4;
const VISITORS_PER_SERVICE: usize = 10;
const CLIENTS_PER_FETCH_FLOW: usize = 100;
const RELAYS_PER_SERVER: usize = 13;

#[derive(Debug, clap::Args)]
pub struct GenerateArguments {
    /// The number of relays
    #[arg(long, value_name = "N", default_value_t = 6500, value_parser = parse_count(34, 65_000))]
    relays: usize,
    /// The number of clients, each with one long-lived stream
    #[arg(long, value_name = "N", default_value_t = 60_000, value_parser = parse_count(100, 150_000))]
    clients: usize,
    /// The number of directory authorities
    #[arg(long, value_name = "N", default_value_t = 9, value_parser = parse_count(1, 15))]
    authorities: usize,
    /// The number of clients that share a process and a copy of the directory
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = parse_count(1, 1000))]
    clients_per_process: usize,
    /// Divides every relay's rate, down to 5 Mbit/s, so that the machines can carry the traffic
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = parse_count(1, 200))]
    rate_divisor: usize,
    /// The share of the clients that download or upload without end
    #[arg(long, value_name = "PERCENT", default_value_t = 8, value_parser = parse_count(1, 50))]
    bulk_clients: usize,
    /// The mean time between two restarts of one relay, or "0 s" for no churn
    #[arg(long, value_name = "DURATION", default_value = "2 h")]
    relay_uptime: TimeSpan,
    /// Cuts off relays with this share of the capacity together, for 10 s under load
    #[arg(long, value_name = "PERCENT", value_parser = parse_count(1, 30))]
    failed_capacity: Option<usize>,
    /// The share of the capacity whose relays advertise four times their rate
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = parse_count(0, 30))]
    overloaded_capacity: usize,
    /// The number of hidden services, each of which has ten further clients
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = parse_count(0, 1000))]
    hidden_services: usize,
    /// Kills this share of the machines under load, then pauses as many, then cuts off as many
    #[arg(long, value_name = "PERCENT", value_parser = parse_count(1, 30))]
    machine_failures: Option<usize>,
    /// Expects you to kill, pause or cut off real machines under load
    #[arg(long, conflicts_with = "machine_failures")]
    external_failures: bool,
}

pub fn print_generated_scenario(arguments: &GenerateArguments) -> Result<()> {
    Ok(io::stdout().write_all(toml::to_string(&generate_scenario(arguments))?.as_bytes())?)
}

fn parse_count(min: u64, max: u64) -> RangedU64ValueParser<usize> {
    (min..=max).into()
}

fn generate_scenario(arguments: &GenerateArguments) -> Scenario {
    let mut scenario: Scenario =
        toml::from_str(include_str!("generate.toml")).expect("the template is a scenario");
    scenario.description = format!(
        "{} relays, with rates divided by {}, and {} clients.",
        arguments.relays, arguments.rate_divisor, arguments.clients
    );
    let authority = NodeGroup {
        uplink: Some(from_megabits(200)),
        downlink: Some(from_megabits(200)),
        ..create_group(NodeKind::Authority, "authority", arguments.authorities)
    };
    scenario.nodes.extend(split_by_region(&authority));
    add_relays(&mut scenario, arguments);
    overload_relays(&mut scenario, arguments.overloaded_capacity);
    let server = create_group(
        NodeKind::Server,
        "server",
        arguments.relays.div_ceil(RELAYS_PER_SERVER),
    );
    scenario.nodes.extend(split_by_region(&server));
    add_clients(&mut scenario, arguments);
    add_services(&mut scenario, arguments);
    scenario.external_machine_faults = arguments.external_failures;
    if arguments.machine_failures.is_some() || arguments.external_failures {
        scenario.phases.loaded = from_seconds(75.0);
        add_target(
            &mut scenario,
            "history.standby_stall_ms.p99",
            MAX_STANDBY_STALL_MS,
        );
    } else if arguments.failed_capacity.is_none() {
        add_fetches(&mut scenario, arguments);
    }
    add_faults(&mut scenario, arguments);
    scenario
}

fn add_target(scenario: &mut Scenario, path: &str, max: f64) {
    let target = Target {
        max: Some(max),
        ..Target::default()
    };
    scenario.targets.insert(path.to_owned(), target);
}

fn add_relays(scenario: &mut Scenario, arguments: &GenerateArguments) {
    for ((name, roles), count) in apportion_count(arguments.relays, RELAY_CLASSES) {
        let mut template = create_group(NodeKind::Relay, name, count);
        template.labels.push("relay".to_owned());
        template.roles = roles.to_vec();
        for group in split_by_region(&template) {
            let rates: Vec<_> = list_capacities(group.count)
                .map(|capacity| (capacity / arguments.rate_divisor as f64).round() as u64)
                .map(|megabits| megabits.max(MIN_UPLINK_MEGABITS))
                .collect();
            scenario
                .nodes
                .extend(rates.chunk_by(u64::eq).map(|equal_rates| {
                    let rate = from_megabits(equal_rates[0]);
                    NodeGroup {
                        name: format!("{}-{}m", group.name, equal_rates[0]),
                        count: equal_rates.len(),
                        uplink: Some(rate),
                        downlink: Some(rate),
                        settings: toml::toml! { advertised_bandwidth = (rate.to_string()) },
                        ..group.clone()
                    }
                }));
        }
    }
}

/// Returns the group and the name of evenly spaced relays that have `percent` of the capacity, and about
/// as much of each class and region.
fn select_relays(scenario: &Scenario, percent: usize) -> Vec<(String, String)> {
    let mut deficit = 0.0;
    let relays = scenario.list_nodes().into_iter().filter(|node| {
        let Some(rate) = node.group.uplink.filter(|_| node.matches("relay")) else {
            return false;
        };
        let rate = rate.as_bytes_per_second() as f64;
        deficit += rate * percent as f64 / 100.0;
        let is_selected = deficit >= rate / 2.0;
        deficit -= f64::from(is_selected) * rate;
        is_selected
    });
    Vec::from_iter(relays.map(|node| (node.group.name.clone(), node.name)))
}

/// Moves each selected relay to a group of its own, whose weight exceeds its rate.
fn overload_relays(scenario: &mut Scenario, percent: usize) {
    for (group_name, name) in select_relays(scenario, percent) {
        let mut groups = scenario.nodes.iter_mut();
        let group = (groups.find(|group| group.name == group_name)).expect("the relay has a group");
        group.count -= 1;
        let rate = group.uplink.expect("a relay has an uplink");
        let claim = Rate::from_bits_per_second(OVERLOAD_FACTOR * rate.as_bits_per_second());
        let mut relay = NodeGroup {
            name: format!("{name}-overloaded"),
            count: 1,
            settings: toml::toml! { advertised_bandwidth = (claim.to_string()) },
            ..group.clone()
        };
        relay.labels.push("overloaded".to_owned());
        scenario.nodes.push(relay);
    }
    scenario.nodes.retain(|group| group.count > 0);
}

fn add_services(scenario: &mut Scenario, arguments: &GenerateArguments) {
    if arguments.hidden_services == 0 {
        return;
    }
    let service = create_group(NodeKind::Service, "service", arguments.hidden_services);
    scenario.nodes.extend(split_by_region(&service));
    let count = VISITORS_PER_SERVICE * arguments.hidden_services;
    let workload = Workload {
        to: "service".to_owned(),
        interval: spread_interval(PROBE_INTERVAL_SECONDS),
        ..add_client_group(scenario, "visit", count, arguments)
    };
    scenario.workloads.push(workload);
}

/// Adds `count` clients, and returns a workload in which each opens one stream as the load starts.
fn add_client_group(
    scenario: &mut Scenario,
    name: &str,
    count: usize,
    arguments: &GenerateArguments,
) -> Workload {
    let label = format!("{name}-client");
    let process_count = count.div_ceil(arguments.clients_per_process);
    scenario.nodes.extend(split_by_region(&NodeGroup {
        clients_per_process: count.div_ceil(process_count),
        ..create_group(NodeKind::Client, &label, process_count)
    }));
    Workload {
        name: name.to_owned(),
        count,
        from: label,
        retry_refusals: true,
        start: Some(TimeSpan::default()),
        start_spread: Some(from_seconds(OPENING_SECONDS)),
        ..Workload::default()
    }
}

fn add_clients(scenario: &mut Scenario, arguments: &GenerateArguments) {
    let bulk_share = arguments.bulk_clients as f64 / 100.0;
    let classes = [
        (
            ("download", WorkloadKind::Download),
            bulk_share * (1.0 - UPLOAD_SHARE_OF_BULK),
        ),
        (
            ("upload", WorkloadKind::Upload),
            bulk_share * UPLOAD_SHARE_OF_BULK,
        ),
        (("probe", WorkloadKind::Interactive), PROBE_SHARE),
        (
            ("chat", WorkloadKind::Interactive),
            1.0 - bulk_share - PROBE_SHARE,
        ),
    ];
    for ((name, kind), count) in apportion_count(arguments.clients, classes) {
        let mut workload = Workload {
            kind,
            ..add_client_group(scenario, name, count, arguments)
        };
        if name == "probe" {
            (workload.start, workload.start_spread) = (None, None);
            workload.interval = spread_interval(PROBE_INTERVAL_SECONDS);
        } else if name == "chat" {
            workload.interval = spread_interval(compute_chat_interval(scenario, &workload));
        }
        scenario.workloads.push(workload);
    }
}

/// New circuits under load exercise admission. After failures the resumes do that.
fn add_fetches(scenario: &mut Scenario, arguments: &GenerateArguments) {
    scenario.workloads.push(Workload {
        name: "fetch".to_owned(),
        kind: WorkloadKind::Fetch,
        count: arguments.clients / CLIENTS_PER_FETCH_FLOW,
        from: "chat-client".to_owned(),
        interval: spread_interval(5.0),
        ..Workload::default()
    });
}

/// Returns the mean interval in seconds at which `chat` moves `CHAT_BYTE_SHARE` of the bytes.
fn compute_chat_interval(scenario: &Scenario, chat: &Workload) -> f64 {
    let exits = scenario
        .nodes
        .iter()
        .filter(|group| group.roles.contains(&Role::Exit));
    let exit_rate: u64 = exits
        .filter_map(|group| Some(group.uplink?.as_bytes_per_second() * group.count as u64))
        .sum();
    let compute_mean = |Bounds(Size(min), Size(max))| (min + max) as f64 / 2.0;
    let exchange_bytes = compute_mean(chat.request_size) + compute_mean(chat.response_size);
    let chat_rate = exit_rate as f64 * PAYLOAD_SHARE * CHAT_BYTE_SHARE;
    (exchange_bytes * chat.count as f64 / chat_rate).max(MIN_CHAT_INTERVAL_SECONDS)
}

fn add_faults(scenario: &mut Scenario, arguments: &GenerateArguments) {
    let uptime = arguments.relay_uptime.as_duration();
    scenario
        .random_faults
        .extend((!uptime.is_zero()).then(|| RandomFaults {
            kinds: vec![
                FaultKind::Terminate,
                FaultKind::Kill,
                FaultKind::KillEmptyData,
            ],
            nodes: vec!["relay".to_owned()],
            interval: spread_interval(uptime.as_secs_f64() / arguments.relays as f64),
            duration: spread_interval(10.0),
            max_concurrent: arguments.relays / 20,
        }));
    if let Some(percent) = arguments.failed_capacity {
        let relays = select_relays(scenario, percent).into_iter();
        scenario.faults.extend(relays.map(|(_, node)| Fault {
            at: from_seconds(20.0),
            kind: FaultKind::Cut,
            node,
            peer: None,
            duration: Some(from_seconds(10.0)),
        }));
        add_target(
            scenario,
            "history.survivor_stall_ms.p99",
            MAX_SURVIVOR_STALL_MS,
        );
    }
    if let Some(percent) = arguments.machine_failures {
        let faults = [
            (20.0, FaultKind::Kill),
            (35.0, FaultKind::Pause),
            (55.0, FaultKind::Cut),
        ];
        scenario
            .machine_faults
            .extend(faults.map(|(start_seconds, kind)| MachineFault {
                at: from_seconds(start_seconds),
                kind,
                percent: percent as f64,
                duration: (!kind.ends_process()).then(|| from_seconds(10.0)),
            }));
    }
}

fn create_group(kind: NodeKind, label: &str, count: usize) -> NodeGroup {
    NodeGroup {
        name: label.to_owned(),
        labels: vec![label.to_owned()],
        kind,
        count,
        delay: from_seconds(0.01),
        ..NodeGroup::default()
    }
}

fn split_by_region(group: &NodeGroup) -> impl Iterator<Item = NodeGroup> {
    apportion_count(group.count, REGIONS).map(|(region, count)| NodeGroup {
        name: format!("{}-{region}", group.name),
        count,
        region: Some(region.to_owned()),
        ..group.clone()
    })
}

/// Divides `total_count` among `classes`, whose shares add up to 1, and omits those that get none.
fn apportion_count<T>(
    total_count: usize,
    classes: impl IntoIterator<Item = (T, f64)>,
) -> impl Iterator<Item = (T, usize)> {
    let mut cumulative_share = 0.0;
    let round_count = move |share: f64| (total_count as f64 * share).round() as usize;
    classes.into_iter().filter_map(move |(class, share)| {
        let previous_count = round_count(cumulative_share);
        cumulative_share += share;
        let count = round_count(cumulative_share) - previous_count;
        (count > 0).then_some((class, count))
    })
}

/// Returns `count` evenly spaced quantiles of the capacity in Mbit/s, in ascending order.
fn list_capacities(count: usize) -> impl Iterator<Item = f64> {
    (0..count).map(move |index| {
        let quantile = (index as f64 + 0.5) / count as f64;
        let upper_index = CAPACITY_QUANTILES.partition_point(|point| point.0 < quantile);
        let [lower, upper] = [upper_index - 1, upper_index].map(|index| CAPACITY_QUANTILES[index]);
        lower.1 * (upper.1 / lower.1).powf((quantile - lower.0) / (upper.0 - lower.0))
    })
}

fn spread_interval(mean_seconds: f64) -> Bounds<TimeSpan> {
    Bounds(
        from_seconds(mean_seconds * 0.5),
        from_seconds(mean_seconds * 1.5),
    )
}

/// Rounds up to a millisecond.
fn from_seconds(seconds: f64) -> TimeSpan {
    TimeSpan(Duration::from_millis((seconds * 1e3).ceil() as u64))
}

fn from_megabits(megabits: u64) -> Rate {
    Rate::from_bits_per_second(megabits * 1_000_000)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Generates a scenario and loads it as a user would.
    fn load_scenario(relays: usize, clients: usize, rate_divisor: usize) -> Scenario {
        let scenario = generate_scenario(&GenerateArguments {
            relays,
            clients,
            authorities: 9,
            clients_per_process: 20,
            rate_divisor,
            bulk_clients: 8,
            relay_uptime: from_seconds(7200.0),
            failed_capacity: Some(20),
            overloaded_capacity: 5,
            hidden_services: 2,
            machine_failures: Some(5),
            external_failures: false,
        });
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, toml::to_string(&scenario).unwrap()).unwrap();
        Scenario::load(file.path()).unwrap()
    }

    fn list_sorted_megabits(scenario: &Scenario) -> Vec<u64> {
        let relays = scenario
            .list_nodes()
            .into_iter()
            .filter(|node| node.matches("relay"));
        let mut rates: Vec<_> = relays
            .map(|node| node.group.uplink.unwrap().as_bits_per_second() / 1_000_000)
            .collect();
        rates.sort_unstable();
        rates
    }

    #[test]
    fn unscaled_capacity_has_the_stated_percentiles() {
        let rates = list_sorted_megabits(&load_scenario(6500, 60_000, 1));
        for (percent, expected) in [(50, 30), (90, 160), (99, 400)] {
            let actual = rates[rates.len() * percent / 100];
            assert!(
                actual.abs_diff(expected) <= expected / 20,
                "p{percent} is {actual}"
            );
        }
    }

    #[test]
    fn failed_and_overloaded_relays_have_their_shares_of_the_capacity() {
        let scenario = load_scenario(640, 6000, 10);
        let sum_rates = |selector: &str| -> u64 {
            let nodes = scenario
                .list_nodes()
                .into_iter()
                .filter(|node| node.matches(selector));
            nodes
                .map(|node| node.group.uplink.unwrap().as_bytes_per_second())
                .sum()
        };
        let failed_rate = scenario
            .faults
            .iter()
            .map(|fault| sum_rates(&fault.node))
            .sum();
        let percents = [failed_rate, sum_rates("overloaded")]
            .map(|rate| (100.0 * rate as f64 / sum_rates("relay") as f64).round());
        assert_eq!(percents, [20.0, 5.0]);
    }

    #[test]
    fn every_size_has_the_requested_counts_and_the_minimum_uplink() {
        for (relay_count, client_count) in [(34, 100), (77, 1234), (6500, 60_000)] {
            let scenario = load_scenario(relay_count, client_count, 10);
            let rates = list_sorted_megabits(&scenario);
            assert_eq!((rates.len(), rates[0]), (relay_count, MIN_UPLINK_MEGABITS));
            let flow_counts: Vec<_> = scenario
                .workloads
                .iter()
                .map(|workload| workload.count)
                .collect();
            assert_eq!(flow_counts[..4].iter().sum::<usize>(), client_count);
            assert_eq!(
                flow_counts[0] + flow_counts[1],
                (client_count * 8 + 50) / 100
            );
        }
    }
}
