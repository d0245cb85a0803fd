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
