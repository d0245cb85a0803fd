//! The source of the pool's and the policy's random choices.

#[cfg(not(test))]
pub use rand::rng as create_rng;
#[cfg(test)]
pub use seeded::create_rng;

#[cfg(test)]
mod seeded {
    use std::{cell::RefCell, env};

    use rand::{SeedableRng, rngs::SmallRng};

    const SEED_VARIABLE: &str = "FINCHWAY_POOL_SEED";

    thread_local! {
        /// Each test has its own thread.
        static PARENT: RefCell<SmallRng> = {
            let seed = env::var(SEED_VARIABLE).map_or_else(
                |_| rand::random(),
                |seed| seed.parse().expect("the seed is a 64-bit integer"),
            );
            println!("replay with {SEED_VARIABLE}={seed}");
            RefCell::new(SmallRng::seed_from_u64(seed))
        };
    }

    pub fn create_rng() -> SmallRng {
        PARENT.with_borrow_mut(SmallRng::from_rng)
    }
}
