//! Pins version 4 of the wire format. Vectors may be added, but never changed.
//!
//! The expected bytes follow from `docs/protocol.md`, and the ciphertexts were computed with
//! OpenSSL's AES-GCM and X25519; none is output of this crate.

use std::fmt::Debug;

use finchway_protocol::{
    cell::CellSize,
    extension::{Extension, ExtensionScope, ExtensionSet},
    frame::{CircuitId, CircuitPurpose, CreateRequest, Demand, Frame},
    handshake::{OnionKey, answer_handshake},
    identity::Identity,
    message::{
        ControlMessage, HopAddress, Message, MoveRequest, OpenRequest, PayloadWriter, ResumePoint,
        StreamId, StreamMessage, StreamToken, Target,
    },
    onion::{CircuitToken, ReportKind, SealedReport},
    reason::{ExtendFailure, RefusalReason, ResetReason, TeardownReason},
};
use strum::VariantArray;

use crate::{
    codec::{decode_payload, encode_frame},
    onion::{Circuit, Direction},
};

/// Parses groups of hexadecimal digits, where `ab*3` stands for `ababab`.
fn parse_vector(text: &str) -> Vec<u8> {
    let parse_group = |group: &str| {
        let (digits, count) = group.split_once('*').unwrap_or((group, "1"));
        hex::decode(digits).unwrap().repeat(count.parse().unwrap())
    };
    text.split(' ').flat_map(parse_group).collect()
}

fn check_message(message: Message<'_>, vector: &str) {
    let expected = parse_vector(vector);
    let mut payload = vec![0; expected.len()];
    assert!(
        PayloadWriter::new(&mut payload).append_message(&message),
        "{vector}"
    );
    assert_eq!(payload, expected, "{vector}");
    assert_eq!(decode_payload(&expected), [message]);
}

#[test]
fn frames_match_their_vectors() {
    let (circuit_id, byte_count) = (CircuitId(300), 16_384);
    let request = CreateRequest {
        position: 2,
        purpose: CircuitPurpose::Resume,
        handshake: vec![0xab; 52].try_into().unwrap(),
    };
    for (frame, vector) in [
        (
            Frame::Heartbeat {
                elapsed_micros: 1250,
            },
            "00e209",
        ),
        (Frame::AckRequest, "09"),
        (
            Frame::Hello {
                extensions: ExtensionSet::from_iter([Extension::Surplus])
                    .to_list(ExtensionScope::Link),
            },
            "0f 01 01 00",
        ),
        (Frame::Stall { circuit_id }, "0b ac02"),
        (Frame::Activate { circuit_id }, "0d ac02"),
        (Frame::Demote { circuit_id }, "10 ac02"),
        (Frame::Deactivate { circuit_id }, "11 ac02"),
        (Frame::Excess { circuit_id }, "12 ac02"),
        (Frame::Readmit { circuit_id }, "18 ac02"),
        (
            Frame::MiddleSilent {
                circuit_id,
                is_silent: true,
            },
            "1a ac02 01",
        ),
        (
            Frame::Deadline {
                circuit_id,
                delay_units: 200,
            },
            "1b ac02 c8",
        ),
        (Frame::DeliveryRequest, "1c"),
        (
            Frame::Delivered {
                elapsed_micros: 300,
            },
            "1d ac02",
        ),
        (
            Frame::TimeoutWarning {
                circuit_id,
                is_active: true,
            },
            "0e ac02 01",
        ),
        (
            Frame::Surplus {
                circuit_id,
                byte_count: 5,
            },
            "0c ac02 05",
        ),
        (
            Frame::Rate {
                bytes_per_second: 1_250_000,
                burst_bytes: 2048,
            },
            "0ad0a54c8010",
        ),
        (
            Frame::Cell {
                circuit_id,
                demand: Demand::NEW_BACKLOG,
                cell: &[0xab; 512],
            },
            "01 ac02 01 8004 ab*512",
        ),
        (
            Frame::Credit {
                circuit_id,
                byte_count,
            },
            "02 ac02 808001",
        ),
        (
            Frame::ReturnCredit {
                circuit_id,
                byte_count,
            },
            "03 ac02 808001",
        ),
        (
            Frame::Create {
                circuit_id,
                request,
            },
            "04 ac02 02 01 34 ab*52",
        ),
        (
            Frame::Created {
                circuit_id,
                reply: vec![0xab; 48].try_into().unwrap(),
            },
            "05 ac02 30 ab*48",
        ),
        (
            Frame::Refused {
                circuit_id,
                reason: RefusalReason::Memory,
            },
            "06 ac02 06",
        ),
        (
            Frame::Destroy {
                circuit_id,
                report: SealedReport::default(),
            },
            "07 ac02 00",
        ),
        (
            Frame::Draining {
                circuit_id,
                report: SealedReport(vec![0xab; 17]),
            },
            "08 ac02 11 ab*17",
        ),
    ] {
        let expected = parse_vector(vector);
        assert_eq!(encode_frame(&frame), expected, "{vector}");
        assert_eq!(Frame::decode(&mut &expected[..]), Ok(Some(frame)));
    }
}

#[test]
fn control_messages_match_their_vectors() {
    let identity = Identity([0xcd; 32]);
    let create_extend = |address: &str| ControlMessage::Extend {
        address: HopAddress::Socket(address.parse().unwrap()),
        identity,
        purpose: CircuitPurpose::Resume,
        handshake: vec![0xab; 52].try_into().unwrap(),
    };
    let refusal = ExtendFailure::Refused(RefusalReason::Bandwidth);
    for (message, vector) in [
        (
            create_extend("192.0.2.1:9001"),
            "01 00 00 00 c0000201 a946 cd*32 01 34 ab*52",
        ),
        (
            create_extend("[2001:db8::1]:443"),
            "01 00 00 01 20010db8 00*11 01 bb03 cd*32 01 34 ab*52",
        ),
        (
            ControlMessage::Extended(vec![0xab; 48].try_into().unwrap()),
            "01 01 30 ab*48",
        ),
        (ControlMessage::ExtendFailed(refusal), "01 02 00 02"),
        (
            ControlMessage::ExtendFailed(ExtendFailure::Unreachable),
            "01 02 03 00",
        ),
        (
            ControlMessage::ExtendFailed(ExtendFailure::Stopped {
                elapsed_millis: 300,
            }),
            "01 02 07 ac02",
        ),
        (
            ControlMessage::ExtendFailed(ExtendFailure::ExitFull(RefusalReason::Unknown(201))),
            "01 02 06 c901",
        ),
        (
            ControlMessage::Extend {
                address: HopAddress::Name {
                    host: "a.b".into(),
                    port: 443,
                },
                identity,
                purpose: CircuitPurpose::Unknown(200),
                handshake: vec![0xab; 1400].try_into().unwrap(),
            },
            "01 00 01 03 612e62 bb03 cd*32 c8 f80a ab*1400",
        ),
        (
            ControlMessage::Authenticate {
                identity,
                signature: [0xab; _],
            },
            "01 03 cd*32 ab*64",
        ),
    ] {
        check_message(Message::Control(message), vector);
    }
}

#[test]
fn stream_messages_match_their_vectors() {
    let (offset, credit_limit) = (1 << 35, 65_536);
    let resume_point = ResumePoint {
        received_offset: offset,
        credit_limit,
    };
    let request = OpenRequest {
        token: StreamToken([0xcd; 16]),
        epoch: 3,
        resume_point,
        target: Some(Target::new("a.b", 443)),
        send_offset: 5,
        send_time_ms: -5,
        round_trip_ms: 80,
    };
    for (message, vector) in [
        (StreamMessage::Data(b"abc"), "02 07 00 03 616263"),
        (StreamMessage::End, "02 07 01"),
        (
            StreamMessage::Acknowledge {
                offset,
                credit_limit: Some(credit_limit),
            },
            "02 07 02 80*5 01 01 808004",
        ),
        (
            StreamMessage::ReturnCredit {
                credit_limit,
                byte_count: 9,
            },
            "02 07 03 808004 09",
        ),
        (StreamMessage::Seek(offset), "02 07 07 80*5 01"),
        (
            StreamMessage::Open(request.clone()),
            "02 07 04 cd*16 03 80*5 01 808004 05 01 03 612e62 bb03 00 09 50",
        ),
        (
            StreamMessage::Reopen(request, StreamId(6)),
            "02 07 08 cd*16 03 80*5 01 808004 05 01 03 612e62 bb03 00 09 50 06",
        ),
        (
            StreamMessage::Opened(resume_point),
            "02 07 05 80*5 01 808004",
        ),
        (StreamMessage::Reset(ResetReason::Completed), "02 07 06 04"),
        (StreamMessage::StopSending, "02 07 09"),
        (StreamMessage::Reclaim, "02 07 0a"),
        (
            StreamMessage::Connected(resume_point, [192, 0, 2, 1].into()),
            "02 07 0b 80*5 01 808004 00 c0000201",
        ),
    ] {
        check_message(Message::Stream(StreamId(7), message), vector);
    }
}

#[test]
fn failover_messages_match_their_vectors() {
    let circuit = CircuitToken([0xcd; 16]);
    check_message(Message::Probe, "03");
    check_message(
        Message::Receipt {
            probe_count: 7,
            delay_micros: 300,
        },
        "04 07 ac02",
    );
    check_message(Message::Protect(circuit), "05 cd*16");
    check_message(
        Message::MoveRequest(MoveRequest {
            circuit,
            is_stalled: true,
            received_bytes: 300,
            send_time_ms: 5,
        }),
        "06 cd*16 01 ac02 0a",
    );
}

#[test]
fn reasons_and_purposes_keep_their_codes() {
    fn join_codes<T: VariantArray + Copy + Debug>(get_code: impl Fn(T) -> u8) -> String {
        let mut values = T::VARIANTS.to_vec();
        values.sort_by_key(|value| get_code(*value));
        let entries = values
            .iter()
            .map(|value| format!("{}:{value:?}", get_code(*value)));
        entries.collect::<Vec<_>>().join(" ")
    }
    assert_eq!(
        join_codes::<CircuitPurpose>(u8::from),
        "0:Normal 1:Resume 2:Standby 3:Detour 4:Service 5:Listener 6:Excess"
    );
    assert_eq!(
        join_codes::<RefusalReason>(u8::from),
        "0:MaxCircuits 1:HandshakeBacklog 2:Bandwidth 3:EventLoopLag 4:InteractiveLoad \
         5:ConnectionRate 6:Memory 7:InteractiveBurst 8:Descriptors 9:UplinkTest 10:PeerShare \
         11:CircuitRate 12:Quota 14:ShuttingDown 16:Role 18:Handshake 20:Streams 22:Unsupported"
    );
    assert_eq!(
        join_codes(|reason: TeardownReason| reason as u8),
        "0:Finished 1:Neighbor 2:LinkClosed 3:LinkTimeout 4:ProtocolViolation 5:MemoryLimit \
         6:ActivationRefused 7:ProbeTimeout 8:Stopped 255:Unknown"
    );
    assert_eq!(
        join_codes(|reason: ResetReason| reason as u8),
        "0:ConnectionReset 1:UnknownToken 2:ResumeTimeout 3:MemoryLimit 4:Completed \
         5:ClientMemoryLimit 6:Quota \
         64:HostUnreachable 65:ConnectionRefused 66:ConnectTimeout 67:HostNotFound 68:Busy \
         128:NotPermitted 129:Overloaded 130:ResolverFailed 131:EgressFailed 132:EgressTimeout \
         133:EgressRefused 134:Ipv6Unavailable 135:Ipv6NotPermitted"
    );
}

#[test]
fn unassigned_reasons_are_read_by_their_class() {
    let create_reset = |reason| Message::Stream(StreamId(7), StreamMessage::Reset(reason));
    let failure = ControlMessage::ExtendFailed(ExtendFailure::Unreachable);
    for (vector, expected) in [
        ("02 07 06 3f", create_reset(ResetReason::ConnectionReset)),
        ("02 07 06 7f", create_reset(ResetReason::HostUnreachable)),
        ("02 07 06 ff", create_reset(ResetReason::NotPermitted)),
        ("01 02 63 ac02", Message::Control(failure)),
    ] {
        assert_eq!(decode_payload(&parse_vector(vector)), [expected]);
    }
    let is_momentary = |code| RefusalReason::from(code).is_momentary();
    assert_eq!([200, 201].map(is_momentary), [false, true]);
}

/// The client's ephemeral key is `02*32`, and it offers the extensions 2 and 999.
#[test]
fn a_hop_accepts_the_request_of_its_vector() {
    let request = parse_vector(
        "00 a4e09292 ce8d3ad1ccb633ec7b70c17814a5c76ecd029685050d344745ba05870e587d59 \
         97cbbb3c018a2a4b409848dad0a161a8740d9715dcc399",
    );
    let (identity, key) = (Identity([7; 32]), OnionKey::from_bytes(&[1; 32]));
    let request = request.try_into().unwrap();
    let (keys, reply) =
        answer_handshake(&identity, [&key], 2, ExtensionSet::all(), &request).unwrap();
    assert_eq!(
        Vec::from_iter(keys.extensions.iter()),
        [Extension::MoveRequest]
    );
    assert_eq!(reply.len(), 32 + 3 + 16);
}

/// The guard's tag depends on every other byte of the cell.
#[test]
fn the_first_two_cells_have_the_expected_guard_tags() {
    let mut circuit = Circuit::new(3);
    for (direction, sealing_node_count, expected_tag) in [
        (Direction::Forward, 1, "203b502d75db750773a12d46517e0acc"),
        (Direction::Forward, 1, "9ffc43cfe71a3bdd460bae1751c26b58"),
        (Direction::Backward, 3, "66173cc4d567e522aecc24dc3495de49"),
        (Direction::Backward, 3, "d4851e8b8ffed0f900308ba2eb18f559"),
    ] {
        let mut cell = circuit.create_cell(CellSize::Small, 7);
        for step_index in 0..sealing_node_count {
            circuit
                .process_cell(direction, step_index, &mut cell)
                .unwrap();
        }
        assert_eq!(hex::encode(&cell[496..]), expected_tag);
    }
}

#[test]
fn a_report_of_the_middle_matches_its_vector() {
    let report =
        Circuit::new(3).send_report(ReportKind::Teardown, TeardownReason::LinkTimeout, 1, 0);
    assert_eq!(
        hex::encode(report.0),
        "879ebff94254cf0bff5de7c85589e1c1a5f5a62183630ccc393d5b91837c72d59d\
         1cc02fc79e9ae8010a4281b791b7b83743a614762090d06127494a58470a04b820\
         8f3dc177a9f1fa0412b723ac08664184882a95547c8e7d8233b2a6146d1187"
    );
}
