//! What the caller chooses for each stream or lookup.

use std::fmt;

/// The default shares circuits with all other default streams, and reaches no private name.
#[derive(Clone, Debug, Default)]
pub struct StreamOptions {
    pub isolation: IsolationToken,
    pub name_access: NameAccess,
}

/// Streams with different tokens never share a circuit. All default tokens are equal.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct IsolationToken(Vec<u8>);

/// Which endpoints exist for a request.
///
/// A stream to an endpoint carries the client's identity. A web page can make a browser request any
/// name, so it could otherwise act as the user, and learn which names the user has configured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum NameAccess {
    /// Only endpoints with `allow_any_program`. Any other fails like a name that is not configured.
    #[default]
    Public,
    /// Every endpoint. For requests whose destination the user has chosen.
    Private,
}

impl IsolationToken {
    /// Returns a token that equals only its clones.
    pub fn generate() -> Self {
        Self::default().derive_child(&rand::random::<[u8; 16]>())
    }

    /// Returns a token that equals only those derived from an equal parent with an equal `label`.
    pub fn derive_child(&self, label: &[u8]) -> Self {
        Self([&self.0, &label.len().to_le_bytes()[..], label].concat())
    }
}

/// A label may be a password.
impl fmt::Debug for IsolationToken {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("IsolationToken(..)")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn derive_token(labels: &[&str]) -> IsolationToken {
        let derive = |parent: IsolationToken, label: &&str| parent.derive_child(label.as_bytes());
        labels.iter().fold(IsolationToken::default(), derive)
    }

    #[test]
    fn only_equal_sequences_of_labels_give_equal_tokens() {
        assert_eq!(derive_token(&["a", "b"]), derive_token(&["a", "b"]));
        let derived =
            [&[][..], &[""], &["", ""], &["ab"], &["a", "b"], &["ab", ""]].map(derive_token);
        let generated = [IsolationToken::generate(), IsolationToken::generate()];
        assert_eq!(
            HashSet::<_>::from_iter(derived.iter().chain(&generated)).len(),
            8
        );
    }
}
