//! Cells: the fixed-size units that travel along a circuit.

use std::{
    cell::RefCell,
    mem,
    ops::{Deref, DerefMut},
};

use crate::ProtocolError;

/// Free buffers that a thread keeps per size: at most 2.5 MiB in total.
const MAX_POOLED_BUFFERS: usize = 1024;

thread_local! {
    static POOLS: RefCell<[Vec<Box<[u8]>>; 2]> = const { RefCell::new([Vec::new(), Vec::new()]) };
}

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

/// A buffer of one [`CellSize`]. It comes from a per-thread pool and returns there when dropped.
pub struct Cell(Box<[u8]>);

impl Cell {
    pub fn zeroed(size: CellSize) -> Self {
        let mut cell = Self::take_from_pool(size);
        cell.fill(0);
        cell
    }

    pub fn copy_from(bytes: &[u8]) -> Result<Self, ProtocolError> {
        let mut cell = Self::take_from_pool(CellSize::from_bytes(bytes.len())?);
        cell.copy_from_slice(bytes);
        Ok(cell)
    }

    /// Empties this thread's pool. Buffers that were reused for ever would stay scattered over the
    /// pages of a past burst, and the allocator could release none of those.
    pub fn release_pooled_buffers() {
        POOLS.with_borrow_mut(|pools| pools.iter_mut().for_each(Vec::clear));
    }

    /// Returns a cell that may hold another circuit's bytes; the caller overwrites all of them.
    fn take_from_pool(size: CellSize) -> Self {
        let buffer = POOLS.with_borrow_mut(|pools| pools[size as usize].pop());
        Self(buffer.unwrap_or_else(|| vec![0; size.to_bytes()].into_boxed_slice()))
    }
}

impl Drop for Cell {
    fn drop(&mut self) {
        let size = CellSize::from_bytes(self.len()).expect("a cell's length never changes");
        // The pool is already destroyed while its thread exits; the buffer is then freed.
        let _ = POOLS.try_with(|pools| {
            let pool = &mut pools.borrow_mut()[size as usize];
            if pool.len() < MAX_POOLED_BUFFERS {
                pool.push(mem::take(&mut self.0));
            }
        });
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
