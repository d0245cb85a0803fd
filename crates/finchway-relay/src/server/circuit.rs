//! Takes a circuit from its request through admission and the handshake.

use std::{
    io, iter,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use finchway_protocol::{
    frame::{CircuitPurpose, CreateRequest},
    hop::{HopRole, LAST_POSITION},
    identity::Identity,
    message::ControlMessage,
    reason::{RefusalReason, ResetReason},
};
use finchway_transport::{
    Circuit, CircuitAcceptor, CircuitEvent, Link, Permit, Reservation, tls::TlsStream,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};

use super::{
    Hop,
    idle_link::{adjust_idle_timeout, enable_keepalive},
};
use crate::admission::{CircuitRequest, Holder, Lease, LinkLeases, ResumeLeases};

/// A batch wakes the other threads once and its replies share a write; see
/// `journal/circuit-handshake.md`. It delays the first reply by about 1.5 ms, and only under load.
const MAX_BATCH_SIZE: usize = 16;

/// A longer queue is a flood, whose handshakes yield the CPU. Those of a burst do not, because on a
/// busy host they would yield to every other program too.
const MAX_BURST_SIZE: usize = 1000;

/// How long a circuit to a full node has for resuming a stream.
const RESUME_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);

/// The other end of a link.
pub struct Peer {
    /// The identity that the peer proved in the TLS handshake. Clients have none.
    pub identity: Option<Identity>,
    /// Who the peer's circuits are charged to when it acts as a client.
    pub holder: Holder,
}

/// Hands `stream` to the data path. `descriptor` is released when the link closes.
pub async fn add_link(
    hop: &Arc<impl Hop>,
    stream: TlsStream,
    peer: Peer,
    descriptor: LinkLeases,
) -> io::Result<Link> {
    enable_keepalive(&stream)?;
    let identity = peer.identity;
    let acceptor = LinkAcceptor {
        hop: Arc::downgrade(hop),
        peer,
        is_loopback: (stream.get_socket().peer_addr()?.ip().to_canonical()).is_loopback(),
        descriptor,
    };
    let server = hop.get_server();
    let link = server
        .data_path
        .add_link(stream, Some(Box::new(acceptor)))
        .await?;
    server
        .tasks
        .spawn_control(adjust_idle_timeout(hop.clone(), link.clone(), identity));
    Ok(link)
}

struct LinkAcceptor<H> {
    /// Weak, because the hop owns the data path that owns this value.
    hop: Weak<H>,
    peer: Peer,
    /// The peer is one of the operator's own processes, and its link does not cross the uplink.
    is_loopback: bool,
    descriptor: LinkLeases,
}

impl<H: Hop> CircuitAcceptor for LinkAcceptor<H> {
    fn admit_circuit(
        &mut self,
        request: CreateRequest,
        circuit: Circuit,
    ) -> Result<Permit, RefusalReason> {
        let hop = self.hop.upgrade().ok_or(RefusalReason::ShuttingDown)?;
        let server = hop.get_server();
        let role = hop
            .authorize_circuit(&self.peer, &request)
            .inspect_err(|&reason| {
                if reason == RefusalReason::ShuttingDown {
                    server.drain.record_refusal();
                }
            })?;
        let circuit_request = CircuitRequest {
            purpose: request.purpose,
            role,
            is_loopback: self.is_loopback,
        };
        let result = (server.admission).admit_circuit(circuit_request, self.peer.holder);
        if let Err(RefusalReason::Bandwidth | RefusalReason::Streams | RefusalReason::UplinkTest) =
            result
        {
            server.uplink_exhausted.notify_waiters();
        }
        let leases = match result {
            Err(reason)
                if request.purpose == CircuitPurpose::Resume
                    && role.is_far_end()
                    && hop.may_hold_streams() =>
            {
                server
                    .admission
                    .admit_resume_attempt(self.peer.holder)
                    .ok_or(reason)?
            }
            Err(
                reason @ (RefusalReason::Streams
                | RefusalReason::Memory
                | RefusalReason::Descriptors),
            ) => {
                // Strangers can fill a private endpoint with circuits, but not with streams.
                if reason == RefusalReason::Streams || role != HopRole::Endpoint {
                    server.sweep_detached_streams();
                }
                return Err(reason);
            }
            result => result?,
        };
        let permit = Box::new(CircuitPermit {
            hop: self.hop.clone(),
            lease: leases.circuit,
            role,
        });
        let mut queue = server.pending_handshakes.lock();
        let starts_batch = queue.len().is_multiple_of(MAX_BATCH_SIZE);
        queue.push_back(PendingHandshake {
            request,
            role,
            circuit,
            resume_attempt: (leases.resume_attempt)
                .map(|leases| (leases, self.descriptor.resume_attempts.clone())),
            unauthorized: leases.unauthorized.map(|lease| PendingAuthorization {
                _lease: lease,
                is_link_used: self.descriptor.is_used.clone(),
            }),
            _backlog_lease: leases.handshake,
        });
        drop(queue);
        if starts_batch {
            server
                .tasks
                .spawn_handshake(complete_handshakes(hop.clone()));
        }
        Ok(permit)
    }
}

struct CircuitPermit<H> {
    hop: Weak<H>,
    lease: Lease,
    role: HopRole,
}

impl<H: Hop> Reservation for CircuitPermit<H> {
    fn activate(&mut self) -> Result<(), RefusalReason> {
        if self.lease.is_whole() {
            return Ok(());
        }
        let hop = self.hop.upgrade().ok_or(RefusalReason::ShuttingDown)?;
        hop.get_server()
            .admission
            .activate_standby(&mut self.lease, self.role)
    }

    fn readmit(&mut self) -> Result<(), RefusalReason> {
        if self.lease.is_whole() {
            return Ok(());
        }
        let hop = self.hop.upgrade().ok_or(RefusalReason::ShuttingDown)?;
        (hop.get_server().admission).readmit_circuit(&mut self.lease, self.role)
    }

    fn deactivate(&mut self) {
        self.lease.shrink_to_tenth();
    }

    /// Otherwise a relay that is both guard and exit would be a one-hop proxy for resumed streams.
    fn allows_streams(&self) -> bool {
        !self.role.is_guard_or_middle()
            && !matches!(self.role, HopRole::ThirdHop | HopRole::Gateway)
    }

    /// A client whose own link has closed has probably exited.
    fn record_link_failure(&self, is_next_link: bool) {
        if (is_next_link || self.role != HopRole::Guard)
            && self.role.is_guard_or_middle()
            && self.lease.is_whole()
            && let Some(hop) = self.hop.upgrade()
        {
            hop.get_server().admission.record_lost_circuit();
        }
    }
}

/// What a circuit to an endpoint holds until its client is authorized.
pub struct PendingAuthorization {
    _lease: Lease,
    is_link_used: Option<watch::Sender<bool>>,
}

impl PendingAuthorization {
    /// Protects the circuit's link from eviction.
    pub fn record_success(self) {
        if let Some(is_used) = self.is_link_used {
            is_used.send_replace(true);
        }
    }
}

pub struct PendingHandshake {
    request: CreateRequest,
    role: HopRole,
    circuit: Circuit,
    resume_attempt: Option<(ResumeLeases, Arc<()>)>,
    unauthorized: Option<PendingAuthorization>,
    _backlog_lease: Lease,
}

/// Answers one batch. One such task is spawned for each full or partial batch in the queue.
async fn complete_handshakes(hop: Arc<impl Hop>) {
    let server = hop.get_server();
    let mut batch: Vec<_> = {
        let mut queue = server.pending_handshakes.lock();
        iter::from_fn(|| queue.pop_front())
            .take(MAX_BATCH_SIZE)
            .collect()
    };
    batch.retain(|pending| pending.circuit.get_teardown().is_none());
    let mut answers = Vec::new();
    for pending in batch {
        if pending.role.is_for_services() {
            hop.serve_service_hop(pending.role, &pending.request, pending.circuit);
            continue;
        }
        match hop.answer_handshake(&pending.request) {
            Ok((keys, reply)) => answers.push((pending, reply, keys)),
            Err(_) => pending.circuit.refuse(RefusalReason::Handshake),
        }
    }
    Circuit::accept_all(
        answers
            .iter()
            .map(|(pending, reply, keys)| (&pending.circuit, reply.clone(), keys)),
    );
    let hop = hop.clone();
    server.tasks.spawn_control(async move {
        let tasks = &hop.get_server().tasks;
        for (pending, _, keys) in answers {
            let (circuit, position) = (pending.circuit, pending.request.position);
            match pending.resume_attempt {
                Some(leases) => tasks.spawn_control(serve_resume_attempt(
                    hop.clone(),
                    circuit,
                    position,
                    leases,
                )),
                None => tasks.spawn_control(hop.clone().serve_circuit(
                    circuit,
                    position,
                    keys.transcript_hash,
                    pending.unauthorized,
                )),
            }
        }
    });
    // A data-path thread on the same CPU would otherwise wait until the kernel's next tick.
    if server.pending_handshakes.lock().len() > MAX_BURST_SIZE {
        thread::yield_now();
    }
}

/// Rejects new work. The data path resumes streams by itself, and closes a released circuit unless a
/// stream is attached. A stream to an endpoint needs the circuit to be extended.
async fn serve_resume_attempt(
    hop: Arc<impl Hop>,
    circuit: Circuit,
    position: u8,
    (leases, _link_reference): (ResumeLeases, Arc<()>),
) {
    let deadline = Instant::now() + RESUME_ATTEMPT_TIMEOUT;
    let message = tokio::select! {
        biased;
        () = sleep_until(deadline) => None,
        message = reject_streams(&circuit) => message,
    };
    match message {
        Some(request @ ControlMessage::Extend { .. }) if position < LAST_POSITION => {
            if hop.get_server().admission.admit_forwarded_move(leases) {
                return Box::pin(hop.extend_resume_attempt(circuit, request)).await;
            }
        }
        Some(_) => {}
        None => {
            circuit.release();
            drop(leases.peer_share);
            reject_streams(&circuit).await;
        }
    }
    circuit.close();
}

/// Returns the first request that is not for a stream, or `None` once `circuit` is closed. Cancel-safe.
async fn reject_streams(circuit: &Circuit) -> Option<ControlMessage> {
    loop {
        match circuit.receive_event().await.ok()? {
            CircuitEvent::StreamRequested(stream) => stream.reject(ResetReason::Overloaded),
            CircuitEvent::Message(ControlMessage::Authenticate { .. }) => {}
            CircuitEvent::Message(message) => return Some(message),
        }
    }
}
