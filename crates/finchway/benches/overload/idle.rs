//! The memory of idle links, circuits and streams, which admission estimates with constants.

use anyhow::{Context, Result};
use finchway_protocol::frame::CircuitId;
use finchway_testnet::monitor::read_status_value;

use crate::{
    network::Network,
    stall::{build_circuit, send_heartbeats},
    traffic::start_server,
};

const OBJECT_COUNT: u32 = 4000;

pub async fn measure_idle_state(network: &Network) -> Result<()> {
    let mut links =
        measure_growth(network, "link", async |_| network.connect_to_guard().await).await?;
    let build = async |index| build_circuit(network, &mut links[0], CircuitId(2 * index + 1)).await;
    measure_growth(network, "circuit", build).await?;
    let server = start_server()?;
    let open_stream = async |_| network.open_stream(0, server).await;
    tokio::select! {
        result = measure_growth(network, "circuit with a stream", open_stream) => result.map(drop),
        result = send_heartbeats(&mut links[0]) => result,
    }
}

async fn measure_growth<T>(
    network: &Network,
    name: &str,
    mut create: impl AsyncFnMut(u32) -> Result<T>,
) -> Result<Vec<T>> {
    let relays = &network.manifest.relays;
    let read_kibibytes = || {
        let sizes = relays
            .iter()
            .map(|relay| read_status_value(relay.pid, "RssAnon:"));
        sizes
            .collect::<Option<Vec<_>>>()
            .context("a relay has exited")
    };
    let (initial_sizes, mut objects) = (read_kibibytes()?, Vec::new());
    for index in 0..OBJECT_COUNT {
        objects.push(create(index).await?);
    }
    for ((relay, initial_size), size) in relays.iter().zip(initial_sizes).zip(read_kibibytes()?) {
        let byte_count = size.saturating_sub(initial_size) * 1024 / u64::from(OBJECT_COUNT);
        println!("  {}: {byte_count} bytes per {name}", relay.name);
    }
    Ok(objects)
}
