//! What the faults that another path avoids cost the applications.

use std::{collections::HashMap, ops::Range, time::Duration};

use serde::Serialize;

use super::{disruption::Disruptions, timing::WorstCase};
use crate::{
    records::NEVER,
    records::{Exchange, Records},
    statistics::{Distribution, to_milliseconds},
};

#[derive(Debug, Serialize)]
pub struct FailoverReport {
    /// For each exchange that a fault met: its latency less the median of its workload.
    pub added_latency_ms: Distribution,
    /// The longest gap of a bulk flow that a fault met, or 0 if all were below 200 ms.
    pub gap: WorstCase,
}

impl FailoverReport {
    pub fn new(disruptions: &Disruptions, records: &Records) -> Self {
        let mut periods: HashMap<_, Vec<_>> = HashMap::new();
        for disruption in disruptions
            .0
            .iter()
            .filter(|disruption| !disruption.is_at_stream_end)
        {
            periods
                .entry(disruption.flow)
                .or_default()
                .push(disruption.get_wait_period());
        }
        let (mut added_latencies, mut longest_gap) = (Vec::new(), WorstCase::default());
        for (name, workload) in &records.workloads {
            let meets_fault = |flow_index, wait: &Range<Duration>| {
                let mut periods = periods
                    .get(&Some((name.as_str(), flow_index)))
                    .into_iter()
                    .flatten();
                periods.any(|period| period.start < wait.end && wait.start < period.end)
            };
            let compute_latency_ms = |exchange: &Exchange| {
                let period = get_period(exchange);
                to_milliseconds(period.end.saturating_sub(period.start))
            };
            let exchanges = workload.exchanges.iter();
            let median_ms = Distribution::from_iter(exchanges.clone().map(compute_latency_ms)).p50;
            added_latencies.extend(
                exchanges
                    .filter(|exchange| meets_fault(exchange.flow_index, &get_period(exchange)))
                    .map(|exchange| compute_latency_ms(exchange) - median_ms),
            );
            for gap in workload
                .gaps
                .iter()
                .filter(|gap| meets_fault(gap.flow_index, &gap.period))
            {
                longest_gap.record_sample(gap.period.end - gap.period.start, || {
                    format!(
                        "flow {} of {name} at {:.3?}",
                        gap.flow_index, gap.period.start
                    )
                });
            }
        }
        Self {
            added_latency_ms: added_latencies.into_iter().collect(),
            gap: longest_gap,
        }
    }
}

fn get_period(exchange: &Exchange) -> Range<Duration> {
    exchange.scheduled_time..exchange.timing.map_or(NEVER, |timing| timing.end_time)
}
