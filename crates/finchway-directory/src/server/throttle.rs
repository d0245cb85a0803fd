//! Paces a relay's directory responses, so that they build no queue in its uplink.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The capacity, in bytes per second, that a relay assumes until it has measured one: 5 Mbit/s.
pub const DEFAULT_CAPACITY: u64 = 625_000;
/// One TLS record.
pub const MAX_CHUNK_SIZE: usize = 16 * 1024;
/// One packet, after the TLS, TCP and IP headers.
const MIN_CHUNK_SIZE: usize = 1400;
const CHUNK_INTERVAL: Duration = Duration::from_millis(4);
const UPLINK_SHARE: f64 = 0.1;
/// In bytes per second. At a lower rate, a first download would not finish before its timeout.
const MIN_RATE: f64 = 16_000.0;

/// The relay's uplink, which directory responses share with the data path.
pub trait Uplink: Send + Sync {
    /// Returns the capacity in bytes per second, or `None` until one is measured or configured.
    fn get_capacity(&self) -> Option<u64>;

    /// Returns the bytes sent since the start. The default suits an emulated relay.
    fn get_sent_bytes(&self) -> u64 {
        0
    }

    /// Charges bytes that are written outside the data path to its pacer.
    fn charge_bytes(&self, byte_count: usize);
}

pub struct Throttle {
    uplink: Arc<dyn Uplink>,
    next_write_time: Mutex<Instant>,
}

impl Throttle {
    pub fn new(uplink: Arc<dyn Uplink>) -> Self {
        Self {
            uplink,
            next_write_time: Mutex::new(Instant::now()),
        }
    }

    /// Waits for this connection's turn, and returns how many of `pending_size` bytes it may write.
    pub async fn reserve_chunk(&self, pending_size: usize) -> usize {
        let capacity = self.uplink.get_capacity().unwrap_or(DEFAULT_CAPACITY);
        let rate = (capacity as f64 * UPLINK_SHARE).max(MIN_RATE);
        let chunk_size = (rate * CHUNK_INTERVAL.as_secs_f64()) as usize;
        let chunk_size = chunk_size
            .clamp(MIN_CHUNK_SIZE, MAX_CHUNK_SIZE)
            .min(pending_size);
        let write_time = {
            let mut next_write_time = self.next_write_time.lock();
            let write_time = Instant::now().max(*next_write_time);
            *next_write_time = write_time + Duration::from_secs_f64(chunk_size as f64 / rate);
            write_time
        };
        sleep_until(write_time).await;
        self.uplink.charge_bytes(chunk_size);
        chunk_size
    }
}
