//! Lets the caller load the state of the next writes during the system call of the current one.

use finchway_protocol::prefetch::prefetch_value;

use super::{FlowId, Scheduler};

impl<T: Copy> Scheduler<T> {
    /// Returns the sockets that [`Self::select_socket`] would select if nothing else arrived.
    pub fn iter_ready_sockets(&self) -> impl Iterator<Item = usize> {
        self.sockets.iter_ready_sockets()
    }

    /// Returns the first flow of `socket`, whether or not it is due.
    pub fn peek_flow(&self, socket: usize) -> Option<FlowId> {
        self.sockets.get_first_flow(socket).map(|(_, id)| id)
    }

    pub fn get_owner(&self, id: FlowId) -> T {
        self.flows[id.0].owner
    }

    pub fn prefetch_socket(&self, socket: usize) {
        self.sockets.prefetch_socket(socket);
    }

    pub fn prefetch_flow(&self, id: FlowId) {
        prefetch_value(&self.flows[id.0]);
    }
}
