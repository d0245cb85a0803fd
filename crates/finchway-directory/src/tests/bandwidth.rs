//! The default bandwidth claim, in virtual time.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};

use super::fixture::FixedUplink;
use crate::{Uplink, publisher::bandwidth::ObservedBandwidth};

/// Sends 10 MB/s for one minute, without saturating.
struct BurstUplink(Instant);

impl Uplink for BurstUplink {
    fn get_capacity(&self) -> Option<u64> {
        None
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
        ObservedBandwidth::start(Arc::new(BurstUplink(Instant::now())), Some(3_000_000));
    assert_eq!(bandwidth.get_claim(), 3_000_000);
    for (hours, expected_claim) in [(1, 19_800_000..20_000_000), (119, 9_900_000..10_100_000)] {
        sleep(Duration::from_hours(hours)).await;
        assert!(expected_claim.contains(&bandwidth.get_claim()));
    }
}
