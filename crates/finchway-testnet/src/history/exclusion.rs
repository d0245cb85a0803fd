//! Removes the periods that faults excuse from a workload's records.

use std::{collections::HashMap, ops::Range, time::Duration};

use crate::{
    records::NEVER,
    records::{Exchange, Gap, MIN_RECORDED_GAP, WorkloadRecords},
};

/// The bound of promise P4. A later fault does not excuse an exchange that has waited this long.
const MIN_STALL_DURATION: Duration = Duration::from_secs(1);

/// Keyed by flow index.
pub type FlowPeriods = HashMap<usize, Vec<Range<Duration>>>;

fn get_periods(periods: &FlowPeriods, flow_index: usize) -> &[Range<Duration>] {
    periods.get(&flow_index).map_or(&[], Vec::as_slice)
}

/// Removes `exchange_periods` from the exchanges, and `gap_periods` from the transfers' gaps.
pub fn exclude_periods(
    workload: &WorkloadRecords,
    exchange_periods: &FlowPeriods,
    gap_periods: &FlowPeriods,
) -> WorkloadRecords {
    let mut workload = workload.clone();
    workload.exchanges.retain_mut(|exchange| {
        clip_exchange(exchange, get_periods(exchange_periods, exchange.flow_index))
    });
    let gaps = workload.gaps.iter().flat_map(
        |&Gap {
             flow_index,
             ref period,
         }| {
            let remainders = subtract_periods(period.clone(), get_periods(gap_periods, flow_index));
            remainders
                .into_iter()
                .map(move |period| Gap { flow_index, period })
        },
    );
    workload.gaps = gaps.collect();
    let mut longest_gaps = HashMap::new();
    for gap in &workload.gaps {
        let longest_gap = longest_gaps
            .entry(gap.flow_index)
            .or_insert(MIN_RECORDED_GAP);
        *longest_gap = (gap.period.end - gap.period.start).max(*longest_gap);
    }
    for transfer in &mut workload.transfers {
        let bound = longest_gaps
            .get(&transfer.flow_index)
            .unwrap_or(&MIN_RECORDED_GAP);
        transfer.longest_gap = transfer.longest_gap.min(*bound);
    }
    workload
}

/// Returns whether `exchange` outlasts the `excluded` periods that it meets, or has stalled outside them,
/// and times only the longest such part of it.
fn clip_exchange(exchange: &mut Exchange, excluded: &[Range<Duration>]) -> bool {
    let end_time = exchange.timing.map_or(NEVER, |timing| timing.end_time);
    let start_time = (exchange.timing).map_or(exchange.scheduled_time, |timing| timing.start_time);
    let get_duration = |part: &Range<Duration>| part.end.saturating_sub(part.start.max(start_time));
    let parts = subtract_periods(exchange.scheduled_time..end_time, excluded).into_iter();
    let part = parts
        .filter(|part| {
            part.end == end_time || (end_time != NEVER && get_duration(part) >= MIN_STALL_DURATION)
        })
        .max_by_key(get_duration);
    let Some(part) = part else {
        return false;
    };
    if let Some(timing) = &mut exchange.timing {
        timing.start_time = timing.start_time.clamp(part.start, part.end);
        timing.first_byte_time = timing.first_byte_time.clamp(part.start, part.end);
        timing.end_time = part.end;
    }
    true
}

/// Returns the parts of `period` outside all of `excluded`, in order.
fn subtract_periods(period: Range<Duration>, excluded: &[Range<Duration>]) -> Vec<Range<Duration>> {
    excluded.iter().fold(vec![period], |parts, hole| {
        let halves = parts.into_iter().flat_map(|part| {
            [
                part.start..part.end.min(hole.start),
                part.start.max(hole.end)..part.end,
            ]
        });
        halves.filter(|half| !half.is_empty()).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::ExchangeTiming;

    #[test]
    fn time_before_the_start_of_an_exchange_hides_no_later_wait() {
        let to_time = Duration::from_millis;
        let mut exchange = Exchange {
            flow_index: 0,
            scheduled_time: to_time(0),
            timing: Some(ExchangeTiming {
                start_time: to_time(2500),
                first_byte_time: to_time(3400),
                end_time: to_time(3400),
            }),
        };
        let excluded = to_time(2000)..to_time(3000);
        assert!(clip_exchange(&mut exchange, &[excluded]));
        let timing = exchange.timing.unwrap();
        assert_eq!(timing.end_time - timing.start_time, to_time(400));
    }
}
