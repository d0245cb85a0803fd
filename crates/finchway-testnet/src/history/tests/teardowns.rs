//! Teardowns that are late, excused or have no cause.

use super::*;

#[test]
fn late_teardown_at_either_end_violates_p2() {
    let delay_records = |record: &mut Record| {
        if Duration::from_micros(record.time_us) > START_UNIX_TIME + Duration::from_secs(7) {
            record.time_us += 1_500_000;
        }
    };
    assert_failures(
        &load_edited_records("exit0", delay_records),
        &["P2: history.teardown"],
    );
    assert_failures(
        &load_edited_records("client0", delay_records),
        &["P2: history.teardown", "P2: history.recovery_after_timeout"],
    );
}

#[test]
fn circuit_across_a_failed_machine_needs_a_teardown_unless_built_after_its_first_contact() {
    // `middle1` fails at 0 s. Its circuits are completed at 9 s, and never torn down.
    let to_time = Duration::from_millis;
    for (kind, first_contact_time, end_time, is_violation) in [
        (FaultKind::Cut, Some(to_time(8900)), to_time(10_000), false),
        (
            FaultKind::Pause,
            Some(to_time(8900)),
            to_time(10_000),
            false,
        ),
        (FaultKind::Cut, Some(to_time(9100)), to_time(10_000), true),
        (FaultKind::Kill, Some(NEVER), NEVER, true),
        // The run has injected this fault, so its end is exact.
        (FaultKind::Cut, None, to_time(9100), true),
    ] {
        let mut records = load_records();
        for history in records.histories.values_mut() {
            history.end_time = to_time(30_000);
        }
        for channel in &mut records.histories.get_mut("middle1").unwrap().channels {
            channel.answer = Some(Answer::Created {
                time: to_time(9000),
            });
        }
        let period = Duration::ZERO..end_time;
        records.faults = vec![FaultRecord {
            machine_index: Some(1),
            kind,
            node: "middle1".to_owned(),
            peer: None,
            period: period.clone(),
        }];
        records
            .outages
            .extend(first_contact_time.map(|first_contact_time| MachineOutage {
                machine_index: 1,
                kind,
                period,
                first_contact_time,
            }));
        let teardown = HistoryReport::new(&records).unwrap().faults.teardown;
        assert_eq!(
            teardown.max_ms > 5000.0,
            is_violation,
            "{kind} with first contact at {first_contact_time:?}: {teardown:?}"
        );
    }
}

#[test]
fn circuit_whose_acceptance_a_cut_held_back_needs_no_teardown() {
    // `exit0` accepts its circuits from `middle1` during the cut, and they are never torn down.
    for (arrival_time_ms, is_violation) in [(8900, true), (9100, false)] {
        let mut records = load_records();
        let middle = records.histories.get_mut("middle1").unwrap();
        for channel in middle
            .channels
            .iter_mut()
            .filter(|channel| channel.is_outbound)
        {
            channel.answer = Some(Answer::Created {
                time: Duration::from_millis(arrival_time_ms),
            });
        }
        let link = middle
            .channels
            .iter()
            .find(|channel| channel.is_outbound)
            .unwrap()
            .name
            .link;
        records
            .histories
            .get_mut("client0")
            .unwrap()
            .streams
            .clear();
        for stream in &mut records.histories.get_mut("exit0").unwrap().streams {
            stream.changes.retain(|change| {
                matches!(change.kind, StreamChange::Attached { channel, .. } if channel.link == link)
            });
        }
        records.faults = vec![create_exit_cut(Duration::ZERO..Duration::from_secs(9))];
        let teardown = HistoryReport::new(&records).unwrap().faults.teardown;
        assert_eq!(teardown.max_ms > 5000.0, is_violation, "{teardown:?}");
    }
}

#[test]
fn teardown_without_a_fault_is_reported() {
    let mut records = load_records();
    records.faults.clear();
    assert_failures(&records, &["history.false_teardown_count"]);
}

#[test]
fn reset_from_a_killed_peer_may_precede_the_kill_only_by_the_clock_offset() {
    for (machine_count, kill_time_ms, is_false_teardown) in
        [(2, 4050, false), (2, 4150, true), (1, 4050, true)]
    {
        let mut records = load_records();
        records
            .machines
            .resize_with(machine_count, Default::default);
        for (node, history) in &mut records.histories {
            for channel in &mut history.channels {
                channel.teardown = channel.teardown.filter(|_| node != "middle0");
                if let Some(teardown) = &mut channel.teardown
                    && teardown.reason == TeardownReason::LinkTimeout
                {
                    teardown.reason = TeardownReason::LinkClosed;
                    teardown.time = Duration::from_secs(4);
                }
            }
        }
        records.faults[0].kind = FaultKind::Kill;
        records.faults[0].period.start = Duration::from_millis(kill_time_ms);
        let links = HistoryReport::new(&records).unwrap().links;
        assert_eq!(links.false_teardown_count > 0, is_false_teardown);
    }
}

#[test]
fn address_change_needs_a_teardown_of_a_circuit_that_was_requested_but_not_completed() {
    for (request_seconds, is_violation) in [(0, true), (2, false)] {
        let mut records = load_records();
        for history in records.histories.values_mut() {
            history.end_time = Duration::from_secs(30);
            for channel in &mut history.channels {
                channel.start_time = Duration::from_secs(request_seconds);
                let time = Duration::from_secs(3);
                channel.answer = Some(Answer::Created { time });
            }
        }
        // Only the exit's side is judged.
        records
            .histories
            .get_mut("client0")
            .unwrap()
            .streams
            .clear();
        records.faults = vec![FaultRecord {
            kind: FaultKind::ChangeAddress,
            node: "client0".to_owned(),
            ..create_exit_cut(Duration::from_secs(1)..Duration::from_secs(1))
        }];
        let teardown = HistoryReport::new(&records).unwrap().faults.teardown;
        assert_eq!(teardown.max_ms > 5000.0, is_violation, "{teardown:?}");
    }
}
