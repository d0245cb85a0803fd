//! Makes a socket known to the driver, egress and the scheduler.

use std::io;

use finchway_protocol::reason::{ResetReason, TeardownReason};

use super::Engine;
use crate::{
    effect::Effect,
    socket::{Pacing, Socket, SocketOption, table::SocketOwner},
};

impl Engine {
    /// Closes the owner of a socket whose [`Effect::RegisterSocket`] has failed.
    pub fn handle_registration_failure(&mut self, index: usize) {
        match self.sockets.get_owner(index) {
            Some(SocketOwner::Link(key)) => self.close_link(key, TeardownReason::LinkClosed),
            Some(SocketOwner::Stream(key)) => {
                self.close_stream(key, Err(ResetReason::ConnectionReset))
            }
            None => {}
        }
        self.finish_event();
    }

    pub(super) fn register_socket(
        &mut self,
        socket: &Socket,
        owner: SocketOwner,
        pacing: Pacing,
    ) -> io::Result<usize> {
        // Closing is a reset by default, so that not even a crash looks like a clean end of file.
        socket.set_option(SocketOption::ResetOnClose(true))?;
        socket.set_option(SocketOption::NoDelay)?;
        let index = self.sockets.peek_next_index();
        if pacing == Pacing::Paced {
            self.egress.add_socket(index, socket.clone(), self.now)?;
        }
        self.effects
            .push_back(Effect::RegisterSocket(index, socket.clone()));
        Ok(self.sockets.insert_socket(socket.clone(), owner, pacing))
    }

    /// The socket's flows must have been removed from the scheduler.
    pub(super) fn deregister_socket(&mut self, index: usize) {
        self.scheduler.unblock_socket(index);
        let (socket, pacing) = self.sockets.remove_socket(index);
        if pacing == Pacing::Paced {
            self.egress.remove_socket(index);
        }
        self.effects.push_back(Effect::DeregisterSocket(socket));
    }

    pub(super) fn unblock_socket(&mut self, index: usize) {
        self.sockets.set_retry_timer(index, None);
        self.scheduler.unblock_socket(index);
    }
}
