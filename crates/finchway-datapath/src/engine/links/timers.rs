//! The queue of the links' liveness timeouts. Input and writes only postpone a timeout, so an entry
//! is corrected when it reaches the front, and no cell touches the queue.

use std::{cmp::Reverse, time::Instant};

use super::Links;
use crate::table::LinkKey;

impl Links {
    /// Adds an entry for the link's next timeout, unless it has an earlier one.
    pub fn arm_link_timer(&mut self, key: LinkKey) {
        let link = &mut self.links[key];
        if let Some(time) = link.poll_timeout()
            && link.timer_at.is_none_or(|armed_time| time < armed_time)
        {
            link.timer_at = Some(time);
            self.timers.push(Reverse((time, key)));
        }
    }

    /// Returns the earliest timeout of any link, unless it is after `limit`.
    pub fn poll_link_timeout(&mut self, limit: Instant) -> Option<(Instant, LinkKey)> {
        loop {
            let &Reverse((time, key)) = self.timers.peek().filter(|entry| entry.0.0 <= limit)?;
            let link = self.links.get_mut(key);
            let Some(link) = link.filter(|link| link.timer_at == Some(time)) else {
                self.timers.pop();
                continue;
            };
            if link.poll_timeout().is_some_and(|due_at| due_at <= time) {
                return Some((time, key));
            }
            link.timer_at = None;
            self.timers.pop();
            self.arm_link_timer(key);
        }
    }
}
