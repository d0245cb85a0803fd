//! Separates the tokens of the far ends that share one process.

/// A secret that a far end combines with every token that it receives.
///
/// A process has one table of streams and one of standbys. Without scopes, a client could open a stream
/// at one hidden service and resume it at another, and so learn that they have the same host.
/// Exits and endpoints have the default scope, which changes no token.
#[derive(Clone, Copy, Default)]
pub struct TokenScope([u8; 16]);

impl TokenScope {
    pub fn generate() -> Self {
        Self(*finchway_protocol::random::generate_secret())
    }

    /// Maps a token on the wire to its key in the process's tables, and that key back to the token.
    pub(crate) fn convert_token(self, token: [u8; 16]) -> [u8; 16] {
        std::array::from_fn(|index| token[index] ^ self.0[index])
    }
}
