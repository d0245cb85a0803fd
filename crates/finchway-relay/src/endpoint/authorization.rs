//! The clients that may use an endpoint or a hidden service.

use std::{collections::BTreeSet, fmt::Display, str::FromStr};

use finchway_protocol::identity::Identity;
use serde::{Deserialize, Serialize};

const WILDCARD: &str = "*";

/// Its serialized form is a list of keys, or `["*"]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>", into = "Vec<String>")]
#[serde(bound(
    serialize = "Key: Clone + Display",
    deserialize = "Key: Ord + FromStr<Err: Display>"
))]
pub enum AuthorizedClients<Key = Identity> {
    Everyone,
    Listed(BTreeSet<Key>),
}

#[derive(Debug, thiserror::Error)]
pub enum ParseClientsError {
    #[error(r#""*" makes the service public, so it must be the only entry"#)]
    WildcardWithOthers,
    #[error("entry {number} is invalid: {cause}")]
    Key { number: usize, cause: String },
}

impl AuthorizedClients {
    /// `identity` is `None` for a client that has not proved one.
    pub(super) fn allows_client(&self, identity: Option<&Identity>) -> bool {
        match self {
            Self::Everyone => true,
            Self::Listed(identities) => {
                identity.is_some_and(|identity| identities.contains(identity))
            }
        }
    }
}

impl<Key: Ord + FromStr<Err: Display>> TryFrom<Vec<String>> for AuthorizedClients<Key> {
    type Error = ParseClientsError;

    fn try_from(entries: Vec<String>) -> Result<Self, Self::Error> {
        let parse_entry = |(entry, number): (&String, _)| {
            entry
                .parse::<Key>()
                .map_err(|cause| ParseClientsError::Key {
                    number,
                    cause: cause.to_string(),
                })
        };
        match entries.iter().any(|entry| entry.trim() == WILDCARD) {
            true if entries.len() == 1 => Ok(Self::Everyone),
            true => Err(ParseClientsError::WildcardWithOthers),
            false => entries
                .iter()
                .zip(1..)
                .map(parse_entry)
                .collect::<Result<_, _>>()
                .map(Self::Listed),
        }
    }
}

impl<Key: Display> From<AuthorizedClients<Key>> for Vec<String> {
    fn from(clients: AuthorizedClients<Key>) -> Self {
        match clients {
            AuthorizedClients::Everyone => vec![WILDCARD.to_owned()],
            AuthorizedClients::Listed(keys) => keys.iter().map(Key::to_string).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_entries(entries: &[&str]) -> Result<AuthorizedClients, ParseClientsError> {
        entries
            .iter()
            .map(|&entry| entry.to_owned())
            .collect::<Vec<_>>()
            .try_into()
    }

    #[test]
    fn only_a_lone_wildcard_makes_the_service_public() {
        let identity = Identity([1; 32]);
        assert!(parse_entries(&["*"]).unwrap().allows_client(None));
        assert!(!parse_entries(&[]).unwrap().allows_client(Some(&identity)));
        assert!(parse_entries(&["*", &identity.to_string()]).is_err());
        let error = parse_entries(&[&identity.to_string(), "abc"]).unwrap_err();
        assert!(
            error.to_string().starts_with("entry 2 is invalid"),
            "{error}"
        );
    }
}
