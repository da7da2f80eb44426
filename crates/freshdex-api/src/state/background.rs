//! The thread that runs tasks and forwarded calls, and closes expired contexts.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshdex_core::Error;
use freshdex_runtime::spawn_http_thread;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{LocalSet, spawn_local};

use super::Api;
use super::call::serve_encoded_call;

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

type Job = Box<dyn FnOnce(Arc<Api>) -> LocalBoxFuture<'static, ()> + Send>;

/// The thread ends when this is dropped with all its clones.
#[derive(Clone)]
pub struct BackgroundThread(mpsc::UnboundedSender<Job>);

impl BackgroundThread {
    /// Returns the handle, and the function that starts the thread for the [`Api`] that owns the handle.
    pub fn prepare_thread() -> (Self, impl FnOnce(&Arc<Api>) -> io::Result<()>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let start_thread = |api: &Arc<Api>| {
            register_call_handler(api);
            let weak_api = Arc::downgrade(api);
            spawn_http_thread(async move || {
                LocalSet::new()
                    .run_until(run_jobs(weak_api, receiver))
                    .await
            })
        };
        (Self(sender), start_thread)
    }

    pub fn spawn_job<F: Future<Output = ()> + 'static>(
        &self,
        job: impl FnOnce(Arc<Api>) -> F + Send + 'static,
    ) {
        _ = self.0.send(Box::new(|api| job(api).boxed_local()));
    }
}

fn register_call_handler(api: &Arc<Api>) {
    let weak_api = Arc::downgrade(api);
    api.service.set_call_handler(Box::new(move |call| {
        let (mut sender, reply) = oneshot::channel();
        if let Some(api) = weak_api.upgrade() {
            api.background.spawn_job(async move |api| {
                tokio::select! {
                    biased;
                    reply = serve_encoded_call(&api, &call) => drop(sender.send(reply)),
                    () = sender.closed() => {}
                }
            });
        }
        Box::pin(async {
            reply
                .await
                .map_err(|_| Error::unavailable("the node is stopping"))?
        })
    }));
}

async fn run_jobs(weak_api: Weak<Api>, mut jobs: mpsc::UnboundedReceiver<Job>) {
    let mut expiry_timer = tokio::time::interval(EXPIRY_INTERVAL);
    loop {
        let job = tokio::select! {
            job = jobs.recv() => job,
            _ = expiry_timer.tick() => None,
        };
        let Some(api) = weak_api.upgrade() else {
            return;
        };
        match job {
            Some(job) => drop(spawn_local(job(api))),
            None => {
                api.contexts.scrolls.remove_expired();
                api.contexts.points_in_time.remove_expired();
            }
        }
    }
}
