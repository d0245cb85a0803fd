//! Keeps this client's low-rate circuits from filling a middle or an exit.

use std::{collections::HashMap, time::Instant};

use finchway_directory::Subscriber;
use finchway_protocol::{frame::CircuitPurpose, identity::Identity};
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

    /// Returns the purpose of a request to the middle or exit `relay` for a new stream's circuit.
    pub fn select_purpose(&self, relay: &Relay) -> CircuitPurpose {
        let is_exceeded = (self.by_relay.lock().get(&relay.identity))
            .is_some_and(|share| share.is_exceeded(Instant::now()));
        match is_exceeded && relay.details.supports_excess_purpose() {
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
        let by_relay = &mut *self.by_relay.lock();
        if by_relay.len() == by_relay.capacity() {
            by_relay.retain(|_, share| share.is_in_use());
        }
        let hops = Vec::from_iter(relays.into_iter().skip(1).filter_map(|relay| {
            let rate = view.get_weight(&relay.identity)?;
            let share = by_relay
                .entry(relay.identity)
                .or_insert_with(|| HopShare::new(now));
            Some((share.clone(), rate))
        }));
        if !hops.is_empty() {
            circuit.limit_low_rate_load(CircuitLoad::new(hops, now));
        }
    }
}
