//! Keeps TLS handshakes, which bypass the scheduler, from filling the uplink's FIFO.

use std::{
    io,
    net::TcpStream,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use finchway_protocol::reason::RefusalReason;
use finchway_scheduler::TokenBucket;
use finchway_transport::{PACKET_HEADER_BYTES, Uplink, tcp_info::read_tcp_info};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until, timeout},
};

use crate::admission::{Holder, Limit, Pool};

/// What either side sends for one connection, with packet headers. Most is the ML-KEM key share.
const HANDSHAKE_WIRE_BYTES: usize = 2000;

/// The kernel answers every connection with a SYN-ACK, and with an ACK of its ClientHello.
const ARRIVAL_WIRE_BYTES: usize = 140;

/// The alert, and the ACK of the peer's FIN.
const REFUSAL_WIRE_BYTES: usize = 140;

/// The ACK of the peer's second flight, and the RST that ends a link.
const EMPTY_PACKET_COUNT: usize = 2;

/// The share of the uplink that incoming handshakes may take.
const MAX_UPLINK_PERCENT: u64 = 40;

/// Keeps a node reachable at a very low `bandwidth_rate`, and during any flood.
const MAX_INTERVAL: Duration = Duration::from_micros(62_500);

/// Exceeds the timer resolution, so that a fast uplink's handshakes wait for no timer.
const MAX_PACING_ADVANCE: Duration = Duration::from_millis(4);

/// The longest backlog. An initiator that is refused tries another node.
const MAX_BACKLOG: Duration = Duration::from_secs(1);

/// Ends a wait that refusals have lengthened.
const WAIT_TIMEOUT: Duration = Duration::from_millis(1500);

pub struct TlsPacer {
    waiting_handshakes: Pool,
    /// Counts seconds of the handshakes' share of the uplink. They wait for this lock in their
    /// order of arrival.
    budget: Mutex<TokenBucket>,
    /// Refusals since the latest handshake started, and between the two latest ones.
    refusal_count: AtomicUsize,
    previous_refusal_count: AtomicUsize,
}

impl TlsPacer {
    pub fn new() -> Self {
        Self {
            waiting_handshakes: Pool::default(),
            budget: Mutex::new(TokenBucket::new(
                1.0,
                MAX_PACING_ADVANCE.as_secs_f64(),
                Instant::now().into_std(),
            )),
            refusal_count: AtomicUsize::new(0),
            previous_refusal_count: AtomicUsize::new(0),
        }
    }

    pub fn charge_refusal(&self, uplink: &Uplink) {
        self.refusal_count.fetch_add(1, Relaxed);
        uplink.charge_external_bytes(REFUSAL_WIRE_BYTES, Instant::now().into_std());
    }

    /// Waits until the uplink has room for one more handshake, for at most [`WAIT_TIMEOUT`]. Fails
    /// at once beyond [`MAX_BACKLOG`], or if `holder` has its share of the backlog.
    pub async fn wait_for_turn(
        &self,
        holder: Option<Holder>,
        uplink_rate: u64,
    ) -> Result<(), RefusalReason> {
        let interval = compute_interval(uplink_rate, self.previous_refusal_count.load(Relaxed));
        let max_backlog = MAX_BACKLOG.div_duration_f64(interval) as usize;
        let _lease = self.waiting_handshakes.acquire_lease(
            holder,
            Limit::new(max_backlog, RefusalReason::ConnectionRate),
        )?;
        let reserve_interval = async {
            let mut budget = self.budget.lock().await;
            let now = Instant::now().into_std();
            if budget.get_tokens(now) < 0.0 {
                sleep_until(budget.compute_ready_time(0.0, now).into()).await;
            }
            let refusal_count = self.refusal_count.swap(0, Relaxed);
            self.previous_refusal_count.store(refusal_count, Relaxed);
            budget.charge_tokens(
                compute_interval(uplink_rate, refusal_count).as_secs_f64(),
                Instant::now().into_std(),
            );
        };
        let result = timeout(WAIT_TIMEOUT, reserve_interval).await;
        result.map_err(|_| RefusalReason::ConnectionRate)
    }
}

/// Returns the time between two handshakes on `uplink_rate` bytes per second. Half the cost of the
/// refusals between them counts too, since ten times the capacity would otherwise fill the uplink.
fn compute_interval(uplink_rate: u64, refusal_count: usize) -> Duration {
    let refusal_bytes = refusal_count * (ARRIVAL_WIRE_BYTES + REFUSAL_WIRE_BYTES);
    let byte_count = (HANDSHAKE_WIRE_BYTES + refusal_bytes / 2) as f64;
    let rate = (uplink_rate / 100 * MAX_UPLINK_PERCENT).max(1);
    Duration::from_secs_f64(byte_count / rate as f64).min(MAX_INTERVAL)
}

/// Makes the data path leave room for a handshake that this node starts now.
pub fn charge_outgoing_handshake(uplink: &Uplink) {
    uplink.charge_external_bytes(HANDSHAKE_WIRE_BYTES, Instant::now().into_std());
}

/// Charges what `socket` has sent in reply to a ClientHello. That depends on the key exchange, and a
/// charge above the real size would raise the uplink estimate.
pub fn charge_incoming_handshake(uplink: &Uplink, socket: TcpStream) -> io::Result<()> {
    let sample = read_tcp_info(&socket)?;
    let packet_count = sample.sent_segments as usize + EMPTY_PACKET_COUNT;
    let byte_count = sample.sent_bytes as usize + packet_count * PACKET_HEADER_BYTES;
    uplink.charge_external_bytes(byte_count, Instant::now().into_std());
    Ok(())
}

pub fn charge_incoming_connection(uplink: &Uplink) {
    uplink.charge_external_bytes(ARRIVAL_WIRE_BYTES, Instant::now().into_std());
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;

    use super::*;

    /// Starts 2,500 handshakes at once. Returns the delays, in ms, of the served and the refused ones.
    async fn run_burst(uplink_rate: u64) -> (Vec<u128>, Vec<u128>) {
        let (pacer, started_at) = (Arc::new(TlsPacer::new()), Instant::now());
        let mut tasks = JoinSet::new();
        for _ in 0..2500 {
            let pacer = pacer.clone();
            tasks.spawn(async move {
                let turn = pacer.wait_for_turn(None, uplink_rate);
                (turn.await, started_at.elapsed().as_millis())
            });
        }
        let (mut served_delays, mut refused_delays) = (Vec::new(), Vec::new());
        for (result, delay) in tasks.join_all().await {
            match result {
                Ok(()) => served_delays.push(delay),
                Err(RefusalReason::ConnectionRate) => refused_delays.push(delay),
                Err(reason) => panic!("unexpected reason {reason}"),
            }
        }
        (served_delays, refused_delays)
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_spread_over_a_second_and_the_excess_is_refused_at_once() {
        let (served_delays, refused_delays) = run_burst(1_250_000).await;
        // Two start within `MAX_PACING_ADVANCE`, and 250 wait. The timer rounds up by 1 ms.
        let expected_delays = [0, 0].into_iter().chain((5..=1001).step_by(4));
        assert_eq!(served_delays, Vec::from_iter(expected_delays));
        assert_eq!(refused_delays, [0; 2248]);
    }
}
