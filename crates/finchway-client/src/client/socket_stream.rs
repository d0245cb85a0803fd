//! Streams whose application is at the other end of a TCP socket, as behind a proxy.

use std::net::IpAddr;

use tokio::net::TcpStream;

use super::ClientCore;
use crate::{driver::StreamTask, failure::StreamFailure, options::StreamOptions};

/// An application's connection, after its request has been read.
pub struct SocketHandover {
    pub socket: TcpStream,
    /// Stream bytes that have already been read from `socket`.
    pub early_data: Vec<u8>,
    /// Written to `socket` when the stream opens, before any stream byte. If it is empty, the application
    /// already takes the stream for open, so what it has written is delivered even if it leaves.
    pub success_reply: Vec<u8>,
}

/// A stream whose bytes, ends of file and resets the client passes to and from a socket.
///
/// It opens, and survives the loss of its circuit, only while one of its methods is awaited. Await
/// [`Self::wait_for_result`], and then [`Self::close`] or [`Self::abort`]. Dropping it resets both ends.
pub struct SocketStream {
    client: ClientCore,
    /// `None` if the request was rejected.
    task: Option<StreamTask>,
    rejected_socket: Option<TcpStream>,
    failure: Option<StreamFailure>,
}

impl ClientCore {
    /// Like [`Self::connect`], for a connection that the caller has accepted. The client's worker
    /// threads read and write that socket directly.
    pub fn connect_socket(
        &self,
        host: &str,
        port: u16,
        options: &StreamOptions,
        handover: SocketHandover,
    ) -> SocketStream {
        let mut socket = Some(handover.socket);
        let target = self.create_connect_target(host, port);
        let result = target.map_err(StreamFailure::from).and_then(|target| {
            self.start_stream(target, options, |data_path, target| {
                let socket = socket.take().expect("the closure runs once");
                let reply = Some(handover.success_reply).filter(|reply| !reply.is_empty());
                data_path.create_stream(socket, target, handover.early_data, reply)
            })
        });
        SocketStream {
            client: self.clone(),
            failure: result.as_ref().err().cloned(),
            task: result.ok(),
            rejected_socket: socket,
        }
    }
}

impl SocketStream {
    /// Writes the success reply now, so that the application's first data accompanies the request.
    /// A later failure resets the socket. This does nothing if the client has rejected the request.
    pub fn reply_early(&mut self) {
        self.task.iter_mut().for_each(StreamTask::reply_early);
    }

    /// Returns once the destination has accepted the connection, or the stream has failed. Cancel-safe.
    pub async fn wait_until_open(&mut self) -> Result<(), StreamFailure> {
        if let Some(task) = &mut self.task
            && task.wait_until_open().await.is_ok()
        {
            return Ok(());
        }
        self.wait_for_result().await
    }

    /// Returns the address of an open stream's destination, if an exit has resolved a name and reported it.
    pub fn get_resolved_address(&self) -> Option<IpAddr> {
        self.task.as_ref()?.get_resolved_address()
    }

    /// Returns once both directions are complete, or the stream has failed. The socket's send buffer
    /// may still hold data. Cancel-safe.
    pub async fn wait_for_result(&mut self) -> Result<(), StreamFailure> {
        if let (Some(task), None) = (&mut self.task, &self.failure) {
            let cause = task.wait_for_result().await.err();
            self.failure = cause.map(|cause| self.client.record_failure(cause));
        }
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// Reports that the application has gone, although the caller still writes its last bytes to the
    /// socket's peer. `is_orderly` means that it closed its connection instead of aborting it.
    pub fn stop_receiving(&self, is_orderly: bool) {
        if let Some(task) = &self.task {
            task.stop_receiving(is_orderly);
        }
    }

    /// After a success, closes the socket once the application's TCP has acknowledged all data.
    pub async fn close(self) -> Result<(), StreamFailure> {
        match self.task {
            Some(task) => {
                let result = task.close_socket(&self.client.0.tasks).await;
                result.map_err(|cause| self.client.record_failure(cause))
            }
            None => self.failure.map_or(Ok(()), Err),
        }
    }

    /// After a failure, resets the socket once the application has read what was received. If the
    /// stream never opened, it returns the socket instead, for a failure reply.
    pub async fn abort(self) -> Option<TcpStream> {
        match self.task {
            Some(task) => task.abort_stream(&self.client.0.tasks).await,
            None => self.rejected_socket,
        }
    }
}
