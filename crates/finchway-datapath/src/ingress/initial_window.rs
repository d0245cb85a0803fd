//! The window that a server is offered in the TCP handshake.
//!
//! It cannot be withdrawn, and idle streams may all use theirs at once. So its size falls with the
//! sum of the unused ones, which must pass the downlink in well under a second. But a server that
//! closes with unread input discards what its window has not admitted, so a new stream gets a
//! server's first flight for as long as that bound allows.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use super::{
    Downlink, SEGMENT_PAYLOAD_BYTES,
    receive_buffer::{SEGMENT_BYTES, WINDOW_UNIT_BYTES},
    to_wire_bytes,
};
use crate::socket::{SocketIo, SocketOption};

/// What Linux offers by default.
pub(super) const ORDINARY_WINDOW_BYTES: usize = 46 * SEGMENT_BYTES;

/// A server's initial congestion window.
const FIRST_FLIGHT_BYTES: usize = 10 * SEGMENT_PAYLOAD_BYTES;

/// Admits a first flight, and a low-rate burst of 16 KiB.
pub(super) const BURST_WINDOW_BYTES: usize = 12 * SEGMENT_BYTES;

/// Admits most interactive answers.
pub(super) const SMALL_WINDOW_BYTES: usize = 3 * SEGMENT_BYTES;

/// Selects the window scale. With a coarser one, rounding overflows a small buffer.
pub(super) const MAX_WINDOW_BYTES: usize = u16::MAX as usize * WINDOW_UNIT_BYTES;

/// What the least receive buffer of Linux offers.
pub(super) const MIN_WINDOW_BYTES: usize = 9 * WINDOW_UNIT_BYTES;

/// What each circuit may bring at once: a request, the least window and a receipt.
const CIRCUIT_BYTES: usize = 2 * SEGMENT_BYTES;

/// The parts of the bound on unused windows within which a connection gets a first flight. One
/// circuit's burst leaves room for the single connections of others.
const MAX_SPACED_FRACTION: f64 = 0.5;
const MAX_ISOLATED_FRACTION: f64 = 0.9;

/// A stream is idle if its window is unused for this long, which covers a held request and a distant answer.
pub(super) const IDLE_WINDOW_DELAY: Duration = Duration::from_secs(1);

/// About the duration of a first flight on an unmeasured line.
const MAX_IDLE_FLIGHT_COST: Duration = Duration::from_micros(15_500);

const TIMESTAMP_OPTION_BYTES: usize = 12;

/// Counts toward its downlink's sum until it is dropped. The default is for a local destination, and
/// leaves the window to the kernel.
#[derive(Debug, Default)]
pub struct InitialWindow {
    byte_count: usize,
    is_idle: bool,
    downlink: Option<Arc<Downlink>>,
}

impl Downlink {
    /// Selects the window of a new connection.
    pub fn reserve_window(self: &Arc<Self>) -> InitialWindow {
        self.reserve_bounded_window(1.0)
    }

    /// As [`Self::reserve_window`], but selects the least window once all unused ones take
    /// `max_fraction` of their bound.
    pub fn reserve_bounded_window(self: &Arc<Self>, max_fraction: f64) -> InitialWindow {
        self.reserve_bytes(self.select_window_size(0.0, max_fraction))
    }

    /// As [`Self::reserve_window`], at least [`Self::compute_flight_duration`] after the previous
    /// connection of the same circuit.
    pub fn reserve_spaced_window(self: &Arc<Self>) -> InitialWindow {
        self.reserve_bytes(self.select_window_size(self.get_spaced_fraction(), 1.0))
    }

    /// As [`Self::reserve_window`], for a connection that is part of no burst.
    pub fn reserve_isolated_window(self: &Arc<Self>) -> InitialWindow {
        self.reserve_bytes(self.select_window_size(MAX_ISOLATED_FRACTION, 1.0))
    }

    /// As [`Self::reserve_window`], for a destination that leaves handshakes unanswered.
    pub fn reserve_min_window(self: &Arc<Self>) -> InitialWindow {
        self.reserve_bytes(MIN_WINDOW_BYTES)
    }

    /// Returns whether the next window, which `is_spaced` or not, would admit a first flight.
    pub fn admits_first_flight(&self, is_spaced: bool) -> bool {
        self.select_window_size(f64::from(is_spaced) * self.get_spaced_fraction(), 1.0)
            >= FIRST_FLIGHT_BYTES
    }

    /// Returns how long a server's first flight occupies the downlink.
    pub fn compute_flight_duration(&self) -> Duration {
        Duration::from_secs_f64(to_wire_bytes(FIRST_FLIGHT_BYTES) / self.guess_rate())
    }

    /// Returns what a first flight counts toward a surge. Without load, a slow line admits as many
    /// simultaneous ones as an unmeasured line. Under load, each would delay other streams by its duration.
    pub fn compute_flight_cost(&self) -> Duration {
        let duration = self.compute_flight_duration();
        if self.get_budget().is_loaded {
            duration
        } else {
            duration.min(MAX_IDLE_FLIGHT_COST)
        }
    }

    /// The bound of a measured line is nearly twice as long, and leaves P4 no margin once it is reached.
    fn get_spaced_fraction(&self) -> f64 {
        MAX_SPACED_FRACTION / (1.0 + f64::from(self.get_budget().is_measured))
    }

    /// Admits a first flight at least while all unused windows take `fraction` of their bound, and
    /// a small answer while they take `max_fraction`.
    fn select_window_size(&self, fraction: f64, max_fraction: f64) -> usize {
        let (budget, rate) = (self.get_budget(), self.guess_rate());
        let to_seconds = |byte_count: usize| byte_count as f64 / rate;
        let circuit_seconds = to_seconds(self.circuit_count.load(Relaxed) * CIRCUIT_BYTES);
        // An unmeasured line may have half of the guessed rate.
        let free_seconds = if budget.is_measured {
            0.7 - circuit_seconds
        } else {
            0.4 - 2.0 * circuit_seconds
        };
        let reserved_bytes = self.reserved_window_bytes.load(Relaxed);
        // A guess of the rate must not cost a single fetch from a near server the end of its reply.
        let is_unused = reserved_bytes == 0 && !budget.is_measured && !budget.is_loaded;
        if is_unused && free_seconds > 0.35 && self.has_near_server.load(Relaxed) {
            return ORDINARY_WINDOW_BYTES;
        }
        let idle_seconds = to_seconds(self.idle_window_bytes.load(Relaxed));
        let burst_seconds: f64 = if budget.is_loaded { 0.02 } else { 0.03 };
        // A window is offered if it passes the downlink within these seconds, together with all unused ones.
        let tiers = [
            (ORDINARY_WINDOW_BYTES, 0.015),
            (
                BURST_WINDOW_BYTES,
                burst_seconds
                    .max((burst_seconds + idle_seconds).min(0.75 * free_seconds))
                    .max(fraction * free_seconds),
            ),
            (SMALL_WINDOW_BYTES, (max_fraction * free_seconds).max(0.05)),
        ];
        let tier = (tiers.into_iter())
            .find(|&(byte_count, seconds)| to_seconds(reserved_bytes + byte_count) <= seconds);
        tier.map_or(MIN_WINDOW_BYTES, |(byte_count, _)| byte_count)
    }

    pub(super) fn reserve_bytes(self: &Arc<Self>, byte_count: usize) -> InitialWindow {
        self.reserved_window_bytes.fetch_add(byte_count, Relaxed);
        InitialWindow {
            byte_count,
            is_idle: false,
            downlink: Some(self.clone()),
        }
    }
}

impl InitialWindow {
    pub fn admits_first_flight(&self) -> bool {
        self.byte_count >= FIRST_FLIGHT_BYTES
    }

    pub fn get_bytes(&self) -> usize {
        self.byte_count
    }

    pub(super) fn record_server(&self, is_near: bool) {
        if let Some(downlink) = &self.downlink {
            downlink.has_near_server.store(is_near, Relaxed);
        }
    }

    /// Returns whether all unused windows are so few that second flights need no pacing either.
    pub(super) fn allows_second_flight(&self) -> bool {
        (self.downlink.as_ref()).is_some_and(|downlink| {
            downlink.reserved_window_bytes.load(Relaxed) <= 6 * BURST_WINDOW_BYTES
        })
    }

    pub(super) fn mark_idle(&mut self) {
        if let Some(downlink) = &self.downlink
            && !std::mem::replace(&mut self.is_idle, true)
        {
            (downlink.idle_window_bytes).fetch_add(self.byte_count, Relaxed);
        }
    }

    /// Configures a `socket` that is about to connect to a destination.
    pub fn prepare_socket(&self, socket: &dyn SocketIo) -> io::Result<()> {
        // A crash right after the handshake must not look like an empty request.
        socket.set_option(SocketOption::ResetOnClose(true))?;
        // Before Linux 5.15, a buffer whose size has been set cannot be unlocked.
        if self.downlink.is_none()
            || socket
                .set_option(SocketOption::ReceiveBufferLock(false))
                .is_err()
        {
            return Ok(());
        }
        // Slow start counts segments.
        let segment_bytes = if self.byte_count >= BURST_WINDOW_BYTES {
            SEGMENT_PAYLOAD_BYTES
        } else {
            SEGMENT_BYTES
        };
        [
            SocketOption::MaxSegmentSize(segment_bytes + TIMESTAMP_OPTION_BYTES),
            // The SYN offers whole segments, and `tcp_init_buffer_space` then holds one back.
            SocketOption::ReceiveBufferSize(
                self.byte_count
                    + usize::from(self.byte_count > SEGMENT_BYTES) * (SEGMENT_BYTES - 1),
            ),
            SocketOption::ReceiveBufferLock(false),
            SocketOption::WindowClamp(MAX_WINDOW_BYTES),
        ]
        .into_iter()
        .try_for_each(|option| socket.set_option(option))
    }
}

impl Drop for InitialWindow {
    fn drop(&mut self) {
        if let Some(downlink) = &self.downlink {
            downlink
                .reserved_window_bytes
                .fetch_sub(self.byte_count, Relaxed);
            (downlink.idle_window_bytes)
                .fetch_sub(usize::from(self.is_idle) * self.byte_count, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::ingress::downlink::{DelaySample, REPORT_INTERVAL};

    #[test]
    fn windows_shrink_while_earlier_ones_are_unused() {
        let downlink = Arc::new(Downlink::new(1, Instant::now()));
        let windows = [(); 100].map(|()| downlink.reserve_window());
        let mut sizes: Vec<_> = windows.iter().map(InitialWindow::get_bytes).collect();
        sizes.dedup();
        assert_eq!(
            sizes,
            [BURST_WINDOW_BYTES, SMALL_WINDOW_BYTES, MIN_WINDOW_BYTES]
        );
        drop(windows);
        assert_eq!(downlink.reserve_window().byte_count, BURST_WINDOW_BYTES);
    }

    /// Known issue: a server that closes with unread input loses the part of its first flight that
    /// the window does not admit. These are the windows of streams on separate circuits.
    /// If this no longer panics, remove the issue from the README.
    #[test]
    #[should_panic(expected = "admits less than a first flight")]
    fn simultaneous_streams_on_a_slow_line_each_admit_a_first_flight() {
        let downlink = Arc::new(Downlink::new(1, Instant::now()));
        for window in [(); 30].map(|()| downlink.reserve_window()) {
            assert!(
                window.byte_count >= 10 * SEGMENT_PAYLOAD_BYTES,
                "a window of {} bytes admits less than a first flight",
                window.byte_count
            );
        }
    }

    #[test]
    fn a_first_flight_costs_a_slow_line_its_duration_only_under_load() {
        let mut now = Instant::now();
        let downlink = Downlink::new(1, now);
        // 3 Mbit/s with a growing queue, and then no input.
        let [loaded_cost, idle_cost] =
            [(3750.0, 0.002), (0.0, 0.0)].map(|(wire_bytes, delay_step)| {
                for index in 0..200 {
                    now += REPORT_INTERVAL;
                    let sample = DelaySample {
                        is_link: true,
                        delay: delay_step * f64::from(index),
                        rate: 187_500.0,
                        history: None,
                    };
                    downlink.report_input(0, wire_bytes, vec![sample; 2], now);
                }
                assert!(downlink.compute_flight_duration() > Duration::from_millis(35));
                downlink.compute_flight_cost()
            });
        assert!(loaded_cost > Duration::from_millis(35), "{loaded_cost:?}");
        assert!(idle_cost < Duration::from_millis(16), "{idle_cost:?}");
    }

    #[test]
    fn a_single_stream_after_a_near_server_gets_the_ordinary_window() {
        let downlink = Arc::new(Downlink::new(1, Instant::now()));
        for (is_near, expected) in [(true, ORDINARY_WINDOW_BYTES), (false, BURST_WINDOW_BYTES)] {
            downlink.reserve_window().record_server(is_near);
            assert_eq!(downlink.reserve_window().byte_count, expected);
        }
    }

    #[test]
    fn idle_streams_leave_a_new_one_a_first_flight_within_the_same_total() {
        let downlink = Arc::new(Downlink::new(1, Instant::now()));
        let mut windows = Vec::from([(); 30].map(|()| downlink.reserve_window()));
        windows.iter_mut().for_each(InitialWindow::mark_idle);
        assert_eq!(downlink.reserve_window().byte_count, BURST_WINDOW_BYTES);
        while windows.last().unwrap().byte_count > MIN_WINDOW_BYTES {
            windows.push(downlink.reserve_window());
            windows.last_mut().unwrap().mark_idle();
        }
        assert!(windows.iter().map(InitialWindow::get_bytes).sum::<usize>() < 410_000);
    }

    #[test]
    fn the_windows_of_circuits_that_arrive_sequentially_leave_room_for_the_later_ones() {
        let downlink = Arc::new(Downlink::new(1, Instant::now()));
        let windows = [(); 125].map(|()| {
            downlink.circuit_count.fetch_add(1, Relaxed);
            downlink.reserve_window()
        });
        let total_bytes: usize = windows.iter().map(InitialWindow::get_bytes).sum();
        assert!(total_bytes < 300_000, "total_bytes {total_bytes}");
    }

    #[test]
    fn the_windows_of_all_circuits_that_4_mbit_per_second_admit_pass_in_half_a_second() {
        let downlink = Arc::new(Downlink::new(1, Instant::now()));
        downlink.circuit_count.store(125, Relaxed);
        let windows = [(); 125].map(|()| downlink.reserve_window());
        assert!(windows.iter().map(InitialWindow::get_bytes).sum::<usize>() < 250_000);
    }
}
