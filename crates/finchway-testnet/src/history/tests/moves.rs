//! The same for a second recording, in which a stream leaves the paused `middle0` for its standby.

use super::*;
use crate::records::node_history::StreamRecord;

const START_UNIX_TIME: Duration = Duration::from_micros(1_799_433_187_243_465);

fn load_moves(edited_node: &str, edit_record: impl Fn(&mut Record)) -> Records {
    let nodes = ["client0", "guard0", "middle0", "middle1", "exit0"];
    load_recording("moves", &nodes, START_UNIX_TIME, edited_node, edit_record)
}

#[test]
fn correct_moves_pass() {
    let history = assert_failures(&load_moves("", |_| {}), &[])
        .history
        .unwrap();
    assert_eq!(history.integrity.verified_move_count, 1);
    assert!(history.faults.teardown.max_ms > 2500.0);
}

#[test]
fn recovery_from_a_drain_counts_from_the_move_to_that_relay_and_from_a_kill_does_not() {
    let compute_recovery_ms = |kind, start_ms| {
        let mut records = load_moves("", |_| {});
        records.faults[0].kind = kind;
        records.faults[0].period.start = Duration::from_millis(start_ms);
        let faults = HistoryReport::new(&records).unwrap().faults;
        faults.recovery_after_kill.max_ms
    };
    let (drain, kill) = (FaultKind::Terminate, FaultKind::Kill);
    assert_eq!(
        compute_recovery_ms(drain, 4000),
        compute_recovery_ms(kill, 4000)
    );
    assert!(compute_recovery_ms(drain, 0) > compute_recovery_ms(drain, 4000));
    assert!(compute_recovery_ms(drain, 0) < compute_recovery_ms(kill, 0));
}

#[test]
fn drain_excuses_no_exchange_before_the_move_to_that_relay() {
    // The exchange starts at 1 s. The longer one ends after the move.
    for (kind, latency_ms, expected_count) in [
        (FaultKind::Kill, 500, 1),
        (FaultKind::Terminate, 500, 0),
        (FaultKind::Kill, 1200, 1),
        (FaultKind::Terminate, 1200, 0),
    ] {
        let mut records = load_moves("", |_| {});
        let streams = &mut records.histories.get_mut("client0").unwrap().streams;
        let has_moved = |stream: &&mut StreamRecord| stream.changes.iter().any(is_move);
        let stream = streams.iter_mut().find(has_moved).unwrap();
        for change in &mut stream.changes {
            change.time = change.time.max(Duration::from_secs(2));
        }
        let port = stream.application_port.unwrap();
        add_connection(&mut records, port);
        records.faults[0].kind = kind;
        records.faults[0].period.start = Duration::ZERO;
        get_workload(&mut records).exchanges.clear();
        add_exchange(&mut records, 1, latency_ms);
        let history = HistoryReport::new(&records).unwrap();
        assert_eq!(
            history.disrupted_exchange_count, expected_count,
            "{kind}, {latency_ms} ms"
        );
    }
}

#[test]
fn repeated_bytes_lost_bytes_or_a_stale_epoch_at_a_move_violate_p2() {
    for (repeated_bytes, lost_bytes, new_epoch, expected_detail) in [
        (1000, 0, 1, "were sent"),
        (0, 1000, 1, "were delivered"),
        (0, 0, 0, "at the epochs [0, 0]"),
        (0, 0, 2, "did not assign epoch 2"),
    ] {
        let mut records = load_moves("exit0", |record| {
            if let Event::Stream {
                change:
                    StreamChange::Attached {
                        epoch: epoch @ 1, ..
                    },
                offsets,
                ..
            } = &mut record.event
            {
                offsets.received += repeated_bytes;
                offsets.delivered -= lost_bytes;
                *epoch = new_epoch;
            }
        });
        // A final change shows that the client's records are complete.
        for stream in &mut records.histories.get_mut("client0").unwrap().streams {
            let kind = StreamChange::Reset(ResetReason::ConnectionReset);
            stream.changes.push(Change {
                kind,
                ..*stream.changes.last().unwrap()
            });
        }
        let report = assert_failures(&records, &["P2: no acknowledged byte"]);
        assert!(
            report
                .checks
                .iter()
                .any(|check| check.detail.contains(expected_detail)),
            "{expected_detail}"
        );
    }
}

#[test]
fn late_teardown_of_a_circuit_that_its_stream_has_left_violates_p2() {
    for node in ["client0", "exit0"] {
        let records = load_moves(node, |record| {
            if let Event::Teardown { .. } = record.event {
                record.time_us += 2_500_000;
            }
        });
        assert_failures(&records, &["P2: history.teardown"]);
    }
}

#[test]
fn only_an_exchange_that_meets_the_fault_counts_toward_its_cost() {
    let mut records = load_moves("", |_| {});
    let mut streams = records.histories["client0"].streams.iter();
    let moved_stream = streams.find(|stream| stream.changes.iter().any(is_move));
    let port = moved_stream.unwrap().application_port;
    add_connection(&mut records, port.unwrap());
    add_exchange(&mut records, 4, 400);
    let latencies = HistoryReport::new(&records)
        .unwrap()
        .failover
        .added_latency_ms;
    assert_eq!((latencies.sample_count, latencies.max.round()), (1, 330.0));
}

#[test]
fn drain_of_an_exit_excuses_nothing_while_its_stream_continues() {
    let mut records = load_moves("", |_| {});
    let mut streams = records.histories["client0"].streams.iter();
    let port = streams
        .find(|stream| stream.changes.iter().any(is_move))
        .unwrap()
        .application_port;
    add_connection(&mut records, port.unwrap());
    let expected_recovery_ms = HistoryReport::new(&records)
        .unwrap()
        .faults
        .recovery_after_timeout
        .max_ms;
    records.faults.push(FaultRecord {
        kind: FaultKind::Terminate,
        ..create_exit_cut(Duration::from_secs(1)..NEVER)
    });
    let history = assert_failures(&records, &[]).history.unwrap();
    assert!(expected_recovery_ms > 0.0);
    assert_eq!(
        history.faults.recovery_after_timeout.max_ms,
        expected_recovery_ms
    );

    add_exchange(&mut records, 7, 130);
    assert_failures(&records, &["P3"]);
}

fn is_move(change: &Change) -> bool {
    matches!(change.kind, StreamChange::Attached { epoch: 1.., .. })
}

#[test]
fn recovery_of_a_stream_that_arrives_after_the_end_of_a_cut_counts_from_its_arrival() {
    let [ended_ms, lasting_ms] = [2900, 3100].map(|end_ms| {
        let mut records = load_moves("", |_| {});
        let streams = &mut records.histories.get_mut("client0").unwrap().streams;
        for change in streams.iter_mut().flat_map(|stream| &mut stream.changes) {
            change.time = change.time.max(Duration::from_secs(3));
        }
        records.faults[0].kind = FaultKind::Cut;
        records.faults[0].period = Duration::ZERO..Duration::from_millis(end_ms);
        let faults = HistoryReport::new(&records).unwrap().faults;
        faults.recovery_after_timeout.max_ms.round()
    });
    assert_eq!(lasting_ms - ended_ms, 3000.0);
}
