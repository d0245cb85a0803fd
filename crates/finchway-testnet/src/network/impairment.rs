//! The delay, loss and reordering of access links.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};

use super::frame::get_node_index;
use super::regions::RegionDelays;
use crate::fault::StallSchedule;
use crate::scenario::{Change, Node, NodeGroup, Scenario};

/// Loss bursts are drawn anew for each epoch of this many mean burst durations. That bounds the
/// draws for a packet, and cuts one burst in a hundred short.
const BURST_DURATIONS_PER_EPOCH: u32 = 100;

/// The fields of [`NodeGroup`] with the same names, as the scenario's changes have left them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Impairment {
    pub delay: Duration,
    pub jitter: Duration,
    pub loss_percent: f64,
    inbound_loss_percent: f64,
    burst_loss_percent: f64,
    burst_loss_duration: Duration,
    reorder_percent: f64,
    reorder_delay: Duration,
}

impl Impairment {
    pub fn new(group: &NodeGroup) -> Self {
        Self {
            delay: group.delay.as_duration(),
            jitter: group.jitter.as_duration(),
            loss_percent: group.loss_percent,
            inbound_loss_percent: group.inbound_loss_percent,
            burst_loss_percent: group.burst_loss_percent,
            burst_loss_duration: group.burst_loss_duration.as_duration(),
            reorder_percent: group.reorder_percent,
            reorder_delay: group.reorder_delay.as_duration(),
        }
    }

    pub fn apply_change(&mut self, change: &Change) {
        self.delay = change.delay.map_or(self.delay, |delay| delay.as_duration());
        for (percent, new_percent) in [
            (&mut self.loss_percent, change.loss_percent),
            (&mut self.inbound_loss_percent, change.inbound_loss_percent),
            (&mut self.burst_loss_percent, change.burst_loss_percent),
            (&mut self.reorder_percent, change.reorder_percent),
        ] {
            *percent = new_percent.unwrap_or(*percent);
        }
    }

    /// Returns whether the link has delay, jitter or independent loss for the packets that it sends.
    pub fn affects_sent_packets(&self) -> bool {
        !(self.delay + self.jitter).is_zero() || self.loss_percent > 0.0
    }

    /// Evaluates a two-state Markov process (the Gilbert model in continuous time) at `time`.
    ///
    /// The result depends only on the arguments, so all threads of a delay line agree on it.
    fn is_in_loss_burst(&self, link_seed: u64, time: Duration) -> bool {
        let burst_share = self.burst_loss_percent / 100.0;
        if burst_share == 0.0 || burst_share == 1.0 {
            return burst_share == 1.0;
        }
        let epoch_nanoseconds = (self.burst_loss_duration * BURST_DURATIONS_PER_EPOCH).as_nanos();
        let epoch_index = (time.as_nanos() / epoch_nanoseconds) as u64;
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(link_seed ^ epoch_index);
        // In units of the mean burst duration.
        let mut remaining_time = (time.as_nanos() % epoch_nanoseconds) as f64
            / self.burst_loss_duration.as_nanos() as f64;
        let mut is_in_burst = rng.random_bool(burst_share);
        loop {
            let mean_length = match is_in_burst {
                true => 1.0,
                false => 1.0 / burst_share - 1.0,
            };
            remaining_time += mean_length * (1.0 - rng.random::<f64>()).ln();
            if remaining_time < 0.0 {
                return is_in_burst;
            }
            is_in_burst = !is_in_burst;
        }
    }
}

#[derive(Clone, Copy, Default)]
struct HostState {
    /// The index of the node whose access link the host uses.
    link_index: usize,
    link_seed: u64,
    impairment: Impairment,
    /// Jitter never makes a packet leave before this time.
    last_due_time: Duration,
}

/// Decides the loss and delay of packets between any two hosts of a scenario, on any machine.
#[derive(Clone)]
pub struct LinkImpairments {
    nodes: Arc<[Node]>,
    regions: Arc<RegionDelays>,
    /// By node index.
    hosts: Vec<HostState>,
    /// In the time of the packets' timestamps.
    pub stalls: Arc<StallSchedule>,
}

impl LinkImpairments {
    pub fn new(scenario: &Scenario, seed: u64) -> Self {
        let nodes = scenario.list_nodes();
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut hosts: Vec<HostState> = Vec::new();
        for node in &nodes {
            let link_owner = (node.group.share_link_with.as_ref())
                .and_then(|name| nodes.iter().find(|owner| &owner.name == name));
            hosts.push(match link_owner {
                Some(owner) => hosts[owner.index],
                None => HostState {
                    link_index: node.index,
                    link_seed: rng.random(),
                    impairment: Impairment::new(&node.group),
                    last_due_time: Duration::ZERO,
                },
            });
        }
        Self {
            nodes: nodes.into(),
            regions: Arc::new(RegionDelays::new(scenario)),
            hosts,
            stalls: Arc::default(),
        }
    }

    pub fn apply_change(&mut self, change: &Change) {
        let mut is_link_changed = vec![false; self.hosts.len()];
        for node in self.nodes.iter().filter(|node| node.matches(&change.node)) {
            is_link_changed[self.hosts[node.index].link_index] = true;
        }
        for host in &mut self.hosts {
            if is_link_changed[host.link_index] {
                host.impairment.apply_change(change);
            }
        }
    }

    /// Returns the round trip between two nodes, without jitter and queues.
    pub fn get_round_trip(&self, node_indices: [usize; 2]) -> Duration {
        let [first_delay, second_delay] =
            node_indices.map(|index| self.hosts[index].impairment.delay);
        first_delay + second_delay + 2 * self.regions.get_delay(node_indices)
    }

    /// Returns `None` if the packet is lost, or one of `addresses` belongs to no host.
    pub fn draw_due_time(
        &mut self,
        addresses: [Ipv4Addr; 2],
        arrival_time: Duration,
        rng: &mut impl Rng,
    ) -> Option<Duration> {
        let [source_index, destination_index] = addresses.map(get_node_index);
        let arrival_time = self.stalls.get_resume_time(source_index, arrival_time);
        let destination = *self.hosts.get(destination_index)?;
        let source = self.hosts.get_mut(source_index)?;
        let is_in_burst = |host: &HostState| {
            host.impairment
                .is_in_loss_burst(host.link_seed, arrival_time)
        };
        if rng.random_bool(source.impairment.loss_percent / 100.0)
            || rng.random_bool(destination.impairment.inbound_loss_percent / 100.0)
            || is_in_burst(source)
            || is_in_burst(&destination)
        {
            return None;
        }
        let impairment = &source.impairment;
        let due_time = arrival_time + impairment.delay + impairment.jitter.mul_f64(rng.random());
        source.last_due_time = source.last_due_time.max(due_time);
        let is_reordered = rng.random_bool(impairment.reorder_percent / 100.0);
        let reorder_delay = impairment.reorder_delay * u32::from(is_reordered);
        let region_delay = self.regions.get_delay([source_index, destination_index]);
        let due_time = source.last_due_time + reorder_delay + region_delay;
        Some(self.stalls.get_resume_time(destination_index, due_time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKET_COUNT: u64 = 1_000_000;

    /// Host 1 has the link under test, host 2 shares it, and host 3 has a clean one.
    fn create_links(keys: &str) -> LinkImpairments {
        let text = format!(
            "nodes = [{{ name = 'a', {keys} }}, {{ name = 'b', share_link_with = 'a0' }}, {{ name = 'c' }}]"
        );
        LinkImpairments::new(&toml::from_str(&text).unwrap(), 1)
    }

    /// Sends one packet each millisecond, and returns the due times.
    fn send_packets(links: &LinkImpairments, host_numbers: [u8; 2]) -> Vec<Option<Duration>> {
        let mut links = links.clone();
        let addresses = host_numbers.map(|number| Ipv4Addr::new(10, 0, 0, number));
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(host_numbers[0].into());
        (0..PACKET_COUNT)
            .map(|index| links.draw_due_time(addresses, Duration::from_millis(index), &mut rng))
            .collect()
    }

    fn measure_loss_percent(links: &LinkImpairments, host_numbers: [u8; 2]) -> f64 {
        let due_times = send_packets(links, host_numbers);
        let lost_count = due_times.iter().filter(|time| time.is_none()).count();
        (100.0 * lost_count as f64 / PACKET_COUNT as f64).round()
    }

    #[test]
    fn each_direction_has_its_own_loss_until_a_change() {
        let mut links = create_links("loss_percent = 10, inbound_loss_percent = 3");
        let measure_directions = |links: &LinkImpairments| {
            [[1, 3], [2, 3], [3, 1], [3, 2]].map(|hosts| measure_loss_percent(links, hosts))
        };
        assert_eq!(measure_directions(&links), [10.0, 10.0, 3.0, 3.0]);
        let change = "at = '0 s'\nnode = 'a'\ninbound_loss_percent = 20";
        links.apply_change(&toml::from_str(change).unwrap());
        assert_eq!(measure_directions(&links), [10.0, 10.0, 20.0, 20.0]);
    }

    #[test]
    fn loss_bursts_hit_both_directions_and_have_the_configured_share_and_length() {
        let links = create_links("burst_loss_percent = 5, burst_loss_duration = '20 ms'");
        assert_eq!(measure_loss_percent(&links, [1, 3]), 5.0);
        let due_times = send_packets(&links, [1, 3]);
        assert!(due_times == send_packets(&links, [3, 2]));
        let bursts = due_times.split(Option::is_some);
        let lengths = Vec::from_iter(bursts.map(<[_]>::len).filter(|&length| length > 0));
        let mean_length = lengths.iter().sum::<usize>() / lengths.len();
        assert!((18..=22).contains(&mean_length), "{mean_length} ms");
        assert!(lengths.iter().any(|&length| length > 100));
    }

    #[test]
    fn stall_holds_the_packets_of_both_directions_in_order() {
        let text = r#"
            phases = { setup = "0 s", bare = "0 s", idle = "0 s", warm_up = "0 s" }
            nodes = [{ name = "a" }, { name = "b" }]
            host_stalls = [{ nodes = ["a"], percent = 100, stop = "3 s", interval = ["1 s", "1 s"], duration = ["2 s", "2 s"] }]
        "#;
        let scenario = toml::from_str(text).unwrap();
        let mut links = LinkImpairments::new(&scenario, 1);
        links.stalls = Arc::new(StallSchedule::new(&scenario, 1));
        for host_numbers in [[1, 2], [2, 1]] {
            let due_times = send_packets(&links, host_numbers);
            assert_eq!(
                [999, 1000, 2999, 3001].map(|index| due_times[index].unwrap().as_millis()),
                [999, 3000, 3000, 3001]
            );
        }
    }

    #[test]
    fn jitter_is_bounded_and_preserves_order() {
        let links = create_links("delay = '10 ms', jitter = '5 ms'");
        let due_times = send_packets(&links, [1, 3]);
        assert!(due_times.is_sorted());
        for (index, due_time) in due_times.into_iter().enumerate() {
            assert!((10..15).contains(&(due_time.unwrap().as_millis() as usize - index)));
        }
    }

    #[test]
    fn reordered_packets_are_late_and_do_not_delay_later_ones() {
        let links = create_links("reorder_percent = 2, reorder_delay = '3 ms'");
        let mut counts = [0; 4];
        for (index, due_time) in send_packets(&links, [1, 3]).into_iter().enumerate() {
            counts[due_time.unwrap().as_millis() as usize - index] += 1;
        }
        assert!(
            matches!(counts, [_, 0, 0, 19_000..21_000]),
            "packets by delay in ms: {counts:?}"
        );
    }
}
