//! `finchway testnet random`: draws a small scenario, to test on inputs that nobody tuned for.

mod transient_fault;

use std::io::{self, Write};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use finchway_config::{Rate, Size, TimeSpan};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};

use crate::scenario::{
    Bounds, CongestionControl, NodeGroup, NodeKind, Phases, QueueKind, Role, SCENARIO_VERSION,
    Scenario, Workload, WorkloadKind,
};
pub use transient_fault::draw_fault_scenario;

#[derive(Debug, clap::Args)]
pub struct RandomArguments {
    /// The same seed gives the same scenario
    #[arg(long, value_name = "N")]
    seed: u64,
    /// Draw a slower network with one transient fault, from which it must recover in 10 s
    #[arg(long)]
    transient_fault: bool,
}

pub fn print_random_scenario(arguments: RandomArguments) -> Result<()> {
    let scenario = match arguments.transient_fault {
        true => draw_fault_scenario(arguments.seed),
        false => draw_scenario(arguments.seed),
    };
    Ok(io::stdout().write_all(toml::to_string(&scenario)?.as_bytes())?)
}

/// Draws a lossless network on which interactive traffic needs under a third of any link, so that
/// all promises apply.
pub fn draw_scenario(seed: u64) -> Scenario {
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut nodes = vec![create_host(NodeKind::Authority)];
    for suffix in ('a'..).take(rng.random_range(1..=3)) {
        nodes.push(NodeGroup {
            name: format!("server-{suffix}"),
            labels: vec!["server".to_owned()],
            delay: from_milliseconds(draw_log_uniform(rng, 1.0..101.0)),
            ..create_host(NodeKind::Server)
        });
    }
    for role in Role::PATH {
        for suffix in ('a'..).take(rng.random_range(1..=3)) {
            let name = format!("{role}-{suffix}");
            nodes.push(NodeGroup {
                name,
                roles: vec![role],
                ..draw_access_link(rng, 10.0..120.0)
            });
        }
    }
    nodes.push(NodeGroup {
        name: "client".to_owned(),
        kind: NodeKind::Client,
        count: rng.random_range(2..=10),
        ..draw_access_link(rng, 5.0..100.0)
    });
    Scenario {
        version: SCENARIO_VERSION,
        description: format!("Drawn by `finchway testnet random --seed {seed}`."),
        congestion_control: draw_congestion_control(rng),
        phases: Phases {
            setup: from_milliseconds(3000),
            bare: TimeSpan::default(),
            idle: from_milliseconds(12_000),
            warm_up: from_milliseconds(6000),
            loaded: from_milliseconds(15_000),
            ..Phases::default()
        },
        nodes,
        workloads: draw_workloads(rng),
        ..Scenario::default()
    }
}

fn create_host(kind: NodeKind) -> NodeGroup {
    NodeGroup {
        name: kind.to_string(),
        kind,
        ..NodeGroup::default()
    }
}

fn draw_congestion_control(rng: &mut impl Rng) -> CongestionControl {
    match rng.random() {
        true => CongestionControl::Cubic,
        false => CongestionControl::Bbr,
    }
}

fn draw_access_link(rng: &mut impl Rng, uplink_megabits: Range<f64>) -> NodeGroup {
    let to_rate = |megabits: u64| Rate::from_bits_per_second(megabits * 1_000_000);
    let uplink = draw_log_uniform(rng, uplink_megabits);
    let downlink_factor = if rng.random() {
        1
    } else {
        rng.random_range(2..=6)
    };
    NodeGroup {
        queue: [QueueKind::Fifo, QueueKind::FqCodel, QueueKind::Cake][rng.random_range(0..3)],
        uplink: Some(to_rate(uplink)),
        downlink: Some(to_rate(uplink * downlink_factor)),
        fifo: from_milliseconds(draw_log_uniform(rng, 20.0..1000.0)),
        delay: from_milliseconds(draw_log_uniform(rng, 1.0..60.0)),
        jitter: from_milliseconds(draw_log_uniform(rng, 0.1..5.0)),
        ..NodeGroup::default()
    }
}

fn draw_workloads(rng: &mut impl Rng) -> Vec<Workload> {
    let late_start = from_milliseconds(rng.random_range(0..10_000));
    let mut draw_workload = |name: &str, kind, counts| Workload {
        name: name.to_owned(),
        kind,
        count: draw_log_uniform(rng, counts) as usize,
        ..Workload::default()
    };
    let mut workloads = vec![
        draw_workload("chat", WorkloadKind::Interactive, 20.0..40.0),
        Workload {
            interval: Bounds(from_milliseconds(20), from_milliseconds(150)),
            response_size: Bounds(Size(50), Size(400)),
            request_size: Bounds(Size(50), Size(100)),
            ..draw_workload("typing", WorkloadKind::Interactive, 3.0..10.0)
        },
        draw_workload("download", WorkloadKind::Download, 2.0..200.0),
        Workload {
            start: Some(late_start),
            start_spread: Some(from_milliseconds(1000)),
            ..draw_workload("late-download", WorkloadKind::Download, 2.0..50.0)
        },
        draw_workload("upload", WorkloadKind::Upload, 0.2..50.0),
        Workload {
            response_size: Bounds(Size(50_000), Size(2_000_000)),
            ..draw_workload("churn", WorkloadKind::Churn, 0.2..50.0)
        },
    ];
    workloads.retain(|workload| workload.count > 0);
    workloads
}

/// Rounds down, so a range that starts below 1 sometimes gives 0.
fn draw_log_uniform(rng: &mut impl Rng, range: Range<f64>) -> u64 {
    rng.random_range(range.start.ln()..range.end.ln()).exp() as u64
}

fn from_milliseconds(milliseconds: u64) -> TimeSpan {
    TimeSpan(Duration::from_millis(milliseconds))
}
