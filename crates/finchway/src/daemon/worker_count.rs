//! The default of a relay's `worker_threads`. See `journal/bandwidth-controller.md`.

use finchway_directory::LineRates;

/// One worker relays 1 Gbit/s on under a core. The margin keeps a line of that rate at one worker.
const BYTES_PER_SECOND_PER_WORKER: u64 = 137_500_000;

/// An exit also steers its servers' windows, and one worker fills only 73 to 87% of 1 Gbit/s. See `journal/busy-exit.md`.
const BYTES_PER_SECOND_PER_EXIT_WORKER: u64 = 75_000_000;

/// An exit's spare worker gets links from this rate on. A line's first test can read half of its rate.
const SPARE_WORKER_RATE: u64 = BYTES_PER_SECOND_PER_EXIT_WORKER / 2;

/// Returns `worker_threads` and `min_parallel_rate`. A link stays with its worker, and a relay tests its line
/// only after its start. So an exit has a spare worker unless it is known to be slow.
pub fn select_workers(
    rates: Option<LineRates>,
    bandwidth_rate: Option<u64>,
    is_exit: bool,
    core_count: usize,
) -> (usize, u64) {
    let worker_count = compute_worker_count(rates, bandwidth_rate, is_exit, core_count);
    let is_slow = (rates
        .iter()
        .flat_map(|rates| [rates.uplink, rates.downlink]))
    .filter_map(|tested| tested.is_saturated.then_some(tested.rate))
    .chain(bandwidth_rate)
    .any(|rate| rate <= BYTES_PER_SECOND_PER_EXIT_WORKER);
    match is_exit && !is_slow && worker_count == 1 && core_count > 1 {
        true => (2, SPARE_WORKER_RATE),
        false => (worker_count, 0),
    }
}

/// Returns the workers for the saved `rates` of a line. A relay forwards no more than its slower
/// direction or its `bandwidth_rate` allows.
fn compute_worker_count(
    rates: Option<LineRates>,
    bandwidth_rate: Option<u64>,
    is_exit: bool,
    core_count: usize,
) -> usize {
    let line_rate = rates.map_or(0, |rates| rates.uplink.rate.min(rates.downlink.rate));
    let rate = line_rate.min(bandwidth_rate.unwrap_or(u64::MAX));
    let worker_rate = match is_exit {
        true => BYTES_PER_SECOND_PER_EXIT_WORKER,
        false => BYTES_PER_SECOND_PER_WORKER,
    };
    (rate.div_ceil(worker_rate) as usize).clamp(1, core_count)
}

#[cfg(test)]
mod tests {
    use finchway_scheduler::TestedRate;

    use super::*;

    #[test]
    fn exit_has_a_spare_worker_unless_its_line_is_known_to_be_slow() {
        let create_rates = |rate, is_saturated| {
            let [uplink, downlink] = [TestedRate { rate, is_saturated }; 2];
            Some(LineRates { uplink, downlink })
        };
        for (rates, bandwidth_rate, core_count, expected) in [
            (None, None, 4, (2, SPARE_WORKER_RATE)),
            (
                create_rates(50_000_000, false),
                None,
                4,
                (2, SPARE_WORKER_RATE),
            ),
            (create_rates(100_000_000, false), None, 4, (2, 0)),
            (create_rates(50_000_000, true), None, 4, (1, 0)),
            (None, Some(50_000_000), 4, (1, 0)),
            (None, None, 1, (1, 0)),
        ] {
            let actual = select_workers(rates, bandwidth_rate, true, core_count);
            assert_eq!(actual, expected, "{rates:?}, {bandwidth_rate:?}");
        }
        assert_eq!(select_workers(None, None, false, 4), (1, 0));
    }

    #[test]
    fn worker_count_follows_the_slower_direction_up_to_the_core_count() {
        const MBIT: u64 = 125_000;

        assert_eq!(compute_worker_count(None, None, true, 32), 1);
        for (line_mbit, ceiling_mbit, core_count, expected_counts) in [
            ([20, 100], None, 32, [1, 1]),
            ([1000, 1000], None, 32, [1, 2]),
            ([1000, 10_000], None, 32, [1, 2]),
            ([2500, 2500], None, 32, [3, 5]),
            ([10_000, 10_000], None, 4, [4, 4]),
            ([10_000, 10_000], Some(500), 32, [1, 1]),
        ] {
            let [uplink, downlink] = line_mbit.map(|mbit| TestedRate {
                rate: mbit * MBIT,
                is_saturated: true,
            });
            let rates = Some(LineRates { uplink, downlink });
            let ceiling = ceiling_mbit.map(|mbit| mbit * MBIT);
            assert_eq!(
                [false, true]
                    .map(|is_exit| compute_worker_count(rates, ceiling, is_exit, core_count)),
                expected_counts
            );
        }
    }
}
