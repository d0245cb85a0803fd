//! The TLS 1.3 record layer (RFC 8446, section 5), in the caller's buffers.
//!
//! rustls runs the handshake and derives every key, through its interface for external record
//! layers. Its own one allocates and copies each record; `journal/tls-records.md` has the cost.

use std::{io, mem};

use aws_lc_rs::{aead, digest};
use rustls::{
    ConnectionTrafficSecrets, ExtractedSecrets, Side,
    crypto::cipher::{Iv, Nonce, make_tls13_aad},
    kernel::KernelConnection,
};

pub(super) const HEADER_SIZE: usize = 5;
const MAX_CONTENT_SIZE: usize = 1 << 14;
pub(super) const MAX_RECORD_SIZE: usize = HEADER_SIZE + MAX_CONTENT_SIZE + 256;

/// Below the limit of AES-GCM in section 5.5.
const MAX_RECORDS_PER_KEY: u64 = 1 << 23;

const CHANGE_CIPHER_SPEC: u8 = 20;
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;

const CLOSE_NOTIFY: [u8; 2] = [1, 0];
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_WITH_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];

/// A sequence number and a key.
type Secrets = (u64, ConnectionTrafficSecrets);

/// Both directions of an established connection, without I/O.
pub(crate) struct RecordLayer {
    pub side: Side,
    sealing_key: TrafficKey,
    opening_key: TrafficKey,
    /// The sequence number at which `sealing_key` is replaced.
    pub(super) update_sequence_number: u64,
    partial_record: Vec<u8>,
    key_schedule: Box<dyn KeySchedule>,
}

impl RecordLayer {
    pub(super) fn new<Data: Send + Sync + 'static>(
        (secrets, key_schedule): (ExtractedSecrets, KernelConnection<Data>),
        side: Side,
    ) -> Self {
        Self {
            side,
            sealing_key: TrafficKey::new(secrets.tx),
            opening_key: TrafficKey::new(secrets.rx),
            update_sequence_number: MAX_RECORDS_PER_KEY,
            partial_record: Vec::new(),
            key_schedule: Box::new(key_schedule),
        }
    }

    /// Returns a value that is unique to the connection, and the same at both ends until either
    /// updates its key.
    pub fn derive_name(&self) -> u64 {
        let mut vectors = [self.sealing_key.iv.as_ref(), self.opening_key.iv.as_ref()];
        vectors.sort();
        let hash = digest::digest(&digest::SHA256, &vectors.concat());
        u64::from_le_bytes(*hash.as_ref().first_chunk().expect("the hash has 32 bytes"))
    }

    /// Appends the records that carry `plaintext` to `output`.
    pub fn seal_records(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        for content in plaintext.chunks(MAX_CONTENT_SIZE) {
            if self.sealing_key.sequence_number >= self.update_sequence_number {
                self.sealing_key.seal_record(HANDSHAKE, &KEY_UPDATE, output);
                self.sealing_key = TrafficKey::new(self.key_schedule.update_sealing_key()?);
                self.update_sequence_number = MAX_RECORDS_PER_KEY;
            }
            self.sealing_key
                .seal_record(APPLICATION_DATA, content, output);
        }
        Ok(())
    }

    pub(super) fn seal_close_notify(&mut self, output: &mut Vec<u8>) {
        self.sealing_key.seal_record(ALERT, &CLOSE_NOTIFY, output);
    }

    /// Appends the data of the records that `ciphertext` completes to `plaintext`.
    ///
    /// After an error, `plaintext` ends with the last valid record, and this must not be called
    /// again. An orderly close is an error of the kind `UnexpectedEof`.
    pub fn open_records(
        &mut self,
        mut ciphertext: &[u8],
        plaintext: &mut Vec<u8>,
    ) -> io::Result<()> {
        while !ciphertext.is_empty() {
            if self.partial_record.is_empty()
                && let Some(record) = ciphertext.split_off(..get_known_size(ciphertext)?)
            {
                self.open_record(record, plaintext)?;
                continue;
            }
            let missing_size = get_known_size(&self.partial_record)? - self.partial_record.len();
            let part;
            (part, ciphertext) = ciphertext.split_at(missing_size.min(ciphertext.len()));
            self.partial_record.reserve_exact(missing_size);
            self.partial_record.extend_from_slice(part);
            if self.partial_record.len() == get_known_size(&self.partial_record)? {
                let record = mem::take(&mut self.partial_record);
                self.open_record(&record, plaintext)?;
            }
        }
        Ok(())
    }

    fn open_record(&mut self, record: &[u8], plaintext: &mut Vec<u8>) -> io::Result<()> {
        let (header, body) = record.split_at(HEADER_SIZE);
        let start = plaintext.len();
        plaintext.extend_from_slice(body);
        let data_size = self
            .opening_key
            .open_body(header, &mut plaintext[start..])
            .and_then(|(content_type, content)| self.handle_content(content_type, content));
        plaintext.truncate(start + data_size.as_ref().unwrap_or(&0));
        data_size.map(drop)
    }

    /// Returns how many bytes of `content` are application data.
    fn handle_content(&mut self, content_type: u8, content: &[u8]) -> io::Result<usize> {
        match content_type {
            APPLICATION_DATA => Ok(content.len()),
            HANDSHAKE if content == KEY_UPDATE || content == KEY_UPDATE_WITH_REQUEST => {
                self.opening_key = TrafficKey::new(self.key_schedule.update_opening_key()?);
                if content == KEY_UPDATE_WITH_REQUEST {
                    self.update_sequence_number = 0;
                }
                Ok(0)
            }
            ALERT if content == CLOSE_NOTIFY => Err(io::ErrorKind::UnexpectedEof.into()),
            ALERT if content.len() == 2 => Err(convert_error(rustls::Error::AlertReceived(
                content[1].into(),
            ))),
            _ => Err(convert_error(format!(
                "unexpected TLS record of content type {content_type}"
            ))),
        }
    }
}

struct TrafficKey {
    key: aead::LessSafeKey,
    iv: Iv,
    sequence_number: u64,
}

impl TrafficKey {
    fn new((sequence_number, secrets): Secrets) -> Self {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => {
                (&aead::CHACHA20_POLY1305, key, iv)
            }
            _ => unreachable!("the provider has no other cipher suite"),
        };
        let key = aead::UnboundKey::new(algorithm, key.as_ref());
        Self {
            key: aead::LessSafeKey::new(key.expect("the key has the algorithm's length")),
            iv,
            sequence_number,
        }
    }

    fn seal_record(&mut self, content_type: u8, content: &[u8], output: &mut Vec<u8>) {
        let header = make_tls13_aad(content.len() + 1 + aead::MAX_TAG_LEN);
        output.extend(header);
        let start = output.len();
        output.extend_from_slice(content);
        output.push(content_type);
        let nonce = self.advance_nonce();
        let tag = self.key.seal_in_place_separate_tag(
            nonce,
            aead::Aad::from(header),
            &mut output[start..],
        );
        output.extend_from_slice(tag.expect("a record is below the length limit").as_ref());
    }

    /// Decrypts `body` in place. Returns the content type and the content.
    fn open_body<'a>(&mut self, header: &[u8], body: &'a mut [u8]) -> io::Result<(u8, &'a [u8])> {
        let nonce = self.advance_nonce();
        let padded = self
            .key
            .open_in_place(nonce, aead::Aad::from(header), body)
            .map_err(|_| convert_error(rustls::Error::DecryptError))?;
        let type_index = padded.iter().rposition(|&byte| byte != 0);
        let type_index =
            type_index.ok_or_else(|| convert_error("a TLS record has no content type"))?;
        Ok((padded[type_index], &padded[..type_index]))
    }

    fn advance_nonce(&mut self) -> aead::Nonce {
        let nonce = Nonce::new(&self.iv, self.sequence_number);
        self.sequence_number += 1;
        aead::Nonce::assume_unique_for_key(nonce.0)
    }
}

/// A [`KernelConnection`] of either side.
trait KeySchedule: Send + Sync {
    fn update_sealing_key(&mut self) -> io::Result<Secrets>;
    fn update_opening_key(&mut self) -> io::Result<Secrets>;
}

impl<Data: Send + Sync> KeySchedule for KernelConnection<Data> {
    fn update_sealing_key(&mut self) -> io::Result<Secrets> {
        self.update_tx_secret().map_err(convert_error)
    }

    fn update_opening_key(&mut self) -> io::Result<Secrets> {
        self.update_rx_secret().map_err(convert_error)
    }
}

/// Returns the size of the record that starts with `header`, including the header.
pub(super) fn parse_record_size(header: &[u8; HEADER_SIZE]) -> io::Result<usize> {
    let size = HEADER_SIZE + usize::from(u16::from_be_bytes([header[3], header[4]]));
    match header {
        [CHANGE_CIPHER_SPEC..=APPLICATION_DATA, 3, ..] if size <= MAX_RECORD_SIZE => Ok(size),
        _ => Err(convert_error(format!(
            "invalid TLS record header {header:02x?}"
        ))),
    }
}

/// Returns the size of the first record of `bytes`, or that of a header while it is incomplete.
fn get_known_size(bytes: &[u8]) -> io::Result<usize> {
    bytes
        .first_chunk()
        .map_or(Ok(HEADER_SIZE), parse_record_size)
}

pub(super) fn convert_error(
    error: impl Into<Box<dyn std::error::Error + Send + Sync>>,
) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
