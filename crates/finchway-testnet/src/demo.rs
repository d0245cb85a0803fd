//! `finchway demo`: compares the schedulers on a small saturated network.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use finchway_scheduler::SchedulerKind;

use crate::distributed::Barrier;
use crate::experiment::Experiment;
use crate::network::Network;
use crate::report::{Report, check_correctness};
use crate::sandbox::{get_search_path, is_inside_sandbox, run_in_sandbox};
use crate::scenario::Scenario;
use crate::table::{Table, format_distribution, format_number};

const SHAPED_DESCRIPTION: &str = "\
40 chat streams and 20 downloads cross the same three relays, each on its own onion circuit.
Every relay has a line of 30 Mbit/s each way with 100 ms FIFOs, and is not told that rate.
Each scheduler takes about 20 s.";

const SHAPED_LEGEND: &str = "\
fifo   a baseline: writes until the socket is full
kist   a baseline: limits each socket by its congestion window, as Tor does
paced  Finchway's own: also paces all sockets together, just under the line's estimated rates";

const TABLE_LEGEND: &str = "\
Excess is a chat's round trip under load minus its own idle median.
The bare path is plain TCP through the same hosts.";

const LOOPBACK_DESCRIPTION: &str = "\
User namespaces or iproute2 are unavailable, so there is no shaped network to compare schedulers on.
Running only the default scheduler, on loopback, with `bandwidth_rate = \"30 Mbit/s\"` as the bottleneck.
40 chat streams and 20 downloads cross the same three relays for about 20 s.";

#[derive(Debug, clap::Args)]
pub struct DemoArguments {
    /// Seeds payloads, sizes and schedules
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
}

/// Fails only if a stream or daemon fails, not on a slow result. The process must be single-threaded.
pub fn run_demo(DemoArguments { seed }: DemoArguments) -> Result<ExitCode> {
    let mut scenario: Scenario = toml::from_str(include_str!("demo.toml"))?;
    if is_inside_sandbox() || is_shaping_available() {
        return run_in_sandbox(|| {
            writeln!(io::stdout(), "{SHAPED_DESCRIPTION}\n\n{SHAPED_LEGEND}\n")?;
            let schedulers = [
                SchedulerKind::Fifo,
                SchedulerKind::Kist,
                SchedulerKind::Paced,
            ];
            compare_schedulers(&scenario, seed, &schedulers, || {
                Network::create(&scenario, seed)
            })
        });
    }
    writeln!(io::stdout(), "{LOOPBACK_DESCRIPTION}\n")?;
    for group in &mut scenario.nodes {
        if let Some(rate) = group.uplink.take() {
            group
                .settings
                .insert("bandwidth_rate".to_owned(), rate.to_string().into());
        }
    }
    compare_schedulers(&scenario, seed, &[SchedulerKind::Paced], || {
        Ok(Network::create_on_loopback(&scenario))
    })
}

/// Probes in a child process, because a process cannot leave a user namespace that proves unusable.
fn is_shaping_available() -> bool {
    let script =
        "ip link add type veth && tc qdisc add dev veth0 root tbf rate 1mbit burst 9k limit 9k";
    duct::cmd!(
        "unshare",
        "--map-root-user",
        "--net",
        "--pid",
        "--fork",
        "--mount-proc",
        "sh",
        "-c",
        script
    )
    .env("PATH", get_search_path())
    .stderr_null()
    .run()
    .is_ok()
}

fn compare_schedulers(
    scenario: &Scenario,
    seed: u64,
    schedulers: &[SchedulerKind],
    create_network: impl Fn() -> Result<Network>,
) -> Result<ExitCode> {
    let mut rows = Vec::new();
    let mut exit_code = ExitCode::SUCCESS;
    for &scheduler in schedulers {
        let experiment = Experiment {
            scheduler,
            seed,
            scenario: scenario.clone(),
            ..Experiment::default()
        };
        let node_directory = tempfile::TempDir::with_prefix("finchway-demo-")?;
        let records = experiment.execute(
            &create_network()?,
            &Barrier::default(),
            node_directory.path(),
        )?;
        let report = Report::new(&experiment, &records)?;
        for check in check_correctness(&records, report.history.as_ref())
            .iter()
            .filter(|check| !check.passed)
        {
            tracing::error!("the check `{}` failed: {}", check.name, check.detail);
            exit_code = ExitCode::FAILURE;
        }
        let latency = &report.latency["chat"].completion;
        rows.push([
            match scheduler {
                SchedulerKind::Paced => format!("{scheduler} (Finchway)"),
                _ => format!("{scheduler} (baseline)"),
            },
            format_number(latency.excess_p99_ms),
            format_number(latency.bare_ms.p50),
            format_number(latency.idle_ms.p50),
            format_distribution(&latency.scheduled_ms),
            format_number(report.bulk["download"].goodput_mbit_per_second),
        ]);
    }
    let header = [
        "Scheduler",
        "Excess p99, ms",
        "Bare p50",
        "Idle p50",
        "Loaded p50 / p99",
        "Bulk, Mbit/s",
    ];
    let table = Table::new(header, rows);
    writeln!(io::stdout(), "\n{table}{TABLE_LEGEND}")?;
    Ok(exit_code)
}
