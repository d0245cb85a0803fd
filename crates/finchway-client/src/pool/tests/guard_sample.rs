//! How the stored guards change over time, and across versions.

use std::{collections::HashSet, fs};

use finchway_directory::RelayRecord;
use finchway_protocol::identity::Identity;
use finchway_storage::DataDirectory;

use super::{
    network::{DAY_SECONDS, START_TIME, create_records},
    simulation::Simulation,
};
use crate::{guard_file::load_guards, settings::PathSettings};

/// Written by version 0.1.0.
const VERSION_1_FILE: &str = include_str!("guards-version-1.json");

/// Restarts the client on its saved guards, and returns the primary ones on `day`.
fn restart_client(
    simulation: &mut Simulation,
    records: &[RelayRecord],
    day: u64,
) -> HashSet<Identity> {
    *simulation = Simulation::new(PathSettings::default(), simulation.saved_sample.clone());
    simulation.set_view(records, START_TIME + day * DAY_SECONDS);
    simulation.saved_sample.iter_primaries().collect()
}

#[test]
fn each_guard_changes_at_most_five_times_a_year() {
    let records = create_records([250, 2, 2]);
    let mut simulation = Simulation::start_with(&records, PathSettings::default());
    let mut guards = restart_client(&mut simulation, &records, 0);
    for year in 0..10 {
        let mut change_count = 0;
        for day in 365 * year..365 * (year + 1) {
            // Each day another 5% of the guards are unlisted.
            let mut listed = records.clone();
            listed.retain(|record| {
                !record.roles.guard || u64::from(record.identity.0[1]) % 20 != day % 20
            });
            let previous_guards =
                std::mem::replace(&mut guards, restart_client(&mut simulation, &listed, day));
            change_count += guards.difference(&previous_guards).count();
        }
        assert!(
            (4..=8).contains(&change_count),
            "{change_count} changes of two guards"
        );
    }
}

#[test]
fn primary_guards_differ_in_family_and_subnet() {
    let mut records = create_records([40, 2, 2]);
    for (record, index) in records.iter_mut().zip(0..40) {
        record.family = Some([index % 2; 12]);
        record.addresses = vec![([11, index / 20, index, 1], 9001).into()];
    }
    for _ in 0..20 {
        let simulation = Simulation::start_with(&records, PathSettings::default());
        let indexes = Vec::from_iter(simulation.dialed_guards.iter().map(|guard| guard.0[1]));
        assert!(indexes[0] % 2 != indexes[1] % 2 && indexes[0] / 20 != indexes[1] / 20);
    }
}

#[test]
fn unlisted_guard_is_replaced_after_three_days() {
    let mut records = create_records([50, 2, 2]);
    let mut simulation = Simulation::start_with(&records, PathSettings::default());
    let guard = simulation.pool.list_caches()[0];
    records.retain(|record| record.identity != guard);
    for (previous_day, day, expected) in [(1, 1, true), (1, 3, true), (3, 4, false)] {
        for hour in 24 * previous_day..24 * day {
            simulation.set_view(&records, START_TIME + hour * 3600);
            assert!(simulation.pool.list_caches().contains(&guard));
        }
        let guards = restart_client(&mut simulation, &records, day);
        assert_eq!((guards.len(), guards.contains(&guard)), (2, expected));
    }
}

#[test]
fn time_without_lists_does_not_join_short_absences_of_a_guard() {
    let mut records = create_records([50, 2, 2]);
    let mut simulation = Simulation::start_with(&records, PathSettings::default());
    let guard = simulation.pool.list_caches()[0];
    records.retain(|record| record.identity != guard);
    for start_count in 1..=13 {
        let guards = restart_client(&mut simulation, &records, 4 * start_count);
        assert_eq!(guards.contains(&guard), start_count < 13, "{start_count}");
    }
}

#[test]
fn guards_return_when_a_clock_that_was_ahead_is_corrected() {
    let records = create_records([250, 2, 2]);
    let mut simulation = Simulation::start_with(&records, PathSettings::default());
    let [initial, ahead, corrected, later, rotated] =
        [0, 365, 0, 100, 200].map(|day| restart_client(&mut simulation, &records, day));
    assert!(initial == corrected && initial == later);
    assert!(initial != ahead && initial != rotated);
}

#[test]
fn version_1_file_keeps_its_guards_and_loses_its_middles() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let path = temporary_directory.path().join("guards.json");
    fs::write(&path, VERSION_1_FILE).unwrap();
    let directory = DataDirectory::open(temporary_directory.path()).unwrap();
    let sample = load_guards(&directory).unwrap();
    directory.flush_file("guards.json");
    assert!(!fs::read_to_string(&path).unwrap().contains("middles"));
    assert_eq!(load_guards(&directory).unwrap(), sample);

    let guards = Vec::from_iter(sample.iter_identities());
    let offsets = guards
        .iter()
        .map(|guard| VERSION_1_FILE.find(&guard.to_string()).unwrap());
    assert!(guards.len() == 4 && offsets.is_sorted());
    let mut records = create_records([50, 2, 2]);
    records
        .iter_mut()
        .zip(&guards)
        .for_each(|(record, guard)| record.identity = *guard);
    let mut simulation = Simulation::new(PathSettings::default(), sample);
    assert_eq!(simulation.pool.list_caches(), guards[..2]);
    simulation.set_view(&records, START_TIME);
    assert_eq!(
        simulation.dialed_guards,
        HashSet::from([guards[0], guards[1]])
    );
}

#[test]
fn guard_of_a_version_1_file_stays_primary_although_the_first_list_lacks_it() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let path = temporary_directory.path().join("guards.json");
    fs::write(&path, VERSION_1_FILE).unwrap();
    let directory = DataDirectory::open(temporary_directory.path()).unwrap();
    let sample = load_guards(&directory).unwrap();
    let guard = sample.iter_identities().next().unwrap();
    let mut records = create_records([50, 2, 2]);
    let mut simulation = Simulation::new(PathSettings::default(), sample);
    simulation.set_view(&records, START_TIME);
    records[0].identity = guard;
    simulation.set_view(&records, START_TIME + 10);
    assert!(simulation.pool.list_caches().contains(&guard));
}
