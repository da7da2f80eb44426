//! Verifies the open files of a replica in the background.
//!
//! Patches and merges verify what they copy, but queries verify nothing. Scrubbing bounds how long they can read a file
//! that has changed in the cache. See `journal/cache-corruption.md`.

use std::sync::Weak;
use std::time::Duration;

use freshdex_core::Result;
use freshdex_runtime::Pool;
use freshdex_shard::FileReference;

use super::ReplicaStorage;
use crate::replica::{EventSender, ReplicaEvent, ReplicaHost};

const DELAY_BEFORE_PASS: Duration = Duration::from_secs(30);
/// For all replicas of a node together.
const BYTES_PER_SECOND: f64 = (32 << 20) as f64;
const STEP_BYTES: usize = 4 << 20;
/// The cost of a small file is its wake-ups, and a node with many indexes has thousands of them.
const MIN_STEP_DELAY: Duration = Duration::from_millis(20);

/// Ends at the first corrupt file, after which the replica is opened again.
pub(crate) async fn scrub_files(events: EventSender, storage: Weak<ReplicaStorage>) {
    loop {
        events.host.runtime.sleep(DELAY_BEFORE_PASS).await;
        let Some(manifest) = storage.upgrade().map(|storage| storage.get_manifest()) else {
            return;
        };
        for file in manifest.table.list_files().collect::<Vec<_>>() {
            if let Err(error) = scrub_file(&events.host, &storage, file).await {
                return events.send_event(ReplicaEvent::CacheCorrupt(error));
            }
        }
    }
}

/// Holds the file only during a step, so that a merge that replaces it frees its disk space.
async fn scrub_file(
    host: &ReplicaHost,
    storage: &Weak<ReplicaStorage>,
    file: &FileReference,
) -> Result<()> {
    let size_bytes = file.size_bytes as usize;
    let mut checksum = 0;
    for offset in (0..size_bytes).step_by(STEP_BYTES) {
        let range = offset..size_bytes.min(offset + STEP_BYTES);
        let delay = Duration::from_secs_f64(range.len() as f64 / BYTES_PER_SECOND);
        let storage = storage.clone();
        let name = file.name.clone();
        let extend_checksum = move || {
            let content = storage.upgrade()?.shard.find_queried_file(&name)?;
            Some(content.extend_checksum(checksum, range))
        };
        let _guard = host.scrub_lock.lock().await;
        match host.runtime.run_job(Pool::Flush, extend_checksum).await {
            Some(extended_checksum) => checksum = extended_checksum,
            None => return Ok(()),
        }
        host.runtime.sleep(delay.max(MIN_STEP_DELAY)).await;
    }
    file.verify_checksum(file.size_bytes, checksum)
}
