mod client;
mod interceptor;
mod network;
mod raw_circuit;
mod raw_link;

use std::time::Duration;

use finchway_protocol::extension::{Extension, ExtensionSet};
use finchway_transport::{Circuit, DataPathSettings};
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

pub fn create_settings_without_extensions() -> DataPathSettings {
    DataPathSettings {
        extensions: ExtensionSet::default(),
        ..Default::default()
    }
}

/// Starts a network whose circuits keep their slots without streams, so that a test can fill a relay with them.
pub async fn start_network_without_readmission() -> Network {
    let is_kept = |extension: &Extension| *extension != Extension::Readmit;
    Network::start_with(|_| DataPathSettings {
        extensions: ExtensionSet::all().iter().filter(is_kept).collect(),
        ..Default::default()
    })
    .await
}

/// Pairs two circuits to one far end, and checks that a stream works on each in turn.
pub async fn check_move_to_standby(network: &Network, primary: Circuit, standby: Circuit) {
    primary.set_standby(&standby);
    let stream = network.client.open_stream(&primary, network.echo_address);
    let mut stream = stream.await.unwrap();
    stream.check_echo(300_000).await;
    stream.attach_to(&standby).await.unwrap();
    stream.check_echo(300_000).await;
    assert_eq!([primary.get_teardown(), standby.get_teardown()], [None; 2]);
}
