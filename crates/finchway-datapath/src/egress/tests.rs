//! Egress on a socket in memory.

use std::sync::atomic::Ordering;

use finchway_protocol::frame::Demand;
use finchway_scheduler::AckDelay;
use finchway_scheduler::{
    TestedRate,
    priority::{Backlog, FlowClass, Scheduler, Source},
};

use super::*;
use crate::testing::memory_socket::Wire;

/// Returns a egress whose socket has index 0.
fn create_gate(kind: SchedulerKind) -> Egress {
    let (now, (_, [socket, _])) = (Instant::now(), Wire::create_pair(0, Default::default()));
    let mut egress = Egress::new(
        Arc::new(Uplink::new(kind, None, now)),
        Shard::create_all(1).next().unwrap(),
        now,
    );
    egress.add_socket(0, socket, now).unwrap();
    egress
}

#[test]
fn the_floor_keeps_its_rate_of_writes_while_iterations_are_long() {
    let (mut egress, mut now) = (create_gate(SchedulerKind::Fifo), Instant::now());
    let scheduler = finchway_scheduler::priority::Scheduler::new(SchedulerKind::Paced, now);
    for (urgency, expected_count) in [(Urgency::Floor, 160), (Urgency::Bulk, 16)] {
        let write_counts = [(); 3].map(|()| {
            now += Duration::from_millis(40);
            egress.start_round(2000);
            let mut write_count = 0_u32;
            while egress.request_write(urgency, &scheduler, now).is_some() {
                egress.charge_round(512, urgency);
                write_count += 1;
            }
            write_count
        });
        assert!(
            write_counts[2].abs_diff(expected_count) <= 1,
            "{write_counts:?}"
        );
    }
}

#[test]
fn few_interactive_writes_need_no_reading_and_leave_no_timer() {
    let mut egress = create_gate(SchedulerKind::Paced);
    for _ in 0..10 {
        assert!(
            egress
                .check_socket(0, Urgency::Interactive, Instant::now())
                .unwrap()
                >= 512
        );

        egress.record_write(0, 100, Instant::now());
    }
    assert_eq!(egress.get_kernel_unsent_bytes(Instant::now()), 0);
    assert_eq!(
        (
            egress.uplink.get_tcp_info_read_count(),
            egress.get_next_timeout()
        ),
        (0, None)
    );
}

#[test]
fn a_pause_discards_timed_writes_and_excuses_retransmissions() {
    for (lateness_ms, is_measured) in [(10, true), (300, false)] {
        let (mut egress, now) = (create_gate(SchedulerKind::Paced), Instant::now());
        egress.request_ack(0, 4000);
        egress.record_write(0, 4000, now);
        egress.record_lateness(Duration::from_millis(lateness_ms), now);
        assert_eq!(egress.get_next_timeout().is_some(), is_measured);
        let is_charged = |now| {
            egress.uplink.charge_retransmission(100_000, now);
            egress.uplink.check_write(Urgency::Bulk, now).is_err()
        };
        let later = now + Duration::from_millis(100);
        assert_eq!(is_charged(later), is_measured);
        assert!(is_charged(now + Duration::from_secs(1)));
    }
}

#[test]
fn links_with_one_socket_index_on_two_workers_are_different_links() {
    let (now, delay) = (Instant::now(), Duration::from_millis(50));
    let uplink = Arc::new(Uplink::new(SchedulerKind::Paced, None, now));
    let shared_delays = Shard::create_all(2).map(|shard| {
        let (_, [socket, _]) = Wire::create_pair(0, Default::default());
        let mut egress = Egress::new(uplink.clone(), shard, now);
        egress.add_socket(0, socket, now).unwrap();
        (0..2).for_each(|_| egress.set_input_delay(0, delay, now));
        AckDelay::new(Duration::ZERO, now).select_downlink_delay(uplink.get_heartbeats(), now)
    });
    assert_eq!(
        Vec::from_iter(shared_delays),
        [Duration::ZERO, delay - TICK]
    );
}

#[test]
fn kist_grants_its_limit_once_per_round() {
    let mut egress = create_gate(SchedulerKind::Kist);
    let now = Instant::now() + Duration::from_secs(1);
    let expected_bytes = get_socket(&mut egress.sockets, 0)
        .window
        .get_sample()
        .compute_kist_limit();
    assert_eq!(
        egress.check_socket(0, Urgency::Bulk, now),
        Ok(expected_bytes)
    );
    egress.record_write(0, expected_bytes, now);
    let retry_at = egress
        .check_socket(0, Urgency::Bulk, now)
        .unwrap_err()
        .retry_at;
    assert_eq!(retry_at, now + Duration::from_millis(2));
    assert_eq!(
        egress.check_socket(0, Urgency::Bulk, retry_at),
        Ok(expected_bytes)
    );
}

#[test]
fn bandwidth_rate_bounds_the_rate_and_the_capacity_of_every_kind() {
    for kind in [
        SchedulerKind::Paced,
        SchedulerKind::Kist,
        SchedulerKind::Fifo,
    ] {
        let uplink = Uplink::new(kind, None, Instant::now());
        assert_eq!(uplink.get_capacity(), None);
        uplink.set_bandwidth_rate(Some(100_000), Instant::now());
        assert_eq!(
            (uplink.get_rate(), uplink.get_capacity()),
            (100_000, Some(100_000))
        );
    }
}

#[test]
fn single_segment_is_timed_only_with_an_ack_request() {
    let (egress, now) = (&mut create_gate(SchedulerKind::Paced), Instant::now());
    for expected in [false, false, false, true] {
        assert_eq!(egress.request_ack(0, 500), expected);
        egress.record_write(0, 500, now);
        assert_eq!(egress.get_next_timeout().is_some(), expected);
    }
    assert!(!egress.request_ack(0, 500));
}

fn set_local_rtt(egress: &mut Egress, rtt_ms: u64, now: Instant) {
    let window = &mut get_socket(&mut egress.sockets, 0).window;
    let mut sample = *window.get_sample();
    (sample.min_rtt, sample.smoothed_rtt) = (Duration::ZERO, Duration::from_millis(rtt_ms));
    window.handle_sample(sample, now);
}

#[test]
fn wait_for_the_peers_rate_is_no_load_on_the_pacer() {
    let (egress, now) = (&mut create_gate(SchedulerKind::Paced), Instant::now());
    set_local_rtt(egress, 0, now);
    egress.set_peer_rate(0, 10_000, 0, now);
    egress.record_write(0, 20_000, now);
    assert!(egress.check_socket(0, Urgency::Bulk, now).is_err());
    assert!(egress.ticks_until > now && !egress.is_burst_limited(0, now));
    assert!(egress.check_pacer(Urgency::Bulk, now).is_err());
    assert!(egress.is_burst_limited(0, now));
}

#[test]
fn local_destination_is_charged_only_while_it_shares_the_queue() {
    let (egress, now) = (&mut create_gate(SchedulerKind::Paced), Instant::now());
    for (queue_ms, rtt_ms, is_charged) in
        [(0, 5, false), (20, 0, false), (20, 5, true), (0, 0, true)]
    {
        set_local_rtt(egress, rtt_ms, now);
        (egress.uplink.delay_micros).store(1000 * queue_ms, Ordering::Relaxed);
        let initial_bytes = egress.uplink.describe_pacer(now).charged_bytes;
        for _ in 0..100 {
            egress.record_destination_write(0, 100_000, Urgency::Bulk, now);
        }
        assert_eq!(
            egress.uplink.describe_pacer(now).charged_bytes > initial_bytes,
            is_charged
        );
    }
}

#[test]
fn bandwidth_rate_covers_local_destinations() {
    let (egress, now) = (&mut create_gate(SchedulerKind::Paced), Instant::now());
    set_local_rtt(egress, 0, now);
    assert!(egress.bypasses_uplink(0));
    egress.uplink.set_bandwidth_rate(Some(100_000), now);
    assert!(!egress.bypasses_uplink(0));
}

#[test]
fn only_a_fast_line_enlarges_a_links_write_beyond_one_cell() {
    let (egress, now) = (create_gate(SchedulerKind::Fifo), Instant::now());
    let cell_counts = [6_250_000, 125_000_000].map(|rate| {
        egress.uplink.set_bandwidth_rate(Some(rate), now);
        egress.compute_min_link_batch().div_ceil(2048)
    });
    assert_eq!(cell_counts, [1, 19]);
}

/// Returns whether a write may carry the turn of a bulk flow on a line of `rate`, after `prepare`. The flow
/// is one cell ahead of another, which has been served `other_bytes` in the previous round.
fn is_early_turn_granted(rate: u64, other_bytes: usize, prepare: fn(&mut Egress, Instant)) -> bool {
    let mut egress = create_gate(SchedulerKind::Paced);
    let mut now = Instant::now();
    let mut scheduler = Scheduler::new(SchedulerKind::Paced, now);
    egress.uplink.set_bandwidth_rate(Some(rate), now);
    let tested = TestedRate {
        rate,
        is_saturated: true,
    };
    egress.uplink.assume_rate(tested, now);
    egress.start_round(2);
    let flows =
        [0, 1].map(|socket| scheduler.add_flow(socket, FlowClass::Padding, FlowOwner::Padding));
    for flow in flows {
        scheduler.record_arrival(flow, 1 << 20, Source::Declared(Demand::MAX), now);
        scheduler.mark_ready(flow, now);
    }
    scheduler.record_service(flows[0], other_bytes + 2048, Backlog::Ready, now);
    scheduler.record_service(flows[1], other_bytes, Backlog::Ready, now);
    assert_eq!(scheduler.select_socket(), Some((1, Urgency::Bulk)));
    now += Duration::from_millis(250);
    scheduler.promote_overdue_flows(rate, now);
    prepare(&mut egress, now);
    egress.request_early_turn(0, &scheduler, now).is_some()
}

#[test]
fn early_turn_needs_a_fast_line_and_passes_no_limit() {
    const RATE: u64 = 50_000_000;
    fn fill_line(egress: &mut Egress, now: Instant) {
        while egress.check_pacer(Urgency::Bulk, now).is_ok() {
            egress.uplink.charge_write(2048, now);
        }
    }
    assert!(is_early_turn_granted(RATE, 100, |_, _| {}));
    assert!(!is_early_turn_granted(RATE / 4, 100, |_, _| {}));
    assert!(is_early_turn_granted(RATE, 20_000, fill_line));
    // Virtual time advances this slowly while flows of a higher weight fill the line.
    assert!(!is_early_turn_granted(RATE, 100, fill_line));
    let limits: [fn(&mut Egress, Instant); 4] = [
        |egress, now| _ = egress.uplink.charge_write(1 << 20, now),
        |egress, now| egress.defer_bulk(now + TICK),
        |egress, _| egress.charge_round(1 << 20, Urgency::Floor),
        |egress, now| {
            egress.set_peer_rate(0, 10_000, 0, now);
            egress.record_write(0, 4096, now);
        },
    ];
    for (index, limit) in limits.into_iter().enumerate() {
        assert!(!is_early_turn_granted(RATE, 20_000, limit), "limit {index}");
    }
}
