//! Frames and messages survive encoding, however the bytes are segmented.

use finchway_protocol::{
    ProtocolError,
    extension::ExtensionList,
    frame::{CircuitId, CircuitPurpose, CreateRequest, Demand, Frame, MAX_FRAME_SIZE},
    handshake::{HandshakeMessage, MAX_HANDSHAKE_SIZE},
    identity::Identity,
    message::{
        ControlMessage, HopAddress, MAX_HOST_LENGTH, Message, OpenRequest, PayloadWriter,
        ResumePoint, StreamId, StreamMessage, StreamToken, Target,
    },
    onion::{MAX_HOP_COUNT, REPORT_SIZE, SealedReport, TAG_SIZE},
    reason::{ExtendFailure, RefusalReason, ResetReason},
};
use proptest::{
    collection::{btree_map, vec},
    prelude::*,
    sample::select,
};
use strum::VariantArray;

/// The payload of a small cell on the longest circuit.
const SMALLEST_PAYLOAD_SIZE: usize = 512 - MAX_HOP_COUNT * TAG_SIZE;

/// Backs the borrowed fields of generated frames and messages.
static BYTES: [u8; 4096] = {
    let mut bytes = [0; 4096];
    let mut index = 0;
    while index < bytes.len() {
        bytes[index] = (index * index / 7) as u8;
        index += 1;
    }
    bytes
};

fn generate_slice(length: impl Strategy<Value = usize>) -> impl Strategy<Value = &'static [u8]> {
    (0..2048usize, length).prop_map(|(start, length)| &BYTES[start..start + length])
}

fn generate_handshake(max_size: usize) -> impl Strategy<Value = HandshakeMessage> {
    vec(any::<u8>(), 0..=max_size).prop_map(|bytes| bytes.try_into().unwrap())
}

fn generate_frame() -> impl Strategy<Value = Frame<'static>> {
    any::<u32>()
        .prop_map(CircuitId)
        .prop_flat_map(|circuit_id| {
            let generate_report = || vec(any::<u8>(), 0..=REPORT_SIZE).prop_map(SealedReport);
            prop_oneof![
                any::<u32>().prop_map(|elapsed_micros| Frame::Heartbeat { elapsed_micros }),
                (
                    select(&[Demand::Low, Demand::NEW_BACKLOG, Demand::MAX][..]),
                    generate_slice(select(&[512, 2048][..]))
                )
                    .prop_map(move |(demand, cell)| Frame::Cell {
                        circuit_id,
                        demand,
                        cell
                    }),
                any::<u32>().prop_map(move |byte_count| Frame::Credit {
                    circuit_id,
                    byte_count
                }),
                any::<u32>().prop_map(move |byte_count| Frame::ReturnCredit {
                    circuit_id,
                    byte_count
                }),
                (
                    any::<u8>(),
                    any::<u8>().prop_map(CircuitPurpose::from),
                    generate_handshake(MAX_HANDSHAKE_SIZE)
                )
                    .prop_map(move |(position, purpose, handshake)| {
                        let request = CreateRequest {
                            position,
                            purpose,
                            handshake,
                        };
                        Frame::Create {
                            circuit_id,
                            request,
                        }
                    }),
                generate_handshake(MAX_HANDSHAKE_SIZE)
                    .prop_map(move |reply| Frame::Created { circuit_id, reply }),
                any::<u8>()
                    .prop_map(RefusalReason::from)
                    .prop_map(move |reason| Frame::Refused { circuit_id, reason }),
                btree_map(any::<u16>(), vec(any::<u8>(), 0..20), 0..8).prop_map(|list| {
                    Frame::Hello {
                        extensions: ExtensionList(list),
                    }
                }),
                generate_report().prop_map(move |report| Frame::Destroy { circuit_id, report }),
                generate_report().prop_map(move |report| Frame::Draining { circuit_id, report }),
            ]
        })
}

fn generate_control_message() -> impl Strategy<Value = ControlMessage> {
    prop_oneof![
        (
            any::<(std::net::IpAddr, u16, [u8; 32])>(),
            generate_handshake(128),
            any::<u8>().prop_map(CircuitPurpose::from)
        )
            .prop_map(|((ip, port, identity), handshake, purpose)| {
                ControlMessage::Extend {
                    address: HopAddress::Socket((ip, port).into()),
                    identity: Identity(identity),
                    purpose,
                    handshake,
                }
            }),
        generate_handshake(128).prop_map(ControlMessage::Extended),
        any::<u8>()
            .prop_map(RefusalReason::from)
            .prop_map(|reason| ControlMessage::ExtendFailed(ExtendFailure::Refused(reason))),
        any::<([u8; 32], [u8; 64])>().prop_map(|(identity, signature)| {
            let identity = Identity(identity);
            ControlMessage::Authenticate {
                identity,
                signature,
            }
        }),
    ]
}

prop_compose! {
    fn generate_resume_point()(received_offset: u64, credit_limit: u64) -> ResumePoint {
        ResumePoint { received_offset, credit_limit }
    }
}

prop_compose! {
    fn generate_open_request()(
        (token, epoch, send_offset, send_time_ms, port) in any::<([u8; 16], u32, u64, i64, u16)>(),
        resume_point in generate_resume_point(),
        host_length in proptest::option::of(prop_oneof![0..MAX_HOST_LENGTH, Just(MAX_HOST_LENGTH)]),
    ) -> OpenRequest {
        let target = host_length.map(|length| Target::new("a".repeat(length), port));
        OpenRequest { token: StreamToken(token), epoch, resume_point, send_offset, target, send_time_ms, round_trip_ms: port }
    }
}

fn generate_message() -> impl Strategy<Value = Message<'static>> {
    let stream_message = prop_oneof![
        generate_slice(0..400usize).prop_map(StreamMessage::Data),
        Just(StreamMessage::End),
        any::<(u64, Option<u64>)>().prop_map(|(offset, credit_limit)| StreamMessage::Acknowledge {
            offset,
            credit_limit
        }),
        any::<(u64, u32)>().prop_map(|(credit_limit, byte_count)| StreamMessage::ReturnCredit {
            credit_limit,
            byte_count
        }),
        any::<u64>().prop_map(StreamMessage::Seek),
        generate_open_request().prop_map(StreamMessage::Open),
        (generate_open_request(), any::<u32>())
            .prop_map(|(request, id)| StreamMessage::Reopen(request, StreamId(id))),
        generate_resume_point().prop_map(StreamMessage::Opened),
        select(ResetReason::VARIANTS).prop_map(StreamMessage::Reset),
    ];
    prop_oneof![
        1 => generate_control_message().prop_map(Message::Control),
        3 => (any::<u32>(), stream_message)
            .prop_map(|(id, message)| Message::Stream(StreamId(id), message)),
    ]
}

pub fn encode_frame(frame: &Frame<'_>) -> Vec<u8> {
    let mut bytes = vec![0; MAX_FRAME_SIZE];
    let length = frame.encode(&mut bytes);
    bytes.truncate(length);
    bytes
}

pub fn decode_payload(mut payload: &[u8]) -> Vec<Message<'_>> {
    std::iter::from_fn(|| Message::decode(&mut payload).unwrap()).collect()
}

proptest! {
    #![proptest_config(crate::create_config())]

    #[test]
    fn frames_decode_in_order_exactly_once_from_any_segmentation(
        frames in vec(generate_frame(), 1..20),
        segment_lengths in vec(prop_oneof![1..8usize, 1..3000usize], 1..20),
    ) {
        let bytes: Vec<u8> = frames.iter().flat_map(encode_frame).collect();
        let mut segment_lengths = segment_lengths.into_iter().cycle();
        let mut decoded_frames = Vec::new();
        let (mut start, mut end) = (0, 0);
        while end < bytes.len() {
            end = bytes.len().min(end + segment_lengths.next().unwrap());
            let mut input = &bytes[start..end];
            decoded_frames.extend(std::iter::from_fn(|| Frame::decode(&mut input).unwrap()));
            start = end - input.len();
        }
        prop_assert_eq!(start, bytes.len());
        prop_assert_eq!(decoded_frames, frames);
    }

    #[test]
    fn cell_header_and_contents_are_the_frame(frame in generate_frame()) {
        if let Frame::Cell { circuit_id, demand, cell } = frame {
            let mut output = [0; MAX_FRAME_SIZE];
            let range = Frame::encode_cell_header(circuit_id, demand, cell.len(), &mut output);
            output[range.clone()].copy_from_slice(cell);
            prop_assert_eq!(&output[..range.end], encode_frame(&frame));
        }
    }

    /// Otherwise a peer could make a link buffer input without limit.
    #[test]
    fn a_full_buffer_is_never_an_incomplete_frame(header in vec(any::<u8>(), 0..12), kind in 0..20u8, filler: u8) {
        let mut bytes = [&[kind][..], &header].concat();
        bytes.resize(MAX_FRAME_SIZE, filler);
        prop_assert_ne!(Frame::decode(&mut &bytes[..]), Ok(None));
    }

    #[test]
    fn a_payload_holds_exactly_the_messages_that_were_appended(
        messages in vec(generate_message(), 1..20),
    ) {
        let mut payload = [0; SMALLEST_PAYLOAD_SIZE];
        let mut writer = PayloadWriter::new(&mut payload);
        let mut appended_messages = messages.clone();
        appended_messages.retain(|message| writer.append_message(message));
        prop_assert_eq!(appended_messages.first(), messages.first(), "any message fits an empty payload");
        prop_assert_eq!(decode_payload(&payload), appended_messages);
    }

    #[test]
    fn the_data_capacity_fits_and_wastes_at_most_one_byte(id: u32, payload_size in 16..2048usize) {
        let mut payload = vec![0; payload_size];
        let mut writer = PayloadWriter::new(&mut payload);
        let data = StreamMessage::Data(&BYTES[..writer.get_data_capacity(StreamId(id))]);
        prop_assert!(writer.append_message(&Message::Stream(StreamId(id), data)));
        prop_assert!(writer.get_length() + 1 >= payload_size);
    }

    #[test]
    fn a_truncated_message_is_an_error(message in generate_message(), cut: prop::sample::Index) {
        let mut payload = [0; SMALLEST_PAYLOAD_SIZE];
        let mut writer = PayloadWriter::new(&mut payload);
        prop_assert!(writer.append_message(&message));
        let length = 1 + cut.index(writer.get_length() - 1);
        prop_assert_eq!(Message::decode(&mut &payload[..length]), Err(ProtocolError::MalformedMessage));
    }
}

#[test]
fn only_a_complete_cell_with_the_same_header_is_similar() {
    let create_cell = |circuit_id, demand, cell| Frame::Cell {
        circuit_id: CircuitId(circuit_id),
        demand,
        cell,
    };
    let first_frame = create_cell(1, Demand::NEW_BACKLOG, &[1; 512]);
    for (next_frame, missing_bytes, expected_cell) in [
        (
            create_cell(1, Demand::NEW_BACKLOG, &[2; 512]),
            0,
            Some(&[2; 512][..]),
        ),
        (create_cell(1, Demand::NEW_BACKLOG, &[2; 512]), 1, None),
        (create_cell(3, Demand::NEW_BACKLOG, &[2; 512]), 0, None),
        (create_cell(1, Demand::Low, &[2; 512]), 0, None),
        (create_cell(1, Demand::NEW_BACKLOG, &[2; 2048]), 0, None),
        (Frame::Heartbeat { elapsed_micros: 1 }, 0, None),
    ] {
        let mut buffer = [0; MAX_FRAME_SIZE];
        let length = next_frame.encode(&mut buffer) - missing_bytes;
        let mut input = &buffer[..length];
        assert_eq!(first_frame.decode_similar_cell(&mut input), expected_cell);
        assert_eq!(input.len(), expected_cell.map_or(length, |_| 0));
    }
}

#[test]
fn the_largest_extend_fits_a_large_cell_of_the_longest_circuit() {
    let message = Message::Control(ControlMessage::Extend {
        address: HopAddress::Name {
            host: "a".repeat(MAX_HOST_LENGTH),
            port: u16::MAX,
        },
        identity: Identity([1; 32]),
        purpose: CircuitPurpose::Normal,
        handshake: vec![1; MAX_HANDSHAKE_SIZE].try_into().unwrap(),
    });
    let mut payload = [0; 2048 - MAX_HOP_COUNT * TAG_SIZE];
    assert!(PayloadWriter::new(&mut payload).append_message(&message));
    assert!(HandshakeMessage::try_from(vec![1; MAX_HANDSHAKE_SIZE + 1]).is_err());
}
