//! Derivation of one secret from another.

use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use zeroize::Zeroizing;

/// Returns HKDF-SHA256 of `secret`. Each `label` gives an independent result.
pub fn derive_secret(secret: &[u8], label: &[u8]) -> Zeroizing<[u8; 32]> {
    let mut output = Zeroizing::new([0; 32]);
    Salt::new(HKDF_SHA256, b"finchway directory 1")
        .extract(secret)
        .expand(&[label], HKDF_SHA256)
        .and_then(|material| material.fill(&mut *output))
        .expect("the output has the length of a SHA-256 hash");
    output
}
