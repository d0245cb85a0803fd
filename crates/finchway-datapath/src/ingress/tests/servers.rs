use std::{
    collections::VecDeque,
    io::IoSlice,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_scheduler::SchedulerKind;

use crate::{
    Socket, Uplink,
    ingress::{Downlink, Ingress, StreamInput},
    table::{StreamKey, StreamKind, Table},
    testing::memory_socket::{Wire, WireSettings},
};

const STEP: Duration = Duration::from_millis(1);

struct Stream {
    input: StreamInput,
    wire: Wire,
    socket: Socket,
    server: Socket,
}

/// An exit that has measured nothing yet.
struct Exit {
    ingress: Ingress,
    uplink: Uplink,
    streams: Table<StreamKind, Stream>,
    answer_times: VecDeque<(Instant, StreamKey)>,
    now: Instant,
}

impl Exit {
    fn new() -> Self {
        let now = Instant::now();
        let downlink = Arc::new(Downlink::new(1, now));
        Self {
            ingress: Ingress::new(0, downlink, SchedulerKind::Paced, now),
            uplink: Uplink::new(SchedulerKind::Paced, None, now),
            streams: Table::new(),
            answer_times: VecDeque::new(),
            now,
        }
    }

    fn add_stream(&mut self) -> StreamKey {
        let (wire, [socket, server]) = Wire::create_pair(0, WireSettings::default());
        let mut input = StreamInput::new(&*socket, self.now);
        (self.ingress).add_stream(self.streams.peek_next_key(), &mut input, &*socket);
        self.streams.insert(Stream {
            input,
            wire,
            socket,
            server,
        })
    }

    fn send_request(&mut self, key: StreamKey) {
        (self.ingress).handle_request(key, &mut self.streams[key].input, self.now);
    }

    /// Each released request is answered after a round trip with `answer`, unless that is empty.
    fn run_step(&mut self, answer: &[u8]) {
        self.now += STEP;
        let (ingress, now) = (&mut self.ingress, self.now);
        ingress.update_rates(&self.uplink, now);
        while let Some(key) = ingress.pop_request(now) {
            ingress.release_request(&mut self.streams[key].input, now);
            (self.answer_times).push_back((now + WireSettings::default().round_trip, key));
        }
        while let Some((_, key)) = self.answer_times.pop_front_if(|(time, _)| *time <= now) {
            let stream = &mut self.streams[key];
            stream.server.write(&[IoSlice::new(answer)]).unwrap();
            if stream.wire.deliver_bytes(1, usize::MAX) {
                let byte_count = stream.input.count_arrivals(&*stream.socket, 0);
                ingress.record_stream_input(&mut stream.input, byte_count, now);
                ingress.schedule_stream(&stream.input, 0, now);
            }
        }
        while let Some((key, quantum)) = ingress.select_turn(now) {
            let Stream { input, socket, .. } = &mut self.streams[key];
            let limits = ingress.compute_limits(input, quantum, now);
            let turn = input
                .start_turn(&**socket, limits, usize::MAX, now)
                .unwrap();
            let mut buffer = vec![0; turn.read_bytes];
            input.read_bytes(&**socket, &mut buffer, false).unwrap();
            ingress.finish_turn(input, turn, now);
        }
    }

    fn is_request_held(&self, key: StreamKey) -> bool {
        self.streams[key].input.is_request_held()
    }
}

#[test]
fn requests_to_a_server_that_never_answers_delay_no_later_request() {
    let mut exit = Exit::new();
    let [later_key, keys @ ..] = [(); 101].map(|()| exit.add_stream());
    keys.iter().for_each(|&key| exit.send_request(key));
    (0..20).for_each(|_| exit.run_step(&[]));
    exit.send_request(later_key);
    (0..20).for_each(|_| exit.run_step(&[]));
    assert!(!exit.is_request_held(later_key) && exit.is_request_held(keys[0]));
    (0..660).for_each(|_| exit.run_step(&[]));
    assert!(!exit.is_request_held(keys[0]));
}

#[test]
fn small_answers_let_more_requests_pass() {
    let mut exit = Exit::new();
    let keys = [(); 1000].map(|()| exit.add_stream());
    for key in keys {
        exit.send_request(key);
        (0..4).for_each(|_| exit.run_step(&[0; 200]));
    }
    assert!(!keys.iter().any(|&key| exit.is_request_held(key)));
}

#[test]
fn a_window_that_closed_long_ago_waits_for_the_pacer() {
    let mut exit = Exit::new();
    let key = exit.add_stream();
    let (ingress, stream) = (&mut exit.ingress, &mut exit.streams[key]);
    let data = vec![0; stream.input.buffer.get_size()];
    stream.server.write(&[IoSlice::new(&data)]).unwrap();
    stream.wire.deliver_bytes(1, usize::MAX);
    let byte_count = stream.input.count_arrivals(&*stream.socket, 0);
    ingress.record_stream_input(&mut stream.input, byte_count, exit.now);

    ingress.add_link(0, exit.now);
    for _ in 0..500 {
        exit.now += 10 * STEP;
        ingress.update_rates(&exit.uplink, exit.now);
        ingress.record_link_input(0, 9000, exit.now);
    }
    ingress.schedule_stream(&stream.input, 0, exit.now);
    assert_eq!(ingress.select_turn(exit.now), None);
    assert!(ingress.select_turn(exit.now + 10 * STEP).is_some());
}
