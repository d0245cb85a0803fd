//! Accounting against `max_queue_memory`. See `journal/stream-memory.md`.
//!
//! Queues, buffers and the credit that may fill them are *elastic*: without spare memory they fall back
//! to their minimum sizes as they drain. The *state* of open circuits, links and streams is not, so the
//! elastic part yields to it. As the total rises, growth stops first, then admission refuses, and only
//! then is anything closed that still makes progress.
//!
//! A stream's *minimum windows* cannot be taken back, and all idle streams can fill them at once. So
//! they are reserved, together with all of the above, within a second and larger limit.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use finchway_protocol::stream::{
    ACKNOWLEDGEMENT_THRESHOLD, MIN_READ_BYTES, StreamSender, WindowMemory,
};

/// The state of an idle circuit, stream and link. A link also has a TLS session.
pub const CIRCUIT_STATE_BYTES: u64 = 4096;
pub const STREAM_STATE_BYTES: u64 = 4096;
pub const LINK_STATE_BYTES: u64 = 10_240;

/// What any stream or circuit may grow into. The rest of the limit is for streams that keep moving, and for
/// minimum windows, of which only a client's are reserved.
const MAX_ELASTIC_PERCENT: usize = 50;

/// From these totals of elastic memory and state, windows and backlogs stop growing, the buffers of sent
/// bytes fall to their minimum, and new streams are refused.
const MAX_GROWTH_PERCENT: usize = 70;
const MAX_RESEND_PERCENT: usize = 75;
const MAX_ADMISSION_PERCENT: usize = 80;

/// While the kernel restricts all sockets, streams are refused from this part of its threshold. Below it,
/// other programs cause the pressure, and refusing would not end that.
const MAX_TCP_PRESSURE_PERCENT: usize = 25;

/// What a stream holds at most for its peer without spare memory: it reads once more below one read.
pub(crate) const MIN_RESEND_BUFFER_BYTES: usize = 2 * MIN_READ_BYTES;

/// Base windows mostly stay unused, so they take only memory that no transfer needs. From these
/// percentages of the elastic memory, open streams lose theirs, and new ones get none.
const MAX_BASE_WINDOW_PERCENT: usize = 35;
const MAX_INITIAL_WINDOW_PERCENT: usize = 50;

/// Standing queues need to cover about two scheduler rounds, and no more than one full write per flow.
/// A transfer that slows down keeps a larger queue for seconds, when new circuits may need the memory.
const STANDING_QUEUE_SECONDS: f64 = 0.4;
const STANDING_QUEUE_BYTES_PER_FLOW: usize = 128 << 10;

/// One bandwidth-delay product of 1 Gbit/s and 200 ms.
const MIN_STANDING_QUEUE_LIMIT: usize = 24 << 20;

/// Minimum windows leave this part of the limit to transfers, which would otherwise move 30 kB/s.
const TRANSFER_DIVISOR: usize = 8;

/// With half of a small limit, up to this, transfers keep their rate. What exceeds the part above comes
/// from the 64 MiB that a process may need beyond its limit, so that it costs no stream.
const MIN_TRANSFER_BYTES: usize = 16 << 20;

/// The part of a stream's minimum windows that is in the process. The rest is in the kernel.
const MAX_PROCESS_PERCENT: usize = 35;

/// One window or buffer grows by at most this part of what is free.
const GROWTH_DIVISOR: usize = 4;

/// A value that the data path drops when the link, circuit or stream that it was given for closes.
pub type Permit = Box<dyn Reservation>;

pub trait Reservation: Send + Sync {
    /// Returns the identity that a stream's client has proved, which an upgrade must keep.
    fn get_client(&self) -> Option<finchway_protocol::identity::Identity> {
        None
    }

    /// Counts a standby as a whole circuit. An error tears it down once it has carried more than a standby may.
    fn activate(&mut self) -> Result<(), finchway_protocol::reason::RefusalReason> {
        Ok(())
    }

    /// Counts a circuit as a standby, until [`Self::activate`] or [`Self::readmit`].
    fn deactivate(&mut self) {}

    /// Counts a deactivated circuit in full, if the node would admit a new circuit.
    fn readmit(&mut self) -> Result<(), finchway_protocol::reason::RefusalReason> {
        Ok(())
    }

    /// Returns whether a circuit may open or resume streams at this node.
    fn allows_streams(&self) -> bool {
        true
    }

    /// Called on a stream's permit with the next `bytes` that its destination has been sent.
    fn inspect_upload(&mut self, _bytes: &[u8]) {}

    /// Called on a stream's permit when the stream resets a connection that its destination still has.
    fn record_reset(&mut self) {}

    /// Called on a stream's permit when the client resets the stream, or confirms its reset.
    fn record_client_reset(&mut self) {}

    /// Called on a stream's permit with the stream's circuit, or with `None` once it has none.
    fn record_attachment(&mut self, _circuit: Option<crate::Address>) {}

    /// Called when a forwarded circuit has lost its link to the next hop, or else to the previous one.
    fn record_link_failure(&self, _is_next_link: bool) {}
}

impl Reservation for () {}

impl<T: Send + Sync> Reservation for std::sync::Arc<T> {}

/// A stream's receive window takes at most this part of the elastic memory, and less as that fills.
const WINDOW_DIVISOR: f64 = 16.0;

/// The TCP window that a stream which keeps moving may have beyond its share: 40 Mbit/s over 100 ms.
const MAX_MOVING_WINDOW_BYTES: usize = 512 * 1024;

/// Holders that have stalled may keep this part of the elastic memory.
const MAX_STALLED_PERCENT: usize = 80;

/// The use of the elastic memory up to which each [`MemoryPressure`] lasts.
const LOW_PRESSURE_PERCENT: usize = 60;
const MODERATE_PRESSURE_PERCENT: usize = 75;

/// How much memory is left for a stream's backlog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum MemoryPressure {
    /// The backlog may grow.
    #[default]
    Low,
    Moderate,
    /// Memory is short, and the stream exceeds its share.
    High,
}

/// The limits, and the totals of all workers.
#[derive(Default)]
pub(crate) struct MemoryBudget {
    limit: AtomicUsize,
    total_limit: AtomicUsize,
    /// The kernel drops segments that exceed this in all TCP sockets.
    max_tcp_bytes: AtomicUsize,
    /// A higher `limit` from before a reload, until the buffers that it has allowed have drained.
    previous_limit: AtomicUsize,
    tcp_limit: AtomicUsize,
    has_tcp_pressure: AtomicBool,
    used: AtomicUsize,
    reserved: AtomicUsize,
    minimum: AtomicUsize,
    socket: AtomicUsize,
    state: AtomicUsize,
    /// What a relay's descriptors of hidden services take. It counts as state.
    store: AtomicUsize,
    stream_count: AtomicUsize,
}

impl MemoryBudget {
    pub fn new(limit: u64) -> Self {
        let budget = Self::default();
        budget.set_limit(limit);
        budget.set_total_limit(u64::MAX, u64::MAX);
        budget.set_tcp_limit(u64::MAX, false);
        budget
    }

    pub fn set_limit(&self, limit: u64) {
        self.limit
            .store(limit.try_into().unwrap_or(usize::MAX), Relaxed);
    }

    pub fn set_store_bytes(&self, byte_count: usize) {
        self.store.store(byte_count, Relaxed);
    }

    pub fn set_tcp_limit(&self, tcp_limit: u64, has_pressure: bool) {
        self.has_tcp_pressure.store(has_pressure, Relaxed);
        self.tcp_limit
            .store(tcp_limit.try_into().unwrap_or(usize::MAX), Relaxed);
    }

    /// As [`Self::set_limit`], but a lower `limit` closes only stalled holders.
    pub fn reload_limit(&self, limit: u64) {
        (self.previous_limit).fetch_max(self.limit.load(Relaxed), Relaxed);
        self.set_limit(limit);
    }

    /// Lets the buffers that an upgrade has inherited drain, as after [`Self::reload_limit`].
    pub fn allow_inherited_buffers(&self) {
        let totals = self.read_totals();
        (self.previous_limit).fetch_max(totals.sum_elastic_bytes() + totals.minimum, Relaxed);
    }

    pub fn set_total_limit(&self, total_limit: u64, max_tcp_bytes: u64) {
        (self.max_tcp_bytes).store(max_tcp_bytes.try_into().unwrap_or(usize::MAX), Relaxed);
        self.total_limit
            .store(total_limit.try_into().unwrap_or(usize::MAX), Relaxed);
    }

    pub fn read_totals(&self) -> MemoryTotals {
        let minimum = self.minimum.load(Relaxed);
        let process_bytes = minimum / 100 * MAX_PROCESS_PERCENT;
        MemoryTotals {
            limit: self.limit.load(Relaxed),
            total_limit: self.total_limit.load(Relaxed),
            previous_limit: self.previous_limit.load(Relaxed),
            minimum: minimum.min(process_bytes.saturating_add(self.max_tcp_bytes.load(Relaxed))),
            tcp_limit: self.tcp_limit.load(Relaxed),
            has_tcp_pressure: self.has_tcp_pressure.load(Relaxed),
            used: self.used.load(Relaxed),
            reserved: self.reserved.load(Relaxed),
            socket: self.socket.load(Relaxed),
            state: self.state.load(Relaxed) + self.store.load(Relaxed),
            stream_count: self.stream_count.load(Relaxed),
        }
    }
}

/// A copy of the [`MemoryBudget`].
#[derive(Clone, Copy, Default)]
pub(crate) struct MemoryTotals {
    pub limit: usize,
    /// Covers `minimum` too.
    total_limit: usize,
    minimum: usize,
    previous_limit: usize,
    /// The kernel's memory for TCP above which it restricts all sockets of the host.
    tcp_limit: usize,
    has_tcp_pressure: bool,
    used: usize,
    reserved: usize,
    pub socket: usize,
    state: usize,
    stream_count: usize,
}

impl MemoryTotals {
    pub fn sum_elastic_bytes(&self) -> usize {
        self.used + self.reserved + self.socket
    }

    pub fn admits_stream(&self) -> bool {
        let tcp_percent = match self.has_tcp_pressure {
            true => MAX_TCP_PRESSURE_PERCENT,
            false => MAX_ADMISSION_PERCENT,
        };
        self.sum_elastic_bytes() < self.compute_elastic_limit(MAX_ADMISSION_PERCENT)
            && self.socket < self.tcp_limit / 100 * tcp_percent
            && self.compute_unreserved_bytes() >= self.compute_transfer_bytes()
    }

    fn compute_unreserved_bytes(&self) -> usize {
        self.total_limit.saturating_sub(self.state + self.minimum)
    }

    fn compute_transfer_bytes(&self) -> usize {
        self.limit.min(self.total_limit) / TRANSFER_DIVISOR
    }

    /// Returns the elastic memory at which the total reaches `percent` of the limit.
    ///
    /// Idle streams can all wake at once. Their minimum resend buffers must then fit, and may take the
    /// memory above [`MAX_ADMISSION_PERCENT`] for that. The percentages also apply to what all minimum
    /// windows leave of `total_limit`.
    fn compute_elastic_limit(&self, percent: usize) -> usize {
        let wake_bytes = (self.stream_count * MIN_RESEND_BUFFER_BYTES)
            .saturating_sub(self.limit / 100 * (100 - MAX_ADMISSION_PERCENT));
        // Inherited streams, or those from before a reload, can exceed the total.
        let unreserved_bytes = (self.compute_unreserved_bytes())
            .max(self.compute_transfer_bytes())
            .max(MIN_TRANSFER_BYTES.min(self.limit.min(self.total_limit) / 2));
        (self.limit / 100 * percent)
            .saturating_sub(self.state.max(wake_bytes))
            .min(unreserved_bytes / 100 * percent)
    }
}

/// What one channel or stream holds, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Charge {
    /// Queues and buffers of this process.
    pub used: usize,
    /// A channel's credit above its initial window.
    pub reserved: usize,
    /// The kernel's buffers of a stream's socket, and the stream's credit, whose data goes there next.
    pub socket: usize,
    /// Counts as state.
    pub guaranteed: usize,
    /// What a stream's minimum windows take once they are full.
    pub minimum: usize,
    /// The part of `used` by which a channel's queue exceeds an initial window. A queue that waits
    /// for credit has none, so that a slow next hop does not stop the growth of other windows.
    pub standing: usize,
}

impl Charge {
    pub fn sum_elastic_bytes(self) -> usize {
        self.used + self.reserved + self.socket
    }
}

/// Selects one kind of memory from a charge.
pub(crate) type ChargeCounter = fn(Charge) -> usize;

/// Elastic memory of one kind.
#[derive(Clone, Copy)]
struct Pool {
    limit: usize,
    free_bytes: usize,
}

impl Pool {
    fn new(limit: usize, charged_bytes: usize) -> Self {
        let free_bytes = limit.saturating_sub(charged_bytes);
        Self { limit, free_bytes }
    }

    /// A reader that stops keeps the whole window, so the free memory after `n` of them must fall only
    /// as `1 / n`.
    fn compute_share(self) -> usize {
        let free_bytes = self.free_bytes as f64;
        (free_bytes * free_bytes / (WINDOW_DIVISOR * self.limit as f64)) as usize
    }

    fn is_below(self, percent: usize) -> bool {
        self.limit - self.free_bytes < self.limit / 100 * percent
    }
}

/// One worker's share. It touches the shared totals once per loop iteration, not once per cell.
#[derive(Default)]
pub(crate) struct MemoryAccount {
    own: Charge,
    /// This worker's part of the shared totals.
    published: MemoryTotals,
    /// The shared totals of the latest synchronization, with this worker's charges since then.
    totals: MemoryTotals,
    elastic_limit: usize,
}

impl MemoryAccount {
    pub fn replace_charge(&mut self, charge: &mut Charge, new_charge: Charge) {
        let (own, totals) = (&mut self.own, &mut self.totals);
        own.used = own.used - charge.used + new_charge.used;
        own.reserved = own.reserved - charge.reserved + new_charge.reserved;
        own.socket = own.socket - charge.socket + new_charge.socket;
        own.guaranteed = own.guaranteed - charge.guaranteed + new_charge.guaranteed;
        own.minimum = own.minimum - charge.minimum + new_charge.minimum;
        own.standing = own.standing - charge.standing + new_charge.standing;
        totals.used = totals.used - charge.used + new_charge.used;
        totals.reserved = totals.reserved - charge.reserved + new_charge.reserved;
        totals.socket = totals.socket - charge.socket + new_charge.socket;
        *charge = new_charge;
    }

    #[cfg(any(test, feature = "testing"))]
    pub fn get_own_charge(&self) -> Charge {
        self.own
    }

    /// `state_bytes` covers this worker's circuits, its links and its `stream_count` streams.
    pub fn synchronize_with(
        &mut self,
        budget: &MemoryBudget,
        state_bytes: usize,
        stream_count: usize,
    ) {
        let (own, published) = (self.own, &mut self.published);
        for (total, value, published_value) in [
            (&budget.used, own.used, &mut published.used),
            (&budget.reserved, own.reserved, &mut published.reserved),
            (&budget.socket, own.socket, &mut published.socket),
            (&budget.minimum, own.minimum, &mut published.minimum),
            (
                &budget.state,
                state_bytes + own.guaranteed,
                &mut published.state,
            ),
            (
                &budget.stream_count,
                stream_count,
                &mut published.stream_count,
            ),
        ] {
            if value != *published_value {
                total.fetch_add(value.wrapping_sub(*published_value), Relaxed);
                *published_value = value;
            }
        }
        self.totals = budget.read_totals();
        let totals = &self.totals;
        if totals.previous_limit > totals.limit && totals.sum_elastic_bytes() < totals.limit / 2 {
            budget.previous_limit.store(0, Relaxed);
        }
        self.elastic_limit = (self.totals.compute_elastic_limit(MAX_GROWTH_PERCENT))
            .min(self.totals.limit / 100 * MAX_ELASTIC_PERCENT);
    }

    /// Returns whether a stream fits beside this worker's `stream_count`, including those that have
    /// opened since the latest synchronization.
    pub fn admits_stream(&self, stream_count: usize) -> bool {
        let (mut totals, published) = (self.totals, &self.published);
        let new_count = stream_count.saturating_sub(published.stream_count);
        totals.stream_count += new_count;
        totals.state += new_count * STREAM_STATE_BYTES as usize;
        totals.minimum += self.own.minimum.saturating_sub(published.minimum);
        totals.admits_stream()
    }

    /// Lets nothing grow until the next [`Self::synchronize_with`].
    pub fn suspend_growth(&mut self) {
        (self.totals.total_limit, self.elastic_limit) = (0, 0);
    }

    /// Returns how much one queue may grow now: a part of what is free.
    fn get_spare_bytes(&self) -> usize {
        self.get_elastic_pool().free_bytes / GROWTH_DIVISOR
    }

    /// Returns how much the socket of a stream that holds `charge` may enlarge its receive window. It does
    /// so only while the circuit takes all input.
    pub fn get_spare_window_bytes(&self, charge: Charge) -> usize {
        let window_bytes = self.compute_growth_share().min(MAX_MOVING_WINDOW_BYTES);
        (self.compute_unused_share(charge)).max(window_bytes.saturating_sub(charge.socket))
    }

    /// Returns how many bytes `sender` may take from its socket now.
    pub fn poll_read_size(&self, sender: &mut StreamSender) -> usize {
        let buffered_bytes = sender.get_buffered_bytes();
        let compute_spare_bytes = |pool: Pool| pool.compute_share().saturating_sub(buffered_bytes);
        let mut spare_bytes = compute_spare_bytes(self.get_elastic_pool());
        // Only reading ahead enlarges such a buffer for long, and a share would end that when it is needed.
        if sender.is_acknowledged_on_receipt() && self.are_windows_below(MODERATE_PRESSURE_PERCENT)
        {
            spare_bytes = self.get_spare_bytes();
        }
        let pool = Pool::new(
            self.totals.compute_elastic_limit(MAX_RESEND_PERCENT),
            self.totals.sum_elastic_bytes(),
        );
        if pool.free_bytes > 0 {
            // These need no new memory for long, so they are allowed although backlogs fill the rest.
            let [growth_pool, _] = self.get_growth_pools();
            let transient_bytes = (compute_spare_bytes(pool)
                .max(growth_pool.free_bytes / GROWTH_DIVISOR))
            .min(sender.get_transient_bytes());
            spare_bytes = (spare_bytes.max(transient_bytes)).max(sender.get_replaceable_bytes());
            // The peer acknowledges less only lazily, unless it is asked to at the cost of more cells.
            if buffered_bytes < ACKNOWLEDGEMENT_THRESHOLD as usize {
                spare_bytes = spare_bytes.max(MIN_READ_BYTES);
            }
        }
        sender.poll_read_size(spare_bytes)
    }

    /// Returns the memory for the receive window of a stream that holds `charge`. Up to `proven_bytes`, a
    /// reader that keeps up has its base window from the memory that backlogs cannot take.
    pub fn get_window_memory(&self, charge: Charge, proven_bytes: usize) -> WindowMemory {
        let proven_bytes = proven_bytes.min(self.compute_growth_share());
        WindowMemory {
            max_base_bytes: self.get_base_window_limit().max(proven_bytes),
            spare_bytes: self.compute_unused_share(charge),
        }
    }

    /// Returns the largest base window that an open stream may have.
    pub fn get_base_window_limit(&self) -> usize {
        self.compute_window_limit(MAX_BASE_WINDOW_PERCENT)
    }

    /// Returns the largest base window that a new stream may have.
    pub fn get_initial_window_limit(&self) -> usize {
        self.compute_window_limit(MAX_INITIAL_WINDOW_PERCENT)
    }

    /// Returns whether streams must reclaim the credit that their peers leave unused.
    pub fn needs_idle_credit(&self) -> bool {
        !self.are_windows_below(MAX_BASE_WINDOW_PERCENT)
    }

    /// Returns the pressure on a stream that holds `charge`. Backlogs stop growing, and then shrink,
    /// before stalled holders would be closed.
    pub fn compute_pressure(&self, charge: Charge) -> MemoryPressure {
        if self.are_windows_below(LOW_PRESSURE_PERCENT) {
            MemoryPressure::Low
        } else if self.are_windows_below(MODERATE_PRESSURE_PERCENT)
            || self.compute_unused_share(charge) > 0
        {
            MemoryPressure::Moderate
        } else {
            MemoryPressure::High
        }
    }

    /// Returns this worker's part of what stalled holders may keep of the memory that `count_bytes` gives,
    /// for each kind of memory of which all holders together have more.
    pub fn list_stalled_allowances(&self) -> impl Iterator<Item = (usize, ChargeCounter)> + use<> {
        let [_, tcp_pool] = self.get_growth_pools();
        let kinds: [(Pool, usize, ChargeCounter); 2] = [
            (
                self.get_elastic_pool(),
                self.totals.sum_elastic_bytes(),
                Charge::sum_elastic_bytes,
            ),
            (tcp_pool, self.totals.socket, |charge| charge.socket),
        ];
        let own = self.own;
        kinds
            .into_iter()
            .filter_map(move |(pool, total_bytes, count_bytes)| {
                let limit = pool.limit / 100 * MAX_STALLED_PERCENT;
                (total_bytes > limit).then(|| {
                    (
                        compute_part(limit, count_bytes(own), total_bytes),
                        count_bytes,
                    )
                })
            })
    }

    /// Returns how much a channel's window may grow, at a worker that sends `rate` bytes per second.
    pub fn get_spare_queue_bytes(&self, rate: u64, ready_flow_count: usize) -> usize {
        let limit = ((rate as f64 * STANDING_QUEUE_SECONDS) as usize)
            .min(ready_flow_count * STANDING_QUEUE_BYTES_PER_FLOW)
            .max(MIN_STANDING_QUEUE_LIMIT);
        (limit.saturating_sub(self.own.standing) / GROWTH_DIVISOR).min(self.get_spare_bytes())
    }

    /// Returns what this worker must free of [`Charge::used`]: nothing below the limit, and above it the
    /// worker's proportional part of the way back to 90%. The kernel enforces limits of its own on its
    /// buffers, and loses no data by that.
    pub fn get_excess_bytes(&self) -> usize {
        let totals = &self.totals;
        let (used, limit) = (totals.used, totals.limit.max(totals.previous_limit));
        if used <= limit {
            return 0;
        }
        compute_part(used - limit / 10 * 9, self.own.used, used)
    }

    fn compute_growth_share(&self) -> usize {
        let [elastic_share, tcp_share] = self.get_growth_pools().map(Pool::compute_share);
        elastic_share.min(tcp_share)
    }

    fn compute_unused_share(&self, charge: Charge) -> usize {
        let [elastic_share, tcp_share] = self.get_window_pools().map(Pool::compute_share);
        (elastic_share.saturating_sub(charge.sum_elastic_bytes()))
            .min(tcp_share.saturating_sub(charge.socket))
    }

    fn compute_window_limit(&self, percent: usize) -> usize {
        let [elastic_pool, tcp_pool] = self.get_window_pools();
        let free_bytes = elastic_pool.free_bytes.min(tcp_pool.free_bytes);
        usize::from(self.are_windows_below(percent)) * free_bytes / GROWTH_DIVISOR
    }

    fn are_windows_below(&self, percent: usize) -> bool {
        (self.get_window_pools().iter()).all(|pool| pool.is_below(percent))
    }

    /// Returns the pools that a stream's windows draw on: all elastic memory, and the kernel's for TCP.
    fn get_window_pools(&self) -> [Pool; 2] {
        let tcp_limit = self.totals.tcp_limit / 100 * MAX_ELASTIC_PERCENT;
        [
            self.get_elastic_pool(),
            Pool::new(tcp_limit, self.totals.socket),
        ]
    }

    /// As [`Self::get_window_pools`], with the memory that only streams which keep moving may take.
    fn get_growth_pools(&self) -> [Pool; 2] {
        let totals = &self.totals;
        [
            Pool::new(
                totals.compute_elastic_limit(MAX_GROWTH_PERCENT),
                totals.sum_elastic_bytes(),
            ),
            Pool::new(totals.tcp_limit / 100 * MAX_GROWTH_PERCENT, totals.socket),
        ]
    }

    fn get_elastic_pool(&self) -> Pool {
        Pool::new(self.elastic_limit, self.totals.sum_elastic_bytes())
    }
}

/// Returns the fraction `own_bytes / total_bytes` of `byte_count`.
fn compute_part(byte_count: usize, own_bytes: usize, total_bytes: usize) -> usize {
    (byte_count as u128 * own_bytes as u128 / total_bytes.max(1) as u128) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Grows one buffer for as long as there is spare memory, and returns its size in MB.
    fn grow_buffer(other_state_bytes: usize) -> usize {
        let budget = MemoryBudget::new(100_000_000);
        MemoryAccount::default().synchronize_with(&budget, other_state_bytes, 0);
        let (mut account, mut charge) = <(MemoryAccount, Charge)>::default();
        account.synchronize_with(&budget, 5_000_000, 0);
        while let spare_bytes @ 1.. = account.get_spare_bytes() {
            let used = charge.used + spare_bytes;
            account.replace_charge(
                &mut charge,
                Charge {
                    used,
                    ..Charge::default()
                },
            );
        }
        charge.used.div_ceil(1_000_000)
    }

    #[test]
    fn buffers_yield_to_the_state_of_all_workers() {
        assert_eq!(grow_buffer(0), 50);
        assert_eq!(grow_buffer(30_000_000), 35);
        assert_eq!(grow_buffer(70_000_000), 0);
    }

    #[test]
    fn a_stream_with_credit_reads_although_backlogs_fill_the_elastic_memory() {
        let mut account = MemoryAccount::default();
        account.synchronize_with(&MemoryBudget::new(512 << 20), 0, 0);
        let charge = Charge {
            used: 256 << 20,
            ..Charge::default()
        };
        account.replace_charge(&mut Charge::default(), charge);
        let mut sender = StreamSender::new(256 << 10, std::time::Instant::now());
        sender.expect_acknowledgement_on_receipt();
        sender.push_data(&[0; 100_000]);
        for (credit_limit, expected_bytes) in [(100_000, 0), (300_000, 200_000)] {
            sender
                .handle_acknowledgement(0, Some(credit_limit))
                .unwrap();
            assert_eq!(account.poll_read_size(&mut sender), expected_bytes);
        }
    }

    #[test]
    fn minimum_windows_end_admission_while_transfers_can_still_grow() {
        for minimum in [61 << 20, 200 << 20] {
            let (budget, mut account) = (MemoryBudget::new(32 << 20), MemoryAccount::default());
            budget.set_total_limit(64 << 20, u64::MAX);
            let charge = Charge {
                minimum,
                ..Charge::default()
            };
            account.replace_charge(&mut Charge::default(), charge);
            account.synchronize_with(&budget, 0, 0);
            assert!(account.get_spare_bytes() > 2 << 20);
            assert!(!budget.read_totals().admits_stream());
        }
    }

    /// The total is the default of a host with 4 GiB, and each stream reserves 131 KiB.
    #[test]
    fn minimum_windows_reserve_no_more_of_the_kernel_than_it_can_hold() {
        for (max_tcp_bytes, expected_admission) in [(512 << 20, true), (4 << 30, false)] {
            let (budget, mut account) = (MemoryBudget::new(512 << 20), MemoryAccount::default());
            budget.set_total_limit(2592 << 20, max_tcp_bytes);
            let charge = Charge {
                minimum: 30_000 * (131 << 10),
                ..Charge::default()
            };
            account.replace_charge(&mut Charge::default(), charge);
            account.synchronize_with(&budget, 240 << 20, 30_000);
            assert_eq!(budget.read_totals().admits_stream(), expected_admission);
        }
    }

    #[test]
    fn standing_queues_stop_windows_before_memory_is_short() {
        let mut account = MemoryAccount::default();
        account.synchronize_with(&MemoryBudget::new(512 << 20), 0, 0);
        let charge = Charge {
            used: 70_000_000,
            standing: 60_000_000,
            ..Charge::default()
        };
        account.replace_charge(&mut Charge::default(), charge);
        assert_eq!(account.get_spare_queue_bytes(160_000_000, 1000), 1_000_000);
        assert_eq!(account.get_spare_queue_bytes(150_000_000, 1000), 0);
        assert_eq!(account.get_spare_queue_bytes(160_000_000, 100), 0);
    }
}
