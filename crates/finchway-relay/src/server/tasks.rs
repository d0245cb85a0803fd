//! Runs a daemon's tasks: public-key work on its own threads, the rest on the caller's runtime.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::sync::CancellationToken;

/// Spawns from any thread, the data path's included.
pub struct Tasks {
    control_runtime: Handle,
    /// Separate, so that a handshake backlog does not delay new streams on open circuits.
    /// `None` only during the drop.
    handshake_runtime: Option<Runtime>,
    cancellation: CancellationToken,
}

impl Tasks {
    pub fn start(handshake_thread_count: usize) -> io::Result<Self> {
        let handshake_runtime = Builder::new_multi_thread()
            .worker_threads(handshake_thread_count.max(1))
            .thread_name("handshake")
            .enable_all()
            .build()?;
        Ok(Self {
            control_runtime: Handle::current(),
            handshake_runtime: Some(handshake_runtime),
            cancellation: CancellationToken::new(),
        })
    }

    pub fn spawn_control(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_on(&self.control_runtime, task);
    }

    pub fn spawn_handshake(&self, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(runtime) = &self.handshake_runtime {
            self.spawn_on(runtime.handle(), task);
        }
    }

    pub fn cancel_all(&self) {
        self.cancellation.cancel();
    }

    fn spawn_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        // Boxed, because the wrapper would otherwise store the future twice.
        runtime.spawn(
            self.cancellation
                .clone()
                .run_until_cancelled_owned(Box::pin(task)),
        );
    }
}

impl Drop for Tasks {
    /// A plain drop of a runtime blocks, which is not permitted inside a task.
    fn drop(&mut self) {
        if let Some(runtime) = self.handshake_runtime.take() {
            runtime.shutdown_background();
        }
    }
}
