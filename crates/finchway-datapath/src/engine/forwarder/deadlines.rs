//! Tells the ends of a circuit when to tear it down if one of its links stays silent.
//!
//! Further faults can hold back a `Destroy`, and queued cells defer the timeout of an end's probe.
//! Neither postpones a deadline. See `journal/teardown-deadlines.md`.

use std::time::Instant;

use finchway_protocol::frame::Frame;

use super::Forwarder;
use crate::{
    circuit::{
        channel::Role,
        deadline_sender::{DeadlineSender, DeadlineSource},
    },
    command::WorkerCommand,
    engine::{context::Context, links::Links},
    table::{Address, ChannelKey, LinkKey},
};

impl Forwarder {
    pub fn update_link_deadline(&self, link: LinkKey, links: &mut Links, context: &mut Context) {
        if let Some(deadline) = links[link].take_deadline_change(context.now) {
            for key in links[link].collect_channels() {
                self.forward_deadline(key, DeadlineSource::Link, deadline, context);
            }
        }
    }

    /// Passes `deadline` to the circuit's other channel, if it has one.
    pub fn forward_deadline(
        &self,
        key: ChannelKey,
        source: DeadlineSource,
        deadline: Option<Instant>,
        context: &mut Context,
    ) {
        if let Role::Forwarding(Address { worker, key }) = self.channels[key].role {
            let command = WorkerCommand::Deadline {
                key,
                source,
                deadline,
            };
            context.send_command(worker, command);
        }
    }

    pub fn update_deadline(
        &mut self,
        key: ChannelKey,
        source: DeadlineSource,
        deadline: Option<Instant>,
        links: &mut Links,
        context: &mut Context,
    ) {
        if let Some(channel) = self.channels.get_mut(key) {
            (channel.deadline_sender)
                .get_or_insert_with(|| Box::new(DeadlineSender::new(context.now)))
                .set_deadline(source, deadline);
            self.send_due_deadline(key, links, context);
        }
    }

    pub(super) fn send_due_deadline(
        &mut self,
        key: ChannelKey,
        links: &mut Links,
        context: &mut Context,
    ) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        let sender = &mut channel.deadline_sender;
        let change = (sender.as_mut()).and_then(|sender| sender.take_change(context.now));
        sender.take_if(|sender| sender.is_idle(context.now));
        if let Some(deadline) = change {
            let link = channel.link;
            let frame = Frame::Deadline {
                circuit_id: channel.get_circuit_id(),
                delay_units: links[link].encode_deadline(deadline),
            };
            self.send_paced_frame(link, &frame, links, context);
        }
    }
}
