//! What a hop does in a circuit.
//!
//! A hop's *position* is the number of hops before it. It selects the hop's onion layer, and is what
//! the wire carries. Rules about hops use the [`HopRole`] instead, which this module derives.

use crate::frame::CircuitPurpose;

/// No hop before this position carries streams. Otherwise a relay that is both guard and exit would
/// be a one-hop proxy.
pub const MIN_FAR_END_POSITION: u8 = 2;

/// The position of an endpoint, and of the exit behind a detour. No role has a later one.
pub const LAST_POSITION: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum HopRole {
    Guard,
    Middle,
    /// A second middle, for streams whose own middles cannot reach their exit.
    Detour,
    Exit,
    Endpoint,
    /// The relay between a vanguard and a hidden service's gateway or store.
    ThirdHop,
    /// The last relay of a hidden service's listening circuit.
    Gateway,
    /// The relay after the third hop. Only the handshake shows which of the two it is to be.
    GatewayOrStore,
}

impl HopRole {
    /// Returns the role that a circuit request asks of a relay, or `None` if there is no such role.
    pub fn for_relay(position: u8, purpose: CircuitPurpose) -> Option<Self> {
        match (position, purpose) {
            (0, _) => Some(Self::Guard),
            (1, _) => Some(Self::Middle),
            (2, CircuitPurpose::Detour) => Some(Self::Detour),
            (2, CircuitPurpose::Service) => Some(Self::ThirdHop),
            (2, CircuitPurpose::Listener) => Some(Self::Gateway),
            (LAST_POSITION, CircuitPurpose::Service) => Some(Self::GatewayOrStore),
            (2, _) | (LAST_POSITION, CircuitPurpose::Resume) => Some(Self::Exit),
            _ => None,
        }
    }

    /// Like [`Self::for_relay`], for a request to an endpoint.
    pub fn for_endpoint(position: u8) -> Option<Self> {
        (position == LAST_POSITION).then_some(Self::Endpoint)
    }

    /// Returns whether the hop is before [`MIN_FAR_END_POSITION`], so that it only forwards cells.
    pub fn is_guard_or_middle(self) -> bool {
        matches!(self, Self::Guard | Self::Middle)
    }

    /// Returns whether only the circuits of hidden services have this role.
    pub fn is_for_services(self) -> bool {
        matches!(self, Self::ThirdHop | Self::Gateway | Self::GatewayOrStore)
    }

    /// Returns whether applications' streams can end at a hop with this role.
    pub fn is_far_end(self) -> bool {
        matches!(self, Self::Exit | Self::Endpoint)
    }
}
