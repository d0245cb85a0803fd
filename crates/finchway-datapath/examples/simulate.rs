//! Runs seeded simulation cases on all cores, and lists those that fail.
//!
//! `cargo run -p finchway-datapath --features testing --example simulate FIRST_SEED COUNT`

use std::{
    env,
    error::Error,
    panic,
    process::ExitCode,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

use finchway_datapath::testing::run_seeded_case;

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let arguments = env::args().skip(1).map(|argument| argument.parse());
    let [first_seed, case_count] = arguments.collect::<Result<Vec<usize>, _>>()?[..] else {
        return Err("usage: simulate FIRST_SEED COUNT".into());
    };
    let (next_seed, failure_count) = (AtomicUsize::new(first_seed), AtomicUsize::new(0));
    let thread_count = thread::available_parallelism()?.get();
    thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let seed = next_seed.fetch_add(1, Relaxed)
                    && seed < first_seed + case_count
                {
                    let result = panic::catch_unwind(|| run_seeded_case(seed));
                    failure_count.fetch_add(result.is_err().into(), Relaxed);
                }
            });
        }
    });
    let failure_count = failure_count.into_inner();
    println!(
        "{} passed, {failure_count} failed",
        case_count - failure_count
    );
    Ok(u8::from(failure_count > 0).into())
}
