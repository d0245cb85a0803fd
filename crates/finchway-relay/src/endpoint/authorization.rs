//! The clients that may use an endpoint.

use std::collections::BTreeSet;

use finchway_protocol::identity::{Identity, ParseIdentityError};
use serde::{Deserialize, Serialize};

const WILDCARD: &str = "*";

/// Its serialized form is a list of identities, or `["*"]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>", into = "Vec<String>")]
pub enum AuthorizedClients {
    Everyone,
    Listed(BTreeSet<Identity>),
}

#[derive(Debug, thiserror::Error)]
pub enum ParseClientsError {
    #[error(r#""*" makes the service public, so it must be the only entry"#)]
    WildcardWithOthers,
    #[error("entry {number} is invalid: {cause}")]
    Identity {
        number: usize,
        cause: ParseIdentityError,
    },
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

impl TryFrom<Vec<String>> for AuthorizedClients {
    type Error = ParseClientsError;

    fn try_from(entries: Vec<String>) -> Result<Self, Self::Error> {
        let parse_entry = |(entry, number): (&String, _)| {
            entry
                .parse()
                .map_err(|cause| ParseClientsError::Identity { number, cause })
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

impl From<AuthorizedClients> for Vec<String> {
    fn from(clients: AuthorizedClients) -> Self {
        match clients {
            AuthorizedClients::Everyone => vec![WILDCARD.to_owned()],
            AuthorizedClients::Listed(identities) => {
                identities.iter().map(Identity::to_string).collect()
            }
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
