//! Cells and reports from a peer that lacks the keys: none is accepted.
#![no_main]

use finchway_protocol::{
    cell::Cell,
    handshake::HopKeys,
    onion::{MAX_HOP_COUNT, Onion, ReportKind, SealedReport},
};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let keys = HopKeys {
        forward: [1; 32],
        backward: [2; 32],
        transcript_hash: [0; 32],
        extensions: Default::default(),
    };
    let report = SealedReport(input.to_vec());
    let mut client = Onion::default();
    for position in 0..MAX_HOP_COUNT as u8 {
        let mut hop = Onion::for_hop(position, &keys);
        client.add_hop(&keys);
        assert_eq!(
            client
                .open_report(ReportKind::Teardown, report.clone())
                .position,
            None
        );
        if let Ok(wrapped) = hop.wrap_report(ReportKind::Teardown, report.clone()) {
            // `client` has used the first nonce for the invalid report.
            let mut new_client = Onion::default();
            new_client.add_hop(&keys);
            assert_eq!(
                new_client
                    .open_report(ReportKind::Teardown, wrapped)
                    .position,
                (position == 0).then_some(0)
            );
        }
        if let Ok(cell) = Cell::copy_from(input) {
            assert!(hop.open_cell(&mut cell.to_vec()).is_err());
            assert!(client.open_cell(&mut cell.to_vec()).is_err());
            hop.seal_cell(&mut cell.to_vec()).ok();
        }
    }
});
