//! Credit grants that wait for the downlink budget. See `journal/downlinks.md`.

use std::{
    collections::{BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use crate::{table::ChannelKey, timer::TIMER_RESOLUTION};

/// A grant ignores the budget after this long, so the budget cannot stall a circuit.
const MAX_WAIT: Duration = Duration::from_millis(100);

/// Bulk channels whose queues are about to run empty: a FIFO without duplicates.
#[derive(Default)]
pub(crate) struct GrantQueue {
    deadlines: VecDeque<(Instant, ChannelKey)>,
    members: BTreeSet<ChannelKey>,
}

impl GrantQueue {
    pub fn push_channel(&mut self, channel: ChannelKey, now: Instant) {
        if self.members.insert(channel) {
            self.deadlines.push_back((now + MAX_WAIT, channel));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// Returns when the queue must next be served.
    pub fn get_retry_time(&self, now: Instant) -> Option<Instant> {
        (!self.is_empty()).then(|| now + TIMER_RESOLUTION)
    }

    pub fn pop_channel(&mut self, has_budget: bool, now: Instant) -> Option<ChannelKey> {
        let (_, channel) = self
            .deadlines
            .pop_front_if(|(deadline, _)| has_budget || *deadline <= now)?;
        self.members.take(&channel)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::Table;

    #[test]
    fn a_channel_waits_once_and_at_most_until_its_deadline() {
        let (mut queue, mut table, now) = (GrantQueue::default(), Table::new(), Instant::now());
        let [first, second] = [(); 2].map(|()| table.insert(()));
        for channel in [second, first, second] {
            queue.push_channel(channel, now);
        }
        assert_eq!(queue.pop_channel(true, now), Some(second));
        assert_eq!(queue.pop_channel(false, now), None);
        assert_eq!(queue.pop_channel(false, now + MAX_WAIT), Some(first));
        assert_eq!(queue.get_retry_time(now), None);
    }
}
