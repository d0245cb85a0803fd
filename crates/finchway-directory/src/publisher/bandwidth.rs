//! The bandwidth that a relay claims when its operator has set none.
//!
//! Only a saturated uplink reveals its capacity. If the others all claimed the default, a saturated
//! home relay would outweigh an idle gigabit one. So they claim a multiple of their peak rate, which
//! draws more traffic until they saturate too.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use finchway_scheduler::DecayingMaximum;
use finchway_storage::DataDirectory;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::DescriptorSettings;
use crate::{Uplink, server::DEFAULT_CAPACITY};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
const CLAIM_PER_PEAK_RATE: f64 = 2.0;
const CLAIM_HALF_LIFE: Duration = Duration::from_hours(5 * 24);

const FILE_NAME: &str = "observed-bandwidth.json";
const FILE_VERSION: u32 = 1;

pub struct ObservedBandwidth {
    uplink: Arc<dyn Uplink>,
    unsaturated_claim: Mutex<DecayingMaximum>,
}

impl ObservedBandwidth {
    /// Samples `uplink` until the result is dropped. `previous_claim`, in bytes per second, carries
    /// the observation across a restart.
    pub fn start(uplink: Arc<dyn Uplink>, previous_claim: Option<u64>) -> Arc<Self> {
        let now = Instant::now().into_std();
        let mut claim = DecayingMaximum::new(CLAIM_HALF_LIFE.div_f64(std::f64::consts::LN_2), now);
        claim.record_sample(previous_claim.unwrap_or(0) as f64, now);
        let bandwidth = Arc::new(Self {
            uplink,
            unsaturated_claim: Mutex::new(claim),
        });
        tokio::spawn(track_peak_rate(
            Arc::downgrade(&bandwidth),
            bandwidth.uplink.get_sent_bytes(),
        ));
        bandwidth
    }

    /// Returns the claim in bytes per second.
    pub fn get_claim(&self) -> u64 {
        let claim = self
            .unsaturated_claim
            .lock()
            .get_maximum(Instant::now().into_std());
        let capacity = self.uplink.get_capacity();
        // A relay sends only what it receives. Peers can lower that estimate, but not the peak rate.
        let downlink_rate = self.uplink.get_downlink_rate().unwrap_or(u64::MAX);
        let max_claim = downlink_rate.max((claim / CLAIM_PER_PEAK_RATE) as u64);
        capacity
            .unwrap_or(DEFAULT_CAPACITY.max(claim as u64))
            .min(max_claim)
    }
}

/// An uplink whose capacity is `advertised_bandwidth` until it has been measured.
pub struct AdvertisedUplink {
    pub uplink: Arc<dyn Uplink>,
    pub settings: watch::Receiver<DescriptorSettings>,
}

impl Uplink for AdvertisedUplink {
    fn get_capacity(&self) -> Option<u64> {
        let advertised_bandwidth = self.settings.borrow().advertised_bandwidth;
        self.uplink.get_capacity().or(advertised_bandwidth)
    }

    fn get_sent_bytes(&self) -> u64 {
        self.uplink.get_sent_bytes()
    }

    fn charge_bytes(&self, byte_count: usize, capacity: u64) {
        self.uplink.charge_bytes(byte_count, capacity);
    }
}

async fn track_peak_rate(bandwidth: Weak<ObservedBandwidth>, mut previous_bytes: u64) {
    loop {
        let start_time = Instant::now();
        sleep(SAMPLE_INTERVAL).await;
        let Some(bandwidth) = bandwidth.upgrade() else {
            return;
        };
        let (sent_bytes, elapsed) = (bandwidth.uplink.get_sent_bytes(), start_time.elapsed());
        let rate = sent_bytes.saturating_sub(previous_bytes) as f64 / elapsed.as_secs_f64();
        previous_bytes = sent_bytes;
        bandwidth
            .unsaturated_claim
            .lock()
            .record_sample(CLAIM_PER_PEAK_RATE * rate, Instant::now().into_std());
    }
}

/// Returns the claim of the previous run. The listed weight may come from `advertised_bandwidth`.
pub fn load_claim(data_directory: &DataDirectory) -> Option<u64> {
    let result = data_directory.load_state(FILE_NAME, FILE_VERSION);
    result
        .inspect_err(|error| tracing::warn!("cannot load the observed bandwidth: {error}"))
        .ok()?
}

/// Saves the claim that follows from the peak rate, whenever it has changed by a tenth.
pub async fn save_claims(bandwidth: Arc<ObservedBandwidth>, data_directory: Arc<DataDirectory>) {
    let mut saved_claim = 0;
    loop {
        let claim = bandwidth
            .unsaturated_claim
            .lock()
            .get_maximum(Instant::now().into_std());
        let claim = DEFAULT_CAPACITY.max(claim as u64);
        if claim.abs_diff(saved_claim) > saved_claim / 10 {
            saved_claim = claim;
            (data_directory.save_state(FILE_NAME, FILE_VERSION, &claim))
                .expect("a number has a JSON encoding");
        }
        sleep(SAMPLE_INTERVAL).await;
    }
}
