//! Padding: a bulk flow without a circuit, which gives the rate controller a load to measure.

use std::time::Duration;

use finchway_protocol::{
    cell::CellSize,
    frame::{CircuitId, Demand, Frame},
};
use finchway_scheduler::priority::{Backlog, FlowClass, Source};

use super::Engine;
use crate::{egress::FlowOwner, link::Padding, table::LinkKey};

/// No circuit has the identifier 0, so the peer only measures this frame.
const PADDING_FRAME: Frame<'static> = Frame::Cell {
    circuit_id: CircuitId(0),
    demand: Demand::MAX,
    cell: &[0; CellSize::Large.to_bytes()],
};

/// A longer wait of a low-rate cell breaks promise P3, and pauses the padding for [`PAUSE_DURATION`].
const MAX_LOW_RATE_WAIT: Duration = Duration::from_millis(50);
const PAUSE_DURATION: Duration = Duration::from_millis(200);

impl Engine {
    /// Priority does not protect a cell that waits for its socket's window, while padding on other
    /// links takes the line and causes losses.
    pub(super) fn record_low_rate_wait(&mut self, wait: Duration) {
        if wait > MAX_LOW_RATE_WAIT {
            self.padding_resumes_at = self.now + PAUSE_DURATION;
        }
    }

    /// A `cell_count` replaces the cells that still wait, but keeps as many again, so that a full pacer stays in use.
    pub(super) fn send_padding(
        &mut self,
        key: LinkKey,
        duration: Duration,
        cell_count: Option<usize>,
    ) {
        let Some(link) = self
            .links
            .get_mut(key)
            .filter(|_| self.now >= self.padding_resumes_at)
        else {
            return;
        };
        let (flow, waiting_cell_count) = match &link.padding {
            Some(padding) => (padding.flow, padding.remaining_cell_count.unwrap_or(0)),
            None => {
                let socket = link.socket_index;
                let flow =
                    (self.scheduler).add_flow(socket, FlowClass::Padding, FlowOwner::Padding);
                (flow, 0)
            }
        };
        link.padding = Some(Padding {
            flow,
            until: self.now + duration,
            remaining_cell_count: cell_count.map(|count| count + waiting_cell_count.min(count)),
        });
        let source = Source::Declared(Demand::MAX);
        self.scheduler.record_arrival(flow, 0, source, self.now);
        self.scheduler.mark_ready(flow, self.now);
    }

    pub(super) fn stop_padding(&mut self, key: LinkKey) {
        if let Some(padding) = self.links[key].padding.take() {
            self.scheduler.remove_flow(padding.flow);
        }
    }

    pub(super) fn serve_padding_flow(&mut self, key: LinkKey, output: &mut [u8]) -> usize {
        let length = PADDING_FRAME.encode(output);
        match &mut self.links[key].padding {
            Some(padding)
                if padding.remaining_cell_count.is_none_or(|count| count > 1)
                    && (self.padding_resumes_at..padding.until).contains(&self.now) =>
            {
                padding.remaining_cell_count = padding.remaining_cell_count.map(|count| count - 1);
                self.scheduler
                    .record_service(padding.flow, length, Backlog::Ready, self.now);
            }
            _ => self.stop_padding(key),
        }
        length
    }
}
