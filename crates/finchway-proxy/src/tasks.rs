//! The tasks of one server's connections.

use tokio_util::{
    sync::CancellationToken,
    task::{TaskTracker, task_tracker::TaskTrackerToken},
};

/// A clone refers to the same group.
#[derive(Clone, Default)]
pub struct TaskGroup {
    cancellation: CancellationToken,
    tracker: TaskTracker,
    shutdown_tokens: TaskTracker,
}

impl TaskGroup {
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        // Each async wrapper would otherwise reserve space for another copy of `task`.
        let task = Box::pin(task);
        self.tracker
            .spawn(self.cancellation.clone().run_until_cancelled_owned(task));
    }

    /// Makes [`Self::wait_for_shutdown_tokens`] wait until the token is dropped.
    pub fn delay_shutdown(&self) -> TaskTrackerToken {
        self.shutdown_tokens.token()
    }

    pub async fn wait_for_shutdown_tokens(&self) {
        self.shutdown_tokens.close();
        self.shutdown_tokens.wait().await;
    }

    /// Cancels the current tasks and any that are spawned later.
    pub fn cancel_tasks(&self) {
        self.cancellation.cancel();
        self.tracker.close();
    }

    /// Returns once [`Self::cancel_tasks`] has been called and every task has been dropped.
    pub async fn wait_stopped(&self) {
        self.tracker.wait().await;
    }
}
