//! An entry point for the fuzz target, which cannot name the private scanners.

use super::{
    body::{BodyScanner, Framing},
    request_line::{RequestLineSearch, is_proxy_request},
};

/// Scans `bytes` as a chunked body, and asserts that reads of `part_length` give the same result as one read.
pub fn scan_http_body(bytes: &[u8], part_length: usize) {
    is_proxy_request(bytes);
    let [whole, split] = [usize::MAX, part_length].map(|part_length| {
        let mut search = RequestLineSearch::default();
        let has_line = (bytes.chunks(part_length)).any(|part| {
            let offset = search.find_line(part);
            assert!(offset <= Some(part.len()));
            offset.is_some()
        });
        let mut body = BodyScanner::new(Framing::Chunked);
        let lengths = bytes.chunks(part_length).map(|part| body.scan_bytes(part));
        let length: usize = lengths.sum();
        let end = body.is_complete().ok();
        (has_line, end.map(|is_complete| (is_complete, length)))
    });
    assert_eq!(whole, split);
}
