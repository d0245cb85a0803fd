//! Tests an uplink with padding when a mostly idle node refuses circuits or streams for its capacity.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};

use super::Hop;

const MAX_RETEST_DELAY: Duration = Duration::from_secs(3600);

/// Enough that each peer receives a small part of the uplink's rate.
const MAX_LINK_COUNT: usize = 32;

/// The first pause between two tests of a full uplink. It quadruples unless a test finds more capacity.
const MIN_RETEST_DELAY: Duration = Duration::from_secs(1);
/// A test goes on while the capacity grows by 5% in this time. A steady estimate takes 2 s to start rising fast.
const RETEST_DURATION: Duration = Duration::from_secs(3);

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A capacity that is too low would otherwise last, since refusals keep away the load that corrects it.
pub async fn retest_full_uplink(hop: Arc<impl Hop>) {
    let server = hop.get_server();
    let get_capacity = || server.admission.get_admission_rate();
    let get_sent_bytes = || server.data_path.get_status().sent_bytes;
    let mut delay = MIN_RETEST_DELAY;
    loop {
        server.uplink_exhausted.notified().await;
        let previous_bytes = get_sent_bytes();
        // A mere lower bound is tested at once, whatever the load.
        if server.data_path.get_uplink().get_capacity().is_some() {
            sleep(MIN_RETEST_DELAY).await;
        }
        let rate = (get_sent_bytes() - previous_bytes) / MIN_RETEST_DELAY.as_secs();
        let capacity = get_capacity();
        if 2 * rate > capacity || server.data_path.get_uplink().get_ceiling() == Some(capacity) {
            continue;
        }
        let mut previous_capacity = 0;
        while get_capacity() > previous_capacity + previous_capacity / 20 {
            previous_capacity = get_capacity();
            let end_time = Instant::now() + RETEST_DURATION;
            while Instant::now() < end_time {
                send_padding(&*hop).await;
            }
        }
        delay = if get_capacity() > capacity + capacity / 8 {
            MIN_RETEST_DELAY
        } else {
            MAX_RETEST_DELAY.min(4 * delay)
        };
        sleep(delay).await;
    }
}

/// Returns after `POLL_INTERVAL`, because in a burst of new circuits most links are still opening.
async fn send_padding(hop: &impl Hop) {
    for link in hop.list_relay_links(MAX_LINK_COUNT) {
        link.send_padding(2 * POLL_INTERVAL);
    }
    sleep(POLL_INTERVAL).await;
}
