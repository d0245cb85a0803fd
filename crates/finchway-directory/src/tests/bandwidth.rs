//! The default bandwidth claim, in virtual time.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};

use super::fixture::FixedUplink;
use crate::{Uplink, publisher::bandwidth::ObservedBandwidth};

/// Sends 10 MB/s for one minute, without saturating. The second field is the downlink's rate.
struct BurstUplink(Instant, Option<u64>);

impl Uplink for BurstUplink {
    fn get_capacity(&self) -> Option<u64> {
        None
    }

    fn get_downlink_rate(&self) -> Option<u64> {
        self.1
    }

    fn get_sent_bytes(&self) -> u64 {
        self.0.elapsed().as_secs().min(60) * 10_000_000
    }

    fn charge_bytes(&self, _byte_count: usize, _: u64) {}
}

#[tokio::test(start_paused = true)]
async fn claim_is_the_capacity_or_else_twice_the_decayed_peak_rate() {
    assert_eq!(
        ObservedBandwidth::start(FixedUplink::new(1000), Some(9_000_000)).get_claim(),
        1000
    );

    let bandwidth =
        ObservedBandwidth::start(Arc::new(BurstUplink(Instant::now(), None)), Some(3_000_000));
    assert_eq!(bandwidth.get_claim(), 3_000_000);
    for (hours, expected_claim) in [(1, 19_800_000..20_000_000), (119, 9_900_000..10_100_000)] {
        sleep(Duration::from_hours(hours)).await;
        assert!(expected_claim.contains(&bandwidth.get_claim()));
    }
}

#[tokio::test(start_paused = true)]
async fn saturated_downlink_lowers_the_claim_as_far_as_the_peak_rate() {
    for (downlink_rate, expected_claim) in [(11_000_000, 11_000_000), (1000, 10_000_000)] {
        let uplink = BurstUplink(Instant::now(), Some(downlink_rate));
        let bandwidth = ObservedBandwidth::start(Arc::new(uplink), None);
        sleep(Duration::from_secs(30)).await;
        assert!(bandwidth.get_claim().abs_diff(expected_claim) < 1000);
    }
}
