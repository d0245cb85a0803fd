//! One reading of a daemon's metrics, and arithmetic on it.

use std::collections::BTreeMap;

use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

use crate::server::encode_registry;

/// Samples by series, which is the metric's name with its labels: `name{label="value"}`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Metrics(pub BTreeMap<String, f64>);

impl Metrics {
    pub fn from_registry(registry: &Registry) -> Self {
        Self::parse(&encode_registry(registry))
    }

    pub fn parse(text: &str) -> Self {
        let samples = text
            .lines()
            .filter(|line| !line.starts_with('#'))
            .filter_map(|line| {
                let (series, value) = line.rsplit_once(' ')?;
                Some((series.to_owned(), value.parse().ok()?))
            });
        Self(samples.collect())
    }

    /// Sums the metric `name` over all of its label values.
    pub fn sum_samples(&self, name: &str) -> f64 {
        self.list_samples(name)
            .fold(0.0, |sum, (_, value)| sum + value)
    }

    /// Lists each value of `label` with its sample of the metric `name`.
    pub fn list_by_label(&self, name: &str, label: &str) -> impl Iterator<Item = (&str, f64)> {
        self.list_samples(name)
            .filter_map(move |(series, value)| Some((find_label(series, label)?, value)))
    }

    /// Returns how much each series has grown since `earlier`.
    pub fn subtract_earlier(&self, earlier: &Self) -> Self {
        let differences = self.0.iter().map(|(series, value)| {
            (
                series.clone(),
                value - earlier.0.get(series).unwrap_or(&0.0),
            )
        });
        Self(differences.collect())
    }

    /// Returns the upper bound of the bucket that holds `quantile` of the histogram `name`, in the
    /// series where `label` is `label_value`, or `None` if that has no observations.
    pub fn find_quantile_bound(
        &self,
        name: &str,
        (label, label_value): (&str, &str),
        quantile: f64,
    ) -> Option<f64> {
        let buckets: Vec<(f64, f64)> = self
            .list_samples(&format!("{name}_bucket"))
            .filter(|(series, _)| find_label(series, label) == Some(label_value))
            .filter_map(|(series, count)| Some((find_label(series, "le")?.parse().ok()?, count)))
            .collect();
        let total_count = buckets.iter().map(|&(_, count)| count).fold(0.0, f64::max);
        let sufficient_buckets = buckets
            .iter()
            .filter(|&&(_, count)| count > 0.0 && count >= quantile * total_count);
        sufficient_buckets
            .map(|&(bound, _)| bound)
            .min_by(f64::total_cmp)
    }

    fn list_samples(&self, name: &str) -> impl Iterator<Item = (&str, f64)> {
        let samples = self
            .0
            .iter()
            .map(|(series, &value)| (series.as_str(), value));
        samples.filter(move |(series, _)| series.split('{').next() == Some(name))
    }
}

/// A daemon's label values are identifiers or numbers, so none contains a delimiter.
fn find_label<'a>(series: &'a str, label: &str) -> Option<&'a str> {
    let mut labels = series
        .split(['{', ',', '}'])
        .filter_map(|pair| pair.split_once('='));
    labels
        .find(|&(name, _)| name == label)
        .map(|(_, value)| value.trim_matches('"'))
}

#[cfg(test)]
mod tests {
    use prometheus_client::metrics::{counter::Counter, family::Family, histogram::Histogram};

    use super::*;

    type Labels = [(&'static str, &'static str); 1];

    #[test]
    fn sums_and_lists_labelled_counters() {
        let mut registry = Registry::default();
        let refusals = Family::<Labels, Counter>::default();
        registry.register("refusals", "Refusals", refusals.clone());
        refusals.get_or_create(&[("reason", "memory")]).inc_by(2);
        refusals.get_or_create(&[("reason", "uplink")]).inc_by(5);

        let metrics = Metrics::from_registry(&registry);
        assert_eq!(metrics.sum_samples("refusals_total"), 7.0);
        assert_eq!(metrics.sum_samples("refusals"), 0.0);
        let by_reason: Vec<_> = metrics.list_by_label("refusals_total", "reason").collect();
        assert_eq!(by_reason, [("memory", 2.0), ("uplink", 5.0)]);
    }

    #[test]
    fn quantile_of_a_difference_ignores_earlier_observations() {
        let mut registry = Registry::default();
        let delays =
            Family::<Labels, Histogram>::new_with_constructor(|| Histogram::new([0.5, 2.0, 10.0]));
        registry.register("delay", "Delay", delays.clone());
        let class = ("class", "bulk");
        delays.get_or_create(&[class]).observe(99.0);
        let earlier = Metrics::from_registry(&registry);
        for delay in [0.1, 1.0, 1.5, 7.0] {
            delays.get_or_create(&[class]).observe(delay);
        }

        let recent = Metrics::from_registry(&registry).subtract_earlier(&earlier);
        assert_eq!(recent.find_quantile_bound("delay", class, 0.5), Some(2.0));
        assert_eq!(recent.find_quantile_bound("delay", class, 0.99), Some(10.0));
        assert_eq!(
            earlier.find_quantile_bound("delay", class, 0.5),
            Some(f64::INFINITY)
        );
        assert_eq!(
            recent.find_quantile_bound("delay", ("class", "interactive"), 0.5),
            None
        );
    }
}
