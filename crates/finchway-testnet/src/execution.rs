//! One execution of an experiment: starts the daemons, applies the load and collects the records.

use std::collections::BTreeMap;
use std::path::Path;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Instant, UNIX_EPOCH};

use anyhow::Result;

use crate::distributed::{Barrier, write_manifest};
use crate::experiment::Experiment;
use crate::network::Network;
use crate::records::node_history::{HISTORY_FILE_NAME, NodeHistory, read_history_file};
use crate::records::{CapacityRecords, DelayLineRecords, MachineRecords, Records, TunnelRecords};
use crate::scenario::NodeKind;
use crate::system::{self, Daemon};
use crate::threads::{compute_thread_count, get_max_thread_count};
use crate::timeline::{Clock, Timeline};
use crate::{fault, load, monitor};

impl Experiment {
    /// Runs all phases on `network`. Each daemon's files go in a subdirectory of `node_directory`.
    pub fn execute(
        &self,
        network: &Network,
        barrier: &Barrier,
        node_directory: &Path,
    ) -> Result<Records> {
        tracing::info!(
            "starting {} nodes: {}",
            network.hosts.len(),
            self.format_variant()
        );
        barrier.wait_for_machines()?;
        if let Some(host) = load::name_server::find_host(network, &self.scenario) {
            load::name_server::configure_resolver(host, node_directory)?;
        }
        let before_start = monitor::CpuReading::read_counters()?;
        let mut daemons = system::start_daemons(self, network, node_directory)?;
        let start_times = monitor::CpuReading::read_counters()?.compute_times_since(&before_start);
        let timeline = Timeline::new(&self.scenario.phases);
        let peers = load::Peers::start(network, &mut daemons, &timeline)?;
        let processes: Vec<_> = daemons
            .iter()
            .filter_map(|daemon| Some((daemon.host, daemon.node.get_pid()?)))
            .collect();
        let loaded_relay = processes
            .iter()
            .find(|(host, _)| peers.is_some() && host.node.group.kind == NodeKind::Relay);
        let thread_count = match peers {
            Some(_) => get_max_thread_count(),
            None => compute_thread_count(network.hosts.len()),
        };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(thread_count)
            .thread_name("load")
            .enable_all()
            .build()?;

        barrier.wait_for_machines()?;
        tracing::info!("measuring for {:.0?}", timeline.loaded.end);
        let clock = Clock {
            start: Instant::now(),
        };
        if let Some(machine_index) = network.get_machine_index() {
            write_manifest(self, machine_index, clock, node_directory)?;
        }
        let mut records = thread::scope(|scope| {
            let queues =
                scope.spawn(|| monitor::sample_queues(network, clock, timeline.loaded.end));
            let processes = scope
                .spawn(|| monitor::measure_processes(&processes, clock, timeline.loaded.clone()));
            let machine = scope.spawn(|| monitor::measure_machine(clock, timeline.loaded.clone()));
            let emulation = scope.spawn(|| self.control_network(network, &timeline, clock));
            let relay_samples = loaded_relay.map(|&(host, pid)| {
                let end_time = timeline.loaded.end;
                scope.spawn(move || monitor::sample_relay(host, pid, clock, end_time))
            });
            let workloads = scope.spawn(|| {
                runtime.block_on(load::generate_load(
                    self,
                    network,
                    peers.as_ref(),
                    barrier,
                    clock,
                ))
            });
            let faults = fault::inject_faults(self, network, &mut daemons, clock)?;
            let (delay_line, tunnel) = join_thread(emulation)?;
            anyhow::Ok(Records {
                workloads: join_thread(workloads)?,
                queues: join_thread(queues)?,
                processes: join_thread(processes),
                delay_line,
                machines: vec![MachineRecords {
                    index: network.get_machine_index().unwrap_or_default(),
                    tunnel,
                    start_times,
                    ..join_thread(machine)?
                }],
                ready_times: system::collect_ready_times(&daemons),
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
        records.histories = collect_histories(&daemons, clock)?;
        // The daemons outlive the histories of all machines, which would record their exit.
        barrier.wait_for_surviving_machines();
        Ok(records)
    }

    /// Applies the timed changes, and returns the loaded phase's records of delay line and tunnel.
    fn control_network(
        &self,
        network: &Network,
        timeline: &Timeline,
        clock: Clock,
    ) -> Result<(DelayLineRecords, TunnelRecords)> {
        let take_records = || {
            (
                network.take_delay_line_records(),
                network.take_tunnel_records(clock),
            )
        };
        let cold_start = take_records();
        clock.block_until(timeline.loaded.start);
        let (earlier_delay_line, earlier_tunnel) = take_records();
        for change in self.scenario.list_effective_changes() {
            clock.block_until(timeline.resolve_offset(change.at));
            network.apply_change(change)?;
        }
        clock.block_until(timeline.loaded.end);
        let (delay_line, mut tunnel) = take_records();
        tunnel.late_seconds.extend(earlier_tunnel.late_seconds);
        tunnel.earlier_frames = earlier_tunnel.frames;
        tunnel.earlier_frames.add_records(earlier_delay_line);
        tunnel.cold_start_drop_count = cold_start.0.drop_count + cold_start.1.frames.drop_count;
        Ok((delay_line, tunnel))
    }
}

/// Reads the history of each of `daemons` that records one, with times converted to `clock`.
fn collect_histories(daemons: &[Daemon], clock: Clock) -> Result<BTreeMap<String, NodeHistory>> {
    let start_unix_time = UNIX_EPOCH.elapsed()? - clock.now();
    let end_time = clock.now();
    let recording_nodes = daemons
        .iter()
        .map(|daemon| &daemon.node)
        .filter(|node| node.config.contains_key("history_file"));
    let histories = recording_nodes.map(|node| {
        let path = node.directory.join(HISTORY_FILE_NAME);
        let history = read_history_file(&path, start_unix_time, end_time)?;
        Ok((node.name.clone(), history))
    });
    histories.collect()
}

fn join_thread<T>(handle: ScopedJoinHandle<T>) -> T {
    handle
        .join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
