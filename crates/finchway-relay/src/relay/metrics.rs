//! The metrics of a relay's control plane.

use std::{fmt, sync::Weak};

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, gauge::ConstGauge},
};

use super::state::RelayState;

/// Omits the gauges of a feature that the present settings do not use.
#[derive(Debug)]
pub struct RelayCollector(pub Weak<RelayState>);

impl Collector for RelayCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(state) = self.0.upgrade() else {
            return Ok(());
        };
        let mut gauges = Vec::new();
        if let Some(quota) = state.quota.get_status() {
            gauges.extend([
                (
                    "quota_limit_bytes",
                    "The value of monthly_quota",
                    quota.limit_bytes,
                ),
                (
                    "quota_used_bytes",
                    "Traffic in the present quota period",
                    quota.used_bytes,
                ),
            ]);
        }
        if let Some(exit) = state.get_exit_status() {
            gauges.extend([
                (
                    "exit_resolver_up",
                    "0 while all recent DNS lookups have failed, else 1",
                    exit.resolver_error.is_none().into(),
                ),
                (
                    "exit_blocked_ports",
                    "Ports on which the exit reaches no destination",
                    exit.blocked_ports.len() as u64,
                ),
            ]);
        }
        gauges.into_iter().try_for_each(|(name, help, value)| {
            ConstGauge::new(value as f64).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Gauge,
            )?)
        })
    }
}
