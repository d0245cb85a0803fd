//! Restores the order of a circuit's cells, which may arrive on either connection of a link.
//!
//! Cells carry no number. A sender that changes the connection first states the next cell's index.

use std::collections::BTreeMap;

use crate::{ProtocolError, cell::Cell};

#[derive(Default)]
pub struct CellOrder {
    sent_count: u64,
    sends_on_interactive: bool,
    /// The index of the next cell on the bulk and on the interactive connection.
    arriving_indexes: [u64; 2],
    delivered_count: u64,
    /// Cells that overtook an earlier one, with their `is_backlogged` flags.
    held_cells: BTreeMap<u64, (Cell, bool)>,
    held_bytes: usize,
}

impl CellOrder {
    /// Counts a cell, and returns the index that must precede it if the connection has changed.
    pub fn record_sent(&mut self, is_interactive: bool) -> Option<u64> {
        self.sent_count += 1;
        let was_interactive = std::mem::replace(&mut self.sends_on_interactive, is_interactive);
        (was_interactive != is_interactive).then_some(self.sent_count - 1)
    }

    pub fn set_arriving_index(&mut self, is_interactive: bool, cell_index: u64) {
        self.arriving_indexes[usize::from(is_interactive)] = cell_index;
    }

    /// Returns whether `cell` is the next in order, and otherwise holds a copy of it.
    /// The held cells must fit `credit_bytes`.
    pub fn accept_cell(
        &mut self,
        is_interactive: bool,
        cell: &[u8],
        is_backlogged: bool,
        credit_bytes: usize,
    ) -> Result<bool, ProtocolError> {
        let arriving_index = &mut self.arriving_indexes[usize::from(is_interactive)];
        let index = std::mem::replace(arriving_index, arriving_index.saturating_add(1));
        if index == self.delivered_count {
            self.delivered_count += 1;
            return Ok(true);
        }
        self.held_bytes += cell.len();
        let entry = (Cell::copy_from(cell)?, is_backlogged);
        if index < self.delivered_count
            || self.held_bytes > credit_bytes
            || self.held_cells.insert(index, entry).is_some()
        {
            return Err(ProtocolError::Unexpected("this cell index"));
        }
        Ok(false)
    }

    /// Removes the held cell that is now the next in order.
    pub fn take_next_cell(&mut self) -> Option<(Cell, bool)> {
        let entry = self.held_cells.remove(&self.delivered_count)?;
        self.delivered_count += 1;
        self.held_bytes -= entry.0.len();
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overtaking_cell_waits_for_the_earlier_one_within_the_credit() {
        let mut order = CellOrder::default();
        assert_eq!(
            [false, true, true].map(|flag| order.record_sent(flag)),
            [None, Some(1), None]
        );
        order.set_arriving_index(true, 1);
        assert!(!order.accept_cell(true, &[1; 512], false, 512).unwrap());
        assert!(order.take_next_cell().is_none());
        assert!(order.accept_cell(false, &[0; 512], true, 512).unwrap());
        assert_eq!(order.take_next_cell().unwrap().0[..], [1; 512]);
        order.set_arriving_index(true, 9);
        assert!(order.accept_cell(true, &[2; 512], false, 0).is_err());
    }
}
