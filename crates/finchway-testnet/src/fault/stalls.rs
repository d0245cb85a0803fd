//! The periods in which whole hosts are late. Every machine of a run derives the same ones.

use std::{ops::Range, time::Duration};

use rand::{SeedableRng, rngs::Xoshiro256PlusPlus, seq::IteratorRandom};

use crate::{scenario::Scenario, timeline::Timeline};

/// By node index: disjoint periods in ascending order.
#[derive(Debug, Default)]
pub struct StallSchedule(Vec<Vec<Range<Duration>>>);

impl StallSchedule {
    pub fn new(scenario: &Scenario, seed: u64) -> Self {
        let (nodes, timeline) = (scenario.list_nodes(), Timeline::new(&scenario.phases));
        // The complement keeps these draws independent of those of the faults.
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(!seed);
        let mut stalls = vec![Vec::new(); nodes.len()];
        for rules in &scenario.host_stalls {
            let candidates = nodes
                .iter()
                .filter(|node| rules.nodes.iter().any(|selector| node.matches(selector)));
            let count = (candidates.clone().count() as f64 * rules.percent / 100.0).ceil();
            let stop = timeline.resolve_offset(rules.stop).min(timeline.loaded.end);
            for node in candidates.sample(&mut rng, count as usize) {
                let mut time = timeline.resolve_offset(rules.start);
                loop {
                    let start = time + rules.interval.sample(&mut rng);
                    time = start + rules.duration.sample(&mut rng);
                    if time > stop {
                        break;
                    }
                    stalls[node.index].push(start..time);
                }
            }
        }
        Self(stalls.into_iter().map(merge_periods).collect())
    }

    pub fn get_stalls(&self, node_index: usize) -> &[Range<Duration>] {
        self.0.get(node_index).map_or(&[], Vec::as_slice)
    }

    /// Returns the first time from `time` on at which the node's host runs.
    pub fn get_resume_time(&self, node_index: usize, time: Duration) -> Duration {
        let stalls = self.get_stalls(node_index);
        let stall = stalls.get(stalls.partition_point(|stall| stall.end <= time));
        stall
            .filter(|stall| stall.contains(&time))
            .map_or(time, |stall| stall.end)
    }

    /// Converts the times of the run to those of a clock that read `start_time` when it started.
    pub fn shift_times(mut self, start_time: Duration) -> Self {
        for stall in self.0.iter_mut().flatten() {
            *stall = start_time + stall.start..start_time + stall.end;
        }
        self
    }
}

/// Returns the union of `periods`, as disjoint periods in ascending order.
pub fn merge_periods(mut periods: Vec<Range<Duration>>) -> Vec<Range<Duration>> {
    periods.sort_by_key(|period| period.start);
    periods.dedup_by(|next, previous| {
        let is_overlapping = next.start <= previous.end;
        if is_overlapping {
            previous.end = previous.end.max(next.end);
        }
        is_overlapping
    });
    periods
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalls_hit_a_share_of_the_hosts_between_start_and_stop() {
        let text = r#"
            phases = { setup = "0 s", bare = "0 s", idle = "0 s", warm_up = "0 s" }
            nodes = [{ name = "relay", count = 10 }, { name = "other" }]
            [[host_stalls]]
            nodes = ["relay"]
            percent = 25
            start = "5 s"
            stop = "20 s"
            interval = ["1 s", "2 s"]
            duration = ["50 ms", "2 s"]
        "#;
        let schedule = StallSchedule::new(&toml::from_str(text).unwrap(), 1);
        let indices = Vec::from_iter((0..11).filter(|&index| !schedule.0[index].is_empty()));
        assert!(indices.len() == 3 && !indices.contains(&10), "{indices:?}");
        for index in indices {
            for stall in schedule.get_stalls(index) {
                assert!(stall.start.as_secs() >= 6 && stall.end.as_secs() < 20);
                let earlier_time = stall.start - Duration::from_millis(1);
                assert_eq!(
                    [earlier_time, stall.start, stall.end]
                        .map(|time| schedule.get_resume_time(index, time)),
                    [earlier_time, stall.end, stall.end]
                );
            }
        }
    }

    #[test]
    fn overlapping_periods_are_merged() {
        let create_period =
            |[start, end]: [u64; 2]| Duration::from_secs(start)..Duration::from_secs(end);
        assert_eq!(
            merge_periods([[7, 8], [1, 5], [2, 3], [4, 6]].map(create_period).into()),
            [[1, 6], [7, 8]].map(create_period)
        );
    }
}
