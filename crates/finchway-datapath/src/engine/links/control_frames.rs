//! The frames of a link that carry no cell, and its heartbeats.

use std::time::Duration;

use finchway_protocol::{
    ProtocolError,
    extension::{ExtensionList, ExtensionScope},
    frame::{Demand, Frame},
    reason::TeardownReason,
};
use finchway_scheduler::priority::{Backlog, Source};

use super::Links;
use crate::{
    engine::context::Context, link::LinkState, socket::table::SocketOwner, table::LinkKey,
    timer::TICK,
};

impl Links {
    pub fn has_deferred_frames(&self) -> bool {
        !self.deferred_links.is_empty()
    }

    pub fn send_control_frame(&mut self, key: LinkKey, frame: &Frame<'_>, context: &mut Context) {
        self.send_control_frame_within(key, frame, Duration::ZERO, context);
    }

    /// Adds `frame` to the link's next write, and requests one if there is none within `delay`.
    /// Drops the frame if its extension has not been negotiated.
    pub fn send_control_frame_within(
        &mut self,
        key: LinkKey,
        frame: &Frame<'_>,
        delay: Duration,
        context: &mut Context,
    ) {
        let link = &mut self.links[key];
        if !link.get_extensions().permits(frame.get_extension()) {
            return;
        }
        let length = link.queue_control_frame(frame);
        let (flow, now) = (link.control_flow, context.now);
        match frame {
            Frame::Created { .. } => context.scheduler.record_setup_answer(flow, length, now),
            Frame::Refused { .. } => context.scheduler.record_refusal(flow, length, now),
            _ => {}
        }
        match delay.checked_sub(TICK) {
            Some(delay) => {
                _ = self
                    .deferred_links
                    .insert((context.now + delay, key, context.now))
            }
            None => self.schedule_control_flow(key, length, context),
        }
    }

    /// Requests the writes that [`Self::send_control_frame_within`] can defer no longer.
    pub fn flush_deferred_links(&mut self, context: &mut Context) {
        while let Some(&(due_at, key, deferred_at)) = self.deferred_links.first()
            && due_at <= context.now
        {
            self.deferred_links.pop_first();
            let is_pending = |link: &LinkState| link.has_control_bytes_since(deferred_at);
            if self.links.get(key).is_some_and(is_pending) {
                self.schedule_control_flow(key, 0, context);
            }
        }
    }

    /// `length` bytes of the link's control frames are new.
    fn schedule_control_flow(&mut self, key: LinkKey, length: usize, context: &mut Context) {
        let link = &self.links[key];
        context.scheduler.record_arrival(
            link.control_flow,
            length,
            Source::Declared(Demand::Low),
            context.now,
        );
        context.scheduler.mark_ready(link.control_flow, context.now);
    }

    /// Sends a heartbeat if one is due. Returns why the link must close, if it must.
    pub fn run_link_timers(
        &mut self,
        key: LinkKey,
        context: &mut Context,
    ) -> Result<(), TeardownReason> {
        if self.links[key].run_timers(context.now)? {
            self.schedule_heartbeat(key, context);
        }
        self.arm_link_timer(key);
        Ok(())
    }

    fn schedule_heartbeat(&mut self, key: LinkKey, context: &mut Context) {
        context.statistics.heartbeat_count += 1;
        self.schedule_control_flow(key, 0, context);
    }

    pub fn handle_hello(
        &mut self,
        key: LinkKey,
        peer_extensions: &ExtensionList,
    ) -> Result<(), ProtocolError> {
        let extensions = (self.extensions).negotiate_with(peer_extensions, ExtensionScope::Link);
        self.links[key].set_extensions(extensions)
    }

    pub fn handle_heartbeat(&mut self, key: LinkKey, elapsed_micros: u32, context: &mut Context) {
        if self.links[key].handle_heartbeat(elapsed_micros, context.now) {
            self.schedule_heartbeat(key, context);
        }
        let socket = self.links[key].socket_index;
        let interval = Duration::from_micros(elapsed_micros.into());
        let delay = context
            .ingress
            .record_heartbeat(socket, interval, context.now);
        context.egress.set_input_delay(socket, delay, context.now);
    }

    pub fn send_announcements(&mut self, context: &mut Context) {
        while let Some(announcement) = context.ingress.pop_announcement() {
            if let Some(SocketOwner::Link(key)) = context.sockets.get_owner(announcement.socket) {
                if announcement.is_urgent {
                    self.send_control_frame(key, &announcement.frame, context);
                } else {
                    self.links[key].queue_control_frame(&announcement.frame);
                }
            }
        }
    }

    pub fn serve_control_flow(
        &mut self,
        key: LinkKey,
        output: &mut [u8],
        context: &mut Context,
    ) -> usize {
        let link = &mut self.links[key];
        let length = link.take_control_bytes(output);
        let backlog = if link.has_control_bytes() {
            Backlog::Ready
        } else {
            Backlog::Empty
        };
        context
            .scheduler
            .record_service(link.control_flow, length, backlog, context.now);
        length
    }
}
