//! A group of tasks that are cancelled together.

use anyhow::Result;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

#[derive(Clone, Default)]
pub struct Tasks {
    tracker: TaskTracker,
    cancellation: CancellationToken,
}

impl Tasks {
    /// Spawns `task`, and logs its error.
    ///
    /// Cancellation takes precedence over the task's own events, so a task never observes the
    /// sockets that other cancelled tasks close.
    pub fn spawn(&self, task: impl Future<Output = Result<()>> + Send + 'static) -> JoinHandle<()> {
        let cancellation = self.cancellation.clone();
        self.tracker.spawn(async move {
            tokio::select! {
                biased;
                () = cancellation.cancelled() => {}
                result = task => if let Err(error) = result {
                    tracing::error!("the load generator failed: {error:#}");
                },
            }
        })
    }

    /// Cancels every task and waits until all have been dropped.
    pub async fn cancel_all(&self) {
        self.cancellation.cancel();
        self.tracker.close();
        self.tracker.wait().await;
    }
}
