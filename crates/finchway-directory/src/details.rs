//! The parts of a record that later releases can extend: the operator's text, the capabilities and
//! the optional fields.

use serde::{Deserialize, Serialize};

use crate::{
    DirectoryError, ExitPolicy, Roles,
    codec::{
        MAX_UNKNOWN_FIELDS_SIZE, UnknownFields, decode_value, deserialize_bounded, deserialize_text,
    },
};

const MAX_NICKNAME_LENGTH: usize = 32;
const MAX_CONTACT_LENGTH: usize = 200;
const MAX_CAPABILITIES: usize = 64;
/// Version 4 of the link and circuit protocols. `docs/directory.md` assigns the numbers.
const LINK_CAPABILITY: u16 = 3;
/// The relay stores hidden services' descriptors, and serves as a third hop toward gateways and stores.
const STORE_CAPABILITY: u16 = 8;
/// The relay joins the circuits of hidden services and their clients.
const GATEWAY_CAPABILITY: u16 = 9;
/// The relay knows the frame and the circuit purpose `Excess`.
const EXCESS_CAPABILITY: u16 = 10;
/// Versions 2 and 3, of the releases 0.2.0 and 0.3.0.
const OUTDATED_LINK_CAPABILITIES: [u16; 2] = [1, 2];

/// The default has no text, and the capabilities of this release.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RelayDetails {
    /// Neither unique nor verified. Empty if the operator has set none.
    #[serde(deserialize_with = "deserialize_text::<_, MAX_NICKNAME_LENGTH>")]
    pub nickname: Box<str>,
    #[serde(deserialize_with = "deserialize_text::<_, MAX_CONTACT_LENGTH>")]
    pub contact: Box<str>,
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_CAPABILITIES>")]
    pub capabilities: Vec<u16>,
    pub(crate) unknown_fields: UnknownFields,
}

/// The start of a record's `unknown_fields`, which release 0.3.0 forwards without reading them.
#[derive(Serialize, Deserialize)]
struct OptionalFields {
    #[serde(deserialize_with = "ExitPolicy::deserialize_summary")]
    datagram_policy: ExitPolicy,
}

impl Default for RelayDetails {
    fn default() -> Self {
        Self::new("", "")
    }
}

impl RelayDetails {
    pub fn new(nickname: &str, contact: &str) -> Self {
        Self {
            nickname: nickname.trim().into(),
            contact: contact.trim().into(),
            capabilities: vec![
                LINK_CAPABILITY,
                STORE_CAPABILITY,
                EXCESS_CAPABILITY,
                GATEWAY_CAPABILITY,
            ],
            unknown_fields: UnknownFields::default(),
        }
    }

    pub fn with_gateway(mut self, is_gateway: bool) -> Self {
        self.capabilities
            .retain(|capability| *capability != GATEWAY_CAPABILITY);
        self.capabilities
            .extend(is_gateway.then_some(GATEWAY_CAPABILITY));
        self
    }

    /// Publishes a summary of `policy`, unless it accepts nothing.
    pub fn with_datagram_policy(mut self, policy: &ExitPolicy) -> Self {
        if policy.has_accept_rule() {
            let datagram_policy = policy.to_summary();
            self.unknown_fields = UnknownFields::from_value(&OptionalFields { datagram_policy });
        }
        self
    }

    /// Returns a summary that may accept more than the exit does. An absent or malformed one accepts nothing.
    pub fn decode_datagram_policy(&self) -> ExitPolicy {
        let fields = decode_value::<OptionalFields>(self.unknown_fields.as_bytes());
        fields.map_or(ExitPolicy::REJECT_ALL, |fields| fields.datagram_policy)
    }

    /// Returns whether a relay with these details and `roles` is a gateway of hidden services.
    pub fn is_gateway(&self, roles: Roles) -> bool {
        roles.middle && self.capabilities.contains(&GATEWAY_CAPABILITY)
    }

    pub fn supports_excess_purpose(&self) -> bool {
        self.capabilities.contains(&EXCESS_CAPABILITY)
    }

    pub(crate) fn is_store(&self) -> bool {
        self.capabilities.contains(&STORE_CAPABILITY)
    }

    /// Returns whether this release can build circuits through the relay.
    pub(crate) fn is_compatible(&self) -> bool {
        self.capabilities.contains(&LINK_CAPABILITY)
    }

    /// Returns whether the relay has an earlier link protocol instead of this release's.
    pub(crate) fn is_outdated(&self) -> bool {
        let has_capability = |capability| self.capabilities.contains(capability);
        !self.is_compatible() && OUTDATED_LINK_CAPABILITIES.iter().any(has_capability)
    }

    pub(crate) fn validate(&self) -> Result<(), DirectoryError> {
        let size = self.unknown_fields.as_bytes().len();
        if size > MAX_UNKNOWN_FIELDS_SIZE {
            return Err(DirectoryError::InvalidSetting {
                key: "datagram_policy",
                cause: format!(
                    "needs {size} bytes in the directory, expected at most \
                     {MAX_UNKNOWN_FIELDS_SIZE}; use fewer rules"
                ),
            });
        }
        validate_text("nickname", &self.nickname, MAX_NICKNAME_LENGTH)?;
        validate_text("contact", &self.contact, MAX_CONTACT_LENGTH)
    }
}

/// Returns whether a terminal would interpret `character`, or reorder the text around it.
pub fn is_control_character(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn validate_text(key: &'static str, text: &str, max_length: usize) -> Result<(), DirectoryError> {
    let length = text.chars().count();
    let cause = if length > max_length {
        format!("has {length} characters, expected at most {max_length}")
    } else if let Some(character) = text
        .chars()
        .find(|character| is_control_character(*character))
    {
        format!(
            "contains the control character {}",
            character.escape_default()
        )
    } else {
        return Ok(());
    };
    Err(DirectoryError::InvalidSetting { key, cause })
}
