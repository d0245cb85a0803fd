//! The source of keys, tokens and other secrets.

use rand::{TryRng, rngs::SysRng};
use zeroize::Zeroizing;

/// Returns `SIZE` bytes from the kernel's generator. The cryptography library's own also draws on
/// the CPU's timing, so a run in virtual time could not be repeated.
pub fn generate_secret<const SIZE: usize>() -> Zeroizing<[u8; SIZE]> {
    let mut secret = Zeroizing::new([0; SIZE]);
    let result = SysRng.try_fill_bytes(&mut *secret);
    result.expect("getrandom blocks instead of failing");
    secret
}
