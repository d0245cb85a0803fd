//! The positions of the hops in a circuit.

pub const GUARD: u8 = 0;
pub const MIDDLE: u8 = 1;
pub const EXIT: u8 = 2;
pub const ENDPOINT: u8 = 3;
/// An exit behind two middles.
pub const DETOUR_EXIT: u8 = 3;
