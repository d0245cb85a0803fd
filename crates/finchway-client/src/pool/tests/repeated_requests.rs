//! Where a path sends a request after an earlier one has failed at three exits.

use finchway_directory::Role;
use finchway_protocol::{hop::HopRole, reason::ResetReason};

use super::{network::get_identity, simulation::Simulation};

/// Returns the number of requests that fail while the path's first `exit_count` exits answer `reason`.
fn count_failed_requests(exit_count: usize, reason: ResetReason) -> usize {
    let mut simulation = Simulation::start([2, 3, 20]);
    for _ in 0..exit_count {
        let index = simulation.open_stream(0);
        let exit = simulation.get_relay(index, HopRole::Exit);
        simulation
            .open_failures
            .insert(exit, ResetReason::Overloaded);
    }
    (simulation.open_failures.values_mut()).for_each(|failure| *failure = reason);
    request_until_open(&mut simulation)
}

/// Returns the number of failures, which is at most 10.
fn request_until_open(simulation: &mut Simulation) -> usize {
    let has_failed = |_: &usize| {
        let index = simulation.request_stream(0, 443);
        simulation.advance_time(3.0);
        !simulation.streams[index].is_open
    };
    (0..10).take_while(has_failed).count()
}

#[test]
fn second_request_gets_past_three_full_or_blocked_exits() {
    use ResetReason::{EgressFailed, EgressTimeout, Overloaded};

    for reason in [Overloaded, EgressFailed, EgressTimeout] {
        assert_eq!(count_failed_requests(3, reason), 1, "{reason:?}");
    }
}

/// A known issue. See `journal/bugs/n-path-repeats-failed-exits.md`.
#[test]
#[should_panic(expected = "every request has failed")]
fn request_gets_past_four_exits_that_block_its_port() {
    let mut simulation = Simulation::start([2, 3, 20]);
    let exits = (0..20).map(|index| get_identity(Role::Exit, index));
    simulation.open_failures = exits
        .map(|exit| (exit, ResetReason::EgressFailed))
        .collect();
    request_until_open(&mut simulation);
    let tried_exits = &simulation.attached_far_ends;
    simulation
        .open_failures
        .retain(|exit, _| tried_exits.contains(exit));
    assert!(
        request_until_open(&mut simulation) < 10,
        "every request has failed"
    );
}
