//! Keeps this client's low-rate circuits from filling a middle, or an exit that is smaller than their guard.

use std::{collections::HashMap, time::Instant};

use finchway_directory::Subscriber;
use finchway_protocol::{frame::CircuitPurpose, identity::Identity};
use finchway_scheduler::priority::{CircuitLoad, HopShare, ShareRule};
use finchway_transport::Circuit;
use parking_lot::Mutex;

use crate::route::Relay;

pub struct HopShares {
    subscriber: Subscriber,
    by_relay: Mutex<HashMap<(Identity, ShareRule), HopShare>>,
}

impl HopShares {
    pub fn new(subscriber: Subscriber) -> Self {
        Self {
            subscriber,
            by_relay: Mutex::default(),
        }
    }

    /// Returns the purpose of a request to `middle` for a new stream's circuit. No later hop may get one
    /// that depends on other circuits.
    pub fn select_middle_purpose(&self, middle: &Relay) -> CircuitPurpose {
        let is_exceeded = (self
            .by_relay
            .lock()
            .get(&(middle.identity, ShareRule::MarkExcess)))
        .is_some_and(|share| share.is_exceeded(Instant::now()));
        match is_exceeded && middle.details.supports_excess_purpose() {
            true => CircuitPurpose::Excess,
            false => CircuitPurpose::Normal,
        }
    }

    /// `relays` start with the guard of `circuit`. A relay's weight stands for its capacity.
    pub fn limit_circuit<'a>(
        &self,
        circuit: &Circuit,
        relays: impl IntoIterator<Item = &'a Relay>,
    ) {
        let (view, now) = (self.subscriber.get_view(), Instant::now());
        let relays = Vec::from_iter(relays);
        // An unlisted guard may have any capacity.
        let guard_rate = view.get_weight(&relays[0].identity).unwrap_or(u64::MAX);
        let has_marks =
            (relays.iter().take(2)).all(|relay| relay.details.supports_excess_purpose());
        let by_relay = &mut *self.by_relay.lock();
        if by_relay.len() == by_relay.capacity() {
            by_relay.retain(|_, share| share.is_in_use());
        }
        let (middles, other_hops) = relays[1..].split_at(usize::from(has_marks));
        let rules = [
            (ShareRule::MarkExcess, middles),
            (ShareRule::Demote, other_hops),
        ];
        let loads = rules.into_iter().filter_map(|(rule, relays)| {
            let hops = Vec::from_iter(relays.iter().filter_map(|relay| {
                let rate = view.get_weight(&relay.identity).filter(|&rate| {
                    rule == ShareRule::MarkExcess || HopShare::is_needed(rate, guard_rate)
                })?;
                let share =
                    (by_relay.entry((relay.identity, rule))).or_insert_with(|| HopShare::new(now));
                Some((share.clone(), rate))
            }));
            (!hops.is_empty()).then(|| CircuitLoad::new(rule, hops, now))
        });
        circuit.limit_low_rate_load(loads.collect());
    }
}
