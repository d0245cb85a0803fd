//! Expands a scenario's faults into a schedule. Every machine of a run derives the same one.

use std::{ops::Range, time::Duration};

use finchway_config::TimeSpan;
use rand::{
    Rng, SeedableRng,
    rngs::Xoshiro256PlusPlus,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};

use crate::records::{FaultRecord, NEVER};
use crate::{
    experiment::Placement,
    scenario::{FaultKind, Node, NodeKind, RandomFaults, Scenario},
    timeline::Timeline,
};

/// No random fault starts this close to the end of the loaded phase, so that its outcome is known.
const OBSERVATION_TIME: Duration = Duration::from_secs(6);

/// Returns the faults that start in the loaded phase, in order.
pub fn build_schedule(scenario: &Scenario, seed: u64, placement: Placement) -> Vec<FaultRecord> {
    let (nodes, timeline) = (scenario.list_nodes(), Timeline::new(&scenario.phases));
    let mut schedule = Vec::new();
    for fault in scenario
        .faults
        .iter()
        .filter(|fault| fault.at < scenario.phases.loaded)
    {
        let period = resolve_period(&timeline, fault.at, fault.duration);
        let selected_nodes = nodes.iter().filter(|node| node.matches(&fault.node));
        schedule.extend(
            selected_nodes
                .map(|node| create_record(fault.kind, node, fault.peer.clone(), period.clone())),
        );
    }
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    schedule.extend(draw_machine_faults(scenario, &nodes, placement, &mut rng));
    let start_times = timeline.loaded.start..timeline.loaded.end.saturating_sub(OBSERVATION_TIME);
    for rules in &scenario.random_faults {
        draw_faults(rules, &nodes, start_times.clone(), &mut schedule, &mut rng);
    }
    schedule.sort_by_key(|fault| fault.period.start);
    schedule
}

fn resolve_period(
    timeline: &Timeline,
    offset: TimeSpan,
    duration: Option<TimeSpan>,
) -> Range<Duration> {
    let start = timeline.resolve_offset(offset);
    start..duration.map_or(NEVER, |duration| start + duration.as_duration())
}

/// Servers are exempt: they belong to the load generator, which has to record the outcome.
fn draw_machine_faults(
    scenario: &Scenario,
    nodes: &[Node],
    placement: Placement,
    rng: &mut impl Rng,
) -> Vec<FaultRecord> {
    let timeline = Timeline::new(&scenario.phases);
    let faults = scenario.machine_faults.iter();
    let mut faults_by_machine: Vec<_> = faults
        .flat_map(|fault| vec![Some(fault); fault.count_machines(placement.machine_count)])
        .collect();
    faults_by_machine.resize(placement.machine_count, None);
    faults_by_machine.shuffle(rng);
    let daemons = nodes
        .iter()
        .filter(|node| node.group.kind != NodeKind::Server);
    let records = daemons.filter_map(|node| {
        let fault = faults_by_machine[placement.get_machine_index(node.index)]?;
        Some(create_record(
            fault.kind,
            node,
            None,
            resolve_period(&timeline, fault.at, fault.duration),
        ))
    });
    records.collect()
}

fn draw_faults(
    rules: &RandomFaults,
    nodes: &[Node],
    start_times: Range<Duration>,
    schedule: &mut Vec<FaultRecord>,
    rng: &mut impl Rng,
) {
    let candidates: Vec<_> = nodes
        .iter()
        .filter(|node| rules.nodes.iter().any(|selector| node.matches(selector)))
        .collect();
    // When each of the `max_concurrent` slots is free again.
    let mut slot_ends = vec![Duration::ZERO; rules.max_concurrent.min(candidates.len())];
    let mut time = start_times.start;
    while let Some(slot_end) = slot_ends.iter_mut().min() {
        time = time.max(*slot_end) + rules.interval.sample(rng);
        if time >= start_times.end {
            return;
        }
        let period = time..time + rules.duration.sample(rng);
        if let Some(fault) = draw_fault(rules, &candidates, period, schedule, rng) {
            *slot_end = fault.period.end;
            schedule.push(fault);
        }
    }
}

/// Returns `None` if every candidate has another fault during `period`.
fn draw_fault(
    rules: &RandomFaults,
    candidates: &[&Node],
    period: Range<Duration>,
    schedule: &[FaultRecord],
    rng: &mut impl Rng,
) -> Option<FaultRecord> {
    let active_faults: Vec<_> = schedule
        .iter()
        .filter(|fault| fault.overlaps_period(&period))
        .collect();
    let node = candidates
        .iter()
        .filter(|node| active_faults.iter().all(|fault| fault.node != node.name))
        .choose(rng)?;
    let kind = *rules.kinds.choose(rng)?;
    let mut peer = None;
    if kind == FaultKind::CutLink {
        let others = candidates.iter().filter(|other| other.index != node.index);
        let other = others
            .clone()
            .filter(|other| other.group.name != node.group.name)
            .choose(rng);
        peer = Some(other.or_else(|| others.choose(rng))?.name.clone());
    }
    Some(create_record(kind, node, peer, period))
}

pub(super) fn create_record(
    kind: FaultKind,
    node: &Node,
    peer: Option<String>,
    mut period: Range<Duration>,
) -> FaultRecord {
    if kind == FaultKind::ChangeAddress {
        period.end = period.start;
    }
    FaultRecord {
        kind,
        node: node.name.clone(),
        peer,
        machine_index: None,
        period,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE_MACHINE: Placement = Placement { machine_count: 1 };

    fn create_scenario() -> Scenario {
        let text = r#"
            phases = { loaded = "600 s" }
            nodes = [{ name = "guard", count = 2 }, { name = "middle", count = 2 }]
            [[random_faults]]
            kinds = ["kill", "cut-link"]
            nodes = ["guard", "middle"]
            interval = ["100 ms", "1 s"]
            duration = ["1 s", "8 s"]
            max_concurrent = 2
        "#;
        toml::from_str(text).unwrap()
    }

    #[test]
    fn seed_determines_the_schedule() {
        let scenario = create_scenario();
        assert_eq!(
            build_schedule(&scenario, 1, ONE_MACHINE),
            build_schedule(&scenario, 1, ONE_MACHINE)
        );
        assert_ne!(
            build_schedule(&scenario, 1, ONE_MACHINE),
            build_schedule(&scenario, 2, ONE_MACHINE)
        );
    }

    #[test]
    fn machine_faults_hit_all_daemons_of_distinct_machines() {
        let text = r#"
            nodes = [{ name = "relay", count = 60 }, { name = "server", kind = "server", count = 20 }]
            machine_faults = [{ at = "1 s", kind = "kill", percent = 10 }, { at = "2 s", kind = "cut", percent = 1 }]
        "#;
        let mut kinds_by_machine = [const { Vec::new() }; 20];
        for fault in build_schedule(
            &toml::from_str(text).unwrap(),
            1,
            Placement { machine_count: 20 },
        ) {
            let node_index: usize = fault.node.strip_prefix("relay").unwrap().parse().unwrap();
            kinds_by_machine[node_index % 20].push(fault.kind);
        }
        kinds_by_machine.sort();
        let expected = [FaultKind::Kill, FaultKind::Kill, FaultKind::Cut].map(|kind| [kind; 3]);
        assert!(kinds_by_machine[16].is_empty());
        assert_eq!(kinds_by_machine[17..], expected);
    }

    #[test]
    fn random_faults_respect_max_concurrent_and_never_share_a_node() {
        let schedule = build_schedule(&create_scenario(), 1, ONE_MACHINE);
        assert!(schedule.len() > 100);
        for (index, fault) in schedule.iter().enumerate() {
            let active: Vec<_> = schedule[..index]
                .iter()
                .filter(|earlier| earlier.overlaps_period(&fault.period))
                .collect();
            assert!(active.len() < 2 && active.iter().all(|earlier| earlier.node != fault.node));
            assert_eq!(fault.peer.is_some(), fault.kind == FaultKind::CutLink);
        }
    }
}
