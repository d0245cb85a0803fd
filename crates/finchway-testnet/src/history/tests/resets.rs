//! Failures that the applications and the harness saw.

use super::*;
use crate::records::Reset;

const KILL_TIME_MS: u64 = 3500;

fn create_reset(flow_index: usize, circuit_index: Option<usize>, time_ms: u64) -> Reset {
    Reset {
        flow_index,
        circuit_index,
        time: Duration::from_millis(time_ms),
        message: "Connection reset by peer".to_owned(),
    }
}

/// Flow 0 has one connection, whose exit is killed.
fn load_records_with_lost_stream() -> Records {
    let mut records = load_records();
    let port = records.histories["client0"].streams[0].application_port;
    add_connection(&mut records, port.unwrap());
    records.faults.push(FaultRecord {
        kind: FaultKind::Kill,
        ..create_exit_cut(Duration::from_millis(KILL_TIME_MS)..NEVER)
    });
    records
}

fn has_failed_stream(records: &Records) -> bool {
    let history = HistoryReport::new(records).unwrap();
    assert!(history.lost_stream_count > 0);
    let checks = crate::report::check_correctness(records, Some(&history));
    let mut failures = checks.iter().filter(|check| !check.passed);
    failures.any(|check| check.name == "no stream fails")
}

#[test]
fn reset_is_a_failure_unless_the_far_end_was_lost() {
    let mut records = load_records();
    let port = records.histories["client0"].streams[0].application_port;
    add_connection(&mut records, port.unwrap());
    get_workload(&mut records).resets = vec![create_reset(0, None, 5000)];
    assert_failures(&records, &["no stream fails", "no open stream is reset"]);
    get_workload(&mut records).resets[0].message = "Error with reply: General failure".to_owned();
    assert_failures(&records, &["no stream fails"]);
}

#[test]
fn lost_stream_excuses_only_its_own_reset_after_the_fault() {
    for (reset, expected) in [
        (create_reset(0, None, KILL_TIME_MS), false),
        (create_reset(0, Some(0), KILL_TIME_MS), false),
        (create_reset(1, None, KILL_TIME_MS), true),
        (create_reset(0, Some(1), KILL_TIME_MS), true),
        (create_reset(0, None, KILL_TIME_MS - 1), true),
    ] {
        let mut records = load_records_with_lost_stream();
        get_workload(&mut records).resets = vec![reset.clone()];
        assert_eq!(has_failed_stream(&records), expected, "{reset:?}");
    }
}

#[test]
fn lost_stream_does_not_excuse_the_reset_of_its_flows_next_connection() {
    let mut records = load_records_with_lost_stream();
    add_connection(&mut records, 0);
    let workload = get_workload(&mut records);
    workload.connections[1].time = Duration::from_secs(4);
    workload.resets = vec![create_reset(0, None, 5000)];
    assert!(has_failed_stream(&records));
}

#[test]
fn lost_stream_excuses_no_other_error() {
    let mut records = load_records_with_lost_stream();
    get_workload(&mut records).errors = [("TTL expired".to_owned(), 1)].into();
    assert!(has_failed_stream(&records));
}

#[test]
fn wrong_byte_and_exit_of_a_daemon_fail_a_run() {
    let mut records = load_records();
    get_workload(&mut records).corrupt_stream_count = 1;
    records.daemon_failures.push("exit0: SIGABRT".to_owned());
    assert_failures(&records, &["every received byte", "no daemon exits"]);
}
