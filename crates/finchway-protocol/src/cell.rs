//! Cells: the fixed-size units that travel along a circuit.

use std::ops::{Deref, DerefMut};

use crate::ProtocolError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CellSize {
    Small,
    Large,
}

impl CellSize {
    pub const fn to_bytes(self) -> usize {
        match self {
            Self::Small => 512,
            Self::Large => 2048,
        }
    }

    fn from_bytes(length: usize) -> Result<Self, ProtocolError> {
        [Self::Small, Self::Large]
            .into_iter()
            .find(|size| size.to_bytes() == length)
            .ok_or(ProtocolError::CellLength(length))
    }
}

/// A buffer of one [`CellSize`].
///
/// There is no pool: reused buffers stay scattered over the pages of a past burst, and the allocator
/// can then release none of those.
pub struct Cell(Box<[u8]>);

impl Cell {
    pub fn zeroed(size: CellSize) -> Self {
        Self(vec![0; size.to_bytes()].into())
    }

    pub fn copy_from(bytes: &[u8]) -> Result<Self, ProtocolError> {
        CellSize::from_bytes(bytes.len())?;
        Ok(Self(bytes.into()))
    }
}

impl Deref for Cell {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for Cell {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}
