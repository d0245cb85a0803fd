//! The checker passes the recording of a correct run, and fails it after a violation of any promise
//! is written into it. In the run, `middle0` is paused from 4 s to 10 s and `full0` refuses circuits.

use std::{fs, ops::Range, path::PathBuf, time::Duration};

use finchway_protocol::{
    reason::{ResetReason, TeardownReason},
    stream::RESUME_WINDOW,
};
use finchway_transport::history::{Direction, Event, Record, StreamChange};

use super::HistoryReport;
use crate::records::node_history::NodeHistory;
use crate::records::node_history::{Answer, Change};
use crate::{
    experiment::Experiment,
    records::{Exchange, ExchangeTiming, MachineOutage, ProxyConnection, Records, WorkloadRecords},
    records::{FaultRecord, NEVER},
    report::Report,
    scenario::{FaultKind, Scenario},
};

mod moves;
mod resets;
mod teardowns;

const START_UNIX_TIME: Duration = Duration::from_micros(1_799_379_402_820_526);
const NODE_NAMES: [&str; 6] = ["client0", "guard0", "middle0", "middle1", "full0", "exit0"];

fn get_recording_path(file_name: &str) -> PathBuf {
    [
        env!("CARGO_MANIFEST_DIR"),
        "src/history/recording",
        file_name,
    ]
    .iter()
    .collect()
}

/// Reads the recording, and applies `edit_record` to each record of `edited_node`.
fn load_edited_records(edited_node: &str, edit_record: impl Fn(&mut Record)) -> Records {
    load_recording(".", &NODE_NAMES, START_UNIX_TIME, edited_node, edit_record)
}

fn load_recording(
    directory: &str,
    nodes: &[&str],
    start_unix_time: Duration,
    edited_node: &str,
    edit_record: impl Fn(&mut Record),
) -> Records {
    let mut records = Records::default();
    for &node in nodes {
        let text =
            fs::read_to_string(get_recording_path(&format!("{directory}/{node}.jsonl"))).unwrap();
        let lines = text.lines().map(|line| {
            let mut record = serde_json::from_str(line).unwrap();
            if node == edited_node {
                edit_record(&mut record);
            }
            serde_json::to_string(&record).unwrap() + "\n"
        });
        let history = NodeHistory::read(
            String::from_iter(lines).as_bytes(),
            start_unix_time,
            Duration::from_secs(11),
        );
        records.histories.insert(node.to_owned(), history.unwrap());
    }
    let period = Duration::from_secs(4)..Duration::from_secs(10);
    records.faults.push(FaultRecord {
        machine_index: None,
        kind: FaultKind::Pause,
        node: "middle0".to_owned(),
        peer: None,
        period,
    });
    records
        .workloads
        .insert("chat".to_owned(), WorkloadRecords::default());
    add_exchange(&mut records, 2, 70);
    add_exchange(&mut records, 3, 70);
    records
}

fn load_records() -> Records {
    load_edited_records("", |_| {})
}

fn add_exchange(records: &mut Records, start_seconds: u64, latency_ms: u64) {
    let start_time = Duration::from_secs(start_seconds);
    let end_time = start_time + Duration::from_millis(latency_ms);
    let timing = Some(ExchangeTiming {
        start_time,
        first_byte_time: end_time,
        end_time,
    });
    get_workload(records).exchanges.push(Exchange {
        flow_index: 0,
        scheduled_time: start_time,
        timing,
    });
}

fn add_connection(records: &mut Records, port: u16) {
    get_workload(records).connections.push(ProxyConnection {
        flow_index: 0,
        circuit_index: 0,
        node: "client0".to_owned(),
        port,
        time: Duration::ZERO,
    });
}

fn create_exit_cut(period: Range<Duration>) -> FaultRecord {
    FaultRecord {
        machine_index: None,
        kind: FaultKind::CutOutbound,
        node: "exit0".to_owned(),
        peer: None,
        period,
    }
}

fn get_workload(records: &mut Records) -> &mut WorkloadRecords {
    records.workloads.get_mut("chat").unwrap()
}

/// Asserts that exactly the checks whose names start with `expected_prefixes` fail.
#[track_caller]
fn assert_failures(records: &Records, expected_prefixes: &[&str]) -> Report {
    let scenario = Scenario::load(&get_recording_path("scenario.toml")).unwrap();
    let report = Report::new(
        &Experiment {
            scenario,
            ..Experiment::default()
        },
        records,
    )
    .unwrap();
    let failures: Vec<_> = report.checks.iter().filter(|check| !check.passed).collect();
    assert_eq!(failures.len(), expected_prefixes.len(), "{failures:#?}");
    for prefix in expected_prefixes {
        assert!(
            failures.iter().any(|check| check.name.starts_with(prefix)),
            "{failures:#?}"
        );
    }
    report
}

#[test]
fn correct_run_passes_and_exercises_every_check() {
    let history = assert_failures(&load_records(), &[]).history.unwrap();
    assert!(
        history.integrity.verified_cell_count > 0 && history.integrity.verified_resume_count > 0
    );
    assert!(history.faults.teardown.max_ms > 3000.0 && history.links.refusal_count > 0);
}

#[test]
fn altered_cells_violate_p1() {
    let records = load_edited_records("exit0", |record| {
        if let Event::Cells {
            direction: Direction::Received,
            count: 4..,
            digest,
            ..
        } = &mut record.event
        {
            *digest ^= 1;
        }
    });
    assert_failures(&records, &["P1"]);
}

#[test]
fn acknowledged_bytes_that_were_not_delivered_violate_p2() {
    let records = load_edited_records("exit0", |record| {
        if let Event::Stream { offsets, .. } = &mut record.event {
            offsets.delivered = offsets.delivered.saturating_sub(1);
        }
    });
    assert_failures(&records, &["P2: no acknowledged byte"]);
}

#[test]
fn request_that_two_far_ends_deliver_violates_p2() {
    let mut records = load_records();
    records
        .histories
        .get_mut("exit0")
        .unwrap()
        .streams
        .extend_from_within(..1);
    assert_failures(&records, &["P2: no acknowledged byte"]);
}

#[test]
fn stream_that_is_never_resumed_violates_p2() {
    let mut records = load_records();
    let histories = records.histories.values_mut();
    for stream in histories.flat_map(|history| &mut history.streams) {
        let changes = &mut stream.changes;
        if let Some(index) = changes
            .iter()
            .position(|change| change.kind == StreamChange::Detached)
        {
            changes.truncate(index + 2);
            changes[index + 1].offsets = changes[index].offsets;
            changes[index + 1].time += RESUME_WINDOW;
            changes[index + 1].kind = StreamChange::Reset(ResetReason::ResumeTimeout);
        }
    }
    assert_failures(&records, &["P2: history.unresumed", "P2: history.recovery"]);
}

/// Returns a run of length `end_time` in which no stream has a change after its detachment.
fn load_detached_records(end_time: Duration) -> Records {
    let mut records = load_records();
    for history in records.histories.values_mut() {
        history.end_time = end_time;
        for stream in &mut history.streams {
            let is_detached = |change: &Change| change.kind == StreamChange::Detached;
            if let Some(index) = stream.changes.iter().position(is_detached) {
                stream.changes.truncate(index + 1);
            }
        }
    }
    records
}

#[test]
fn stream_that_is_still_detached_at_the_end_violates_p2() {
    let records = load_detached_records(RESUME_WINDOW);
    assert_failures(&records, &["P2: history.unresumed", "P2: history.recovery"]);
}

#[test]
fn stream_that_stays_detached_after_overlapping_faults_violates_p2() {
    // The effect of the pause of `middle0` ends at 14.2 s.
    for (end_seconds, expected) in [(19, &[][..]), (20, &["P2: history.recovery_without_fault"])] {
        let mut records = load_detached_records(Duration::from_secs(end_seconds));
        records.faults.push(FaultRecord {
            node: "middle1".to_owned(),
            period: Duration::from_secs(4)..Duration::from_secs(5),
            ..records.faults[0].clone()
        });
        assert_failures(&records, expected);
    }
}

#[test]
fn wait_of_a_client_that_is_killed_while_detached_counts_until_the_kill() {
    for (kill_time_ms, expected) in [(8500, &[][..]), (20_000, &["P2: history.recovery"])] {
        let mut records = load_records();
        for history in records.histories.values_mut() {
            history.end_time = Duration::from_secs(30);
            for stream in &mut history.streams {
                let is_detached = |change: &Change| change.kind == StreamChange::Detached;
                if let Some(index) = stream.changes.iter().position(is_detached) {
                    stream.changes.truncate(index + 1);
                }
            }
        }
        records.faults.push(FaultRecord {
            machine_index: None,
            kind: FaultKind::Kill,
            node: "client0".to_owned(),
            peer: None,
            period: Duration::from_millis(kill_time_ms)..NEVER,
        });
        assert_failures(&records, expected);
    }
}

#[test]
fn cut_of_the_exit_of_a_detached_stream_excuses_only_its_retransmission_backoff() {
    for (latency_ms, expected) in [(800, &[][..]), (1100, &["P3"])] {
        let mut records = load_records();
        let period = Duration::from_millis(7930)..Duration::from_millis(8500);
        records.faults.push(create_exit_cut(period));
        // The stream's next circuit is unknown, so the cut lies on none of its paths.
        let client = records.histories.get_mut("client0").unwrap();
        client.channels.retain(|channel| channel.teardown.is_some());
        let port = client.streams[0].application_port.unwrap();
        add_connection(&mut records, port);
        add_exchange(&mut records, 9, latency_ms);
        assert_failures(&records, expected);
    }
}

#[test]
fn slow_exchange_violates_p3_unless_a_fault_had_hit_its_own_stream() {
    for (start_seconds, latency_ms, is_on_paused_middle, expected) in [
        (5, 130, false, &["P3"][..]),
        (5, 130, true, &[]),
        (3, 130, true, &["P3"]),
        // This exchange has stalled for 1 s when the pause begins.
        (3, 1500, true, &["P3"]),
        (10, 130, true, &["P3"]),
        (5, 30_000, true, &["P2: history.recovery_after_timeout"]),
    ] {
        let mut records = load_records();
        let mut streams = records.histories["client0"].streams.iter();
        let stream = streams.find(|stream| {
            stream
                .changes
                .iter()
                .any(|change| change.kind == StreamChange::Detached)
        });
        let port = if is_on_paused_middle {
            stream.unwrap().application_port.unwrap()
        } else {
            0
        };
        add_connection(&mut records, port);
        add_exchange(&mut records, start_seconds, latency_ms);
        assert_failures(&records, expected);
    }
}

#[test]
fn stall_that_outlasts_a_survived_fault_violates_p3() {
    for (latency_ms, expected) in [(300, &[][..]), (2000, &["P3"])] {
        let mut records = load_records();
        let period = Duration::from_secs(9)..Duration::from_millis(9200);
        records.faults.push(FaultRecord {
            machine_index: None,
            node: "guard0".to_owned(),
            period,
            ..records.faults[0].clone()
        });
        let port = records.histories["client0"].streams[0]
            .application_port
            .unwrap();
        add_connection(&mut records, port);
        add_exchange(&mut records, 9, latency_ms);
        assert_failures(&records, expected);
    }
}

#[test]
fn upgrade_excuses_no_gap_of_a_transfer() {
    for (kind, expected_count) in [(FaultKind::Pause, 0), (FaultKind::Upgrade, 1)] {
        let mut records = load_records();
        let period = Duration::from_secs(2)..Duration::from_millis(3100);
        records.faults = vec![FaultRecord {
            kind,
            ..create_exit_cut(period.clone())
        }];
        let port = records.histories["client0"].streams[0].application_port;
        add_connection(&mut records, port.unwrap());
        get_workload(&mut records).gaps = vec![crate::records::Gap {
            flow_index: 0,
            period,
        }];
        let workloads = HistoryReport::new(&records).unwrap().undisrupted_workloads;
        assert_eq!(workloads["chat"].gaps.len(), expected_count, "{kind}");
    }
}

#[test]
fn starved_channel_violates_p4() {
    let records = load_edited_records("middle1", |record| {
        if let Event::Cells {
            channel, count: 4, ..
        } = record.event
        {
            record.event = Event::Waited {
                channel,
                wait_us: 1_100_000,
            };
        }
    });
    assert_failures(&records, &["P4: history.write_wait"]);
}

#[test]
fn queued_refusal_violates_p5() {
    let records = load_edited_records("guard0", |record| {
        if let Event::Refused { .. } = record.event {
            record.time_us += 15_000;
        }
    });
    assert_failures(&records, &["P5: history.refusal_delay"]);
}

#[test]
fn partial_records_of_a_killed_process_are_skipped_and_other_versions_rejected() {
    let read_history = |version: u32| {
        let text = format!(
            "{{\"time_us\":1,\"ev{{\"time_us\":2,\"event\":\"started\",\"format_version\":{version}}}\n{{\"time_us\":3,\"ev"
        );
        NodeHistory::read(text.as_bytes(), Duration::ZERO, Duration::ZERO)
    };
    assert!(read_history(1).is_ok());
    assert!(read_history(2).is_err());
}

#[test]
fn restored_stream_continues_its_record_although_each_worker_records_a_start() {
    let count_stream_records = |worker_count, change| {
        let create_stream_event = |change| Event::Stream {
            stream: 1,
            is_client: false,
            application_port: None,
            change,
            offsets: Default::default(),
        };
        let starts = vec![Event::Started { format_version: 1 }; worker_count];
        let [before, after] =
            [StreamChange::Detached, change].map(|change| vec![create_stream_event(change)]);
        let lines = ([starts.clone(), before, starts, after].concat().into_iter())
            .map(|event| serde_json::to_string(&Record { time_us: 1, event }).unwrap() + "\n");
        let text = String::from_iter(lines);
        let history = NodeHistory::read(text.as_bytes(), Duration::ZERO, Duration::ZERO);
        history.unwrap().streams.len()
    };
    for worker_count in 1..=3 {
        assert_eq!(
            count_stream_records(worker_count, StreamChange::Restored),
            1
        );
        assert_eq!(
            count_stream_records(worker_count, StreamChange::Detached),
            2
        );
    }
}

#[test]
fn stall_counts_only_for_a_stream_whose_standby_or_guard_is_intact() {
    let mut records = load_records();
    for stream in records.histories["client0"].streams.clone() {
        add_connection(&mut records, stream.application_port.unwrap());
    }
    add_exchange(&mut records, 5, 2570);
    let measure_stalls = |records: &Records| HistoryReport::new(records).unwrap().standby_stall_ms;
    // The client also has a circuit through `middle1`.
    assert_eq!(measure_stalls(&records).max, 2500.0);

    records.faults.push(FaultRecord {
        node: "middle1".to_owned(),
        ..records.faults[0].clone()
    });
    assert_eq!(measure_stalls(&records).sample_count, 0);
    let measure_survivors =
        |records: &Records| HistoryReport::new(records).unwrap().survivor_stall_ms;
    assert_eq!(measure_survivors(&records).max, 2500.0);

    let guards = records
        .histories
        .keys()
        .filter(|name| name.starts_with("guard"));
    let fault = records.faults[0].clone();
    records.faults.extend(guards.map(|name| FaultRecord {
        node: name.clone(),
        ..fault.clone()
    }));
    assert_eq!(measure_survivors(&records).sample_count, 0);
}

#[test]
fn exchange_is_compared_with_the_round_trip_of_its_path() {
    let mut records = load_records();
    let port = records.histories["client0"].streams[0].application_port;
    add_connection(&mut records, port.unwrap());
    add_exchange(&mut records, 9, 130);
    let report = assert_failures(&records, &["P3"]);
    let chat = &report.propagation["chat"];
    assert_eq!(chat.round_trip_ms.max, 65.0);
    assert_eq!(chat.completion.round_trip_count.max, 2.0);
    assert_eq!(chat.first_byte.excess_ms.p50, 5.0);
}
