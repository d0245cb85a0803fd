use std::time::Duration;

use finchway_protocol::frame::Demand;

use super::downlink_model::{DownlinkModel, Measurement};

/// 50 Mbit/s.
const RATE: f64 = 6_250_000.0;

fn measure_steady_state(model: &mut DownlinkModel) -> Measurement {
    model.run_seconds(15);
    model.run_seconds(15)
}

#[track_caller]
fn assert_controlled(model: &mut DownlinkModel) -> Measurement {
    let result = measure_steady_state(model);
    assert!(
        result.utilization > 0.9 && result.p99_delay_seconds < 0.015,
        "{result:?}"
    );
    result
}

#[test]
fn peers_of_two_workers_share_a_full_downlink_with_a_short_queue() {
    let result = assert_controlled(&mut DownlinkModel::new(RATE, &[0.6; 3]));
    assert!(
        result.fractions.iter().all(|&fraction| fraction > 0.29),
        "{result:?}"
    );
}

#[test]
fn a_single_peer_is_limited() {
    assert_controlled(&mut DownlinkModel::new(RATE, &[2.0]));
}

#[test]
fn the_estimate_follows_the_downlink_down_and_up() {
    let mut model = DownlinkModel::new(RATE, &[0.6; 3]);
    for rate in [RATE, RATE / 2.0, RATE] {
        model.rate = rate;
        assert_controlled(&mut model);
    }
}

#[test]
fn a_slow_peer_leaves_its_share_to_the_others() {
    let result = assert_controlled(&mut DownlinkModel::new(RATE, &[0.1, 0.7, 0.7]));
    assert!(result.fractions[0] > 0.095, "{result:?}");
}

#[test]
fn a_new_transfer_gets_more_than_an_old_one() {
    let mut model = DownlinkModel::new(RATE, &[0.9; 2]);
    model.peers[0].demand = Demand::NEW_BACKLOG;
    let result = assert_controlled(&mut model);
    assert!(
        result.fractions[0] > 0.65 && result.fractions[1] > 0.2,
        "{result:?}"
    );
}

#[test]
fn the_rate_of_an_idle_link_does_not_follow_the_load() {
    let mut model = DownlinkModel::new(RATE, &[0.0, 0.7, 0.7]);
    model.run_seconds(15);
    model.peers[0].announcement_count = 0;
    for fraction in [0.0, 0.7, 0.2, 0.7] {
        model.peers[1].offered_rate = fraction * RATE;
        model.run_seconds(3);
    }
    assert_eq!(model.peers[0].announcement_count, 0);
}

#[test]
fn false_delay_of_the_largest_peer_slows_no_other_peer() {
    let mut model = DownlinkModel::new(RATE, &[0.6, 0.15, 0.15]);
    model.peers[0].compute_delay = |time_ms| (time_ms % 2000).abs_diff(1000) / 5;
    let result = measure_steady_state(&mut model);
    assert!(
        result.fractions[1..]
            .iter()
            .all(|&fraction| fraction > 0.148),
        "{result:?}"
    );
}

#[test]
fn a_peer_that_ignores_its_rate_lowers_no_estimate() {
    let mut model = DownlinkModel::new(RATE, &[0.45; 3]);
    model.peers[0].ignores_rate = true;
    let result = measure_steady_state(&mut model);
    assert!(result.utilization > 0.93, "{result:?}");
}

#[test]
fn delay_without_a_queue_slows_no_peer() {
    let jitter = |time_ms: u32| (time_ms / 50).wrapping_mul(2_654_435_761) >> 29;
    let route_change = |time_ms| if time_ms > 12_000 { 40 } else { 0 };
    for compute_delay in [jitter, route_change] {
        let mut model = DownlinkModel::new(RATE, &[0.25; 3]);
        model
            .peers
            .iter_mut()
            .for_each(|peer| peer.compute_delay = compute_delay);
        let result = measure_steady_state(&mut model);
        assert!(result.utilization > 0.7, "{result:?}");
    }
}

#[test]
fn loss_recoveries_on_a_long_path_are_no_queue() {
    let mut model = DownlinkModel::new(RATE, &[0.2]);
    model.peers[0].compute_delay = |time_ms| {
        if time_ms % 1000 < 700 && time_ms % 70 == 0 {
            200
        } else {
            0
        }
    };
    model.run_seconds(5);
    model.peers[0].offered_rate = 0.8 * RATE;
    let result = model.run_seconds(10);
    assert!(result.utilization > 0.75, "{result:?}");
}

#[test]
fn stalls_of_a_busy_host_limit_no_peer() {
    for (lateness_milliseconds, is_limited) in [(0, true), (10, false)] {
        let mut model = DownlinkModel::new(RATE, &[0.25; 3]);
        model.timer_lateness = Duration::from_millis(lateness_milliseconds);
        for peer in &mut model.peers {
            peer.compute_delay = |time_ms| if time_ms % 2000 > 1800 { 10 } else { 0 };
        }
        model.run_seconds(10);
        assert_eq!(model.peers[0].announcement_count > 0, is_limited);
    }
}

#[test]
fn pauses_of_the_host_limit_no_peer() {
    for (lateness_milliseconds, is_limited) in [(0, true), (200, false)] {
        let mut model = DownlinkModel::new(RATE, &[0.25; 3]);
        model.timer_lateness = Duration::from_millis(lateness_milliseconds);
        for peer in &mut model.peers {
            peer.compute_delay = |time_ms| if time_ms % 2000 > 1400 { 200 } else { 0 };
        }
        model.run_seconds(10);
        assert_eq!(model.peers[0].announcement_count > 0, is_limited);
    }
}

/// Checks a downlink of `rate` against a delay of a few cells' transmission.
#[track_caller]
fn assert_slow_line_controlled(model: &mut DownlinkModel) {
    let result = measure_steady_state(model);
    let cell_seconds = 2200.0 / model.rate;
    assert!(
        result.utilization > 0.93 - 4.0 * cell_seconds
            && result.p99_delay_seconds < 0.02 + 3.5 * cell_seconds,
        "rate {}: {result:?}",
        model.rate
    );
}

#[test]
fn slow_lines_keep_a_short_queue_with_one_or_two_guards() {
    for rate in [32e3, 125e3, 500e3, 2500e3] {
        for (fractions, has_queue_per_flow) in [
            (&[4.0][..], false),
            (&[4.0, 4.0], false),
            (&[4.0, 4.0], true),
            (&[4.0, 0.0], false),
        ] {
            let mut model = DownlinkModel::new(rate, fractions);
            model.has_queue_per_flow = has_queue_per_flow;
            model.peers.iter_mut().for_each(|peer| peer.has_chat = true);
            assert_slow_line_controlled(&mut model);
        }
    }
}

#[test]
fn the_queue_of_a_line_that_slows_tenfold_drains() {
    let mut model = DownlinkModel::new(RATE / 5.0, &[2.0; 3]);
    model.run_seconds(8);
    model.rate /= 10.0;
    assert_slow_line_controlled(&mut model);
}

#[test]
fn a_line_that_becomes_faster_is_found_without_a_long_queue() {
    let mut model = DownlinkModel::new(RATE / 5.0, &[8.0; 3]);
    model.run_seconds(8);
    model.rate *= 4.0;
    let result = model.run_seconds(20);
    assert!(
        result.utilization > 0.75 && result.p99_delay_seconds < 0.03,
        "{result:?}"
    );
}

#[test]
fn a_bottleneck_on_one_path_limits_only_that_link() {
    let mut model = DownlinkModel::new(RATE, &[0.6; 3]);
    model.peers[0].path_rate = RATE / 10.0;
    let result = assert_controlled(&mut model);
    assert!(result.fractions[0] > 0.09, "{result:?}");
}

#[test]
fn a_queue_is_not_learned_as_jitter() {
    let mut model = DownlinkModel::new(RATE / 2.5, &[2.0; 20]);
    for peer in &mut model.peers {
        peer.jitter = Duration::from_millis(4);
    }
    assert_controlled(&mut model);
}

#[test]
fn slow_links_leave_their_headroom_to_the_others() {
    let fractions = [&[1.0, 0.25, 0.2, 0.1][..], &[0.012; 12]].concat();
    assert_controlled(&mut DownlinkModel::new(1.5e6, &fractions));
}

#[test]
fn the_only_delayed_link_of_a_symmetric_line_keeps_its_share() {
    let mut model = DownlinkModel::new(RATE, &[0.9; 2]);
    model.has_queue_per_flow = true;
    model.set_uplink_capacity(RATE);
    model.peers[0].demand = Demand::NEW_BACKLOG;
    let result = assert_controlled(&mut model);
    assert!(result.fractions[0] > 0.7, "{result:?}");
}

#[test]
fn two_peers_that_agree_on_a_false_delay_slow_no_other_peer() {
    let mut model = DownlinkModel::new(RATE, &[0.35, 0.35, 0.2]);
    model.run_seconds(2);
    for peer in &mut model.peers[..2] {
        peer.compute_delay = |time_ms| (time_ms % 1000).abs_diff(500) / 5;
    }
    let result = measure_steady_state(&mut model);
    assert!(result.fractions[2] > 0.198, "{result:?}");
}

#[test]
fn a_lossy_link_is_not_limited_for_less_delay_than_its_recoveries() {
    let mut model = DownlinkModel::new(RATE, &[0.2]);
    model.peers[0].compute_delay = |time_ms| match time_ms % 500 {
        50..55 => 200,
        elapsed_ms @ 300..450 => (elapsed_ms - 300) / 4,
        _ => 0,
    };
    model.run_seconds(10);
    assert_eq!(model.peers[0].announcement_count, 0);
}

#[test]
fn jitter_at_a_low_load_does_not_pass_for_a_slow_line() {
    let mut model = DownlinkModel::new(5e6, &[0.01; 2]);
    for peer in &mut model.peers {
        (peer.jitter, peer.round_trip) = (Duration::from_millis(40), Duration::from_millis(100));
    }
    model.run_seconds(8);
    model
        .peers
        .iter_mut()
        .for_each(|peer| peer.offered_rate *= 5.0);
    let result = model.run_seconds(20);
    assert!(result.utilization > 0.075, "{result:?}");
}

#[test]
fn a_queue_that_another_program_fills_leaves_most_of_the_input() {
    let mut model = DownlinkModel::new(RATE, &[0.15; 3]);
    model.run_seconds(2);
    for peer in &mut model.peers {
        peer.compute_delay = |time_ms| 60 + time_ms % 2000 / 50;
    }
    let result = model.run_seconds(8);
    assert!(result.utilization > 0.35, "{result:?}");
}

/// Returns the input of a peer that offers half of the downlink, and starts after two others have
/// begun to report a false delay.
fn measure_late_peer(compute_delay: fn(u32) -> u32, ignores_rate: bool) -> f64 {
    measure_late_peer_with_demand(compute_delay, ignores_rate, Demand::MAX)
}

/// As [`measure_late_peer`], while the two other peers declare `demand`.
fn measure_late_peer_with_demand(
    compute_delay: fn(u32) -> u32,
    ignores_rate: bool,
    demand: Demand,
) -> f64 {
    let mut model = DownlinkModel::new(RATE, &[0.2, 0.2, 0.0]);
    model.run_seconds(2);
    for peer in &mut model.peers[..2] {
        (peer.compute_delay, peer.ignores_rate) = (compute_delay, ignores_rate);
        peer.demand = demand;
    }
    model.run_seconds(5);
    model.peers[2].offered_rate = 0.5 * RATE;
    measure_steady_state(&mut model).fractions[2]
}

#[test]
fn two_peers_with_a_long_false_delay_slow_no_peer_that_starts_later() {
    let fast_wave = |time_ms: u32| (time_ms % 1000).abs_diff(500) / 5;
    let slow_wave = |time_ms: u32| (time_ms % 4000).abs_diff(2000) / 5;
    let fractions = [
        measure_late_peer(fast_wave, false),
        measure_late_peer(fast_wave, true),
        measure_late_peer(slow_wave, false),
    ];
    assert!(
        fractions.iter().all(|&fraction| fraction > 0.49),
        "{fractions:?}"
    );
}

#[test]
fn two_peers_with_a_short_false_delay_slow_no_peer_that_starts_later() {
    let waves: [fn(u32) -> u32; 3] = [
        |time_ms| (time_ms % 1000).abs_diff(500) / 27,
        |time_ms| (time_ms % 1000).abs_diff(500) / 80,
        |time_ms| if time_ms % 2000 < 150 { 18 } else { 0 },
    ];
    for ignores_rate in [false, true] {
        let fractions = waves.map(|wave| measure_late_peer(wave, ignores_rate));
        assert!(
            fractions.iter().all(|&fraction| fraction > 0.49),
            "ignores_rate {ignores_rate}: {fractions:?}"
        );
    }
}

#[test]
fn two_peers_with_a_false_delay_and_larger_shares_slow_no_peer_that_starts_later() {
    let wave = |time_ms: u32| (time_ms % 1000).abs_diff(500) / 27;
    for ignores_rate in [false, true] {
        let fraction = measure_late_peer_with_demand(wave, ignores_rate, Demand::NEW_BACKLOG);
        assert!(fraction > 0.49, "ignores_rate {ignores_rate}: {fraction}");
    }
}

#[test]
fn two_peers_with_a_false_delay_slow_no_peer_with_jitter() {
    let mut model = DownlinkModel::new(RATE, &[0.2, 0.2, 0.0]);
    model.run_seconds(2);
    for peer in &mut model.peers[..2] {
        peer.compute_delay = |time_ms| (time_ms % 1000).abs_diff(500) / 27;
    }
    model.run_seconds(5);
    (model.peers[2].offered_rate, model.peers[2].jitter) = (0.5 * RATE, Duration::from_millis(8));
    let fraction = measure_steady_state(&mut model).fractions[2];
    assert!(
        fraction > 0.49,
        "false delay holds the limit, at a fraction of {fraction}"
    );
}

/// Asserts P3's bound beside a peer that hides its delay, while `honest_count` others declare `demand`.
fn assert_short_queue_beside_hidden_delay(honest_count: usize, demand: Demand) {
    for offered_fraction in [0.45, 0.6, 0.8] {
        let fractions = [vec![offered_fraction], vec![0.6; honest_count]].concat();
        let mut model = DownlinkModel::new(RATE, &fractions);
        model.peers[0].hides_delay = true;
        (model.peers[1..].iter_mut()).for_each(|peer| peer.demand = demand);
        let result = measure_steady_state(&mut model);
        assert!(
            result.p99_delay_seconds < 0.05,
            "a hidden queue: {result:?}"
        );
    }
}

#[test]
fn a_peer_that_hides_its_delay_causes_no_long_queue() {
    assert_short_queue_beside_hidden_delay(2, Demand::MAX);
}

#[test]
fn a_peer_that_hides_its_delay_beside_new_transfers_causes_no_long_queue() {
    assert_short_queue_beside_hidden_delay(6, Demand::NEW_BACKLOG);
}

#[test]
fn links_with_jitter_keep_their_weights_on_an_honest_line() {
    for has_queue_per_flow in [false, true] {
        let mut model = DownlinkModel::new(RATE, &[0.9; 3]);
        model.has_queue_per_flow = has_queue_per_flow;
        model.peers[0].demand = Demand::NEW_BACKLOG;
        for (peer, jitter_ms) in model.peers.iter_mut().zip([0, 10, 20]) {
            peer.jitter = Duration::from_millis(jitter_ms);
        }
        model.run_seconds(10);
        let result = model.run_seconds(40);
        assert!(
            result.fractions.iter().all(|&fraction| fraction > 0.14),
            "{result:?}"
        );
    }
}
