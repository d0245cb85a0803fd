mod client;
mod interceptor;
mod network;
mod raw_circuit;
mod raw_link;

use std::time::Duration;

use tokio::time::{sleep, timeout};

pub use self::{
    client::{TestClient, TestStream, extend_circuit, get_failure},
    interceptor::{CellFault, Direction},
    network::{LOOPBACK, Network, TestRelay, reserve_address},
    raw_circuit::{MAX_BATCH_SIZE, RawCircuit},
    raw_link::{CIRCUIT_ID, open_raw_link, open_raw_link_for},
};

/// Reached only by a test that fails.
const TEST_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    timeout(TEST_TIMEOUT, future)
        .await
        .expect("TEST_TIMEOUT has expired")
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    run_with_timeout(async {
        while !condition() {
            sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}
