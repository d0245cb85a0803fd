//! Keeps this client's low-rate circuits from filling a relay that is smaller than their guard.

use std::{collections::HashMap, time::Instant};

use finchway_directory::Subscriber;
use finchway_protocol::identity::Identity;
use finchway_scheduler::priority::{CircuitLoad, HopShare};
use finchway_transport::Circuit;
use parking_lot::Mutex;

use crate::route::Relay;

pub struct HopShares {
    subscriber: Subscriber,
    by_relay: Mutex<HashMap<Identity, HopShare>>,
}

impl HopShares {
    pub fn new(subscriber: Subscriber) -> Self {
        Self {
            subscriber,
            by_relay: Mutex::default(),
        }
    }

    /// `relays` start with the guard of `circuit`. A relay's weight stands for its capacity.
    pub fn limit_circuit<'a>(
        &self,
        circuit: &Circuit,
        relays: impl IntoIterator<Item = &'a Relay>,
    ) {
        let (view, now) = (self.subscriber.get_view(), Instant::now());
        let mut rates =
            (relays.into_iter()).map(|relay| (relay.identity, view.get_weight(&relay.identity)));
        // An unlisted guard may have any capacity.
        let guard_rate = rates.next().and_then(|(_, rate)| rate).unwrap_or(u64::MAX);
        let by_relay = &mut *self.by_relay.lock();
        if by_relay.len() == by_relay.capacity() {
            by_relay.retain(|_, share| share.is_in_use());
        }
        let hops = Vec::from_iter(rates.filter_map(|(identity, rate)| {
            let rate = rate.filter(|&rate| HopShare::is_needed(rate, guard_rate))?;
            let share = by_relay
                .entry(identity)
                .or_insert_with(|| HopShare::new(now));
            Some((share.clone(), rate))
        }));
        if !hops.is_empty() {
            circuit.limit_low_rate_load(CircuitLoad::new(hops, now));
        }
    }
}
