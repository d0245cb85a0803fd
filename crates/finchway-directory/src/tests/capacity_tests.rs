//! Capacity tests between real authorities and publishers, and the limits of both ends.

use std::{
    io,
    sync::atomic::AtomicU64,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use finchway_protocol::identity::IdentityKey;
use finchway_transport::tls::Connector;
use prometheus_client::metrics::counter::Counter;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::Instant,
};

use super::{
    fixture::{FixedUplink, Host, Network, wait_until},
    synthetic::{START, Signer, create_record},
};
use crate::{
    TestOffer, Uplink, WeightLimit,
    authority::weights::{Claim, assign_weights},
    capacity_test::{
        MAX_FIRST_BYTES, MAX_FIRST_TEST_BYTES, MAX_TEST_DURATION, TestGrant, TestMeter,
        answer_chunks, measure_line, measure_relay,
    },
    message::{
        Connection, MAX_SMALL_MESSAGE_SIZE, Request, Response, encode_message, read_request,
        write_bytes,
    },
    publisher::test_session::{SessionMeter, TestSessions},
    time::Timing,
};

pub async fn request_test(key: Option<&IdentityKey>, host: &Host) -> io::Result<Connection> {
    let mut connection = Connection::open(&Connector::new(key), host.get_server_address()).await?;
    let response = connection.send_request(&Request::TestCapacity, MAX_SMALL_MESSAGE_SIZE);
    match response.await? {
        Response::TestOffer(_) => Ok(connection),
        response => Err(response.into_error()),
    }
}

#[tokio::test]
async fn weight_of_a_liar_falls_to_its_tested_rate_and_stays_there_after_a_restart() {
    let mut network = Network::new(1, 1);
    network.capacity_test_interval = Some(Duration::from_hours(1));
    network.relay_capacity = 200_000;
    let authority = network.start_authority(0).await;
    let relay = network.start_relay(0).await;
    let get_status = || relay.publisher.get_status();
    wait_until("the test has lowered the weight", || {
        get_status().weight_limits == [WeightLimit::TestResult]
    })
    .await;
    let weight = get_status().weight.unwrap();
    assert_eq!(get_status().claimed_bandwidth, 1_000_000);
    assert!(weight <= 230_000, "the weight is {weight}");

    drop(authority);
    network.finish_authority(0, true).await;
    let authority = network.start_authority(0).await;
    let identity = network.relay_hosts[0].key.get_identity();
    let get_weight = || authority.get_handle().0.get_view().get_weight(&identity);
    wait_until("the relay is listed again", || get_weight().is_some()).await;
    assert_eq!(get_weight(), Some(weight));
}

#[tokio::test]
async fn relay_that_invents_its_replies_gets_no_result() {
    let host = Host::new();
    let _listener = host
        .listen(async |mut accepted| {
            read_request(&mut accepted.stream).await.unwrap();
            let offer = Response::TestOffer(TestOffer {
                max_rate: 1_000_000,
                safe_rate: 0,
            });
            let bytes = [encode_message(&offer), vec![0; 10_000]].concat();
            write_bytes(&mut accepted.stream, &bytes).await.unwrap();
            _ = accepted.stream.read_to_end(&mut Vec::new()).await;
        })
        .await;
    let result = measure_relay(&Connector::new(None), host.get_server_address(), 0).await;
    assert!(result.unwrap_err().to_string().contains("differs"));
}

#[tokio::test]
async fn first_test_is_bounded_and_its_traffic_is_counted() {
    let network = Network::new(1, 1);
    let _authority = network.start_authority(0).await;
    let connector = Connector::new(Some(&network.relay_hosts[0].key));
    let server = network.authority_hosts[0].get_server_address();
    let mut connection = Connection::open(&connector, server).await.unwrap();
    let counter = Counter::default();
    connection.traffic_counter = Some(counter.clone());
    let rates = measure_line(connection, &connector, Some(100_000), counter.clone());
    assert!((1..=100_000).contains(&rates.await.unwrap().uplink.rate));
    // The TLS handshakes alone take under 30 kB, and one round of each direction more than that.
    assert!((50_000..MAX_FIRST_TEST_BYTES).contains(&counter.get()));
}

#[tokio::test]
async fn authority_ends_a_test_at_its_limit_of_bytes_and_refuses_an_anonymous_one() {
    let network = Network::new(1, 1);
    let _authority = network.start_authority(0).await;
    let host = &network.authority_hosts[0];
    assert!(request_test(None, host).await.is_err());

    let connection = request_test(Some(&network.relay_hosts[0].key), host);
    let stream = &mut connection.await.unwrap().stream;
    let (mut reply, mut reply_bytes) = (vec![0; u16::MAX.into()], 0);
    while stream.write_all(&[0, 0, 255, 255]).await.is_ok()
        && stream.read_exact(&mut reply).await.is_ok()
    {
        reply_bytes += reply.len() as u64;
        assert!(reply_bytes <= MAX_FIRST_BYTES);
    }
    assert!(reply_bytes > 0);
}

#[tokio::test]
async fn only_an_authority_may_test_a_relay() {
    let network = Network::new(1, 2);
    let _relay = network.start_relay(0).await;
    let host = &network.relay_hosts[0];
    for key in [None, Some(&network.relay_hosts[1].key)] {
        let error = request_test(key, host).await.err().unwrap();
        assert!(error.to_string().contains("only an authority"), "{error}");
    }
    (request_test(Some(&network.authority_hosts[0].key), host).await).unwrap();
}

#[tokio::test(start_paused = true)]
async fn relay_paces_a_test_and_limits_its_connections_and_repetitions() {
    let uplink: Arc<FixedUplink> = FixedUplink::new(1_000_000);
    let mut sessions = TestSessions::new(uplink, Timing::PUBLIC);
    let [first, second] = [(); 2].map(|()| IdentityKey::generate().get_identity());
    let grants = (0..20).map_while(|_| sessions.grant_test(first, u64::MAX).ok());
    let mut grants = Vec::from_iter(grants);
    assert_eq!(grants.len(), 8);
    assert!(sessions.grant_test(second, u64::MAX).is_err());
    tokio::time::sleep(Duration::from_secs(1)).await;
    grants[0].meter.reserve_chunk(100, 1_020_000);
    let delay = grants[1].meter.reserve_chunk(100, 100).unwrap();
    assert!((990..=1000).contains(&delay.as_millis()), "{delay:?}");

    let mut results = Vec::new();
    for authority in [first, first, first, first, second] {
        tokio::time::sleep(crate::MAX_TEST_DURATION).await;
        results.push(sessions.grant_test(authority, u64::MAX).is_ok());
    }
    assert_eq!(results, [true, true, true, false, true]);
}

/// Sends `traffic_rate` bytes per second on a line of 1 MB/s, of which it can spare half.
struct LoadedUplink {
    started_at: Instant,
    traffic_rate: u64,
    reserved_rate: AtomicU64,
}

impl Uplink for LoadedUplink {
    fn get_capacity(&self) -> u64 {
        1_000_000
    }

    fn get_sent_bytes(&self) -> u64 {
        self.started_at.elapsed().as_secs() * self.traffic_rate
    }

    fn create_test_offer(&self, max_rate: u64) -> Option<TestOffer> {
        let safe_rate = 0;
        Some(TestOffer {
            max_rate,
            safe_rate,
        })
    }

    fn compute_test_rate(&self) -> u64 {
        500_000
    }

    fn reserve_test_rate(&self, rate: u64) {
        self.reserved_rate.store(rate, Ordering::Relaxed);
    }
}

/// Returns the meter of a test that has run for a second.
async fn start_loaded_test(traffic_rate: u64) -> (SessionMeter, Arc<LoadedUplink>) {
    let uplink = Arc::new(LoadedUplink {
        started_at: Instant::now(),
        traffic_rate,
        reserved_rate: AtomicU64::new(0),
    });
    let mut sessions = TestSessions::new(uplink.clone(), Timing::PUBLIC);
    let authority = IdentityKey::generate().get_identity();
    let meter = sessions.grant_test(authority, 10_000_000).unwrap().meter;
    tokio::time::sleep(Duration::from_secs(1)).await;
    (meter, uplink)
}

#[tokio::test(start_paused = true)]
async fn busy_relay_leaves_room_for_a_test_until_that_has_most_of_its_rate() {
    for (traffic_rate, test_rate, expected) in [
        (900_000, 50_000, 200_000),
        (900_000, 300_000, 75_000),
        (900_000, 400_000, 0),
        (200_000, 50_000, 0),
    ] {
        let (mut meter, uplink) = start_loaded_test(traffic_rate).await;
        for _ in 0..2 {
            meter.reserve_chunk(test_rate, test_rate);
            meter.record_reply(test_rate, test_rate);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(
            uplink.reserved_rate.load(Ordering::Relaxed),
            expected,
            "{test_rate}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn test_may_exceed_the_capacity_only_while_the_relay_is_not_busy() {
    for (traffic_rate, expected_seconds) in [(200_000, 0), (300_000, 3)] {
        let (mut meter, _) = start_loaded_test(traffic_rate).await;
        meter.reserve_chunk(1_600_000, 1_600_000);
        assert_eq!(
            meter.reserve_chunk(1, 1).unwrap().as_secs(),
            expected_seconds
        );
    }
}

#[tokio::test]
async fn test_by_an_authority_on_the_same_host_changes_no_rate_of_the_line() {
    let network = Network::new(1, 1);
    let relay = network.start_relay(0).await;
    let connector = Connector::new(Some(&network.authority_hosts[0].key));
    let server = network.relay_hosts[0].get_server_address();
    assert!(measure_relay(&connector, server, 0).await.unwrap() > 0);
    assert_eq!(relay.uplink.tested_rate_count.load(Ordering::Relaxed), 0);
}

#[test]
fn listed_weight_falls_to_the_tested_limit_although_it_is_within_the_tolerance() {
    let mut claim = Claim::new(create_record(0).into(), 1_220_000);
    let mut signer = Signer::new(&IdentityKey::generate());
    signer.sign_entries(
        assign_weights(std::slice::from_ref(&claim), START, true),
        START,
    );
    claim.tested_rate = Some(990_000);
    let entries = assign_weights(&[claim], START, true);
    let list = signer.sign_entries(entries.clone(), START + 30);
    assert_eq!(
        list.iter_entries().next().unwrap().weight,
        entries[0].weight
    );
}

/// Answers at once, except for one pause.
struct PausingMeter(Option<Duration>);

impl TestMeter for PausingMeter {
    fn reserve_chunk(&mut self, _: u64, _: u64) -> Option<Duration> {
        Some(self.0.take().unwrap_or_default())
    }

    fn record_reply(&mut self, _: u64, _: u64) {}
}

#[tokio::test]
async fn test_that_a_pause_interrupts_gives_no_result() {
    let host = Host::new();
    let _listener = host
        .listen(async |mut accepted| {
            read_request(&mut accepted.stream).await.unwrap();
            let offer = TestOffer {
                max_rate: 100_000,
                safe_rate: 0,
            };
            let response = encode_message(&Response::TestOffer(offer));
            write_bytes(&mut accepted.stream, &response).await.unwrap();
            let grant = TestGrant {
                offer,
                deadline: Instant::now() + MAX_TEST_DURATION,
                meter: PausingMeter(Some(Duration::from_secs(8))),
            };
            _ = answer_chunks(&mut accepted.stream, grant).await;
        })
        .await;
    let result = measure_relay(&Connector::new(None), host.get_server_address(), 0).await;
    assert!(result.unwrap_err().to_string().contains("no reply"));
}
