//! Tells the ends of a circuit that one of its links has fallen silent.

use finchway_protocol::{frame::Frame, reason::TeardownReason};

use super::Forwarder;
use crate::{
    circuit::channel::Role,
    command::WorkerCommand,
    engine::{context::Context, links::Links},
    table::{Address, ChannelKey, LinkKey},
};

impl Forwarder {
    /// Tells both ends of the link's forwarded circuits that its heartbeat is overdue. A circuit that
    /// ends here has the link's own timeout.
    pub fn report_overdue_link(&mut self, link: LinkKey, links: &mut Links, context: &mut Context) {
        for key in links[link].collect_channels() {
            if self.get_multiplexer(key).is_none() {
                self.forward_stall_notice(key, context);
                // If the link recovers, the other end's probes show that to an end whose own probe
                // is queued behind its bulk cells.
                if context
                    .scheduler
                    .is_bulk(self.channels[key].flow, context.now)
                {
                    self.request_stall_notice(key, links, context);
                }
            }
        }
    }

    /// Passes a notice on toward the end of the circuit.
    pub fn forward_stall_notice(&mut self, key: ChannelKey, context: &mut Context) {
        if let Role::Forwarding(other) = self.channels[key].role {
            context.send_command(other.worker, WorkerCommand::Stall(other.key));
        }
    }

    pub fn request_stall_notice(
        &mut self,
        key: ChannelKey,
        links: &mut Links,
        context: &mut Context,
    ) {
        if let Some(channel) = self.channels.get_mut(key) {
            channel.stall_limit.request_notice();
            self.send_due_stall_notice(key, links, context);
        }
    }

    pub(super) fn send_due_stall_notice(
        &mut self,
        key: ChannelKey,
        links: &mut Links,
        context: &mut Context,
    ) {
        if let Some(channel) = self.channels.get_mut(key)
            && channel.stall_limit.take_notice(context.now)
        {
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            self.send_paced_frame(link, &Frame::Stall { circuit_id }, links, context);
        }
    }

    /// Keeps the timeouts of two links that fail in turn from adding up. The circuit's end cannot, while
    /// a relay's queue still sends it cells.
    pub fn update_timeout_warnings(
        &mut self,
        link: LinkKey,
        links: &mut Links,
        context: &mut Context,
    ) {
        if let Some(is_active) = links[link].take_warning_change(context.now) {
            for key in links[link].collect_channels() {
                if let Role::Forwarding(Address { worker, key }) = self.channels[key].role {
                    context.send_command(worker, WorkerCommand::TimeoutWarning { key, is_active });
                }
            }
        }
        for key in links[link].collect_expired_channels(context.now) {
            self.tear_down_circuit(key, TeardownReason::Neighbor, links, context);
        }
    }

    pub fn send_timeout_warning(
        &mut self,
        key: ChannelKey,
        is_active: bool,
        links: &mut Links,
        context: &mut Context,
    ) {
        if let Some(channel) = self.channels.get(key) {
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            self.send_paced_frame(
                link,
                &Frame::TimeoutWarning {
                    circuit_id,
                    is_active,
                },
                links,
                context,
            );
        }
    }
}
