//! A bridge, and the lines in which its operator passes it on.
//!
//! No error quotes its input: with the address and the arguments, anybody can probe and block a bridge.

use std::{fmt, net::SocketAddr};

use finchway_protocol::identity::Identity;

/// The size of SOCKS5's username, and of its password. Together they carry the arguments.
const MAX_CREDENTIAL_LENGTH: usize = 255;
/// A node identifier of 20 bytes and a public key of 32, in base64 without padding.
const OBFS4_CERT_LENGTH: usize = 70;
const TOR_FINGERPRINT_LENGTH: usize = 40;
const EXPECTED_LINE: &str = "expected `obfs4 ADDRESS:PORT GUARD_IDENTITY cert=... iat-mode=0`";

/// A server that passes its connections on to one listed guard.
#[derive(Clone, PartialEq, Eq)]
pub struct Bridge {
    pub(super) transport: Option<String>,
    pub(super) address: SocketAddr,
    pub(super) guard: Identity,
    /// `KEY=VALUE` pairs in printable ASCII, encoded as the transport's program reads them.
    arguments: String,
}

impl Bridge {
    /// Without a `transport`, the bridge is a plain TCP forwarder or the guard itself.
    pub fn from_fields(
        transport: Option<&str>,
        address: &str,
        guard: &str,
        arguments: &str,
    ) -> Result<Self, String> {
        let transport = transport.map(parse_transport).transpose()?;
        Ok(Self {
            address: parse_address(address.trim())?,
            guard: parse_guard(guard.trim())?,
            arguments: encode_arguments(transport.as_deref(), arguments)?,
            transport,
        })
    }

    /// Parses lines of the form `[Bridge] [TRANSPORT] ADDRESS GUARD [KEY=VALUE]...`, as in a torrc.
    pub fn parse_lines(text: &str) -> Result<Vec<Self>, String> {
        let lines = text.split(['\n', '\r']).map(split_words);
        let mut lines: Vec<Vec<&str>> = lines.fold(Vec::new(), |mut lines, words| {
            match (words.first(), lines.last_mut()) {
                (None, _) => {}
                (Some(word), _) if word.eq_ignore_ascii_case("UseBridges") => {}
                // A mail program has wrapped the line.
                (Some(word), Some(line)) if is_continuation(word) => line.extend(words),
                _ => lines.push(words),
            }
            lines
        });
        if lines.is_empty() {
            return Err(format!("has no bridge line; {EXPECTED_LINE}"));
        }
        let has_several_lines = lines.len() > 1;
        let results = lines.iter_mut().zip(1..).map(|(words, number)| {
            Self::parse_words(words).map_err(|cause| match has_several_lines {
                true => format!("bridge {number} {cause}"),
                false => cause,
            })
        });
        results.collect()
    }

    pub fn get_guard(&self) -> Identity {
        self.guard
    }

    /// Returns the SOCKS5 username and password, as section 3.5 of Tor's pt-spec defines them.
    pub(super) fn to_credentials(&self) -> Option<(String, String)> {
        let length = self.arguments.len().min(MAX_CREDENTIAL_LENGTH);
        let (username, password) = self.arguments.split_at(length);
        let password = if password.is_empty() { "\0" } else { password };
        (!username.is_empty()).then(|| (username.to_owned(), password.to_owned()))
    }

    fn parse_words(mut words: &[&str]) -> Result<Self, String> {
        match words {
            [word, rest @ ..] if word.eq_ignore_ascii_case("Bridge") => words = rest,
            [word, ..] if word.eq_ignore_ascii_case("ClientTransportPlugin") => {
                return Err(
                    "is a ClientTransportPlugin line; remove it, and name any other \
                            program than obfs4proxy in transport_programs"
                        .to_owned(),
                );
            }
            _ => {}
        }
        if words.iter().any(|word| word.starts_with('<')) {
            return Err(format!(
                "has a placeholder such as <IP ADDRESS> or <FINGERPRINT>; {EXPECTED_LINE}"
            ));
        }
        let transport = words.first().filter(|word| !word.contains([':', '.']));
        match &words[usize::from(transport.is_some())..] {
            [address, guard, arguments @ ..] if !guard.contains('=') => {
                Self::from_fields(transport.copied(), address, guard, &arguments.join(" "))
            }
            _ => Err(format!(
                "lacks the address or the guard's identity; {EXPECTED_LINE}"
            )),
        }
    }
}

/// Omits the arguments. A precision shortens the guard's identity.
impl fmt::Display for Bridge {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(transport) = &self.transport {
            write!(formatter, "{transport} ")?;
        }
        write!(formatter, "{} ", self.address)?;
        self.guard.fmt(formatter)
    }
}

impl fmt::Debug for Bridge {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Bridge(..)")
    }
}

/// Drops a comment, the quotation marks of a mail, and the invisible characters of a web page.
fn split_words(line: &str) -> Vec<&str> {
    let is_separator = |character: char| {
        character.is_whitespace() || matches!(character, '\u{200b}'..='\u{200f}' | '\u{feff}')
    };
    let words = line.trim_start_matches(['>', ' ']).split(is_separator);
    let words = words.filter(|word| !word.is_empty() && *word != "\\");
    words.take_while(|word| !word.starts_with('#')).collect()
}

fn is_continuation(word: &str) -> bool {
    word.contains('=') || word.parse::<Identity>().is_ok()
}

fn parse_transport(text: &str) -> Result<String, String> {
    let is_valid = |character: char| character.is_ascii_alphanumeric() || character == '_';
    match text.trim() {
        name if !name.is_empty() && name.chars().all(is_valid) => Ok(name.to_ascii_lowercase()),
        _ => Err("has an invalid transport, expected a name such as obfs4".to_owned()),
    }
}

fn parse_address(text: &str) -> Result<SocketAddr, String> {
    match text.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_unspecified() => {
            Err("has a wildcard address, expected the bridge's public one".to_owned())
        }
        Ok(address) if address.port() != 0 => Ok(address),
        _ => Err(
            "has an invalid address, expected an IP address and port such as 192.0.2.7:443 \
                  or [2001:db8::7]:443; the lookup of a host name would bypass the bridge"
                .to_owned(),
        ),
    }
}

fn parse_guard(text: &str) -> Result<Identity, String> {
    text.parse().map_err(|_| match text.len() {
        TOR_FINGERPRINT_LENGTH => "has a Tor fingerprint of 40 digits, so it leads to Tor; a \
                                   Finchway bridge has its guard's identity of 64 digits"
            .to_owned(),
        length => {
            format!("has a guard of {length} characters, expected 64 hexadecimal digits")
        }
    })
}

fn encode_arguments(transport: Option<&str>, text: &str) -> Result<String, String> {
    // obfs4proxy prints its arguments with commas, and no value of obfs4 has one.
    let is_obfs4 = transport == Some("obfs4");
    let is_separator = |character| character == ';' || character == ',' && is_obfs4;
    let words = split_words(text).into_iter();
    let words = words.flat_map(|word| word.split(is_separator));
    let mut pairs = Vec::new();
    for (word, number) in words.filter(|word| !word.is_empty()).zip(1..) {
        if !word.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(format!("has a non-ASCII character in argument {number}"));
        }
        let pair = word.split_once('=').filter(|(key, _)| !key.is_empty());
        let pair = pair.ok_or_else(|| {
            format!("has no KEY=VALUE as argument {number}; a space may have split a value")
        })?;
        if is_obfs4 && pairs.iter().any(|(key, _)| *key == pair.0) {
            return Err(format!(
                "repeats a key in argument {number}; a wrapped line may be commented out only in part"
            ));
        }
        pairs.push(pair);
    }
    match transport {
        None if !pairs.is_empty() => return Err("has arguments, but no transport".to_owned()),
        Some("obfs4") => check_obfs4_arguments(&pairs)?,
        _ => {}
    }
    let encoded_pairs = pairs.iter().map(|(key, value)| format!("{key}={value}"));
    let encoded = Vec::from_iter(encoded_pairs).join(";").replace('\\', r"\\");
    match encoded.len() {
        length if length <= 2 * MAX_CREDENTIAL_LENGTH => Ok(encoded),
        length => Err(format!(
            "has {length} bytes of arguments, expected at most {}",
            2 * MAX_CREDENTIAL_LENGTH
        )),
    }
}

/// The program would answer each of these mistakes with the same "general failure".
fn check_obfs4_arguments(pairs: &[(&str, &str)]) -> Result<(), String> {
    let find_value = |key| Some(pairs.iter().find(|pair| pair.0 == key)?.1);
    let cert = find_value("cert").ok_or("lacks the argument cert")?;
    let is_base64 = |byte: u8| byte.is_ascii_alphanumeric() || b"+/".contains(&byte);
    if cert.len() != OBFS4_CERT_LENGTH || !cert.bytes().all(is_base64) {
        return Err(format!(
            "has a cert of {} characters, expected {OBFS4_CERT_LENGTH} in base64",
            cert.len()
        ));
    }
    match find_value("iat-mode") {
        Some("0" | "1" | "2") => Ok(()),
        _ => Err("lacks the argument iat-mode=0, 1 or 2".to_owned()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expand_line(line: &str) -> String {
        line.replace("GUARD", &"ab".repeat(32))
            .replace("CERT", &"Secret+/89".repeat(7))
    }

    #[test]
    fn pasted_forms_give_the_same_bridge() {
        let parse = |line| Bridge::parse_lines(&expand_line(line)).unwrap();
        let expected = parse("obfs4 192.0.2.7:443 GUARD cert=CERT iat-mode=0");
        let credentials = (expand_line("cert=CERT;iat-mode=0"), "\0".to_owned());
        assert_eq!(expected[0].to_credentials(), Some(credentials));
        for line in [
            "Bridge obfs4 192.0.2.7:443 GUARD cert=CERT iat-mode=0\r\n",
            "\u{feff}  bridge\tOBFS4  192.0.2.7:443\u{a0}GUARD cert=CERT;iat-mode=0 # home",
            "UseBridges 1\r\n\r\n# A comment\r\nobfs4 192.0.2.7:443 GUARD cert=CERT,iat-mode=0",
            "> obfs4 192.0.2.7:443\n> GUARD \\\n> cert=CERT\n> iat-mode=0",
        ] {
            assert_eq!(parse(line), expected, "{line}");
        }
        assert_eq!(parse("[2001:db8::7]:443 GUARD\n192.0.2.8:1 GUARD").len(), 2);
    }

    #[test]
    fn errors_name_the_cause_and_no_secret() {
        let tor_line = format!("obfs4 192.0.2.7:443 {} cert=CERT", "A".repeat(40));
        for (line, expected) in [
            (&tor_line[..], "leads to Tor"),
            (
                "obfs4 192.0.2.7:443 cert=CERT iat-mode=0",
                "guard's identity",
            ),
            ("obfs4 <IP ADDRESS>:<PORT> GUARD cert=CERT", "placeholder"),
            ("obfs4 bridge.test:443 GUARD cert=CERT", "host name"),
            ("obfs4 [::]:443 GUARD cert=CERT", "wildcard"),
            ("obfs4 192.0.2.7:443 GUARD iat-mode=0", "argument cert"),
            ("obfs4 192.0.2.7:443 GUARD cert=Secret", "cert of 6"),
            ("obfs4 192.0.2.7:443 GUARD cert=Sec Secret", "argument 2"),
            ("obfs4 192.0.2.7:443 GUARD cert=CERT", "iat-mode"),
            ("obfs4 192.0.2.7:443 GUARD cert=Secret…", "non-ASCII"),
            ("192.0.2.7:443 GUARD cert=CERT", "no transport"),
            ("cert=CERT 192.0.2.7:443 GUARD", "invalid transport"),
            (
                "192.0.2.7:1 GUARD\nClientTransportPlugin a",
                "2 is a Client",
            ),
            ("# Secret", "no bridge line"),
            (
                "obfs4 192.0.2.7:1 GUARD cert=CERT iat-mode=0\n# obfs4 192.0.2.8:1 GUARD\ncert=CERT",
                "only in part",
            ),
        ] {
            let message = Bridge::parse_lines(&expand_line(line)).unwrap_err();
            assert!(message.contains(expected), "{line}: {message}");
            assert!(!message.contains("Secret"), "{message}");
        }
    }

    #[test]
    fn long_arguments_continue_in_the_password() {
        let parse = |length| {
            let line = format!(r"other 192.0.2.7:443 GUARD a=\{}", "b".repeat(length));
            Bridge::parse_lines(&expand_line(&line))
        };
        let (username, password) = parse(506).unwrap()[0].to_credentials().unwrap();
        assert!(username.starts_with(r"a=\\b"));
        assert_eq!((username.len(), password.len()), (255, 255));
        assert!(parse(507).unwrap_err().contains("511 bytes"));
    }
}
