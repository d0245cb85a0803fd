//! What peers and servers may send, and when. Credit bounds memory; the rates here bound bursts.
//!
//! | Module | Job |
//! |---|---|
//! | `meter` | The rates, bulk flows and one-way delay of each source |
//! | `estimator`, `downlink` | The downlink's rate, from the input of all workers |
//! | `division` | Each source's share of that rate |
//! | `link_rates` | Announces the shares to peers |
//! | `server_windows`, `turn_pacer`, `request_pacer` | Open servers' windows at the rate that links leave |
//! | `stream_input`, `paced_stream`, `receive_buffer`, `initial_window` | The window of one server |
//!
//! `journal/ingress.md` has the measurements behind the constants.

mod division;
mod downlink;
mod estimator;
mod initial_window;
mod link_rates;
mod meter;
mod paced_stream;
pub(crate) mod receive_buffer;
mod request_pacer;
mod server_windows;
mod stream_input;
#[cfg(test)]
mod tests;
mod turn_limits;
mod turn_pacer;

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::frame::Demand;
use finchway_scheduler::{DecayingMaximum, MovingAverage, RateMeter, SchedulerKind};

pub use self::{downlink::Downlink, initial_window::InitialWindow};
use self::{
    downlink::{Budget, REPORT_INTERVAL, SourceId},
    link_rates::{Announcement, LinkRates},
    server_windows::ServerWindows,
};
pub(crate) use self::{
    meter::Transfer,
    stream_input::{KERNEL_BUFFER_BYTES, StreamInput, Turn},
    turn_limits::TurnLimits,
};
use crate::{PACKET_HEADER_BYTES, SocketIo, Uplink, table::StreamKey};

/// The payload of a full segment with timestamps.
const SEGMENT_PAYLOAD_BYTES: usize = 1448;

/// The time between two divisions of the downlink, unless a link starts to send bulk or the
/// estimate changes by [`URGENT_CHANGE`].
const DIVISION_INTERVAL: Duration = Duration::from_millis(50);

/// A change of this fraction of the downlink's rate uses up the estimate's margin.
const URGENT_CHANGE: f64 = 0.03;

/// From this fraction of its limit, the downlink counts as full.
const SATURATED_FRACTION: f64 = 0.85;

/// Timers are this late because of the tick. Up to this much more excuses delay.
const NORMAL_LATENESS: Duration = Duration::from_micros(2500);
const MAX_STALL: Duration = Duration::from_millis(15);

/// One worker's part of the downlink.
///
/// Record all input and all writes. In each iteration of the event loop, call
/// [`update_rates`](Self::update_rates), and then take the announcements, requests and turns that are due.
pub(crate) struct Ingress {
    worker: usize,
    downlink: Arc<Downlink>,
    /// The baseline schedulers limit no input.
    is_enabled: bool,
    budget: Budget,
    links: LinkRates,
    servers: ServerWindows,
    /// Wire bytes that the downlink does not know of yet.
    unreported_bytes: f64,
    input: RateMeter,
    low_rate: MovingAverage,
    /// The longest recent time in seconds for which this worker has not run.
    stall: DecayingMaximum,
    reported_at: Instant,
    division_due_at: Instant,
    divided_rate: f64,
    /// The part of the budget that belongs to this worker.
    budget_fraction: f64,
}

impl Ingress {
    pub fn new(worker: usize, downlink: Arc<Downlink>, kind: SchedulerKind, now: Instant) -> Self {
        Self {
            worker,
            is_enabled: kind == SchedulerKind::Paced,
            budget: downlink.get_budget(),
            downlink,
            links: LinkRates::default(),
            servers: ServerWindows::new(now),
            unreported_bytes: 0.0,
            input: RateMeter::new(meter::RATE_TIME_CONSTANT, now),
            low_rate: MovingAverage::new(0.0, Duration::from_millis(800), now),
            stall: DecayingMaximum::new(Duration::from_secs(2), now),
            reported_at: now,
            division_due_at: now,
            divided_rate: 0.0,
            budget_fraction: 1.0,
        }
    }

    /// Starts to measure a link that crosses the downlink. Calls for any other link do nothing.
    pub fn add_link(&mut self, socket: usize, now: Instant) {
        self.links.add_link(socket, now);
    }

    pub fn remove_link(&mut self, socket: usize) {
        self.links.remove_link(socket);
    }

    pub fn maintain_link(&mut self, socket: usize, now: Instant) {
        self.links.assign_idle_rate(socket, &self.budget, now);
    }

    pub fn record_link_input(&mut self, socket: usize, byte_count: usize, now: Instant) {
        let wire_bytes = to_wire_bytes(byte_count);
        if self.links.record_input(socket, wire_bytes, now) {
            self.record_unpaced_input(wire_bytes, now);
        }
    }

    /// Attributes `byte_count` bytes of the link's input to the cells of `transfer`.
    pub fn record_cells(
        &mut self,
        socket: usize,
        transfer: &mut Transfer,
        byte_count: usize,
        demand: Demand,
        now: Instant,
    ) {
        let wire_bytes = to_wire_bytes(byte_count);
        if demand != Demand::Low
            && (self.links).record_bulk(socket, Some(transfer), wire_bytes, demand, now)
        {
            self.division_due_at = now;
        }
    }

    /// The padding with which a peer tests its uplink counts as one long transfer.
    pub fn record_padding(&mut self, socket: usize, byte_count: usize, now: Instant) {
        let wire_bytes = to_wire_bytes(byte_count);
        if (self.links).record_bulk(socket, None, wire_bytes, Demand::MAX, now) {
            self.division_due_at = now;
        }
    }

    /// Returns the queueing delay of a heartbeat that was written `interval` after the previous one.
    pub fn record_heartbeat(
        &mut self,
        socket: usize,
        interval: Duration,
        now: Instant,
    ) -> Duration {
        Duration::from_secs_f64(self.links.record_heartbeat(socket, interval, now))
    }

    /// Counts the ACKs that a write of `byte_count` bytes brings back.
    pub fn record_write(&mut self, byte_count: usize, now: Instant) {
        let packet_count = byte_count.div_ceil(SEGMENT_PAYLOAD_BYTES);
        self.record_unpaced_input((packet_count * PACKET_HEADER_BYTES / 2) as f64, now);
    }

    /// Starts to pace the window of a server behind the downlink.
    pub fn add_stream(&mut self, key: StreamKey, input: &mut StreamInput, socket: &dyn SocketIo) {
        if self.is_enabled && input.buffer.take_control(socket).is_ok() {
            let window = self.downlink.reserve_bytes(input.buffer.get_size());
            self.servers.add_stream(key, input, window);
        }
    }

    /// Returns the demand of the stream, which has just received `byte_count` bytes.
    pub fn record_stream_input(
        &mut self,
        input: &mut StreamInput,
        byte_count: usize,
        now: Instant,
    ) -> Demand {
        if !input.is_paced() {
            return Demand::Low;
        }
        self.unreported_bytes += to_wire_bytes(byte_count);
        self.input.record_amount(to_wire_bytes(byte_count), now);
        self.servers.record_arrival(input, byte_count, now)
    }

    pub fn remove_stream(&mut self, input: &mut StreamInput) {
        self.servers.remove_stream(input);
    }

    /// Queues a paced stream if it needs a turn. Returns whether it should peek meanwhile.
    pub fn schedule_stream(
        &mut self,
        input: &StreamInput,
        unsent_bytes: usize,
        now: Instant,
    ) -> bool {
        self.servers.schedule_stream(input, unsent_bytes, now)
    }

    /// Returns the next stream if its turn is due. [`Self::finish_turn`] must follow.
    pub fn select_turn(&mut self, now: Instant) -> Option<(StreamKey, usize)> {
        self.servers.select_turn(now)
    }

    pub fn compute_limits(&self, input: &StreamInput, quantum: usize, now: Instant) -> TurnLimits {
        self.servers.compute_limits(input, quantum, now)
    }

    pub fn finish_turn(&mut self, input: &mut StreamInput, turn: Turn, now: Instant) {
        self.servers.finish_turn(input, turn, now);
    }

    /// Call when the stream has data for its server. See [`StreamInput::is_request_held`].
    pub fn handle_request(&mut self, key: StreamKey, input: &mut StreamInput, now: Instant) {
        self.servers.handle_request(key, input, now);
    }

    /// Returns a stream, possibly closed, whose request is due for [`Self::release_request`].
    pub fn pop_request(&mut self, now: Instant) -> Option<StreamKey> {
        self.servers.pop_request(now)
    }

    pub fn release_request(&mut self, input: &mut StreamInput, now: Instant) {
        self.servers.release_request(input, now);
    }

    pub fn pop_announcement(&mut self) -> Option<Announcement> {
        self.links.pop_announcement()
    }

    pub fn get_next_timeout(&self, now: Instant) -> Option<Instant> {
        self.servers.get_next_timeout(now)
    }

    /// Returns the arrival rate in bytes per second, if a measured limit holds it there.
    pub fn get_saturated_rate(&self) -> Option<f64> {
        let budget = &self.budget;
        let dominant_limit = budget
            .dominant_limit
            .map(|(_, limit)| limit.min(budget.rate));
        let limit = dominant_limit.or(budget.is_measured.then_some(budget.rate))?;
        Some(budget.arrival_rate).filter(|&rate| rate > SATURATED_FRACTION * limit)
    }

    /// Takes the `lateness` of a timer. Input waits as long for a busy host, which is no queue.
    pub fn record_lateness(&mut self, lateness: Duration, now: Instant) {
        let stall = (2 * lateness.saturating_sub(NORMAL_LATENESS)).min(MAX_STALL);
        self.stall.record_sample(stall.as_secs_f64(), now);
    }

    /// Exchanges measurements for the current budget, if that is due.
    pub fn update_rates(&mut self, uplink: &Uplink, now: Instant) {
        if now - self.reported_at >= REPORT_INTERVAL && self.is_enabled {
            self.downlink
                .set_uplink_rate(uplink.get_rate() as f64, uplink.has_filled_link());
            self.update_budget(now);
        }
    }

    fn update_budget(&mut self, now: Instant) {
        self.reported_at = now;
        let source = SourceId {
            worker: self.worker,
            socket: None,
        };
        let mut samples = self.links.collect_samples(self.worker, now);
        samples.extend(self.servers.compute_sample(source, now));
        let stall = self.stall.get_maximum(now);
        for sample in &mut samples {
            sample.delay = (sample.delay - stall).max(0.0);
        }
        let wire_bytes = mem::take(&mut self.unreported_bytes);
        self.budget = (self.downlink).report_input(self.worker, wire_bytes, samples, now);
        let change = self.budget.rate / self.divided_rate - 1.0;
        if now >= self.division_due_at || change.abs() > URGENT_CHANGE {
            (self.division_due_at, self.divided_rate) = (now + DIVISION_INTERVAL, self.budget.rate);
            self.divide_budget(now);
        }
        let rate = self.budget_fraction * self.budget.rate;
        let link_rate = self.input.get_rate(now) - self.servers.get_meter().get_rate(now);
        let rate = rate.min(self.budget.get_source_limit(source) + link_rate);
        self.servers.set_rate(rate, &self.budget, now);
    }

    fn divide_budget(&mut self, now: Instant) {
        let mut claims = self.links.collect_claims(now);
        claims.extend(self.servers.get_meter().compute_claim(now));
        let bulk_rate: f64 = claims.iter().map(|claim| claim.bulk_rate).sum();
        self.low_rate
            .record_sample(self.input.get_rate(now) - bulk_rate, now);
        let low_rate = self.low_rate.get_average().max(0.0);
        let (shares, other_rate) = self.downlink.claim_shares(self.worker, claims, low_rate);
        self.links
            .assign_shares(&shares, self.worker, &self.budget, now);
        self.budget_fraction = (1.0 - other_rate / self.budget.rate).max(0.1);
    }

    fn record_unpaced_input(&mut self, wire_bytes: f64, now: Instant) {
        self.unreported_bytes += wire_bytes;
        self.input.record_amount(wire_bytes, now);
        self.servers.charge_input(wire_bytes, now);
    }
}

/// Adds the headers of full-sized packets to `byte_count`.
pub fn to_wire_bytes(byte_count: usize) -> f64 {
    (byte_count + byte_count.div_ceil(SEGMENT_PAYLOAD_BYTES) * PACKET_HEADER_BYTES) as f64
}
