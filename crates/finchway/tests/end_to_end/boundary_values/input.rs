//! Frames and messages that decode, and whose fields are at the limits of their types.

use finchway_directory::RelayRecord;
use finchway_protocol::{
    frame::{CircuitId, CircuitPurpose, Demand, Frame},
    handshake::Initiator,
    message::{
        ControlMessage, HopAddress, MAX_HOST_LENGTH, Message, MoveRequest, OpenRequest,
        ResumePoint, StreamId, StreamMessage, StreamToken, Target, TargetKind,
    },
    onion::{CircuitToken, REPORT_SIZE, SealedReport},
    reason::{ExtendFailure, RefusalReason, ResetReason},
};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use strum::VariantArray;

pub const FRAME_KIND_COUNT: u32 = 12;
pub const MESSAGE_KIND_COUNT: u32 = 15;

static DATA: [u8; 2048] = [7; 2048];

pub fn choose_value<T: Clone>(rng: &mut StdRng, values: &[T]) -> T {
    values.choose(rng).unwrap().clone()
}

/// Also gives the limits of every narrower type, by truncation.
fn draw_boundary(rng: &mut StdRng) -> u64 {
    let power = 1 << rng.random_range(0..64);
    choose_value(
        rng,
        &[
            0,
            0,
            1,
            2,
            u64::MAX,
            u64::MAX - 1,
            u64::MAX >> 1,
            1 << 63,
            power,
            power - 1,
        ],
    )
}

/// Most offsets must be valid, or no stream would reach its later states.
fn draw_offset(rng: &mut StdRng) -> u64 {
    if rng.random_ratio(1, 8) {
        draw_boundary(rng)
    } else {
        0
    }
}

pub fn draw_resume_point(rng: &mut StdRng) -> ResumePoint {
    ResumePoint {
        received_offset: draw_offset(rng),
        credit_limit: draw_boundary(rng),
    }
}

pub fn draw_demand(rng: &mut StdRng) -> Demand {
    choose_value(rng, &[Demand::Low, Demand::NEW_BACKLOG, Demand::MAX])
}

pub fn draw_frame(rng: &mut StdRng, kind: u32, circuit_id: CircuitId) -> Frame<'static> {
    let byte_count = draw_boundary(rng) as u32;
    let report = SealedReport(vec![
        0;
        choose_value(rng, &[0, 1, REPORT_SIZE, REPORT_SIZE + 1])
    ]);
    match kind {
        0 => Frame::Heartbeat {
            elapsed_micros: byte_count,
        },
        1 => Frame::Rate {
            bytes_per_second: byte_count,
            burst_bytes: draw_boundary(rng) as u32,
        },
        2 => Frame::Credit {
            circuit_id,
            byte_count,
        },
        3 => Frame::ReturnCredit {
            circuit_id,
            byte_count,
        },
        4 => Frame::Surplus {
            circuit_id,
            byte_count,
        },
        5 => Frame::Stall { circuit_id },
        6 => Frame::AckRequest,
        7 => Frame::Draining { circuit_id, report },
        8 => Frame::Destroy { circuit_id, report },
        9 => Frame::Refused {
            circuit_id,
            reason: choose_value(rng, RefusalReason::VARIANTS),
        },
        10 => Frame::Created {
            circuit_id,
            reply: Default::default(),
        },
        _ => Frame::Cell {
            circuit_id: choose_value(rng, &[CircuitId(0), CircuitId(u32::MAX), circuit_id]),
            demand: draw_demand(rng),
            cell: &DATA[..choose_value(rng, &[0, 1, 512, 2048])],
        },
    }
}

/// `token` names some circuit of the link.
pub fn draw_message(
    rng: &mut StdRng,
    kind: u32,
    id: StreamId,
    token: CircuitToken,
) -> Message<'static> {
    let value = draw_boundary(rng);
    let message = match kind {
        0 => return Message::Probe,
        1 => {
            return Message::Receipt {
                probe_count: choose_value(rng, &[0, 1, 1, 2, value]),
                delay_micros: value as u32,
            };
        }
        2 => return Message::Protect(token),
        3 => {
            return Message::MoveRequest(MoveRequest {
                circuit: token,
                is_stalled: rng.random(),
                received_bytes: value,
                send_time_ms: choose_value(rng, &[0, i64::MIN, i64::MAX, value as i64]),
            });
        }
        4 => return Message::Control(ControlMessage::ExtendFailed(ExtendFailure::Unreachable)),
        5 => StreamMessage::End,
        6 => StreamMessage::Acknowledge {
            offset: draw_offset(rng),
            credit_limit: Some(value),
        },
        7 => StreamMessage::ReturnCredit {
            credit_limit: choose_value(rng, &[64 << 10, 256 << 10, value]),
            byte_count: draw_boundary(rng) as u32,
        },
        8 => StreamMessage::Seek(value),
        9 => StreamMessage::Opened(draw_resume_point(rng)),
        10 => StreamMessage::StopSending,
        11 => {
            use ResetReason::*;
            StreamMessage::Reset(choose_value(
                rng,
                &[
                    Completed,
                    Busy,
                    ConnectionReset,
                    UnknownToken,
                    Overloaded,
                    EgressTimeout,
                    ClientMemoryLimit,
                ],
            ))
        }
        _ => StreamMessage::Data(&DATA[..choose_value(rng, &[1, 1, 400, 1900])]),
    };
    Message::Stream(id, message)
}

/// No name here reaches a name server, and no address leaves the host.
fn draw_host(rng: &mut StdRng) -> String {
    let long_host = "a".repeat(MAX_HOST_LENGTH);
    let hosts = [
        "127.0.0.1",
        "127.0.0.1",
        "127.0.0.1",
        "localhost",
        "",
        ".",
        "\0",
        "é..",
        "a.invalid",
        &long_host,
    ];
    choose_value(rng, &hosts).into()
}

pub fn draw_open(
    rng: &mut StdRng,
    id: StreamId,
    token_prefix: u64,
    echo_port: u16,
) -> Message<'static> {
    let [epoch, send_time] = [(); 2].map(|()| draw_boundary(rng));
    let kind = choose_value(
        rng,
        &[
            TargetKind::Connect,
            TargetKind::Connect,
            TargetKind::Resolve,
        ],
    );
    let request = OpenRequest {
        token: StreamToken(
            (u128::from(token_prefix) << 64 | rng.random_range(0..40)).to_le_bytes(),
        ),
        epoch: choose_value(rng, &[0, 0, 1, 2, 3, epoch as u32]),
        resume_point: draw_resume_point(rng),
        send_offset: draw_offset(rng),
        target: rng.random_ratio(4, 5).then(|| Target {
            host: draw_host(rng),
            port: echo_port,
            kind,
        }),
        send_time_ms: choose_value(rng, &[0, 0, send_time as i64]),
        round_trip_ms: draw_boundary(rng) as u16,
    };
    let message = match rng.random_ratio(1, 5) {
        true => StreamMessage::Reopen(request, StreamId(draw_boundary(rng) as u32)),
        false => StreamMessage::Open(request),
    };
    Message::Stream(id, message)
}

/// Half of these requests are valid, if `next_hop` is at `position`.
pub fn draw_extend(rng: &mut StdRng, next_hop: &RelayRecord, position: u8) -> Message<'static> {
    let (_, handshake) =
        Initiator::start(&next_hop.identity, &next_hop.onion_key, position.min(3)).unwrap();
    let address = next_hop.addresses[0];
    let name = HopAddress::Name {
        host: draw_host(rng),
        port: address.port(),
    };
    Message::Control(ControlMessage::Extend {
        address: choose_value(rng, &[address.into(), address.into(), name]),
        identity: next_hop.identity,
        purpose: choose_value(rng, CircuitPurpose::VARIANTS),
        handshake: choose_value(
            rng,
            &[
                handshake.clone(),
                handshake.clone(),
                handshake,
                Default::default(),
            ],
        ),
    })
}
