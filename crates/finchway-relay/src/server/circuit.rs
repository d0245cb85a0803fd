//! Takes a circuit from its request through admission and the handshake.

use std::{
    io,
    sync::{Arc, Weak},
};

use finchway_protocol::{frame::CreateRequest, identity::Identity, reason::RefusalReason};
use finchway_transport::{Circuit, CircuitAcceptor, Link, Permit, tls::TlsStream};

use super::Hop;
use crate::{
    admission::{Holder, Lease},
    position,
};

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
        let task = complete_handshake(hop.clone(), request, circuit, leases.handshake);
        server.tasks.spawn_handshake(task);
        Ok(Box::new(leases.circuit))
    }
}

async fn complete_handshake(
    hop: Arc<impl Hop>,
    request: CreateRequest,
    circuit: Circuit,
    _backlog_lease: Lease,
) {
    if circuit.get_teardown().is_some() {
        return;
    }
    let Ok((keys, reply)) = hop.answer_handshake(&request) else {
        return circuit.refuse(RefusalReason::Handshake);
    };
    circuit.accept(reply, &keys);
    let task = hop
        .clone()
        .serve_circuit(circuit, request.position, keys.transcript_hash);
    hop.get_server().tasks.spawn_control(task);
}
