//! A bit that flips in a local file after its verification never reaches a new file.

use std::fs::File;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use freshdex_core::Timestamp;
use freshdex_core::operation::OperationKind;
use freshdex_shard::{FileStore, MergeGoal, ShardOpener, ShardOptions};
use rand::distr::Alphanumeric;
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{TestShard, Write, encode_writes};

/// Returns the offsets of a stored segment's payloads, entries and buckets. The rest is only read when it is opened.
fn list_mapped_offsets(content: &[u8]) -> impl Iterator<Item = usize> + use<> {
    const FOOTER_AND_TRAILER_BYTES: usize = 36;
    const ENTRY_FOOTER_BYTES: usize = 40;
    let footer_offset = content.len() - FOOTER_AND_TRAILER_BYTES;
    let footer_words = content[footer_offset..].as_chunks().0;
    let bucket_count = u32::from_le_bytes(footer_words[4]) as usize;
    let buckets_end = footer_offset - u32::from_le_bytes(footer_words[6]) as usize;
    let buckets_start = buckets_end - (bucket_count + 1) * size_of::<u32>();
    (0..buckets_start - ENTRY_FOOTER_BYTES).chain(buckets_start..buckets_end)
}

/// Replaces the file `name` by a mapping of the result, so that it can change after a replica has opened it.
fn map_file(shard: &TestShard, name: &str) -> File {
    let file = tempfile::tempfile().unwrap();
    file.write_all_at(&shard.store.open_file(name).unwrap(), 0)
        .unwrap();
    // SAFETY: the file keeps its size. Its bytes change under the mapping, which is the fault under test.
    let mapping = unsafe { memmap2::Mmap::map(&file) }.unwrap();
    shard.store.insert_file(name, Bytes::from_owner(mapping));
    file
}

fn flip_bit(file: &File, offset: usize) {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    byte[0] ^= 1 << (offset % 8);
    file.write_all_at(&byte, offset as u64).unwrap();
}

/// Applies `patches` to rows with `source`, once per flipped byte of the stored files. Each attempt must fail, or flush
/// the same files as without the flip.
fn assert_patches_fail_or_are_unaffected(source: &Value, patches: &[Value]) {
    let mut shard = TestShard::without_packs();
    let create_write = |kind, index: usize, document: &Value| {
        Write::new(kind, &index.to_string(), document.clone())
    };
    let rows = (0..patches.len()).map(|index| create_write(OperationKind::Index, index, source));
    shard.apply_writes(&rows.collect::<Vec<_>>());
    shard.flush_memtables();
    let writes = (patches.iter().enumerate())
        .map(|(index, patch)| create_write(OperationKind::Update, index, patch));
    let batch = encode_writes(&shard.definition, &writes.collect::<Vec<_>>());
    let timestamp = shard.advance_clock();
    let patch_and_flush = |after_open: &dyn Fn()| {
        let (replica, mut writer) = shard.open_replica();
        after_open();
        let results = writer.apply_batch(timestamp, &batch).ok()?;
        writer.freeze_memtables(timestamp);
        let edit = replica.plan_flush("patched").unwrap().run().unwrap();
        Some((results, edit.list_new_files().to_vec()))
    };
    let expected = patch_and_flush(&|| ()).unwrap();
    let mut failure_count = 0;
    for file in shard.manifest.list_files() {
        let content = shard.store.open_file(&file.name).unwrap();
        if !content.ends_with(b"FDXS") || file.name.ends_with(".rows") {
            continue;
        }
        let mapped_file = map_file(&shard, &file.name);
        for offset in list_mapped_offsets(&content) {
            let outcome = patch_and_flush(&|| flip_bit(&mapped_file, offset));
            flip_bit(&mapped_file, offset);
            match outcome {
                Some(outcome) => assert_eq!(outcome, expected, "{} at {offset}", file.name),
                None => failure_count += 1,
            }
        }
    }
    assert!(failure_count > 0);
}

#[test]
fn patch_and_noop_check_use_no_corrupt_payload() {
    let source = json!({
        "rating": 77.5, "title": "red shoe", "description": "for rain", "embedding": [1, 2, 3, 4],
        "details": {"color": "red", "weight": 5}, "seller": "north", "clicks": 1,
    });
    let patches = [
        json!({"clicks": 2}),
        json!({"title": "blue shoe"}),
        json!({"details": {"weight": 6}}),
        source.clone(),
    ];
    assert_patches_fail_or_are_unaffected(&source, &patches);
}

#[test]
fn patch_of_large_row_uses_no_corrupt_payload_or_length() {
    let mut random = SmallRng::seed_from_u64(1);
    let html: String = (0..2500)
        .map(|_| char::from(random.sample(Alphanumeric)))
        .collect();
    let source = json!({"html": html, "clicks": 1});
    assert_patches_fail_or_are_unaffected(&source, &[json!({"clicks": 2})]);
}

#[test]
fn training_and_reencoding_verify_the_stored_vectors() {
    let mut shard = TestShard::without_packs();
    let create_write = |number: u32| {
        let source = json!({"embedding": [number % 7, number % 11, number % 13, number]});
        Write::new(OperationKind::Index, &number.to_string(), source)
    };
    shard.apply_writes(&(0..20_000).map(create_write).collect::<Vec<_>>());
    shard.flush_memtables();
    let names = shard.store.list_files();
    let name = names
        .iter()
        .find(|name| name.contains(".vectors-"))
        .unwrap();
    let mapped_file = map_file(&shard, name);
    (shard.shard, shard.writer) = shard.open_replica();
    flip_bit(&mapped_file, 0);

    let goal = MergeGoal::Background {
        now: Timestamp::MAX,
    };
    let mut refused_outputs = Vec::new();
    while let Some(job) = shard.plan_merge(goal) {
        let verification = job.get_inputs().verify_files();
        let edit = job.run().unwrap();
        if verification.is_err_and(|error| error.message.contains(name)) {
            refused_outputs.extend(edit.list_new_files().iter().map(|file| file.name.clone()));
        }
        shard.commit_edit(edit);
    }
    let files = shard.manifest.list_files();
    let index_files: Vec<_> = files
        .filter(|file| file.name.contains(".vector-index-"))
        .collect();
    assert!(
        index_files
            .iter()
            .any(|file| file.name.ends_with("-quantizer"))
    );
    for file in index_files {
        assert!(refused_outputs.contains(&file.name), "{}", file.name);
    }
}

#[test]
fn load_fails_if_row_records_become_zeros_meanwhile() {
    let mut shard = TestShard::without_packs();
    shard
        .apply_writes(&["a", "b", "c"].map(|key| Write::new(OperationKind::Index, key, json!({}))));
    shard.flush_memtables();
    let mut files = shard.manifest.list_files();
    let file = files.find(|file| file.name.ends_with(".rows")).unwrap();
    let mapped_file = map_file(&shard, &file.name);
    let (definition, store) = (shard.definition.clone(), shard.store.clone());
    let opener = ShardOpener::new(
        definition,
        ShardOptions::for_tests(),
        store,
        &shard.manifest,
    )
    .unwrap();
    mapped_file
        .write_all_at(&vec![0; file.size_bytes as usize], 0)
        .unwrap();
    opener.load_rows();
    assert!(opener.finish_load().is_err());
}
