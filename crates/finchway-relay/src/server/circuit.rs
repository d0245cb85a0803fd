//! Takes a circuit from its request through admission and the handshake.

use std::{
    io, iter,
    sync::{Arc, Weak},
};

use finchway_protocol::{frame::CreateRequest, identity::Identity, reason::RefusalReason};
use finchway_transport::{Circuit, CircuitAcceptor, Link, Permit, tls::TlsStream};

use super::Hop;
use crate::{
    admission::{Holder, Lease},
    position,
};

/// A batch wakes the other threads once and its replies share a write; see
/// `journal/circuit-handshake.md`. It delays the first reply by about 1.5 ms, and only under load.
const MAX_BATCH_SIZE: usize = 16;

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
    descriptor: Lease,
) -> io::Result<Link> {
    let acceptor = LinkAcceptor {
        hop: Arc::downgrade(hop),
        peer,
        _descriptor: descriptor,
    };
    hop.get_server()
        .data_path
        .add_link(stream, Some(Box::new(acceptor)))
        .await
}

struct LinkAcceptor<H> {
    /// Weak, because the hop owns the data path that owns this value.
    hop: Weak<H>,
    peer: Peer,
    _descriptor: Lease,
}

impl<H: Hop> CircuitAcceptor for LinkAcceptor<H> {
    fn admit_circuit(
        &mut self,
        request: CreateRequest,
        circuit: Circuit,
    ) -> Result<Permit, RefusalReason> {
        let hop = self.hop.upgrade().ok_or(RefusalReason::ShuttingDown)?;
        hop.authorize_circuit(&self.peer, request.position)?;
        // Only a guard can tell clients apart. Limiting a relay's share would refuse all the
        // clients behind that relay, and a greedy client would come through another one.
        let holder = (request.position == position::GUARD).then_some(self.peer.holder);
        let server = hop.get_server();
        let leases = server.admission.admit_circuit(holder)?;
        let mut queue = server.pending_handshakes.lock();
        let starts_batch = queue.len().is_multiple_of(MAX_BATCH_SIZE);
        queue.push_back(PendingHandshake {
            request,
            circuit,
            _backlog_lease: leases.handshake,
        });
        drop(queue);
        if starts_batch {
            server
                .tasks
                .spawn_handshake(complete_handshakes(hop.clone()));
        }
        Ok(Box::new(leases.circuit))
    }
}

pub struct PendingHandshake {
    request: CreateRequest,
    circuit: Circuit,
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
    for PendingHandshake {
        request, circuit, ..
    } in batch
    {
        match hop.answer_handshake(&request) {
            Ok((keys, reply)) => answers.push((circuit, reply, keys, request.position)),
            Err(_) => circuit.refuse(RefusalReason::Handshake),
        }
    }
    Circuit::accept_all(
        answers
            .iter()
            .map(|(circuit, reply, keys, _)| (circuit, *reply, keys)),
    );
    let hop = hop.clone();
    server.tasks.spawn_control(async move {
        for (circuit, _, keys, position) in answers {
            let task = hop
                .clone()
                .serve_circuit(circuit, position, keys.transcript_hash);
            hop.get_server().tasks.spawn_control(task);
        }
    });
}
