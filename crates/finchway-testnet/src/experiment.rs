//! One execution of a scenario: starts the daemons, applies the load and collects the records.

use std::path::Path;
use std::thread::{self, ScopedJoinHandle};
use std::time::Instant;

use anyhow::Result;
use finchway_scheduler::SchedulerKind;
use serde::{Deserialize, Serialize};

use crate::network::Network;
use crate::records::{CapacityRecords, DelayLineRecords, Records};
use crate::scenario::{NodeKind, Scenario};
use crate::system::{self, System};
use crate::timeline::{Clock, Timeline};
use crate::{fault, history, load, monitor};

const MAX_LOAD_THREADS: usize = 4;

/// Everything that determines a run.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Experiment {
    pub name: String,
    pub system: System,
    /// Applies only if `system` is Finchway.
    pub scheduler: SchedulerKind,
    pub seed: u64,
    pub scenario: Scenario,
}

impl Experiment {
    /// Runs all phases on `network`. Each daemon's files go in a subdirectory of `node_directory`.
    pub fn execute(&self, network: &Network, node_directory: &Path) -> Result<Records> {
        tracing::info!(
            "starting {} nodes: {}",
            network.hosts.len(),
            self.format_variant()
        );
        let mut daemons = system::start_daemons(self, network, node_directory)?;
        let timeline = Timeline::new(&self.scenario.phases);
        let peers = load::Peers::start(network, &mut daemons, &timeline)?;
        let processes: Vec<_> = daemons
            .iter()
            .filter_map(|daemon| Some((daemon.host, daemon.node.get_pid()?)))
            .collect();
        let loaded_relay = processes
            .iter()
            .find(|(host, _)| peers.is_some() && host.node.group.kind == NodeKind::Relay);
        let mut thread_count = thread::available_parallelism()?.get().div_ceil(2);
        if peers.is_none() {
            thread_count = thread_count.min(MAX_LOAD_THREADS);
        }
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(thread_count)
            .thread_name("load")
            .enable_all()
            .build()?;

        tracing::info!("measuring for {:.0?}", timeline.loaded.end);
        let clock = Clock {
            start: Instant::now(),
        };
        let mut records = thread::scope(|scope| {
            let queues =
                scope.spawn(|| monitor::sample_queues(network, clock, timeline.loaded.end));
            let processes = scope
                .spawn(|| monitor::measure_processes(&processes, clock, timeline.loaded.clone()));
            let delay_line = scope.spawn(|| self.control_network(network, &timeline, clock));
            let relay_samples = loaded_relay.map(|&(host, pid)| {
                let end_time = timeline.loaded.end;
                scope.spawn(move || monitor::sample_relay(host, pid, clock, end_time))
            });
            let workloads = scope.spawn(|| {
                runtime.block_on(load::generate_load(
                    &self.scenario,
                    network,
                    peers.as_ref(),
                    clock,
                    self.seed,
                ))
            });
            let faults = fault::inject_faults(self, network, &mut daemons, clock)?;
            anyhow::Ok(Records {
                workloads: join_thread(workloads)?,
                queues: join_thread(queues)?,
                processes: join_thread(processes),
                delay_line: join_thread(delay_line)?,
                capacity: CapacityRecords {
                    samples: relay_samples.map(join_thread).unwrap_or_default(),
                    teardowns: peers
                        .as_deref()
                        .map(load::Peers::take_teardowns)
                        .unwrap_or_default(),
                },
                ..faults
            })
        })?;
        fault::record_unexpected_exits(&mut daemons, &mut records);
        records.histories = history::collect_histories(&daemons, clock)?;
        Ok(records)
    }

    /// Describes what distinguishes this run from others of the same scenario.
    pub fn format_variant(&self) -> String {
        let system = match self.system {
            System::Finchway => format!("{} scheduler", self.scheduler),
            other => other.to_string(),
        };
        format!(
            "{system}, {}, seed {}",
            self.scenario.congestion_control, self.seed
        )
    }

    /// Applies the timed changes, and returns the delay line's records of the loaded phase.
    fn control_network(
        &self,
        network: &Network,
        timeline: &Timeline,
        clock: Clock,
    ) -> Result<DelayLineRecords> {
        clock.block_until(timeline.loaded.start);
        network.take_delay_line_records();
        for change in self.scenario.list_effective_changes() {
            clock.block_until(timeline.resolve_offset(change.at));
            network.apply_change(change)?;
        }
        clock.block_until(timeline.loaded.end);
        Ok(network.take_delay_line_records())
    }
}

fn join_thread<T>(handle: ScopedJoinHandle<T>) -> T {
    handle
        .join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
