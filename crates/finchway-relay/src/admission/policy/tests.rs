use std::time::Instant;

use CircuitPurpose::{Normal, Resume, Standby};
use RefusalReason::*;
use finchway_scheduler::SuspectedRate;
use finchway_transport::Load;

use super::*;
use crate::admission::{
    Lease, Pool,
    capacity::UPLINK_RATE_PER_CIRCUIT,
    ledger::{CROWD_HOLD_DURATION, LOST_SLOT_DURATION, Ledger},
};

/// An exit with the default limits, whose load and time the test sets.
struct Node {
    capacity: Capacity,
    load: Load,
    ledger: Ledger,
    leases: Vec<Lease>,
    now: Instant,
}

impl Node {
    fn new() -> Self {
        Self {
            capacity: Capacity {
                uplink_rate: None,
                saturated_rate: None,
                suspected_rate: None,
                proven_rate: None,
                is_tested: false,
                downlink_rate: 0,
                measured_downlink_rate: None,
                max_circuits: None,
                max_descriptors: 20_000,
                max_queue_memory: 512 << 20,
                serves_streams: true,
            },
            load: Load::default(),
            ledger: Ledger::default(),
            leases: Vec::new(),
            now: Instant::now(),
        }
    }

    fn add_leases(&mut self, select_pool: fn(&Ledger) -> &Pool, count: usize) {
        let pool = select_pool(&self.ledger);
        (self.leases).extend((0..count).map(|_| pool.create_lease(None, UNIT_WEIGHT)));
    }

    fn set_interactive_rate(&mut self, rate: u64) {
        (
            self.load.interactive_rate,
            self.load.sustained_interactive_rate,
        ) = (rate, rate);
    }

    fn get_usage(&mut self) -> Usage {
        (self.ledger).get_usage(self.load, Some(Holder::create_unique()), self.now)
    }

    fn compute_circuit_limit(&mut self) -> Limit {
        let usage = self.get_usage();
        self.capacity.compute_circuit_limit(&usage)
    }

    /// Decides on a new peer's request, and takes no lease.
    fn find_refusal(&mut self, class: RequestClass) -> Option<RefusalReason> {
        let usage = self.get_usage();
        let decision = decide_admission(&self.capacity, &usage, class);
        (self.ledger).record_decision(&self.capacity, &usage, class, decision, self.now);
        decision.err().map(|refusal| refusal.reason)
    }

    fn find_circuit_refusal(&mut self, purpose: CircuitPurpose) -> Option<RefusalReason> {
        self.find_refusal(create_circuit_class(purpose, HopRole::Middle))
    }

    fn find_status_refusal(&mut self) -> Option<RefusalReason> {
        let usage = self.get_usage();
        find_new_user_refusal(&self.capacity, &usage)
    }

    /// Adds a whole circuit each second until a request of `class` is refused, and returns their number.
    fn fill_circuits(mut self, class: RequestClass) -> usize {
        while self.find_refusal(class).is_none() {
            self.add_leases(|ledger| &ledger.circuits, 1);
            self.now += START_DURATION;
        }
        self.ledger.circuits.get_used_count()
    }
}

fn create_circuit_class(purpose: CircuitPurpose, role: HopRole) -> RequestClass {
    RequestClass::Circuit(CircuitRequest {
        purpose,
        role,
        is_loopback: false,
    })
}

#[test]
fn each_class_gets_its_reserve() {
    let activate_at = |role| RequestClass::Activation { role };
    for (class, expected_count) in [
        (create_circuit_class(Normal, HopRole::Guard), 100),
        (create_circuit_class(Standby, HopRole::Guard), 110),
        (create_circuit_class(Resume, HopRole::Middle), 150),
        (create_circuit_class(Resume, HopRole::Exit), 100),
        (activate_at(HopRole::Middle), 150),
        (activate_at(HopRole::Exit), 150),
        (activate_at(HopRole::Endpoint), 120),
        (RequestClass::ForwardedMove, 150),
    ] {
        let mut node = Node::new();
        node.capacity.uplink_rate = Some(100 * UPLINK_RATE_PER_CIRCUIT);
        node.load.stream_count = 20;
        assert_eq!(node.fill_circuits(class), expected_count, "{class:?}");
    }
}

#[test]
fn spares_leave_an_exit_room_for_over_twice_as_many_clients() {
    let count_clients = |spare_weight| {
        let mut node = Node::new();
        node.capacity.uplink_rate = Some(1000 * UPLINK_RATE_PER_CIRCUIT);
        let (class, mut client_count) = (create_circuit_class(Normal, HopRole::Exit), 0);
        while node.find_refusal(class).is_none() {
            let weights = [UNIT_WEIGHT, TENTH_WEIGHT, spare_weight, spare_weight];
            let pool = &node.ledger.circuits;
            (node.leases).extend(weights.map(|weight| pool.create_lease(None, weight)));
            client_count += 1;
            node.now += START_DURATION;
        }
        client_count
    };
    assert_eq!([UNIT_WEIGHT, TENTH_WEIGHT].map(count_clients), [334, 846]);
}

/// Decides on a request of `client`.
fn admits_client(node: &mut Node, client: Option<Holder>, class: RequestClass) -> bool {
    let usage = node.ledger.get_usage(node.load, client, node.now);
    decide_admission(&node.capacity, &usage, class).is_ok()
}

#[test]
fn a_client_with_many_idle_circuits_leaves_room_for_the_next() {
    let (mut node, client) = (Node::new(), Some(Holder::create_unique()));
    node.capacity.max_circuits = Some(64);
    let (role, mut leases) = (HopRole::Guard, Vec::new());
    let new_circuit = create_circuit_class(Normal, role);
    while admits_client(&mut node, client, new_circuit) {
        leases.push(node.ledger.circuits.create_lease(client, TENTH_WEIGHT));
    }
    assert!(leases.len() > 500, "{} idle circuits", leases.len());
    assert_eq!(node.find_refusal(new_circuit), None);
    // A refusal tears the circuit down.
    while let Some(mut lease) = leases.pop() {
        if admits_client(&mut node, client, RequestClass::Readmission { role }) {
            lease.grow_to_unit();
            node.leases.push(lease);
        }
        assert_eq!(node.find_refusal(new_circuit), None);
    }
    assert!(node.leases.len() > 50, "{} readmitted", node.leases.len());
}

/// Returns a node with room for 1,000 circuits, whose cells take `percent` of its uplink.
fn create_loaded_node(percent: u64) -> Node {
    let mut node = Node::new();
    node.capacity.uplink_rate = Some(1000 * UPLINK_RATE_PER_CIRCUIT);
    node.load.relayed_rate = 10 * percent * UPLINK_RATE_PER_CIRCUIT;
    node
}

/// Returns how many of 500 simultaneous requests from different peers `node` admits.
fn count_admissions(node: &mut Node, class: RequestClass) -> usize {
    (0..500)
        .filter(|_| node.find_refusal(class).is_none())
        .count()
}

#[test]
fn a_loaded_node_paces_only_new_users() {
    let new_user = create_circuit_class(Normal, HopRole::Middle);
    let count_first_admissions =
        |percent| count_admissions(&mut create_loaded_node(percent), new_user);
    assert_eq!([0, 25, 50].map(count_first_admissions), [500, 273, 95]);
    let mut node = create_loaded_node(100);
    assert_eq!(count_admissions(&mut node, new_user), 20);
    assert_eq!(node.find_refusal(new_user), Some(CircuitRate));
    for purpose in [Standby, Resume] {
        assert_eq!(node.find_circuit_refusal(purpose), None);
    }
    let spare = node.ledger.circuits.create_lease(None, TENTH_WEIGHT);
    let usage = node
        .ledger
        .get_usage(node.load, spare.get_holder(), node.now);
    let decide =
        |role| decide_admission(&node.capacity, &usage, RequestClass::Readmission { role });
    assert!(decide(HopRole::Middle).is_err() && decide(HopRole::Exit).is_ok());
}

#[test]
fn a_full_uplink_beside_a_fast_downlink_admits_a_burst_as_far_as_it_fits() {
    for (low_rate_percent, expected_count) in [(0, 500), (50, 144), (69, 20)] {
        let mut node = create_loaded_node(100);
        node.capacity.downlink_rate = 10_000 * UPLINK_RATE_PER_CIRCUIT;
        node.set_interactive_rate(10 * low_rate_percent * UPLINK_RATE_PER_CIRCUIT);
        let new_user = create_circuit_class(Normal, HopRole::Middle);
        assert_eq!(count_admissions(&mut node, new_user), expected_count);
    }
}

#[test]
fn a_burst_is_served_beside_the_low_rate_share_of_one_client() {
    let mut node = create_loaded_node(100);
    node.set_interactive_rate(550 * UPLINK_RATE_PER_CIRCUIT);
    let (new_user, mut waiting_count) = (create_circuit_class(Normal, HopRole::Middle), 100);
    for _ in 0..16 {
        while waiting_count > 0 && node.find_refusal(new_user).is_none() {
            waiting_count -= 1;
        }
        node.now += MAX_BURST_DURATION / 16;
    }
    assert_eq!(waiting_count, 0);
}

#[test]
fn the_builds_of_a_burst_cause_no_final_refusal() {
    let mut node = create_loaded_node(0);
    count_admissions(&mut node, create_circuit_class(Normal, HopRole::Middle));
    node.set_interactive_rate(800 * UPLINK_RATE_PER_CIRCUIT);
    assert_eq!(node.find_circuit_refusal(Normal), Some(InteractiveBurst));
    node.now += 3 * START_DURATION;
    assert_eq!(node.find_circuit_refusal(Normal), Some(InteractiveLoad));
}

#[test]
fn a_spare_is_not_readmitted_beyond_the_low_rate_limit() {
    let mut node = create_loaded_node(0);
    node.load.interactive_rate = 800 * UPLINK_RATE_PER_CIRCUIT;
    node.add_leases(|ledger| &ledger.circuits, 1);
    let usage = node.ledger.get_usage(node.load, None, node.now);
    let class = RequestClass::Readmission {
        role: HopRole::Guard,
    };
    let decision = decide_admission(&node.capacity, &usage, class);
    assert_eq!(decision, Err(InteractiveBurst.into()));
}

#[test]
fn the_pace_of_a_full_uplink_grows_until_it_meets_a_steady_demand() {
    let mut node = create_loaded_node(100);
    let mut count_admissions_in_second = || {
        let is_admitted = |_: &u32| {
            node.now += START_DURATION / 50;
            node.find_circuit_refusal(Normal).is_none()
        };
        (0..50).filter(is_admitted).count()
    };
    let counts = [(); 6].map(|()| count_admissions_in_second());
    assert!(counts[0] == 39 && counts[2..] == [50; 4], "{counts:?}");
}

#[test]
fn a_burst_that_fits_a_full_symmetric_line_starts_evenly_within_two_seconds() {
    let (mut node, mut waiting_count) = (create_loaded_node(100), 430);
    node.capacity.downlink_rate = 1000 * UPLINK_RATE_PER_CIRCUIT;
    for _ in 0..20 {
        let initial_count = waiting_count;
        while waiting_count > 0 && node.find_circuit_refusal(Normal).is_none() {
            waiting_count -= 1;
        }
        assert!(
            initial_count - waiting_count <= 60,
            "{initial_count} to {waiting_count}"
        );
        node.now += START_DURATION / 10;
    }
    assert_eq!(waiting_count, 0);
}

#[test]
fn a_lower_bound_starts_no_test_if_the_downlink_is_full_at_that_rate() {
    for (multiple, expected) in [(1, CircuitRate), (10, UplinkTest)] {
        let mut node = create_loaded_node(0);
        let rate = node.capacity.uplink_rate.take();
        (node.capacity.proven_rate, node.capacity.is_tested) = (rate, true);
        node.capacity.measured_downlink_rate = rate.map(|rate| multiple * rate);
        while node.find_circuit_refusal(Normal).is_none() {}
        assert_eq!(node.find_circuit_refusal(Normal), Some(expected));
    }
}

#[test]
fn a_burst_with_more_refusals_than_the_capacity_is_a_crowd_at_once() {
    let (mut node, new_user) = (
        create_loaded_node(100),
        create_circuit_class(Normal, HopRole::Middle),
    );
    count_admissions(&mut node, new_user);
    count_admissions(&mut node, new_user);
    assert_eq!(node.find_refusal(new_user), Some(CircuitRate));
    count_admissions(&mut node, new_user);
    assert_eq!(node.find_refusal(new_user), Some(InteractiveLoad));
}

#[test]
fn starting_circuits_of_a_crowd_count_toward_its_low_rate_limit() {
    let (mut node, new_user) = (
        create_loaded_node(100),
        create_circuit_class(Normal, HopRole::Middle),
    );
    (0..3).for_each(|_| _ = count_admissions(&mut node, new_user));
    node.now += 2 * START_DURATION;
    node.set_interactive_rate(
        10 * CROWD_LOW_RATE_PERCENT * UPLINK_RATE_PER_CIRCUIT - 3 * START_BYTES,
    );
    assert_eq!(count_admissions(&mut node, new_user), 4);
}

#[test]
fn low_rate_load_alone_starts_no_crowd() {
    let mut node = create_loaded_node(0);
    (node.capacity.proven_rate, node.capacity.is_tested) = (node.capacity.uplink_rate.take(), true);
    node.load.interactive_rate = 800 * UPLINK_RATE_PER_CIRCUIT;
    let new_user = create_circuit_class(Normal, HopRole::Guard);
    for _ in 0..10 {
        node.find_refusal(new_user);
        node.now += START_DURATION / 2;
    }
    node.set_interactive_rate(400 * UPLINK_RATE_PER_CIRCUIT);
    assert_eq!(node.find_refusal(new_user), None);
}

#[test]
fn a_lower_bound_with_bulk_starts_no_test_and_refuses_a_crowd_at_once() {
    let (mut node, new_user) = (
        create_loaded_node(80),
        create_circuit_class(Normal, HopRole::Middle),
    );
    (node.capacity.proven_rate, node.capacity.is_tested) = (node.capacity.uplink_rate.take(), true);
    count_admissions(&mut node, new_user);
    assert_eq!(node.find_refusal(new_user), Some(CircuitRate));
    node.load.relayed_rate /= 2;
    node.load.sustained_interactive_rate = node.load.relayed_rate;
    (0..2).for_each(|_| _ = count_admissions(&mut node, new_user));
    assert_eq!(node.find_refusal(new_user), Some(InteractiveLoad));
}

#[test]
fn a_tested_lower_bound_paces_new_users_and_is_final_only_after_a_test_has_had_time() {
    let mut node = create_loaded_node(40);
    node.capacity.proven_rate = node.capacity.uplink_rate.take();
    let new_user = create_circuit_class(Normal, HopRole::Middle);
    assert_eq!(node.find_refusal(new_user), None);
    node.capacity.is_tested = true;
    node.set_interactive_rate(600 * UPLINK_RATE_PER_CIRCUIT);
    assert_eq!(
        (0..3)
            .map(|_| count_admissions(&mut node, new_user))
            .sum::<usize>(),
        148
    );
    assert_eq!(
        send_bursts(&mut node, MAX_BURST_DURATION / 2),
        Some(UplinkTest)
    );
    assert_eq!(
        send_bursts(&mut node, MAX_BURST_DURATION),
        Some(InteractiveLoad)
    );
}

/// Sends requests every half second for `duration`, each time until one is refused. Returns the last answer.
fn send_bursts(node: &mut Node, duration: Duration) -> Option<RefusalReason> {
    let end_time = node.now + duration;
    while node.now < end_time {
        node.now += START_DURATION / 2;
        while node.find_circuit_refusal(Normal).is_none() {}
    }
    node.find_circuit_refusal(Normal)
}

#[test]
fn a_burst_gets_momentary_refusals_and_a_crowd_final_ones() {
    let mut node = create_loaded_node(100);
    for _ in 0..3 {
        assert_eq!(
            send_bursts(&mut node, MAX_BURST_DURATION),
            Some(CircuitRate)
        );
        node.now += START_DURATION;
    }
    let reason = send_bursts(&mut node, 2 * MAX_BURST_DURATION);
    assert_eq!(reason, Some(InteractiveLoad));
    node.now += 2 * START_DURATION;
    assert_eq!(node.find_circuit_refusal(Normal), None);
}

#[test]
fn a_crowd_is_refused_at_a_lower_load_until_it_has_ended() {
    let mut node = create_loaded_node(100);
    node.set_interactive_rate(600 * UPLINK_RATE_PER_CIRCUIT);
    send_bursts(&mut node, MAX_BURST_DURATION + START_DURATION / 2);
    node.now += CROWD_HOLD_DURATION - START_DURATION;
    assert_eq!(node.find_circuit_refusal(Normal), Some(InteractiveLoad));
    node.now += START_DURATION;
    assert_eq!(node.find_circuit_refusal(Normal), None);
}

#[test]
fn one_client_takes_not_all_starts_of_a_guard() {
    let (mut node, client) = (create_loaded_node(100), Some(Holder::create_unique()));
    node.set_interactive_rate(600 * UPLINK_RATE_PER_CIRCUIT);
    let class = create_circuit_class(Normal, HopRole::Guard);
    let admissions = (0..500).filter(|_| {
        let usage = node.ledger.get_usage(node.load, client, node.now);
        let decision = decide_admission(&node.capacity, &usage, class);
        (node.ledger).record_decision(&node.capacity, &usage, class, decision, node.now);
        decision.is_ok()
    });
    assert_eq!(admissions.count(), 17);
    assert_eq!(node.find_refusal(class), None);
}

#[test]
fn two_addresses_leave_new_users_a_third_of_the_starts_of_a_guard() {
    let mut node = create_loaded_node(100);
    node.set_interactive_rate(600 * UPLINK_RATE_PER_CIRCUIT);
    let class = create_circuit_class(Normal, HopRole::Guard);
    let mut admit_circuit = |client: &Holder| {
        let usage = node.ledger.get_usage(node.load, Some(*client), node.now);
        let decision = decide_admission(&node.capacity, &usage, class);
        (node.ledger).record_decision(&node.capacity, &usage, class, decision, node.now);
        decision.is_ok()
    };
    let addresses = [(); 2].map(|()| Holder::create_unique());
    let greedy_count = (addresses.into_iter().cycle().take(500))
        .filter(&mut admit_circuit)
        .count();
    let user_count = (0..50)
        .map(|_| Holder::create_unique())
        .filter(admit_circuit)
        .count();
    assert!(
        2 * user_count >= greedy_count,
        "two addresses leave {user_count} starts, and take {greedy_count}"
    );
}

#[test]
fn a_few_addresses_that_keep_requesting_circuits_refuse_no_new_user_of_a_guard() {
    for (address_count, low_rate_percent) in [(2, 60), (4, 40), (6, 40)] {
        let mut node = create_loaded_node(100);
        node.set_interactive_rate(10 * low_rate_percent * UPLINK_RATE_PER_CIRCUIT);
        let class = create_circuit_class(Normal, HopRole::Guard);
        let addresses = Vec::from_iter((0..address_count).map(|_| Holder::create_unique()));
        for step_index in 0..2000 {
            for &address in &addresses {
                let usage = node.ledger.get_usage(node.load, Some(address), node.now);
                let decision = decide_admission(&node.capacity, &usage, class);
                (node.ledger).record_decision(&node.capacity, &usage, class, decision, node.now);
            }
            if step_index % 20 == 0 {
                let refusal = node.find_refusal(class);
                assert_eq!(
                    refusal, None,
                    "step {step_index} of {address_count} addresses"
                );
            }
            node.now += START_DURATION / 100;
        }
    }
}

#[test]
fn the_lowest_capacity_names_the_reason() {
    let mut node = Node::new();
    node.add_leases(|ledger| &ledger.descriptors, 7000);
    assert!(
        node.compute_circuit_limit().count > 25_000,
        "the defaults fit a busy relay"
    );
    node.capacity.max_circuits = Some(5000);
    assert_eq!(node.compute_circuit_limit(), Limit::new(5000, MaxCircuits));
    node.capacity.uplink_rate = Some(6_250_000);
    assert_eq!(node.compute_circuit_limit(), Limit::new(1743, Bandwidth));
    node.load.queue_memory = 500 << 20;
    assert_eq!(node.compute_circuit_limit(), Limit::new(0, Memory));
}

#[test]
fn the_defaults_fit_a_busy_exit() {
    let mut node = Node::new();
    node.add_leases(|ledger| &ledger.circuits, 26_000);
    node.add_leases(|ledger| &ledger.descriptors, 14_000);
    (node.load.stream_count, node.load.queue_memory) = (11_000, 200 << 20);
    assert_eq!(node.find_status_refusal(), None);
}

#[test]
fn interactive_load_counts_against_a_known_capacity_and_is_momentary_unless_sustained() {
    let mut node = Node::new();
    node.load.interactive_rate = 1_000_000;
    assert_eq!(node.find_circuit_refusal(Normal), None);
    node.capacity.uplink_rate = Some(2_000_000);
    assert_eq!(node.find_circuit_refusal(Normal), None);
    node.capacity.uplink_rate = Some(1_250_000);
    assert!(node.find_circuit_refusal(Normal).unwrap().is_momentary());
    node.load.sustained_interactive_rate = 900_000;
    assert_eq!(node.find_circuit_refusal(Normal), Some(InteractiveLoad));
}

#[test]
fn a_client_beyond_its_share_of_a_later_hop_is_refused_before_other_users() {
    for (percent, expected) in [(65, [false; 2]), (80, [true, false]), (95, [true; 2])] {
        let mut node = create_loaded_node(percent);
        node.set_interactive_rate(10 * percent * UPLINK_RATE_PER_CIRCUIT);
        node.load.excess_rate = 200 * UPLINK_RATE_PER_CIRCUIT;
        let is_refused = |purpose| node.find_circuit_refusal(purpose).is_some();
        assert_eq!([CircuitPurpose::Excess, Normal].map(is_refused), expected);
    }
}

#[test]
fn saturated_rate_replaces_an_unknown_or_outdated_capacity() {
    for uplink_rate in [None, Some(2_500_000)] {
        let mut node = Node::new();
        (node.capacity.uplink_rate, node.capacity.saturated_rate) = (uplink_rate, Some(250_000));
        for (rate, expected) in [(100_000, None), (200_000, Some(InteractiveLoad))] {
            node.set_interactive_rate(rate);
            assert_eq!(node.find_circuit_refusal(Normal), expected);
        }
    }
}

#[test]
fn saturated_rate_refuses_no_resume_or_standby() {
    let mut node = Node::new();
    node.capacity.saturated_rate = Some(250_000);
    node.load.interactive_rate = 200_000;
    let is_refused =
        [Normal, Resume, Standby].map(|purpose| node.find_circuit_refusal(purpose).is_some());
    assert_eq!(is_refused, [true, false, false]);
}

#[test]
fn uplink_that_has_slowed_limits_the_number_of_new_circuits_only() {
    for (rate, purpose, expected_count) in [
        (358_400, Normal, 100),
        (358_400, Resume, 1000),
        (3_000_000, Normal, 1000),
    ] {
        let mut node = Node::new();
        (node.capacity.uplink_rate, node.capacity.saturated_rate) = (Some(3_584_000), Some(rate));
        assert_eq!(node.capacity.find_slowed_rate().is_some(), rate == 358_400);
        let class = create_circuit_class(purpose, HopRole::Exit);
        assert_eq!(node.fill_circuits(class), expected_count);
    }
}

#[test]
fn full_uplink_keeps_refusing_through_a_dip_of_its_low_rate_share() {
    let mut node = Node::new();
    let start = node.now;
    node.capacity.saturated_rate = Some(100_000);
    for (seconds, percent, is_refused) in [
        (0, 50, false),
        (1, 80, true),
        (9, 50, true),
        (10, 30, false),
        (22, 50, false),
    ] {
        node.set_interactive_rate(1000 * percent);
        node.now = start + Duration::from_secs(seconds);
        let reason = node.find_circuit_refusal(Normal);
        assert_eq!(reason.is_some(), is_refused, "{percent}% at {seconds} s");
    }
}

#[test]
fn uplink_of_a_known_capacity_admits_new_users_as_soon_as_an_excess_has_ended() {
    let mut node = Node::new();
    (node.capacity.uplink_rate, node.capacity.saturated_rate) = (Some(100_000), Some(100_000));
    for (rate, expected) in [(90_000, Some(InteractiveLoad)), (55_000, None)] {
        node.set_interactive_rate(rate);
        assert_eq!(node.find_circuit_refusal(Normal), expected);
    }
}

#[test]
fn halved_limit_ends_when_the_uplink_carries_its_capacity_again() {
    let mut node = Node::new();
    node.capacity.uplink_rate = Some(100_000);
    node.set_interactive_rate(52_000);
    for (saturated_rate, expected) in [(65_000, Some(InteractiveLoad)), (95_000, None)] {
        node.capacity.saturated_rate = Some(saturated_rate);
        assert_eq!(node.find_circuit_refusal(Normal), expected);
    }
}

#[test]
fn first_queue_of_a_slowed_line_limits_the_low_rate_load_of_new_users() {
    let mut node = Node::new();
    node.capacity.uplink_rate = Some(2_500_000);
    for (rate, is_lasting, purpose, expected) in [
        (150_000, true, Normal, None),
        (200_000, true, Resume, None),
        (200_000, false, Normal, Some(InteractiveBurst)),
        (200_000, true, Normal, Some(InteractiveLoad)),
    ] {
        node.capacity.suspected_rate = Some(SuspectedRate {
            rate: 250_000,
            is_lasting,
        });
        node.set_interactive_rate(rate);
        assert_eq!(node.find_circuit_refusal(purpose), expected);
    }
}

#[test]
fn lag_and_descriptors_have_their_own_reasons() {
    let mut node = Node::new();
    node.load.event_loop_lag = Duration::from_millis(30);
    assert_eq!(node.find_circuit_refusal(Normal), Some(EventLoopLag));
    node.add_leases(|ledger| &ledger.descriptors, 20_000);
    assert_eq!(node.find_circuit_refusal(Normal), Some(Descriptors));
}

#[test]
fn incoming_connections_cannot_stop_the_circuits_of_connected_clients() {
    let mut node = Node::new();
    assert_eq!(
        node.capacity.compute_incoming_limit(),
        Limit::new(17_000, Descriptors)
    );
    node.add_leases(|ledger| &ledger.descriptors, 17_000);
    assert_eq!(node.find_circuit_refusal(Normal), None);
}

#[test]
fn streams_leave_room_for_the_circuits_that_resume_them() {
    for max_queue_memory in [8 << 20, 512 << 20] {
        let mut node = Node::new();
        node.capacity.max_queue_memory = max_queue_memory;
        node.add_leases(|ledger| &ledger.circuits, 100);
        while node.find_refusal(RequestClass::Destination).is_none() {
            node.add_leases(|ledger| &ledger.descriptors, 1);
        }
        assert!(node.fill_circuits(create_circuit_class(Resume, HopRole::Exit)) >= 200);
    }
}

#[test]
fn only_moves_get_the_slots_of_lost_circuits() {
    let mut node = Node::new();
    node.capacity.max_circuits = Some(10);
    node.add_leases(|ledger| &ledger.circuits, 8);
    (0..2).for_each(|_| node.ledger.record_lost_circuit(Some(10), node.now));
    assert_eq!(node.find_circuit_refusal(Normal), Some(MaxCircuits));
    assert_eq!(node.find_circuit_refusal(Resume), None);
    assert_eq!(node.find_circuit_refusal(Normal), None);
    node.add_leases(|ledger| &ledger.circuits, 1);
    assert_eq!(node.find_circuit_refusal(Normal), Some(MaxCircuits));
    node.now += LOST_SLOT_DURATION;
    assert_eq!(node.find_circuit_refusal(Normal), None);
}

#[test]
fn expired_slots_do_not_displace_that_of_a_newly_lost_circuit() {
    let mut node = Node::new();
    node.capacity.max_circuits = Some(1);
    node.ledger.record_lost_circuit(Some(1), node.now);
    node.now += LOST_SLOT_DURATION;
    node.ledger.record_lost_circuit(Some(1), node.now);
    assert_eq!(node.find_circuit_refusal(Normal), Some(MaxCircuits));
}

#[test]
fn refused_move_does_not_release_the_slot_of_a_lost_circuit() {
    let mut node = Node::new();
    node.capacity.max_circuits = Some(1);
    node.ledger.record_lost_circuit(Some(1), node.now);
    node.add_leases(|ledger| &ledger.handshakes, HANDSHAKE_LIMIT.count);
    assert_eq!(node.find_circuit_refusal(Resume), Some(HandshakeBacklog));
    node.leases.clear();
    assert_eq!(node.find_circuit_refusal(Normal), Some(MaxCircuits));
}

#[test]
fn a_refused_move_gets_the_next_free_slot() {
    let mut node = Node::new();
    node.capacity.max_circuits = Some(10);
    for (circuit_count, purpose, wait_seconds, is_admitted) in [
        (10, Normal, 0, false),
        (9, Normal, 0, true),
        (10, Resume, 0, false),
        (9, Normal, 0, false),
        (9, Resume, 0, true),
        (9, Normal, 2, true),
    ] {
        node.leases.clear();
        node.add_leases(|ledger| &ledger.circuits, circuit_count);
        node.now += Duration::from_secs(wait_seconds);
        assert_eq!(node.find_circuit_refusal(purpose).is_none(), is_admitted);
    }
}

#[test]
fn status_shows_that_a_far_end_accepts_no_more_connections() {
    let mut node = Node::new();
    node.add_leases(|ledger| &ledger.descriptors, 10_000);
    assert_eq!(node.find_status_refusal(), None);
    node.add_leases(|ledger| &ledger.incoming_connections, 10_000);
    assert_eq!(node.find_status_refusal(), Some(Descriptors));
}
