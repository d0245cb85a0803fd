//! Small messages, and resets behind a download.

use std::time::Duration;

use finchway_scheduler::priority::LOW_RATE_CELL_BYTES_PER_SECOND;
use finchway_scheduler::priority::{CircuitLoad, HopShare, ShareRule};

use super::{
    application::{Application, Outcome},
    case::Case,
    choices::Choices,
    network::{CLIENT, EXIT},
};
use crate::{
    Command, LinkCommand, StreamCommand, StreamEvent,
    command::{CommandBatch, WorkerCommand},
    table::Address,
};

const ROUND_DURATION: Duration = Duration::from_millis(1);

fn get_application(case: &mut Case) -> &mut Application {
    case.client.streams[0].application.as_mut().unwrap()
}

pub(super) fn run_rounds(case: &mut Case, round_count: usize) {
    for _ in 0..round_count {
        case.run_round(usize::MAX, ROUND_DURATION);
    }
}

#[test]
fn frequent_small_messages_share_cells() {
    let mut case = Case::new(&mut Choices(&[]));
    case.client
        .open_stream(&mut case.network, EXIT, (1 << 20, 1));
    for index in 0..5000 {
        get_application(&mut case).write_limit = 20 * index;
        run_rounds(&mut case, 1);
    }
    let cell_bytes = case.network.nodes[CLIENT]
        .shared
        .sum_statistics()
        .relayed_bytes;
    assert!(
        cell_bytes < 5 * LOW_RATE_CELL_BYTES_PER_SECOND,
        "{cell_bytes}"
    );
    assert!(case.network.servers[0].1.read_bytes > 20 * 4950);
}

#[test]
fn download_of_three_large_cells_a_second_uses_large_cells() {
    let mut case = Case::new(&mut Choices(&[]));
    let uplink = case.network.nodes[EXIT].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(6200), case.network.now);
    case.client
        .open_stream(&mut case.network, EXIT, (1, 1 << 20));
    let [before, after] = [(); 2].map(|()| {
        run_rounds(&mut case, 12_000);
        let statistics = case.network.nodes[EXIT].shared.sum_statistics();
        (
            get_application(&mut case).read_bytes,
            statistics.relayed_bytes,
        )
    });
    let payload_share = (after.0 - before.0) as f64 / (after.1 - before.1) as f64;
    assert!(payload_share > 0.93, "{payload_share}");
}

#[test]
fn uploads_that_share_a_slow_circuit_progress_each_second() {
    const UPLOAD_COUNT: usize = 20;
    let mut case = Case::new(&mut Choices(&[]));
    case.client.ignores_health = true;
    let uplink = case.network.nodes[CLIENT].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(6200), case.network.now);
    for _ in 0..UPLOAD_COUNT {
        case.client
            .open_stream(&mut case.network, EXIT, (1 << 17, 1));
    }
    run_rounds(&mut case, 5000);
    assert_eq!(case.network.servers.len(), UPLOAD_COUNT);
    let mut previous_bytes = [0; UPLOAD_COUNT];
    for second in 0..5 {
        run_rounds(&mut case, 1000);
        for (index, (_, server)) in case.network.servers.iter().enumerate() {
            assert!(
                server.read_bytes > previous_bytes[index],
                "upload {index} made no progress in second {second}"
            );
            previous_bytes[index] = server.read_bytes;
        }
    }
}

#[test]
fn uploads_that_share_a_circuit_progress_each_second_beside_many_other_circuits() {
    const SHARED_UPLOAD_COUNT: u32 = 100;
    const OTHER_CIRCUIT_COUNT: u32 = 40;

    let mut case = Case::new(&mut Choices(&[]));
    case.client.ignores_health = true;
    for _ in 0..=OTHER_CIRCUIT_COUNT {
        case.client.build_circuit(&mut case.network, EXIT);
        run_rounds(&mut case, 20);
    }
    let uplink = case.network.nodes[CLIENT].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(100_000), case.network.now);
    for index in 1..=SHARED_UPLOAD_COUNT + OTHER_CIRCUIT_COUNT {
        case.client
            .open_stream(&mut case.network, EXIT, (1 << 16, 1));
        let stream = case.client.streams.last_mut().unwrap();
        stream.attach_count = index.saturating_sub(SHARED_UPLOAD_COUNT);
    }
    run_rounds(&mut case, 2000);
    let mut previous_bytes = vec![0; case.client.streams.len()];
    for second in 0..3 {
        run_rounds(&mut case, 1000);
        assert_eq!(case.network.servers.len(), previous_bytes.len());
        for (index, server) in &case.network.servers {
            assert!(
                server.read_bytes > previous_bytes[*index],
                "upload {index} made no progress in second {second}"
            );
            previous_bytes[*index] = server.read_bytes;
        }
    }
}

#[test]
fn downloads_that_share_a_circuit_progress_each_second_behind_a_slow_hop() {
    const GUARD: usize = 1;
    const DOWNLOAD_COUNT: usize = 20;

    let mut case = Case::new(&mut Choices(&[]));
    case.client.ignores_health = true;
    let uplink = case.network.nodes[GUARD].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(6200), case.network.now);
    case.network.server_write_limit = 0;
    for _ in 0..DOWNLOAD_COUNT {
        case.client
            .open_stream(&mut case.network, EXIT, (1, 1 << 17));
    }
    run_rounds(&mut case, 2000);
    for (_, server) in &mut case.network.servers {
        server.write_limit = usize::MAX;
    }
    let mut previous_bytes = [0; DOWNLOAD_COUNT];
    for second in 0..8 {
        run_rounds(&mut case, 1000);
        for (index, stream) in case.client.streams.iter().enumerate() {
            let read_bytes = stream.application.as_ref().unwrap().read_bytes;
            assert!(
                read_bytes > previous_bytes[index],
                "download {index} made no progress in second {second}"
            );
            previous_bytes[index] = read_bytes;
        }
    }
}

#[test]
fn request_is_answered_within_a_second_behind_the_transfers_of_its_circuit() {
    const GUARD: usize = 1;

    for sizes in [(1, 1 << 20), (1 << 20, 1)] {
        let mut case = Case::new(&mut Choices(&[]));
        case.client.ignores_health = true;
        let uplink = case.network.nodes[GUARD].shared.get_uplink();
        uplink.set_bandwidth_rate(Some(12_000), case.network.now);
        for _ in 0..3 {
            case.client.open_stream(&mut case.network, EXIT, sizes);
        }
        run_rounds(&mut case, 10_000);
        case.client.open_stream(&mut case.network, EXIT, (1, 1));
        run_rounds(&mut case, 1000);
        let application = case.client.streams[3].application.as_ref();
        assert!(
            application.is_none_or(|application| application.read_bytes == 1),
            "no answer behind transfers of {sizes:?} bytes"
        );
    }
}

/// The engine's invariants fail if the message is not scheduled.
#[test]
fn stop_sending_passes_a_full_bulk_window() {
    const GUARD: usize = 1;

    let mut case = Case::new(&mut Choices(&[]));
    case.client.ignores_health = true;
    let uplink = case.network.nodes[GUARD].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(12_000), case.network.now);
    for _ in 0..3 {
        (case.client).open_stream(&mut case.network, EXIT, (1 << 20, 1));
    }
    run_rounds(&mut case, 10_000);
    for index in 0..3 {
        let command = StreamCommand::StopReceiving { is_orderly: true };
        case.network.nodes[CLIENT].post_to_stream(case.client.streams[index].locator, command);
        run_rounds(&mut case, 300);
    }
}

#[test]
fn download_uses_large_cells_only_once_grants_can_show_the_rate_of_its_last_hop() {
    let mut case = Case::new(&mut Choices(&[]));
    let uplink = case.network.nodes[1].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(50_000), case.network.now);
    case.client
        .open_stream(&mut case.network, EXIT, (1, 1 << 20));
    let payload_shares = [[40_000, 90_000], [200_000, 250_000]].map(|byte_counts| {
        let [before, after] = byte_counts.map(|byte_count| {
            while get_application(&mut case).read_bytes < byte_count {
                run_rounds(&mut case, 1);
            }
            run_rounds(&mut case, 2);
            let statistics = case.network.nodes[1].shared.sum_statistics();
            let read_bytes = get_application(&mut case).read_bytes;
            (read_bytes, statistics.relayed_bytes)
        });
        (after.0 - before.0) as f64 / (after.1 - before.1) as f64
    });
    // A small cell has 464 bytes of payload, and a large one 2,000. Acknowledgements take 7%.
    assert!(
        payload_shares[0] < 0.88 && payload_shares[1] > 0.89,
        "{payload_shares:?}"
    );
}

#[test]
fn transfer_progresses_each_second_among_short_requests_on_its_circuit() {
    for (node, transfer_sizes, request_sizes) in [
        (CLIENT, (1 << 20, 1), (12_000, 1)),
        (EXIT, (1, 1 << 20), (1, 12_000)),
    ] {
        let mut case = Case::new(&mut Choices(&[]));
        case.client.ignores_health = true;
        let uplink = case.network.nodes[node].shared.get_uplink();
        uplink.set_bandwidth_rate(Some(60_000), case.network.now);
        case.client
            .open_stream(&mut case.network, EXIT, transfer_sizes);
        run_rounds(&mut case, 1000);
        let mut previous_bytes = 0;
        for second in 0..4 {
            for _ in 0..10 {
                case.client
                    .open_stream(&mut case.network, EXIT, request_sizes);
                run_rounds(&mut case, 100);
            }
            let read_bytes =
                get_application(&mut case).read_bytes + case.network.servers[0].1.read_bytes;
            assert!(
                read_bytes > previous_bytes,
                "the transfer from node {node} made no progress in second {second}"
            );
            previous_bytes = read_bytes;
        }
    }
}

#[test]
fn deferred_bulk_keeps_the_floor_and_delays_no_low_rate_stream() {
    const BYTE_COUNT: usize = 1 << 20;

    let mut case = Case::new(&mut Choices(&[]));
    let resume_at = case.network.now + 4000 * ROUND_DURATION;
    for worker in &mut case.network.nodes[EXIT - 1].workers {
        worker.engine.defer_bulk(resume_at);
    }
    let sizes = [(1, 10_000), (1, BYTE_COUNT)];
    case.client.open_stream(&mut case.network, EXIT, sizes[0]);
    run_rounds(&mut case, 300);
    assert_eq!(get_application(&mut case).read_bytes, sizes[0].1);
    case.client.open_stream(&mut case.network, EXIT, sizes[1]);
    let read_bytes = [1000, 1000, 1000, 6000].map(|round_count| {
        run_rounds(&mut case, round_count);
        let application = case.client.streams[1].application.as_ref();
        application.unwrap().read_bytes
    });
    assert!(
        read_bytes.is_sorted_by(|a, b| a < b) && read_bytes[2] < 100_000,
        "{read_bytes:?}"
    );
    assert_eq!(read_bytes[3], BYTE_COUNT);
}

#[test]
fn only_a_relay_limits_its_wake_ups() {
    let mut case = Case::new(&mut Choices(&[]));
    case.client.open_stream(&mut case.network, EXIT, (1, 1000));
    run_rounds(&mut case, 500);
    let tick_micros = [CLIENT, EXIT - 1].map(|node| {
        let engine = &mut case.network.nodes[node].workers[0].engine;
        let time = (0..100).fold(case.network.now, |time, _| {
            engine.finish_iteration(time).max(time)
        });
        (engine.finish_iteration(time) - time).as_micros()
    });
    assert_eq!(tick_micros, [0, 700]);
}

#[test]
fn silent_stream_is_reported_behind_the_queue_of_a_new_transfer() {
    const MIDDLE: usize = 2;

    for sizes in [(1, 1 << 20), (1 << 20, 1)] {
        let mut case = Case::new(&mut Choices(&[]));
        let uplink = case.network.nodes[MIDDLE].shared.get_uplink();
        uplink.set_bandwidth_rate(Some(40_000), case.network.now);
        case.client.open_stream(&mut case.network, EXIT, (1, 1));
        get_application(&mut case).write_limit = 0;
        run_rounds(&mut case, 2000);
        case.client.open_stream(&mut case.network, EXIT, sizes);
        run_rounds(&mut case, 1200);
        assert_eq!(
            [0, 1].map(|index| case.client.streams[index].last_event),
            [StreamEvent::Blocked, StreamEvent::Opened].map(Some)
        );
    }
}

#[test]
fn upload_is_reported_behind_the_queue_of_another_streams_download() {
    const GUARD: usize = 1;

    let mut case = Case::new(&mut Choices(&[]));
    case.client.ignores_health = true;
    for (node, rate) in [(CLIENT, 8000), (GUARD, 40_000)] {
        let uplink = case.network.nodes[node].shared.get_uplink();
        uplink.set_bandwidth_rate(Some(rate), case.network.now);
    }
    for sizes in [(1 << 20, 1), (1, 1 << 20)] {
        case.client.open_stream(&mut case.network, EXIT, sizes);
        run_rounds(&mut case, 1000);
    }
    assert_blocked_within_a_second(&mut case, 0);
}

#[test]
fn short_reply_on_a_slow_circuit_precedes_its_reset() {
    const REPLY_BYTES: usize = 50_000;

    let mut case = Case::new(&mut Choices(&[]));
    let uplink = case.network.nodes[EXIT].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(14_000), case.network.now);
    case.network.server_write_limit = REPLY_BYTES;
    case.client
        .open_stream(&mut case.network, EXIT, (1, 1 << 20));
    run_rounds(&mut case, 3000);
    case.network.servers[0].1.reset_connection();
    case.finish_streams();
    let application = get_application(&mut case);
    assert_eq!(
        (application.read_bytes, application.outcome),
        (REPLY_BYTES, Some(Outcome::Reset))
    );
}

#[test]
fn new_transfer_advances_in_small_cells_behind_a_crowded_hop() {
    const GUARD: usize = 1;

    let mut case = Case::new(&mut Choices(&[]));
    let uplink = case.network.nodes[GUARD].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(3000), case.network.now);
    case.client
        .open_stream(&mut case.network, EXIT, (1, 1 << 20));
    run_rounds(&mut case, 4000);
    let mut offsets = Vec::from_iter((0..400).map(|_| {
        run_rounds(&mut case, 10);
        get_application(&mut case).read_bytes
    }));
    offsets.dedup();
    // A large cell carries about 2,000 bytes.
    let small_steps = offsets.windows(2).filter(|pair| pair[1] - pair[0] < 1500);
    assert!(2 * small_steps.count() > offsets.len(), "{offsets:?}");
}

#[test]
fn padding_pauses_after_a_low_rate_cell_has_waited() {
    const MIDDLE: usize = 2;

    let mut case = Case::new(&mut Choices(&[]));
    let shared = case.network.nodes[MIDDLE].shared.clone();
    let uplink = shared.get_uplink();
    uplink.set_bandwidth_rate(Some(10_000), case.network.now);
    case.client
        .open_stream(&mut case.network, EXIT, (12_000, 12_000));
    assert!((0..10_000).any(|_| {
        run_rounds(&mut case, 1);
        shared.sum_statistics().interactive_delay.sum_seconds > 1.0
    }));
    uplink.set_bandwidth_rate(Some(200_000), case.network.now);
    let has_padded = [(); 2].map(|()| {
        let count_overhead_bytes = || {
            let statistics = shared.sum_statistics();
            statistics.sent_bytes - statistics.relayed_bytes
        };
        let (overhead_bytes, (worker, link)) =
            (count_overhead_bytes(), case.network.links[&(MIDDLE, EXIT)]);
        let command = LinkCommand::SendPadding(1500 * ROUND_DURATION);
        case.network.nodes[MIDDLE].post_command(worker, Command::Link(link, command));
        run_rounds(&mut case, 1500);
        count_overhead_bytes() - overhead_bytes > 10_000
    });
    assert_eq!(has_padded, [false, true]);
}

#[test]
fn low_rate_load_includes_headers_and_an_exits_writes_to_servers() {
    let mut statistics = crate::Statistics::default();
    statistics.record_relayed_cell(512, false, Duration::ZERO);
    assert_eq!(statistics.unmetered_interactive_bytes, 644);

    let mut case = Case::new(&mut Choices(&[]));
    case.client
        .open_stream(&mut case.network, EXIT, (12_000, 1));
    let peak_rate = (0..1000).fold(0, |peak_rate, _| {
        run_rounds(&mut case, 1);
        peak_rate.max(case.network.nodes[EXIT].shared.get_load().interactive_rate)
    });
    assert!(peak_rate > 8000, "{peak_rate}");
}

#[test]
fn backlog_for_a_server_is_bulk_although_its_cells_declare_a_low_rate() {
    // The sockets hold 512 KiB of this.
    const BACKLOG_BYTES: usize = 600_000;

    let mut case = Case::new(&mut Choices(&[]));
    (case.client).open_stream(&mut case.network, EXIT, (1 << 20, 1));
    get_application(&mut case).write_limit = 0;
    run_rounds(&mut case, 500);
    case.network.servers[0].1.is_reading = false;
    for _ in 0..BACKLOG_BYTES / 2000 {
        get_application(&mut case).write_limit += 2000;
        run_rounds(&mut case, 100);
    }
    run_rounds(&mut case, 5000);
    case.network.servers[0].1.is_reading = true;
    let peak_rate = (0..1000).fold(0, |peak_rate, _| {
        run_rounds(&mut case, 1);
        peak_rate.max(case.network.nodes[EXIT].shared.get_load().interactive_rate)
    });
    assert_eq!(case.network.servers[0].1.read_bytes, BACKLOG_BYTES);
    assert!(peak_rate < 12_000, "{peak_rate}");
}

/// Returns a case whose guard forwards 3 kB/s, once its first `stream_count` streams are open and silent.
fn open_uploads_behind_slow_guard(stream_count: usize, byte_count: usize) -> Case {
    let mut case = Case::new(&mut Choices(&[]));
    for index in 0..stream_count {
        case.client
            .open_stream(&mut case.network, EXIT, (byte_count, 1));
        case.client.streams[index]
            .application
            .as_mut()
            .unwrap()
            .write_limit = 0;
    }
    run_rounds(&mut case, 2000);
    let uplink = case.network.nodes[1].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(3000), case.network.now);
    case
}

fn assert_blocked_within_a_second(case: &mut Case, index: usize) {
    let start_time = case.network.now;
    while case.client.streams[index].last_event != Some(StreamEvent::Blocked) {
        assert!(
            case.network.now - start_time < Duration::from_secs(1),
            "stream {index} is not reported as blocked"
        );
        run_rounds(case, 1);
    }
}

#[test]
fn open_is_reported_behind_the_old_queue_of_an_upload() {
    for byte_count in [28_000, 1 << 20] {
        let mut case = open_uploads_behind_slow_guard(1, byte_count);
        get_application(&mut case).write_limit = byte_count - 1;
        run_rounds(&mut case, 2500);
        case.client
            .open_stream(&mut case.network, EXIT, (1 << 20, 1));
        assert_blocked_within_a_second(&mut case, 1);
    }
}

#[test]
fn open_is_not_reported_while_the_queue_of_its_link_explains_the_delay() {
    let mut case = open_uploads_behind_slow_guard(1, 1 << 20);
    for wire in &case.network.link_wires {
        wire.set_queue_delay(Duration::from_millis(600));
    }
    get_application(&mut case).write_limit = usize::MAX;
    run_rounds(&mut case, 2500);
    case.client
        .open_stream(&mut case.network, EXIT, (1 << 20, 1));
    run_rounds(&mut case, 1000);
    assert_eq!(case.client.streams[1].last_event, None);
    assert_blocked_within_a_second(&mut case, 1);
}

#[test]
fn move_is_not_reported_while_its_request_waits_for_the_clients_uplink() {
    let mut case = Case::new(&mut Choices(&[]));
    case.client.ignores_health = true;
    case.client
        .open_stream(&mut case.network, EXIT, (1 << 20, 1));
    for rate in [50_000, 100] {
        let uplink = case.network.nodes[CLIENT].shared.get_uplink();
        uplink.set_bandwidth_rate(Some(rate), case.network.now);
        run_rounds(&mut case, 1000);
    }
    case.client.streams[0].needs_circuit = true;
    run_rounds(&mut case, 700);
    assert_eq!(case.client.streams[0].last_event, Some(StreamEvent::Opened));
}

#[test]
fn upload_that_starts_behind_the_queue_of_another_progresses_or_is_reported() {
    let mut case = open_uploads_behind_slow_guard(2, 1 << 20);
    get_application(&mut case).write_limit = 24_000;
    run_rounds(&mut case, 50);
    case.client.streams[1]
        .application
        .as_mut()
        .unwrap()
        .write_limit = usize::MAX;
    run_rounds(&mut case, 1000);
    assert!(
        case.network.servers[1].1.read_bytes > 0
            || case.client.streams[1].last_event == Some(StreamEvent::Blocked),
        "no byte of the upload has arrived after 1 s"
    );
}

#[test]
fn excess_mark_reaches_the_middle_and_not_the_exit() {
    let mut case = Case::new(&mut Choices(&[]));
    (case.client).open_stream(&mut case.network, EXIT, (1 << 20, 1 << 20));
    get_application(&mut case).write_limit = 0;
    case.network.server_write_limit = 0;
    run_rounds(&mut case, 500);
    let now = case.network.now;
    let Address { worker, key } = case.client.streams[0].circuit.unwrap();
    let share = HopShare::new(now);
    let create_load = || CircuitLoad::new(ShareRule::MarkExcess, [(share.clone(), 0)], now);
    let command = crate::CircuitCommand::LimitLowRateLoad([create_load()].into());
    case.network.nodes[CLIENT].post_command(worker, Command::Circuit(key, command));
    let mut other_loads = [(); 20].map(|()| create_load());
    for _ in 0..30 {
        for load in &mut other_loads {
            load.record_cells(3000, case.network.now);
        }
        case.network.servers[0].1.write_limit += 3000;
        run_rounds(&mut case, 100);
    }
    let loads = [EXIT - 1, EXIT].map(|index| case.network.nodes[index].shared.get_load());
    assert!(loads[0].excess_rate > 10_000, "{loads:?}");
    assert!(
        loads[1].excess_rate == 0 && loads[1].interactive_rate > 10_000,
        "{loads:?}"
    );
}

#[test]
fn demotion_reaches_the_exit_in_both_directions_and_expires() {
    let mut case = Case::new(&mut Choices(&[]));
    (case.client).open_stream(&mut case.network, EXIT, (1 << 20, 1 << 20));
    get_application(&mut case).write_limit = 0;
    case.network.server_write_limit = 0;
    run_rounds(&mut case, 500);
    // Returns the low-rate load of the exit's cells and its writes to the server after 2 s of chat.
    let measure_chat = |case: &mut Case| {
        for _ in 0..20 {
            get_application(case).write_limit += 100;
            case.network.servers[0].1.write_limit += 100;
            run_rounds(case, 100);
        }
        case.network.nodes[EXIT].shared.get_load().interactive_rate
    };
    let Address { worker, key } = case.client.streams[0].circuit.unwrap();
    let command = Command::Batch(CommandBatch(vec![WorkerCommand::Demote(key)]));
    case.network.nodes[CLIENT].post_command(worker, command);
    let rates = [(); 3].map(|()| measure_chat(&mut case));
    assert!(rates[0] < 500 && rates[2] > 5000, "{rates:?}");
}
