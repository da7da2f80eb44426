//! Store requests whose results the control loop collects.

use std::sync::Arc;

use freshdex_runtime::{Executor, TaskHandle};
use tokio::sync::oneshot;

use super::{CoordinatorEvent, CoordinatorHost};

/// Dropping it cancels the task and discards its result, so a result never reaches a later role of the node.
pub(super) struct StoreTask<T> {
    result: oneshot::Receiver<T>,
    _task: TaskHandle,
}

impl<T: Send + 'static> StoreTask<T> {
    pub(super) fn spawn<F>(
        host: &Arc<CoordinatorHost>,
        create_task: impl FnOnce(Arc<CoordinatorHost>) -> F,
    ) -> Self
    where
        F: Future<Output = T> + Send + 'static,
    {
        let (sender, result) = oneshot::channel();
        let task = create_task(host.clone());
        let task_host = host.clone();
        let handle = host.runtime.spawn(Executor::Control, async move {
            drop(sender.send(task.await));
            task_host.send_event(CoordinatorEvent::Wake);
        });
        Self {
            result,
            _task: handle,
        }
    }

    /// Empties `slot` and returns the result, if its task has finished.
    pub(super) fn take_result(slot: &mut Option<Self>) -> Option<T> {
        let result = slot.as_mut()?.result.try_recv().ok()?;
        *slot = None;
        Some(result)
    }

    pub(super) async fn wait_for_result(mut self) -> Option<T> {
        (&mut self.result).await.ok()
    }
}
