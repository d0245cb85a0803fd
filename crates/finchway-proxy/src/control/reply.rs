//! The text of replies and events.

use std::fmt::Display;

#[derive(Debug, PartialEq, Eq)]
pub struct Reply(String);

impl Reply {
    /// Each of `lines` has the status `code`. One with further lines in it becomes a block of data.
    pub fn from_lines(code: u16, lines: impl IntoIterator<Item = impl Display>) -> Self {
        let mut lines = lines.into_iter().map(|line| line.to_string()).peekable();
        let mut text = String::new();
        while let Some(line) = lines.next() {
            text += &match lines.peek() {
                _ if line.contains('\n') => {
                    format!("{code}+{}\r\n.\r\n", line.replace('\n', "\r\n"))
                }
                Some(_) => format!("{code}-{line}\r\n"),
                None => format!("{code} {line}\r\n"),
            };
        }
        Self(text)
    }

    pub fn from_line(code: u16, line: impl Display) -> Self {
        Self::from_lines(code, [line])
    }

    /// Ends `lines` with `OK`.
    pub fn from_success(lines: impl IntoIterator<Item = String>) -> Self {
        Self::from_lines(250, lines.into_iter().chain(["OK".to_owned()]))
    }

    pub fn from_invalid_argument(cause: impl Display) -> Self {
        Self::from_line(512, cause)
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }
}
