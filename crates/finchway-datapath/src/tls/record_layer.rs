//! The records of an established connection (RFC 8446, section 5). The cipher reads one of the
//! caller's buffers and writes another, so no byte is copied.

use std::{io, mem};

use aws_lc_rs::{aead, digest};
use rustls::{
    ConnectionTrafficSecrets, ContentType, ExtractedSecrets,
    client::ClientConnectionData,
    crypto::cipher::{Iv, Nonce, make_tls13_aad},
    kernel::KernelConnection,
    server::ServerConnectionData,
};

use super::convert_error;

const HEADER_SIZE: usize = 5;
const TAG_SIZE: usize = aead::MAX_TAG_LEN;
const MAX_CONTENT_SIZE: usize = 1 << 14;
pub(super) const MAX_RECORD_SIZE: usize = HEADER_SIZE + MAX_CONTENT_SIZE + 256;

/// Below the limit for AES-GCM in section 5.5.
const MAX_RECORDS_PER_KEY: u64 = 1 << 23;

const CLOSE_NOTIFY: &[u8] = &[1, 0];
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
const KEY_UPDATE_WITH_REQUEST: &[u8] = &[24, 0, 0, 1, 1];

/// Both directions of a connection.
pub struct RecordLayer {
    sealing_key: TrafficKey,
    opening_key: TrafficKey,
    /// The sequence number at which `sealing_key` is replaced.
    pub(super) update_sequence_number: u64,
    partial_record: Vec<u8>,
    key_schedule: Box<KeySchedule>,
}

pub(super) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

impl RecordLayer {
    pub(super) fn new(secrets: ExtractedSecrets, key_schedule: KeySchedule) -> Self {
        Self {
            sealing_key: TrafficKey::new(secrets.tx),
            opening_key: TrafficKey::new(secrets.rx),
            update_sequence_number: MAX_RECORDS_PER_KEY,
            partial_record: Vec::new(),
            key_schedule: key_schedule.into(),
        }
    }

    pub fn is_initiator(&self) -> bool {
        matches!(*self.key_schedule, KeySchedule::Client(_))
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
                self.update_sealing_key(output)?;
            }
            (self.sealing_key).seal_record(ContentType::ApplicationData, content, output);
        }
        Ok(())
    }

    pub fn seal_close_notify(&mut self, output: &mut Vec<u8>) {
        (self.sealing_key).seal_record(ContentType::Alert, CLOSE_NOTIFY, output);
    }

    /// Appends the data of the records that `ciphertext` completes to `plaintext`.
    ///
    /// After an error, `plaintext` ends with the last valid record, and this must not be called
    /// again. An orderly close is an error of the kind `UnexpectedEof`.
    pub fn open_records(
        &mut self,
        mut ciphertext: &[u8],
        plaintext: &mut PlaintextBuffer,
    ) -> io::Result<()> {
        while !ciphertext.is_empty() {
            if self.partial_record.is_empty()
                && let Some(record) = ciphertext.split_off(..parse_record_size(ciphertext)?)
            {
                self.open_record(record, plaintext)?;
                continue;
            }
            let missing_size = parse_record_size(&self.partial_record)? - self.partial_record.len();
            let part;
            (part, ciphertext) = ciphertext.split_at(missing_size.min(ciphertext.len()));
            self.partial_record.reserve_exact(missing_size);
            self.partial_record.extend_from_slice(part);
            if self.partial_record.len() == parse_record_size(&self.partial_record)? {
                let record = mem::take(&mut self.partial_record);
                self.open_record(&record, plaintext)?;
            }
        }
        Ok(())
    }

    fn open_record(&mut self, record: &[u8], plaintext: &mut PlaintextBuffer) -> io::Result<()> {
        let output = plaintext.reserve_bytes(record.len());
        match self.opening_key.open_record(record, output)? {
            (ContentType::ApplicationData, content) => plaintext.length += content.len(),
            (ContentType::Handshake, KEY_UPDATE) => self.update_opening_key()?,
            (ContentType::Handshake, KEY_UPDATE_WITH_REQUEST) => {
                self.update_sequence_number = 0;
                self.update_opening_key()?;
            }
            (ContentType::Alert, CLOSE_NOTIFY) => return Err(io::ErrorKind::UnexpectedEof.into()),
            (ContentType::Alert, &[_, description]) => {
                let error = rustls::Error::AlertReceived(description.into());
                return Err(convert_error(error));
            }
            (content_type, _) => {
                let message = format!("unexpected TLS record of type {content_type:?}");
                return Err(convert_error(message));
            }
        }
        Ok(())
    }

    fn update_sealing_key(&mut self, output: &mut Vec<u8>) -> io::Result<()> {
        (self.sealing_key).seal_record(ContentType::Handshake, KEY_UPDATE, output);
        let secrets = match &mut *self.key_schedule {
            KeySchedule::Client(keys) => keys.update_tx_secret(),
            KeySchedule::Server(keys) => keys.update_tx_secret(),
        };
        self.sealing_key = TrafficKey::new(secrets.map_err(convert_error)?);
        self.update_sequence_number = MAX_RECORDS_PER_KEY;
        Ok(())
    }

    fn update_opening_key(&mut self) -> io::Result<()> {
        let secrets = match &mut *self.key_schedule {
            KeySchedule::Client(keys) => keys.update_rx_secret(),
            KeySchedule::Server(keys) => keys.update_rx_secret(),
        };
        self.opening_key = TrafficKey::new(secrets.map_err(convert_error)?);
        Ok(())
    }
}

/// Decrypted bytes. Unlike a `Vec`, it initializes its capacity only once.
#[derive(Default)]
pub struct PlaintextBuffer {
    storage: Vec<u8>,
    length: usize,
}

impl PlaintextBuffer {
    pub fn as_slice(&self) -> &[u8] {
        &self.storage[..self.length]
    }

    pub fn replace_contents(&mut self, bytes: &[u8]) {
        self.length = 0;
        self.reserve_bytes(bytes.len()).copy_from_slice(bytes);
        self.length = bytes.len();
    }

    /// Returns the `size` bytes after the contents.
    fn reserve_bytes(&mut self, size: usize) -> &mut [u8] {
        if self.storage.len() < self.length + size {
            self.storage.resize(self.length + size, 0);
        }
        &mut self.storage[self.length..][..size]
    }
}

struct TrafficKey {
    key: aead::LessSafeKey,
    iv: Iv,
    sequence_number: u64,
}

impl TrafficKey {
    fn new((sequence_number, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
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

    fn seal_record(&mut self, content_type: ContentType, content: &[u8], output: &mut Vec<u8>) {
        let header = make_tls13_aad(content.len() + 1 + TAG_SIZE);
        output.extend(header);
        let (nonce, trailer) = (self.advance_nonce(), [content_type.into()]);
        self.key
            .seal_out_of_place_append(nonce, aead::Aad::from(header), content, &trailer, output)
            .expect("a record is below the cipher's length limit");
    }

    /// Decrypts `record` into `output`, which is at least as long, and returns its content.
    fn open_record<'a>(
        &mut self,
        record: &[u8],
        output: &'a mut [u8],
    ) -> io::Result<(ContentType, &'a [u8])> {
        let create_error = || convert_error(rustls::Error::DecryptError);
        let (header, body) = record.split_at(HEADER_SIZE);
        let (ciphertext, tag) = (body.split_last_chunk::<TAG_SIZE>()).ok_or_else(create_error)?;
        let (nonce, padded) = (self.advance_nonce(), &mut output[..ciphertext.len()]);
        self.key
            .open_separate_gather(nonce, aead::Aad::from(header), ciphertext, tag, padded)
            .map_err(|_| create_error())?;
        let type_index = (padded.iter().rposition(|&byte| byte != 0))
            .ok_or_else(|| convert_error("a TLS record has no content type"))?;
        Ok((padded[type_index].into(), &padded[..type_index]))
    }

    fn advance_nonce(&mut self) -> aead::Nonce {
        let nonce = Nonce::new(&self.iv, self.sequence_number);
        self.sequence_number += 1;
        aead::Nonce::assume_unique_for_key(nonce.0)
    }
}

/// Returns the size of the first record of `bytes`, or that of a header while it is incomplete.
pub(super) fn parse_record_size(bytes: &[u8]) -> io::Result<usize> {
    let Some(header) = bytes.first_chunk::<HEADER_SIZE>() else {
        return Ok(HEADER_SIZE);
    };
    let size = HEADER_SIZE + usize::from(u16::from_be_bytes([header[3], header[4]]));
    match header {
        // The content types of TLS 1.3, and the major version.
        [20..=23, 3, ..] if size <= MAX_RECORD_SIZE => Ok(size),
        _ => Err(convert_error(format!(
            "invalid TLS record header {header:02x?}"
        ))),
    }
}
