//! Finds the end of a message body (RFC 9112, sections 6 and 7), without changing its bytes.

use std::io;

/// Bounds a chunk's size line, and each trailer field.
const MAX_LINE_BYTES: usize = 64 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Framing {
    Length(u64),
    Chunked,
    UntilClose,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Content { remaining_bytes: u64 },
    UntilClose,
    ChunkSize,
    ChunkData { remaining_bytes: u64 },
    ChunkEnd,
    Trailer,
    Complete,
    Invalid,
}

#[derive(Clone)]
pub struct BodyScanner {
    state: State,
    /// The start of the current line.
    line: Vec<u8>,
}

impl BodyScanner {
    pub fn new(framing: Framing) -> Self {
        let state = match framing {
            Framing::Length(0) => State::Complete,
            Framing::Length(remaining_bytes) => State::Content { remaining_bytes },
            Framing::Chunked => State::ChunkSize,
            Framing::UntilClose => State::UntilClose,
        };
        Self {
            state,
            line: Vec::new(),
        }
    }

    pub fn is_complete(&self) -> io::Result<bool> {
        match self.state {
            State::Invalid => Err(io::Error::other("the chunked encoding is malformed")),
            state => Ok(state == State::Complete),
        }
    }

    pub fn continues_after(&self, bytes: &[u8]) -> bool {
        let mut scanner = self.clone();
        scanner.scan_bytes(bytes);
        matches!(scanner.is_complete(), Ok(false))
    }

    /// Returns how many of `bytes`, which follow those of earlier calls, belong to the body.
    pub fn scan_bytes(&mut self, bytes: &[u8]) -> usize {
        let mut offset = 0;
        while offset < bytes.len() && !matches!(self.state, State::Complete | State::Invalid) {
            offset += self.scan_part(&bytes[offset..]);
        }
        offset
    }

    fn scan_part(&mut self, bytes: &[u8]) -> usize {
        let (remaining_bytes, next_state) = match &mut self.state {
            State::UntilClose => return bytes.len(),
            State::Content { remaining_bytes } => (remaining_bytes, State::Complete),
            State::ChunkData { remaining_bytes } => (remaining_bytes, State::ChunkEnd),
            _ => return self.scan_line(bytes),
        };
        let byte_count = (*remaining_bytes).min(bytes.len() as u64);
        *remaining_bytes -= byte_count;
        if *remaining_bytes == 0 {
            self.state = next_state;
        }
        byte_count as usize
    }

    fn scan_line(&mut self, bytes: &[u8]) -> usize {
        let line_end = bytes.iter().position(|&byte| byte == b'\n');
        let byte_count = line_end.map_or(bytes.len(), |index| index + 1);
        self.line.extend(&bytes[..byte_count]);
        if self.line.len() > MAX_LINE_BYTES {
            self.state = State::Invalid;
        } else if line_end.is_some() {
            self.state = self.parse_line();
            self.line.clear();
        }
        if self.state == State::Invalid {
            return 0;
        }
        byte_count
    }

    fn parse_line(&self) -> State {
        let is_empty = matches!(&self.line[..], b"\r\n" | b"\n");
        match self.state {
            State::ChunkSize if self.line[0].is_ascii_hexdigit() => {
                // Some servers end the line with a bare LF.
                let line = [self.line.trim_ascii_end(), b"\r\n"].concat();
                match httparse::parse_chunk_size(&line) {
                    Ok(httparse::Status::Complete((_, 0))) => State::Trailer,
                    Ok(httparse::Status::Complete((_, remaining_bytes))) => {
                        State::ChunkData { remaining_bytes }
                    }
                    _ => State::Invalid,
                }
            }
            State::ChunkEnd if is_empty => State::ChunkSize,
            State::Trailer if is_empty => State::Complete,
            // Without the body's last line break, the next request would pass as trailers.
            State::Trailer if !is_request_line(&self.line) => State::Trailer,
            _ => State::Invalid,
        }
    }
}

fn is_request_line(line: &[u8]) -> bool {
    httparse::Request::new(&mut []).parse(line).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_end_of_a_body_however_it_is_split() {
        for (framing, body) in [
            (Framing::Length(0), ""),
            (Framing::Length(5), "hello"),
            (Framing::Chunked, "0\r\n\r\n"),
            (Framing::Chunked, "1\nx\n0\n\n"),
            (
                Framing::Chunked,
                "2;a=b\r\n\r\n\r\nA\r\n0\r\n\r\n56789\r\n0\r\nSum: 1\r\n\r\n",
            ),
        ] {
            let input = format!("{body}GET http://other/ HTTP/1.1\r\n\r\n");
            for part_length in 1..=input.len() {
                let mut scanner = BodyScanner::new(framing);
                let parts = input.as_bytes().chunks(part_length);
                let length: usize = parts.map(|part| scanner.scan_bytes(part)).sum();
                assert_eq!(length, body.len(), "{body:?} in parts of {part_length}");
                assert!(scanner.is_complete().unwrap());
            }
        }
    }

    #[test]
    fn stops_before_a_malformed_line() {
        let long_line = format!("1;{}", "x".repeat(MAX_LINE_BYTES));
        for line in ["\r\n", "x\r\n", "1x\n", "10000000000000000\r\n", &long_line] {
            let mut scanner = BodyScanner::new(Framing::Chunked);
            let input = format!("1\r\nx\r\n{line}");
            assert_eq!(scanner.scan_bytes(input.as_bytes()), 6, "{line:.20}");
            assert!(scanner.is_complete().is_err());
        }
    }
}
