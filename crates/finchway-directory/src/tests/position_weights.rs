//! Draws of relays for each position.

use super::synthetic::create_record;
use crate::{NetworkView, RelayRecord, Roles, roles::Role};

fn create_view(relay_count: usize, modify: impl Fn(usize, &mut RelayRecord)) -> NetworkView {
    let records = (0..relay_count).map(|index| {
        let mut record = create_record(index);
        modify(index, &mut record);
        (record, 100)
    });
    NetworkView::from_records(records, false)
}

fn measure_share(view: &NetworkView, role: Role, predicate: impl Fn(&RelayRecord) -> bool) -> f64 {
    let draws = (0..20_000).filter(|_| predicate(view.choose_relay(role, |_| true).unwrap()));
    draws.count() as f64 / 20_000.0
}

#[test]
fn draws_follow_weights() {
    let view = NetworkView::from_records([(create_record(0), 100), (create_record(1), 300)], false);
    let heavy_relay = create_record(1).identity;
    assert!(
        (0.72..0.78)
            .contains(&measure_share(&view, Role::Middle, |relay| relay.identity == heavy_relay))
    );
}

#[test]
fn only_surplus_exits_serve_in_other_positions() {
    for (exit_count, expected_share) in [(10, 0.0..0.01), (40, 0.47..0.53)] {
        let view = create_view(60, |index, record| {
            record.roles = Roles {
                exit: index < exit_count,
                ..Roles::default()
            }
        });
        for role in [Role::Guard, Role::Middle] {
            assert!(expected_share.contains(&measure_share(&view, role, |relay| relay.roles.exit)));
        }
    }
}

#[test]
fn relay_that_is_too_light_for_a_guard_serves_as_a_middle_with_all_its_weight() {
    let records = (0..40).map(|index| {
        let record = RelayRecord {
            roles: Roles::default(),
            ..create_record(index)
        };
        (record, if index < 10 { 75 } else { 975 })
    });
    let view = NetworkView::from_records(records, false);
    let is_light = |relay: &RelayRecord| !view.is_guard_eligible(&relay.identity);
    assert!(measure_share(&view, Role::Guard, is_light) < 0.001);
    assert!((0.04..0.06).contains(&measure_share(&view, Role::Middle, is_light)));
}

#[test]
fn slow_relays_are_far_below_the_median_and_have_little_weight_together() {
    // Each case has the weights and counts of two kinds of relay. A weight of 625 is 5 Mbit/s.
    for (light, heavy, expects_slow) in [
        ((625, 1), (12_500, 10), true),
        ((625, 10), (12_500, 10), false),
        ((500, 1), (625, 100), false),
        ((1250, 1), (125_000, 10), false),
    ] {
        let weights = [light, heavy].map(|(weight, count)| vec![weight; count]);
        let records = (0..).map(create_record).zip(weights.concat());
        let view = NetworkView::from_records(records, false);
        let is_slow = |index| view.is_slow(&create_record(index).identity, Role::Middle);
        assert_eq!([is_slow(0), is_slow(light.1)], [expects_slow, false]);
    }
}
