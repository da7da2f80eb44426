//! Group commit, fencing and replay against an in-memory object store.

use std::sync::Arc;
use std::time::Duration;

use freshdex_runtime::{Runtime, SimulatedEnvironment};
use freshdex_wal::{
    LogPosition, SegmentUpload, Store, UploadOutcome, Urgency, WalWriter, delete_segments_before,
    seal_and_replay,
};
use object_store::memory::InMemory;

const INTERVAL: Duration = Duration::from_millis(10);

fn create_store() -> Store {
    let runtime = Runtime::new(SimulatedEnvironment::new(1, 1.0));
    Store::new(
        vec![Arc::new(InMemory::new()), Arc::new(InMemory::new())],
        runtime,
        Arc::default(),
    )
}

/// Returns one closed segment per element of `records`.
fn close_segments(writer: &mut WalWriter, records: &[&str]) -> Vec<SegmentUpload> {
    let close_segment = |record: &&str| {
        writer.append_record(Duration::ZERO, Urgency::Immediate, |buffer| {
            buffer.extend(record.as_bytes())
        });
        writer
            .poll_segment(writer.get_upload_deadline().unwrap())
            .unwrap()
    };
    records.iter().map(close_segment).collect()
}

async fn replay_log(store: &Store, new_epoch: u64) -> Vec<bytes::Bytes> {
    let records = seal_and_replay(store, "wal", LogPosition::START, new_epoch)
        .await
        .unwrap();
    records.into_iter().map(|(_, record)| record).collect()
}

#[test]
fn durable_end_does_not_pass_unfinished_upload() {
    let mut writer = WalWriter::new("wal".into(), 1, INTERVAL);
    let segments = close_segments(&mut writer, &["a", "b", "c"]);
    writer.complete_upload(segments[1].position);
    assert_eq!(writer.get_durable_end(), segments[0].position);
    writer.complete_upload(segments[0].position);
    assert_eq!(writer.get_durable_end(), segments[2].position);
}

#[test]
fn writer_closes_one_segment_per_interval_and_none_when_idle() {
    let mut writer = WalWriter::new("wal".into(), 1, INTERVAL);
    let mut segment_count = 0;
    for elapsed_ms in 0..2000 {
        let now = Duration::from_millis(elapsed_ms);
        if elapsed_ms <= 1000 {
            writer.append_record(now, Urgency::Immediate, |buffer| buffer.push(1));
        }
        if let Some(segment) = writer.poll_segment(now) {
            writer.complete_upload(segment.position);
            segment_count += 1;
        }
    }
    assert_eq!(segment_count, 101);
}

#[tokio::test(start_paused = true)]
async fn replay_ends_at_first_gap_and_former_owner_cannot_fill_it() {
    let store = create_store();
    let mut segments = close_segments(
        &mut WalWriter::new("wal".into(), 1, INTERVAL),
        &["a", "b", "c"],
    );
    let delayed_segment = segments.remove(1);
    for segment in segments {
        assert_eq!(segment.upload_segment(&store).await, UploadOutcome::Stored);
    }
    assert_eq!(replay_log(&store, 2).await, ["a"]);
    assert_eq!(
        delayed_segment.upload_segment(&store).await,
        UploadOutcome::Fenced
    );
    assert_eq!(replay_log(&store, 3).await, ["a"]);
}

#[tokio::test(start_paused = true)]
async fn former_owner_stays_fenced_after_garbage_collection() {
    let store = create_store();
    let mut writer = WalWriter::new("wal".into(), 1, INTERVAL);
    close_segments(&mut writer, &["a"])
        .remove(0)
        .upload_segment(&store)
        .await;
    replay_log(&store, 2).await;
    let object_count = store.list_objects("wal").await.len();
    delete_segments_before(
        &store,
        "wal",
        LogPosition {
            epoch: 2,
            sequence: 0,
        },
    )
    .await;
    assert_eq!(store.list_objects("wal").await.len(), object_count - 1);
    assert_eq!(
        close_segments(&mut writer, &["b"])
            .remove(0)
            .upload_segment(&store)
            .await,
        UploadOutcome::Fenced
    );
}

#[tokio::test(start_paused = true)]
async fn upload_recognizes_its_own_earlier_attempt() {
    let store = create_store();
    for _attempt in 0..2 {
        let segment =
            close_segments(&mut WalWriter::new("wal".into(), 1, INTERVAL), &["a"]).remove(0);
        assert_eq!(segment.upload_segment(&store).await, UploadOutcome::Stored);
    }
}

#[tokio::test(start_paused = true)]
async fn duplicated_upload_is_stored_once_and_fenced_by_a_seal() {
    let store = create_store();
    let create_writer = || WalWriter::new("wal".into(), 1, INTERVAL).with_duplicate_puts(true);
    // In the second attempt, the store refuses both copies.
    for _attempt in 0..2 {
        let segment = close_segments(&mut create_writer(), &["a"]).remove(0);
        assert_eq!(segment.upload_segment(&store).await, UploadOutcome::Stored);
    }
    assert_eq!(replay_log(&store, 2).await, ["a"]);
    let segment = close_segments(&mut create_writer(), &["a", "b"]).remove(1);
    assert_eq!(segment.upload_segment(&store).await, UploadOutcome::Fenced);
    assert_eq!(replay_log(&store, 3).await, ["a"]);
}

#[tokio::test(start_paused = true)]
async fn replay_reports_corrupt_segment() {
    let store = create_store();
    close_segments(&mut WalWriter::new("wal".into(), 1, INTERVAL), &["record"])
        .remove(0)
        .upload_segment(&store)
        .await;
    let (path, _) = store.list_objects("wal").await.remove(0);
    let mut content = store.get_object(&path, 0).await.unwrap().value.to_vec();
    *content.last_mut().unwrap() ^= 1;
    store.put_object(&path, content.into()).await;
    let error = seal_and_replay(&store, "wal", LogPosition::START, 2)
        .await
        .unwrap_err();
    assert!(
        error.message.contains(&path) && error.message.contains("corrupt"),
        "{error}"
    );
}
