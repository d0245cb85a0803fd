//! What must hold between any two events of an engine.

use finchway_protocol::ProtocolError;
use finchway_scheduler::priority::Backlog;

use super::Engine;
use crate::{
    circuit::channel::{Channel, Role},
    history::ChannelName,
    memory::{Charge, MemoryAccount},
    stream::registry::Location,
    table::ChannelKey,
};

impl Engine {
    pub(crate) fn check_invariants(&self) {
        assert!(
            self.context.outboxes[self.context.index].is_empty(),
            "an event left commands for its own worker"
        );
        let mut total = MemoryAccount::default();
        let mut channel_count = 0;
        for (_, link) in self.links.iter() {
            channel_count += link.collect_channels().len();
        }
        assert_eq!(
            channel_count,
            self.forwarder.len(),
            "a link has a dangling channel key"
        );
        for (key, channel) in self.forwarder.iter() {
            total.replace_charge(&mut Charge::default(), channel.charge);
            self.check_channel(key, channel);
        }
        for (key, stream) in self.sessions.iter() {
            total.replace_charge(&mut Charge::default(), stream.charge);
            let location = self
                .context
                .shared
                .streams
                .lock()
                .locate_stream(stream.locator);
            assert_eq!(
                location,
                Ok(Location {
                    worker: self.context.index,
                    key: Some(key)
                })
            );
            if let Some(attachment) = &stream.attachment {
                let Role::End(multiplexer) = &self.forwarder[attachment.channel].role else {
                    panic!("a stream's circuit does not end here")
                };
                assert_eq!(multiplexer.streams.get(&attachment.id), Some(&key));
                let flow = self.forwarder[attachment.channel].flow;
                let is_deferred = multiplexer.deferred_until.is_some()
                    && self.context.scheduler.is_scheduled(flow);
                let awaits_receipt = multiplexer.is_window_blocked
                    && multiplexer.is_window_full()
                    && !stream.has_unsent_stop();
                assert!(
                    !stream.has_messages()
                        || multiplexer.has_messages()
                        || is_deferred
                        || awaits_receipt,
                    "a stream's messages are not scheduled"
                );
            }
        }
        assert_eq!(total.get_own_charge(), self.context.memory.get_own_charge());
    }

    pub(crate) fn get_violations(&self) -> &[ProtocolError] {
        &self.context.violations
    }

    /// Returns each channel's name, the bytes that it may send, and those that it has granted.
    pub(crate) fn list_credit(&self) -> impl Iterator<Item = (ChannelName, usize, usize)> {
        self.forwarder.iter().map(|(_, channel)| {
            (
                channel.name,
                channel.get_available_credit(),
                channel.window.get_outstanding_credit() as usize,
            )
        })
    }

    #[cfg(test)]
    pub(crate) fn list_channels(&self) -> Vec<ChannelKey> {
        self.forwarder.collect_key_slice(0, 1)
    }

    #[cfg(test)]
    pub(crate) fn is_downlink_full(&self) -> bool {
        self.context.ingress.get_saturated_rate().is_some()
    }

    /// Returns the messages that have arrived since the previous call.
    #[cfg(test)]
    pub(crate) fn take_received_messages(&mut self) -> Vec<String> {
        (self.context.received_messages.replace(Vec::new())).unwrap_or_default()
    }

    /// Gives each circuit that ends at this engine the next scope of `get_scope`.
    #[cfg(test)]
    pub(crate) fn set_token_scopes(&mut self, mut get_scope: impl FnMut() -> crate::TokenScope) {
        for key in self.list_channels() {
            if let Some(multiplexer) = self.forwarder.get_multiplexer(key) {
                multiplexer.token_scope = get_scope();
            }
        }
    }

    /// Returns the numbers of channels, streams and streams with waiting actions.
    pub(crate) fn count_entries(&self) -> [usize; 3] {
        [
            self.forwarder.len(),
            self.sessions.len(),
            self.sessions.count_awaited_streams(),
        ]
    }

    fn check_channel(&self, key: ChannelKey, channel: &Channel) {
        assert_eq!(
            self.links[channel.link].find_channel(channel.get_circuit_id()),
            Some(key)
        );
        assert_eq!(channel.charge.used, channel.queue.get_allocated_bytes());
        assert!(
            channel.get_backlog() != Backlog::Ready
                || self.context.scheduler.is_scheduled(channel.flow),
            "a channel's cells are not scheduled"
        );
        match &channel.role {
            Role::End(multiplexer) => {
                for &stream in multiplexer.streams.values() {
                    assert!(
                        self.sessions.get(stream).is_some(),
                        "a circuit has a dangling stream key"
                    );
                }
            }
            Role::Closed => panic!("a closed channel remains"),
            Role::Requested(_) | Role::Forwarding(_) => {}
        }
    }
}
