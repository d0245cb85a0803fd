//! The far end's side of opening and resuming a stream.

use std::{
    net::TcpStream,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError,
    message::{MAX_HOST_LENGTH, OpenRequest, ResumePoint, StreamId, StreamMessage, Target},
    reason::ResetReason,
    stream::StreamReceiver,
};

use super::{
    Worker,
    stream_io::Connection,
    stream_state::{Side, StreamState},
};
use crate::{
    CircuitEvent, Pacing, PendingStream, Permit, shared::Address, stream_registry::Retention,
    table::Key,
};

/// Below the 30 s that a request waits for a circuit, so a client that has left fails no other's.
const SLOT_RESERVATION_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct FarEnd {
    permit: Option<Permit>,
    /// Keeps new users from taking the admission slot that the stream's resume will need.
    pub lost_circuit_permit: Option<Arc<Permit>>,
    /// The client has shown that it will not repeat its open.
    is_open_final: bool,
    /// An earlier open, perhaps with data, may still be delayed on another circuit.
    has_delayed_open: bool,
}

impl FarEnd {
    pub fn record_message(&mut self, message: &StreamMessage<'_>) {
        self.is_open_final |= matches!(
            message,
            StreamMessage::Acknowledge { .. } | StreamMessage::Reset(_)
        );
    }

    pub fn expire_reservation(&mut self, detached_since: Option<Instant>, now: Instant) {
        if detached_since.is_none_or(|since| now - since >= SLOT_RESERVATION_TIMEOUT) {
            self.lost_circuit_permit = None;
        }
    }

    pub fn get_retention(&self, receiver: &StreamReceiver) -> Retention {
        let may_repeat_data = !self.is_open_final && receiver.get_delivered_offset() > 0;
        if may_repeat_data || self.has_delayed_open {
            Retention::Required
        } else {
            Retention::Optional
        }
    }
}

impl Worker {
    pub fn connect_far_stream(
        &mut self,
        key: Key,
        socket: Arc<TcpStream>,
        pacing: Pacing,
        permit: Permit,
    ) {
        let stream = &mut *self.streams[key];
        let (Side::Far(far_end), None) = (&mut stream.side, &stream.connection) else {
            return;
        };
        far_end.permit = Some(permit);
        stream.connection = Some(Connection::new(socket, pacing, self.now));
        if self.register_connection(key) {
            self.deliver_stream_data(key);
        }
    }

    /// `handshake_at` is when this node accepted the circuit.
    pub(super) fn handle_open(
        &mut self,
        channel: Key,
        id: StreamId,
        mut request: OpenRequest,
        handshake_at: Instant,
    ) -> Result<(), ProtocolError> {
        let data_age = Duration::from_millis(request.data_age_ms.into());
        if let Some(target) = request.target.take()
            && let Some(unused_before) = handshake_at.checked_sub(data_age)
        {
            if target.host.len() > MAX_HOST_LENGTH {
                return Err(ProtocolError::LimitExceeded {
                    name: "host name bytes",
                    limit: MAX_HOST_LENGTH,
                });
            }
            if self
                .shared
                .streams
                .lock()
                .claim_token(request.token, self.index, unused_before)
            {
                return self.create_far_stream(channel, id, &request, target);
            }
        }
        let circuit = self.to_address(channel);
        let token = request.token;
        self.visit_stream(
            token,
            Box::new(move |worker, key| worker.resume_far_stream(key, circuit, id, &request)),
        );
        Ok(())
    }

    fn create_far_stream(
        &mut self,
        channel: Key,
        id: StreamId,
        request: &OpenRequest,
        target: Target,
    ) -> Result<(), ProtocolError> {
        let far_end = FarEnd {
            has_delayed_open: request.epoch > 0,
            ..FarEnd::default()
        };
        let mut stream = StreamState::new(request.token, Side::Far(far_end), self.now);
        stream.epoch = request.epoch;
        let key = self
            .insert_stream(stream)
            .expect("the stream has no socket to register");
        self.confirm_attachment(key, channel, id, request.resume_point);
        let pending = PendingStream {
            shared: self.shared.clone(),
            token: request.token,
            rejection: Some(ResetReason::Overloaded),
            target,
        };
        match self.get_multiplexer(channel) {
            Some(multiplexer) => multiplexer
                .notifier
                .send_event(CircuitEvent::StreamRequested(pending)),
            None => Ok(()),
        }
    }

    /// Runs on the stream's worker, which need not be that of `circuit`.
    fn resume_far_stream(
        &mut self,
        key: Result<Key, ResetReason>,
        circuit: Address,
        id: StreamId,
        request: &OpenRequest,
    ) {
        let reason = match key {
            Ok(key) if request.epoch > self.streams[key].epoch => {
                self.streams[key].epoch = request.epoch;
                self.statistics.resume_count += 1;
                let resume_point = request.resume_point;
                return self.transfer_stream(key, circuit.worker, move |worker, key| {
                    worker.confirm_attachment(key, circuit.key, id, resume_point);
                });
            }
            // The request was delayed on a circuit that the client has left.
            Ok(_) => ResetReason::UnknownToken,
            // A first attempt has delivered nothing, so the client may try another circuit.
            Err(_) if request.epoch == 0 => ResetReason::Overloaded,
            Err(reason) => reason,
        };
        self.send_call(circuit.worker, move |worker| {
            worker.send_reset(circuit.key, id, reason)
        });
    }

    /// Attaches the stream, or leaves it detached if the circuit is gone.
    fn confirm_attachment(
        &mut self,
        key: Key,
        channel: Key,
        id: StreamId,
        resume_point: ResumePoint,
    ) {
        let Some(multiplexer) = self.get_multiplexer(channel) else {
            return;
        };
        let vacancy = multiplexer.check_vacancy(id);
        let stream = &mut self.streams[key];
        if let Err(error) = vacancy.and_then(|()| stream.sender.rewind_to(resume_point)) {
            return self.reject_circuit_input(channel, error);
        }
        stream.detached_since = None;
        let confirmation = StreamMessage::Opened(stream.receiver.take_resume_point());
        self.attach_stream(key, channel, id, confirmation);
    }
}
