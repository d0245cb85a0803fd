//! The scheduler's state for one flow.

use finchway_protocol::{cell::CellSize, frame::Demand};

use super::{
    ClientShare, Micros, activity::Activity, decayed_count::DecayedCount, floor::TRANSFER_TIMEOUT,
    sockets::Rank, weight::FlowUsage,
};

/// Three small cells build a circuit and open its first stream.
const SETUP_BYTES: usize = 3 * CellSize::Small.to_bytes();

/// More low-rate cells than this before a transfer surely hold some of its data.
const MAX_BYTES_BEFORE_TRANSFER: usize = 8 * CellSize::Small.to_bytes();

/// A circuit is idle again this long after a single write that has ended a pause. Most such writes are
/// delayed acknowledgements, which would otherwise exempt a fifth of the circuits from the limit on wake-ups.
const SINGLE_WRITE_TIMEOUT: Micros = 500_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlowClass {
    /// One direction of a circuit. A new one has no recent traffic and would rank first, so a flood
    /// of them would delay the open ones. Its first cells rank with the floor instead.
    Circuit,
    /// A link's handshakes, credit and teardowns, whose low-rate bound grows with the uplink.
    Control,
    /// The requests and uploads for one server.
    Destination,
    /// Only loads the uplink. It needs no progress, so the floor ignores it.
    Padding,
}

#[derive(Debug)]
pub(super) struct Flow<T> {
    pub owner: T,
    pub socket: usize,
    pub class: FlowClass,
    pub client: Option<ClientShare>,
    pub activity: Activity,
    pub usage: FlowUsage,
    pub decayed_count: DecayedCount,
    /// The decayed low-rate service of a client's or an excess flow, as of `served_at`.
    pub recent_bytes: f32,
    /// The low-rate load has `recent_bytes` among its demoted traffic.
    pub counts_as_demoted: bool,
    /// Until this time the flow is bulk whatever it sends, because its client exceeds its share.
    pub demoted_until: Micros,
    /// Until this time the flow is demoted if the low-rate class is nearly full.
    pub excess_until: Micros,
    /// The socket's virtual time at which the flow's last bulk service ended.
    pub virtual_finish: u64,
    pub first_served_at: Option<Micros>,
    pub served_at: Option<Micros>,
    /// The service at `served_at` was the first for [`TRANSFER_TIMEOUT`].
    pub has_ended_pause: bool,
    pub bulk_served_at: Option<Micros>,
    pub last_service_bytes: usize,
    /// The bytes that still rank with the floor.
    pub setup_bytes: usize,
    /// The queued bytes that the previous hop declared low-rate before any backlog.
    pub declared_low_bytes: usize,
    pub has_refusal: bool,
    /// The bulk bytes that cost no virtual time.
    pub surplus_bytes: usize,
    /// Present while the flow is ready.
    pub entry: Option<QueueEntry>,
    /// When the flow becomes ready, or is promoted if it is ready.
    pub timeout_at: Option<Micros>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct QueueEntry {
    pub rank: Rank,
    pub waiting_since: Micros,
    /// Zero unless the flow was queued as bulk.
    pub weight: u32,
}

impl<T> Flow<T> {
    pub fn new(socket: usize, class: FlowClass, owner: T) -> Self {
        Self {
            owner,
            socket,
            class,
            client: None,
            activity: Activity::default(),
            usage: FlowUsage::default(),
            decayed_count: DecayedCount::default(),
            recent_bytes: 0.0,
            counts_as_demoted: false,
            demoted_until: 0,
            excess_until: 0,
            virtual_finish: 0,
            first_served_at: None,
            served_at: None,
            has_ended_pause: false,
            bulk_served_at: None,
            last_service_bytes: 0,
            setup_bytes: usize::from(class == FlowClass::Circuit) * SETUP_BYTES,
            declared_low_bytes: 0,
            has_refusal: false,
            surplus_bytes: 0,
            entry: None,
            timeout_at: None,
        }
    }

    pub fn is_bulk(&self, now: Micros) -> bool {
        self.activity.is_bulk(now) || now < self.demoted_until
    }

    pub fn is_idle_circuit(&self, now: Micros) -> bool {
        let timeout = match self.has_ended_pause {
            true => SINGLE_WRITE_TIMEOUT,
            false => TRANSFER_TIMEOUT,
        };
        self.class == FlowClass::Circuit
            && !self.activity.is_queued()
            && (self.served_at).is_some_and(|time| time + timeout <= now)
    }

    pub fn record_service_time(&mut self, now: Micros) {
        let previous_time = self.served_at.replace(now);
        self.has_ended_pause = previous_time.is_some_and(|time| time + TRANSFER_TIMEOUT <= now);
    }

    /// Returns the size of the few low-rate cells, such as receipts, that precede a transfer's first
    /// cell in the queue. They are no progress of that transfer, here or at a later hop.
    pub fn get_bytes_before_transfer(&self) -> Option<usize> {
        ((1..=MAX_BYTES_BEFORE_TRANSFER).contains(&self.declared_low_bytes)
            && self.activity.has_backlog())
        .then_some(self.declared_low_bytes)
    }

    pub fn get_demand(&self, now: Micros) -> Demand {
        if self.activity.is_backlogged(now) && self.get_bytes_before_transfer().is_none() {
            self.usage.get_demand()
        } else {
            Demand::Low
        }
    }
}
