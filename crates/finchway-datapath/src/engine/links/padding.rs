//! Padding: a bulk flow without a circuit, which gives the rate controller a load to measure.

use std::time::Duration;

use finchway_protocol::{
    cell::CellSize,
    frame::{CircuitId, Demand, Frame},
};
use finchway_scheduler::priority::{Backlog, FlowClass, Source};

use super::Links;
use crate::{egress::FlowOwner, engine::context::Context, link::Padding, table::LinkKey};

/// No circuit has the identifier 0, so the peer only measures this frame.
const PADDING_FRAME: Frame<'static> = Frame::Cell {
    circuit_id: CircuitId(0),
    demand: Demand::MAX,
    cell: &[0; CellSize::Large.to_bytes()],
};

/// A longer wait of a low-rate cell breaks promise P3, and pauses the padding for [`PAUSE_DURATION`].
const MAX_LOW_RATE_WAIT: Duration = Duration::from_millis(50);
const PAUSE_DURATION: Duration = Duration::from_millis(200);

impl Links {
    /// Priority does not protect a cell that waits for its socket's window, while padding on other
    /// links takes the line and causes losses.
    pub fn record_low_rate_wait(&mut self, wait: Duration, context: &mut Context) {
        if wait > MAX_LOW_RATE_WAIT {
            self.padding_resumes_at = context.now + PAUSE_DURATION;
        }
    }

    pub fn send_padding(&mut self, key: LinkKey, duration: Duration, context: &mut Context) {
        let Some(link) = self
            .links
            .get_mut(key)
            .filter(|_| context.now >= self.padding_resumes_at)
        else {
            return;
        };
        let flow = match &link.padding {
            Some(padding) => padding.flow,
            None => (context.scheduler).add_flow(
                link.socket_index,
                FlowClass::Padding,
                FlowOwner::Padding,
            ),
        };
        link.padding = Some(Padding {
            flow,
            until: context.now + duration,
        });
        let source = Source::Declared(Demand::MAX);
        context
            .scheduler
            .record_arrival(flow, 0, source, context.now);
        context.scheduler.mark_ready(flow, context.now);
    }

    pub(super) fn stop_padding(&mut self, key: LinkKey, context: &mut Context) {
        if let Some(padding) = self.links[key].padding.take() {
            context.scheduler.remove_flow(padding.flow);
        }
    }

    pub fn serve_padding_flow(
        &mut self,
        key: LinkKey,
        output: &mut [u8],
        context: &mut Context,
    ) -> usize {
        let length = PADDING_FRAME.encode(output);
        match &self.links[key].padding {
            Some(padding) if (self.padding_resumes_at..padding.until).contains(&context.now) => {
                context
                    .scheduler
                    .record_service(padding.flow, length, Backlog::Ready, context.now);
            }
            _ => self.stop_padding(key, context),
        }
        length
    }
}
