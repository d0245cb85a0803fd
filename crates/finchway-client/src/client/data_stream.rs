//! Streams that the caller reads and writes itself.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use finchway_protocol::message::{Target, TargetKind};
use finchway_transport::LocalStream;
use futures_util::{FutureExt, TryFutureExt};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::{SetOnce, oneshot},
    time::sleep,
};

use super::ClientCore;
use crate::{
    driver::StreamTask, error::StreamError, failure::StreamFailure, options::StreamOptions,
};

type ResultCell = SetOnce<Result<(), StreamFailure>>;

/// An open stream. It survives the loss of its circuit, and ends as a TCP connection does: a shutdown
/// closes only the sending direction, and a broken stream gives an error after all received data.
pub struct DataStream {
    io: LocalStream,
    result: Arc<ResultCell>,
    /// Takes a delay, after which the stream ends at once and its undelivered data is discarded.
    pub(super) discard_sender: Option<oneshot::Sender<Duration>>,
}

impl ClientCore {
    /// Opens a stream to `host`, which is an IP address, a name that the exit resolves, or an
    /// endpoint's name. Returns once the destination has accepted the connection.
    pub async fn connect(
        &self,
        host: &str,
        port: u16,
        options: &StreamOptions,
    ) -> Result<DataStream, StreamFailure> {
        let target = self.create_connect_target(host, port)?;
        self.open_data_stream(target, options).await
    }

    pub(super) async fn open_data_stream(
        &self,
        target: Target,
        options: &StreamOptions,
    ) -> Result<DataStream, StreamFailure> {
        let (mut io, is_datagram) = (None, target.kind == TargetKind::Datagram);
        let mut task = self.start_stream(target, options, |data_path, target| {
            let (stream, application) = data_path.create_local_stream(target)?;
            io = Some(application);
            Ok(stream)
        })?;
        let io = io.expect("start_stream has created the stream");
        if let Err(cause) = task.wait_until_open().await {
            task.abort_stream(&self.0.tasks).await;
            return Err(self.record_failure(match cause {
                StreamError::ExitPolicy if is_datagram => StreamError::DatagramPolicy,
                cause => cause,
            }));
        }
        let result = Arc::new(ResultCell::new());
        let driver = self.clone().drive_stream(task, result.clone());
        let (discard_sender, discard_delay) = oneshot::channel();
        self.0.tasks.spawn_task(async move {
            tokio::select! {
                () = driver => {}
                Ok(()) = discard_delay.and_then(|delay| sleep(delay).map(Ok)) => {}
            }
        });
        Ok(DataStream {
            io,
            result,
            discard_sender: Some(discard_sender),
        })
    }

    async fn drive_stream(self, mut task: StreamTask, cell: Arc<ResultCell>) {
        let set_result = |result: Result<(), StreamError>| {
            let _ = cell.set(result.map_err(|cause| self.record_failure(cause)));
        };
        match task.wait_for_result().await {
            // The far end has finished, but a shutdown can still drop what the caller has not read.
            Ok(()) => set_result(task.close_socket(&self.0.tasks).await),
            Err(cause) => {
                set_result(Err(cause));
                task.abort_stream(&self.0.tasks).await;
            }
        }
    }
}

impl DataStream {
    pub(super) fn reset(self) {
        self.io.reset();
    }

    /// Waits until both directions have ended and the destination has acknowledged every byte, or
    /// returns the cause of a reset. Call it after a shutdown and the end of file, or after an error.
    pub async fn wait_for_result(&self) -> Result<(), StreamFailure> {
        self.result.wait().await.clone()
    }
}

impl AsyncRead for DataStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_read(context, buffer)
    }
}

impl AsyncWrite for DataStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(context)
    }
}
