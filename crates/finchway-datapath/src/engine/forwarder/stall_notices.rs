//! Tells the ends of a circuit that one of its links has fallen silent.

use finchway_protocol::{frame::Frame, hop::HopRole, reason::TeardownReason};

use super::Forwarder;
use crate::{
    circuit::channel::Role,
    command::{FailoverCommand, WorkerCommand},
    effect::CircuitUpdate,
    engine::{context::Context, links::Links},
    table::{Address, ChannelKey, LinkKey},
};

impl Forwarder {
    /// Tells the clients of the link's circuits when its heartbeat becomes overdue, or no longer is.
    pub fn report_overdue_link(&mut self, link: LinkKey, links: &mut Links, context: &mut Context) {
        let Some(is_silent) = links[link].take_overdue_change(context.now) else {
            return;
        };
        // A later hop can fill a client's line, and must not make its guard count as silent.
        let is_guard_silent = is_silent && links[link].is_client_link() && !links[link].has_queue();
        for key in links[link].collect_channels() {
            match self.channels[key].role {
                Role::Forwarding(Address {
                    worker,
                    key: inbound,
                }) if !self.channels[key].is_inbound => {
                    let command = WorkerCommand::NextHopSilent {
                        key: inbound,
                        is_silent,
                    };
                    context.send_command(worker, command);
                }
                _ => self.report_silent_hop(key, HopRole::Guard, is_guard_silent, links, context),
            }
        }
    }

    /// Does nothing unless `key` is a client's end of a circuit.
    pub fn report_silent_hop(
        &self,
        key: ChannelKey,
        role: HopRole,
        is_silent: bool,
        links: &Links,
        context: &mut Context,
    ) {
        let channel = &self.channels[key];
        if !channel.is_inbound && links[channel.link].is_client_link() {
            context.report_circuit(key, CircuitUpdate::HopSilent { role, is_silent });
            if is_silent {
                let command = WorkerCommand::Failover(key, FailoverCommand::HandleSilentHop);
                context.send_command(context.index, command);
            }
        }
    }

    /// Does nothing unless this node is the guard of the circuit whose inbound channel is `key`.
    pub fn send_middle_silence(
        &mut self,
        key: ChannelKey,
        is_silent: bool,
        links: &mut Links,
        context: &mut Context,
    ) {
        if let Some(channel) = self.channels.get(key)
            && links[channel.link].is_client_link()
        {
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            self.send_paced_frame(
                link,
                &Frame::MiddleSilent {
                    circuit_id,
                    is_silent,
                },
                links,
                context,
            );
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
