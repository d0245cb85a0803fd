//! The turns that open servers' windows.

use std::time::Duration;

use finchway_protocol::frame::Demand;

use super::server_model::{ENDLESS, Exit, RATE};
use crate::{
    ingress::{
        SEGMENT_PAYLOAD_BYTES,
        receive_buffer::{
            FIRST_FLIGHT_BYTES, FIRST_WINDOW_BYTES, RESTORING_WINDOW_BYTES, ReceiveBuffer,
        },
    },
    memory::MemoryPressure,
};

/// Returns an exit with 500 long downloads, whose latest `late_timer_count` timers were 20 ms late.
fn create_late_exit(late_timer_count: usize) -> Exit {
    let mut exit = Exit::with_privilege(true);
    (0..500).for_each(|_| _ = exit.send_request(20, ENDLESS));
    exit.run_for(12_000);
    for _ in 0..late_timer_count {
        (exit.servers.cpu_shortage).record_lateness(Duration::from_millis(20), exit.now);
    }
    exit
}

#[test]
fn turns_stay_large_on_a_fast_downlink_while_requests_wait() {
    let mut exit = Exit::with_privilege(true);
    exit.set_rate(50.0 * RATE, 50.0 * RATE);
    exit.line_rate *= 50.0;
    let keys = [(); 500].map(|()| exit.send_request(20, ENDLESS));
    exit.run_for(600);
    let sum_buffers = |exit: &Exit| -> usize {
        (keys.iter().map(|&key| exit.streams[key].get_buffer_size())).sum()
    };
    let earlier_bytes = sum_buffers(&exit);
    let new_keys = [(); 2000].map(|()| exit.send_request(20, FIRST_FLIGHT_BYTES));
    exit.run_for(300);
    assert!(new_keys.iter().any(|&key| exit.is_request_held(key)));
    let later_bytes = sum_buffers(&exit);
    assert!(
        later_bytes > earlier_bytes / 4 * 3,
        "buffers fell from {earlier_bytes} to {later_bytes} bytes"
    );
}

/// A turn costs the same CPU time whatever its size, so a low rate of leases must not multiply them.
#[test]
fn a_late_worker_takes_under_twice_the_turns_at_a_fiftieth_of_its_downlinks_rate() {
    let [slow_count, fast_count] = [RATE, 50.0 * RATE].map(|lease_rate| {
        let mut exit = create_late_exit(2);
        exit.set_rate(lease_rate, 50.0 * RATE);
        exit.line_rate *= 50.0;
        count_reads(&mut exit, 900).1
    });
    assert!(
        (500..2 * fast_count).contains(&slow_count),
        "{slow_count} turns against {fast_count}"
    );
}

#[test]
fn a_worker_that_is_short_of_cpu_takes_its_lateness_for_no_queue() {
    let has_delays = [1, 2].map(|late_timer_count| {
        let mut exit = create_late_exit(late_timer_count);
        exit.now += Duration::from_millis(40);
        exit.run_iteration();
        exit.compute_delay().unwrap() > 0.0
    });
    assert_eq!(has_delays, [true, false]);
}

#[test]
fn a_window_that_closed_long_ago_waits_for_the_budget() {
    check_long_closed_windows(Exit::with_privilege(true), 0.95);
    check_long_closed_windows(Exit::new(), 0.88);
}

fn check_long_closed_windows(mut exit: Exit, min_utilization: f64) {
    exit.circuit_rate = 0;
    (0..50).for_each(|_| _ = exit.send_request(10, ENDLESS));
    exit.run_for(5000);
    exit.circuit_rate = ENDLESS;
    let (utilization, max_queue) = exit.measure_second();
    assert!(
        utilization > min_utilization && max_queue < 10.0,
        "{utilization} {max_queue}"
    );
}

#[test]
fn turns_of_low_rate_streams_let_no_overdue_turn_pass_the_budget() {
    let mut exit = Exit::with_privilege(true);
    let keys = [(); 300].map(|()| exit.send_request(10, ENDLESS));
    // Their first windows take 2.3 s of the line.
    for _ in 0..80 {
        exit.send_request(10, 3000);
        let max_queue = exit.run_for(50);
        assert!(max_queue < 15.0, "{max_queue}");
    }
    assert!(keys.iter().all(|&key| exit.streams[key].received_bytes > 0));
}

/// Returns an exit of 5 Mbit/s with `count` long downloads from 100 ms away.
fn create_slow_exit(count: usize) -> Exit {
    let mut exit = Exit::with_privilege(true);
    exit.set_rate(RATE / 4.0, RATE / 4.0);
    exit.line_rate /= 4.0;
    (0..count).for_each(|_| _ = exit.send_request(100, ENDLESS));
    exit
}

/// Returns the peeks and the turns of all streams in `milliseconds`.
fn count_reads(exit: &mut Exit, milliseconds: usize) -> (usize, usize) {
    for key in exit.streams.collect_key_slice(0, 1) {
        (exit.streams[key].peek_count, exit.streams[key].turn_count) = (0, 0);
    }
    exit.run_for(milliseconds);
    (exit.streams.iter()).fold((0, 0), |(peek_count, turn_count), (_, stream)| {
        (
            peek_count + stream.peek_count,
            turn_count + stream.turn_count,
        )
    })
}

#[test]
fn no_peek_sends_the_ack_that_a_turn_needs_on_a_slow_line() {
    let mut exit = create_slow_exit(3);
    exit.run_for(3000);
    let (peek_count, turn_count) = count_reads(&mut exit, 3000);
    assert!(
        peek_count < turn_count / 2,
        "{peek_count} peeks and {turn_count} turns"
    );
}

#[test]
fn data_does_not_wait_for_a_late_turn_on_a_slow_line() {
    let mut exit = create_slow_exit(40);
    exit.run_for(10_000);
    let (peek_count, turn_count) = count_reads(&mut exit, 3000);
    assert!(
        peek_count > turn_count / 2,
        "{peek_count} peeks and {turn_count} turns"
    );
}

#[test]
fn a_window_that_ends_in_a_short_segment_grows_unless_turns_wait_for_the_budget() {
    for (download_count, expected_segment_count) in [(0, 3), (10, 2)] {
        let mut exit = create_slow_exit(download_count);
        exit.run_for(3000);
        let key = exit.open_stream(20);
        let mut buffer = ReceiveBuffer::default();
        buffer.record_unread_bytes(SEGMENT_PAYLOAD_BYTES + 472);
        let flow = exit.streams[key].input.flow.as_mut().unwrap();
        let (budget, share) = (&exit.servers.budget, (usize::MAX, Duration::ZERO));
        let grant_bytes = flow.compute_grant(&buffer, 0, budget, share, exit.now);
        assert_eq!(grant_bytes / SEGMENT_PAYLOAD_BYTES, expected_segment_count);
    }
}

#[test]
fn a_near_server_shares_the_line_with_distant_ones() {
    check_near_and_distant_servers(Exit::with_privilege(true));
    check_near_and_distant_servers(Exit::new());
}

fn check_near_and_distant_servers(mut exit: Exit) {
    (0..8).for_each(|_| _ = exit.send_request(150, ENDLESS));
    exit.run_for(4000);

    let near_key = exit.send_request(1, ENDLESS);
    let (utilization, max_queue) = exit.measure_second();
    assert!(
        utilization > 0.95 && max_queue < 25.0,
        "{utilization} {max_queue}"
    );
    assert!(
        exit.streams[near_key].received_bytes > 200_000,
        "{}",
        exit.streams[near_key].received_bytes
    );
}

#[test]
fn a_distant_window_fills_the_line_and_shrinks_with_its_circuit() {
    let mut exit = Exit::with_privilege(true);
    let key = exit.send_request(50, ENDLESS);
    exit.run_for(1000);
    let (utilization, _) = exit.measure_second();
    assert!(utilization > 0.95, "{utilization}");
    exit.circuit_rate = 100;
    exit.run_for(5000);
    let stream = &exit.streams[key];
    assert!(stream.unsent_bytes + stream.get_window_bytes() < 25_000);
    assert!(exit.measure_second().0 > 0.038);
}

#[test]
fn a_server_replaces_what_a_slowed_circuit_takes_from_a_large_backlog() {
    for (circuit_rate, round_trip_milliseconds) in [(2, 50), (10, 50), (10, 200), (40, 200)] {
        let mut exit = Exit::with_privilege(true);
        let key = exit.send_request(round_trip_milliseconds, ENDLESS);
        exit.run_for(3000);
        exit.circuit_rate = circuit_rate;
        // This excludes the read-ahead.
        exit.streams[key]
            .input
            .set_memory_pressure(MemoryPressure::Moderate);
        exit.run_for(5000);
        let previous_bytes = exit.streams[key].received_bytes;
        exit.run_for(20_000);
        let byte_count = exit.streams[key].received_bytes - previous_bytes;
        let fraction = byte_count as f64 / (20_000 * circuit_rate) as f64;
        assert!((0.9..1.1).contains(&fraction), "{circuit_rate}: {fraction}");
    }
}

#[test]
fn many_downloads_each_progress_every_second_without_the_privilege() {
    let mut exit = Exit::new();
    let keys = [(); 300].map(|()| exit.send_request(10, ENDLESS));
    exit.run_for(12_000);
    for _ in 0..4 {
        let byte_counts = keys.map(|key| exit.streams[key].received_bytes);
        let max_queue = exit.run_for(900);
        assert!(max_queue < 25.0, "the downlink queued {max_queue} ms");
        for (key, byte_count) in keys.into_iter().zip(byte_counts) {
            assert!(exit.streams[key].received_bytes > byte_count);
        }
    }
}

#[test]
fn turns_leave_a_gap_for_an_answer_like_the_previous_ones() {
    const ANSWER_BYTES: usize = 4000;
    let mut exit = Exit::new();
    let keys = [(); 20].map(|()| exit.send_request(100, ANSWER_BYTES));
    (0..80).for_each(|_| _ = exit.send_request(100, ENDLESS));
    let max_queues = [(); 12].map(|()| {
        exit.run_for(500);
        for key in keys {
            exit.repeat_request(key, ANSWER_BYTES);
            exit.run_for(3);
        }
        exit.run_for(150)
    });
    assert!(max_queues[11] < 20.0, "{max_queues:?}");
}

#[test]
fn a_server_that_paces_itself_accumulates_little_window() {
    let mut exit = Exit::new();
    let key = exit.send_request(50, 0);
    for _ in 0..1000 {
        exit.run_for(2);
        exit.streams[key].answer_bytes += SEGMENT_PAYLOAD_BYTES;
        exit.streams[key].fill_window(exit.now);
    }
    let (flight_bytes, size) = (
        25 * SEGMENT_PAYLOAD_BYTES,
        exit.streams[key].get_window_bytes(),
    );
    assert!((flight_bytes..3 * flight_bytes).contains(&size), "{size}");
}

#[test]
fn only_the_first_burst_of_a_near_server_is_left_undisturbed() {
    for (round_trip_milliseconds, expected) in [(0, [true, true, false]), (10, [false; 3])] {
        let mut exit = Exit::new();
        let key = exit.send_request(round_trip_milliseconds, ENDLESS);
        let input = &mut exit.streams[key].input;
        let deferrals = [0, 500, 1000].map(|micros| {
            (exit.servers).defers_first_read(input, exit.now + Duration::from_micros(micros))
        });
        assert_eq!(deferrals, expected);
    }
}

#[test]
fn a_small_window_grows_for_a_server_that_never_fills_it() {
    for unusable_bytes in [SEGMENT_PAYLOAD_BYTES, 432] {
        let mut exit = Exit::new();
        let key = exit.send_request(40, ENDLESS);
        exit.streams[key].unusable_bytes = unusable_bytes;
        exit.run_for(3000);
        let (utilization, _) = exit.measure_second();
        assert!(utilization > 0.5, "{unusable_bytes}: {utilization}");
    }
}

/// Asserts that `stream_count` downloads fill the line after their route has become 55 ms longer.
fn check_longer_route(stream_count: usize) {
    let mut exit = Exit::new();
    let keys = Vec::from_iter((0..stream_count).map(|_| exit.send_request(10, ENDLESS)));
    exit.run_for(2000);
    for key in keys {
        exit.streams[key].round_trip += Duration::from_millis(55);
    }
    exit.run_for(6000);
    let (utilization, _) = exit.measure_second();
    assert!(utilization > 0.9, "the line is not full: {utilization}");
}

#[test]
fn downloads_fill_the_line_again_after_their_route_has_become_longer() {
    check_longer_route(6);
}

#[test]
fn a_single_download_fills_the_line_again_after_its_route_has_become_longer() {
    check_longer_route(1);
}

#[test]
fn a_few_downloads_fill_the_line_again_after_their_route_has_become_longer() {
    [2, 3, 4, 5, 7].into_iter().for_each(check_longer_route);
}

#[test]
fn downloads_keep_the_line_full_after_their_route_has_become_shorter() {
    for stream_count in [1, 3, 6] {
        let mut exit = Exit::new();
        let keys = Vec::from_iter((0..stream_count).map(|_| exit.send_request(100, ENDLESS)));
        exit.run_for(3000);
        for key in keys {
            exit.streams[key].round_trip = Duration::from_millis(10);
        }
        exit.run_for(1000);
        let (utilization, _) = exit.measure_second();
        assert!(utilization > 0.9, "{stream_count}: {utilization}");
    }
}

#[test]
fn a_slow_server_is_not_taken_for_a_distant_one() {
    let mut exit = Exit::new();
    let key = exit.send_request(50, 0);
    let sizes = Vec::from_iter((0..10_000).map(|_| {
        exit.run_for(2);
        exit.streams[key].answer_bytes += SEGMENT_PAYLOAD_BYTES;
        exit.streams[key].fill_window(exit.now);
        exit.streams[key].get_window_bytes()
    }));
    let (flight_bytes, max_size) = (25 * SEGMENT_PAYLOAD_BYTES, *sizes.iter().max().unwrap());
    assert!(max_size < 4 * flight_bytes, "{max_size}");
    assert!(sizes[8000..].iter().any(|&size| size < 2 * flight_bytes));
}

#[test]
fn a_window_that_never_closes_reports_its_delay() {
    let mut exit = Exit::new();
    let key = exit.send_request(10, ENDLESS);
    exit.run_for(2000);
    exit.streams[key].round_trip += Duration::from_millis(30);
    exit.run_for(300);
    assert!((0..300).any(|_| {
        exit.run_for(1);
        exit.compute_delay().is_some_and(|delay| delay > 0.025)
    }));
}

#[test]
fn a_backlog_outlasts_the_backoff_of_a_server_whose_segments_were_dropped() {
    let mut exit = Exit::new();
    let key = exit.send_request(50, ENDLESS);
    exit.run_for(2000);
    exit.circuit_rate = 0;
    exit.streams[key].unsent_bytes = 1_000_000;
    exit.run_for(200);
    let stream = &mut exit.streams[key];
    exit.circuit_rate = (stream.unsent_bytes + stream.input.get_pending_bytes()) / 2500;
    let closed_at = exit.now;
    stream.answer_bytes = stream.sent_bytes;
    while exit.streams[key].input.buffer.get_unread_bytes() > 0 {
        exit.run_for(1);
    }
    let backoff = (exit.now - closed_at).as_millis() as usize;
    exit.run_for(backoff.saturating_sub(100));
    assert!(exit.streams[key].unsent_bytes > 0, "{backoff}");
}

#[test]
fn a_distant_window_stays_within_its_share_of_the_memory() {
    for (has_privilege, first_bytes) in
        [(true, FIRST_WINDOW_BYTES), (false, RESTORING_WINDOW_BYTES)]
    {
        let mut exit = Exit::with_privilege(has_privilege);
        let key = exit.send_request(200, ENDLESS);
        let [limited_bytes, unlimited_bytes] = [0, usize::MAX].map(|share_bytes| {
            exit.streams[key].input.set_memory_share(share_bytes);
            (0..2000).fold(0, |max_bytes, _| {
                exit.run_for(10);
                exit.streams[key].get_window_bytes().max(max_bytes)
            })
        });
        assert!(
            limited_bytes < first_bytes + 2000 && unlimited_bytes > 200_000,
            "{limited_bytes} {unlimited_bytes}"
        );
    }
}

#[test]
fn restored_windows_sustain_no_queue_after_the_line_has_fallen() {
    for has_privilege in [false, true] {
        let mut exit = Exit::with_privilege(has_privilege);
        (0..8).for_each(|_| _ = exit.send_request(20, ENDLESS));
        exit.run_for(3000);
        exit.line_rate = RATE / 20.0;
        exit.run_for(30);
        exit.set_rate(0.6 * exit.line_rate, 0.6 * exit.line_rate);
        for _ in 0..300 {
            // Delay samples lag a growing queue.
            exit.downlink.shared_delay = 0.5 * exit.run_for(10) / 1000.0;
        }
        let max_queue = exit.run_for(2000);
        // Without the privilege, a turn can open a first window, which takes 150 ms of this line.
        assert!(
            max_queue < 200.0,
            "the downlink queued {max_queue} ms with has_privilege = {has_privilege}"
        );
    }
}

#[test]
fn reported_delay_defers_a_restoration_only_for_a_bounded_time() {
    for has_privilege in [false, true] {
        let mut exit = Exit::with_privilege(has_privilege);
        exit.set_rate(RATE / 20.0, RATE / 20.0);
        exit.downlink.shared_delay = 60.0;
        let keys = [(); 8].map(|()| exit.send_request(20, ENDLESS));
        exit.run_for(5000);
        for key in keys {
            exit.streams[key].answer_bytes = exit.streams[key].sent_bytes;
        }
        let count_narrow_windows = |exit: &Exit| {
            let windows = keys.iter().map(|&key| exit.streams[key].get_window_bytes());
            windows.filter(|&bytes| bytes < FIRST_FLIGHT_BYTES).count()
        };
        exit.run_for(1500);
        assert!(count_narrow_windows(&exit) > 0);
        exit.run_for(2500);
        assert_eq!(count_narrow_windows(&exit), 0);
    }
}

#[test]
fn pause_between_two_answers_does_not_age_the_second() {
    for answer_bytes in (600_000..620_000).step_by(2500) {
        let mut exit = Exit::new();
        exit.circuit_rate = 100;
        let key = exit.send_request(10, answer_bytes);
        exit.run_for(14_000);
        assert_eq!(exit.streams[key].received_bytes, answer_bytes);
        exit.repeat_request(key, answer_bytes);
        exit.run_for(500);
        let demand = exit.streams[key].demand;
        assert!(
            demand <= Demand::Backlogged { age_seconds: 2 },
            "{demand:?} after an answer of {answer_bytes} bytes"
        );
    }
}
