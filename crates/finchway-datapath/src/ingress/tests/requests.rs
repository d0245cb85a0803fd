//! When requests leave for their servers, and which windows they advertise.

use super::server_model::{ENDLESS, Exit, RATE};
use crate::{
    ingress::{
        SEGMENT_PAYLOAD_BYTES,
        receive_buffer::{FIRST_FLIGHT_BYTES, FIRST_WINDOW_BYTES, RESTORING_WINDOW_BYTES},
        to_wire_bytes,
    },
    table::StreamKey,
};

fn run_in_both_modes(test: impl Fn(Exit)) {
    for has_privilege in [false, true] {
        println!("has_privilege: {has_privilege}");
        test(Exit::with_privilege(has_privilege));
    }
}

fn assert_first_flights(exit: &Exit, keys: &[StreamKey]) {
    let windows = Vec::from_iter(
        keys.iter()
            .map(|&key| exit.streams[key].request_window_bytes),
    );
    assert!(
        windows
            .iter()
            .all(|&byte_count| byte_count >= FIRST_FLIGHT_BYTES),
        "a request admits less than a first flight: {windows:?}"
    );
}

/// Opens streams one by one. Each exchanges 200 bytes, and then stays idle.
fn open_used_streams(exit: &mut Exit, stream_count: usize) -> Vec<StreamKey> {
    let keys = Vec::from_iter((0..stream_count).map(|_| {
        exit.run_for(10);
        exit.send_request(20, 200)
    }));
    exit.run_for(2500);
    keys
}

#[test]
fn simultaneous_requests_on_a_new_exit_each_admit_a_first_flight() {
    for round_trip_milliseconds in [2, 10, 100] {
        run_in_both_modes(|mut exit| {
            exit.set_rate(1e6, 1e6);
            let keys = [(); 30].map(|()| exit.send_request(round_trip_milliseconds, 12_000));
            exit.run_for(1000);
            assert_first_flights(&exit, &keys);
        });
    }
}

#[test]
fn a_single_request_admits_a_first_flight_on_a_full_exit() {
    for rate in [RATE / 20.0, RATE] {
        run_in_both_modes(|mut exit| {
            exit.set_rate(rate, rate);
            let keys = Vec::from_iter((0..(rate / 2500.0) as usize).map(|_| exit.open_stream(10)));
            for &key in &keys[..10] {
                exit.repeat_request(key, 12_000);
                exit.run_for(300);
            }
            assert_first_flights(&exit, &keys[..10]);
        });
    }
}

#[test]
fn a_window_that_shrank_during_one_answer_admits_a_first_flight_of_the_next() {
    run_in_both_modes(|mut exit| {
        exit.set_rate(RATE / 2.0, RATE);
        (0..100).for_each(|_| _ = exit.send_request(10, ENDLESS));
        exit.run_for(5000);
        // After a full segment, the answer may go on.
        let key = exit.send_request(10, 70 * SEGMENT_PAYLOAD_BYTES);
        while exit.streams[key].received_bytes < 70 * SEGMENT_PAYLOAD_BYTES
            || exit.streams[key].input.get_pending_bytes() > 0
        {
            exit.run_for(1);
        }
        assert!(exit.streams[key].get_window_bytes() < FIRST_FLIGHT_BYTES);
        exit.repeat_request(key, 0);
        exit.run_for(100);
        assert_first_flights(&exit, &[key]);
    });
}

/// Returns an exit after 200 simultaneous answers of `answer_bytes`, and its streams.
fn finish_surge(mut exit: Exit, answer_bytes: usize) -> (Exit, [StreamKey; 200]) {
    // These show that the answers are downloads.
    (0..3).for_each(|_| _ = exit.send_request(10, 40_000));
    exit.run_for(50);
    let keys = [(); 200].map(|()| exit.send_request(10, answer_bytes));
    exit.run_for(12_000);
    (exit, keys)
}

fn assert_windows_are_restored(answer_bytes: usize) {
    run_in_both_modes(|exit| {
        let (exit, keys) = finish_surge(exit, answer_bytes);
        let windows = keys.map(|key| exit.streams[key].get_window_bytes());
        assert!(
            windows
                .iter()
                .all(|&byte_count| byte_count >= FIRST_FLIGHT_BYTES),
            "an idle window admits less than a first flight: {windows:?}"
        );
        assert!(!(keys.iter()).any(|&key| exit.streams[key].input.buffer.needs_restoration()));
    });
}

#[test]
fn a_window_of_a_surge_is_whole_without_an_answer() {
    assert_windows_are_restored(0);
}

#[test]
fn a_window_of_a_surge_is_whole_after_a_short_answer() {
    assert_windows_are_restored(200);
}

#[test]
fn a_narrowed_window_is_restored_after_every_transfer() {
    assert_windows_are_restored(100_000);
}

#[test]
fn messages_that_follow_a_surge_are_no_queueing_delay() {
    for answer_bytes in [200, 1448, 100_000] {
        let (mut exit, keys) = finish_surge(Exit::with_privilege(true), answer_bytes);
        for key in keys {
            exit.streams[key].answer_bytes += 1000;
            exit.streams[key].fill_window(exit.now);
            exit.run_for(1);
            assert!(exit.compute_delay().is_none_or(|delay| delay < 1.0));
        }
    }
}

/// The line needs 1.5 s for their first flights, so P4 holds for each from its first byte on.
#[test]
fn answers_that_have_begun_in_a_surge_each_progress_every_second() {
    for are_used in [false, true] {
        run_in_both_modes(|mut exit| {
            let keys = send_surge(&mut exit, &[ENDLESS; 200], are_used);
            for _ in 0..7 {
                let begun_keys = Vec::from_iter(
                    (keys.iter().copied()).filter(|&key| exit.streams[key].received_bytes > 200),
                );
                let max_queue = assert_transfers_move(&mut exit, &begun_keys, 900);
                assert!(max_queue < 25.0, "the downlink queued {max_queue} ms");
            }
            assert_first_flights(&exit, &keys);
        });
    }
}

#[test]
fn used_streams_that_wake_together_keep_their_windows_and_build_no_queue_without_the_privilege() {
    const STREAM_COUNT: usize = 250;
    const ANSWER_BYTES: usize = 40_000;
    let mut exit = Exit::new();
    let keys = open_used_streams(&mut exit, STREAM_COUNT);
    keys.iter()
        .for_each(|&key| exit.repeat_request(key, ANSWER_BYTES));
    let line_seconds = to_wire_bytes(STREAM_COUNT * ANSWER_BYTES) / RATE;
    let max_queue = exit.run_for((1250.0 * line_seconds) as usize);
    assert!(max_queue < 25.0, "the downlink queued {max_queue} ms");
    assert_eq!(
        exit.count_received_bytes(),
        STREAM_COUNT * (200 + ANSWER_BYTES)
    );
    assert_first_flights(&exit, &keys);
}

#[test]
fn a_surge_builds_no_queue_after_the_privilege_is_lost() {
    let mut exit = Exit::with_privilege(true);
    let keys = [(); 300].map(|()| exit.send_request(10, ENDLESS));
    exit.run_for(20);
    (keys.iter()).for_each(|&key| exit.streams[key].wire.allow_window_restoration(0, false));
    let max_queue = exit.run_for(1000);
    assert!(max_queue < 40.0, "the downlink queued {max_queue} ms");
}

#[test]
fn streams_that_wake_together_repeatedly_build_no_queue() {
    for (answer_bytes, interval) in [(40_000, 2500), (40_000, 5000), (12_000, 4000)] {
        run_in_both_modes(|mut exit| {
            let keys = [(); 100].map(|()| exit.send_request(20, answer_bytes));
            for _ in 0..4 {
                let max_queue = exit.run_for(interval);
                assert!(max_queue < 28.0, "{answer_bytes} {interval}: {max_queue}");
                for key in keys {
                    let stream = &exit.streams[key];
                    assert_eq!(stream.received_bytes, stream.answer_bytes);
                    exit.repeat_request(key, answer_bytes);
                }
            }
        });
    }
}

#[test]
fn running_downloads_move_during_a_surge_of_requests() {
    run_in_both_modes(|mut exit| {
        let keys = [(); 20].map(|()| exit.send_request(10, ENDLESS));
        exit.run_for(3000);
        for _ in 0..20 {
            (0..30).for_each(|_| _ = exit.send_request(10, ENDLESS));
            exit.run_for(5);
        }
        let previous_bytes = keys.map(|key| exit.streams[key].received_bytes);
        exit.run_for(750);
        for (key, byte_count) in keys.into_iter().zip(previous_bytes) {
            assert!(exit.streams[key].received_bytes > byte_count);
        }
    });
}

#[test]
fn running_download_moves_every_second_during_a_surge_of_first_requests() {
    run_in_both_modes(|mut exit| {
        let key = exit.send_request(10, ENDLESS);
        exit.run_for(3000);
        let surge_keys = [(); 600].map(|()| exit.send_request(10, ENDLESS));
        let mut gap_milliseconds = 0;
        for step in 0..280 {
            let previous_bytes = exit.streams[key].received_bytes;
            exit.run_for(50);
            let is_stalled = exit.streams[key].received_bytes == previous_bytes;
            gap_milliseconds = usize::from(is_stalled) * (gap_milliseconds + 50);
            assert!(gap_milliseconds < 950, "the download stalls in step {step}");
        }
        assert_transfers_move(&mut exit, &surge_keys, 1000);
    });
}

/// Returns the downlink's longest queue in milliseconds.
fn assert_transfers_move(exit: &mut Exit, keys: &[StreamKey], milliseconds: usize) -> f64 {
    let byte_counts = Vec::from_iter(keys.iter().map(|&key| exit.streams[key].received_bytes));
    let max_queue = exit.run_for(milliseconds);
    for (&key, byte_count) in keys.iter().zip(byte_counts) {
        assert!(exit.streams[key].received_bytes > byte_count);
    }
    max_queue
}

#[test]
fn a_lasting_backlog_of_requests_starves_no_new_transfer() {
    run_in_both_modes(|mut exit| {
        // Each answer is followed by another request, so 150 are held at all times.
        let mut keys = [(); 150].map(|()| exit.send_request(10, 14_000));
        let mut run_with_backlog = |exit: &mut Exit, milliseconds: usize| {
            for _ in 0..milliseconds / 10 {
                exit.run_for(10);
                for key in &mut keys {
                    if !exit.is_request_held(*key) {
                        *key = exit.send_request(10, 14_000);
                    }
                }
            }
        };
        run_with_backlog(&mut exit, 1000);
        let key = exit.send_request(10, ENDLESS);
        run_with_backlog(&mut exit, 6000);
        let previous_bytes = exit.streams[key].received_bytes;
        run_with_backlog(&mut exit, 1000);
        assert!(exit.streams[key].received_bytes > previous_bytes.max(3 * FIRST_WINDOW_BYTES / 2));
    });
}

#[test]
fn requests_to_a_server_that_never_answers_delay_no_later_request() {
    run_in_both_modes(|mut exit| {
        (0..600).for_each(|_| _ = exit.send_request(10, 0));
        exit.run_for(20);
        let later_key = exit.send_request(10, 0);
        exit.run_for(8);
        assert!(!exit.is_request_held(later_key));
    });
}

#[test]
fn small_answers_let_more_requests_pass() {
    run_in_both_modes(|mut exit| {
        let keys = [(); 500].map(|()| exit.send_request(10, 200));
        exit.run_for(350);
        assert!(!keys.iter().any(|&key| exit.is_request_held(key)));
    });
}

#[test]
fn occasional_requests_are_not_held_while_links_fill_the_downlink() {
    let mut exit = Exit::new();
    let run_with_link_input = |exit: &mut Exit, milliseconds: usize| {
        for _ in 0..milliseconds {
            (exit.servers.budget).charge_input(1.1 * RATE / 1000.0, exit.now);
            exit.run_for(1);
        }
    };
    run_with_link_input(&mut exit, 1000);
    for _ in 0..10 {
        let key = exit.send_request(10, 2000);
        run_with_link_input(&mut exit, 5);
        assert!(!exit.is_request_held(key));
        run_with_link_input(&mut exit, 100);
    }
}

#[test]
fn a_near_server_finds_the_buffer_of_plain_tcp_for_each_answer() {
    let mut exit = Exit::new();
    let key = exit.open_stream(0);
    for _ in 0..3 {
        exit.repeat_request(key, 60_000);
        exit.run_for(300);
        assert!(exit.streams[key].request_window_bytes > 120_000);
    }
}

#[test]
fn near_servers_in_a_surge_get_only_the_first_window() {
    for (has_privilege, expected_bytes) in
        [(true, FIRST_WINDOW_BYTES), (false, RESTORING_WINDOW_BYTES)]
    {
        let mut exit = Exit::with_privilege(has_privilege);
        let keys = [(); 30].map(|()| exit.send_request(0, ENDLESS));
        let max_queue = exit.run_for(300);
        assert!(max_queue < 25.0, "{max_queue}");
        assert_eq!(exit.streams[keys[20]].request_window_bytes, expected_bytes);
    }
}

/// A server that closes with unread input loses what its window does not admit.
#[test]
fn requests_of_a_surge_each_admit_a_first_flight_with_the_privilege() {
    let mut exit = Exit::with_privilege(true);
    let keys = [(); 300].map(|()| exit.send_request(10, 12_000));
    exit.run_for(3000);
    assert_first_flights(&exit, &keys);
}

#[test]
fn irregular_requests_with_small_answers_do_not_wait_on_a_slow_line() {
    run_in_both_modes(|mut exit| {
        exit.line_rate = 625e3;
        exit.set_rate(600e3, 600e3);
        (0..3).for_each(|_| _ = exit.send_request(20, ENDLESS));
        let keys = open_used_streams(&mut exit, 50);
        let mut waits = Vec::new();
        // Each stream pauses for over 2 s, so every request needs a lease.
        for (&key, gap) in keys.iter().cycle().zip([5, 150, 20, 90].repeat(50)) {
            exit.repeat_request(key, 2500);
            let held_ticks = (0..gap).filter(|_| {
                exit.run_for(1);
                exit.is_request_held(key)
            });
            waits.push(held_ticks.count());
        }
        let max_wait = waits[50..].iter().max();
        assert_eq!(max_wait, Some(&0), "waits in milliseconds: {waits:?}");
    });
}

#[test]
fn requests_add_no_windows_beyond_the_memory_share_of_a_reader_that_has_stopped() {
    for has_privilege in [false, true] {
        let mut exit = Exit::with_privilege(has_privilege);
        let key = exit.open_stream(10);
        exit.streams[key].input.set_memory_share(0);
        exit.circuit_rate = 0;
        let received_counts = [(); 10].map(|()| {
            exit.repeat_request(key, ENDLESS);
            exit.run_for(2100);
            exit.streams[key].received_bytes
        });
        assert_eq!(
            received_counts[9], received_counts[2],
            "{received_counts:?}"
        );
    }
}

/// Sends requests for `answer_sizes` together, on streams that are new or `are_used`.
fn send_surge(exit: &mut Exit, answer_sizes: &[usize], are_used: bool) -> Vec<StreamKey> {
    let keys = match are_used {
        true => open_used_streams(exit, answer_sizes.len()),
        false => Vec::from_iter(answer_sizes.iter().map(|_| exit.open_stream(10))),
    };
    for (&key, &byte_count) in keys.iter().zip(answer_sizes) {
        exit.repeat_request(key, byte_count);
    }
    keys
}

/// A server that closes with unread input loses what its window does not admit.
fn check_short_replies_among_downloads(are_used: bool) {
    run_in_both_modes(|mut exit| {
        let answer_sizes = [&[12_000][..], &[40_000; 9]].concat().repeat(30);
        let keys = send_surge(&mut exit, &answer_sizes, are_used);
        exit.run_for(8000);
        assert_first_flights(&exit, &keys);
    });
}

#[test]
fn first_requests_among_downloads_each_admit_a_first_flight() {
    check_short_replies_among_downloads(false);
}

#[test]
fn later_requests_among_downloads_each_admit_a_first_flight() {
    check_short_replies_among_downloads(true);
}

#[test]
fn first_requests_exceed_a_guessed_rate_only_while_their_answers_meet_no_queue() {
    for (line_rate, expected_held) in [(100e6, false), (1.05 * RATE, true)] {
        let mut exit = Exit::with_privilege(true);
        (exit.downlink.is_measured, exit.line_rate) = (false, line_rate);
        exit.set_rate(RATE, RATE);
        let keys = [(); 200].map(|()| exit.send_request(10, 36_000));
        let max_queue = exit.run_for(900);
        assert!(max_queue < 40.0, "the downlink queued {max_queue} ms");
        assert_eq!(
            keys.iter().any(|&key| exit.is_request_held(key)),
            expected_held
        );
    }
}

#[test]
fn requests_of_a_surge_each_take_only_a_first_window_of_the_line() {
    const STREAM_COUNT: usize = 200;
    for are_used in [false, true] {
        let mut exit = Exit::with_privilege(true);
        let keys = send_surge(&mut exit, &[ENDLESS; STREAM_COUNT], are_used);
        let line_seconds = to_wire_bytes(STREAM_COUNT * FIRST_WINDOW_BYTES) / RATE;
        let max_queue = exit.run_for((1350.0 * line_seconds) as usize);
        assert!(max_queue < 25.0, "the downlink queued {max_queue} ms");
        assert!((keys.iter()).all(|&key| exit.streams[key].received_bytes >= FIRST_FLIGHT_BYTES));
    }
}

/// A server sends the last, short segment of its window on its persist timer. A locked buffer would drop it.
#[test]
fn a_limited_first_answer_keeps_its_buffer_unlocked_until_its_turn() {
    let mut exit = Exit::with_privilege(true);
    let keys = [(); 300].map(|()| exit.send_request(10, ENDLESS));
    exit.run_for(1500);
    let waiting_streams =
        Vec::from_iter(keys.iter().map(|&key| &exit.streams[key]).filter(|stream| {
            stream.turn_count == 0
                && (FIRST_FLIGHT_BYTES..FIRST_WINDOW_BYTES).contains(&stream.received_bytes)
        }));
    assert!(waiting_streams.len() > 50, "{}", waiting_streams.len());
    assert!((waiting_streams.iter()).all(|stream| !stream.wire.is_buffer_locked(0)));
}

/// The new program would otherwise lock a buffer that cannot hold its window, and drop part of the answer.
#[test]
fn an_upgrade_locks_no_buffer_that_a_surge_has_limited() {
    let mut exit = Exit::with_privilege(true);
    (0..300).for_each(|_| _ = exit.send_request(10, ENDLESS));
    exit.run_for(200);
    let key = exit.send_request(10, 0);
    exit.run_for(50);
    assert_eq!(exit.streams[key].get_buffer_size(), FIRST_WINDOW_BYTES);
    exit.upgrade_program();
    assert!(!exit.streams[key].wire.is_buffer_locked(0));
    exit.run_for(500);
    assert!(exit.streams[key].get_buffer_size() >= 2 * FIRST_WINDOW_BYTES);
}

/// A line that overflows cuts the replies of servers that close with unread input.
#[test]
fn requests_that_follow_a_greeting_or_a_handshake_build_no_queue() {
    for (greeting_bytes, answer_sizes) in [
        (11, &[40_000][..]),
        (0, &[3000, 40_000]),
        (0, &[3000, 50, 40_000]),
    ] {
        run_in_both_modes(|mut exit| {
            let mut streams = [(); 160].map(|()| (exit.open_stream(10), answer_sizes.iter()));
            for (key, _) in &streams {
                exit.streams[*key].answer_bytes = greeting_bytes;
                exit.streams[*key].fill_window(exit.now);
            }
            for _ in 0..4000 {
                for (key, sizes) in &mut streams {
                    let stream = &exit.streams[*key];
                    if stream.received_bytes == stream.answer_bytes
                        && !exit.is_request_held(*key)
                        && let Some(&byte_count) = sizes.next()
                    {
                        exit.repeat_request(*key, byte_count);
                    }
                }
                let max_queue = exit.run_for(1);
                assert!(max_queue < 40.0, "{answer_sizes:?}: {max_queue} ms");
            }
            assert!(streams.iter().all(|(_, sizes)| sizes.len() == 0));
        });
    }
}
