//! What the directory needs of the relay that it runs in.

use std::{future::ready, pin::Pin};

use crate::TestOffer;

/// The capacity, in bytes per second, that a relay assumes until it has measured one: 5 Mbit/s.
pub const DEFAULT_CAPACITY: u64 = 625_000;

/// The relay's line, which the directory shares with the data path. Rates are in bytes per second.
/// The defaults suit an emulated relay.
pub trait Uplink: Send + Sync {
    /// Returns the rate that the uplink is known to carry.
    fn get_capacity(&self) -> u64 {
        DEFAULT_CAPACITY
    }

    /// Returns the rate that the relay can forward, which it claims by default.
    fn get_claim(&self) -> u64 {
        self.get_capacity()
    }

    /// The relay publishes no descriptor until this returns.
    fn wait_for_rates(&self) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(ready(()))
    }

    /// Returns the bytes that the data path has sent since the start.
    fn get_sent_bytes(&self) -> u64 {
        0
    }

    /// Charges bytes that are written outside the data path to its pacer. `capacity` is the one
    /// that their rate was derived from.
    fn charge_bytes(&self, _byte_count: usize, _capacity: u64) {}

    /// Returns the limits of an authority's test of up to `max_rate`, or `None` to refuse it.
    fn create_test_offer(&self, _max_rate: u64) -> Option<TestOffer> {
        None
    }

    /// Returns the rate that such a test may have at present, beside the circuits of a busy relay.
    fn compute_test_rate(&self) -> u64 {
        self.get_capacity()
    }

    /// Makes the data path leave room for the replies of such a test.
    fn charge_test_bytes(&self, _sent_bytes: u64) {}

    /// Makes it leave a further `rate` unused for a moment, into which the test can grow.
    fn reserve_test_rate(&self, _rate: u64) {}

    /// Takes a rate that such a test has had in both directions.
    fn record_tested_rate(&self, _rate: u64) {}
}
