//! Measures a line with padding, on directory connections between a relay and an authority.
//!
//! The *driver* sends chunks, each of which says how long its reply must be, and times the replies.
//! The *responder* only answers, within limits of its own.
//!
//! | Test | Driver | Chunks | Replies |
//! |---|---|---|---|
//! | A new relay's uplink, and then its downlink | The relay | Long, then short | Short, then long |
//! | A relay's claim | An authority | Long | The same bytes |
//!
//! Rates are in bytes per second, with packet headers. See `journal/capacity-test.md`.

mod chunk;
mod driver;
mod plateau;
mod responder;
#[cfg(test)]
mod tests;
mod window;

use std::{io, time::Duration};

use finchway_scheduler::TestedRate;
use finchway_transport::tls::Connector;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use self::{chunk::Direction, driver::Driver, plateau::PlateauSearch, window::Window};
pub use self::{
    driver::PACING_DEPTH,
    responder::{TestGrant, TestMeter, answer_chunks},
};
use crate::{
    message::{Connection, MAX_SMALL_MESSAGE_SIZE, Request, Response, limit_time},
    settings::ServerAddress,
};

/// Several connections fill a line in spite of random losses, and of the kernel's limit on a window.
pub const FIRST_TEST_CONNECTION_COUNT: usize = 4;
pub const MAX_CONNECTION_COUNT: usize = 8;
/// An authority uses one more connection for each such part of a claim, since each keeps a packet queued.
const RATE_PER_CONNECTION: u64 = 500_000;

/// The first test of each direction ends at this rate (800 Mbit/s), after these bytes, or after this time.
const MAX_FIRST_RATE: u64 = 100_000_000;
pub const MAX_FIRST_BYTES: u64 = 16_000_000;
const FIRST_TEST_TIMEOUT: Duration = Duration::from_secs(4);
pub const MAX_FIRST_TEST_BYTES: u64 = 2 * MAX_FIRST_BYTES;
/// Above 400 Mbit/s, one thread or one peer may be the limit, so a plateau is only a lower bound.
const MAX_CONCLUSIVE_RATE: u64 = 50_000_000;
/// So is a downlink of this many times the uplink, which the test's own ACKs and chunks may have filled.
const MAX_CONCLUSIVE_ASYMMETRY: u64 = 10;

/// An authority counts no bytes while the window grows, and then counts for the second time.
const WARM_UP_DURATION: Duration = Duration::from_secs(4);
const COUNTED_DURATION: Duration = Duration::from_secs(6);
/// A test with a longer interval between two replies has met a fault, and gives no result.
const MAX_REPLY_INTERVAL: Duration = Duration::from_secs(2);
/// A responder ends a test after this time, and a driver gives up.
pub const MAX_TEST_DURATION: Duration = Duration::from_secs(14);

/// What tests have shown of a relay's line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineRates {
    pub uplink: TestedRate,
    pub downlink: TestedRate,
}

/// A responder's answer to the request for a test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TestOffer {
    /// The responder answers no faster.
    pub max_rate: u64,
    /// Its line has room for this rate, so the driver may double its own until then.
    pub safe_rate: u64,
}

/// Measures both directions of the line of the relay that has the key of `connector`, against the
/// authority of `connection`. The uplink gets at most `max_uplink_rate`.
pub async fn measure_line(
    connection: Connection,
    connector: &Connector,
    max_uplink_rate: Option<u64>,
    traffic_counter: Counter,
) -> io::Result<LineRates> {
    let test = async {
        let (server, count) = (connection.server, FIRST_TEST_CONNECTION_COUNT);
        let (mut driver, offer) =
            Driver::open(connection, connector, count, Some(traffic_counter.clone())).await?;
        let max_rate = offer.max_rate.min(MAX_FIRST_RATE);
        let max_uplink_rate = max_rate.min(max_uplink_rate.unwrap_or(u64::MAX));
        let mut uplink = find_plateau(&mut driver, Direction::Send, max_uplink_rate).await?;
        let mut downlink = find_plateau(&mut driver, Direction::Receive, max_rate).await?;
        downlink.is_saturated &= downlink.rate < MAX_CONCLUSIVE_ASYMMETRY * uplink.rate;
        let conclusive_rate = fetch_conclusive_rate(connector, server, traffic_counter).await?;
        uplink.is_saturated &= uplink.rate < conclusive_rate;
        downlink.is_saturated &= downlink.rate < conclusive_rate;
        Ok(LineRates { uplink, downlink })
    };
    limit_time(MAX_TEST_DURATION, test).await
}

async fn fetch_conclusive_rate(
    connector: &Connector,
    server: ServerAddress,
    traffic_counter: Counter,
) -> io::Result<u64> {
    let mut connection = Connection::open(connector, server).await?;
    connection.traffic_counter = Some(traffic_counter);
    let response = connection.send_request(&Request::GetConclusiveRate, MAX_SMALL_MESSAGE_SIZE);
    match response.await? {
        Response::ConclusiveRate(rate) => Ok(rate),
        response => Err(response.into_error()),
    }
}

async fn find_plateau(
    driver: &mut Driver,
    direction: Direction,
    max_rate: u64,
) -> io::Result<TestedRate> {
    let deadline = Instant::now() + FIRST_TEST_TIMEOUT;
    let window = Window::new(max_rate, u64::MAX);
    let search = PlateauSearch::new(max_rate);
    let run = driver.exchange_chunks(direction, window, MAX_FIRST_BYTES, deadline, search);
    let (search, sent_bytes) = run.await?;
    let mut tested = search.compute_result(sent_bytes < MAX_FIRST_BYTES);
    tested.is_saturated &= tested.rate < MAX_CONCLUSIVE_RATE;
    Ok(tested)
}

/// Returns the rate at which the relay at `server`, which claims `claimed_rate`, returns random bytes.
///
/// Only bytes that were both sent and returned within the counted time count, so a relay gains
/// nothing by delaying or hoarding any.
pub async fn measure_relay(
    connector: &Connector,
    server: ServerAddress,
    claimed_rate: u64,
) -> io::Result<u64> {
    let test = async {
        let count = (claimed_rate / RATE_PER_CONNECTION).clamp(1, MAX_CONNECTION_COUNT as u64);
        let connection = Connection::open(connector, server).await?;
        let (mut driver, offer) = Driver::open(connection, connector, count as usize, None).await?;
        let counter = ByteCounter::new(Instant::now());
        let window = Window::new(offer.max_rate, offer.safe_rate);
        let run =
            driver.exchange_chunks(Direction::Echo, window, u64::MAX, counter.end_time, counter);
        let (counter, _) = run.await?;
        match counter.longest_interval {
            interval if interval > MAX_REPLY_INTERVAL => Err(io::Error::other(format!(
                "the relay sent no reply for {interval:.1?}"
            ))),
            _ => Ok(counter.byte_count / COUNTED_DURATION.as_secs()),
        }
    };
    limit_time(MAX_TEST_DURATION, test).await
}

struct ByteCounter {
    start_time: Instant,
    end_time: Instant,
    byte_count: u64,
    last_reply_time: Instant,
    longest_interval: Duration,
}

impl ByteCounter {
    fn new(now: Instant) -> Self {
        Self {
            start_time: now + WARM_UP_DURATION,
            end_time: now + WARM_UP_DURATION + COUNTED_DURATION,
            byte_count: 0,
            last_reply_time: now,
            longest_interval: Duration::ZERO,
        }
    }
}

impl driver::Observer for ByteCounter {
    fn record_reply(&mut self, reply: window::Reply) {
        let previous_time = std::mem::replace(&mut self.last_reply_time, reply.received_at);
        self.longest_interval = self.longest_interval.max(reply.received_at - previous_time);
        if reply.sent_at >= self.start_time && reply.received_at <= self.end_time {
            self.byte_count += reply.wire_bytes;
        }
    }
}
