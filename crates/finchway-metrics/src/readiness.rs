//! A daemon's readiness, which both `/ready` and the gauge `ready` report.

use std::{fmt, sync::Arc};

use prometheus_client::{
    encoding::{EncodeMetric, MetricEncoder},
    metrics::MetricType,
    registry::Registry,
};

#[derive(Clone)]
pub struct Readiness(Arc<dyn Fn() -> bool + Send + Sync>);

impl Readiness {
    pub fn register_in(
        registry: &mut Registry,
        is_ready: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        let readiness = Self(Arc::new(is_ready));
        registry.register(
            "ready",
            "1 if the node can do its job, else 0",
            readiness.clone(),
        );
        readiness
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.0()
    }
}

impl EncodeMetric for Readiness {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        encoder.encode_gauge(&i64::from(self.is_ready()))
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

impl fmt::Debug for Readiness {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Readiness({})", self.is_ready())
    }
}
