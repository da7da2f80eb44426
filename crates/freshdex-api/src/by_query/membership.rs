//! Ends a task whose node was removed from the cluster. Other nodes have then reported the task as ended.
//!
//! A partitioned node cannot learn of its removal, so the task's batches count as abandoned while the coordinator does
//! not confirm the membership. The gateway then refuses those that are queued or aborted, instead of sending them.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use freshdex_core::service::Service;
use freshdex_core::{Error, Result};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Together with [`POLL_INTERVAL`], below the 1 s of silence after which the coordinator removes a member.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(700);
const JOIN_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns a revision of the cluster state that lists this node. A restarted node serves clients before it has joined.
pub async fn wait_for_membership(service: &dyn Service) -> Result<u64> {
    let start_time = Instant::now();
    loop {
        let members = service.fetch_members().await?;
        if members.is_member_since(service.get_process_id(), members.revision) {
            return Ok(members.revision);
        }
        if start_time.elapsed() >= JOIN_TIMEOUT {
            return Err(Error::unavailable(format!(
                "the node has not joined the cluster within {JOIN_TIMEOUT:?}"
            )));
        }
        sleep(POLL_INTERVAL).await;
    }
}

pub(super) struct MembershipMonitor<'a> {
    service: &'a dyn Service,
    /// Of the cluster state.
    start_revision: u64,
    /// Set unless the coordinator has confirmed the membership within the timeout of the last poll.
    pub is_unconfirmed: Arc<AtomicBool>,
    /// Cancelled once the node is known to have been outside the cluster since `start_revision`.
    pub removal: CancellationToken,
}

impl<'a> MembershipMonitor<'a> {
    pub fn new(service: &'a dyn Service, start_revision: u64) -> Self {
        Self {
            service,
            start_revision,
            is_unconfirmed: Arc::default(),
            removal: CancellationToken::new(),
        }
    }

    /// Stays true once it was true, because a restarted coordinator does not know of earlier absences.
    pub async fn has_left_cluster(&self) -> Result<bool> {
        if !self.removal.is_cancelled() {
            let members = self.service.fetch_members().await?;
            if !members.is_member_since(self.service.get_process_id(), self.start_revision) {
                self.is_unconfirmed.store(true, Relaxed);
                self.removal.cancel();
            }
        }
        Ok(self.removal.is_cancelled())
    }

    pub async fn poll_coordinator(&self) -> ! {
        loop {
            sleep(POLL_INTERVAL).await;
            let mut check = pin!(self.has_left_cluster());
            let result = timeout(CONFIRMATION_TIMEOUT, &mut check).await;
            self.is_unconfirmed
                .store(!matches!(result, Ok(Ok(false))), Relaxed);
            if result.is_err() {
                // A late reply can still show a removal.
                _ = check.await;
            }
        }
    }
}
