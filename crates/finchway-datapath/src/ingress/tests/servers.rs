//! Servers that fill each window one round trip after it opens, behind a downlink of a known rate.

use std::{
    collections::VecDeque,
    io::IoSlice,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_scheduler::TcpSample;

use crate::{
    Socket,
    ingress::{
        Downlink, ReadKind, StreamInput, downlink::Budget, receive_buffer::SEGMENT_BYTES,
        server_windows::ServerWindows, to_wire_bytes,
    },
    memory::MemoryPressure,
    table::{StreamKey, StreamKind, Table},
    testing::memory_socket::{Wire, WireSettings},
};

/// The limit in bytes per second. The line is 5% faster.
const RATE: f64 = 2_500_000.0;

const ENDLESS: usize = usize::MAX;

struct Stream {
    input: StreamInput,
    wire: Wire,
    socket: Socket,
    server: Socket,
    round_trip: Duration,
    /// The end of each window that the server cannot use.
    unusable_bytes: usize,
    answer_bytes: usize,
    /// When segments reach the downlink.
    flights: VecDeque<(Instant, usize)>,
    sent_bytes: usize,
    received_bytes: usize,
    unsent_bytes: usize,
}

impl Stream {
    fn fill_window(&mut self, now: Instant) {
        let window_end = (self.received_bytes + self.input.buffer.predict_window())
            .saturating_sub(self.unusable_bytes);
        while let length @ 1.. = (window_end.saturating_sub(self.sent_bytes))
            .min(self.answer_bytes - self.sent_bytes)
            .min(SEGMENT_BYTES)
        {
            self.sent_bytes += length;
            self.flights.push_back((now + self.round_trip, length));
        }
    }
}

struct Exit {
    servers: ServerWindows,
    downlink: Arc<Downlink>,
    streams: Table<StreamKind, Stream>,
    /// What each circuit takes per millisecond.
    circuit_rate: usize,
    /// The segment size of new streams.
    segment_bytes: usize,
    initial_window_bytes: usize,
    /// When each segment in the downlink's queue will have arrived.
    queue: VecDeque<(Instant, StreamKey, usize)>,
    now: Instant,
}

impl Exit {
    fn new() -> Self {
        let now = Instant::now();
        let (mut servers, downlink) = (ServerWindows::new(now), Downlink::new(1, now));
        let budget = Budget {
            arrival_rate: RATE,
            ..downlink.get_budget()
        };
        servers.set_rate(RATE, &budget, now);
        Self {
            servers,
            downlink: Arc::new(downlink),
            streams: Table::new(),
            circuit_rate: ENDLESS,
            segment_bytes: SEGMENT_BYTES,
            initial_window_bytes: 3 * SEGMENT_BYTES,
            queue: VecDeque::new(),
            now,
        }
    }

    /// Sends a request on a new stream with a window of `initial_window_bytes`.
    fn send_request(&mut self, round_trip_milliseconds: u64, answer_bytes: usize) -> StreamKey {
        let key = self.open_stream(round_trip_milliseconds, answer_bytes);
        self.servers
            .handle_request(&mut self.streams[key].input, self.now);
        key
    }

    fn open_stream(&mut self, round_trip_milliseconds: u64, answer_bytes: usize) -> StreamKey {
        let settings = WireSettings {
            capacity: 2 * self.initial_window_bytes,
            ..WireSettings::default()
        };
        let sample = TcpSample {
            mss: self.segment_bytes,
            min_rtt: Duration::from_millis(round_trip_milliseconds),
            ..TcpSample::default()
        };
        let (wire, [socket, server]) = Wire::create_pair(0, settings);
        let (mut input, key) = (StreamInput::new(&*socket), self.streams.peek_next_key());
        input.buffer.take_control(&*socket).unwrap();
        wire.set_capacity(ENDLESS);
        let window = self.downlink.reserve_bytes(input.buffer.get_size());
        input.pacing = Some(self.servers.add_stream(key, window, &sample, self.now));
        self.streams.insert(Stream {
            input,
            wire,
            socket,
            server,
            round_trip: sample.min_rtt,
            unusable_bytes: 0,
            answer_bytes,
            flights: VecDeque::new(),
            sent_bytes: 0,
            received_bytes: 0,
            unsent_bytes: 0,
        })
    }

    fn repeat_request(&mut self, key: StreamKey, answer_bytes: usize) {
        let stream = &mut self.streams[key];
        self.servers.handle_request(&mut stream.input, self.now);
        stream.answer_bytes += answer_bytes;
        if !stream.input.is_request_held() {
            stream.fill_window(self.now);
        }
    }

    /// Returns the downlink's longest queue in milliseconds.
    fn run_for(&mut self, milliseconds: usize) -> f64 {
        (0..milliseconds).fold(0.0, |max_queue, _| {
            self.now += Duration::from_millis(1);

            self.run_iteration();
            let queue = self
                .queue
                .back()
                .map_or(Duration::ZERO, |segment| segment.0 - self.now);
            (1000.0 * queue.as_secs_f64()).max(max_queue)
        })
    }

    fn run_iteration(&mut self) {
        let (servers, now) = (&mut self.servers, self.now);
        let keys = self.streams.collect_key_slice(0, 1);
        for &key in &keys {
            let stream = &mut self.streams[key];
            stream.unsent_bytes = stream.unsent_bytes.saturating_sub(self.circuit_rate);
            while let Some((time, length)) = stream.flights.pop_front_if(|(time, _)| *time <= now) {
                let start_time = self
                    .queue
                    .back()
                    .map_or(time, |segment| segment.0.max(time));
                let duration = Duration::from_secs_f64(to_wire_bytes(length) / (1.05 * RATE));
                self.queue.push_back((start_time + duration, key, length));
            }
        }
        while let Some((_, key, length)) = self.queue.pop_front_if(|segment| segment.0 <= now) {
            let stream = &mut self.streams[key];
            (stream.server.write(&[IoSlice::new(&vec![0; length])])).unwrap();
            stream.wire.deliver_bytes(1, length);
            stream.received_bytes += stream.input.count_arrivals(&*stream.socket, 0);
            servers.record_arrival(&mut stream.input, length, stream.unsent_bytes, now);
            stream.fill_window(now);
        }
        while let Some(key) = servers.pop_request(now) {
            servers.release_request(&mut self.streams[key].input, now);
            self.streams[key].fill_window(now);
        }
        while let Some((key, quantum)) = servers.select_turn(now) {
            let stream = &mut self.streams[key];
            servers.grant_turn(&mut stream.input, quantum, stream.unsent_bytes, now);
        }
        for key in keys {
            let stream = &mut self.streams[key];
            let (input, socket) = (&mut stream.input, &*stream.socket);
            if let Some(kind) =
                (servers.poll_read(input, socket, stream.unsent_bytes, now)).unwrap()
                && input.buffer.get_unread_bytes() > 0
            {
                let mut buffer = vec![0; input.compute_read_length(ENDLESS)];
                let data = input.read_bytes(socket, &mut buffer, kind == ReadKind::Peek);
                stream.unsent_bytes += data.unwrap().unwrap().len();
                stream.fill_window(now);
            }
        }
    }

    /// Returns the fraction of the downlink that is used in the next second, and the longest queue.
    fn measure_second(&mut self) -> (f64, f64) {
        let count_bytes = |exit: &Self| -> usize {
            (exit.streams.iter())
                .map(|(_, stream)| stream.received_bytes)
                .sum()
        };
        let (previous_bytes, max_queue) = (count_bytes(self), self.run_for(1000));
        let wire_bytes = to_wire_bytes(count_bytes(self) - previous_bytes);
        (wire_bytes / RATE, max_queue)
    }

    fn is_request_held(&self, key: StreamKey) -> bool {
        self.streams[key].input.is_request_held()
    }
}

#[test]
fn requests_to_a_server_that_never_answers_delay_no_later_request() {
    let mut exit = Exit::new();
    let keys = [(); 600].map(|()| exit.send_request(10, 0));
    exit.run_for(20);
    let later_key = exit.send_request(10, 0);
    exit.run_for(3);
    assert!(!exit.is_request_held(later_key));
    exit.run_for(670);
    assert!(exit.is_request_held(keys[0]));
    exit.run_for(10);
    assert!(!exit.is_request_held(keys[0]));
}

#[test]
fn the_growth_of_the_least_window_is_no_queueing_delay() {
    let mut exit = Exit::new();
    exit.initial_window_bytes = crate::ingress::initial_window::MIN_WINDOW_BYTES;
    let mut delays = Vec::new();
    for _ in 0..40 {
        exit.send_request(50, 4000);
        exit.run_for(5);
        let sample = exit.servers.compute_sample(exit.now);
        delays.extend(
            sample
                .filter(|sample| sample.rate > 0.0)
                .map(|sample| sample.delay),
        );
    }
    let max_delay = delays.into_iter().reduce(f64::max).unwrap();
    assert!(max_delay < 0.005, "an idle line had {max_delay} s of delay");
}

/// Returns an exit with 500 long downloads, whose latest `late_timer_count` timers were 20 ms late.
fn create_late_exit(late_timer_count: usize) -> Exit {
    let mut exit = Exit::new();
    (0..500).for_each(|_| _ = exit.send_request(20, ENDLESS));
    exit.run_for(12_000);
    for _ in 0..late_timer_count {
        (exit.servers.cpu_shortage).record_lateness(Duration::from_millis(20), exit.now);
    }
    exit
}

#[test]
fn a_worker_that_is_short_of_cpu_keeps_large_turns_on_a_fast_downlink() {
    let [paused_bytes, late_bytes] = [1, 2].map(|late_timer_count| {
        let mut exit = create_late_exit(late_timer_count);
        let budget = Budget {
            rate: 50.0 * RATE,
            arrival_rate: RATE,
            ..exit.downlink.get_budget()
        };
        // The worker takes only `RATE` of that downlink.
        exit.servers.set_rate(RATE, &budget, exit.now);
        exit.run_for(2000);
        let sizes = exit
            .streams
            .iter()
            .map(|(_, stream)| stream.input.buffer.get_size());
        sizes.sum::<usize>() / exit.streams.len()
    });
    assert!(
        late_bytes > 2 * paused_bytes,
        "mean windows of {late_bytes} and {paused_bytes} bytes"
    );
}

#[test]
fn a_worker_that_is_short_of_cpu_takes_its_lateness_for_no_queue() {
    let has_delays = [1, 2].map(|late_timer_count| {
        let mut exit = create_late_exit(late_timer_count);
        exit.now += Duration::from_millis(40);
        exit.run_iteration();
        exit.servers.compute_sample(exit.now).unwrap().delay > 0.0
    });
    assert_eq!(has_delays, [true, false]);
}

#[test]
fn small_answers_let_more_requests_pass() {
    let mut exit = Exit::new();
    let keys = [(); 500].map(|()| exit.send_request(10, 200));
    exit.run_for(200);
    assert!(!keys.iter().any(|&key| exit.is_request_held(key)));
}

#[test]
fn a_window_that_closed_long_ago_waits_for_the_pacer() {
    let mut exit = Exit::new();
    exit.circuit_rate = 0;
    (0..50).for_each(|_| _ = exit.send_request(10, ENDLESS));
    exit.run_for(5000);
    exit.circuit_rate = ENDLESS;
    let (utilization, max_queue) = exit.measure_second();
    assert!(
        utilization > 0.95 && max_queue < 10.0,
        "{utilization} {max_queue}"
    );
}

#[test]
fn turns_of_low_rate_streams_let_no_overdue_turn_pass_the_pacer() {
    let mut exit = Exit::new();
    let keys = [(); 300].map(|()| exit.send_request(10, ENDLESS));
    for _ in 0..20 {
        exit.send_request(10, 3000);
        let max_queue = exit.run_for(50);
        assert!(max_queue < 15.0, "{max_queue}");
    }
    assert!(keys.iter().all(|&key| exit.streams[key].received_bytes > 0));
}

#[test]
fn a_near_server_waits_for_the_bytes_that_a_distant_one_is_about_to_send() {
    let mut exit = Exit::new();
    (0..8).for_each(|_| _ = exit.send_request(150, ENDLESS));
    exit.run_for(4000);

    let near_key = exit.send_request(1, ENDLESS);
    let (utilization, max_queue) = exit.measure_second();
    assert!(
        utilization > 0.95 && max_queue < 8.0,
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
    let mut exit = Exit::new();
    let key = exit.send_request(50, ENDLESS);
    exit.run_for(1000);
    let (utilization, _) = exit.measure_second();
    assert!(utilization > 0.95, "{utilization}");
    exit.circuit_rate = 100;
    exit.run_for(5000);
    let stream = &exit.streams[key];
    assert!(stream.unsent_bytes + stream.input.buffer.get_size() < 25_000);
    assert!(exit.measure_second().0 > 0.038);
}

#[test]
fn a_server_replaces_what_a_slowed_circuit_takes_from_a_large_backlog() {
    for (circuit_rate, round_trip_milliseconds) in [(2, 50), (10, 50), (10, 200), (40, 200)] {
        let mut exit = Exit::new();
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
fn the_least_window_admits_a_full_segment_of_the_server() {
    let mut exit = Exit::new();
    exit.segment_bytes = 1448;
    let keys = [(); 1000].map(|()| exit.send_request(10, ENDLESS));
    exit.run_for(5000);
    let sizes = keys.map(|key| exit.streams[key].input.buffer.get_size());
    assert_eq!(sizes.into_iter().min(), Some(1536));
}

#[test]
fn a_server_that_paces_its_first_window_shows_its_backlog() {
    let mut exit = Exit::new();
    let key = exit.send_request(40, ENDLESS);
    exit.run_for(1);
    for (index, (time, _)) in (0..).zip(&mut exit.streams[key].flights) {
        *time += index * Duration::from_millis(10);
    }
    exit.run_for(70);
    assert!(exit.servers.get_meter().compute_claim(exit.now).is_some());
}

#[test]
fn after_a_lost_window_update_a_stalled_stream_reopens_before_the_first_probe() {
    for (delay, expected_growth) in [(0, false), (200, true)] {
        let mut exit = Exit::new();
        let key = exit.send_request(10, ENDLESS);
        exit.circuit_rate = 0;
        exit.run_for(15);
        for (time, _) in &mut exit.streams[key].flights {
            *time += Duration::from_millis(delay);
        }
        let [early_bytes, later_bytes, final_bytes] = [300, 200, 10_000].map(|milliseconds| {
            exit.run_for(milliseconds);
            exit.streams[key].received_bytes
        });
        assert_eq!(later_bytes > early_bytes, expected_growth);
        assert!(final_bytes < 50_000, "{final_bytes}");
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
            let stream = &mut exit.streams[key];
            exit.servers.handle_request(&mut stream.input, exit.now);
            stream.answer_bytes += ANSWER_BYTES;
            stream.fill_window(exit.now);
            exit.run_for(3);
        }
        exit.run_for(150)
    });
    assert!(max_queues[11] < 10.0, "{max_queues:?}");
}

#[test]
fn a_server_that_paces_itself_accumulates_little_window() {
    let mut exit = Exit::new();
    let key = exit.send_request(50, 0);
    for _ in 0..1000 {
        exit.run_for(2);
        exit.streams[key].answer_bytes += SEGMENT_BYTES;
        exit.streams[key].fill_window(exit.now);
    }
    let (flight_bytes, size) = (
        25 * SEGMENT_BYTES,
        exit.streams[key].input.buffer.get_size(),
    );
    assert!((flight_bytes..2 * flight_bytes).contains(&size), "{size}");
}

#[test]
fn a_window_that_shrank_during_one_answer_admits_three_segments_of_the_next() {
    let mut exit = Exit::new();
    (0..600).for_each(|_| _ = exit.send_request(10, ENDLESS));
    let key = exit.send_request(10, 9000);
    exit.run_for(4000);
    assert!(exit.streams[key].input.buffer.get_size() < 3 * SEGMENT_BYTES);
    (exit.servers).handle_request(&mut exit.streams[key].input, exit.now);
    exit.run_for(1);
    assert_eq!(exit.streams[key].input.buffer.get_size(), 3 * SEGMENT_BYTES);
}

#[test]
fn windows_that_short_answers_leave_unused_do_not_use_up_the_rate() {
    let mut exit = Exit::new();
    let keys = [(); 600].map(|()| {
        let budget = exit.downlink.get_budget();
        exit.servers.set_rate(RATE, &budget, exit.now);
        exit.run_for(5);
        exit.send_request(10, 5000)
    });
    assert!(
        keys[..590]
            .iter()
            .all(|&key| exit.streams[key].input.buffer.get_unread_bytes() == 0)
    );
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
    for unusable_bytes in [SEGMENT_BYTES, 432] {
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
        exit.streams[key].answer_bytes += SEGMENT_BYTES;
        exit.streams[key].fill_window(exit.now);
        exit.streams[key].input.buffer.get_size()
    }));
    let (flight_bytes, max_size) = (25 * SEGMENT_BYTES, *sizes.iter().max().unwrap());
    assert!(max_size < 4 * flight_bytes, "{max_size}");
    assert!(sizes[8000..].iter().any(|&size| size < 2 * flight_bytes));
}

#[test]
fn running_downloads_move_during_a_surge_of_requests() {
    let mut exit = Exit::new();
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
}

#[test]
fn the_expiry_of_an_earlier_charge_leaves_that_of_the_next_turn() {
    let mut exit = Exit::new();
    let key = exit.send_request(10, ENDLESS);
    exit.circuit_rate = 0;
    exit.run_for(1000);
    let stream = &mut exit.streams[key];
    stream.input.pacing.as_mut().unwrap().expires_at = Some(exit.now);
    stream.unsent_bytes = 0;
    exit.run_for(5);
    let stream = &exit.streams[key];
    assert!(!stream.flights.is_empty());
    assert!(stream.input.pacing.as_ref().unwrap().precharged_bytes > 0);
}

#[test]
fn a_near_server_finds_the_buffer_of_plain_tcp_for_each_answer() {
    let mut exit = Exit::new();
    let budget = exit.downlink.get_budget();
    exit.servers.set_rate(RATE, &budget, exit.now);
    let keys = [(); 4].map(|()| exit.send_request(0, 0));
    exit.run_for(100);
    for key in keys {
        assert!(exit.streams[key].input.buffer.get_open_bytes() > 120_000);
        exit.streams[key].answer_bytes = 30_000;
        exit.streams[key].fill_window(exit.now);
        exit.run_for(100);
        exit.repeat_request(key, 0);
        exit.run_for(100);
        let input = &mut exit.streams[key].input;
        assert!(input.buffer.get_open_bytes() > 120_000);
        assert!(exit.servers.defers_first_read(input, exit.now));
    }
}

#[test]
fn a_reused_connection_admits_a_first_flight() {
    let mut exit = Exit::new();
    let keys = [(); 30].map(|()| exit.send_request(10, 3000));
    for answer_bytes in [3000, 3000, 0] {
        exit.run_for(300);
        for key in keys {
            exit.repeat_request(key, answer_bytes);
        }
    }
    exit.run_for(1);
    for key in keys {
        assert!(exit.streams[key].input.buffer.predict_window() >= 14_480);
    }
}

#[test]
fn streams_that_wake_together_repeatedly_build_no_queue() {
    for (answer_bytes, interval) in [(40_000, 2500), (40_000, 5000), (12_000, 4000)] {
        let mut exit = Exit::new();
        let keys = [(); 100].map(|()| exit.send_request(20, answer_bytes));
        for _ in 0..4 {
            let max_queue = exit.run_for(interval);
            assert!(max_queue < 25.0, "{answer_bytes} {interval}: {max_queue}");
            for key in keys {
                assert_eq!(
                    exit.streams[key].received_bytes,
                    exit.streams[key].answer_bytes
                );
                exit.repeat_request(key, answer_bytes);
            }
        }
    }
}

#[test]
fn an_interactive_request_is_held_only_in_a_surge() {
    let mut exit = Exit::new();
    let keys = [(); 100].map(|()| exit.send_request(10, 2000));
    exit.run_for(3000);
    for key in keys {
        exit.repeat_request(key, 2000);
    }
    assert!(!keys[..4].iter().any(|&key| exit.is_request_held(key)));
    assert!(keys[30..].iter().all(|&key| exit.is_request_held(key)));
}

#[test]
fn occasional_requests_are_not_held_while_links_fill_the_downlink() {
    let mut exit = Exit::new();
    let run_with_link_input = |exit: &mut Exit, milliseconds: usize| {
        for _ in 0..milliseconds {
            exit.servers.charge_input(1.1 * RATE / 1000.0, exit.now);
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
fn requests_after_small_answers_are_not_charged_their_whole_windows() {
    let mut exit = Exit::new();
    exit.initial_window_bytes = 12 * SEGMENT_BYTES;
    let keys = [(); 20].map(|()| exit.send_request(10, 200));
    exit.run_for(4000);
    for key in keys {
        exit.repeat_request(key, 200);
    }
    exit.run_for(50);
    assert!(!keys.iter().any(|&key| exit.is_request_held(key)));
}

#[test]
fn a_single_interactive_request_is_no_surge_on_a_slow_downlink() {
    let mut exit = Exit::new();
    exit.initial_window_bytes = 12 * SEGMENT_BYTES;
    let keys = [(); 3].map(|()| exit.send_request(10, 200));
    exit.run_for(3000);
    exit.servers
        .set_rate(400_000.0, &exit.downlink.get_budget(), exit.now);
    for key in keys {
        exit.repeat_request(key, 200);
    }
    assert!(!exit.is_request_held(keys[0]));
    assert!(exit.is_request_held(keys[2]));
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
        (exit.servers.compute_sample(exit.now)).is_some_and(|sample| sample.delay > 0.025)
    }));
}

#[test]
fn near_servers_behind_a_slow_line_keep_little_of_their_first_buffers() {
    let mut exit = Exit::new();
    (0..300).for_each(|_| _ = exit.send_request(0, ENDLESS));
    let max_queue = exit.run_for(500);
    assert!(max_queue < 50.0, "{max_queue}");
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
    let mut exit = Exit::new();
    let key = exit.send_request(200, ENDLESS);
    let [limited_bytes, unlimited_bytes] = [0, usize::MAX].map(|share_bytes| {
        exit.streams[key].input.set_memory_share(share_bytes);
        (0..2000).fold(0, |max_bytes, _| {
            exit.run_for(10);
            exit.streams[key].input.buffer.get_size().max(max_bytes)
        })
    });
    assert!(
        limited_bytes < 270_000 && unlimited_bytes > 400_000,
        "{limited_bytes} {unlimited_bytes}"
    );
}

#[test]
fn unused_streams_build_no_queue_when_they_wake_together_after_small_answers() {
    let mut exit = Exit::new();
    (0..50).for_each(|_| _ = exit.send_request(20, 200));
    exit.initial_window_bytes = 12 * SEGMENT_BYTES;
    let keys = [(); 30].map(|()| exit.open_stream(20, 0));
    exit.run_for(2500);
    exit.servers
        .set_rate(RATE, &exit.downlink.get_budget(), exit.now);
    exit.run_for(100);
    for key in keys {
        exit.repeat_request(key, ENDLESS);
    }
    let max_queue = exit.run_for(1000);
    assert!(max_queue < 25.0, "{max_queue}");
}

/// Known issue: overdue requests leave together, each with the window of a first flight.
/// If this no longer panics, remove the issue from the README.
#[test]
#[should_panic(expected = "the downlink queued")]
fn streams_that_opened_sequentially_build_no_queue_when_they_wake_together() {
    let mut exit = Exit::new();
    let keys = [(); 160].map(|()| {
        exit.run_for(30);
        exit.initial_window_bytes = exit.downlink.reserve_window().get_bytes();
        exit.send_request(20, 200)
    });
    exit.run_for(2500);
    for key in keys {
        exit.repeat_request(key, 20_000);
    }
    let max_queue = exit.run_for(1500);
    assert!(max_queue < 50.0, "the downlink queued {max_queue} ms");
}
