//! Recognizes a request for the proxy among bytes that should be the body of the previous one.

use super::head::split_url;
use crate::http::MAX_HEAD_BYTES;

/// What precedes the rest of the target. Other methods than `CONNECT` have an absolute URL.
const TARGET_PREFIXES: [&[u8]; 2] = [b" http://", b"CONNECT "];
const LINE_ENDS: [&[u8]; 4] = [
    b" HTTP/1.1\r",
    b" HTTP/1.0\r",
    b" HTTP/1.1\n",
    b" HTTP/1.0\n",
];

/// `offset` is that of the entry of `TARGET_PREFIXES`, since nothing marks where a method starts.
#[derive(Debug, PartialEq, Eq)]
enum RequestLine {
    Complete {
        offset: usize,
    },
    /// Further bytes could complete it.
    Partial {
        offset: usize,
    },
}

/// Finds a line that spans several reads. No byte waits for that, since the server may have to answer it.
#[derive(Default)]
pub struct RequestLineSearch {
    partial_line: Vec<u8>,
}

impl RequestLineSearch {
    /// `bytes` follow those of earlier calls. Returns the line's offset in them, or 0 if it began earlier.
    pub fn find_line(&mut self, bytes: &[u8]) -> Option<usize> {
        let previous_length = self.partial_line.len();
        let mut text = std::mem::take(&mut self.partial_line);
        text.extend(bytes);
        match find_request_line(&text)? {
            RequestLine::Complete { offset } => {
                return Some(offset.saturating_sub(previous_length));
            }
            RequestLine::Partial { offset } => self.partial_line = text.split_off(offset),
        }
        None
    }
}

/// Returns whether `bytes` start with a complete request line for a proxy: `CONNECT`, or any method
/// with an absolute `http://` URL.
pub fn is_proxy_request(bytes: &[u8]) -> bool {
    let mut request = httparse::Request::new(&mut []);
    // The headers do not fit, and may be incomplete.
    let _ = request.parse(bytes);
    request.version.is_some()
        && (request.method == Some("CONNECT") || request.path.and_then(split_url).is_some())
}

/// Returns the first request line at any offset of `bytes`.
fn find_request_line(bytes: &[u8]) -> Option<RequestLine> {
    (0..bytes.len()).find_map(|offset| {
        let target = strip_partial_prefix(&bytes[offset..], TARGET_PREFIXES)?;
        let target_bytes = target.iter().take(MAX_HEAD_BYTES);
        let line_end = &target[target_bytes
            .take_while(|byte| byte.is_ascii_graphic() || !byte.is_ascii())
            .count()..];
        strip_partial_prefix(line_end, LINE_ENDS)?;
        Some(match line_end.len() >= LINE_ENDS[0].len() {
            true => RequestLine::Complete { offset },
            false => RequestLine::Partial { offset },
        })
    })
}

/// Also accepts `bytes` that end within one of `prefixes`.
fn strip_partial_prefix<'a, const COUNT: usize>(
    bytes: &'a [u8],
    prefixes: [&[u8]; COUNT],
) -> Option<&'a [u8]> {
    let is_match = |prefix: &&[u8]| {
        prefix
            .iter()
            .zip(bytes)
            .all(|(first, second)| first.eq_ignore_ascii_case(second))
    };
    let prefix = prefixes.into_iter().find(is_match)?;
    Some(bytes.get(prefix.len()..).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_is_found_wherever_its_input_ends() {
        for (text, offset) in [
            ("a b\nxxGET http://other.test/a?b HTTP/1.1\r", 9),
            ("GET HTTP://other.test/café HTTP/1.1\n", 3),
            ("a b\nxxCONNECT other.test:443 HTTP/1.0\r", 6),
        ] {
            for length in offset + 1..text.len() {
                let line = find_request_line(&text.as_bytes()[..length]);
                assert_eq!(line, Some(RequestLine::Partial { offset }), "{length}");
            }
            let line = find_request_line(text.as_bytes());
            assert_eq!(line, Some(RequestLine::Complete { offset }));
        }
    }

    #[test]
    fn text_that_only_resembles_a_line_is_none() {
        let long_url = format!(" http://{}", "x".repeat(MAX_HEAD_BYTES + 1));
        for text in [
            "\"GET http://other.test/ HTTP/1.1\" 200\n",
            "GET /path HTTP/1.1\r\n",
            "see http://other.test/ for more",
            &long_url,
        ] {
            assert_eq!(find_request_line(text.as_bytes()), None, "{text:.40}");
        }
    }
}
