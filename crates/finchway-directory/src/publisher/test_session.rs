//! A relay's limits on the authorities' tests of its claim. It answers one test at a time.

use std::{collections::HashMap, io, sync::Arc, time::Duration};

use finchway_protocol::identity::Identity;
use finchway_scheduler::TokenBucket;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Uplink,
    capacity_test::{
        MAX_CONNECTION_COUNT, MAX_TEST_DURATION, PACING_DEPTH, TestGrant, TestMeter, TestOffer,
    },
    time::Timing,
};

/// Each authority may test this often at once, and as often in each day. That is under a minute.
const DAILY_TEST_COUNT: f64 = 4.0;
/// The relay answers a little faster than it offers, or its own pacer would build a queue.
const PACING_GAIN: f64 = 1.02;
/// A rate that the test has had for this long is a lower bound of both directions.
const PROOF_DURATION: Duration = Duration::from_secs(1);
/// The relay's own traffic is sampled this often. It is *busy* above this fraction of its capacity.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const BUSY_DIVISOR: u64 = 4;
/// A test yields to the queue of a busy relay's downloads, and so would keep a tenth of the line. Until
/// it has the first share of its permitted rate, the relay leaves up to the second one unused.
/// Reserving up to the whole permitted rate added over 50 ms to chat in half of the runs.
const RESERVATION_TARGET_SHARE: f64 = 0.75;
const MAX_RESERVED_SHARE: f64 = 0.4;
/// In bytes per second. A chunk still passes within a second.
const MIN_RATE: u64 = 16_000;

pub struct TestSessions {
    uplink: Arc<dyn Uplink>,
    timing: Timing,
    allowances: HashMap<Identity, TokenBucket>,
    latest: Option<Session>,
}

struct Session {
    authority: Identity,
    offer: TestOffer,
    deadline: Instant,
    connection_count: usize,
    meter: SessionMeter,
}

/// Paces all connections of a test together.
///
/// At a busy relay the test follows the rate controller, and is charged to its pacer, so that bulk
/// yields. At any other it may exceed the capacity, since one that is too low draws no load that
/// would correct it. The driver's window then bounds the queue.
#[derive(Clone)]
pub struct SessionMeter {
    /// A test by an authority on the same host says nothing about the line.
    pub crosses_line: bool,
    uplink: Arc<dyn Uplink>,
    traffic: Arc<Mutex<Traffic>>,
}

struct Traffic {
    pacer: TokenBucket,
    max_rate: u64,
    /// Stays set, because the test then displaces the traffic that has set it.
    is_busy: bool,
    /// When the data path had last been sampled, and what it had sent.
    sample: (Instant, u64),
    /// The bytes of the replies since that sample, and their rate before it.
    reply_bytes: u64,
    reply_rate: f64,
    counted_since: Instant,
    /// The bytes since then that have crossed both directions.
    echoed_bytes: u64,
}

impl TestSessions {
    pub fn new(uplink: Arc<dyn Uplink>, timing: Timing) -> Self {
        Self {
            uplink,
            timing,
            allowances: HashMap::new(),
            latest: None,
        }
    }

    /// Adds a connection to the running test of `authority`, or starts a test of at most `max_rate`.
    pub fn grant_test(
        &mut self,
        authority: Identity,
        max_rate: u64,
    ) -> io::Result<TestGrant<SessionMeter>> {
        let now = Instant::now();
        self.latest.take_if(|session| now >= session.deadline);
        let session = match self.latest.take() {
            Some(session) => session,
            None => self.start_session(authority, max_rate, now)?,
        };
        let session = self.latest.insert(session);
        if session.authority != authority || session.connection_count == MAX_CONNECTION_COUNT {
            return Err(io::Error::other("another capacity test is running"));
        }
        session.connection_count += 1;
        Ok(TestGrant {
            offer: session.offer,
            deadline: session.deadline,
            meter: session.meter.clone(),
        })
    }

    fn start_session(
        &mut self,
        authority: Identity,
        max_rate: u64,
        now: Instant,
    ) -> io::Result<Session> {
        let test_rate = DAILY_TEST_COUNT / self.timing.day_seconds as f64;
        let allowance = (self.allowances.entry(authority))
            .or_insert_with(|| TokenBucket::new(test_rate, DAILY_TEST_COUNT, now.into_std()));
        if !allowance.try_charge_tokens(1.0, now.into_std()) {
            return Err(io::Error::other(format!(
                "this authority has used its {DAILY_TEST_COUNT} capacity tests of this day"
            )));
        }
        let offer = (self.uplink.create_test_offer(max_rate))
            .ok_or_else(|| io::Error::other("this relay has no quota left for a capacity test"))?;
        // Until the first sample, the test displaces too little to hide that the relay is busy.
        let rate = (self.uplink.get_capacity() / BUSY_DIVISOR / 2).min(offer.max_rate);
        let traffic = Traffic {
            pacer: TokenBucket::new(rate.max(MIN_RATE) as f64, 0.0, now.into_std()),
            max_rate: offer.max_rate,
            is_busy: false,
            sample: (now, self.uplink.get_sent_bytes()),
            reply_bytes: 0,
            reply_rate: 0.0,
            counted_since: now,
            echoed_bytes: 0,
        };
        Ok(Session {
            authority,
            offer,
            deadline: now + MAX_TEST_DURATION,
            connection_count: 0,
            meter: SessionMeter {
                crosses_line: true,
                uplink: self.uplink.clone(),
                traffic: Arc::new(Mutex::new(traffic)),
            },
        })
    }
}

impl Traffic {
    fn update_rate(&mut self, uplink: &dyn Uplink, now: Instant) {
        let (sampled_at, previous_bytes) = self.sample;
        if now - sampled_at < SAMPLE_INTERVAL {
            return;
        }
        self.sample = (now, uplink.get_sent_bytes());
        let sent_rate = (self.sample.1 - previous_bytes) as f64 / (now - sampled_at).as_secs_f64();
        self.reply_rate =
            std::mem::take(&mut self.reply_bytes) as f64 / (now - sampled_at).as_secs_f64();
        self.is_busy |= sent_rate as u64 > uplink.get_capacity() / BUSY_DIVISOR;
        let mut rate = PACING_GAIN * self.max_rate as f64;
        if self.is_busy {
            rate = rate.min(uplink.compute_test_rate().max(MIN_RATE) as f64);
        }
        let depth = 2.0 * rate * PACING_DEPTH.as_secs_f64();
        self.pacer.set_rate(rate.max(1.0), depth, now.into_std());
    }
}

impl TestMeter for SessionMeter {
    fn reserve_chunk(&mut self, chunk_bytes: u64, reply_bytes: u64) -> Option<Duration> {
        let (traffic, now) = (&mut *self.traffic.lock(), Instant::now());
        traffic.update_rate(&*self.uplink, now);
        let (pacer, now) = (&mut traffic.pacer, now.into_std());
        let delay = pacer.compute_ready_time(0.0, now) - now;
        pacer.charge_tokens(chunk_bytes.max(reply_bytes) as f64, now);
        Some(delay)
    }

    fn record_reply(&mut self, chunk_bytes: u64, reply_bytes: u64) {
        let (traffic, now) = (&mut *self.traffic.lock(), Instant::now());
        if traffic.is_busy {
            self.uplink.charge_test_bytes(reply_bytes);
            let permitted_rate = traffic.pacer.get_rate();
            let missing_rate = RESERVATION_TARGET_SHARE * permitted_rate - traffic.reply_rate;
            (self.uplink)
                .reserve_test_rate(missing_rate.min(MAX_RESERVED_SHARE * permitted_rate) as u64);
        }
        traffic.reply_bytes += reply_bytes;
        traffic.echoed_bytes += chunk_bytes.min(reply_bytes);
        let duration = now - traffic.counted_since;
        if duration >= PROOF_DURATION && self.crosses_line {
            let rate = traffic.echoed_bytes as f64 / duration.as_secs_f64();
            self.uplink.record_tested_rate(rate as u64);
            (traffic.counted_since, traffic.echoed_bytes) = (now, 0);
        }
    }
}
