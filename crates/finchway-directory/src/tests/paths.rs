//! Path selection and guards.

use std::collections::HashSet;

use finchway_protocol::identity::Identity;

use super::{
    fixture::Host,
    synthetic::{START, create_record, parse_policy},
};
use crate::{
    ExitRequirement, NetworkView, Path, PathError, PathRequest, PathSelector, PathSettings,
    RelayRecord, Roles,
    path::sample::{GUARD_RULES, Sample},
    roles::Role,
    time::DAY_SECONDS,
};

fn create_view(relay_count: usize, modify: impl Fn(usize, &mut RelayRecord)) -> NetworkView {
    let records = (0..relay_count).map(|index| {
        let mut record = create_record(index);
        modify(index, &mut record);
        (record, 100)
    });
    NetworkView::from_records(records, false)
}

/// Gives relay `index` the single role `Role::ALL[index % 3]`.
fn assign_one_role(index: usize, record: &mut RelayRecord) {
    record.roles = vec![Role::ALL[index % 3]].try_into().unwrap();
}

fn get_identity(index: usize) -> Identity {
    create_record(index).identity
}

pub fn create_request() -> PathRequest<'static> {
    PathRequest {
        exit: ExitRequirement::General,
        is_resume: false,
        preferred_guard: None,
        is_relay_usable: &|_| true,
        is_link_usable: &|_, _| true,
    }
}

pub fn create_selector() -> PathSelector {
    PathSelector::new(PathSettings::default(), None).unwrap()
}

fn draw_paths(
    selector: &mut PathSelector,
    view: &NetworkView,
    request: &PathRequest<'_>,
) -> Vec<Path> {
    (0..500)
        .map(|_| selector.select_path(view, request).unwrap())
        .collect()
}

fn collect_hops(paths: &[Path], role: Role) -> HashSet<Identity> {
    paths
        .iter()
        .map(|path| path[role as usize].identity)
        .collect()
}

fn measure_share(view: &NetworkView, role: Role, predicate: impl Fn(&RelayRecord) -> bool) -> f64 {
    let draws = (0..20_000).filter(|_| predicate(view.choose_relay(role, |_| true).unwrap()));
    draws.count() as f64 / 20_000.0
}

#[test]
fn hops_differ_in_family_and_subnet() {
    let view = create_view(20, |index, record| {
        record.family = Some([index as u8 % 4; 12]);
        record.addresses = vec![([11, index as u8 % 5, index as u8, 1], 9001).into()];
    });
    for [guard, middle, exit] in draw_paths(&mut create_selector(), &view, &create_request()) {
        for (first, second) in [(&guard, &middle), (&middle, &exit), (&guard, &exit)] {
            assert_ne!(first.family, second.family);
            assert_ne!(
                first.addresses[0].to_string()[..4],
                second.addresses[0].to_string()[..4]
            );
        }
    }
}

#[test]
fn one_subnet_forms_a_path_only_in_a_testing_network() {
    for (testing_network, expected_error) in [(true, None), (false, Some(PathError::NoPath))] {
        let records = (0..3).map(|index| {
            (
                RelayRecord {
                    identity: get_identity(index),
                    ..create_record(0)
                },
                1,
            )
        });
        let view = NetworkView::from_records(records, testing_network);
        assert_eq!(
            create_selector()
                .select_path(&view, &create_request())
                .err(),
            expected_error
        );
    }
}

#[test]
fn neighbours_share_an_address_family() {
    let view = create_view(30, |index, record| {
        record.addresses.truncate(usize::from(index % 3 != 0));
        if index % 3 != 1 {
            record
                .addresses
                .push(([0x2a00, index as u16, 0, 0, 0, 0, 0, 1], 9001).into());
        }
    });
    for path in draw_paths(&mut create_selector(), &view, &create_request()) {
        for pair in path.windows(2) {
            let is_shared = |is_ipv4| {
                pair.iter().all(|hop| {
                    hop.addresses
                        .iter()
                        .any(|address| address.is_ipv4() == is_ipv4)
                })
            };
            assert!(is_shared(true) || is_shared(false));
        }
    }
}

#[test]
fn draws_follow_weights() {
    let view = NetworkView::from_records([(create_record(0), 100), (create_record(1), 300)], false);
    let heavy_relay = get_identity(1);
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
fn exit_is_chosen_by_policy() {
    let view = create_view(9, |index, record| {
        assign_one_role(index, record);
        record.exit_policy =
            parse_policy(&[["accept *:22", "accept *:443", "accept 10.0.0.0/8:1-999"][index / 3]]);
    });
    let request_destination = |address, port| PathRequest {
        exit: ExitRequirement::Destination { address, port },
        ..create_request()
    };
    for (address, port, expected_exit) in [
        (None, 22, 2),
        (Some([11, 0, 0, 1].into()), 443, 5),
        (Some([10, 0, 0, 1].into()), 22, 8),
        (None, 80, 8),
    ] {
        let paths = draw_paths(
            &mut create_selector(),
            &view,
            &request_destination(address, port),
        );
        assert_eq!(
            collect_hops(&paths, Role::Exit),
            [get_identity(expected_exit)].into()
        );
    }
    let result = create_selector().select_path(&view, &request_destination(None, 1000));
    assert_eq!(result, Err(PathError::NoExitAllows));
}

#[test]
fn guard_survives_an_outage_an_unlisting_and_a_restart() {
    let host = Host::new();
    let load_selector =
        || PathSelector::new(PathSettings::default(), Some(host.data_directory.clone())).unwrap();
    let (view, mut selector) = (create_view(200, |_, _| ()), load_selector());
    let guards = collect_hops(
        &draw_paths(&mut selector, &view, &create_request()),
        Role::Guard,
    );
    assert_eq!(guards.len(), 1);

    let sample = selector.get_guards();
    let outage = PathRequest {
        is_relay_usable: &|identity| !sample.contains(identity),
        ..create_request()
    };
    assert_eq!(selector.select_path(&view, &outage), Err(PathError::NoPath));
    assert_eq!(
        selector.select_path(&create_view(0, |_, _| ()), &outage),
        Err(PathError::NoDirectory)
    );
    assert_eq!(selector.get_guards(), sample);

    let view_without_guard = create_view(200, |_, record| {
        record.roles.guard = record.identity != sample[0]
    });
    let paths = draw_paths(&mut selector, &view_without_guard, &create_request());
    assert_eq!(collect_hops(&paths, Role::Guard), [sample[1]].into());
    let paths = draw_paths(&mut load_selector(), &view, &create_request());
    assert_eq!(collect_hops(&paths, Role::Guard), guards);
}

#[test]
fn guards_rotate_only_after_months() {
    let (view, mut sample) = (create_view(200, |_, _| ()), Sample::default());
    for (day, expected_change) in [(0, true), (89, false), (120, true)] {
        assert_eq!(
            sample.update_members(&view, &GUARD_RULES, START + day * DAY_SECONDS),
            expected_change
        );
        assert_eq!(sample.iter_identities().count(), 12);
    }
}

#[test]
fn other_guards_serve_only_while_all_configured_guards_are_down() {
    let (view, mut selector) = (create_view(9, assign_one_role), create_selector());
    let guards = [0, 3, 6].map(get_identity);
    selector.reload(PathSettings {
        guards: guards[..2].into(),
        ..PathSettings::default()
    });
    for (down_count, expected_guards) in [(0, &guards[..2]), (1, &guards[1..2]), (2, &guards[2..])]
    {
        let request = PathRequest {
            is_relay_usable: &|identity| !guards[..down_count].contains(identity),
            ..create_request()
        };
        let paths = draw_paths(&mut selector, &view, &request);
        assert_eq!(
            collect_hops(&paths, Role::Guard),
            expected_guards.iter().copied().collect()
        );
    }
}

#[test]
fn consecutive_paths_use_all_configured_guards() {
    let (view, mut selector) = (create_view(9, assign_one_role), create_selector());
    selector.reload(PathSettings {
        guards: [0, 3, 6].map(get_identity).into(),
        ..PathSettings::default()
    });
    for paths in draw_paths(&mut selector, &view, &create_request()).windows(3) {
        assert_eq!(collect_hops(paths, Role::Guard).len(), 3);
    }
}

#[test]
fn resume_keeps_guard_and_exit_and_uses_few_middles() {
    let (view, mut selector) = (create_view(300, assign_one_role), create_selector());
    selector.select_path(&view, &create_request()).unwrap();
    let (guard, unlisted_exit) = (selector.get_guards()[2], create_record(1000));
    let mut request = PathRequest {
        exit: ExitRequirement::Fixed(unlisted_exit.clone().into()),
        is_resume: true,
        preferred_guard: Some(guard),
        ..create_request()
    };
    let paths = draw_paths(&mut selector, &view, &request);
    assert_eq!(collect_hops(&paths, Role::Guard), [guard].into());
    assert_eq!(collect_hops(&paths, Role::Middle).len(), 6);
    assert_eq!(
        collect_hops(&paths, Role::Exit),
        [unlisted_exit.identity].into()
    );

    let is_link_usable =
        |from: &Identity, to: &Identity| (*from, *to) != (guard, paths[0][1].identity);
    request.is_link_usable = &is_link_usable;
    let middles = collect_hops(&draw_paths(&mut selector, &view, &request), Role::Middle);
    assert!(middles.len() == 5 && !middles.contains(&paths[0][1].identity));
}

#[test]
fn clients_with_the_same_configured_guards_prefer_different_ones() {
    let settings = PathSettings {
        guards: Vec::from_iter((0..4).map(|index| create_record(index).identity)),
        ..PathSettings::default()
    };
    let get_first_guard = |_| {
        PathSelector::new(settings.clone(), None)
            .unwrap()
            .get_guards()[0]
    };
    assert_eq!(
        HashSet::<_>::from_iter((0..200).map(get_first_guard)).len(),
        4
    );
}
