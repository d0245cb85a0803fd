//! At a far end: the standbys over which each circuit's stall can be reported.

use std::collections::HashMap;

use finchway_protocol::onion::CircuitToken;

use crate::table::Address;

/// A fault or a queue can delay the claim of a former standby until after that of its successor.
const MAX_STANDBY_COUNT: usize = 3;

#[derive(Default)]
pub(crate) struct StandbyTable(HashMap<CircuitToken, Vec<Address>>);

impl StandbyTable {
    /// `standby` must have been removed from any earlier circuit.
    pub fn insert_standby(&mut self, circuit: CircuitToken, standby: Address) {
        let standbys = self.0.entry(circuit).or_default();
        if standbys.len() == MAX_STANDBY_COUNT {
            standbys.remove(0);
        }
        standbys.push(standby);
    }

    pub fn remove_standby(&mut self, circuit: CircuitToken, standby: Address) {
        let mut standbys = self.take_standbys(circuit);
        standbys.retain(|other| *other != standby);
        if !standbys.is_empty() {
            self.0.insert(circuit, standbys);
        }
    }

    /// Each claim permits one move request.
    pub fn take_standbys(&mut self, circuit: CircuitToken) -> Vec<Address> {
        self.0.remove(&circuit).unwrap_or_default()
    }
}
