//! Extensions: the optional parts of the protocol, and the lists with which two nodes agree on them.
//!
//! Neighbours exchange lists in [`Frame::Hello`](crate::frame::Frame::Hello), and a client and a hop in
//! their [handshake](crate::handshake). A node sends an extension's frames or messages only if both
//! lists have it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use strum::VariantArray;

use crate::{ProtocolError, wire::implement_wire_with_postcard};

/// The discriminant is the extension's number on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum Extension {
    /// Of a link: [`Frame::Surplus`](crate::frame::Frame::Surplus).
    Surplus = 1,
    /// Of a circuit: [`Message::Protect`](crate::message::Message::Protect), and the answer to it.
    MoveRequest = 2,
    /// Of a link: [`Frame::Demote`](crate::frame::Frame::Demote).
    Demote = 3,
    /// Of a link: [`Frame::Deactivate`](crate::frame::Frame::Deactivate).
    Deactivate = 4,
    /// Of a circuit: the control messages of [hidden services](crate::service), and descriptor streams.
    HiddenServices = 8,
    /// Of a link: [`Frame::Readmit`](crate::frame::Frame::Readmit).
    Readmit = 12,
    /// Of a link: [`Frame::Excess`](crate::frame::Frame::Excess).
    Excess = 13,
    /// Of a circuit: [`TargetKind::Datagram`](crate::message::TargetKind::Datagram).
    Datagrams = 16,
    /// Of a join: a hidden service accepts this only while it has no room for a new stream, or stops.
    Busy = 20,
    /// Of a circuit: [`StreamMessage::Connected`](crate::message::StreamMessage::Connected).
    ConnectedAddress = 21,
    /// Of a link: [`Frame::MiddleSilent`](crate::frame::Frame::MiddleSilent).
    MiddleSilent = 26,
    /// Of a link: [`Frame::Deadline`](crate::frame::Frame::Deadline).
    Deadline = 27,
    /// Of a link: [`Frame::DeliveryRequest`](crate::frame::Frame::DeliveryRequest), and the answer to it.
    Delivery = 28,
}

/// Who negotiates an extension.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExtensionScope {
    /// Two neighbours, for frames.
    Link,
    /// A client and one hop, for messages.
    Circuit,
    /// A client and a hidden service. This includes the extensions of a circuit.
    Join,
}

impl Extension {
    pub fn get_scope(self) -> ExtensionScope {
        match self {
            Self::Surplus
            | Self::Demote
            | Self::Deactivate
            | Self::Readmit
            | Self::Excess
            | Self::MiddleSilent
            | Self::Deadline
            | Self::Delivery => ExtensionScope::Link,
            Self::Busy => ExtensionScope::Join,
            Self::MoveRequest | Self::HiddenServices | Self::Datagrams | Self::ConnectedAddress => {
                ExtensionScope::Circuit
            }
        }
    }

    fn is_in_scope(self, scope: ExtensionScope) -> bool {
        self.get_scope() == scope
            || (scope == ExtensionScope::Join && self.get_scope() == ExtensionScope::Circuit)
    }
}

/// Extensions that this release knows. The default is the empty set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExtensionSet(u32);

impl ExtensionSet {
    pub fn all() -> Self {
        Extension::VARIANTS.iter().copied().collect()
    }

    pub fn contains(self, extension: Extension) -> bool {
        self.0 & (1 << extension as u32) != 0
    }

    /// Returns whether a frame or message of `extension` may be sent. `None` is the base protocol.
    pub fn permits(self, extension: Option<Extension>) -> bool {
        extension.is_none_or(|extension| self.contains(extension))
    }

    /// Checks that a peer may have sent a frame or message of `extension`.
    pub fn require(self, extension: Extension) -> Result<(), ProtocolError> {
        let error = ProtocolError::UnnegotiatedExtension(extension);
        self.contains(extension).then_some(()).ok_or(error)
    }

    pub fn iter(self) -> impl Iterator<Item = Extension> {
        let extensions = Extension::VARIANTS.iter().copied();
        extensions.filter(move |extension| self.contains(*extension))
    }

    /// Returns the list that offers or accepts the extensions of `scope`.
    pub fn to_list(self, scope: ExtensionScope) -> ExtensionList {
        let extensions = self.iter().filter(|item| item.is_in_scope(scope));
        ExtensionList(extensions.map(|item| (item as u16, Vec::new())).collect())
    }

    /// Returns the extensions of `scope` that both this set and `peer_list` have.
    pub fn negotiate_with(self, peer_list: &ExtensionList, scope: ExtensionScope) -> Self {
        self.iter()
            .filter(|item| item.is_in_scope(scope) && peer_list.0.contains_key(&(*item as u16)))
            .collect()
    }
}

impl FromIterator<Extension> for ExtensionSet {
    fn from_iter<T: IntoIterator<Item = Extension>>(extensions: T) -> Self {
        let bits = extensions.into_iter().map(|item| 1 << item as u32);
        Self(bits.fold(0, |set, bit| set | bit))
    }
}

/// Extensions by their number, each with its parameters. It may have some that this release does not know.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtensionList(pub BTreeMap<u16, Vec<u8>>);

implement_wire_with_postcard!(ExtensionList);
