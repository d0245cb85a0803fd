//! Pins version 3 of the wire format. A change here needs a new protocol version.
//!
//! The expected bytes follow from `docs/protocol.md`, and the ciphertexts were computed with
//! OpenSSL's AES-GCM; none is output of this crate.

use finchway_protocol::{
    cell::CellSize,
    frame::{CircuitId, CircuitPurpose, CreateRequest, Demand, Frame},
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
        (Frame::Stall { circuit_id }, "0b ac02"),
        (Frame::Activate { circuit_id }, "0d ac02"),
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
            "06 ac02 03",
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
        (ControlMessage::ExtendFailed(refusal), "01 02 00 01"),
        (
            ControlMessage::ExtendFailed(ExtendFailure::Unreachable),
            "01 02 03",
        ),
        (
            ControlMessage::Authenticate {
                identity,
                signature: [0xab; _],
            },
            "01 03 cd*32 40 ab*64",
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
        (StreamMessage::Reset(ResetReason::Completed), "02 07 06 09"),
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
fn reasons_keep_their_codes() {
    fn join_names(reasons: &[impl ToString]) -> String {
        reasons
            .iter()
            .map(ToString::to_string)
            .collect::<Vec<_>>()
            .join(" ")
    }
    assert_eq!(
        join_names(RefusalReason::VARIANTS),
        "max_circuits bandwidth interactive_load memory descriptors handshake_backlog \
         event_loop_lag peer_share quota shutting_down role handshake connection_rate streams \
         interactive_burst uplink_test"
    );
    assert_eq!(
        join_names(TeardownReason::VARIANTS),
        "finished neighbor link_closed link_timeout protocol_violation memory_limit \
         activation_refused probe_timeout"
    );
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
         b066662df4e3252fb38437fd5dac004b5e206af3607d2d1c3370e5ebcf619e2d"
    );
}
