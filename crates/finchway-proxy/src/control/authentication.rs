//! Tor's `SAFECOOKIE`, in which both sides prove that they can read the cookie's file.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
};

use aws_lc_rs::hmac;
use data_encoding::HEXUPPER_PERMISSIVE as HEX;
use finchway_protocol::random::generate_secret;

use super::{TOR_VERSION, reply::Reply};

const SERVER_KEY: &[u8] = b"Tor safe cookie authentication server-to-controller hash";
const CONTROLLER_KEY: &[u8] = b"Tor safe cookie authentication controller-to-server hash";

pub struct Cookie {
    pub path: PathBuf,
    secret: [u8; 32],
}

impl Cookie {
    pub fn create(path: PathBuf) -> io::Result<Self> {
        let secret = *generate_secret();
        // An existing file could be readable by others.
        let _ = fs::remove_file(&path);
        let mut options = File::options();
        let mut file = options
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(&path)?;
        finchway_storage::give_to_directory_owner(&file, &path);
        file.write_all(&secret)?;
        Ok(Self { path, secret })
    }

    pub fn describe_protocol(&self) -> Reply {
        let path = self.path.display().to_string();
        let path = path
            .replace('\\', "\\\\")
            .replace('"', "\\\"")
            .replace('\n', "\\n");
        Reply::from_success([
            "PROTOCOLINFO 1".to_owned(),
            format!("AUTH METHODS=SAFECOOKIE COOKIEFILE=\"{path}\""),
            format!("VERSION Tor=\"{TOR_VERSION}\""),
        ])
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Outcome {
    Pending,
    Accepted,
    /// The connection must close, so that no other protocol's request can reach a later command.
    Rejected,
}

pub struct Authentication<'a> {
    cookie: &'a Cookie,
    /// What both hashes cover, once the controller has sent its nonce.
    transcript: Option<Vec<u8>>,
}

impl<'a> Authentication<'a> {
    pub fn new(cookie: &'a Cookie) -> Self {
        Self {
            cookie,
            transcript: None,
        }
    }

    pub fn handle_command(&mut self, keyword: &str, arguments: &[&str]) -> (Reply, Outcome) {
        let decode_hex = |text: &str| HEX.decode(text.as_bytes()).ok();
        let create_key = |key| hmac::Key::new(hmac::HMAC_SHA256, key);
        match (keyword, arguments, self.transcript.take()) {
            ("PROTOCOLINFO", _, None) => (self.cookie.describe_protocol(), Outcome::Pending),
            ("AUTHCHALLENGE", [method, nonce], None)
                if method.eq_ignore_ascii_case("SAFECOOKIE")
                    && let Some(controller_nonce) = decode_hex(nonce) =>
            {
                let nonce = generate_secret::<32>();
                let transcript = [&self.cookie.secret[..], &controller_nonce, &*nonce].concat();
                let hash = HEX.encode(hmac::sign(&create_key(SERVER_KEY), &transcript).as_ref());
                self.transcript = Some(transcript);
                let line = format!(
                    "AUTHCHALLENGE SERVERHASH={hash} SERVERNONCE={}",
                    HEX.encode(&*nonce)
                );
                (Reply::from_line(250, line), Outcome::Pending)
            }
            ("AUTHENTICATE", [hash], Some(transcript))
                if let Some(hash) = decode_hex(hash)
                    && hmac::verify(&create_key(CONTROLLER_KEY), &transcript, &hash).is_ok() =>
            {
                (Reply::from_success([]), Outcome::Accepted)
            }
            ("AUTHENTICATE", ..) => {
                let line = "Authentication failed: expected the hash of a SAFECOOKIE challenge";
                (Reply::from_line(515, line), Outcome::Rejected)
            }
            _ => (
                Reply::from_line(514, "Authentication required"),
                Outcome::Rejected,
            ),
        }
    }
}
