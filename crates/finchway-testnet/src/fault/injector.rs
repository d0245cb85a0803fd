//! Applies and reverts the scheduled faults of the daemons on this machine.

use std::{
    collections::{HashMap, HashSet},
    fs,
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result};
use nix::sys::signal::Signal;

use super::{
    StallSchedule,
    schedule::{build_schedule, create_record},
};
use crate::records::{FaultRecord, NEVER};
use crate::{
    experiment::Experiment,
    network::Network,
    records::Records,
    scenario::{FaultKind, Scenario},
    system::Daemon,
    timeline::{Clock, Timeline},
};

const DATA_DIRECTORY_NAME: &str = "data";
const SNAPSHOT_DIRECTORY_NAME: &str = "initial-data";

/// At equal times a fault ends before the next one starts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Transition {
    End,
    Start,
}

struct Injector<'a> {
    scenario: &'a Scenario,
    network: &'a Network,
    /// How often each node's address has changed.
    address_generations: HashMap<String, usize>,
    daemon_failures: Vec<String>,
}

/// Blocks until the last transition of the loaded phase, and fills in `faults` and
/// `daemon_failures`.
///
/// A restarted daemon is killed when the calling thread exits.
pub fn inject_faults(
    experiment: &Experiment,
    network: &Network,
    daemons: &mut [Daemon],
    clock: Clock,
) -> Result<Records> {
    let scenario = &experiment.scenario;
    let daemon_indices: HashMap<_, _> = daemons
        .iter()
        .map(|daemon| daemon.node.name.clone())
        .zip(0..)
        .collect();
    let mut faults = build_schedule(scenario, experiment.seed, experiment.get_placement());
    faults.retain(|fault| daemon_indices.contains_key(&fault.node));
    for fault in faults
        .iter()
        .filter(|fault| fault.kind == FaultKind::KillOldData)
    {
        let daemon: &Daemon = &daemons[daemon_indices[&fault.node]];
        copy_directory(
            &daemon.node.directory,
            DATA_DIRECTORY_NAME,
            SNAPSHOT_DIRECTORY_NAME,
        )?;
    }

    let (fault_count, stalls) = (faults.len(), StallSchedule::new(scenario, experiment.seed));
    faults.extend(list_stall_pauses(&stalls, daemons, &faults));
    network.set_stalls(stalls, clock)?;

    let mut injector = Injector {
        scenario,
        network,
        address_generations: HashMap::new(),
        daemon_failures: Vec::new(),
    };
    for (time, transition, index) in
        list_transitions(&faults, Timeline::new(&scenario.phases).loaded.end)
    {
        clock.block_until(time);
        let fault = &mut faults[index];
        let daemon = &mut daemons[daemon_indices[&fault.node]];
        let result = injector.run_transition(fault, transition, daemon, clock);
        result.with_context(|| format!("cannot apply {} to {}", fault.kind, fault.node))?;
    }
    faults.truncate(fault_count);
    Ok(Records {
        faults,
        daemon_failures: injector.daemon_failures,
        ..Records::default()
    })
}

/// Returns a pause for each stall of a daemon's host, unless a fault has stopped the process then.
fn list_stall_pauses(
    stalls: &StallSchedule,
    daemons: &[Daemon],
    faults: &[FaultRecord],
) -> Vec<FaultRecord> {
    let mut pauses = Vec::new();
    for Daemon { host, node, .. } in daemons {
        let stops = Vec::from_iter(faults.iter().filter(|fault| {
            fault.node == node.name && (fault.kind == FaultKind::Pause || fault.kind.ends_process())
        }));
        let periods = stalls.get_stalls(host.node.index).iter();
        let periods =
            periods.filter(|period| !stops.iter().any(|stop| stop.overlaps_period(period)));
        pauses.extend(
            periods.map(|period| create_record(FaultKind::Pause, &host.node, None, period.clone())),
        );
    }
    pauses
}

/// Adds to `daemon_failures` the daemons that have exited although no fault has ended them for good.
pub fn record_unexpected_exits(daemons: &mut [Daemon], records: &mut Records) {
    let fatal_faults = records
        .faults
        .iter()
        .filter(|fault| fault.kind.ends_process() && fault.period.end == NEVER);
    let ended_nodes: HashSet<_> = fatal_faults.map(|fault| &fault.node).collect();
    let nodes = daemons
        .iter_mut()
        .map(|daemon| &mut daemon.node)
        .filter(|node| !ended_nodes.contains(&node.name));
    let failures = nodes.filter_map(|node| node.check_running().err());
    records
        .daemon_failures
        .extend(failures.map(|error| error.to_string()));
}

/// Returns the transitions up to `end_time` in order, each with the index of its fault.
fn list_transitions(
    faults: &[FaultRecord],
    end_time: Duration,
) -> Vec<(Duration, Transition, usize)> {
    let mut transitions = Vec::new();
    for (index, FaultRecord { period, .. }) in faults.iter().enumerate() {
        transitions.push((period.start, Transition::Start, index));
        if period.end != NEVER {
            let time = period
                .end
                .min(end_time)
                .max(period.start + Duration::from_nanos(1));
            transitions.push((time, Transition::End, index));
        }
    }
    transitions.sort_unstable();
    transitions
}

impl Injector<'_> {
    /// The recorded period encloses the real one, so measured delays are never too short.
    fn run_transition(
        &mut self,
        fault: &mut FaultRecord,
        transition: Transition,
        daemon: &mut Daemon,
        clock: Clock,
    ) -> Result<()> {
        match transition {
            Transition::Start => {
                fault.period = clock.now()..NEVER;
                tracing::debug!(
                    "{} of {} at {:.3?}",
                    fault.kind,
                    fault.node,
                    fault.period.start
                );
                self.apply_fault(fault, daemon)?;
                if fault.kind == FaultKind::Upgrade {
                    fault.period.end = clock.now();
                }
                Ok(())
            }
            Transition::End if fault.kind == FaultKind::Upgrade => Ok(()),
            Transition::End => {
                self.revert_fault(fault, daemon)?;
                fault.period.end = clock.now();
                Ok(())
            }
        }
    }

    fn apply_fault(
        &mut self,
        fault: &FaultRecord,
        Daemon { host, node, .. }: &mut Daemon,
    ) -> Result<()> {
        // The restart would otherwise hide an earlier crash.
        if fault.kind.ends_process()
            && let Err(error) = node.check_running()
        {
            self.daemon_failures.push(error.to_string());
        }
        match fault.kind {
            FaultKind::Kill | FaultKind::KillOldData | FaultKind::KillEmptyData => {
                node.send_signal(Signal::SIGKILL)
            }
            FaultKind::Terminate => node.send_signal(Signal::SIGTERM),
            FaultKind::Upgrade => node.upgrade()?,
            FaultKind::Pause => node.send_signal(Signal::SIGSTOP),
            FaultKind::ChangeAddress => {
                let generation = self
                    .address_generations
                    .entry(fault.node.clone())
                    .or_default();
                *generation += 1;
                self.network
                    .change_address(host, *generation, self.scenario)?;
            }
            _ => self.network.set_cut(host, fault, self.scenario, true)?,
        }
        Ok(())
    }

    fn revert_fault(&self, fault: &FaultRecord, daemon: &mut Daemon) -> Result<()> {
        match fault.kind {
            kind if kind.ends_process() => restart_daemon(daemon, kind)?,
            FaultKind::Pause => daemon.node.send_signal(Signal::SIGCONT),
            FaultKind::ChangeAddress => {}
            _ => self
                .network
                .set_cut(daemon.host, fault, self.scenario, false)?,
        }
        Ok(())
    }
}

fn restart_daemon(daemon: &mut Daemon, kind: FaultKind) -> Result<()> {
    daemon.node.kill();
    if matches!(kind, FaultKind::KillOldData | FaultKind::KillEmptyData) {
        fs::remove_dir_all(daemon.node.directory.join(DATA_DIRECTORY_NAME))?;
        fs::create_dir(daemon.node.directory.join(DATA_DIRECTORY_NAME))?;
    }
    if kind == FaultKind::KillOldData {
        copy_directory(
            &daemon.node.directory,
            SNAPSHOT_DIRECTORY_NAME,
            DATA_DIRECTORY_NAME,
        )?;
    }
    daemon.start()
}

/// Copies a data directory's files, except the status socket and unfinished atomic writes.
fn copy_directory(parent: &Path, source_name: &str, target_name: &str) -> Result<()> {
    let target = parent.join(target_name);
    fs::create_dir_all(&target)?;
    for entry in fs::read_dir(parent.join(source_name))? {
        let entry = entry?;
        if entry.file_type()?.is_file() && !entry.file_name().as_encoded_bytes().starts_with(b".") {
            fs::copy(entry.path(), target.join(entry.file_name()))?;
        }
    }
    Ok(())
}
