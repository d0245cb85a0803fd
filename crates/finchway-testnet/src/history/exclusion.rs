//! Removes the periods that faults excuse from a workload's records.

use std::{collections::HashMap, ops::Range, time::Duration};

use crate::{
    records::NEVER,
    records::{Exchange, Gap, MIN_RECORDED_GAP, WorkloadRecords},
};

/// `periods` is keyed by flow index.
pub fn exclude_periods(
    workload: &WorkloadRecords,
    periods: &HashMap<usize, Vec<Range<Duration>>>,
) -> WorkloadRecords {
    let get_periods = |flow_index: usize| periods.get(&flow_index).map_or(&[][..], Vec::as_slice);
    let mut workload = workload.clone();
    workload
        .exchanges
        .retain_mut(|exchange| clip_exchange(exchange, get_periods(exchange.flow_index)));
    let gaps = workload.gaps.iter().flat_map(
        |&Gap {
             flow_index,
             ref period,
         }| {
            let remainders = subtract_periods(period.clone(), get_periods(flow_index));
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

/// Returns whether `exchange` outlasts the `excluded` periods that it meets, and times it from their end.
fn clip_exchange(exchange: &mut Exchange, excluded: &[Range<Duration>]) -> bool {
    let end_time = exchange.timing.map_or(NEVER, |timing| timing.end_time);
    let remainder = subtract_periods(exchange.scheduled_time..end_time, excluded).pop();
    let Some(remainder) = remainder.filter(|period| period.end == end_time) else {
        return false;
    };
    if let Some(timing) = &mut exchange.timing {
        timing.start_time = timing.start_time.max(remainder.start);
        timing.first_byte_time = timing.first_byte_time.max(remainder.start);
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
