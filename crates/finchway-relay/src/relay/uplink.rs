//! The line that the data path and the directory share, and what the relay knows of its rates.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Instant,
};

use finchway_directory::{
    DEFAULT_CAPACITY, LineRates, MAX_FIRST_TEST_BYTES, MAX_TEST_DURATION, TestOffer,
};
use finchway_scheduler::{TestedRate, TokenBucket};
use finchway_transport::{
    DataPath,
    tcp_info::{count_packet_bytes, get_header_size},
    tls::TlsStream,
};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::quota::{Quota, QuotaLevel};

/// Providers bill TCP and IP headers too: 52 to 72 bytes for each full segment, and as much for
/// the acknowledgement of every second one.
const PAYLOAD_BYTES_PER_HEADER_BYTE: u64 = 14;

/// The rates of a relay that has neither tested nor saved any.
const CONSERVATIVE_RATE: TestedRate = TestedRate {
    rate: DEFAULT_CAPACITY,
    is_saturated: false,
};

/// An authority's test gets this share of a busy line or of a configured rate, which just confirms the whole claim.
const TEST_PERCENT: u64 = 90;
/// Its limit on any other line: 16 Gbit/s.
const MAX_TEST_RATE: u64 = 2_000_000_000;
/// All tests take at most this fraction of `monthly_quota`, and one authority's test a fiftieth of that.
const QUOTA_DIVISOR: u64 = 100;
const TESTS_PER_MONTH: u64 = 50;
/// This many of those may come in a row, since all authorities test a new relay.
const MAX_TEST_BURST: f64 = 15.0;
const MONTH_SECONDS: f64 = 31.0 * 86_400.0;

pub struct SharedUplink {
    data_path: DataPath,
    quota: Arc<Quota>,
    handshake_bytes: AtomicU64,
    /// The results of tests, which the data path's controllers have since refined.
    tested_rates: Mutex<Option<LineRates>>,
    is_serving: watch::Sender<bool>,
    /// Counts the authorities' tests against `monthly_quota`.
    test_allowance: Mutex<TokenBucket>,
}

impl SharedUplink {
    pub fn new(data_path: DataPath, quota: Arc<Quota>) -> Self {
        let test_rate = (TESTS_PER_MONTH as f64 - MAX_TEST_BURST) / MONTH_SECONDS;
        Self {
            data_path,
            quota,
            handshake_bytes: AtomicU64::new(0),
            tested_rates: Mutex::default(),
            is_serving: watch::Sender::new(false),
            test_allowance: Mutex::new(TokenBucket::new(test_rate, MAX_TEST_BURST, Instant::now())),
        }
    }

    /// Hands tested or saved `rates` to the data path, and lets the relay publish its descriptor.
    pub fn assume_rates(&self, mut rates: LineRates) {
        *self.tested_rates.lock() = Some(rates);
        // Admission does not read the downlink's controller, so that one needs no distinction.
        rates.downlink.is_saturated = rates.downlink.is_best_estimate();
        self.pass_to_controllers(rates);
        self.start_serving();
    }

    /// Lets the relay publish its descriptor, whatever it knows of its line.
    pub fn start_serving(&self) {
        self.is_serving.send_replace(true);
    }

    pub fn is_tested(&self) -> bool {
        self.tested_rates.lock().is_some()
    }

    /// Returns the present rates, whatever `bandwidth_rate` is. Peers can lower the estimate of the
    /// downlink, so that one counts only if it is higher.
    pub fn get_rates(&self) -> LineRates {
        let mut rates = self.get_tested_rates();
        let uplink = self.data_path.get_uplink();
        if let Some(rate) =
            (uplink.get_capacity()).filter(|&rate| Some(rate) != uplink.get_ceiling())
        {
            let is_saturated = true;
            rates.uplink = TestedRate { rate, is_saturated };
        }
        let measured_rate = self.data_path.get_downlink().get_measured_rate();
        rates.downlink.rate = rates.downlink.rate.max(measured_rate.unwrap_or(0));
        rates
    }

    pub fn has_quota_for_first_test(&self) -> bool {
        self.find_monthly_test_bytes() >= Some(MAX_FIRST_TEST_BYTES)
    }

    fn get_tested_rates(&self) -> LineRates {
        self.tested_rates.lock().unwrap_or(LineRates {
            uplink: CONSERVATIVE_RATE,
            downlink: CONSERVATIVE_RATE,
        })
    }

    /// An exit admits servers' first flights at the downlink's rate. Far beyond the uplink's, they would
    /// queue there as low-rate traffic, so the controller learns only of what the relay can forward.
    fn pass_to_controllers(&self, mut rates: LineRates) {
        if rates.downlink.rate > rates.uplink.rate + rates.uplink.rate / 4 {
            rates.downlink = TestedRate {
                is_saturated: false,
                ..rates.uplink
            };
        }
        let now = Instant::now();
        self.data_path.get_uplink().assume_rate(rates.uplink, now);
        (self.data_path.get_downlink()).assume_rate(rates.downlink, now);
    }

    /// Returns the lowest of `bandwidth_rate` and the capacities of both directions, if there is any.
    fn find_max_rate(&self) -> Option<u64> {
        let downlink = self.get_rates().downlink;
        let downlink_capacity = downlink.is_saturated.then_some(downlink.rate);
        let uplink_capacity = self.data_path.get_uplink().get_capacity();
        uplink_capacity.into_iter().chain(downlink_capacity).min()
    }

    /// Returns `None` while the quota is used up.
    fn find_monthly_test_bytes(&self) -> Option<u64> {
        let limit = self.quota.get_status().map(|status| status.limit_bytes);
        (self.quota.get_level() == QuotaLevel::Available)
            .then(|| limit.map_or(u64::MAX, |byte_count| byte_count / QUOTA_DIVISOR))
    }

    /// Counts what `stream` has exchanged so far, outside the data path.
    pub fn count_handshake(&self, stream: &TlsStream) {
        self.handshake_bytes
            .fetch_add(count_packet_bytes(stream.get_socket()), Ordering::Relaxed);
    }

    /// Returns the size of the packets of this process's links and destinations.
    pub fn get_traffic_bytes(&self, has_ipv6: bool) -> u64 {
        let status = self.data_path.get_status();
        let payload_bytes = status.sent_bytes + status.received_bytes;
        // A heartbeat or a keystroke has a segment and an acknowledgement of its own.
        let small_transfer_bytes = status.small_transfer_count * 2 * get_header_size(has_ipv6);
        payload_bytes
            + payload_bytes / PAYLOAD_BYTES_PER_HEADER_BYTE
            + small_transfer_bytes
            + self.handshake_bytes.load(Ordering::Relaxed)
    }
}

impl finchway_directory::Uplink for SharedUplink {
    /// A lower bound rises with the controller's estimate, which any traffic raises. A baseline
    /// scheduler has no estimate, and reports a rate beyond `MAX_TEST_RATE`.
    fn get_capacity(&self) -> u64 {
        let uplink = self.data_path.get_uplink();
        uplink.get_capacity().unwrap_or_else(|| {
            let estimate =
                Some(uplink.get_rate()).filter(|&rate| self.is_tested() && rate < MAX_TEST_RATE);
            self.get_rates().uplink.rate.max(estimate.unwrap_or(0))
        })
    }

    fn get_claim(&self) -> u64 {
        (self.get_capacity()).min(self.find_max_rate().unwrap_or(u64::MAX))
    }

    fn wait_for_rates(&self) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async {
            _ = (self.is_serving.subscribe())
                .wait_for(|is_set| *is_set)
                .await
        })
    }

    fn get_sent_bytes(&self) -> u64 {
        self.data_path.get_status().sent_bytes
    }

    fn charge_bytes(&self, byte_count: usize, capacity: u64) {
        let uplink = self.data_path.get_uplink();
        let paced_bytes = scale_to_pacer(byte_count, capacity, uplink.get_rate());
        uplink.charge_external_bytes(paced_bytes, Instant::now());
    }

    fn create_test_offer(&self, max_rate: u64) -> Option<TestOffer> {
        let test_bytes = self.find_monthly_test_bytes()? / TESTS_PER_MONTH;
        let has_quota = self.quota.get_status().is_some();
        if has_quota && !(self.test_allowance.lock()).try_charge_tokens(1.0, Instant::now()) {
            return None;
        }
        let ceiling = self.data_path.get_uplink().get_ceiling();
        let max_rate = (max_rate.min(ceiling.unwrap_or(MAX_TEST_RATE)) / 100 * TEST_PERCENT)
            .min(test_bytes / (2 * MAX_TEST_DURATION.as_secs()));
        Some(TestOffer {
            max_rate,
            safe_rate: max_rate.min(self.get_claim()) / 2,
        })
    }

    fn compute_test_rate(&self) -> u64 {
        let line_rate = (self.data_path.get_uplink().get_rate()).min(self.get_claim());
        (line_rate / 100 * TEST_PERCENT).saturating_sub(self.data_path.get_load().interactive_rate)
    }

    fn charge_test_bytes(&self, sent_bytes: u64) {
        (self.data_path.get_uplink()).charge_external_bytes(sent_bytes as usize, Instant::now());
    }

    fn reserve_test_rate(&self, rate: u64) {
        (self.data_path.get_uplink()).reserve_rate(rate, Instant::now());
    }

    fn record_tested_rate(&self, rate: u64) {
        let mut rates = self.get_tested_rates();
        let lower_bound = TestedRate {
            rate,
            is_saturated: false,
        };
        for tested in [&mut rates.uplink, &mut rates.downlink] {
            if rate > tested.rate {
                *tested = lower_bound;
            }
        }
        *self.tested_rates.lock() = Some(rates);
        self.pass_to_controllers(LineRates {
            uplink: lower_bound,
            downlink: lower_bound,
        });
    }
}

/// Returns the bytes that take the same share of `pacing_rate` as `byte_count` does of `capacity`.
///
/// An idle relay paces far below its capacity. The full charge would stall its bulk circuits, and
/// the estimator would take the exhausted pacer for a saturated uplink.
fn scale_to_pacer(byte_count: usize, capacity: u64, pacing_rate: u64) -> usize {
    (byte_count as f64 * (pacing_rate as f64 / capacity as f64).min(1.0)) as usize
}

#[cfg(test)]
mod tests {
    use finchway_directory::Uplink;
    use finchway_storage::DataDirectory;

    use super::*;

    fn create_uplink(monthly_quota: Option<u64>) -> (SharedUplink, tempfile::TempDir) {
        let directory = tempfile::tempdir().unwrap();
        let data_directory = Arc::new(DataDirectory::open(&directory).unwrap());
        let quota = Quota::load(monthly_quota, Default::default(), data_directory).unwrap();
        let data_path = DataPath::start(&Default::default()).unwrap();
        (SharedUplink::new(data_path, Arc::new(quota)), directory)
    }

    #[tokio::test]
    async fn idle_relay_claims_its_slower_direction_and_lets_a_test_find_more() {
        let (uplink, _directory) = create_uplink(None);
        assert_eq!(uplink.get_claim(), DEFAULT_CAPACITY);
        uplink.record_tested_rate(3_000_000);
        assert_eq!(uplink.get_claim(), 3_000_000);
        let [fast, slow] = [2_000_000, 1_000_000].map(|rate| TestedRate {
            rate,
            is_saturated: true,
        });
        for (up, down) in [(fast, slow), (slow, fast)] {
            uplink.assume_rates(LineRates {
                uplink: up,
                downlink: down,
            });
            assert_eq!(uplink.data_path.get_uplink().get_capacity(), Some(up.rate));
            assert_eq!(uplink.get_claim(), slow.rate);
            let offer = uplink.create_test_offer(u64::MAX).unwrap();
            assert!(offer.max_rate > fast.rate && offer.safe_rate == slow.rate / 2);
        }
        uplink.record_tested_rate(3_000_000);
        assert_eq!(uplink.get_claim(), 3_000_000);
    }

    #[tokio::test]
    async fn tests_take_under_a_hundredth_of_the_quota() {
        let (uplink, _directory) = create_uplink(Some(1_000_000_000));
        assert!(!uplink.has_quota_for_first_test());
        let offers = (0..1000).map_while(|_| uplink.create_test_offer(u64::MAX));
        let byte_count: u64 = offers
            .map(|offer| 2 * offer.max_rate * MAX_TEST_DURATION.as_secs())
            .sum();
        assert!((1..10_000_000).contains(&byte_count), "{byte_count}");
    }

    #[test]
    fn charge_is_reduced_only_for_a_pacer_below_the_capacity() {
        assert_eq!(scale_to_pacer(8000, 4_000_000, 500_000), 1000);
        assert_eq!(scale_to_pacer(8000, 500_000, 4_000_000), 8000);
    }
}
