//! The state machine of one worker.
//!
//! Three layers each keep their own state, and call only the layers below them:
//!
//! | Layer | Owns | Job |
//! |---|---|---|
//! | [`Sessions`] | Streams | Everything about a circuit that ends here: streams, messages, probes |
//! | [`Forwarder`] | Channels | Circuit setup, cells, credit and teardown |
//! | [`Links`] | Links | TLS records, control frames, heartbeats and padding |
//!
//! All three use the [`Context`]: the time, the scheduler, the memory account and the effects.
//! The engine passes input up (`commands`, `reads`), collects output (`writes`), and runs what
//! spans the layers (`maintenance`, `eviction`).

mod commands;
mod context;
mod eviction;
mod forwarder;
mod handover;
mod indirect_links;
#[cfg(any(test, feature = "testing"))]
mod invariants;
mod links;
mod maintenance;
mod prefetch;
mod reads;
mod sessions;
mod writes;

use std::{
    io, mem,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::{
    frame::{CreateRequest, MAX_FRAME_SIZE},
    liveness::HEARTBEAT_TIMEOUT,
    reason::{ResetReason, TeardownReason},
};
use finchway_scheduler::{SchedulerKind, priority::Shard};
use rand::{SeedableRng, rngs::StdRng};

use self::{
    context::Context, forwarder::Forwarder, links::Links, maintenance::MaintenanceTimer,
    sessions::Sessions,
};
use crate::{
    circuit::channel::Origin,
    command::CommandBatch,
    effect::Effect,
    settings::EngineSettings,
    shared::Shared,
    socket::{Pacing, Readiness, Socket, table::SocketOwner},
    table::{ChannelKey, LinkKey},
    tick::TickTimer,
    tls::{PlaintextBuffer, RecordLayer},
};

/// A write is rounded up to a whole frame, which two requests of one byte may follow.
const WRITE_BUFFER_SIZE: usize = IO_BUFFER_SIZE + MAX_FRAME_SIZE + 2;

/// The most that one socket is read, or written, before the others get their turn.
const IO_BUFFER_SIZE: usize = 128 * 1024;

/// Owns some of a node's links, with their channels and streams.
///
/// In each iteration of its loop, the driver calls:
///
/// 1. [`handle_command`](Self::handle_command) and [`handle_event`](Self::handle_event), for all that are pending.
/// 2. [`read_links`](Self::read_links).
/// 3. [`handle_timeout`](Self::handle_timeout), whether or not a timeout is due.
/// 4. [`write_next_socket`](Self::write_next_socket), until it returns false.
/// 5. [`finish_iteration`](Self::finish_iteration), and sleeps until then.
/// 6. [`poll_timeout`](Self::poll_timeout), and waits for an event until then at most.
///
/// After steps 2, 3 and 4 it drains [`poll_event`](Self::poll_event). `now` never decreases.
pub struct Engine {
    context: Context,
    links: Links,
    forwarder: Forwarder,
    sessions: Sessions,
    is_relay: bool,
    /// `Create` frames in the current iteration.
    circuit_request_count: usize,
    frame_buffer: PlaintextBuffer,
    write_buffer: Box<[u8]>,
    timer: MaintenanceTimer,
    /// Clients, endpoints and the baseline schedulers wake for every event.
    ticks: Option<TickTimer>,
}

impl Engine {
    /// Returns what the engines of one node share, and the engines in order of their worker index.
    pub fn create_all(settings: &EngineSettings, now: Instant) -> (Arc<Shared>, Vec<Self>) {
        let shared = Arc::new(Shared::new(settings, now));
        let mut rng = StdRng::from_seed(settings.seed);
        let shards = Shard::create_all(settings.worker_count);
        let engines = shards.into_iter().enumerate().map(|(index, shard)| Self {
            context: Context::new(
                index,
                shared.clone(),
                shard,
                StdRng::from_rng(&mut rng),
                settings,
                now,
            ),
            links: Links::new(settings.extensions, now),
            forwarder: Forwarder::new(now),
            sessions: Sessions::new(),
            is_relay: settings.is_relay,
            circuit_request_count: 0,
            frame_buffer: PlaintextBuffer::default(),
            write_buffer: vec![0; WRITE_BUFFER_SIZE].into(),
            timer: MaintenanceTimer::new(now),
            ticks: (settings.is_relay && settings.scheduler == SchedulerKind::Paced)
                .then(|| TickTimer::new(now)),
        });
        let mut engines: Vec<_> = engines.collect();
        engines.iter_mut().for_each(Self::synchronize_memory);
        (shared, engines)
    }

    /// Takes an event of the socket that [`Effect::RegisterSocket`] gave `index`.
    pub fn handle_event(&mut self, index: usize, readiness: Readiness, now: Instant) {
        self.context.now = now;
        if let (Some(ticks), Some(pacing)) =
            (&mut self.ticks, self.context.sockets.get_pacing(index))
        {
            ticks.record_event(match pacing {
                Pacing::Paced => self.context.egress.get_min_rtt(index),
                Pacing::Unpaced => Duration::ZERO,
            });
        }
        match self.context.sockets.get_owner(index) {
            Some(SocketOwner::Link(key)) => {
                self.links
                    .handle_link_event(key, readiness, &mut self.context)
            }
            Some(SocketOwner::Stream(key)) => self.sessions.handle_stream_event(
                key,
                index,
                readiness,
                &mut self.forwarder,
                &mut self.context,
            ),
            Some(SocketOwner::Datagrams(_)) | None => {}
        }
        self.finish_event();
    }

    /// Runs the timers that are due, and starts a round of writes.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.context.now = now;
        self.synchronize_memory();
        self.run_deferred_teardowns();
        self.sessions
            .run_probe_timers(&mut self.forwarder, &mut self.links, &mut self.context);
        self.finish_event();
        self.serve_ingress();
        self.run_maintenance();
        self.start_write_round();
    }

    pub fn poll_event(&mut self) -> Option<Effect> {
        if let Some(event) = self.context.history.pop_event() {
            return Some(Effect::RecordHistory(event));
        }
        // A stream's updates from this worker precede its transfer, and so those from the next.
        self.context.effects.pop_front().or_else(|| {
            let worker = self
                .context
                .outboxes
                .iter()
                .position(|outbox| !outbox.is_empty())?;
            let batch = CommandBatch(mem::take(&mut self.context.outboxes[worker]).into());
            Some(Effect::Send { worker, batch })
        })
    }

    /// Returns the earliest time for the iteration after the one that `started_at`.
    pub fn finish_iteration(&mut self, started_at: Instant) -> Instant {
        let has_work =
            self.has_pending_input() || self.context.egress.is_round_incomplete(self.context.now);
        match &mut self.ticks {
            Some(ticks) if !has_work => ticks.finish_iteration(started_at),
            _ => self.context.now,
        }
    }

    /// Returns the latest time for the next iteration.
    pub fn poll_timeout(&mut self) -> Instant {
        if self.has_pending_input() {
            return self.context.now;
        }
        let tick_at = self.schedule_tick();
        let tick_at = self
            .sessions
            .poll_probe_timeout(&mut self.forwarder)
            .map_or(tick_at, |time| time.min(tick_at));
        self.get_write_timeout()
            .map_or(tick_at, |write_at| write_at.min(tick_at))
    }

    fn has_pending_input(&self) -> bool {
        self.links.count_readable_links() > 0 || self.forwarder.has_deferred_teardowns()
    }

    /// Runs the commands that this worker has sent to itself, and removes closed entries. The caller
    /// must not index a table afterwards with a key from before.
    fn finish_event(&mut self) {
        self.sessions
            .detach_closed_ends(&mut self.forwarder, &mut self.context);
        while let Some(command) = self.context.outboxes[self.context.index].pop_front() {
            self.run_worker_command(command);
            self.sessions
                .detach_closed_ends(&mut self.forwarder, &mut self.context);
        }
        self.sessions.remove_closed_streams(&mut self.context);
        self.forwarder.remove_closed_channels(&mut self.context);
        self.links.remove_closed_links(&mut self.context);
    }

    /// Sends `request` on a link, unless that is closed. The answer is a [`CircuitUpdate::Message`]:
    /// `Extended` or `ExtendFailed`.
    pub fn request_circuit(
        &mut self,
        link: LinkKey,
        request: CreateRequest,
        now: Instant,
    ) -> Option<ChannelKey> {
        self.context.now = now;
        let key = self
            .forwarder
            .send_create(link, request, &mut self.links, &mut self.context);
        if key.is_none() {
            self.close_link(link, TeardownReason::LinkClosed);
        }
        self.finish_event();
        key
    }

    /// Takes the total time for which the host has been suspended, which `now` does not include.
    pub fn handle_suspend(&mut self, suspended_duration: Duration, now: Instant) {
        let increase = suspended_duration.saturating_sub(self.context.suspended_duration);
        (self.context.now, self.context.suspended_duration) =
            (now, self.context.suspended_duration + increase);
        // The peers have closed these links, but their resets found nobody.
        if increase > HEARTBEAT_TIMEOUT {
            for key in self.links.collect_key_slice(0, 1) {
                self.close_link(key, TeardownReason::LinkTimeout);
            }
            self.finish_event();
        }
    }

    /// Takes over a `socket` whose TLS handshake is complete.
    pub fn add_link(
        &mut self,
        socket: Socket,
        records: RecordLayer,
        now: Instant,
    ) -> io::Result<LinkKey> {
        self.context.now = now;
        self.links.insert_link(socket, records, &mut self.context)
    }

    fn close_link(&mut self, key: LinkKey, reason: TeardownReason) {
        for channel in self.links.mark_link_closed(key, reason, &mut self.context) {
            self.forwarder.tear_down_channel(
                channel,
                reason,
                Origin::Link,
                &mut self.links,
                &mut self.context,
            );
        }
    }

    /// Closes the owner of a socket whose [`Effect::RegisterSocket`] has failed.
    pub fn handle_registration_failure(&mut self, index: usize) {
        match self.context.sockets.get_owner(index) {
            Some(SocketOwner::Link(key)) => self.close_link(key, TeardownReason::LinkClosed),
            Some(SocketOwner::Stream(key) | SocketOwner::Datagrams(key)) => {
                self.sessions.close_stream(
                    key,
                    Err(ResetReason::ConnectionReset),
                    &mut self.forwarder,
                    &mut self.context,
                )
            }
            None => {}
        }
        self.finish_event();
    }

    /// Sends the announcements and the requests, and opens the windows, that are due.
    fn serve_ingress(&mut self) {
        self.context
            .ingress
            .update_rates(&self.context.shared.uplink, self.context.now);
        self.links.send_announcements(&mut self.context);
        self.sessions
            .release_due_requests(&mut self.forwarder, &mut self.context);
        self.finish_event();
        while self
            .sessions
            .serve_next_window(&mut self.forwarder, &mut self.context)
        {
            self.finish_event();
        }
    }

    fn run_deferred_teardowns(&mut self) {
        self.forwarder.start_teardown_round();
        while self
            .forwarder
            .run_next_teardown(&mut self.links, &mut self.context)
        {
            self.finish_event();
        }
    }
}
