//! Windows that open without a lease neither start nor sustain a queue on the downlink.

use super::server_model::{ENDLESS, Exit, RATE};
use crate::ingress::receive_buffer::FIRST_FLIGHT_BYTES;

const SLOW_RATE: f64 = RATE / 20.0;

/// Returns an exit without the privilege, with eight transfers behind a queue of 100 ms. The servers of
/// `silent_count` of them have fallen silent. Until 5 s before the queue, the line has carried `peak_rate`.
/// The last `lossy_count` of them lose a segment every second.
fn create_congested_exit(peak_rate: f64, silent_count: usize, lossy_count: usize) -> Exit {
    let mut exit = Exit::new();
    exit.set_rate(peak_rate, peak_rate);
    exit.run_for(120_000);
    exit.set_rate(SLOW_RATE, SLOW_RATE);
    let keys = [(); 8].map(|()| exit.send_request(20, ENDLESS));
    exit.run_for(5000);
    (exit.downlink.shared_delay, exit.downlink.measured_delay) = (0.1, 0.1);
    for &key in &keys[..silent_count] {
        exit.streams[key].answer_bytes = exit.streams[key].sent_bytes;
    }
    run_with_loss(&mut exit, lossy_count, 5);
    exit
}

fn run_with_loss(exit: &mut Exit, lossy_count: usize, seconds: usize) {
    for _ in 0..seconds {
        (exit.streams.iter().skip(8 - lossy_count))
            .for_each(|(_, stream)| stream.wire.record_lost_segment(0));
        exit.run_for(1000);
    }
}

/// Returns the numbers of windows below a first flight, and of locked buffers.
fn count_restrictions(exit: &Exit) -> (usize, usize) {
    let streams = || exit.streams.iter().map(|(_, stream)| stream);
    (
        (streams().filter(|stream| stream.get_window_bytes() < FIRST_FLIGHT_BYTES)).count(),
        (streams().filter(|stream| stream.wire.is_buffer_locked(0))).count(),
    )
}

#[test]
fn without_the_privilege_windows_stay_narrow_and_locked_until_congestion_has_ended() {
    let mut exit = create_congested_exit(SLOW_RATE, 8, 1);
    let (narrow_count, locked_count) = count_restrictions(&exit);
    assert!(
        narrow_count > 0 && locked_count == 8,
        "{narrow_count} {locked_count}"
    );
    (exit.downlink.shared_delay, exit.downlink.measured_delay) = (0.0, 0.0);
    exit.run_for(3500);
    assert_eq!(count_restrictions(&exit), (0, 0));
}

#[test]
fn restorations_that_take_a_small_part_of_the_downlink_are_not_deferred_by_congestion() {
    assert_eq!(
        count_restrictions(&create_congested_exit(SLOW_RATE, 2, 1)),
        (6, 8)
    );
}

#[test]
fn another_programs_queue_neither_locks_buffers_nor_defers_restorations() {
    assert_eq!(
        count_restrictions(&create_congested_exit(RATE, 8, 1)),
        (0, 0)
    );
}

#[test]
fn servers_that_finish_together_on_a_congested_line_get_their_windows_back() {
    let (narrow_count, _) = count_restrictions(&create_congested_exit(SLOW_RATE, 8, 0));
    assert_eq!(narrow_count, 0, "windows are narrow");
}

#[test]
fn a_server_that_has_lost_a_segment_keeps_its_narrow_window_during_congestion() {
    assert_eq!(
        count_restrictions(&create_congested_exit(SLOW_RATE, 2, 8)).0,
        8
    );
}

/// The budget keeps its rate, as when a link's segments are lost, and so confirm no delay.
#[test]
fn bytes_that_wait_in_the_queue_of_a_slowed_line_are_no_silence() {
    for has_privilege in [false, true] {
        let mut exit = Exit::with_privilege(has_privilege);
        exit.set_rate(RATE / 4.0, RATE / 4.0);
        (0..200).for_each(|_| _ = exit.send_request(10, ENDLESS));
        exit.run_for(40_000);
        exit.line_rate = RATE / 20.0;
        let max_queue = exit.run_for(1500);
        let narrow_count = count_restrictions(&exit).0;
        assert_eq!(
            narrow_count, 200,
            "{max_queue} ms, has_privilege {has_privilege}"
        );
    }
}

#[test]
fn input_without_a_lease_that_fills_the_line_locks_buffers() {
    let mut exit = Exit::new();
    (exit.downlink.shared_delay, exit.downlink.measured_delay) = (0.1, 0.1);
    open_pushing_streams(&mut exit, 60, 15);
    assert_ne!(count_restrictions(&exit).1, 0);
}

#[test]
fn lasting_congestion_defers_a_restoration_only_for_a_bounded_time() {
    let mut exit = create_congested_exit(SLOW_RATE, 8, 1);
    run_with_loss(&mut exit, 1, 27);
    assert_eq!(count_restrictions(&exit).0, 0);
}

/// Opens a stream every `interval_ms` to a server that sends at once. Returns the longest queue.
fn open_pushing_streams(exit: &mut Exit, count: usize, interval_ms: usize) -> f64 {
    (0..count).fold(0.0, |max_queue, _| {
        let key = exit.open_stream(2);
        exit.streams[key].answer_bytes = ENDLESS;
        exit.streams[key].fill_window(exit.now);
        exit.run_for(interval_ms).max(max_queue)
    })
}

#[test]
fn servers_that_speak_first_get_no_larger_first_window_without_the_privilege() {
    for has_privilege in [true, false] {
        let max_queue = open_pushing_streams(&mut Exit::with_privilege(has_privilege), 200, 22);
        assert!(
            max_queue < 100.0,
            "{max_queue} ms, has_privilege {has_privilege}"
        );
    }
}

#[test]
#[should_panic(expected = "downloads have stalled")]
fn running_downloads_move_while_servers_that_speak_first_exceed_the_line() {
    check_downloads_beside_greetings(Exit::new(), 7);
}

/// One flight for each takes half of the line, and two would exceed it.
#[test]
fn running_downloads_move_while_the_first_flights_of_servers_that_speak_first_fit_the_line() {
    check_downloads_beside_greetings(Exit::with_privilege(true), 14);
}

fn check_downloads_beside_greetings(mut exit: Exit, interval_ms: usize) {
    let keys = [(); 200].map(|()| exit.send_request(10, ENDLESS));
    exit.run_for(6000);
    open_pushing_streams(&mut exit, 2100 / interval_ms, interval_ms);
    let previous_bytes = keys.map(|key| exit.streams[key].received_bytes);
    open_pushing_streams(&mut exit, 1050 / interval_ms, interval_ms);
    let stalled_count = (keys.into_iter().zip(previous_bytes))
        .filter(|&(key, byte_count)| exit.streams[key].received_bytes == byte_count)
        .count();
    assert_eq!(stalled_count, 0, "downloads have stalled");
}

#[test]
fn inherited_transfers_continue_only_by_leases() {
    for has_privilege in [true, false] {
        let mut exit = Exit::with_privilege(has_privilege);
        (0..150).for_each(|_| _ = exit.send_request(10, ENDLESS));
        exit.run_for(5000);
        exit.circuit_rate = 0;
        exit.run_for(1000);
        exit.upgrade_program();
        exit.circuit_rate = ENDLESS;
        let (utilization, max_queue) = exit.measure_second();
        assert!(
            utilization > 0.5 && max_queue < 20.0,
            "{utilization}, {max_queue} ms, has_privilege {has_privilege}"
        );
    }
}
