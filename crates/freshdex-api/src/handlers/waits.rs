//! Ends requests that can wait for any length of time, when their client has gone or the node stops.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use freshdex_core::service::DISCONNECTION_GRACE_PERIOD;
use freshdex_core::{Error, ErrorKind};
use tokio::time::sleep;

use super::Request;
use crate::error::ApiError;
use crate::state::Api;

const DISCONNECTION_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Request<'_> {
    /// Runs `wait`, which has no effect unless it completes.
    pub async fn run_until_abandoned<T, E: Into<ApiError>>(
        &self,
        wait: impl Future<Output = Result<T, E>>,
    ) -> Result<T, ApiError> {
        let disconnection = async {
            sleep(DISCONNECTION_GRACE_PERIOD).await;
            while !self.is_disconnected.load(Relaxed) {
                sleep(DISCONNECTION_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = disconnection => Err(create_disconnection_error()),
            result = wait => result.map_err(Into::into),
            () = self.api.shutdown.cancelled() => Err(ApiError::node_stopping()),
        }
    }

    /// Polls `read` only while the connection is open. There is no grace period, because the request may have been in
    /// the socket for any length of time.
    pub async fn run_while_connected<T>(
        &self,
        read: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        // The connection looks for the end of its input only while the handler is pending.
        tokio::task::yield_now().await;
        let mut read = pin!(read);
        poll_fn(|context| match self.is_disconnected.load(Relaxed) {
            true => Poll::Ready(Err(create_disconnection_error())),
            false => read.as_mut().poll(context).map(Ok),
        })
        .await
    }
}

pub fn create_disconnection_error() -> ApiError {
    Error::unavailable("the client has closed its connection").into()
}

/// Runs `change`, which is safe to repeat and may continue on other nodes.
pub async fn run_until_shutdown<T>(
    api: &Api,
    change: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let message = "the node stops before the request has completed; repeat it on another node";
    let result = api.shutdown.run_until_cancelled(change).await;
    result.ok_or_else(|| Error::new(ErrorKind::OutcomeUnknown, message))?
}
