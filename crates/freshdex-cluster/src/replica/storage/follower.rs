//! A standby's background task: it installs its owner's manifests, which releases its memtables.
//!
//! A standby that is behind cannot install the newest manifest, because it has not reached that manifest's freeze. It
//! installs the checkpoints that it passes instead.

use std::sync::Arc;

use freshdex_core::{ErrorKind, Result};

use super::ReplicaStorage;
use super::checkpoint::Checkpoint;
use super::manifest::Manifest;
use crate::flow::throttle::TransferLimit;
use crate::replica::{EventSender, ReplicaEvent};

pub(crate) async fn follow_manifests(events: EventSender, storage: Arc<ReplicaStorage>) {
    let adopt_next = || async {
        let newest = storage.read_stored_manifest().await?;
        let Some(checkpoint) = storage.choose_checkpoint(&newest) else {
            return storage.adopt_newest(&events, newest).await;
        };
        // The standby reads no further until it has installed the checkpoint, and nobody repairs a checkpoint's objects.
        if let Err(error) = storage.adopt_checkpoint(&events, checkpoint).await
            && (storage.read_stored_manifest().await?.checkpoints).contains(&checkpoint)
        {
            events.send_event(ReplicaEvent::CatchUpFailed(error.clone()));
            return Err(error);
        }
        Ok(())
    };
    loop {
        while !storage.has_pending_manifest() {
            storage.housekeeping.notified().await;
        }
        events.retry_operation(adopt_next).await;
    }
}

impl ReplicaStorage {
    /// Returns the last new checkpoint that the standby has passed, or else the next one. Returns `None` if it should
    /// install `newest` itself.
    fn choose_checkpoint(&self, newest: &Manifest) -> Option<Checkpoint> {
        let frozen_through = self.signals.lock().frozen_through;
        if frozen_through >= newest.table.get_flushed_timestamp() {
            return None;
        }
        let installed_timestamp = self.get_manifest().table.get_flushed_timestamp();
        let checkpoints = newest.list_checkpoints_after(installed_timestamp);
        let passed = (checkpoints.iter()).rfind(|other| other.flushed_timestamp <= frozen_through);
        passed.or(checkpoints.first()).copied()
    }

    async fn adopt_checkpoint(
        self: &Arc<Self>,
        events: &EventSender,
        checkpoint: Checkpoint,
    ) -> Result<()> {
        let host = &events.host;
        let manifest = checkpoint
            .read_manifest(&host.transfer_store, self.key)
            .await?;
        let limit = TransferLimit::for_recovery(&host.transfer_throttle);
        self.adopt_manifest(events, manifest, &self.files, limit)
            .await
    }

    async fn adopt_newest(
        self: &Arc<Self>,
        events: &EventSender,
        manifest: Manifest,
    ) -> Result<()> {
        let limit = TransferLimit::for_background(&events.host.transfer_throttle);
        let result = self
            .adopt_manifest(events, manifest.clone(), &self.files, limit)
            .await;
        if let Err(error) = &result
            && error.kind == ErrorKind::Unavailable
            && self.lacks_only_replaced_files(&manifest).await?
        {
            // No object is lost. The announced revision is still pending, so the next iteration adopts the newer manifest.
            return Ok(());
        }
        result
    }

    /// Returns whether the cache lacks new files of `manifest`, and a newer stored manifest names none of them.
    async fn lacks_only_replaced_files(&self, manifest: &Manifest) -> Result<bool> {
        let newest = self.read_stored_manifest().await?;
        let installed = self.get_manifest();
        if manifest.revision <= installed.revision || newest.revision <= manifest.revision {
            return Ok(false);
        }
        let mut lacks_file = false;
        for file in manifest.table.list_files() {
            let names_file = |other: &Manifest| other.table.list_files().any(|named| named == file);
            if !names_file(&installed) && !self.files.is_cached(file).await {
                if names_file(&newest) {
                    return Ok(false);
                }
                lacks_file = true;
            }
        }
        Ok(lacks_file)
    }
}
