//! The engines of five nodes, under faults and against a peer that sends well-formed input in any order.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| finchway_datapath::testing::run_case(bytes));
