//! The task that keeps one stream attached to a working circuit until the stream closes.

use std::{sync::Arc, time::Duration};

use finchway_protocol::{reason::ResetReason, stream::RESUME_WINDOW};
use finchway_transport::{Stream, StreamEvent};
use futures_util::future::{BoxFuture, OptionFuture};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    backoff::{AttachLimiter, compute_backoff},
    circuits::{CircuitManager, IsolationKey, Lease, LeaseError, Purpose, Requirement},
    destination::Destination,
    proxy::OpenError,
};

/// How long a request waits for a directory and a circuit, and then for the far end's answer.
const OPEN_TIMEOUT: Duration = Duration::from_secs(30);

/// The client cannot tell what a name resolves to, so one exit may reject what another allows.
const MAX_REJECTED_EXITS: usize = 3;

/// How long an unconfirmed open is repeated at the same exit before another may serve it.
const REOPEN_TIMEOUT: Duration = Duration::from_secs(5);

/// Lets the data path report a circuit's other bulk streams, so that they do not follow the rest.
const EVACUATION_DELAY: Duration = Duration::from_millis(200);

pub struct StreamDriver {
    manager: Arc<CircuitManager>,
    key: IsolationKey,
    requirement: Requirement,
    /// The circuit that the stream is attached to.
    lease: Option<Lease>,
    /// The request for the next circuit. During a move it coexists with `lease`.
    next_lease: Option<BoxFuture<'static, Result<Lease, LeaseError>>>,
    /// Set while the stream waits for the far end to confirm an open or a resume.
    deadline: Option<Instant>,
    limiter: AttachLimiter,
    start_time: Instant,
    overload_count: u32,
    has_opened: bool,
}

impl StreamDriver {
    pub fn new(manager: Arc<CircuitManager>, key: IsolationKey, destination: Destination) -> Self {
        let now = Instant::now();
        Self {
            manager,
            key,
            requirement: Requirement::for_destination(destination),
            lease: None,
            next_lease: None,
            deadline: None,
            limiter: AttachLimiter::new(now),
            start_time: now,
            overload_count: 0,
            has_opened: false,
        }
    }

    /// After an error the caller aborts `stream`, and reports the error if the stream never opened.
    pub async fn drive_stream(mut self, stream: &mut Stream) -> Result<(), OpenError> {
        self.request_circuit(Purpose::Open, Duration::ZERO);
        loop {
            let movable_lease = self.lease.as_ref().filter(|_| self.next_lease.is_none());
            tokio::select! {
                biased;
                event = stream.receive_event() => match event {
                    StreamEvent::Opened => (self.has_opened, self.deadline) = (true, None),
                    StreamEvent::OpenFailed(reason) => self.handle_open_failure(reason)?,
                    StreamEvent::Detached { is_pinned, is_idle } => self.handle_detachment(is_pinned, is_idle),
                    StreamEvent::SustainedBulk => self.handle_sustained_bulk(),
                    StreamEvent::LowRate => {}
                    StreamEvent::Closed(result) => return result.map_err(convert_reset_reason),
                },
                Some(result) = OptionFuture::from(self.next_lease.as_mut()) => match result {
                    Ok(lease) => self.attach_stream(stream, lease),
                    // A move that fails leaves the stream on its working circuit.
                    Err(_) if self.lease.is_some() => self.next_lease = None,
                    Err(error) => return Err(self.convert_lease_error(error)),
                },
                Some(purpose) = OptionFuture::from(movable_lease.map(Lease::wait_for_move)) => {
                    let delay = (purpose == Purpose::Evacuate).then_some(EVACUATION_DELAY);
                    self.request_circuit(purpose, delay.unwrap_or_default());
                }
                Some(()) = OptionFuture::from(self.deadline.map(sleep_until)) => {
                    return Err(self.diagnose_timeout());
                }
            }
        }
    }

    /// Releases the previous circuit only now, so that a move is make-before-break.
    fn attach_stream(&mut self, stream: &mut Stream, lease: Lease) {
        let now = Instant::now();
        stream.attach_to(&lease.circuit);
        self.limiter.record_attachment(now);
        self.requirement.previous_route = Some(lease.route.clone());
        self.requirement.is_bulk |= self.requirement.purpose == Purpose::SeparateBulk;
        self.requirement.is_idle = false;
        (self.lease, self.next_lease) = (Some(lease), None);
        if self.has_opened {
            self.deadline.get_or_insert(now + RESUME_WINDOW);
        } else {
            self.deadline = Some(now + OPEN_TIMEOUT);
        }
    }

    fn handle_open_failure(&mut self, reason: ResetReason) -> Result<(), OpenError> {
        let lease = self.lease.take().ok_or(OpenError::NoCircuit)?;
        let may_change_exit = self.requirement.get_endpoint().is_none()
            && self.requirement.rejected_exits.len() + 1 < MAX_REJECTED_EXITS;
        let mut delay = Duration::ZERO;
        match reason {
            ResetReason::NotPermitted if may_change_exit => self
                .requirement
                .rejected_exits
                .push(lease.route.get_exit().identity),
            ResetReason::Overloaded => {
                lease.report_overload();
                delay = self
                    .overload_count
                    .checked_sub(1)
                    .map_or(delay, compute_backoff);
                self.overload_count += 1;
            }
            _ => return Err(convert_reset_reason(reason)),
        }
        self.request_circuit(Purpose::Open, delay);
        Ok(())
    }

    fn handle_detachment(&mut self, is_pinned: bool, is_idle: bool) {
        let Some(lease) = self.lease.take() else {
            return;
        };
        lease.report_detachment();
        self.deadline.get_or_insert(Instant::now() + RESUME_WINDOW);
        let is_resume_pending =
            self.next_lease.is_some() && self.requirement.purpose == Purpose::Resume;
        if !is_pinned {
            self.repeat_open(&lease);
        } else if !is_resume_pending {
            self.requirement.is_idle = is_idle;
            self.request_circuit(Purpose::Resume, Duration::ZERO);
        }
    }

    /// Repeats an open that has sent no data. Any exit would be correct, but the previous one may
    /// already have connected, and returning to it spares the destination a second connection.
    fn repeat_open(&mut self, lost_lease: &Lease) {
        self.request_circuit(Purpose::Open, Duration::ZERO);
        if lost_lease.is_exit_suspect() || self.requirement.get_endpoint().is_some() {
            return;
        }
        let same_exit = self.create_lease_request(Purpose::Resume, Duration::ZERO);
        let any_exit = self.create_lease_request(Purpose::Open, Duration::ZERO);
        self.next_lease = Some(Box::pin(async {
            match tokio::time::timeout(REOPEN_TIMEOUT, same_exit).await {
                Ok(Ok(lease)) => Ok(lease),
                _ => any_exit.await,
            }
        }));
    }

    fn handle_sustained_bulk(&mut self) {
        let Some(lease) = &self.lease else { return };
        let is_shared = !lease.reserve_for_bulk();
        self.requirement.is_bulk = !is_shared;
        let should_move = match self.next_lease {
            None => is_shared,
            Some(_) => self.requirement.purpose == Purpose::Evacuate,
        };
        if should_move {
            self.request_circuit(Purpose::SeparateBulk, Duration::ZERO);
        }
    }

    fn request_circuit(&mut self, purpose: Purpose, delay: Duration) {
        (self.requirement.purpose, self.requirement.start_time) = (purpose, Instant::now());
        self.next_lease = Some(self.create_lease_request(purpose, delay));
        if !self.has_opened {
            self.deadline = Some(self.start_time + OPEN_TIMEOUT);
        }
    }

    fn create_lease_request(
        &self,
        purpose: Purpose,
        delay: Duration,
    ) -> BoxFuture<'static, Result<Lease, LeaseError>> {
        let delay = delay.max(self.limiter.get_delay(Instant::now()));
        let (manager, key) = (self.manager.clone(), self.key.clone());
        let requirement = Requirement {
            purpose,
            ..self.requirement.clone()
        };
        Box::pin(async move {
            // Even a zero sleep waits for the timer's next millisecond.
            if !delay.is_zero() {
                sleep(delay).await;
            }
            manager.lease_circuit(&key, &requirement).await
        })
    }

    fn diagnose_timeout(&self) -> OpenError {
        match self.requirement.get_endpoint() {
            _ if self.lease.is_some() => OpenError::Timeout,
            Some(endpoint) if self.manager.is_unreachable(endpoint.identity) => {
                OpenError::HostUnreachable
            }
            _ => OpenError::NoCircuit,
        }
    }

    fn convert_lease_error(&self, error: LeaseError) -> OpenError {
        match (error, self.requirement.get_endpoint()) {
            (LeaseError::NoExitAllows, _) => OpenError::NotPermitted,
            (LeaseError::FarEndAbsent, Some(_)) => OpenError::ConnectionRefused,
            (LeaseError::FarEndAbsent, None) => OpenError::NoCircuit,
        }
    }
}

fn convert_reset_reason(reason: ResetReason) -> OpenError {
    match reason {
        ResetReason::NotPermitted => OpenError::NotPermitted,
        ResetReason::HostUnreachable => OpenError::HostUnreachable,
        ResetReason::ConnectionRefused | ResetReason::ConnectionReset => {
            OpenError::ConnectionRefused
        }
        ResetReason::ConnectTimeout => OpenError::Timeout,
        _ => OpenError::NoCircuit,
    }
}
