//! The queue in which a channel's cells wait for a write.
//!
//! Cells that arrive together are stored, scheduled and passed between workers together, so a
//! download costs one allocation and one scheduler update per batch. See `journal/cell-buffers.md`.

use std::{collections::VecDeque, time::Instant};

use finchway_protocol::{
    ProtocolError,
    cell::CellSize,
    prefetch::{prefetch_buffer, prefetch_value},
};

/// Bounds the memory of cells that have left, which is released with the last cell of their batch.
pub(crate) const MAX_BATCH_CELL_COUNT: usize = 4;

/// Consecutive cells of one circuit and one size.
pub(crate) struct CellBatch {
    bytes: Box<[u8]>,
    cell_size: CellSize,
    pub(crate) arrived_at: Instant,
    /// The cells used credit of the circuit's other channel.
    pub(crate) is_forwarded: bool,
}

impl CellBatch {
    /// Copies `cells`, which must be at least one and of equal length.
    pub(crate) fn new(
        cells: &[&[u8]],
        is_forwarded: bool,
        now: Instant,
    ) -> Result<Self, ProtocolError> {
        let mut bytes = Vec::with_capacity(cells.len() * cells[0].len());
        prefetch_buffer(bytes.spare_capacity_mut());
        cells.iter().for_each(|cell| bytes.extend_from_slice(cell));
        Ok(Self {
            cell_size: CellSize::from_bytes(cells[0].len())?,
            bytes: bytes.into(),
            arrived_at: now,
            is_forwarded,
        })
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut [u8]> {
        self.bytes.chunks_exact_mut(self.cell_size.to_bytes())
    }
}

#[derive(Default)]
pub(crate) struct CellQueue {
    batches: VecDeque<CellBatch>,
    /// The offset of the first cell in the first batch.
    offset: usize,
    batch_bytes: usize,
}

impl CellQueue {
    pub fn push_batch(&mut self, batch: CellBatch) {
        self.batch_bytes += batch.bytes.len();
        self.batches.push_back(batch);
    }

    /// Returns the first cell and its batch.
    pub fn peek_cell(&self) -> Option<(&[u8], &CellBatch)> {
        let batch = self.batches.front()?;
        let cell = &batch.bytes[self.offset..][..batch.cell_size.to_bytes()];
        Some((cell, batch))
    }

    /// Removes the first cell, if there is one.
    pub fn remove_cell(&mut self) {
        self.offset += self.peek_cell().map_or(0, |(cell, _)| cell.len());
        let is_consumed = |batch: &mut CellBatch| batch.bytes.len() == self.offset;
        if self.batches.pop_front_if(is_consumed).is_some() {
            self.batch_bytes -= std::mem::take(&mut self.offset);
        }
    }

    pub fn prefetch_batches(&self) {
        self.batches.iter().take(4).for_each(prefetch_value);
    }

    /// A queued cell has left the cache. This loads the second while the cipher works on the first.
    pub fn prefetch_second_cell(&self) {
        let batches = self.batches.iter().zip([self.offset, 0]);
        let mut cells = batches
            .flat_map(|(batch, offset)| batch.bytes[offset..].chunks(batch.cell_size.to_bytes()));
        prefetch_buffer(cells.nth(1).unwrap_or_default());
    }

    pub fn get_oldest_arrival(&self) -> Option<Instant> {
        self.batches.front().map(|batch| batch.arrived_at)
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.batch_bytes + self.batches.capacity() * size_of::<CellBatch>()
    }

    pub fn release_capacity(&mut self) {
        self.batches.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_leave_in_order_and_a_batch_is_charged_until_its_last_cell() {
        let cells: [&[u8]; 3] = [&[1; 2048], &[2; 2048], &[3; 512]];
        let mut queue = CellQueue::default();
        for batch in [&cells[..2], &cells[2..]] {
            queue.push_batch(CellBatch::new(batch, true, Instant::now()).unwrap());
        }
        for (expected_cell, expected_bytes) in cells.into_iter().zip([4608, 4608, 512]) {
            assert_eq!(queue.peek_cell().unwrap().0, expected_cell);
            assert_eq!(queue.batch_bytes, expected_bytes);
            queue.remove_cell();
        }
        assert!(queue.peek_cell().is_none());
        queue.release_capacity();
        assert_eq!(queue.get_allocated_bytes(), 0);
    }

    #[test]
    fn a_batch_rejects_other_cell_lengths() {
        for length in [0, 1024] {
            let result = CellBatch::new(&[&vec![0; length]], true, Instant::now());
            assert!(matches!(result, Err(ProtocolError::CellLength(actual)) if actual == length));
        }
    }
}
