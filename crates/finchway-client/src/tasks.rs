//! The background tasks of one client.

use tokio::{
    runtime::{EnterGuard, Handle},
    task::JoinHandle,
};
use tokio_util::sync::CancellationToken;

/// A clone refers to the same group.
#[derive(Clone)]
pub struct TaskGroup {
    cancellation: CancellationToken,
    /// That of the client's start. A caller's runtime may block or end sooner.
    runtime: Handle,
}

impl Default for TaskGroup {
    fn default() -> Self {
        Self {
            cancellation: CancellationToken::new(),
            runtime: Handle::current(),
        }
    }
}

impl TaskGroup {
    pub fn spawn_task(
        &self,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> JoinHandle<Option<()>> {
        // Each async wrapper would otherwise reserve space for another copy of `task`.
        let task = (self.cancellation.clone()).run_until_cancelled_owned(Box::pin(task));
        self.runtime.spawn(task)
    }

    /// Binds new timers to the tasks' runtime.
    pub fn enter_runtime(&self) -> EnterGuard<'_> {
        self.runtime.enter()
    }

    /// Cancels the current tasks and any that are spawned later.
    pub fn cancel_tasks(&self) {
        self.cancellation.cancel();
    }
}
