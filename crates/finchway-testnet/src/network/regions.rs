//! The delay between two hosts that is due to their regions.

use std::time::Duration;

use crate::scenario::Scenario;

pub struct RegionDelays {
    /// By node index. `None` unless `region_delays` names the node's region.
    region_indices: Vec<Option<usize>>,
    /// By the indices of two regions.
    delays: Vec<Vec<Duration>>,
}

impl RegionDelays {
    pub fn new(scenario: &Scenario) -> Self {
        let entries = &scenario.region_delays;
        let mut names: Vec<_> = entries.iter().flat_map(|entry| &entry.between).collect();
        names.sort_unstable();
        names.dedup();
        let find_index = |name: &String| names.binary_search(&name).ok();
        let mut delays = vec![vec![Duration::ZERO; names.len()]; names.len()];
        for entry in entries {
            if let [Some(first), Some(second)] = entry.between.each_ref().map(find_index) {
                delays[first][second] = entry.delay.as_duration();
                delays[second][first] = entry.delay.as_duration();
            }
        }
        let nodes = scenario.list_nodes().into_iter();
        let region_indices = nodes
            .map(|node| find_index(node.group.region.as_ref()?))
            .collect();
        Self {
            region_indices,
            delays,
        }
    }

    pub fn get_delay(&self, node_indices: [usize; 2]) -> Duration {
        match node_indices.map(|index| *self.region_indices.get(index)?) {
            [Some(source), Some(destination)] => self.delays[source][destination],
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_applies_in_both_directions_between_the_named_regions_only() {
        let text = r#"
            nodes = [{ name = "a", count = 2, region = "west" }, { name = "b", region = "east" }, { name = "c" }]
            region_delays = [{ between = ["west", "east"], delay = "40 ms" }]
        "#;
        let delays = RegionDelays::new(&toml::from_str(text).unwrap());
        for (node_indices, expected_ms) in [
            ([0, 2], 40),
            ([2, 1], 40),
            ([0, 1], 0),
            ([2, 3], 0),
            ([0, 98], 0),
        ] {
            assert_eq!(delays.get_delay(node_indices).as_millis(), expected_ms);
        }
    }
}
