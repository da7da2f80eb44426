//! Decides whether a stored WAL object makes its segment durable.
//!
//! The seals of a later owner refuse the PUT, but one lost seal would admit it. So after the PUT's reply, the other
//! nodes ([`super::epoch_confirmation`]) or the manifest must show that nobody has sealed the epoch.

use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::{Error, Result};
use freshdex_runtime::Executor;
use freshdex_wal::store::RequestClass;
use freshdex_wal::{
    Epoch, POOLS_DIRECTORY, SegmentUpload, UploadOutcome, create_link_marker, is_link_size,
};
use futures::FutureExt;
use futures::future::join_all;
use tokio::sync::oneshot;

use super::storage::manifest::{Manifest, ManifestObject, get_manifest_path};
use super::{EventSender, OPERATION_RETRY_DELAY, ReplicaEvent, ReplicaHost};

/// An upload that takes longer ends the epoch. The store may never accept the segment, and a seal in its place aborts
/// its batches, whose requests have timed out, and lets later ones commit.
const SEGMENT_UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);

/// The manifests are read if the other nodes have not confirmed the epochs by then.
const COORDINATOR_ANSWER_TIMEOUT: Duration = Duration::from_millis(100);

/// The epochs of the last segment of a log that several shards write.
#[derive(Default)]
pub(super) struct SegmentMembers(Vec<(EventSender, Epoch)>);

impl SegmentMembers {
    /// Returns the epochs that wait for `segment`: its own `members`, and those of a segment that it repeats.
    pub(super) fn add_segment(
        &mut self,
        segment: &SegmentUpload,
        mut members: Vec<(EventSender, Epoch)>,
    ) -> Vec<(EventSender, Epoch)> {
        let previous = std::mem::replace(&mut self.0, members.clone());
        if segment.repeats_predecessor {
            members.extend(previous);
            members.sort_by_key(|(events, epoch)| (events.key, *epoch));
            members.dedup_by_key(|(events, epoch)| (events.key, *epoch));
        }
        members
    }
}

/// Returns whether `segment` is stored for `members`, which are the epochs that wait for it. Otherwise they must end,
/// and later owners decide that. If only some of them may have been sealed, those are fenced before it returns.
pub(super) async fn store_segment(
    host: &ReplicaHost,
    segment: SegmentUpload,
    members: &[(EventSender, Epoch)],
) -> bool {
    let (path, is_link) = (
        segment.path.clone(),
        is_link_size(segment.content.len() as u64),
    );
    let has_fragments = segment.has_fragments;
    let is_pooled = path.starts_with(POOLS_DIRECTORY);
    let upload = async {
        match segment.upload_segment(&host.control_store).await {
            UploadOutcome::Stored if has_fragments && has_ended_epoch(members).await => false,
            UploadOutcome::Stored if !host.config.confirms_stored_segments => true,
            UploadOutcome::Stored => {
                let fenced_count = fence_replaced_members(host, members, is_pooled).await;
                members.is_empty() || fenced_count < members.len()
            }
            UploadOutcome::ReadBack if is_pooled => {
                list_unconfirmed_members(members, true).await.is_empty()
            }
            UploadOutcome::ReadBack => confirm_epochs(members).await,
            UploadOutcome::Fenced => false,
        }
    };
    let outcome = host
        .runtime
        .run_with_timeout(SEGMENT_UPLOAD_TIMEOUT, upload)
        .await;
    if outcome.is_none() {
        tracing::warn!(
            path,
            "WAL segment was not stored within {SEGMENT_UPLOAD_TIMEOUT:?}; ending the epoch"
        );
    }
    let is_stored = outcome == Some(true);
    if is_stored && is_link {
        let (runtime, store) = (
            host.runtime.clone(),
            host.control_store.with_class(RequestClass::Log),
        );
        let task = async move {
            let creation = create_link_marker(&store, &path);
            runtime
                .run_with_timeout(SEGMENT_UPLOAD_TIMEOUT, creation)
                .await;
        };
        host.runtime.spawn_task(Executor::Control, task.boxed());
    }
    is_stored
}

/// Fences the `members` whose seal can have preceded this call. Returns their number.
pub(super) async fn fence_replaced_members(
    host: &ReplicaHost,
    members: &[(EventSender, Epoch)],
    is_pooled: bool,
) -> usize {
    let Some((events, _)) = members.first() else {
        return 0;
    };
    let cluster_version = host.endpoint.state.load().get_cluster_version();
    let read_manifests = async {
        let unconfirmed = list_unconfirmed_members(members, is_pooled).await;
        (unconfirmed.iter()).for_each(|events| events.send_event(ReplicaEvent::Fenced));
        unconfirmed.len()
    };
    // A coordinator of an earlier release answers on its lease alone.
    if cluster_version < ClusterVersion::V5 {
        return read_manifests.await;
    }
    let (sender, confirmation) = oneshot::channel();
    let epochs = members.iter().map(|(events, epoch)| (events.key, *epoch));
    events.send_event(ReplicaEvent::ConfirmationNeeded(epochs.collect(), sender));
    let read_after_timeout = async {
        host.runtime.sleep(COORDINATOR_ANSWER_TIMEOUT).await;
        read_manifests.await
    };
    tokio::select! {
        biased;
        Ok(()) = confirmation => 0,
        fenced_count = read_after_timeout => fenced_count,
    }
}

/// Can be cancelled, because it reports no failure. With `fails_fast`, an unreadable manifest counts as a replaced one,
/// so that it delays no other index.
async fn list_unconfirmed_members(
    members: &[(EventSender, Epoch)],
    fails_fast: bool,
) -> Vec<&EventSender> {
    let checks = members.iter().map(|(events, epoch)| async move {
        loop {
            match is_newest_epoch(events, *epoch).await {
                Ok(is_newest) => return (!is_newest).then_some(events),
                // The replicas of a deleted index are closed.
                Err(_) if events.host.find_index(events.key).is_err() => return None,
                Err(_) if fails_fast => return Some(events),
                Err(_) => events.host.runtime.sleep(OPERATION_RETRY_DELAY).await,
            }
        }
    });
    join_all(checks).await.into_iter().flatten().collect()
}

async fn confirm_epochs(members: &[(EventSender, Epoch)]) -> bool {
    let checks = members
        .iter()
        .map(|(events, epoch)| events.retry_operation(|| is_newest_epoch(events, *epoch)));
    !join_all(checks).await.contains(&false)
}

/// Unlike [`confirm_epochs`], this accepts a successor that has only claimed the manifest, as in a handover.
async fn has_ended_epoch(members: &[(EventSender, Epoch)]) -> bool {
    let checks = members.iter().map(|(events, epoch)| async move {
        let manifest = events
            .retry_operation(|| read_manifest(events, *epoch))
            .await;
        manifest.epoch_ends.contains_key(epoch) || manifest.replay_point.epoch > *epoch
    });
    join_all(checks).await.contains(&true)
}

async fn is_newest_epoch(events: &EventSender, epoch: Epoch) -> Result<bool> {
    Ok(read_manifest(events, epoch).await?.epoch == epoch)
}

/// Fails if the manifest is missing, corrupt or older than `epoch`, because the lost one can have a later claim.
async fn read_manifest(events: &EventSender, epoch: Epoch) -> Result<Manifest> {
    let (host, key) = (&events.host, events.key);
    let store = host.control_store.with_class(RequestClass::Log);
    let object = ManifestObject::new(&store, &host.find_index(key)?, key);
    let manifest = object.read_existing_manifest().await?.value;
    let stored_epoch = manifest.epoch;
    if stored_epoch < epoch {
        return Err(Error::unavailable(format!(
            "object {} has epoch {stored_epoch}, but epoch {epoch} was claimed",
            get_manifest_path(key)
        )));
    }
    Ok(manifest)
}
