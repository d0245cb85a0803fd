//! Onion layers: one AES-128-GCM layer per hop, in both directions.
//!
//! The layer of the hop at `position` covers a cell up to its last `16 * position` bytes, and its
//! tag is the last 16 bytes of that range. Bytes after the range are zero and every hop checks
//! them, so no bit of a cell can change without the next honest hop closing the circuit. The nonce
//! is a cell counter, which gives a repeated, dropped or reordered cell the same result.

use std::fmt;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use zeroize::Zeroizing;

use crate::{
    ProtocolError, cell::CellSize, extension::ExtensionSet, handshake::HopKeys,
    reason::TeardownReason, wire::implement_wire_with_postcard,
};

pub const TAG_SIZE: usize = 16;

/// Today's longest circuit has four hops. Every relay checks [`REPORT_SIZE`], which follows from this
/// limit, so no extension can raise it. Each further hop adds 16 bytes to every teardown.
pub const MAX_HOP_COUNT: usize = 6;

/// Cells that one key may protect: 2^39 AES blocks, an attacker advantage of about 2^-50.
const MAX_CELL_COUNT: u64 = 1 << 32;

/// A reason and room for every hop's tag, so that the length does not show which hop reported.
pub const REPORT_SIZE: usize = 1 + TAG_SIZE * MAX_HOP_COUNT;

/// Separates the nonces of reports from each other and from those of cells (0).
///
/// A report overtakes queued cells, so each kind has a counter of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReportKind {
    Teardown = 1,
    Draining = 2,
}

/// A [`TeardownReason`] under the layers of the reporting hop and of the earlier hops it passed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedReport(#[serde(with = "serde_bytes")] pub Vec<u8>);

/// A report as the client reads it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    /// The position of the hop whose next link is concerned, or `None` for this node's own link.
    pub position: Option<u8>,
    pub reason: TeardownReason,
}

/// The secret that names a circuit at both its ends.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CircuitToken(pub [u8; 16]);

implement_wire_with_postcard!(SealedReport, CircuitToken);

impl fmt::Debug for CircuitToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CircuitToken(redacted)")
    }
}

/// The layers that one node holds for a circuit: one per hop at the client, its own at a relay.
#[derive(Default)]
pub struct Onion {
    /// A relay's one layer is inline, which saves a cache miss.
    layers: SmallVec<[Layer; 1]>,
}

impl Onion {
    pub fn for_hop(position: u8, keys: &HopKeys) -> Self {
        Self {
            layers: smallvec![Layer::new(
                position.into(),
                &keys.backward,
                &keys.forward,
                keys.extensions
            )],
        }
    }

    /// Appends the client's layer for the next hop.
    pub fn add_hop(&mut self, keys: &HopKeys) {
        let layer = Layer::new(
            self.layers.len(),
            &keys.forward,
            &keys.backward,
            keys.extensions,
        );
        self.layers.push(layer);
    }

    /// Appends a hop's own layer to those of a circuit that the same node has built.
    pub fn add_far_end_layer(&mut self, keys: &HopKeys) {
        let layer = Layer::new(
            self.layers.len(),
            &keys.backward,
            &keys.forward,
            keys.extensions,
        );
        self.layers.push(layer);
    }

    pub fn is_empty(&self) -> bool {
        self.layers.is_empty()
    }

    pub fn get_last_position(&self) -> Option<u8> {
        self.layers.last().map(|layer| layer.position as u8)
    }

    /// Returns the circuit's name at its last hop so far.
    pub fn get_token(&self) -> Option<CircuitToken> {
        self.layers.last().map(|layer| layer.token)
    }

    /// Returns the extensions that the client and the last hop so far have negotiated.
    pub fn get_extensions(&self) -> ExtensionSet {
        let layer = self.layers.last();
        layer.map(|layer| layer.extensions).unwrap_or_default()
    }

    /// Returns how many bytes at the start of a cell hold messages for, or from, the last layer.
    pub fn get_payload_size(&self, size: CellSize) -> usize {
        size.to_bytes() - self.get_overhead()
    }

    /// Encrypts `cell` in place. Its bytes after the payload must be zero.
    pub fn seal_cell(&mut self, cell: &mut [u8]) -> Result<(), ProtocolError> {
        check_padding(&cell[cell.len() - self.get_overhead()..])?;
        for layer in self.layers.iter_mut().rev() {
            let end = cell.len() - TAG_SIZE * layer.position;
            let nonce = layer.sealing.advance_nonce()?;
            layer.sealing.seal_bytes(nonce, &mut cell[..end]);
        }
        Ok(())
    }

    /// Like [`Self::seal_cell`], but writes to `output`, which has the length of `cell`.
    pub fn seal_cell_into(&mut self, cell: &[u8], output: &mut [u8]) -> Result<(), ProtocolError> {
        let [layer] = &mut self.layers[..] else {
            output.copy_from_slice(cell);
            return self.seal_cell(output);
        };
        let (text, padding) = cell.split_at(cell.len() - TAG_SIZE * (layer.position + 1));
        check_padding(padding)?;
        let (ciphertext, trailer) = output.split_at_mut(text.len());
        trailer.fill(0);
        let (nonce, tag) = (layer.sealing.advance_nonce()?, &mut trailer[..TAG_SIZE]);
        (layer.sealing.get_cipher())
            .seal_out_of_place_scatter(nonce, Aad::empty(), text, ciphertext, &[], tag)
            .expect("a cell is below GCM's length limit");
        Ok(())
    }

    /// Decrypts `cell` in place, zeroes the tags, and returns the payload.
    pub fn open_cell<'a>(&mut self, cell: &'a mut [u8]) -> Result<&'a [u8], ProtocolError> {
        if self.layers.is_empty() {
            return Err(ProtocolError::Unexpected("a cell before the handshake"));
        }
        for layer in &mut self.layers {
            let (covered, padding) = cell.split_at_mut(cell.len() - TAG_SIZE * layer.position);
            check_padding(padding)?;
            let nonce = layer.opening.advance_nonce()?;
            layer.opening.open_bytes(nonce, covered)?;
        }
        Ok(&cell[..cell.len() - self.get_overhead()])
    }

    pub fn has_expanded_keys(&self) -> bool {
        (self.layers.iter())
            .any(|layer| layer.sealing.cipher.is_some() || layer.opening.cipher.is_some())
    }

    /// Frees the expanded keys that have not been used since the previous call.
    pub fn release_unused_ciphers(&mut self) {
        for layer in &mut self.layers {
            layer.sealing.release_unused_cipher();
            layer.opening.release_unused_cipher();
        }
    }

    /// Seals this hop's own report.
    pub fn create_report(
        &mut self,
        kind: ReportKind,
        reason: TeardownReason,
    ) -> Result<SealedReport, ProtocolError> {
        let mut bytes = vec![0; REPORT_SIZE];
        bytes[0] = reason as u8;
        self.seal_report(kind, SealedReport(bytes))
    }

    /// Adds this hop's layer to a later hop's report, so that earlier hops cannot recognize it.
    pub fn wrap_report(
        &mut self,
        kind: ReportKind,
        report: SealedReport,
    ) -> Result<SealedReport, ProtocolError> {
        if report.0.len() != REPORT_SIZE {
            return Err(ProtocolError::ReportLength(report.0.len()));
        }
        let (text, padding) = report.0.split_at(REPORT_SIZE - self.get_overhead());
        check_padding(padding)?;
        // The client would take an unsealed reason for this hop's own.
        if decode_reason(text).is_some() {
            return Err(ProtocolError::Authentication);
        }
        self.seal_report(kind, report)
    }

    /// Reads a report at the client. An invalid one is charged to the last hop whose layer is valid.
    pub fn open_report(
        &mut self,
        kind: ReportKind,
        SealedReport(mut bytes): SealedReport,
    ) -> Report {
        let mut position = None;
        for (index, layer) in (0..).zip(&mut self.layers) {
            let nonce = layer.advance_report_nonce(kind);
            if bytes.len() != REPORT_SIZE - TAG_SIZE * layer.position
                || nonce
                    .and_then(|nonce| layer.opening.open_bytes(nonce, &mut bytes))
                    .is_err()
            {
                let reason = TeardownReason::ProtocolViolation;
                return Report { position, reason };
            }
            position = Some(index);
            bytes.truncate(bytes.len() - TAG_SIZE);
            if let Some(reason) = decode_reason(&bytes) {
                return Report { position, reason };
            }
        }
        // The report has overtaken the handshake of the hop that sealed it.
        Report {
            position,
            reason: TeardownReason::Neighbor,
        }
    }

    fn seal_report(
        &mut self,
        kind: ReportKind,
        SealedReport(mut bytes): SealedReport,
    ) -> Result<SealedReport, ProtocolError> {
        let [layer] = &mut self.layers[..] else {
            return Err(ProtocolError::Unexpected("a report before the handshake"));
        };
        let nonce = layer.advance_report_nonce(kind)?;
        let end = REPORT_SIZE - TAG_SIZE * layer.position;
        layer.sealing.seal_bytes(nonce, &mut bytes[..end]);
        Ok(SealedReport(bytes))
    }

    fn get_overhead(&self) -> usize {
        let hop_count = self.layers.last().map_or(0, |layer| layer.position + 1);
        TAG_SIZE * hop_count
    }
}

struct Layer {
    position: usize,
    sealing: DirectionKey,
    opening: DirectionKey,
    /// How many reports of each [`ReportKind`] this layer has sealed or opened.
    report_counts: [u8; 2],
    token: CircuitToken,
    extensions: ExtensionSet,
}

impl Layer {
    fn new(
        position: usize,
        sealing_key: &[u8; 32],
        opening_key: &[u8; 32],
        extensions: ExtensionSet,
    ) -> Self {
        assert!(
            position < MAX_HOP_COUNT,
            "position {position} is past the last hop"
        );
        Self {
            position,
            sealing: DirectionKey::new(sealing_key),
            opening: DirectionKey::new(opening_key),
            report_counts: [0; 2],
            extensions,
            // The ciphers use only the first half of each key.
            token: CircuitToken(std::array::from_fn(|index| {
                sealing_key[16 + index] ^ opening_key[16 + index]
            })),
        }
    }

    fn advance_report_nonce(&mut self, kind: ReportKind) -> Result<Nonce, ProtocolError> {
        let count = &mut self.report_counts[kind as usize - 1];
        *count = count.checked_add(1).ok_or(ProtocolError::KeyExhausted)?;
        Ok(build_nonce(kind as u8, u64::from(*count - 1)))
    }
}

struct DirectionKey {
    key: Zeroizing<[u8; 16]>,
    /// The expanded key takes 640 bytes, so it exists only while it is in use.
    cipher: Option<LessSafeKey>,
    is_used: bool,
    cell_count: u64,
}

impl DirectionKey {
    fn new(key_material: &[u8; 32]) -> Self {
        Self {
            key: std::array::from_fn(|index| key_material[index]).into(),
            cipher: None,
            is_used: false,
            cell_count: 0,
        }
    }

    fn get_cipher(&mut self) -> &LessSafeKey {
        self.is_used = true;
        self.cipher.get_or_insert_with(|| {
            let key = UnboundKey::new(&AES_128_GCM, &*self.key);
            LessSafeKey::new(key.expect("the key has the algorithm's length"))
        })
    }

    fn release_unused_cipher(&mut self) {
        if !std::mem::take(&mut self.is_used) {
            self.cipher = None;
        }
    }

    fn advance_nonce(&mut self) -> Result<Nonce, ProtocolError> {
        if self.cell_count == MAX_CELL_COUNT {
            return Err(ProtocolError::KeyExhausted);
        }
        self.cell_count += 1;
        Ok(build_nonce(0, self.cell_count - 1))
    }

    /// Encrypts `bytes` up to their last [`TAG_SIZE`], which receive the tag.
    fn seal_bytes(&mut self, nonce: Nonce, bytes: &mut [u8]) {
        let (text, tag_bytes) = bytes.split_at_mut(bytes.len() - TAG_SIZE);
        let tag = self
            .get_cipher()
            .seal_in_place_separate_tag(nonce, Aad::empty(), text);
        tag_bytes.copy_from_slice(tag.expect("a cell is below GCM's length limit").as_ref());
    }

    /// Reverses [`Self::seal_bytes`] and zeroes the tag.
    fn open_bytes(&mut self, nonce: Nonce, bytes: &mut [u8]) -> Result<(), ProtocolError> {
        let text = self.get_cipher().open_in_place(nonce, Aad::empty(), bytes);
        let text_length = text.map_err(|_| ProtocolError::Authentication)?.len();
        bytes[text_length..].fill(0);
        Ok(())
    }
}

fn build_nonce(domain: u8, counter: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[0] = domain;
    bytes[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}

/// Returns `None` unless `text` is a reason followed by zeros, which a sealed layer never is.
fn decode_reason(text: &[u8]) -> Option<TeardownReason> {
    let (&code, padding) = text.split_first()?;
    check_padding(padding).ok()?;
    Some(TeardownReason::from_repr(code).unwrap_or(TeardownReason::Unknown))
}

fn check_padding(padding: &[u8]) -> Result<(), ProtocolError> {
    match padding.iter().fold(0, |bits, byte| bits | byte) {
        0 => Ok(()),
        _ => Err(ProtocolError::Authentication),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_layer_frees_its_cipher_and_continues_with_the_next_nonce() {
        let keys = HopKeys {
            forward: [1; 32],
            backward: [2; 32],
            transcript_hash: [0; 32],
            extensions: ExtensionSet::default(),
        };
        let (mut hop, mut client) = (Onion::for_hop(0, &keys), Onion::default());
        client.add_hop(&keys);
        for _ in 0..2 {
            let mut cell = [0; 512];
            hop.seal_cell(&mut cell).unwrap();
            client.open_cell(&mut cell).unwrap();
            let has_cipher = [(); 2].map(|()| {
                hop.release_unused_ciphers();
                hop.layers[0].sealing.cipher.is_some()
            });
            assert_eq!(has_cipher, [true, false]);
        }
    }
}
