//! The delay between two hosts that is due to their regions.

use std::net::Ipv4Addr;
use std::time::Duration;

use super::frame::get_node_index;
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

    pub fn get_delay(&self, addresses: [Ipv4Addr; 2]) -> Duration {
        match addresses.map(|address| *self.region_indices.get(get_node_index(address))?) {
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
        for (host_numbers, expected_ms) in [
            ([1, 3], 40),
            ([3, 2], 40),
            ([1, 2], 0),
            ([3, 4], 0),
            ([1, 99], 0),
        ] {
            let addresses = host_numbers.map(|number| Ipv4Addr::new(10, 0, 0, number));
            assert_eq!(delays.get_delay(addresses).as_millis(), expected_ms);
        }
    }
}
