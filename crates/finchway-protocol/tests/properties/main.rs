//! Seeded property tests of the wire format and the protocol's state machines.
//!
//! `PROPTEST_RNG_SEED` and `PROPTEST_CASES` select other or more cases than the fixed default.

mod codec;
mod credit;
mod onion;
mod stream;
mod wire_vectors;

use proptest::test_runner::{Config, RngSeed};

fn create_config() -> Config {
    Config {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    }
}
