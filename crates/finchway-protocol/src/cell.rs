//! Cells: the fixed-size units that travel along a circuit.

use std::ops::{Deref, DerefMut};

use smallvec::SmallVec;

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

    pub fn from_bytes(length: usize) -> Result<Self, ProtocolError> {
        [Self::Small, Self::Large]
            .into_iter()
            .find(|size| size.to_bytes() == length)
            .ok_or(ProtocolError::CellLength(length))
    }
}

/// An inline buffer of one [`CellSize`], for a cell that waits in no queue.
pub struct Cell(SmallVec<[u8; CellSize::Large.to_bytes()]>);

impl Cell {
    #[inline]
    pub fn zeroed(size: CellSize) -> Self {
        Self(SmallVec::from_buf_and_len([0; _], size.to_bytes()))
    }

    #[inline]
    pub fn copy_from(bytes: &[u8]) -> Result<Self, ProtocolError> {
        CellSize::from_bytes(bytes.len())?;
        Ok(Self(SmallVec::from_slice(bytes)))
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
