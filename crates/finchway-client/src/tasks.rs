//! The background tasks of one client.

use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

/// A clone refers to the same group.
#[derive(Clone, Default)]
pub struct TaskGroup(CancellationToken);

impl TaskGroup {
    pub fn spawn_task(
        &self,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> JoinHandle<Option<()>> {
        // Each async wrapper would otherwise reserve space for another copy of `task`.
        tokio::spawn(self.0.clone().run_until_cancelled_owned(Box::pin(task)))
    }

    /// Cancels the current tasks and any that are spawned later.
    pub fn cancel_tasks(&self) {
        self.0.cancel();
    }
}
