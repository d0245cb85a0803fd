//! Draws a small network with one transient fault, and the target that it recovers from it.

use std::time::Duration;

use finchway_config::{Rate, Size, TimeSpan};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt, SeedableRng};

use super::{
    create_host, draw_access_link, draw_congestion_control, draw_log_uniform, from_milliseconds,
};
use crate::scenario::{
    Bounds, Change, Fault, FaultKind, NodeGroup, NodeKind, Phases, Role, SCENARIO_VERSION,
    Scenario, Target, Workload, WorkloadKind,
};

/// From the start of the loaded phase. With the warm-up, it gives the earlier state 14 s.
const FAULT_START_MS: u64 = 12_000;
const MAX_RECOVERY_MS: u64 = 10_000;
/// A recovery counts only if it has lasted for 5 s.
const OBSERVATION_MS: u64 = MAX_RECOVERY_MS + 6000;

#[derive(Clone, Copy, Debug)]
enum Trigger {
    Delay,
    Loss,
    SlowLine,
    Crowd,
    Fault(FaultKind),
}

const TRIGGERS: [Trigger; 9] = [
    Trigger::Delay,
    Trigger::Loss,
    Trigger::SlowLine,
    Trigger::Crowd,
    Trigger::Fault(FaultKind::Kill),
    Trigger::Fault(FaultKind::Pause),
    Trigger::Fault(FaultKind::Cut),
    Trigger::Fault(FaultKind::CutInbound),
    Trigger::Fault(FaultKind::CutOutbound),
];

/// The lines are slow, because the CPU time of a run follows its number of packets.
pub fn draw_fault_scenario(seed: u64) -> Scenario {
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let trigger = *TRIGGERS.choose(rng).expect("TRIGGERS is not empty");
    let duration_ms = draw_log_uniform(rng, 500.0..10_000.0);
    let mut scenario = Scenario {
        version: SCENARIO_VERSION,
        description: format!(
            "Drawn by `finchway testnet random --transient-fault --seed {seed}`: {trigger:?} for \
             {duration_ms} ms."
        ),
        congestion_control: draw_congestion_control(rng),
        phases: Phases {
            setup: from_milliseconds(2000),
            bare: TimeSpan::default(),
            idle: from_milliseconds(2000),
            warm_up: from_milliseconds(2000),
            loaded: from_milliseconds(FAULT_START_MS + duration_ms + OBSERVATION_MS),
            drain: from_milliseconds(2000),
        },
        nodes: draw_nodes(rng),
        workloads: draw_workloads(rng),
        ..Scenario::default()
    };
    add_trigger(rng, &mut scenario, trigger, duration_ms);
    let target = Target {
        max: Some(Duration::from_millis(MAX_RECOVERY_MS).as_secs_f64()),
        ..Target::default()
    };
    let path = format!("changes.{}.recovery_seconds", scenario.changes.len() - 1);
    scenario.targets.insert(path, target);
    scenario
}

fn draw_nodes(rng: &mut impl Rng) -> Vec<NodeGroup> {
    let mut nodes = vec![
        create_host(NodeKind::Authority),
        NodeGroup {
            delay: from_milliseconds(draw_log_uniform(rng, 1.0..40.0)),
            ..create_host(NodeKind::Server)
        },
    ];
    for role in Role::PATH {
        // The exits are the bottleneck of most networks.
        let min_count = if role == Role::Exit { 1 } else { 2 };
        for suffix in ('a'..).take(rng.random_range(min_count..=min_count + 1)) {
            nodes.push(NodeGroup {
                name: format!("{role}-{suffix}"),
                roles: vec![role],
                ..draw_access_link(rng, 2.0..6.0)
            });
        }
    }
    nodes.push(NodeGroup {
        name: "client".to_owned(),
        kind: NodeKind::Client,
        count: rng.random_range(2..=4),
        clients_per_process: 2,
        ..draw_access_link(rng, 5.0..50.0)
    });
    nodes
}

/// Chat needs under a third of any line. Each fetch is a new user, and so shows admission.
fn draw_workloads(rng: &mut impl Rng) -> Vec<Workload> {
    let mut draw_workload = |name: &str, kind, counts| Workload {
        name: name.to_owned(),
        kind,
        count: draw_log_uniform(rng, counts) as usize,
        retry_refusals: kind != WorkloadKind::Fetch,
        ..Workload::default()
    };
    let mut workloads = vec![
        Workload {
            response_size: Bounds(Size(200), Size(1000)),
            ..draw_workload("chat", WorkloadKind::Interactive, 10.0..20.0)
        },
        Workload {
            interval: Bounds(from_milliseconds(1000), from_milliseconds(1000)),
            ..draw_workload("fetch", WorkloadKind::Fetch, 1.0..2.0)
        },
        draw_workload("download", WorkloadKind::Download, 3.0..16.0),
        draw_workload("upload", WorkloadKind::Upload, 0.3..4.0),
    ];
    workloads.retain(|workload| workload.count > 0);
    workloads
}

/// Adds a pair of changes for each affected node. The last change is at the end of the trigger.
fn add_trigger(rng: &mut impl Rng, scenario: &mut Scenario, trigger: Trigger, duration_ms: u64) {
    let [start, end] = [FAULT_START_MS, FAULT_START_MS + duration_ms].map(from_milliseconds);
    let affected_nodes = draw_affected_nodes(rng, &scenario.nodes, trigger);
    for node in &affected_nodes {
        let [mut onset, mut repair] = [start, end].map(|at| Change {
            at,
            node: node.name.clone(),
            ..Change::default()
        });
        match trigger {
            Trigger::Delay => {
                onset.delay = Some(from_milliseconds(draw_log_uniform(rng, 100.0..2000.0)));
                repair.delay = Some(node.delay);
            }
            Trigger::Loss => {
                onset.loss_percent = Some(draw_log_uniform(rng, 2.0..50.0) as f64);
                repair.loss_percent = Some(0.0);
            }
            Trigger::SlowLine => {
                let divisor = draw_log_uniform(rng, 2.0..20.0);
                let divide = |rate: Rate| {
                    Rate::from_bits_per_second(rate.as_bits_per_second() / divisor / 1000 * 1000)
                };
                (onset.uplink, onset.downlink) =
                    (node.uplink.map(divide), node.downlink.map(divide));
                (repair.uplink, repair.downlink) = (node.uplink, node.downlink);
            }
            Trigger::Fault(kind) => scenario.faults.push(Fault {
                at: start,
                kind,
                node: node.name.clone(),
                peer: None,
                duration: Some(from_milliseconds(duration_ms)),
            }),
            Trigger::Crowd => {}
        }
        scenario.changes.extend([onset, repair]);
    }
    scenario.changes.sort_by_key(|change| change.at);
    if let Trigger::Crowd = trigger {
        scenario.nodes.push(NodeGroup {
            name: "crowd".to_owned(),
            clients_per_process: rng.random_range(5..=20),
            delay: from_milliseconds(10),
            ..create_host(NodeKind::Client)
        });
        scenario.workloads.push(Workload {
            name: "crowd".to_owned(),
            from: "crowd".to_owned(),
            count: draw_log_uniform(rng, 100.0..600.0) as usize,
            start: Some(start),
            stop: Some(end),
            interval: Bounds(from_milliseconds(1000), from_milliseconds(3000)),
            ..Workload::default()
        });
    }
}

/// Draws between one and all of the shaped node groups, and mostly few.
fn draw_affected_nodes(
    rng: &mut impl Rng,
    nodes: &[NodeGroup],
    trigger: Trigger,
) -> Vec<NodeGroup> {
    // A stream ends with the process of its client or exit, and its flow opens no other.
    let ends_streams = |node: &NodeGroup| {
        matches!(trigger, Trigger::Fault(kind) if kind.ends_process())
            && (node.kind == NodeKind::Client || node.roles.contains(&Role::Exit))
    };
    let mut candidates = nodes.to_vec();
    candidates.retain(|node| node.uplink.is_some() && !ends_streams(node));
    candidates.shuffle(rng);
    let count = draw_log_uniform(rng, 1.0..candidates.len() as f64 + 1.0);
    candidates.truncate(count as usize);
    candidates
}
