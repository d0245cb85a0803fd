//! Finds the machines that really failed during a run, from the silences that the tunnels recorded.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use crate::experiment::Experiment;
use crate::history::{exclude_periods, get_backoff_end};
use crate::records::{FaultRecord, NEVER};
use crate::records::{MachineOutage, MachineRecords, Records, Transfer, WorkloadRecords};
use crate::scenario::{FaultKind, Workload};
use crate::timeline::Timeline;

/// The outages of one machine.
type Outages<'a> = Vec<&'a MachineOutage>;

/// Records each outage as a fault of every node on its machine.
pub fn record_outages(experiment: &Experiment, records: &mut Records) {
    let (nodes, placement) = (experiment.scenario.list_nodes(), experiment.get_placement());
    records.outages = find_outages(&records.machines, placement.machine_count);
    let mut outages_by_machine = vec![Outages::new(); placement.machine_count];
    for outage in &records.outages {
        outages_by_machine[outage.machine_index].push(outage);
    }
    let get_outages = |node_index| &outages_by_machine[placement.get_machine_index(node_index)];
    for node in &nodes {
        for MachineOutage {
            machine_index,
            kind,
            period,
            ..
        } in get_outages(node.index)
        {
            records.faults.push(FaultRecord {
                kind: *kind,
                node: node.name.clone(),
                peer: None,
                machine_index: Some(*machine_index),
                period: period.clone(),
            });
            // A recovered history ends with its last record, which can precede the kill.
            if let Some(history) = records.histories.get_mut(&node.name) {
                history.end_time = history.end_time.max(period.start);
            }
        }
    }
    let timeline = Timeline::new(&experiment.scenario.phases);
    for workload in &experiment.scenario.workloads {
        let [sources, destinations] = [&workload.from, &workload.to].map(|selector| {
            let nodes = nodes.iter().filter(|node| node.matches(selector));
            Vec::from_iter(nodes.map(|node| get_outages(node.index)))
        });
        let records = records.workloads.entry(workload.name.clone()).or_default();
        exclude_failed_flow_ends(workload, records, &sources, &destinations, &timeline);
    }
}

/// The load generator fails with its machine, which no daemon's history shows.
fn exclude_failed_flow_ends(
    workload: &Workload,
    records: &mut WorkloadRecords,
    sources: &[&Outages],
    destinations: &[&Outages],
    timeline: &Timeline,
) {
    let last_start_time = timeline.loaded.end - Duration::from_nanos(1);
    let list_outages = |flow_index: usize| {
        let source_outages = sources[flow_index % sources.len()].iter();
        // The history checker excludes the cut of a client.
        source_outages
            .filter(|outage| outage.kind != FaultKind::Cut)
            .chain(destinations[flow_index % destinations.len()])
    };
    let is_kill = |outage: &&MachineOutage| outage.kind == FaultKind::Kill;
    let transfers = records.transfers.iter();
    let recorded_flows: HashSet<_> = transfers.map(|transfer| transfer.flow_index).collect();
    let mut periods = HashMap::new();
    for flow_index in 0..workload.count {
        if workload.kind.is_bulk()
            && list_outages(flow_index).any(is_kill)
            && !recorded_flows.contains(&flow_index)
        {
            records.transfers.push(Transfer {
                flow_index,
                ..Transfer::default()
            });
        }
        let flow_periods = list_outages(flow_index).copied().map(compute_stall_period);
        periods.insert(flow_index, Vec::from_iter(flow_periods));
    }
    *records = exclude_periods(records, &periods, &periods);
    // These exchanges are now timed from the end of an outage, which is no lateness of the generator.
    for exchange in &mut records.exchanges {
        let mut flow_periods = periods[&exchange.flow_index].iter();
        if let Some(timing) = exchange.timing
            && flow_periods.any(|period| period.end == timing.start_time)
        {
            exchange.scheduled_time = timing.start_time.min(last_start_time);
        }
    }
}

/// Returns the period in which `outage` can stall a TCP connection of the machine's load generator.
fn compute_stall_period(outage: &MachineOutage) -> Range<Duration> {
    let Range { start, end } = outage.period;
    // A pause delays packets instead of dropping them. One round-trip sample of its length sets the
    // retransmission timeout to 9/8 of that length (RFC 6298, section 2.3).
    let inflation = match outage.kind {
        FaultKind::Pause => (end - start) / 8,
        _ => Duration::ZERO,
    };
    start..get_backoff_end(&outage.period) + inflation
}

/// An outage lasts from the first to the last silence between its machine and an intact one, so it
/// encloses the real failure and measured delays are never too short.
fn find_outages(machines: &[MachineRecords], machine_count: usize) -> Vec<MachineOutage> {
    let failure_times: Vec<_> = (0..machine_count)
        .map(|machine_index| list_failure_times(machines, machine_index))
        .collect();
    let mut outages: Vec<MachineOutage> = Vec::new();
    for (machine_index, times) in failure_times.iter().enumerate() {
        let mut end = Duration::ZERO;
        for &time in times {
            if time <= end {
                continue;
            }
            let (mut kind, mut period) = (FaultKind::Cut, time..time);
            let mut first_contact_time = NEVER;
            for (ends, silence) in iter_silences(machines).filter(|pair| pair.1.contains(&time)) {
                if ends == [machine_index; 2] {
                    kind = FaultKind::Pause;
                } else if ends.contains(&machine_index)
                    && ends.iter().any(|&index| failure_times[index].is_empty())
                {
                    period = period.start.min(silence.start)..period.end.max(silence.end);
                    first_contact_time = first_contact_time.min(silence.end);
                }
            }
            if machines.iter().all(|other| other.index != machine_index) {
                (kind, period.end, first_contact_time) = (FaultKind::Kill, NEVER, NEVER);
            }
            end = period.end;
            outages.push(MachineOutage {
                machine_index,
                kind,
                period,
                first_contact_time,
            });
        }
    }
    outages
}

/// Returns, in order, times at which most other machines heard nothing from `machine_index`.
fn list_failure_times(machines: &[MachineRecords], machine_index: usize) -> Vec<Duration> {
    let silences: Vec<_> = iter_silences(machines)
        .filter(|([observer, sender], _)| *sender == machine_index && observer != sender)
        .map(|(_, silence)| silence)
        .collect();
    let observers = machines.iter().filter(|other| other.index != machine_index);
    let majority = observers.count() / 2 + 1;
    let mut times: Vec<_> = silences
        .iter()
        .map(|silence| (silence.start + silence.end) / 2)
        .filter(|time| silences.iter().filter(|other| other.contains(time)).count() >= majority)
        .collect();
    times.sort_unstable();
    times
}

/// Yields the indices of the observing and the silent machine with each period.
fn iter_silences(
    machines: &[MachineRecords],
) -> impl Iterator<Item = ([usize; 2], &Range<Duration>)> {
    machines.iter().flat_map(|machine| {
        let silences = machine.tunnel.silences.iter();
        silences.map(|silence| ([machine.index, silence.machine_index], &silence.period))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::{Gap, Silence};

    /// Each silence has the silent machine's index, and its start and end in seconds.
    fn create_machine(index: usize, silences: &[(usize, u64, u64)]) -> MachineRecords {
        let mut machine = MachineRecords {
            index,
            ..MachineRecords::default()
        };
        let silences = silences.iter().map(|&(machine_index, start, end)| Silence {
            machine_index,
            period: Duration::from_secs(start)..Duration::from_secs(end),
        });
        machine.tunnel.silences.extend(silences);
        machine
    }

    #[test]
    fn gap_is_excused_until_the_retransmission_timeout_of_a_failed_server() {
        let to_time = Duration::from_secs;
        for (kind, expected_ms) in [(FaultKind::Cut, 26_300), (FaultKind::Pause, 27_300)] {
            let outage = MachineOutage {
                machine_index: 1,
                kind,
                period: to_time(10)..to_time(18),
                first_contact_time: to_time(18),
            };
            let workload = Workload {
                count: 2,
                ..Workload::default()
            };
            let mut records = WorkloadRecords::default();
            records.gaps.extend([0, 1].map(|flow_index| Gap {
                flow_index,
                period: to_time(11)..to_time(30),
            }));
            let destinations = [&vec![&outage], &vec![]];
            exclude_failed_flow_ends(
                &workload,
                &mut records,
                &[&vec![]],
                &destinations,
                &Timeline::new(&Default::default()),
            );
            let start_times = records.gaps.iter().map(|gap| gap.period.start.as_millis());
            assert_eq!(Vec::from_iter(start_times), [expected_ms, 11_000]);
        }
    }

    #[test]
    fn silences_identify_a_kill_a_pause_and_a_cut_but_no_intact_machine() {
        let machines = [
            create_machine(0, &[(4, 10, 90), (2, 30, 40), (3, 60, 70), (1, 80, 85)]),
            create_machine(1, &[(4, 9, 90), (2, 30, 40), (3, 61, 70)]),
            create_machine(
                2,
                &[
                    (4, 9, 90),
                    (0, 30, 40),
                    (1, 30, 40),
                    (2, 30, 40),
                    (3, 30, 70),
                ],
            ),
            create_machine(3, &[(4, 9, 90), (2, 30, 70), (0, 60, 70), (1, 60, 72)]),
        ];
        let outages = find_outages(&machines, 5).into_iter().map(|outage| {
            let Range { start, end } = outage.period;
            (
                outage.machine_index,
                outage.kind,
                start.as_secs(),
                outage.first_contact_time.as_secs(),
                end.as_secs(),
            )
        });
        assert_eq!(
            Vec::from_iter(outages),
            [
                (2, FaultKind::Pause, 30, 40, 40),
                (3, FaultKind::Cut, 60, 70, 72),
                (4, FaultKind::Kill, 9, NEVER.as_secs(), NEVER.as_secs())
            ]
        );
    }
}
