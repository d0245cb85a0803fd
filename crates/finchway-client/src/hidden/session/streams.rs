//! Handles the events of a session's streams, attaches each to a circuit, and ends those that cannot continue.

use std::collections::HashMap;

use finchway_protocol::{handshake::OnionPublicKey, reason::ResetReason};
use finchway_transport::StreamEvent;
use tokio::{sync::mpsc::UnboundedSender, time::Instant};

use super::{Clock, LaneId, Session, lane::Lane};
use crate::{
    backoff::compute_backoff,
    driver::StreamCommand,
    error::StreamError,
    pool::StreamId,
    stream_lifecycle::{OPEN_TIMEOUT, RESET_TIMEOUT, RESUME_TIMEOUT, StreamLifecycle, StreamPhase},
};

/// A request fails early once this many fetches have found nothing new. One store may be outdated.
const MIN_FUTILE_FETCH_COUNT: u32 = 2;

pub struct SessionStream {
    commands: UnboundedSender<StreamCommand>,
    pub lifecycle: StreamLifecycle,
    pub lane_id: Option<LaneId>,
    /// The instance that may have the stream.
    pub instance: Option<OnionPublicKey>,
    pub is_bulk: bool,
    /// The stream has no backlog, and waits behind other streams' cells on its present circuit.
    pub is_blocked: bool,
    /// `Some` from a rejection as busy until the stream opens: the earliest time for its next attempt.
    pub retry_time: Option<Instant>,
    first_rejection_time: Option<Instant>,
    has_replied_early: bool,
    /// The fetches since the request that have found no new gateway, without the provisional ones.
    pub futile_fetch_count: u32,
}

impl SessionStream {
    pub fn new(commands: UnboundedSender<StreamCommand>, now: Instant) -> Self {
        Self {
            commands,
            lifecycle: StreamLifecycle::new(now.into_std()),
            lane_id: None,
            instance: None,
            is_bulk: false,
            is_blocked: false,
            retry_time: None,
            first_rejection_time: None,
            has_replied_early: false,
            futile_fetch_count: 0,
        }
    }

    /// Returns whether a failure could lose data without an error for the application.
    fn could_lose_data(&self) -> bool {
        self.lifecycle.may_resume() || self.has_answered_application()
    }

    /// The library's streams ignore an early reply, and accept no data before they open.
    fn has_answered_application(&self) -> bool {
        self.has_replied_early && self.lifecycle.has_accepted_data()
    }

    pub fn needs_resume(&self) -> bool {
        self.lifecycle.may_resume() && self.lifecycle.get_circuit_id().is_none()
    }
}

impl Session {
    pub(super) fn handle_stream_event(
        &mut self,
        id: StreamId,
        attach_count: u32,
        event: StreamEvent,
        now: Instant,
    ) {
        let Some(stream) = self.streams.get_mut(&id) else {
            return;
        };
        let is_answered = stream.has_answered_application();
        let instance = (stream.instance).and_then(|key| self.instances.get_mut(&key));
        let (lifecycle, time) = (&mut stream.lifecycle, now.into_std());
        match event {
            StreamEvent::Closed(result) | StreamEvent::Draining(result) => {
                self.finish_stream(id, result.map_err(StreamError::from_service_reset));
            }
            StreamEvent::Finished => lifecycle.start_closing(time),
            StreamEvent::EarlyDataSent => lifecycle.record_early_data(),
            _ if attach_count != lifecycle.get_attach_count() => {}
            StreamEvent::OpenFailed(_)
            | StreamEvent::Detached {
                is_pinned: false, ..
            } if lifecycle.is_closing() => {
                self.finish_stream(id, Err(StreamError::ConnectionReset));
            }
            StreamEvent::Opened if lifecycle.is_closing() => {}
            StreamEvent::Opened => {
                if let Some(instance) = instance.filter(|_| !lifecycle.has_opened()) {
                    instance.is_busy = false;
                }
                lifecycle.record_opened(time);
                (stream.retry_time, self.fetch_count) = (None, 0);
            }
            StreamEvent::OpenFailed(ResetReason::Busy)
                if is_answered
                    || now - *stream.first_rejection_time.get_or_insert(now) < OPEN_TIMEOUT =>
            {
                if let Some(instance) = instance {
                    instance.is_busy = true;
                }
                lifecycle.detach(false, time);
                stream.instance = None;
                stream.retry_time = Some(now + compute_backoff(attach_count - 1));
                self.obstacle = StreamError::ServiceFull;
            }
            StreamEvent::OpenFailed(reason) => {
                self.finish_stream(id, Err(StreamError::from_service_reset(reason)));
            }
            StreamEvent::Detached { is_pinned, .. } => {
                lifecycle.detach(is_pinned, time);
                stream.instance.take_if(|_| !is_pinned);
            }
            StreamEvent::SustainedBulk | StreamEvent::SharedBulk { .. } => stream.is_bulk = true,
            StreamEvent::LowRate => stream.is_bulk = false,
            StreamEvent::Blocked => self.set_blocking(id, true, now),
            StreamEvent::Backlogged => self.set_blocking(id, false, now),
            _ => {}
        }
    }

    pub(super) fn finish_stream(&mut self, id: StreamId, result: Result<(), StreamError>) {
        if let Some(stream) = self.streams.remove(&id) {
            let _ = stream.commands.send(StreamCommand::Finish(result));
        }
    }

    /// Fails the streams that cannot continue, and gives each other one a lane.
    pub(super) fn update_streams(&mut self, clock: &mut Clock) {
        let mut stream_counts = HashMap::<_, usize>::new();
        for lane_id in self.streams.values().filter_map(|stream| stream.lane_id) {
            *stream_counts.entry(lane_id).or_default() += 1;
        }
        for id in Vec::from_iter(self.streams.keys().copied()) {
            let result = self.check_stream(&self.streams[&id], clock);
            let stream = self.streams.get_mut(&id).expect("the stream exists");
            match result {
                Ok(()) => {}
                Err(error) if stream.lifecycle.needs_reset(error) => {
                    stream.lifecycle.start_closing(clock.now.into_std());
                    let _ = stream.commands.send(StreamCommand::Abandon(error));
                }
                Err(error) => {
                    self.finish_stream(id, Err(error));
                    continue;
                }
            }
            if let Some(instance) = stream.instance.or(self.current_instance) {
                self.assign_lane(id, instance, &mut stream_counts, clock.now);
            }
        }
    }

    fn check_stream(&self, stream: &SessionStream, clock: &mut Clock) -> Result<(), StreamError> {
        use StreamPhase::{Closing, Open, Opening, Resuming, Routing};

        let lifecycle = &stream.lifecycle;
        let deadline = match lifecycle.get_phase() {
            Open => return Ok(()),
            Closing { since, .. } => since + RESET_TIMEOUT,
            Routing { since } | Opening { since } | Resuming { since, .. } => {
                match stream.could_lose_data() {
                    true => since + RESUME_TIMEOUT,
                    false => since + OPEN_TIMEOUT,
                }
            }
        };
        self.check_instance(stream, clock)?;
        match (
            clock.has_reached(deadline.into()),
            lifecycle.get_circuit_id(),
        ) {
            (false, _) => Ok(()),
            (true, Some(_)) => Err(StreamError::Timeout),
            (true, None) => Err(self.obstacle),
        }
    }

    /// Fails if it is useless for `stream` to wait for its instance.
    fn check_instance(&self, stream: &SessionStream, clock: &mut Clock) -> Result<(), StreamError> {
        let key = stream.instance.or(self.current_instance);
        let is_descriptor_current = stream.futile_fetch_count >= MIN_FUTILE_FETCH_COUNT;
        if key.is_some_and(|key| self.instances[&key].is_stopping)
            && !stream.lifecycle.is_pinned()
            && !stream.could_lose_data()
            && is_descriptor_current
        {
            return Err(StreamError::ServiceStopped);
        }
        let Some(key) = key.filter(|key| self.has_lost_instance(key)) else {
            return Ok(());
        };
        // Only a handshake shows that another instance runs. A store can return any old descriptor.
        if (self.current_instance).is_some_and(|current| self.has_circuit_to(&current)) {
            return Err(StreamError::ServiceRestarted);
        }
        let instance = &self.instances[&key];
        let has_stopped = match instance.get_withdrawal_time() {
            Some(_) if stream.lifecycle.is_pinned() => true,
            // A successor can still take the request, as after a restart.
            Some(time) => stream.could_lose_data() && clock.has_reached(time + OPEN_TIMEOUT),
            // The gateways cannot tell a stop from an outage, whose end accepted data has to await.
            None => {
                !stream.could_lose_data()
                    && is_descriptor_current
                    && instance.is_unknown_to_gateways()
            }
        };
        match has_stopped {
            true => Err(StreamError::ServiceStopped),
            false => Ok(()),
        }
    }

    /// A stream stays on its circuit until its lane has one. Without either, it borrows another lane's.
    pub(super) fn attach_streams(&mut self, awaits_lists: bool, clock: &mut Clock) {
        let streams = self.streams.values_mut();
        for stream in streams.filter(|stream| !awaits_lists || stream.instance.is_some()) {
            let Some(lane) = stream.lane_id.map(|lane_id| &self.lanes[&lane_id]) else {
                continue;
            };
            let borrow_circuit = || {
                let lanes = (self.lanes.values()).filter(|other| other.instance == lane.instance);
                (lanes.filter_map(Lane::get_primary)).find(|_| stream.needs_resume())
            };
            let Some((id, circuit)) = lane.get_primary().or_else(borrow_circuit) else {
                continue;
            };
            if stream.lifecycle.get_circuit_id() == Some(id)
                || (self.instances[&lane.instance].is_stopping && !stream.lifecycle.is_pinned())
                || (stream.retry_time).is_some_and(|time| !clock.has_reached(time))
            {
                continue;
            }
            // Waiting for the service's confirmation would cost a round trip over seven links.
            if stream.lifecycle.get_attach_count() == 0 && !self.instances[&lane.instance].is_busy {
                stream.has_replied_early = true;
                let _ = stream.commands.send(StreamCommand::ReplyEarly);
            }
            (stream.instance, stream.is_blocked) = (Some(lane.instance), false);
            stream.lifecycle.attach_to(id, clock.now.into_std());
            let label = self.lanes.values().find_map(|lane| lane.create_label(id));
            let label = label.expect("a lane has the circuit");
            let _ = (stream.commands).send(StreamCommand::Attach(circuit.clone(), label));
        }
    }
}
