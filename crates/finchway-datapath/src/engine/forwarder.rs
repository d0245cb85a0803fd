//! The middle layer: a worker's channels, each of which is one circuit on one link.

mod activation;
mod cells;
mod circuit_setup;
mod deactivation;
mod deadlines;
mod demotion;
mod grants;
mod stall_notices;
mod teardown;
mod turn;

use std::{collections::VecDeque, ops::Deref, sync::Arc, time::Instant};

use finchway_protocol::reason::TeardownReason;

use super::context::Context;
use crate::{
    circuit::{
        channel::{Channel, Origin},
        monitor::Monitor,
        multiplexer::Multiplexer,
    },
    egress::teardown_pacer::TeardownPacer,
    memory::{Charge, Permit},
    table::{ChannelKey, ChannelKind, Table},
};

pub(super) use self::turn::Turn;

/// Other layers can read the table. They change only the [`Multiplexer`] of a circuit that ends here.
pub(super) struct Forwarder {
    channels: Table<ChannelKind, Channel>,
    teardowns: TeardownPacer<(ChannelKey, TeardownReason, Origin)>,
    closed_ends: VecDeque<ClosedEnd>,
}

/// A circuit that no longer ends here, and whose streams must be detached.
pub(super) struct ClosedEnd {
    pub key: ChannelKey,
    pub multiplexer: Box<Multiplexer>,
    /// The circuit's admission slot, which its streams keep for their resumes.
    pub permit: Option<Arc<Permit>>,
}

impl Forwarder {
    pub fn new(now: Instant) -> Self {
        Self {
            channels: Table::new(),
            teardowns: TeardownPacer::new(now),
            closed_ends: VecDeque::new(),
        }
    }

    pub fn remove_closed_channels(&mut self, context: &mut Context) {
        while let Some(key) = self.channels.pop_closed_key() {
            let mut channel = self.channels.remove(key);
            context.scheduler.remove_flow(channel.flow);
            context
                .memory
                .replace_charge(&mut channel.charge, Charge::default());
        }
    }

    pub fn release_channel_capacity(&mut self) {
        self.channels.release_capacity();
    }

    /// Leaves the channel out of most maintenance periods if it needs none.
    pub fn mark_channel_if_idle(&mut self, key: ChannelKey) {
        if self.channels.get(key).is_some_and(Channel::is_idle) {
            self.channels.mark_idle(key);
        }
    }

    /// The caller must pop every closed end before [`Self::remove_closed_channels`].
    pub fn pop_closed_end(&mut self) -> Option<ClosedEnd> {
        self.closed_ends.pop_front()
    }

    pub fn get_monitor(&mut self, key: ChannelKey) -> Option<&mut Monitor> {
        Some(&mut self.get_multiplexer(key)?.monitor)
    }

    /// Returns `None` unless the circuit ends here.
    pub fn get_multiplexer(&mut self, key: ChannelKey) -> Option<&mut Multiplexer> {
        self.channels.get_mut(key)?.get_multiplexer()
    }
}

impl Deref for Forwarder {
    type Target = Table<ChannelKind, Channel>;

    fn deref(&self) -> &Self::Target {
        &self.channels
    }
}
