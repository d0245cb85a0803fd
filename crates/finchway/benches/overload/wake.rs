//! Fills the relays with idle circuits, then starts a download on all of them at once.

use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    network::{CLIENT_COUNT, Network},
    traffic::{Download, start_server},
};

/// A client retries for much longer than this while every relay refuses.
const OPEN_TIMEOUT: Duration = Duration::from_secs(2);
const IDLE_DURATION: Duration = Duration::from_secs(2);
const DOWNLOAD_DURATION: Duration = Duration::from_secs(25);

pub async fn wake_all_circuits(network: &Network, bandwidth_rate: &str) -> Result<()> {
    network
        .configure_all_relays(&format!("bandwidth_rate = '{bandwidth_rate}'"))
        .await?;
    let (server, mut sockets) = (start_server()?, Vec::new());
    for client_index in 0..CLIENT_COUNT {
        while let Ok(Ok(socket)) =
            timeout(OPEN_TIMEOUT, network.open_stream(client_index, server)).await
        {
            sockets.push(socket);
        }
    }
    sleep(IDLE_DURATION).await;
    let (started_at, mut downloads) = (Instant::now(), Vec::new());
    for socket in sockets {
        downloads.push(Download::start(socket).await?);
    }
    let progress = Download::read_all(&mut downloads, started_at, DOWNLOAD_DURATION).await?;
    println!("  first bytes: {}", progress.first_byte_delays);
    println!(
        "  {:.1} Mbit/s, longest gaps: {}",
        progress.megabits_per_second, progress.longest_gaps
    );
    network.print_memory()
}
