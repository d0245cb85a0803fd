//! The source of keys, tokens and other secrets.

use zeroize::Zeroizing;

/// Returns `SIZE` bytes from the cryptography library's generator.
pub fn generate_secret<const SIZE: usize>() -> Zeroizing<[u8; SIZE]> {
    let mut secret = Zeroizing::new([0; SIZE]);
    aws_lc_rs::rand::fill(&mut *secret).expect("the random generator aborts instead of failing");
    secret
}
