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
        result.utilization > 0.9 && result.max_queue_seconds < 0.015,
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
    model.peers[0].compute_delay = |step_index| (step_index % 2000).abs_diff(1000) / 5;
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
    let jitter = |step_index: u32| (step_index / 50).wrapping_mul(2_654_435_761) >> 29;
    let route_change = |step_index| if step_index > 12_000 { 40 } else { 0 };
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
    model.peers[0].compute_delay = |step_index| {
        if step_index % 1000 < 700 && step_index % 70 == 0 {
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
        model.timer_lateness = std::time::Duration::from_millis(lateness_milliseconds);
        for peer in &mut model.peers {
            peer.compute_delay = |step_index| if step_index % 2000 > 1800 { 10 } else { 0 };
        }
        model.run_seconds(10);
        assert_eq!(model.peers[0].announcement_count > 0, is_limited);
    }
}
