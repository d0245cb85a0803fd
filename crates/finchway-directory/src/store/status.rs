//! What a node reports about its lists: status, metrics and the clock warning.

use std::{
    fmt,
    sync::{Arc, Weak},
};

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{counter::Counter, gauge::ConstGauge},
    registry::Registry,
};
use serde::{Deserialize, Serialize};

use super::ListStore;
use crate::time::{HOUR_SECONDS, LIST_LIFETIME_SECONDS, get_unix_time};

/// A smaller offset can be a slow response.
const MIN_REPORTED_CLOCK_OFFSET_SECONDS: u64 = 60;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryStatus {
    /// The relays that a majority of the authorities lists.
    pub relay_count: usize,
    pub authority_count: usize,
    /// The serial of the network file in effect, or 0 for a network's first authorities.
    pub network_serial: u32,
    /// The authorities of which this node holds an unexpired list.
    pub valid_list_count: usize,
    /// The authorities of which this node holds a current list.
    pub fresh_list_count: usize,
    pub clock_warning: Option<String>,
    /// Why the node has no relays, if it has none.
    pub problem: Option<String>,
}

#[derive(Default)]
pub struct Metrics {
    pub downloaded_bytes: Counter,
    pub served_bytes: Counter,
    /// The packets of the connections that have ended, for a relay's quota.
    pub traffic_bytes: Counter,
}

/// Reads the lists at each scrape, so that the gauges are true even if nothing updates the lists.
#[derive(Debug)]
struct ListCollector(Weak<ListStore>);

impl Collector for ListCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(status) = self.0.upgrade().map(|store| store.get_status()) else {
            return Ok(());
        };
        for (name, help, count) in [
            (
                "relays",
                "Relays that a majority of the authorities lists.",
                status.relay_count,
            ),
            (
                "authorities",
                "Authorities of the network.",
                status.authority_count,
            ),
            (
                "fresh_lists",
                "Authorities of which this node holds a current list.",
                status.fresh_list_count,
            ),
        ] {
            let gauge = ConstGauge::new(count as i64);
            gauge.encode(encoder.encode_descriptor(name, help, None, gauge.metric_type())?)?;
        }
        Ok(())
    }
}

impl ListStore {
    pub fn register_metrics(self: &Arc<Self>, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("directory");
        registry.register_collector(Box::new(ListCollector(Arc::downgrade(self))));
        registry.register(
            "downloaded_bytes",
            "Bytes of lists and diffs received",
            self.metrics.downloaded_bytes.clone(),
        );
        registry.register(
            "served_bytes",
            "Bytes of directory responses sent",
            self.metrics.served_bytes.clone(),
        );
    }

    pub fn get_status(&self) -> DirectoryStatus {
        let now = get_unix_time();
        let problem = self.describe_problem();
        DirectoryStatus {
            relay_count: self.get_view().get_relay_count(),
            authority_count: self.get_settings().get_identities().len(),
            network_serial: self.get_settings().get_serial(),
            valid_list_count: self
                .get_lists()
                .iter()
                .filter(|list| list.header.is_valid(now))
                .count(),
            fresh_list_count: self.count_fresh_lists(now),
            clock_warning: self.clock_warning.lock().clone(),
            problem,
        }
    }

    pub fn record_download_result(&self, error: Option<&std::io::Error>) {
        *self.download_error.lock() = error.map(ToString::to_string);
    }

    fn describe_problem(&self) -> Option<String> {
        if self.get_view().get_relay_count() > 0 {
            return None;
        }
        let download_error = self.download_error.lock().clone();
        let download_error =
            download_error.map(|error| format!("cannot download relay lists: {error}"));
        let causes = download_error.into_iter().chain(self.describe_expiry());
        let cause = causes.reduce(|first, second| format!("{first}; {second}"));
        let problem = self.clock_warning.lock().clone().or(cause);
        Some(
            problem
                .unwrap_or_else(|| "no majority of the authorities lists a relay yet".to_owned()),
        )
    }

    fn describe_expiry(&self) -> Option<String> {
        let signed_time = self.get_signed_time();
        let age_seconds = get_unix_time().saturating_sub(signed_time);
        (signed_time > 0 && age_seconds >= LIST_LIFETIME_SECONDS).then(|| {
            format!(
                "the relay lists were signed {} h ago and have expired; most authorities are down \
                 or unreachable, or the local clock is ahead",
                age_seconds / HOUR_SECONDS
            )
        })
    }

    /// Returns whether the lists' signed time supports the clock offset that a cache has reported.
    /// Old lists do not show that the local clock is ahead, so only an authority can report that.
    pub fn is_credible_cache_offset(&self, offset_seconds: i64) -> bool {
        offset_seconds.unsigned_abs() < MIN_REPORTED_CLOCK_OFFSET_SECONDS
            || offset_seconds < 0
                && self.get_signed_time() >= get_unix_time() + MIN_REPORTED_CLOCK_OFFSET_SECONDS
    }

    /// Warns if the local clock differs from the lists' time, and from that of every server in one
    /// round of downloads.
    pub fn check_clock(&self, offsets_seconds: &[i64]) {
        let list_time = self.get_view().get_time().max(self.get_signed_time());
        let is_confirmed = list_time.abs_diff(get_unix_time()) < MIN_REPORTED_CLOCK_OFFSET_SECONDS;
        let offsets_seconds = if is_confirmed { &[0] } else { offsets_seconds };
        let Some(&offset) = offsets_seconds
            .iter()
            .min_by_key(|offset| offset.unsigned_abs())
        else {
            return;
        };
        let warning = (offset.unsigned_abs() >= MIN_REPORTED_CLOCK_OFFSET_SECONDS).then(|| {
            let direction = if offset > 0 { "ahead of" } else { "behind" };
            format!(
                "clock skew: the local clock is {} s {direction} the directory servers; correct \
                 the system time and time zone, because relay lists are unusable on a clock that \
                 is 1 hour behind or 24 hours ahead",
                offset.unsigned_abs()
            )
        });
        let mut current_warning = self.clock_warning.lock();
        if let (None, Some(warning)) = (&*current_warning, &warning) {
            tracing::warn!("{warning}");
        }
        *current_warning = warning;
    }
}
