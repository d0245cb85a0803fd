//! Gives a relay the rates of its line before it publishes its descriptor, and saves them.

use std::{sync::Arc, time::Duration};

use finchway_directory::LineRates;
use finchway_scheduler::TestedRate;
use finchway_storage::DataDirectory;
use tokio::time::{Instant, sleep};

use super::{line_file::save_line_rates, state::RelayState};

/// After this time without an authority, the relay starts at its conservative rate.
const PEER_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Bounds the padding that authorities can cause by aborting every test.
const MAX_RETRY_DELAY: Duration = Duration::from_hours(6);

/// The rates are saved when they have changed by a tenth, and daily, so that they do not look stale.
const SAVE_POLL_INTERVAL: Duration = Duration::from_secs(10);
const MAX_SAVE_INTERVAL: Duration = Duration::from_hours(24);

impl RelayState {
    pub async fn maintain_line_rates(self: Arc<Self>, data_directory: Arc<DataDirectory>) {
        if self.is_on_loopback() {
            return self.uplink.start_serving();
        }
        if !self.uplink.is_tested() {
            self.test_line().await;
        }
        let is_tested = self.uplink.is_tested();
        self.uplink.start_serving();
        let mut latest_save: Option<(LineRates, Instant)> = None;
        loop {
            let rates = self.uplink.get_rates();
            if is_tested {
                self.server.admission.record_line_test(rates);
            }
            let is_saved = latest_save.is_some_and(|(saved, saved_at)| {
                are_similar(saved.uplink, rates.uplink)
                    && are_similar(saved.downlink, rates.downlink)
                    && saved_at.elapsed() < MAX_SAVE_INTERVAL
            });
            if !is_saved && self.uplink.is_tested() {
                save_line_rates(&data_directory, rates);
                latest_save = Some((rates, Instant::now()));
            }
            sleep(SAVE_POLL_INTERVAL).await;
        }
    }

    /// The links of a network on one host cross no line.
    fn is_on_loopback(&self) -> bool {
        let settings = self.settings.read();
        let mut addresses = settings.listen.iter().chain(&settings.advertised_addresses);
        addresses.all(|address| address.ip().is_loopback())
    }

    /// Tries until the relay has a circuit, which the queue of a first test would delay.
    async fn test_line(&self) {
        let attempts = async {
            let mut delay = MIN_RETRY_DELAY;
            while self.server.admission.get_circuit_count() == 0
                && !self.publisher.are_authorities_local()
                && self.uplink.has_quota_for_first_test()
            {
                let ceiling = self.server.data_path.get_uplink().get_ceiling();
                let start_time = Instant::now();
                match self.publisher.measure_line(ceiling).await {
                    Ok(rates) => {
                        let LineRates { uplink, downlink } = rates;
                        tracing::info!("the uplink has {uplink}, and the downlink {downlink}");
                        return self.uplink.assume_rates(rates);
                    }
                    Err(error) => tracing::debug!("cannot test the line: {error}"),
                }
                // A test that has failed slowly may have overloaded its authority.
                delay = delay.max(start_time.elapsed());
                sleep(delay).await;
                delay = MAX_RETRY_DELAY.min(2 * delay);
            }
        };
        let mut attempts = std::pin::pin!(attempts);
        if (tokio::time::timeout(PEER_TIMEOUT, &mut attempts).await).is_err() {
            tracing::warn!(
                "no authority has answered the test of the line within {PEER_TIMEOUT:?}; starting \
                 at a conservative rate"
            );
            self.uplink.start_serving();
            attempts.await;
        }
    }
}

fn are_similar(first: TestedRate, second: TestedRate) -> bool {
    first.is_saturated == second.is_saturated && first.rate.abs_diff(second.rate) < first.rate / 10
}
