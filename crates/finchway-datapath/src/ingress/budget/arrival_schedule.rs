//! The times at which leased bytes will occupy the downlink.
//!
//! The bucket spaces turns evenly, but servers at different distances answer them after different times, and
//! their flights would meet in the downlink's queue. So a turn starts when its flight will find the line free.

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

/// No flight waits longer. One that would gets no reservation, so unused leases cannot accumulate.
const MAX_WAIT: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(super) struct ArrivalSchedule {
    /// Sorted, and with a gap between any two.
    busy_periods: VecDeque<Range<Instant>>,
}

impl ArrivalSchedule {
    /// Reserves the line for `duration`, and returns how long after `arrival_time` that begins. Later
    /// reservations that it reaches are pushed back, as by the downlink's queue.
    pub fn reserve_period(
        &mut self,
        arrival_time: Instant,
        duration: Duration,
        now: Instant,
    ) -> Duration {
        let periods = &mut self.busy_periods;
        periods.drain(..periods.partition_point(|period| period.end <= now));
        let index = periods.partition_point(|period| period.end < arrival_time);
        if (periods.get(index)).is_none_or(|period| period.start > arrival_time) {
            periods.insert(index, arrival_time..arrival_time);
        }
        let wait = periods[index].end - arrival_time;
        if wait > MAX_WAIT {
            return MAX_WAIT;
        }
        periods[index].end += duration;
        while (periods.get(index + 1)).is_some_and(|next| next.start <= periods[index].end)
            && let Some(next) = periods.remove(index + 1)
        {
            periods[index].end += next.end - next.start;
        }
        wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flight_waits_only_for_those_that_occupy_its_arrival_time() {
        let (mut schedule, now) = (ArrivalSchedule::default(), Instant::now());
        // Arrival, duration and expected wait, in milliseconds.
        for flight in [
            [100, 10, 0],
            [20, 10, 0],
            [25, 10, 5],
            [95, 10, 0],
            [100, 60, 15],
            [100, 10, 50],
            [170, 10, 5],
        ] {
            let [offset, duration, expected_wait] = flight.map(Duration::from_millis);
            let wait = schedule.reserve_period(now + offset, duration, now);
            assert_eq!(wait, expected_wait, "{flight:?}");
        }
    }
}
