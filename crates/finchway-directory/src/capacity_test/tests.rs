//! The window and the plateau search, on a model of a line.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use super::{
    MAX_FIRST_RATE,
    chunk::{Chunk, Direction},
    driver::Observer,
    plateau::PlateauSearch,
    window::Window,
};

const MBIT: u64 = 125_000;

#[derive(Default)]
struct Outcome {
    sent_bytes: u64,
    max_queue_delay: Duration,
}

/// Sends through a FIFO of `line_rate` and a path of `round_trip`, for up to 10 s.
fn simulate_test(
    line_rate: u64,
    round_trip: Duration,
    mut window: Window,
    observer: &mut impl Observer,
) -> Outcome {
    let started_at = Instant::now();
    let (mut now, mut line_free_at, mut pacer_free_at) = (started_at, started_at, started_at);
    let (mut outcome, mut in_flight_bytes) = (Outcome::default(), 0);
    let mut departures = VecDeque::new();
    while !observer.is_finished() && now - started_at < Duration::from_secs(10) {
        let has_room = (in_flight_bytes as f64) < window.get_size();
        if let Some((reply_time, departure)) =
            departures.pop_front_if(|(time, _)| !has_room || *time <= pacer_free_at)
        {
            now = now.max(reply_time);
            let reply = window.record_reply(departure, now);
            in_flight_bytes -= reply.wire_bytes;
            observer.record_reply(reply);
            continue;
        }
        now = now.max(pacer_free_at);
        let wire_bytes =
            Chunk::new(Direction::Receive, window.compute_chunk_size()).count_wire_bytes();
        let compute_duration = |rate| Duration::from_secs_f64(wire_bytes as f64 / rate);
        outcome.max_queue_delay = outcome.max_queue_delay.max(line_free_at - now);
        line_free_at = line_free_at.max(now) + compute_duration(line_rate as f64);
        pacer_free_at = now + compute_duration(window.compute_pacing_rate());
        departures.push_back((
            line_free_at + round_trip,
            window.record_departure(wire_bytes, now),
        ));
        in_flight_bytes += wire_bytes;
        outcome.sent_bytes += wire_bytes;
    }
    outcome
}

fn list_lines() -> impl Iterator<Item = (u64, Duration)> {
    let round_trips = [1, 20, 150].map(Duration::from_millis);
    itertools::iproduct!([MBIT, 10 * MBIT, 100 * MBIT], round_trips)
}

#[test]
fn first_test_finds_the_rate_within_twenty_round_trips() {
    for (line_rate, round_trip) in list_lines() {
        let mut search = PlateauSearch::new(MAX_FIRST_RATE);
        let window = Window::new(MAX_FIRST_RATE, u64::MAX);
        let outcome = simulate_test(line_rate, round_trip, window, &mut search);
        let tested = search.compute_result(false);
        let max_bytes = 20 * line_rate * round_trip.as_millis().max(30) as u64 / 1000;
        assert!(
            tested.is_saturated
                && tested.rate.abs_diff(line_rate) < line_rate / 20
                && outcome.sent_bytes < max_bytes,
            "{tested:?} after {} bytes on {line_rate} bytes/s and {round_trip:?}",
            outcome.sent_bytes
        );
    }
}

#[test]
fn first_test_of_a_line_above_its_max_rate_gives_a_lower_bound() {
    let mut search = PlateauSearch::new(10 * MBIT);
    let window = Window::new(10 * MBIT, u64::MAX);
    simulate_test(100 * MBIT, Duration::from_millis(20), window, &mut search);
    let tested = search.compute_result(true);
    assert!(!tested.is_saturated && (9 * MBIT..=10 * MBIT).contains(&tested.rate));
}

#[test]
fn test_of_an_excessive_claim_fills_the_line_with_a_short_queue() {
    for (line_rate, round_trip) in list_lines() {
        let mut counter = super::ByteCounter::new(Instant::now());
        let window = Window::new(100 * line_rate, line_rate / 2);
        let outcome = simulate_test(line_rate, round_trip, window, &mut counter);
        let percent = 100 * counter.byte_count / super::COUNTED_DURATION.as_secs() / line_rate;
        assert!(
            (90..=100).contains(&percent) && outcome.max_queue_delay < Duration::from_millis(40),
            "{percent}% and a queue of {:?} on {line_rate} bytes/s and {round_trip:?}",
            outcome.max_queue_delay
        );
    }
}
