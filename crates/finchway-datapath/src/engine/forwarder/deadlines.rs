//! Tells the ends of a circuit when to tear it down if one of its links stays silent.
//!
//! Further faults can hold back a `Destroy`, and queued cells defer the timeout of an end's probe.
//! Neither postpones a deadline. See `journal/teardown-deadlines.md`.

use std::time::Instant;

use finchway_protocol::{extension::Extension, frame::Frame};

use super::Forwarder;
use crate::{
    circuit::{
        channel::Role,
        deadline_sender::{DeadlineSender, DeadlineSource, DeadlineUpdate},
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
        let channel = &self.channels[key];
        if let Role::Forwarding(Address { worker, key }) = channel.role {
            let update = DeadlineUpdate {
                source,
                deadline,
                is_bulk: context.scheduler.is_bulk(channel.flow, context.now),
            };
            context.send_command(worker, WorkerCommand::Deadline(key, update));
        }
    }

    /// A peer without the extension gets a stall notice instead.
    pub fn update_deadline(
        &mut self,
        key: ChannelKey,
        update: DeadlineUpdate,
        links: &mut Links,
        context: &mut Context,
    ) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        if (links[channel.link].get_extensions()).contains(Extension::Deadline) {
            (channel.deadline_sender)
                .get_or_insert_with(|| Box::new(DeadlineSender::new(context.now)))
                .set_deadline(update.source, update.deadline);
            self.send_due_deadline(key, links, context);
        } else if update.deadline.is_some() {
            self.request_stall_notice(key, links, context);
            // That end's probe is queued behind its bulk cells. If the link recovers, the probes of
            // the other end show that sooner.
            if update.is_bulk {
                self.forward_stall_notice(key, context);
            }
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
