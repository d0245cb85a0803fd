//! Bounds the cells that a far end can send to a client without delivering anything.
//!
//! Every hop sees the number, size and timing of cells, so free ones would let an exit mark a
//! circuit for a guard.

use std::time::Duration;

use finchway_protocol::{
    ProtocolError, cell::CellSize, liveness::NOTICE_PROBE_INTERVAL, message::CellContent,
    service::compute_gateway_update_limit,
};

/// A receipt, two acknowledgements, credit and a probe.
const ANSWERS_PER_CELL: u32 = 5;

/// The confirmation, the end, a repeated acknowledgement, returned credit, `StopSending`, two resets,
/// and a `Reclaim` each for credit and for acknowledgements.
const ANSWERS_PER_OPEN: u32 = 9;

/// A far end also probes after a stall notice, once per [`NOTICE_PROBE_INTERVAL`].
pub(super) const UNREQUESTED_PROBE_BURST: u64 = 4;

/// The least that a cell with data for a departed stream costs, and the room that this rounding needs.
const MIN_ABSORBED_BYTES: u64 = 128;
const ABSORPTION_MARGIN_BYTES: u64 = 32 * 1024;

#[derive(Default)]
pub(crate) struct InputFilter {
    unanswered_extend_count: u32,
    permitted_answer_count: u64,
    answer_count: u64,
    /// The intervals for unrequested probes that have been used or have expired.
    spent_interval_count: u64,
    /// The credit that streams had left when they moved away or closed.
    absorbable_bytes: u64,
    /// The cell that is being read has data for such a stream.
    has_absorbed_data: bool,
    /// The `Gateways` messages so far, if the far end is a hidden service.
    gateway_update_count: Option<u64>,
}

impl InputFilter {
    pub fn record_extend(&mut self) {
        self.unanswered_extend_count += 1;
        self.permitted_answer_count += 1;
    }

    pub fn record_join(&mut self) {
        self.gateway_update_count = Some(0);
    }

    pub fn is_joined(&self) -> bool {
        self.gateway_update_count.is_some()
    }

    pub fn check_gateway_update(&mut self, circuit_age: Duration) -> Result<(), ProtocolError> {
        match &mut self.gateway_update_count {
            Some(count) if *count < compute_gateway_update_limit(circuit_age) => *count += 1,
            _ => return Err(ProtocolError::Unexpected("this list of gateways")),
        }
        self.permitted_answer_count += 1;
        Ok(())
    }

    pub fn record_open(&mut self) {
        self.permitted_answer_count += u64::from(ANSWERS_PER_OPEN);
    }

    /// A stream arrives with `byte_count` unacknowledged bytes. The far end may have them from
    /// another circuit, and acknowledges them on this one.
    pub fn record_unacknowledged_bytes(&mut self, byte_count: u64) {
        let cell_count = byte_count.div_ceil(CellSize::Large.to_bytes() as u64);
        self.permitted_answer_count += u64::from(ANSWERS_PER_CELL) * cell_count;
    }

    pub fn record_sent_cell(&mut self, content: CellContent) {
        // Each stream that shares the cell may be answered separately.
        let request_count = content
            .data_message_count
            .max(content.may_be_answered.into());
        self.permitted_answer_count += u64::from(ANSWERS_PER_CELL * request_count);
    }

    /// A stream has left the circuit, and the far end may still send `credit` bytes for it.
    pub fn record_departure(&mut self, credit: u64) {
        self.absorbable_bytes += credit + ABSORPTION_MARGIN_BYTES;
    }

    pub fn check_control_message(&mut self) -> Result<(), ProtocolError> {
        self.unanswered_extend_count = self
            .unanswered_extend_count
            .checked_sub(1)
            .ok_or(ProtocolError::Unexpected("an answer without a request"))?;
        Ok(())
    }

    pub fn absorb_data(&mut self, byte_count: usize) -> Result<(), ProtocolError> {
        self.has_absorbed_data = true;
        self.charge_credit(byte_count as u64)
    }

    fn charge_credit(&mut self, byte_count: u64) -> Result<(), ProtocolError> {
        let credit = self.absorbable_bytes;
        self.absorbable_bytes = credit
            .checked_sub(byte_count)
            .ok_or(ProtocolError::CreditExceeded { byte_count, credit })?;
        Ok(())
    }

    pub fn check_cell(
        &mut self,
        content: CellContent,
        circuit_age: Duration,
    ) -> Result<(), ProtocolError> {
        if std::mem::take(&mut self.has_absorbed_data) {
            self.charge_credit(MIN_ABSORBED_BYTES.saturating_sub(content.data_length as u64))?;
        }
        self.answer_count += u64::from(!content.has_data());
        let interval_count = circuit_age.as_secs() / NOTICE_PROBE_INTERVAL.as_secs();
        if self.answer_count > self.permitted_answer_count
            && self.spent_interval_count < interval_count
        {
            self.spent_interval_count = 1 + self
                .spent_interval_count
                .max(interval_count.saturating_sub(UNREQUESTED_PROBE_BURST));
            self.permitted_answer_count += 1;
        }
        let limit = self.permitted_answer_count;
        if self.answer_count > limit {
            return Err(ProtocolError::LimitExceeded {
                name: "cells without data",
                limit: limit as usize,
            });
        }
        Ok(())
    }
}
