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

/// Paces all connections of a test together, and charges them to the relay's line.
#[derive(Clone)]
pub struct SessionMeter {
    uplink: Arc<dyn Uplink>,
    traffic: Arc<Mutex<Traffic>>,
}

struct Traffic {
    pacer: TokenBucket,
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
        let rate = PACING_GAIN * offer.max_rate as f64;
        let traffic = Traffic {
            pacer: TokenBucket::new(
                rate,
                2.0 * rate * PACING_DEPTH.as_secs_f64(),
                now.into_std(),
            ),
            counted_since: now,
            echoed_bytes: 0,
        };
        Ok(Session {
            authority,
            offer,
            deadline: now + MAX_TEST_DURATION,
            connection_count: 0,
            meter: SessionMeter {
                uplink: self.uplink.clone(),
                traffic: Arc::new(Mutex::new(traffic)),
            },
        })
    }
}

impl TestMeter for SessionMeter {
    fn reserve_chunk(&mut self, chunk_bytes: u64, reply_bytes: u64) -> Option<Duration> {
        let (pacer, now) = (&mut self.traffic.lock().pacer, Instant::now().into_std());
        let delay = pacer.compute_ready_time(0.0, now) - now;
        pacer.charge_tokens(chunk_bytes.max(reply_bytes) as f64, now);
        Some(delay)
    }

    fn record_reply(&mut self, chunk_bytes: u64, reply_bytes: u64) {
        self.uplink.charge_test_bytes(reply_bytes);
        let (traffic, now) = (&mut *self.traffic.lock(), Instant::now());
        traffic.echoed_bytes += chunk_bytes.min(reply_bytes);
        let duration = now - traffic.counted_since;
        if duration >= PROOF_DURATION {
            let rate = traffic.echoed_bytes as f64 / duration.as_secs_f64();
            self.uplink.record_tested_rate(rate as u64);
            (traffic.counted_since, traffic.echoed_bytes) = (now, 0);
        }
    }
}
