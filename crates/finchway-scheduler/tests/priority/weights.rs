//! Browsers and clients beside long downloads, on an uplink of 20 Mbit/s.

use std::{ops::Range, time::Duration};

use finchway_protocol::frame::Demand;
use finchway_scheduler::{
    SchedulerKind,
    priority::{FlowClass, Shard, Source},
};

use crate::simulation::{CELL_SIZE, ENDLESS_CELL_COUNT, STEP, Uplink};

/// The payload of 20 Mbit/s, in bytes per second.
const RATE: u64 = 2_050_000;
const ROUND_TRIP: Duration = Duration::from_millis(80);
const SECOND: Duration = Duration::from_secs(1);

/// Fetches objects of `sizes` in rotation, with `pause` after each.
struct Browser {
    index: usize,
    sizes: Vec<usize>,
    pause: Duration,
    reuses_circuit: bool,
    /// Since the start of the current fetch or pause.
    elapsed: Duration,
    is_fetching: bool,
    fetch_times: Vec<Duration>,
}

impl Browser {
    fn new(index: usize, size: usize, pause: Duration) -> Self {
        Self {
            index,
            sizes: vec![size],
            pause,
            reuses_circuit: true,
            elapsed: pause,
            is_fetching: false,
            fetch_times: Vec::new(),
        }
    }

    /// Creates browsers that never pause, and use a new circuit for each object.
    fn create_busy(indexes: Range<usize>, max_size: usize) -> Vec<Self> {
        let create_browser = |index| Self {
            sizes: Vec::from_iter(
                (0..10).map(|step| max_size / 10 * ((index + 3 * step) % 10 + 1)),
            ),
            reuses_circuit: false,
            ..Self::new(index, 0, 2 * ROUND_TRIP)
        };
        indexes.map(create_browser).collect()
    }

    fn advance_step(&mut self, uplink: &mut Uplink) {
        if self.is_fetching && uplink.flows[&self.index].queued_cell_count == 0 {
            self.fetch_times.push(std::mem::take(&mut self.elapsed));
            self.is_fetching = false;
            if !self.reuses_circuit {
                uplink.remove_flow(self.index);
            }
        } else if !self.is_fetching && self.elapsed >= self.pause {
            let size = self.sizes[self.fetch_times.len() % self.sizes.len()];
            uplink.enqueue_cells(self.index, size / CELL_SIZE);
            (self.is_fetching, self.elapsed) = (true, Duration::ZERO);
        }
        self.elapsed += STEP;
    }
}

/// Runs `browser` and `others` for `duration`, and returns the longest fetch of `browser`.
fn measure_longest_fetch(
    uplink: &mut Uplink,
    mut browser: Browser,
    others: &mut [Browser],
    duration: Duration,
) -> Duration {
    for _ in 0..duration.div_duration_f32(STEP) as u32 {
        browser.advance_step(uplink);
        run_browsers(uplink, others, STEP);
    }
    browser
        .fetch_times
        .extend(browser.is_fetching.then_some(browser.elapsed));
    browser.fetch_times.into_iter().max().unwrap()
}

fn run_browsers(uplink: &mut Uplink, browsers: &mut [Browser], duration: Duration) {
    for _ in 0..duration.div_duration_f32(STEP) as u32 {
        browsers
            .iter_mut()
            .for_each(|browser| browser.advance_step(uplink));
        uplink.run_for(STEP, 0..0);
    }
}

/// Starts downloads with the indexes `0..count`, and runs them for `duration`.
fn start_downloads(count: usize, duration: Duration) -> Uplink {
    let mut uplink = Uplink::new(SchedulerKind::Paced, RATE, 1);
    (0..count).for_each(|index| uplink.enqueue_cells(index, ENDLESS_CELL_COUNT));
    uplink.run_for(duration, 0..0);
    uplink
}

/// Returns the fraction of the uplink that `indexes` get during `run`.
fn measure_share(uplink: &mut Uplink, indexes: Range<usize>, run: impl FnOnce(&mut Uplink)) -> f64 {
    let count_cells = |uplink: &Uplink| -> usize {
        uplink
            .flows
            .range(indexes.clone())
            .map(|(_, flow)| flow.sent_cell_count)
            .sum()
    };
    let (earlier_count, started_at) = (count_cells(uplink), uplink.now);
    run(uplink);
    let byte_count = (count_cells(uplink) - earlier_count) * CELL_SIZE;
    byte_count as f64 / (uplink.now - started_at).as_secs_f64() / RATE as f64
}

#[test]
fn a_feed_stays_fast_on_one_circuit() {
    let mut uplink = start_downloads(60, 15 * SECOND);
    let feed = Browser::new(100, 100_000, 2 * ROUND_TRIP);
    let time = measure_longest_fetch(&mut uplink, feed, &mut [], 60 * SECOND);
    assert!(time <= SECOND / 6, "{time:?}");
}

#[test]
fn a_feed_in_progress_stays_ahead_of_new_downloads() {
    let mut uplink = start_downloads(0, Duration::ZERO);
    let mut browsers = [Browser::new(100, 100_000, 2 * ROUND_TRIP)];
    run_browsers(&mut uplink, &mut browsers, 10 * SECOND);
    (0..30).for_each(|index| uplink.enqueue_cells(index, ENDLESS_CELL_COUNT));
    let [feed] = browsers;
    // An equal share takes 1.5 s.
    let time = measure_longest_fetch(&mut uplink, feed, &mut [], 30 * SECOND);
    assert!(time <= SECOND / 4, "{time:?}");
}

#[test]
fn a_large_object_has_most_of_the_uplink() {
    let mut uplink = start_downloads(60, 20 * SECOND);
    let browser = Browser::new(100, 5_000_000, 60 * SECOND);
    let time = measure_longest_fetch(&mut uplink, browser, &mut [], 10 * SECOND);
    assert!(time <= 7 * SECOND / 2, "{time:?}");
}

#[test]
fn busy_browsers_leave_downloads_two_fifths_of_an_equal_share() {
    for (download_count, browser_count, max_size, size, pause, max_time) in [
        (52, 8, 1_000_000, 1_500_000, 10 * SECOND, 11 * SECOND),
        (20, 40, 300_000, 50_000, 2 * SECOND, SECOND / 2),
        (20, 40, 100_000, 50_000, 2 * SECOND, 2 * SECOND),
    ] {
        let mut uplink = start_downloads(download_count, 20 * SECOND);
        let mut others = Browser::create_busy(101..101 + browser_count, max_size);
        run_browsers(&mut uplink, &mut others, 15 * SECOND);
        let share = measure_share(&mut uplink, 0..download_count, |uplink| {
            let browser = Browser::new(100, size, pause);
            let time = measure_longest_fetch(uplink, browser, &mut others, 40 * SECOND);
            assert!(
                time <= max_time,
                "{time:?} for {size} bytes beside objects of {max_size}"
            );
        });
        let equal_share = download_count as f64 / (download_count + browser_count + 1) as f64;
        let fraction = share / equal_share;
        assert!(fraction >= 0.4, "{fraction} beside objects of {max_size}");
    }
}

#[test]
fn a_page_that_needs_over_eleven_seconds_keeps_its_weight() {
    let mut uplink = start_downloads(52, 30 * SECOND);
    let mut others = Browser::create_busy(101..109, 1_000_000);
    run_browsers(&mut uplink, &mut others, 15 * SECOND);
    // Nine browsers share 57% of the uplink, so 2 MB take about 15 s.
    let browser = Browser::new(100, 2_000_000, 60 * SECOND);
    let time = measure_longest_fetch(&mut uplink, browser, &mut others, 40 * SECOND);
    assert!(time <= 17 * SECOND, "{time:?}");
}

#[test]
fn downloads_that_start_three_seconds_apart_are_equal_after_ten() {
    let mut uplink = start_downloads(10, 3 * SECOND);
    (10..20).for_each(|index| uplink.enqueue_cells(index, ENDLESS_CELL_COUNT));
    uplink.run_for(7 * SECOND, 0..0);
    let share = measure_share(&mut uplink, 10..20, |uplink| {
        uplink.run_for(10 * SECOND, 0..0)
    });
    assert!((0.48..0.52).contains(&share), "{share}");
}

#[test]
fn a_moved_download_gains_no_weight() {
    let mut uplink = start_downloads(20, 35 * SECOND);
    let demand = uplink.scheduler.get_demand(uplink.flows[&0].id, uplink.now);
    assert_eq!(demand, Demand::MAX);
    uplink.remove_flow(0);
    uplink.enqueue_cells(0, ENDLESS_CELL_COUNT);
    uplink
        .scheduler
        .record_arrival(uplink.flows[&0].id, 0, Source::Declared(demand), uplink.now);
    let share = measure_share(&mut uplink, 0..1, |uplink| uplink.run_for(5 * SECOND, 0..0));
    assert!((0.045..0.055).contains(&share), "{share}");
}

/// Four clients have a download each, and a fifth has the flows of `indexes`.
fn connect_clients(indexes: Range<usize>) -> Uplink {
    let mut uplink = Uplink::new(SchedulerKind::Paced, RATE, 1);
    let control_flows =
        [0, 1, 2, 3, 4].map(|socket| uplink.scheduler.add_flow(socket, FlowClass::Control, 0));
    for index in (0..4).chain(indexes) {
        uplink.add_flow(index, index % 3);
        uplink.scheduler.assign_link_client(
            uplink.flows[&index].id,
            control_flows[index.min(4)],
            uplink.now,
        );
    }
    (0..4).for_each(|index| uplink.enqueue_cells(index, ENDLESS_CELL_COUNT));
    uplink.run_for(20 * SECOND, 0..0);
    uplink
}

#[test]
fn a_client_with_many_circuits_leaves_others_half_an_equal_share() {
    for (flow_count, is_typing) in [
        (50, true),
        (100, true),
        (200, true),
        (50, false),
        (200, false),
    ] {
        let indexes = 4..4 + flow_count;
        let mut uplink = connect_clients(indexes.clone());
        let typing_indexes = if is_typing {
            indexes.clone()
        } else {
            indexes
                .clone()
                .for_each(|index| uplink.enqueue_cells(index, ENDLESS_CELL_COUNT));
            0..0
        };
        uplink.run_for(15 * SECOND, typing_indexes.clone());
        let share = measure_share(&mut uplink, 0..4, |uplink| {
            uplink.run_for(10 * SECOND, typing_indexes)
        });
        assert!(
            (0.4..0.8).contains(&share),
            "{share} beside {flow_count} flows, is_typing {is_typing}"
        );
        let wait = uplink.find_longest_wait(indexes);
        assert!(wait < SECOND, "{wait:?}");
    }
}

#[test]
fn a_new_flow_has_weight_beside_the_downloads_of_another_worker() {
    let mut uplinks = [(20, 25 * SECOND), (1, Duration::ZERO)]
        .map(|(count, duration)| start_downloads(count, duration));
    let now = uplinks[0].now + STEP;
    for (uplink, shard) in uplinks.iter_mut().zip(Shard::create_all(2)) {
        uplink.scheduler.merge_common_state(&shard, RATE, None, now);
    }
    assert_eq!(
        uplinks.map(|uplink| uplink
            .scheduler
            .get_weight(uplink.flows[&0].id)
            .log2()
            .round()),
        [0.0, 12.0]
    );
}

#[test]
fn a_download_keeps_a_quarter_of_an_equal_share_when_many_start() {
    let mut uplink = start_downloads(1, 25 * SECOND);
    (1..20).for_each(|index| uplink.enqueue_cells(index, ENDLESS_CELL_COUNT));
    uplink.run_for(SECOND / 2, 0..0);
    let share = measure_share(&mut uplink, 0..1, |uplink| uplink.run_for(SECOND, 0..0));
    assert!(20.0 * share > 0.25, "{share}");
}

#[test]
fn a_client_is_held_to_its_share_of_a_full_downlink() {
    let mut uplink = connect_clients(4..54);
    (0..4).for_each(|index| uplink.remove_flow(index));
    (4..54).for_each(|index| uplink.enqueue_cells(index, ENDLESS_CELL_COUNT));
    uplink.downlink_rate = Some(RATE as f64);
    // The other download has no queue here, so weights alone would leave the client 95%.
    let run_seconds = |uplink: &mut Uplink| {
        for _ in 0..500 {
            uplink.enqueue_cells(0, 4);
            uplink.run_for(STEP, 0..0);
        }
    };
    run_seconds(&mut uplink);
    let share = measure_share(&mut uplink, 4..54, run_seconds);
    assert!((0.55..0.65).contains(&share), "{share}");
}
