//! A link's second connection, which carries the cells of low-rate circuits.
//!
//! The connection is a [`LinkState`](super::link::LinkState) without channels. It has its own
//! heartbeats, and the failure of either connection closes both.

use finchway_protocol::{ProtocolError, frame::Frame, reason::TeardownReason};

use super::Worker;
use crate::{table::Key, tls_session::TlsSession};

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Pairing {
    #[default]
    Single,
    /// The peer has not yet confirmed that this connection belongs to the given link.
    Requested(Key),
    /// The peer asked to pair this connection with the link of the given name.
    Offered(u64),
    /// This link has the given interactive connection.
    Bulk(Key),
    /// This is the interactive connection of the given link.
    Interactive(Key),
}

impl Worker {
    /// If the connection cannot be added, the link continues without it.
    pub fn request_pairing(&mut self, bulk_key: Key, session: TlsSession) {
        let key = self.links.peek_next_key();
        if let Some(link_name) = self.links.get(bulk_key).map(|link| link.history_name)
            && self.add_link(session, None).is_ok()
        {
            self.links[key].pairing = Pairing::Requested(bulk_key);
            self.send_control_frame(key, &Frame::Pair { link_name });
        }
    }

    pub(super) fn handle_pair(&mut self, key: Key, link_name: u64) -> Result<(), ProtocolError> {
        let link = &mut self.links[key];
        match link.pairing {
            Pairing::Single if link.channels.is_empty() && link.history_name != link_name => {
                link.pairing = Pairing::Offered(link_name)
            }
            Pairing::Requested(bulk_key) => {
                self.links
                    .get(bulk_key)
                    .ok_or(ProtocolError::Unexpected("a late pairing"))?;
                self.pair_connections(bulk_key, key);
            }
            _ => return Err(ProtocolError::Unexpected("this pairing")),
        }
        Ok(())
    }

    /// Passes the connection from worker to worker until one has the link named `link_name`.
    pub(super) fn accept_pairing(&mut self, key: Key, link_name: u64, first_worker: usize) {
        let bulk_key = self.links.collect_key_slice(0, 1).into_iter().find(|&key| {
            self.links[key].history_name == link_name && self.links[key].pairing == Pairing::Single
        });
        let next_worker = (self.index + 1) % self.shared.workers.len();
        if !self.links[key].channels.is_empty()
            || (bulk_key.is_none() && next_worker == first_worker)
        {
            return self.close_link(key, TeardownReason::ProtocolViolation);
        }
        if let Some(bulk_key) = bulk_key {
            self.pair_connections(bulk_key, key);
            return self.send_control_frame(key, &Frame::Pair { link_name });
        }
        let link = self.links.remove(key).expect("the link was just read");
        self.scheduler.remove_flow(link.control_flow);
        self.deregister_socket(link.socket_index);
        self.send_call(next_worker, move |worker| {
            let key = worker.links.peek_next_key();
            if worker.add_link(link.session, link.acceptor).is_ok() {
                worker.accept_pairing(key, link_name, first_worker);
            }
        });
    }

    /// Moves the channel's flow to the connection of its present class.
    pub(super) fn select_connection(&mut self, key: Key) {
        let channel = &mut self.channels[key];
        let link_key = match self.links[channel.link].pairing {
            Pairing::Bulk(interactive_key) if !self.scheduler.is_bulk(channel.flow, self.now) => {
                interactive_key
            }
            _ => channel.link,
        };
        let socket_index = self.links[link_key].socket_index;
        if std::mem::replace(&mut channel.socket_index, socket_index) != socket_index {
            self.scheduler
                .move_flow(channel.flow, socket_index, self.now);
        }
    }

    fn pair_connections(&mut self, bulk_key: Key, interactive_key: Key) {
        self.links[bulk_key].pairing = Pairing::Bulk(interactive_key);
        self.links[interactive_key].pairing = Pairing::Interactive(bulk_key);
    }
}
