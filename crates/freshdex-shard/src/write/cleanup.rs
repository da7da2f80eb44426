//! Frees memory between batches. Nothing here changes an answer, so each replica does it at its own time.

use std::sync::Arc;

use freshdex_core::Result;
use parking_lot::Mutex;

use super::ShardWriter;
use crate::directory::DirectoryCopy;
use crate::timeline::Timeline;

/// A rebuild follows the writer until a round has at most this many rows, or for [`MAX_ROUND_COUNT`] rounds.
const MAX_LAST_ROUND_ROW_COUNT: usize = 4096;
const MAX_ROUND_COUNT: usize = 16;

/// Is empty while its rebuild runs.
pub(super) type RebuildOutput = Arc<Mutex<Option<Result<DirectoryCopy>>>>;

/// CPU-bound work for a background thread: builds a smaller row directory for [`ShardWriter::run_cleanup`].
pub struct DirectoryRebuild {
    timeline: Arc<Mutex<Timeline>>,
    output: RebuildOutput,
}

impl DirectoryRebuild {
    pub fn run(self) {
        let result = self.copy_directory();
        *self.output.lock() = Some(result);
    }

    fn copy_directory(&self) -> Result<DirectoryCopy> {
        let get_point = || self.timeline.lock().get_newest_point().clone();
        let mut copy = DirectoryCopy::new(&get_point())?;
        for _ in 0..MAX_ROUND_COUNT {
            if copy.copy_changes(&get_point())? <= MAX_LAST_ROUND_ROW_COUNT {
                break;
            }
        }
        Ok(copy)
    }
}

impl ShardWriter {
    /// Returns a rebuild if much of the row directory is unused. The caller must run it.
    pub fn plan_rebuild(&mut self) -> Option<DirectoryRebuild> {
        // The record of another shard's key hides older ones only while the directory has its version.
        let is_due = self.rebuild.is_none()
            && !self.needs_moves()
            && self.rows.directory.is_oversized(self.min_unused_id_count)
            && !self.shard.get_table().manifest.has_inherited_files();
        is_due.then(|| DirectoryRebuild {
            timeline: self.shard.timeline.clone(),
            output: self.rebuild.insert(RebuildOutput::default()).clone(),
        })
    }

    /// Returns whether [`Self::run_cleanup`] would adopt a rebuilt directory.
    pub fn has_finished_rebuild(&self) -> bool {
        self.rebuild
            .as_ref()
            .is_some_and(|output| output.lock().is_some())
    }

    /// Returns whether earlier batches have left memory that only another batch or [`Self::run_cleanup`] frees.
    pub fn has_garbage(&self) -> bool {
        self.rows.directory.has_garbage()
    }

    /// Adopts a rebuilt directory, and frees what only released snapshots could read. After an error, the shard must
    /// be reopened.
    pub fn run_cleanup(&mut self) -> Result<()> {
        let point = self.shard.timeline.lock().get_newest_point().clone();
        assert_eq!(point.version, self.version, "a batch has failed");
        if let Some(copy) = self
            .rebuild
            .as_ref()
            .and_then(|output| output.lock().take())
        {
            self.rebuild = None;
            let mut copy = copy?;
            copy.copy_changes(&point)?;
            let new_point = copy.writer.finish_batch(point.timestamp, point.version);
            self.rows
                .unmapped_names
                .truncate_rows(new_point.row_id_bound);
            self.context = self.context.with_directory(new_point.directory.clone());
            let old_writer = std::mem::replace(&mut self.rows.directory, copy.writer);
            self.shard.timeline.lock().replace_directory(
                self.context.clone(),
                new_point,
                old_writer,
            );
            return Ok(());
        }
        // Freeing garbage retires more, which only a later commit point makes unreachable.
        let new_point = self
            .rows
            .directory
            .finish_batch(point.timestamp, point.version);
        drop(point);
        let mut timeline = self.shard.timeline.lock();
        timeline.push_point(new_point);
        timeline.trim_points(usize::MAX);
        drop(timeline);
        self.rows.directory.reclaim_all_garbage();
        Ok(())
    }
}
