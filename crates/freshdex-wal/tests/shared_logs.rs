//! Random schedules of shards that join and leave a shared log, with uploads in any order, takeovers and collection.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_runtime::{Runtime, SimulatedEnvironment};
use freshdex_wal::{
    EpochEnds, LogContent, LogPosition, LogStream, Repetition, SegmentUpload, SharedLogWriter,
    Store, UploadOutcome, Urgency, WalWriter, find_shared_garbage, get_shared_log_directory,
    list_obsolete_segments, read_log, read_stream, remove_obsolete_sections,
};
use futures::TryStreamExt;
use object_store::memory::InMemory;

const SHARD_COUNT: u64 = 3;

type Records = Vec<(LogPosition, Vec<u8>)>;

struct Shard {
    directory: String,
    writer: WalWriter,
    /// The owner has lost its role.
    is_dropped: bool,
    records: Records,
    replay_point: LogPosition,
    /// What a claimant has read, and has yet to seal.
    claimed_log: Option<LogContent>,
    sealed_end: Option<LogPosition>,
}

impl Shard {
    async fn read_content(&self, store: &Store, ends: &EpochEnds) -> LogContent {
        let content = read_log(store, &self.directory, self.replay_point, 2, ends)
            .await
            .unwrap();
        self.check_content(&content);
        content
    }

    fn list_expected_records(&self, end: LogPosition) -> Records {
        let records = self.records.iter().cloned();
        records
            .filter(|(position, _)| (self.replay_point..end).contains(position))
            .collect()
    }

    fn check_content(&self, content: &LogContent) {
        let end = content.epochs[0].end;
        assert!(
            end >= self.writer.get_durable_end(),
            "{} ends at {end:?}",
            self.directory
        );
        assert_eq!(end, self.sealed_end.unwrap_or(end));
        let records = content
            .list_records()
            .map(|(position, record)| (*position, record.to_vec()));
        assert_eq!(Vec::from_iter(records), self.list_expected_records(end));
    }

    /// Returns whether the seal is in the shared log.
    async fn seal_log(&mut self, store: &Store) -> bool {
        let mut content = match self.claimed_log.take() {
            Some(content) => content,
            None => self.read_content(store, &EpochEnds::new()).await,
        };
        content.seal_epochs(store).await.unwrap();
        self.check_content(&content);
        self.sealed_end = Some(content.epochs[0].end);
        content.epochs[0].shared_end.is_some()
    }
}

/// Returns the number of links, of shards that were sealed in the shared log, and of its deleted objects.
async fn run_schedule(seed: u64) -> [usize; 3] {
    let runtime = Runtime::new(SimulatedEnvironment::new(seed, 1.0));
    let draw_value = |limit: u64| runtime.generate_random() % limit;
    let store = &Store::new(
        vec![Arc::new(InMemory::new())],
        runtime.clone(),
        Arc::default(),
    );
    let mut log = SharedLogWriter::new("index", runtime.generate_random());
    let log_directory = get_shared_log_directory("index", log.get_log_id());
    let mut shards = Vec::from_iter((0..SHARD_COUNT).map(|shard_id| {
        let directory = format!("index/{shard_id}/wal");
        Shard {
            writer: WalWriter::new(directory.clone(), 1, Duration::ZERO),
            directory,
            is_dropped: false,
            records: Vec::new(),
            replay_point: LogPosition::START,
            claimed_log: None,
            sealed_end: None,
        }
    }));
    // Each with its shard, unless it is of the shared log.
    let mut uploads = Vec::<(Option<u32>, SegmentUpload)>::new();
    let (mut now, mut counts) = (Duration::ZERO, [0; 3]);
    for step in 0..draw_value(1500) {
        let shard_id = draw_value(SHARD_COUNT) as u32;
        let shard = &mut shards[shard_id as usize];
        now += Duration::from_millis(draw_value(60));
        match draw_value(1000) {
            0..300 if !shard.is_dropped => {
                let repetition =
                    [Repetition::Enabled, Repetition::Suspended][draw_value(4) as usize / 3];
                shard.writer.set_policy(Duration::ZERO, repetition);
                let record = step.to_le_bytes().to_vec();
                let position = shard
                    .writer
                    .append_record(now, Urgency::Immediate, |buffer| buffer.extend(&record));
                shard.records.push((position, record));
                uploads.extend(
                    shard
                        .writer
                        .poll_segment(now, |_| {})
                        .map(|segment| (Some(shard_id), segment)),
                );
                if shard.writer.can_join_shared_log(now) {
                    uploads.push((
                        Some(shard_id),
                        log.add_member(now, shard_id, &mut shard.writer),
                    ));
                    counts[0] += 1;
                }
            }
            300..450 if log.list_epochs(shard_id).next().is_some() => {
                let segment = log.close_segment(now, |shard_id, _| {
                    let shard = &mut shards[shard_id as usize];
                    let idle_duration = Duration::from_secs(draw_value(16) / 15 * 10);
                    (!shard.is_dropped).then(|| {
                        shard.is_dropped = draw_value(100) == 0;
                        shard.writer.close_section(now + idle_duration, now, |_| {})
                    })
                });
                uploads.push((None, segment));
            }
            450..950 if uploads.len() as u64 > draw_value(8) => {
                let (shard_id, segment) = uploads.remove(draw_value(uploads.len() as u64) as usize);
                let position = segment.position;
                let positions = match (segment.upload_segment(store).await, shard_id) {
                    (UploadOutcome::Stored, Some(shard_id)) => vec![(shard_id, position)],
                    (UploadOutcome::Stored, None) => log.complete_upload(now, position),
                    _ => Vec::new(),
                };
                for (shard_id, position) in positions {
                    let shard = &mut shards[shard_id as usize];
                    if !shard.is_dropped {
                        shard.writer.complete_upload(now, position);
                    }
                }
            }
            950..975 if shard.claimed_log.is_none() => {
                let records = shard.list_expected_records(shard.writer.get_durable_end());
                if let Some((position, _)) = records.iter().nth_back(draw_value(4) as usize) {
                    shard.replay_point = *position;
                }
                let mut paths = list_obsolete_segments(
                    store.list_objects(&shard.directory).await,
                    shard.replay_point,
                );
                let log_starts =
                    BTreeMap::from_iter((0..).zip(shards.iter().map(|shard| shard.replay_point)));
                let objects = store.list_objects(&log_directory).await;
                let garbage =
                    find_shared_garbage(store, &log_directory, &objects, &log_starts).await;
                for path in garbage.obsolete_section_counts.keys() {
                    if draw_value(4) == 0 {
                        assert!(remove_obsolete_sections(store, path, &log_starts).await);
                    }
                }
                let shared_paths = garbage.obsolete_paths;
                counts[2] += shared_paths.len();
                paths.extend(shared_paths);
                paths.retain(|_| draw_value(4) > 0);
                store.delete_objects(&paths).await;
            }
            975..995 => drop(shard.read_content(store, &EpochEnds::new()).await),
            995..998 => {
                shard.claimed_log = Some(shard.read_content(store, &EpochEnds::new()).await)
            }
            998 => counts[1] += usize::from(shard.seal_log(store).await),
            _ => {}
        }
    }
    for shard in &mut shards {
        counts[1] += usize::from(shard.seal_log(store).await);
        shard.seal_log(store).await;
        let end = shard.sealed_end.unwrap();
        let ends = EpochEnds::from([(1, end.sequence)]);
        shard.read_content(store, &ends).await;
        let mut stream = LogStream::new(&shard.directory, ends, None);
        stream.follow_links(store, shard.replay_point).await;
        let segments: Vec<_> = read_stream(store, &stream, shard.replay_point)
            .try_collect()
            .await
            .unwrap();
        let records = segments.iter().flat_map(|segment| {
            segment
                .records
                .iter()
                .map(|record| (segment.position, record.to_vec()))
        });
        assert_eq!(Vec::from_iter(records), shard.list_expected_records(end));
    }
    counts
}

#[tokio::test(start_paused = true)]
async fn every_replay_has_the_durable_records_and_the_same_end() {
    let mut totals = [0; 3];
    for seed in 0..2000 {
        println!("seed {seed}");
        let counts = run_schedule(seed).await;
        totals = std::array::from_fn(|index| totals[index] + counts[index]);
    }
    assert!(totals.iter().all(|total| *total > 1000), "{totals:?}");
}

/// The owner confirms the epoch of shard 1 between the two takeovers, and so votes for the segment.
#[tokio::test(start_paused = true)]
async fn takeover_trusts_no_seal_of_an_earlier_takeover() {
    let runtime = Runtime::new(SimulatedEnvironment::new(0, 1.0));
    let objects = Arc::new(InMemory::new());
    let store = &Store::new(vec![objects], runtime, Arc::default());
    let mut log = SharedLogWriter::new("index", 1);
    let log_directory = get_shared_log_directory("index", log.get_log_id());
    let directories = ["index/0/wal", "index/1/wal"];
    let mut writers = directories.map(|path| WalWriter::new(path.to_owned(), 1, Duration::ZERO));
    let mut now = Duration::ZERO;
    for (shard_id, writer) in (0..).zip(&mut writers) {
        writer.set_policy(Duration::ZERO, Repetition::Enabled);
        while !writer.can_join_shared_log(now) {
            now += Duration::from_millis(10);
            writer.append_record(now, Urgency::Immediate, |buffer| buffer.push(0));
            let segment = writer.poll_segment(now, |_| {}).unwrap();
            let position = segment.position;
            segment.upload_segment(store).await;
            writer.complete_upload(now, position);
        }
        let link = log.add_member(now, shard_id, writer);
        link.upload_segment(store).await;
    }
    writers[1].append_record(now, Urgency::Immediate, |buffer| buffer.push(7));
    let segment = log.close_segment(now, |shard_id, _| {
        Some(writers[shard_id as usize].close_section(now, now, |_| {}))
    });
    let take_over = async |directory| {
        let ends = EpochEnds::new();
        let content = read_log(store, directory, LogPosition::START, 2, &ends);
        let mut content = content.await.unwrap();
        content.seal_epochs(store).await.unwrap();
        content
    };

    let _first_content = take_over(directories[0]).await;
    assert!(!store.list_objects(&log_directory).await.is_empty());
    store
        .delete_objects(std::slice::from_ref(&segment.path))
        .await;
    let outcome = segment.upload_segment(store).await;
    assert!(matches!(outcome, UploadOutcome::Stored));

    let content = take_over(directories[1]).await;
    assert_eq!(content.list_records().last().unwrap().1[..], [7]);
}
