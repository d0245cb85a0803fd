//! Recognizes a stream that opens a connection to a Finchway node, by the ALPN name in its ClientHello.
//!
//! A node's TLS library accepts that message in any fragments. Reassembling it would take up to 64 KiB
//! for each stream, so this searches the contents of the TLS records as they pass.

use finchway_transport::tls::Service;

const RECORD_HEADER_BYTES: usize = 5;

/// The content types that can precede the end of a ClientHello: `change_cipher_spec`, `alert` and `handshake`.
const INITIAL_CONTENT_TYPES: [u8; 3] = [20, 21, HANDSHAKE_TYPE];
const HANDSHAKE_TYPE: u8 = 22;

#[derive(Default)]
pub struct LinkDetector {
    header: [u8; RECORD_HEADER_BYTES],
    header_length: usize,
    remaining_content_bytes: usize,
    /// For each service, how many bytes of its name's length and its name end the handshake's bytes so far.
    match_lengths: [usize; Service::ALL.len()],
    is_finished: bool,
}

impl LinkDetector {
    /// Takes the stream's next `bytes`. Returns true once, when they complete the name of a service.
    pub fn scan_bytes(&mut self, bytes: &[u8]) -> bool {
        for &byte in bytes {
            if self.is_finished {
                break;
            }
            if self.remaining_content_bytes == 0 {
                self.scan_header_byte(byte);
                continue;
            }
            self.remaining_content_bytes -= 1;
            if self.header[0] == HANDSHAKE_TYPE && self.scan_handshake_byte(byte) {
                self.is_finished = true;
                return true;
            }
        }
        false
    }

    fn scan_header_byte(&mut self, byte: u8) {
        self.header[self.header_length] = byte;
        self.header_length = (self.header_length + 1) % RECORD_HEADER_BYTES;
        self.is_finished = !INITIAL_CONTENT_TYPES.contains(&self.header[0]);
        if let (0, [.., high, low]) = (self.header_length, self.header) {
            self.remaining_content_bytes = u16::from_be_bytes([high, low]).into();
        }
    }

    fn scan_handshake_byte(&mut self, byte: u8) -> bool {
        (Service::ALL.iter().zip(&mut self.match_lengths)).any(|(service, length)| {
            let name = service.as_protocol_name();
            // No name contains its own length, so a match can restart only there.
            *length = match *length > 0 && name[*length - 1] == byte {
                true => *length + 1,
                false => usize::from(usize::from(byte) == name.len()),
            };
            *length > name.len()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_records(content_type: u8, content: &[u8], record_length: usize) -> Vec<u8> {
        let encode_record =
            |part: &[u8]| [&[content_type, 3, 1, 0, part.len() as u8], part].concat();
        content
            .chunks(record_length)
            .flat_map(encode_record)
            .collect()
    }

    #[test]
    fn only_a_service_name_in_the_handshake_is_detected_however_it_is_split() {
        let name = Service::Link.as_protocol_name();
        let content = [&[1, 0, 0, name.len() as u8, name.len() as u8], name, name].concat();
        for (record_length, write_length) in [(255, 255), (255, 1), (1, 255), (3, 7)] {
            let handshake = encode_records(HANDSHAKE_TYPE, &content, record_length);
            let other_handshake =
                encode_records(HANDSHAKE_TYPE, b"\x02h2\x08finchway", record_length);
            let data = encode_records(23, &content, record_length);
            for (bytes, expected_count) in [
                (handshake.clone(), 1),
                ([&other_handshake[..], &data, &handshake].concat(), 0),
                (content.clone(), 0),
            ] {
                let mut detector = LinkDetector::default();
                let detections = bytes
                    .chunks(write_length)
                    .filter(|part| detector.scan_bytes(part));
                assert_eq!(detections.count(), expected_count, "{bytes:?}");
            }
        }
    }
}
