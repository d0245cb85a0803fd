//! Limits the circuit requests that await a guard's answer, and the extensions behind a slow uplink.
//!
//! A burst would otherwise wait for a link's congestion window, and outrun the measurement of the
//! client's uplink and of the relays'.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep, timeout_at},
};

use super::message::detect_stall;

/// TCP's initial congestion window has ten segments.
const MAX_REQUEST_COUNT: usize = 6;
/// A request counts for at most this long, so distant or silent guards still allow 240 a second.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(25);
/// The delay of a request that was planned before the uplink proved slow: at most 15 a second.
const SLOW_UPLINK_DELAY: Duration = Duration::from_millis(400);

/// At least this many builds may extend their circuits at a time behind a slow uplink.
const MIN_EXTENSION_COUNT: usize = 6;
/// Each of them takes an equal part of these permits.
const TOTAL_PERMIT_COUNT: usize = 1 << 20;
/// A silent relay holds up the other builds for at most this long. It grows in proportion to that limit.
const EXTENSION_TIMEOUT: Duration = Duration::from_secs(1);
/// A slow uplink shows only after a round trip. So that limit also applies for this long at the start of a
/// burst, at most once in this interval.
const MEASUREMENT_DURATION: Duration = Duration::from_millis(300);
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(10);

pub struct RequestWindow {
    requests: Semaphore,
    extensions: Semaphore,
    /// Only its holder waits for `extensions`, so that the others get the latest limit.
    extension_queue: Semaphore,
    max_extension_count: Mutex<usize>,
    measurement_start_time: Mutex<Option<Instant>>,
}

impl RequestWindow {
    pub fn new() -> Self {
        Self {
            requests: Semaphore::new(MAX_REQUEST_COUNT),
            extensions: Semaphore::new(TOTAL_PERMIT_COUNT),
            extension_queue: Semaphore::new(1),
            max_extension_count: Mutex::new(MIN_EXTENSION_COUNT),
            measurement_start_time: Mutex::new(None),
        }
    }

    /// Runs `request` once the window has room.
    pub async fn run_request<T>(
        &self,
        request: impl Future<Output = T>,
        has_uplink_become_slow: impl FnOnce() -> bool,
    ) -> T {
        let permit = self.requests.acquire().await;
        if has_uplink_become_slow() {
            sleep(SLOW_UPLINK_DELAY).await;
        }
        detect_stall(ANSWER_TIMEOUT, request, || drop(permit)).await
    }

    /// Returns a permit for [`Self::run_extension`], unless none becomes free during a burst's measurement.
    pub async fn acquire_initial_permit(&self) -> Option<SemaphorePermit<'_>> {
        if let Ok(permit) = self
            .extensions
            .try_acquire_many(self.count_permits_per_build())
        {
            return Some(permit);
        }
        let deadline = {
            let mut start_time = self.measurement_start_time.lock();
            start_time.take_if(|time| time.elapsed() >= MEASUREMENT_INTERVAL);
            *start_time.get_or_insert_with(Instant::now) + MEASUREMENT_DURATION
        };
        timeout_at(deadline, self.acquire_permit()).await.ok()?
    }

    /// Call when a build has finished the extensions that it began at `extension_start_time`. If a measurement
    /// holds other builds, waits until they can have reached their exits. An exit sizes a stream's first
    /// window by the circuits that it knows, so streams ahead of their burst would get too much.
    pub async fn wait_for_held_builds(&self, extension_start_time: Instant) {
        let end_time =
            (*self.measurement_start_time.lock()).map(|time| time + MEASUREMENT_DURATION);
        if let Some(end_time) = end_time.filter(|&time| time > Instant::now())
            && self.extension_queue.available_permits() == 0
        {
            let duration = extension_start_time.elapsed().min(MEASUREMENT_DURATION);
            // The queue is fair, so every held build has started by then.
            drop(timeout_at(end_time, self.extension_queue.acquire()).await);
            sleep(duration).await;
        }
    }

    /// Takes the pool's `build_count`, which grows with the round trip and the uplink's assumed rate.
    pub fn set_build_count(&self, build_count: Option<usize>) {
        *self.max_extension_count.lock() = build_count.unwrap_or(0).max(MIN_EXTENSION_COUNT);
    }

    fn count_permits_per_build(&self) -> u32 {
        (TOTAL_PERMIT_COUNT / *self.max_extension_count.lock()) as u32
    }

    async fn acquire_permit(&self) -> Option<SemaphorePermit<'_>> {
        let _queue_permit = self.extension_queue.acquire().await;
        let permit_count = self.count_permits_per_build();
        self.extensions.acquire_many(permit_count).await.ok()
    }

    /// Runs `extension` once the window has room. The build keeps `permit` for its next hop.
    pub async fn run_extension<'a, T>(
        &'a self,
        extension: impl Future<Output = T>,
        permit: &mut Option<SemaphorePermit<'a>>,
        has_uplink_become_slow: impl Fn() -> bool,
    ) -> T {
        if permit.is_none() && has_uplink_become_slow() {
            *permit = self
                .acquire_permit()
                .await
                .filter(|_| has_uplink_become_slow());
        }
        let stall_timeout = EXTENSION_TIMEOUT * *self.max_extension_count.lock() as u32
            / MIN_EXTENSION_COUNT as u32;
        detect_stall(stall_timeout, extension, || *permit = None).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;

    use super::*;

    /// Returns the sorted start times, in milliseconds, of 18 simultaneous requests.
    async fn measure_start_times(round_trip_ms: u64, is_slow: bool) -> Vec<u128> {
        let (window, start_time) = (Arc::new(RequestWindow::new()), Instant::now());
        let tasks = JoinSet::from_iter((0..18).map(|_| {
            let window = window.clone();
            let request = async move {
                let delay = start_time.elapsed();
                sleep(Duration::from_millis(round_trip_ms)).await;
                delay.as_millis()
            };
            async move { window.run_request(request, || is_slow).await }
        }));
        let mut start_times = tasks.join_all().await;
        start_times.sort();
        start_times
    }

    #[tokio::test(start_paused = true)]
    async fn burst_of_requests_proceeds_six_at_a_time() {
        for (round_trip_ms, is_slow, expected) in [
            (10, false, [0, 10, 20]),
            (60_000, false, [0, 25, 50]),
            (10, true, [400, 810, 1220]),
        ] {
            let expected = expected.map(|time| [time; 6]).concat();
            assert_eq!(measure_start_times(round_trip_ms, is_slow).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn seventh_build_waits_for_one_measurement_in_each_interval() {
        let (window, mut permits) = (RequestWindow::new(), Vec::new());
        for _ in 0..2 {
            let start_time = Instant::now();
            for expected_ms in [0, 0, 0, 0, 0, 0, 300, 300] {
                permits.push(window.acquire_initial_permit().await);
                assert_eq!(start_time.elapsed().as_millis(), expected_ms);
            }
            permits.clear();
            sleep(MEASUREMENT_INTERVAL).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn build_that_finishes_during_a_measurement_waits_for_the_held_builds() {
        for (build_count, extension_ms, expected_ms) in
            [(6, 100, 100), (7, 5, 10), (30, 200, 400), (7, 350, 350)]
        {
            let (window, start_time) = (Arc::new(RequestWindow::new()), Instant::now());
            let mut builds = JoinSet::new();
            for _ in 0..build_count {
                let window = window.clone();
                builds.spawn(async move {
                    let permit = window.acquire_initial_permit().await;
                    let extension_start_time = Instant::now();
                    sleep(Duration::from_millis(extension_ms)).await;
                    drop(permit);
                    window.wait_for_held_builds(extension_start_time).await;
                });
            }
            builds.join_next().await;
            assert_eq!(start_time.elapsed().as_millis(), expected_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn extension_limit_follows_the_pools_build_count() {
        let (window, mut permits) = (RequestWindow::new(), Vec::new());
        window.set_build_count(Some(18));
        while let Some(permit) = window.acquire_initial_permit().await {
            permits.push(permit);
        }
        assert_eq!(permits.len(), 18);
    }

    #[tokio::test(start_paused = true)]
    async fn six_builds_extend_at_a_time_while_the_uplink_is_slow() {
        for (round_trip_ms, slow_duration_ms, expected_end_times) in [
            (100, 0, [200, 200, 200]),
            (100, 150, [200, 400, 400]),
            (100, u128::MAX, [200, 400, 600]),
            (60_000, u128::MAX, [120_000, 121_000, 122_000]),
        ] {
            let (window, start_time) = (Arc::new(RequestWindow::new()), Instant::now());
            let is_slow = move || start_time.elapsed().as_millis() < slow_duration_ms;
            let tasks = JoinSet::from_iter((0..18).map(|_| {
                let window = window.clone();
                async move {
                    let mut permit = None;
                    for _ in 0..2 {
                        let extension = async { sleep(Duration::from_millis(round_trip_ms)).await };
                        window.run_extension(extension, &mut permit, is_slow).await;
                    }
                    start_time.elapsed().as_millis()
                }
            }));
            let expected = expected_end_times.map(|time| [time; 6]).concat();
            assert_eq!(tasks.join_all().await, expected);
        }
    }
}
