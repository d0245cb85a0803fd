//! A stream delivers every byte in order and exactly once, however often its circuit is lost.

use std::{
    collections::VecDeque,
    mem,
    time::{Duration, Instant},
};

use finchway_protocol::{
    message::{Message, PayloadWriter, ResumePoint, StreamId, StreamMessage},
    stream::{MIN_WINDOW, StreamReceiver, StreamSender, UPLOAD_WINDOW, WindowMemory},
};
use proptest::{collection::vec, prelude::*, sample::select};

use crate::codec::decode_payload;

const STREAM_ID: StreamId = StreamId(1);
/// Small, so that short operation sequences exhaust it.
const WINDOW: u32 = 4096;

#[derive(Clone, Debug)]
enum Operation {
    Push(usize),
    PushEnd,
    Send {
        payload_size: usize,
        cell_count: usize,
    },
    Receive {
        cell_count: usize,
    },
    /// Writes bytes to the local socket.
    Deliver(usize),
    /// The local socket's peer acknowledges bytes.
    Confirm(u64),
    SendAcknowledgement,
    ReceiveAcknowledgement,
    Idle,
    /// The receiver is short of memory, or has enough again.
    Reclaim,
    GrantBaseWindow,
    /// Loses all cells in flight and attaches the stream to a new circuit.
    Resume,
    /// Like `Resume`, but the old circuit's data may still arrive.
    MoveReceiver,
    ReceiveOldData,
    /// The sender continues from this many bytes before the received offset, without a resume point.
    MoveSender(u64),
}

/// One direction of a stream, with the payloads that are in flight either way.
struct Model {
    now: Instant,
    memory: WindowMemory,
    sender: StreamSender,
    receiver: StreamReceiver,
    data_payloads: VecDeque<Vec<u8>>,
    acknowledgement_payloads: VecDeque<Vec<u8>>,
    /// The offset of the first of `data_payloads`.
    input_offset: u64,
    old_circuit: (u64, VecDeque<Vec<u8>>),
    pushed_byte_count: usize,
    is_end_pushed: bool,
    delivered_byte_count: usize,
    delivered_end_count: usize,
    unconfirmed_byte_count: u64,
}

/// Returns stream bytes that differ for every wrong offset.
fn generate_bytes(offset: usize, length: usize) -> Vec<u8> {
    let hash_offset =
        |offset: usize| ((offset as u64).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8;
    (offset..offset + length).map(hash_offset).collect()
}

impl Model {
    fn new(spare_memory: usize) -> Self {
        Self::with_base_window(WINDOW, spare_memory)
    }

    fn with_base_window(base_window: u32, spare_bytes: usize) -> Self {
        let now = Instant::now();
        Self {
            now,
            memory: WindowMemory {
                max_base_bytes: base_window as usize,
                spare_bytes,
            },
            sender: StreamSender::new(base_window, now),
            receiver: StreamReceiver::new(base_window, now),
            data_payloads: VecDeque::new(),
            acknowledgement_payloads: VecDeque::new(),
            input_offset: 0,
            old_circuit: Default::default(),
            pushed_byte_count: 0,
            is_end_pushed: false,
            delivered_byte_count: 0,
            delivered_end_count: 0,
            unconfirmed_byte_count: 0,
        }
    }

    fn apply_operation(&mut self, operation: &Operation) {
        match *operation {
            Operation::Push(_) if self.is_end_pushed => {}
            Operation::Push(length) => {
                self.sender
                    .push_data(&generate_bytes(self.pushed_byte_count, length));
                self.pushed_byte_count += length;
            }
            Operation::PushEnd => {
                self.sender.push_end();
                self.is_end_pushed = true;
            }
            Operation::Send {
                payload_size,
                cell_count,
            } => {
                (0..cell_count).for_each(|_| self.send_payload(payload_size));
            }
            Operation::Receive { cell_count } => {
                for _ in 0..cell_count {
                    let payload = self.data_payloads.pop_front();
                    self.handle_payload(payload);
                }
            }
            Operation::Deliver(max_bytes) => self.deliver_bytes(max_bytes),
            Operation::Confirm(count) => {
                self.unconfirmed_byte_count = self.unconfirmed_byte_count.saturating_sub(count);
                self.release_bytes();
            }
            Operation::SendAcknowledgement => {
                let mut payload = vec![0; 32];
                let writer = &mut PayloadWriter::new(&mut payload);
                self.receiver
                    .write_acknowledgement(STREAM_ID, self.unconfirmed_byte_count, writer);
                self.acknowledgement_payloads.push_back(payload);
            }
            Operation::ReceiveAcknowledgement => {
                let payload = self.acknowledgement_payloads.pop_front();
                self.handle_payload(payload);
            }
            Operation::Idle => {
                self.now += Duration::from_secs(3);
                self.sender.release_idle_resources(self.now);
                self.receiver.release_idle_resources();
            }
            Operation::Reclaim => {
                self.now += Duration::from_secs(10);
                if self.receiver.poll_reclaim(self.now) {
                    let mut payload = vec![0; 32];
                    let reclaim = Message::Stream(STREAM_ID, StreamMessage::Reclaim);
                    assert!(PayloadWriter::new(&mut payload).append_message(&reclaim));
                    self.acknowledgement_payloads.push_back(payload);
                }
            }
            Operation::GrantBaseWindow => self.receiver.grant_base_window(usize::MAX, self.now),
            Operation::Resume => {
                self.data_payloads.clear();
                self.acknowledgement_payloads.clear();
                self.input_offset = self.receiver.get_received_offset();
                self.sender
                    .rewind_to(self.receiver.take_resume_point())
                    .unwrap();
            }
            Operation::MoveReceiver => {
                self.old_circuit = (self.input_offset, mem::take(&mut self.data_payloads));
                self.apply_operation(&Operation::Resume);
            }
            Operation::ReceiveOldData => {
                let (offset, payloads) = &mut self.old_circuit;
                for message in decode_payload(&payloads.pop_front().unwrap_or_default()) {
                    if let Message::Stream(_, message) = message {
                        self.receiver.handle_message(offset, &message).unwrap();
                    }
                }
            }
            Operation::MoveSender(overlap) => {
                let known_offset = self.receiver.get_received_offset().saturating_sub(overlap);
                self.input_offset = self.sender.start_move(known_offset);
                let confirmation = StreamMessage::Opened(self.receiver.take_resume_point());
                let mut payload = vec![0; 32];
                assert!(
                    PayloadWriter::new(&mut payload)
                        .append_message(&Message::Stream(STREAM_ID, confirmation))
                );
                self.data_payloads.clear();
                self.acknowledgement_payloads = [payload].into();
            }
        }
        self.check_invariants();
    }

    fn send_payload(&mut self, payload_size: usize) {
        let mut payload = vec![0; payload_size];
        let mut writer = PayloadWriter::new(&mut payload);
        let has_messages = self.sender.has_messages();
        self.sender.write_messages(STREAM_ID, &mut writer, self.now);
        assert_eq!(writer.get_length() > 0, has_messages);
        self.data_payloads.extend(has_messages.then_some(payload));
    }

    fn handle_payload(&mut self, payload: Option<Vec<u8>>) {
        for message in decode_payload(&payload.unwrap_or_default()) {
            let Message::Stream(STREAM_ID, message) = message else {
                panic!("unexpected {message:?}");
            };
            let result = match message {
                StreamMessage::ReturnCredit {
                    credit_limit,
                    byte_count,
                } => self
                    .receiver
                    .handle_returned_credit(credit_limit, byte_count),
                StreamMessage::Acknowledge {
                    offset,
                    credit_limit,
                } => self.sender.handle_acknowledgement(offset, credit_limit),
                StreamMessage::Opened(resume_point) => self.sender.confirm_move(resume_point),
                StreamMessage::Reclaim => {
                    self.sender.handle_reclaim();
                    Ok(())
                }
                _ => self
                    .receiver
                    .handle_message(&mut self.input_offset, &message)
                    .map(drop),
            };
            result.expect("a correct peer causes no protocol error");
        }
    }

    fn deliver_bytes(&mut self, max_bytes: usize) {
        let (front, back) = self.receiver.peek_data();
        let bytes: Vec<u8> = front.iter().chain(back).take(max_bytes).copied().collect();
        assert_eq!(
            bytes,
            generate_bytes(self.delivered_byte_count, bytes.len())
        );
        self.receiver.record_delivered(bytes.len());
        self.delivered_byte_count += bytes.len();
        self.unconfirmed_byte_count += bytes.len() as u64;
        self.release_bytes();
        if self.receiver.take_end() {
            assert!(self.is_end_pushed);
            assert_eq!(self.delivered_byte_count, self.pushed_byte_count);
            self.delivered_end_count += 1;
            self.unconfirmed_byte_count += 1;
        }
    }

    fn release_bytes(&mut self) {
        let socket_bytes = self.unconfirmed_byte_count as usize;
        self.receiver
            .release_delivered_bytes(socket_bytes, 0, self.memory, self.now);
    }

    fn check_invariants(&self) {
        let delivered_offset = (self.delivered_byte_count + self.delivered_end_count) as u64;
        let acknowledged_offset = self.sender.get_acknowledged_offset();
        assert!(acknowledged_offset <= delivered_offset - self.unconfirmed_byte_count);
        let unacknowledged_bytes = self
            .pushed_byte_count
            .saturating_sub(acknowledged_offset as usize);
        assert_eq!(self.sender.get_buffered_bytes(), unacknowledged_bytes);
        if self.memory.spare_bytes == 0 && !self.receiver.is_ended() {
            let held_bytes =
                self.receiver.get_undelivered_bytes() + self.unconfirmed_byte_count as usize;
            assert!(held_bytes + self.receiver.get_open_credit() <= self.memory.max_base_bytes);
        }
    }

    /// Ends the stream and runs it without faults until the sender has its last acknowledgement.
    fn finish_stream(&mut self) {
        let round_trip = [
            Operation::PushEnd,
            Operation::Send {
                payload_size: 2000,
                cell_count: 8,
            },
            Operation::Receive { cell_count: 8 },
            Operation::Deliver(usize::MAX),
            Operation::Confirm(u64::MAX),
            Operation::SendAcknowledgement,
            Operation::ReceiveAcknowledgement,
            Operation::ReceiveAcknowledgement,
        ];
        for operation in round_trip.iter().cycle().take(10_000) {
            self.apply_operation(operation);
            if self.sender.is_finished() {
                return;
            }
        }
        panic!(
            "the stream is deadlocked at offset {}",
            self.delivered_byte_count
        );
    }
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        20 => prop_oneof![1..10usize, 1..6000usize].prop_map(Operation::Push),
        1 => Just(Operation::PushEnd),
        30 => (select(&[24, 448, 2000][..]), 1..6usize)
            .prop_map(|(payload_size, cell_count)| Operation::Send { payload_size, cell_count }),
        30 => (1..6usize).prop_map(|cell_count| Operation::Receive { cell_count }),
        30 => (0..8000usize).prop_map(Operation::Deliver),
        20 => (0..8000u64).prop_map(Operation::Confirm),
        20 => Just(Operation::SendAcknowledgement),
        25 => Just(Operation::ReceiveAcknowledgement),
        8 => Just(Operation::Idle),
        8 => Just(Operation::Reclaim),
        8 => Just(Operation::GrantBaseWindow),
        8 => Just(Operation::Resume),
        8 => Just(Operation::MoveReceiver),
        15 => Just(Operation::ReceiveOldData),
        8 => (0..6000u64).prop_map(Operation::MoveSender),
    ]
}

proptest! {
    #![proptest_config(crate::create_config())]

    #[test]
    fn bytes_and_the_end_arrive_in_order_exactly_once(
        spare_memory in select(&[0, 1 << 20][..]),
        base_window in select(&[WINDOW, 2 * MIN_WINDOW][..]),
        operations in vec(generate_operation(), 0..400),
    ) {
        let mut model = Model::with_base_window(base_window, spare_memory);
        operations.iter().for_each(|operation| model.apply_operation(operation));
        model.finish_stream();
        prop_assert_eq!(model.delivered_byte_count, model.pushed_byte_count);
        prop_assert_eq!(model.delivered_end_count, 1);

        model.apply_operation(&Operation::Idle);
        prop_assert_eq!(model.sender.get_buffered_bytes(), 0);
        prop_assert_eq!(model.sender.get_allocated_bytes() + model.receiver.get_allocated_bytes(), 0);
        let mut end_offset = model.pushed_byte_count as u64;
        let mut handle_message = |message| model.receiver.handle_message(&mut end_offset, &message);
        prop_assert!(handle_message(StreamMessage::Data(b"late")).is_err());
        prop_assert_eq!(handle_message(StreamMessage::End), Ok(0), "a repeated end is discarded");
        prop_assert!(handle_message(StreamMessage::End).is_err());
    }

    #[test]
    fn offsets_outside_the_unacknowledged_range_are_rejected(
        operations in vec(generate_operation(), 0..100),
        distance in prop_oneof![Just(1), 1..u64::MAX / 2],
    ) {
        let mut model = Model::new(0);
        operations.iter().for_each(|operation| model.apply_operation(operation));
        let sender = &mut model.sender;
        let below = sender.get_acknowledged_offset().checked_sub(distance);
        for received_offset in below.into_iter().chain([sender.get_sent_offset() + distance]) {
            let resume_point = ResumePoint { received_offset, credit_limit: 0 };
            prop_assert!(sender.handle_acknowledgement(received_offset, None).is_err());
            prop_assert!(sender.rewind_to(resume_point).is_err());
        }
        let offset = model.receiver.get_received_offset();
        for (mut offset, data) in [(offset, &[0; WINDOW as usize + 1][..]), (offset + distance, b"gap")] {
            prop_assert!(model.receiver.handle_message(&mut offset, &StreamMessage::Data(data)).is_err());
        }
    }
}

#[test]
fn acknowledgement_does_not_regress_when_the_socket_fails_after_a_resume() {
    use Operation::*;

    let mut model = Model::new(0);
    let byte_count = WINDOW as usize;
    let transfer = [
        Push(byte_count),
        Send {
            payload_size: 2000,
            cell_count: 3,
        },
        Receive { cell_count: 3 },
        Deliver(byte_count),
    ];
    let acknowledgement = [SendAcknowledgement, ReceiveAcknowledgement];
    for operation in [
        &transfer[..],
        &[Confirm(WINDOW.into())],
        &acknowledgement,
        &[Resume],
        &transfer,
    ]
    .concat()
    {
        model.apply_operation(&operation);
    }
    let mut payload = vec![0; 32];
    model.receiver.write_acknowledgement(
        STREAM_ID,
        u64::MAX,
        &mut PayloadWriter::new(&mut payload),
    );
    model.acknowledgement_payloads.push_back(payload);
    model.apply_operation(&ReceiveAcknowledgement);
    assert_eq!(model.sender.get_acknowledged_offset(), u64::from(WINDOW));
}

#[test]
fn paced_credit_lasts_for_forty_seconds() {
    let mut now = Instant::now();
    let mut sender = StreamSender::new(UPLOAD_WINDOW, now);
    sender
        .handle_acknowledgement(0, Some(UPLOAD_WINDOW.into()))
        .unwrap();
    sender.push_data(&vec![0; 2 * UPLOAD_WINDOW as usize]);
    for second in 0..40 {
        let previous_offset = sender.get_next_offset();
        for _ in 0..5 {
            now += Duration::from_millis(200);
            sender.pace_credit(true, now);
            while sender.has_messages() {
                sender.write_messages(STREAM_ID, &mut PayloadWriter::new(&mut [0; 464]), now);
            }
        }
        assert!(
            sender.get_next_offset() > previous_offset,
            "no progress in second {second}"
        );
    }
}

#[test]
fn sender_progresses_each_second_while_its_grant_is_delayed() {
    const TICK: Duration = Duration::from_millis(200);

    let mut now = Instant::now();
    let mut sender = StreamSender::new(UPLOAD_WINDOW, now);
    sender.push_data(&vec![0; 4 * UPLOAD_WINDOW as usize]);
    let mut run_tick = |sender: &mut StreamSender, is_grant_delayed| {
        now += TICK;
        sender.pace_credit(is_grant_delayed, now);
        while sender.has_messages() {
            sender.write_messages(STREAM_ID, &mut PayloadWriter::new(&mut [0; 464]), now);
        }
        sender.get_next_offset()
    };
    for credit_limit in [1, 2].map(|count| count * u64::from(UPLOAD_WINDOW)) {
        let offset = sender.get_next_offset();
        sender
            .handle_acknowledgement(offset, Some(credit_limit))
            .unwrap();
        let offsets = Vec::from_iter((0..50).map(|_| run_tick(&mut sender, true)));
        let has_progressed = |offsets: &[u64]| offsets[0] < offsets[3];
        assert!(offsets.windows(4).all(has_progressed), "{offsets:?}");
    }
    assert_eq!(run_tick(&mut sender, false), 2 * u64::from(UPLOAD_WINDOW));
}
