//! The memory that the costliest message of each kind takes, from its frame to the store.

use serde::Serialize;

use super::synthetic::{
    START, create_entries, create_record, create_signers, create_store, parse_policy,
};
use crate::{
    RelayRecord,
    message::{MAX_SMALL_MESSAGE_SIZE, Request, Response, decode_frame, encode_message},
    signed::SignedBytes,
};

/// The limit for a response in a small network.
const MAX_RESPONSE_SIZE: usize = 4 << 20;
const MAX_RESPONSE_MEMORY: u64 = 40 << 20;
const MAX_REQUEST_MEMORY: u64 = 64 << 10;
/// A change that sets the weight of the next slot to 0 takes four bytes.
const SMALLEST_CHANGE: [u8; 4] = [0; 4];

/// `value` has the layout of a message, starting with the index of its variant.
fn create_frame(value: &impl Serialize) -> Vec<u8> {
    encode_message(value).split_off(4)
}

#[test]
fn largest_responses_take_a_bounded_amount_of_memory() {
    let (mut signers, settings) = create_signers(1);
    let list = signers[0].sign_entries(create_entries(0..3), START);
    let header = list.signed_header.unwrap();
    let create_lists_frame = |records: Vec<(u8, &RelayRecord)>,
                              diffs: Vec<(&SignedBytes, Vec<_>)>| {
        create_frame(&(0_u8, None::<u8>, records, diffs, START, 0_u8))
    };
    let create_table_frame = |rules: &[&str], record_count| {
        let record = RelayRecord {
            exit_policy: parse_policy(rules),
            ..create_record(0)
        };
        create_lists_frame(
            vec![(0, &record); record_count],
            vec![(&header, Vec::new())],
        )
    };
    let frames = [
        (
            "changes",
            create_lists_frame(
                Vec::new(),
                vec![(&header, vec![SMALLEST_CHANGE; 100_000]); 10],
            ),
        ),
        ("records", create_table_frame(&[], 45_000)),
        ("rules", create_table_frame(&["accept *:1"; 128], 6800)),
        ("reason", create_frame(&(4_u8, "\u{1}".repeat(4_000_000)))),
        (
            "histories",
            create_frame(&(8_u8, vec![([0_u8; 32], [0_u8; 3]); 110_000])),
        ),
    ];
    for (name, frame) in frames {
        let store = create_store(&settings);
        let allocations = allocation_counter::measure(|| {
            match decode_frame(&frame, MAX_RESPONSE_SIZE).expect(name) {
                Response::Lists { update, .. } => _ = store.apply_update(update, START),
                response => _ = response.into_error(),
            }
        });
        println!("{name}: {} bytes", allocations.bytes_max);
        assert!(allocations.bytes_max < MAX_RESPONSE_MEMORY, "{name}");
    }
}

/// Each variant is followed by a run of one byte, which reads as a huge length or as many elements.
#[test]
fn filled_messages_of_every_kind_take_a_bounded_amount_of_memory() {
    for (variant, prefix_size, byte) in (0..9_u8)
        .flat_map(|variant| (0..4).map(move |prefix_size| (variant, prefix_size)))
        .flat_map(|(variant, size)| [0, 1, 0x7f].map(|byte| (variant, size, byte)))
    {
        let measure_memory = |size: usize, decode: fn(&[u8], usize)| {
            let mut bytes = [vec![variant], vec![0xff; prefix_size]].concat();
            bytes.resize(size, byte);
            let frame = zstd::bulk::compress(&bytes, 1).unwrap();
            allocation_counter::measure(|| decode(&frame, size)).bytes_max
        };
        let request_memory = measure_memory(MAX_SMALL_MESSAGE_SIZE, |frame, size| {
            _ = decode_frame::<Request>(frame, size)
        });
        let response_memory = measure_memory(MAX_RESPONSE_SIZE, |frame, size| {
            _ = decode_frame::<Response>(frame, size)
        });
        assert!(
            request_memory < MAX_REQUEST_MEMORY && response_memory < MAX_RESPONSE_MEMORY,
            "variant {variant}, prefix_size {prefix_size}, byte {byte}: {request_memory} and \
             {response_memory} bytes"
        );
    }
}
