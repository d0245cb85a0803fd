//! Loads a TOML file and locates errors in it.

use std::{
    collections::BTreeMap,
    fmt,
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use serde::de::{DeserializeOwned, IgnoredAny};
use toml::de::{DeTable, DeValue, Deserializer};

use crate::snapshot::read_through_snapshot;

/// Large enough for a generated scenario; refuses a device or a disk image given by mistake.
const MAX_FILE_BYTES: u64 = 16 << 20;
const MAX_TYPO_DISTANCE: usize = 3;

/// Reads and deserializes the TOML file at `path`.
pub fn load_file<T: DeserializeOwned>(path: impl AsRef<Path>) -> Result<T, ConfigError> {
    ConfigFile::read(path.as_ref())?.parse()
}

/// The text of a TOML file, kept so that checks after deserialization can name a line too.
pub struct ConfigFile {
    path: PathBuf,
    text: String,
}

impl ConfigFile {
    pub fn read(path: &Path) -> Result<Self, ConfigError> {
        let text = read_through_snapshot(path, || Self::read_text(path))?;
        let path = path.to_owned();
        Ok(Self { path, text })
    }

    fn read_text(path: &Path) -> Result<String, ConfigError> {
        let create_error = |line, cause| ConfigError {
            path: path.to_owned(),
            line,
            key: None,
            cause,
        };
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
            .map_err(|error| create_error(None, format!("cannot read the file: {error}")))?;
        if bytes.len() as u64 > MAX_FILE_BYTES {
            let cause = format!("the file exceeds the limit of {MAX_FILE_BYTES} bytes");
            return Err(create_error(None, cause));
        }
        String::from_utf8(bytes).map_err(|error| {
            let line = count_lines(&error.as_bytes()[..error.utf8_error().valid_up_to()]);
            create_error(Some(line), "invalid UTF-8; save the file as UTF-8".into())
        })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, ConfigError> {
        let deserializer = Deserializer::parse(&self.text);
        self.deserialize(deserializer.map_err(|error| self.convert_syntax_error(&error))?)
    }

    /// Like [`Self::parse`], but ignores syntax errors in keys that `T` does not need.
    pub fn parse_leniently<T: DeserializeOwned>(&self) -> Result<T, ConfigError> {
        let (table, _) = DeTable::parse_recoverable(&self.text);
        self.deserialize(table.into()).or_else(|_| self.parse())
    }

    /// Treats the file as a list instead of TOML, and passes each entry to `parse_entry`.
    ///
    /// Empty lines are skipped, and `#` starts a comment.
    pub fn parse_lines(
        &self,
        mut parse_entry: impl FnMut(&str) -> Result<(), String>,
    ) -> Result<(), ConfigError> {
        for (line, number) in self.text.trim_start_matches('\u{feff}').lines().zip(1..) {
            let entry = line.split('#').next().unwrap_or_default().trim();
            if !entry.is_empty() {
                parse_entry(entry).map_err(|cause| ConfigError {
                    line: Some(number),
                    ..self.create_error(None, None, cause)
                })?;
            }
        }
        Ok(())
    }

    fn deserialize<T: DeserializeOwned>(
        &self,
        deserializer: Deserializer,
    ) -> Result<T, ConfigError> {
        serde_path_to_error::deserialize(deserializer).map_err(|error| {
            // An empty path means that a top-level key is missing, which no line is the cause of.
            let key = error.path().iter().next().map(|_| error.path().to_string());
            let offset = key
                .as_ref()
                .and(error.inner().span())
                .map(|span| span.start);
            self.create_error(offset, key, error.inner().message().to_owned())
        })
    }

    /// Fails if the file has a top-level key outside `known_keys`, and suggests the closest one.
    ///
    /// This replaces `deny_unknown_fields` for a file that is parsed into several structs.
    pub fn check_keys(&self, known_keys: &[&str]) -> Result<(), ConfigError> {
        let table: BTreeMap<String, IgnoredAny> = self.parse()?;
        let Some(key) = table.keys().find(|key| !known_keys.contains(&key.as_str())) else {
            return Ok(());
        };
        // The comparison takes time in proportion to the key's length.
        let max_length = known_keys
            .iter()
            .map(|known| known.len())
            .max()
            .unwrap_or(0)
            + MAX_TYPO_DISTANCE
            + 1;
        let lowercase_key = String::from_iter(key.chars().take(max_length)).to_lowercase();
        let distances = known_keys
            .iter()
            .map(|known| (strsim::osa_distance(&lowercase_key, known), known));
        let advice = match distances.min() {
            Some((..=MAX_TYPO_DISTANCE, closest_key)) => format!("did you mean `{closest_key}`?"),
            _ => format!("expected one of {}", known_keys.join(", ")),
        };
        Err(self.reject_key(key, format!("unknown key; {advice}")))
    }

    /// Returns an error for `key`, such as `nodes[2].uplink`, at the deepest part that the file has.
    pub fn reject_key(&self, key: &str, cause: impl fmt::Display) -> ConfigError {
        let root = DeValue::Table(DeTable::parse_recoverable(&self.text).0.into_inner());
        let parts = key.split(['.', '[', ']']).filter(|part| !part.is_empty());
        let offsets = parts.scan(&root, |value, part| {
            let child = part
                .parse::<usize>()
                .map_or(value.get(part), |index| value.get(index))?;
            *value = child.get_ref();
            Some(child.span().start)
        });
        self.create_error(offsets.last(), Some(key.to_owned()), cause.to_string())
    }

    /// Resolves a relative `path` against this file's directory.
    pub fn resolve_path(&self, path: &Path) -> PathBuf {
        self.path.with_file_name("").join(path)
    }

    /// Returns the file's real path if it was read through a symbolic link.
    pub fn find_link_target(&self) -> Option<PathBuf> {
        self.path
            .is_symlink()
            .then(|| self.path.canonicalize().ok())?
    }

    /// A syntax error has no key, so this takes it from the line. The value may be a secret.
    fn convert_syntax_error(&self, error: &toml::de::Error) -> ConfigError {
        let offset = error.span().map(|span| span.start);
        let mut converted =
            self.create_error(offset, None, format!("invalid TOML: {}", error.message()));
        let text = self.text.strip_prefix('\u{feff}').unwrap_or(&self.text);
        let line = converted
            .line
            .and_then(|number| text.lines().nth(number - 1));
        converted.key = line.and_then(find_key).map(|key| format!("{key:.60}"));
        if line.is_some_and(|line| line.contains('\0')) {
            converted.cause += "; the line has NUL bytes, so the file is damaged or is not UTF-8";
        }
        if let Some(character) = line.and_then(find_invisible_character) {
            let code_point = u32::from(character);
            converted.cause += &format!("; remove the invisible character U+{code_point:04X}");
        }
        if line.is_some_and(|line| line.starts_with("```")) {
            converted.cause += "; remove the Markdown code fence";
        }
        if let Some(lookalike) = line.and_then(find_lookalike) {
            converted.cause = format!(
                "{}; replace the {lookalike} with an ASCII one",
                converted.cause
            );
        }
        converted
    }

    fn create_error(
        &self,
        offset: Option<usize>,
        key: Option<String>,
        cause: String,
    ) -> ConfigError {
        ConfigError {
            path: self.path.clone(),
            line: offset.map(|offset| count_lines(&self.text.as_bytes()[..offset])),
            key,
            cause,
        }
    }
}

/// Returns the first word of an assignment if it has the form of a key. The `=` may also be the
/// padding of a secret in base64.
fn find_key(line: &str) -> Option<&str> {
    let word = line
        .split_once('=')?
        .0
        .split(':')
        .next()?
        .split_whitespace()
        .next()?;
    word.bytes()
        .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-' | b'.'))
        .then_some(word)
}

fn find_invisible_character(line: &str) -> Option<char> {
    line.chars().find(|character| {
        matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
    })
}

/// Names a character that web pages and word processors substitute for TOML syntax.
fn find_lookalike(line: &str) -> Option<&'static str> {
    line.chars().find_map(|character| match character {
        '\u{a0}' | '\u{202f}' => Some("no-break space"),
        '\u{2018}'..='\u{201f}' => Some("typographic quotation mark"),
        _ => None,
    })
}

fn count_lines(prefix: &[u8]) -> usize {
    prefix.split(|&byte| byte == b'\n').count()
}

/// Displays as `FILE:LINE: KEY: CAUSE`.
#[derive(Debug, thiserror::Error)]
pub struct ConfigError {
    path: PathBuf,
    line: Option<usize>,
    key: Option<String>,
    cause: String,
}

impl fmt::Display for ConfigError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.path.display())?;
        if let Some(line) = self.line {
            write!(formatter, ":{line}")?;
        }
        if let Some(key) = &self.key {
            write!(formatter, ": {key}")?;
        }
        write!(formatter, ": {}", self.cause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Rate;

    #[derive(Debug, serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Sample {
        rate: Rate,
    }

    fn load_bytes(bytes: &[u8]) -> Result<Sample, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        let path = file.path().to_str().unwrap();
        load_file(path).map_err(|error| error.to_string().replace(path, "FILE"))
    }

    #[test]
    fn accepts_byte_order_mark_and_crlf() {
        let sample = load_bytes(b"\xef\xbb\xbfrate = \"1 Mbit/s\"\r\n# comment\r\n").unwrap();
        assert_eq!(sample.rate.as_bytes_per_second(), 125_000);
    }

    #[test]
    fn errors_name_file_line_key_and_cause() {
        let cases: [(&[u8], &str); 5] = [
            (
                b"\nrate = 50",
                "FILE:2: rate: invalid type: integer `50`, expected a rate",
            ),
            (
                b"rate = '1 Mbps'\r\n\r\nrat = 1",
                "FILE:3: rat: unknown field `rat`",
            ),
            (
                b"\nrate = 50 Mbps",
                "FILE:2: rate: invalid TOML: string values must be quoted",
            ),
            (b"\n# caf\xe9", "FILE:2: invalid UTF-8"),
            (b"", "FILE: missing field `rate`"),
        ];
        for (bytes, expected_prefix) in cases {
            let message = load_bytes(bytes).unwrap_err();
            assert!(message.starts_with(expected_prefix), "{message}");
        }
    }

    #[test]
    fn locates_nested_and_misspelled_keys() {
        let file = ConfigFile {
            path: "FILE".into(),
            text: "[[nodes]]\n[[nodes]]\nrate = 1".into(),
        };
        assert_eq!(file.reject_key("nodes[1].rate", "").line, Some(3));
        assert_eq!(file.reject_key("nodes[1].delay", "").line, Some(2));
        let message = file.check_keys(&["seed", "node"]).unwrap_err().to_string();
        assert_eq!(message, "FILE:1: nodes: unknown key; did you mean `node`?");
    }

    #[test]
    fn names_characters_that_only_look_like_syntax() {
        for (text, expected) in [
            ("```toml\nrate = '1 Mbps'\n```", "Markdown code fence"),
            ("rate =\u{a0}'1 Mbps'", "no-break space"),
            (
                "rate = \u{201c}1 Mbps\u{201d}",
                "typographic quotation mark",
            ),
        ] {
            let message = load_bytes(text.as_bytes()).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn refuses_an_unbounded_file() {
        let error = load_file::<Sample>("/dev/zero").unwrap_err();
        assert!(error.to_string().contains("exceeds the limit"), "{error}");
    }
}
