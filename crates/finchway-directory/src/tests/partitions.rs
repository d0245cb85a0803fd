//! Which relays an authority unlists when many fail at once.

use std::{
    io::ErrorKind,
    net::TcpListener,
    ops::Range,
    time::{Duration, Instant},
};

use super::{
    fixture::{Network, wait_until},
    synthetic::{create_record, create_signers},
};
use crate::authority::{table::RelayTable, weights::Claim};

struct Tester {
    table: RelayTable,
    now: Instant,
    /// The relays with a lower index are on the authority's host.
    local_count: usize,
    has_fresh_majority: bool,
}

impl Tester {
    fn new(relay_count: usize, local_count: usize) -> Self {
        let mut settings = create_signers(1).1;
        settings.authorities[0].address = ([99, 0, 0, 1], 9030).into();
        let identity = settings.authorities[0].identity;
        let mut tester = Self {
            table: RelayTable::new(&settings, identity, Default::default()),
            now: Instant::now(),
            local_count,
            has_fresh_majority: true,
        };
        tester.pass_tests(0..relay_count);
        tester
    }

    fn pass_tests(&mut self, indexes: Range<usize>) {
        for index in indexes {
            let record = create_record(index);
            let address = if index < self.local_count {
                [99, 0, 0, 1].into()
            } else {
                record.addresses[0].ip()
            };
            self.table
                .record_success(Claim::new(record.into(), 1), vec![address], self.now)
                .unwrap();
        }
    }

    /// Tests the relays every 100 s, and returns how many are listed after `round_count` rounds.
    fn run_rounds(
        &mut self,
        round_count: usize,
        passing: Range<usize>,
        failing: Range<usize>,
        kind: ErrorKind,
    ) -> usize {
        for _ in 0..round_count {
            self.now += Duration::from_secs(100);
            self.pass_tests(passing.clone());
            for index in failing.clone() {
                self.table.record_failure(
                    &create_record(index).identity,
                    kind,
                    self.has_fresh_majority,
                    self.now,
                );
            }
        }
        self.table.get_relay_count()
    }
}

#[test]
fn relays_on_the_host_of_an_authority_never_prove_its_connectivity() {
    let relay_count = Tester::new(10, 8).run_rounds(1000, 0..8, 8..10, ErrorKind::TimedOut);
    assert_eq!(relay_count, 10);
}

#[test]
fn killed_minority_is_unlisted_although_no_remote_relay_passes() {
    let kind = ErrorKind::ConnectionRefused;
    assert_eq!(Tester::new(10, 8).run_rounds(3, 0..8, 8..10, kind), 8);
}

/// The cause may be a firewall that rejects every connection that leaves the authority's subnet.
#[test]
fn refusing_majority_stays_for_an_hour_if_no_remote_relay_passes() {
    let (mut tester, kind) = (Tester::new(10, 2), ErrorKind::ConnectionRefused);
    assert_eq!(tester.run_rounds(35, 0..2, 2..10, kind), 10);
    assert_eq!(tester.run_rounds(5, 0..2, 2..10, kind), 2);
}

#[test]
fn silent_address_of_a_new_relay_fails_until_its_ip_version_fails_for_all() {
    let mut tester = Tester::new(4, 0);
    let is_failure = |tester: &mut Tester, index| {
        let record = create_record(index);
        (tester.table).record_address_test(&record, record.addresses[0].ip(), false)
    };
    for index in 4..10 {
        assert!(is_failure(&mut tester, index), "relay {index}");
    }
    assert!(is_failure(&mut tester, 0));
    assert!(!is_failure(&mut tester, 1));
    assert!(is_failure(&mut tester, 4));
    tester.run_rounds(1, 0..0, 0..4, ErrorKind::TimedOut);
    assert!(!is_failure(&mut tester, 4));
}

#[test]
fn partition_with_a_minority_of_the_relays_unlists_nobody() {
    let mut tester = Tester::new(10, 0);
    assert_eq!(tester.run_rounds(30, 0..3, 3..10, ErrorKind::TimedOut), 10);
    // One test was in progress when the partition ended.
    assert_eq!(tester.run_rounds(1, 0..9, 9..10, ErrorKind::TimedOut), 10);
}

#[test]
fn partition_unlists_nobody_while_most_relays_await_their_next_test() {
    let mut tester = Tester::new(1000, 0);
    for round in 1..20 {
        let relay_count = tester.run_rounds(1, 0..1, 1..50 * round, ErrorKind::TimedOut);
        assert_eq!(relay_count, 1000, "round {round}");
    }
}

#[test]
fn dead_relays_are_unlisted_after_three_failures() {
    for (passing_count, kind) in [(5, ErrorKind::TimedOut), (1, ErrorKind::ConnectionRefused)] {
        let mut tester = Tester::new(10, 0);
        let relay_count = tester.run_rounds(3, 0..passing_count, passing_count..10, kind);
        assert_eq!(relay_count, passing_count);
    }
}

#[test]
fn silent_majority_is_unlisted_after_an_hour() {
    let mut tester = Tester::new(10, 0);
    assert_eq!(tester.run_rounds(40, 0..3, 3..10, ErrorKind::TimedOut), 3);
}

#[tokio::test]
async fn relay_stays_listed_while_its_download_waits_for_a_silent_authority() {
    let network = Network::new(1, 1);
    let authority = network.start_authority(0).await;
    let relay = network.start_relay(0).await;
    wait_until("the relay is listed", || relay.publisher.is_listed()).await;
    drop(authority);
    network.finish_authority(0, false).await;
    // The relay's own cache would answer, and end the round early.
    let publisher = relay.publisher.clone();
    relay.shut_down().await;
    let _silent_authority = TcpListener::bind(network.authority_hosts[0].address).unwrap();
    // One handshake times out after 10 s, and lists count as current for 6 s.
    let deadline = Instant::now() + Duration::from_secs(9);
    wait_until("the period has ended", || {
        assert!(publisher.is_listed());
        Instant::now() > deadline
    })
    .await;
}

#[test]
fn authority_that_is_cut_off_from_its_peers_unlists_nobody_within_a_day() {
    for (local_count, kind) in [(0, ErrorKind::TimedOut), (1, ErrorKind::ConnectionRefused)] {
        let mut tester = Tester::new(10, local_count);
        // The peers' lists stay fresh for up to 32 minutes.
        assert_eq!(tester.run_rounds(20, 0..1, 1..10, kind), 10);
        tester.has_fresh_majority = false;
        assert_eq!(tester.run_rounds(864, 0..1, 1..10, kind), 10, "{kind}");
        // The peers answer again, and the relays stay away.
        tester.has_fresh_majority = true;
        assert_eq!(tester.run_rounds(35, 0..1, 1..10, kind), 10, "{kind}");
        assert_eq!(tester.run_rounds(5, 0..1, 1..10, kind), 1, "{kind}");
    }
}

/// A known miss: most authorities share the partition, so they see the same as in a permanent
/// outage of nine relays.
#[test]
#[should_panic(expected = "a partitioned authority has unlisted relays")]
fn partition_of_over_an_hour_with_a_relay_of_another_subnet_unlists_nobody() {
    let relay_count = Tester::new(10, 0).run_rounds(100, 0..1, 1..10, ErrorKind::TimedOut);
    assert_eq!(
        relay_count, 10,
        "a partitioned authority has unlisted relays"
    );
}
