//! Files that change while a shard has them open and has no copy of them.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use freshdex_core::integrity::run_verified_read;
use freshdex_core::operation::OperationKind;
use freshdex_core::search::SearchRequest;
use freshdex_core::{Result, Timestamp};
use freshdex_query::{Budget, MergedResult, merge_results, search_shard};
use freshdex_shard::{FileStore, MemoryFileStore, Shard, ShardOptions, ShardWriter, TableManifest};
use serde_json::json;

use crate::generate::{DEFINITION, Generator, build_match, build_request};
use crate::harness::Harness;
use crate::table::Write;

const ROW_COUNT: u32 = 2000;
/// Most of a dictionary's blocks hold only these rare terms.
const RARE_TERM_COUNT: u32 = 1000;

struct MappedFile {
    name: String,
    file: File,
    original: Bytes,
}

impl MappedFile {
    fn flip_bit(&self, offset: usize) {
        let byte = self.original[offset] ^ 1 << (offset % 8);
        self.file.write_all_at(&[byte], offset as u64).unwrap();
    }

    fn restore_byte(&self, offset: usize) {
        self.file
            .write_all_at(&[self.original[offset]], offset as u64)
            .unwrap();
    }
}

struct Fixture {
    store: Arc<MemoryFileStore>,
    manifest: TableManifest,
    /// The indexes and the vectors.
    files: Vec<MappedFile>,
    requests: Vec<SearchRequest>,
}

fn generate_write(generator: &mut Generator, key_index: u32) -> Write {
    let mut document = generator.generate_document(0.9);
    document["description"] = format!("rare{}", key_index % RARE_TERM_COUNT).into();
    Write {
        kind: OperationKind::Index,
        key: format!("key-{key_index}"),
        document,
    }
}

impl Fixture {
    fn new() -> Self {
        let mut harness = Harness::new(1, ROW_COUNT);
        harness.write_keys(0..ROW_COUNT, generate_write);
        harness.merge_into_base();
        harness.write_keys((0..ROW_COUNT).step_by(100), generate_write);
        harness.flush_memtables();
        let store = Arc::<MemoryFileStore>::default();
        let mut files = Vec::new();
        for name in harness.manifest.list_files().map(|file| file.name.clone()) {
            let original = harness.get_files().open_file(&name).unwrap();
            let file = tempfile::tempfile().unwrap();
            file.write_all_at(&original, 0).unwrap();
            // SAFETY: the file keeps its size. Its bytes change under the mapping, which is the fault under test.
            let mapping = unsafe { memmap2::Mmap::map(&file) }.unwrap();
            store.insert_file(&name, Bytes::from_owner(mapping));
            if ["index", "vectors"].iter().any(|kind| name.contains(kind)) {
                files.push(MappedFile {
                    name,
                    file,
                    original,
                });
            }
        }
        let mut requests: Vec<_> = (0..6)
            .flat_map(|_| harness.generator.generate_requests())
            .collect();
        let rare_terms = (0..RARE_TERM_COUNT)
            .step_by(37)
            .map(|index| format!("rare{index}"));
        requests.extend(rare_terms.map(|term| build_request(build_match(&term), 10)));
        Self {
            store,
            manifest: harness.manifest,
            files,
            requests,
        }
    }

    fn open_shard(&self) -> Result<(Arc<Shard>, ShardWriter)> {
        Shard::open(
            DEFINITION.clone(),
            ShardOptions::for_tests(),
            self.store.clone(),
            &self.manifest,
        )
    }

    fn list_text_indexes(&self) -> impl Iterator<Item = &MappedFile> {
        self.files
            .iter()
            .filter(|file| file.name.contains("text-index"))
    }
}

/// Searches as a replica does, and fails only for corruption. An invalid `request` yields `None`.
fn run_search(
    shard: &Shard,
    request: &SearchRequest,
    after_search: impl FnOnce(),
) -> Result<Option<MergedResult>> {
    let snapshot = shard.get_snapshot(Timestamp::MAX).unwrap();
    let result = run_verified_read(|| {
        let result = search_shard(&snapshot, 0, request, &Budget::unlimited());
        after_search();
        merge_results(request, vec![result.ok()?], &Budget::unlimited()).ok()
    });
    snapshot.verify_reads().map(|()| result.unwrap())
}

#[test]
fn search_is_correct_or_fails_after_a_flipped_bit_at_any_offset() {
    let fixture = Fixture::new();
    let mut shard = fixture.open_shard().unwrap().0;
    let run_intact_search = |request| run_search(&shard, request, || ()).unwrap();
    let expected_results: Vec<_> = fixture.requests.iter().map(run_intact_search).collect();
    let (mut wrong_names, mut failed_names) = (BTreeSet::new(), BTreeSet::new());
    for file in &fixture.files {
        for offset in (0..file.original.len()).step_by(211) {
            for (request, expected) in fixture.requests.iter().zip(&expected_results) {
                file.flip_bit(offset);
                let result = run_search(&shard, request, || ());
                file.restore_byte(offset);
                match result {
                    Ok(actual) => wrong_names.extend((actual != *expected).then_some(&file.name)),
                    Err(_) => {
                        failed_names.insert(&file.name);
                        shard = fixture.open_shard().unwrap().0;
                    }
                }
            }
        }
    }
    assert!(wrong_names.is_empty(), "{wrong_names:?}");
    for kind in ["attribute-index", "text-index", "vector-index", "vectors"] {
        assert!(
            failed_names.iter().any(|name| name.contains(kind)),
            "{kind}: {failed_names:?}"
        );
    }
}

#[test]
fn search_fails_if_a_block_changes_after_its_first_use() {
    let fixture = Fixture::new();
    let shard = fixture.open_shard().unwrap().0;
    let alter_files = || {
        for file in fixture.list_text_indexes() {
            (0..file.original.len())
                .step_by(100)
                .for_each(|offset| file.flip_bit(offset));
        }
    };
    assert!(run_search(&shard, &build_request(build_match("lamp"), 10), alter_files).is_err());
}

#[test]
fn file_that_is_altered_before_the_open_gets_no_block_checksums() {
    let fixture = Fixture::new();
    for file in &fixture.files {
        file.flip_bit(file.original.len() / 2);
        assert!(fixture.open_shard().is_err(), "{}", file.name);
        file.restore_byte(file.original.len() / 2);
    }
}

#[test]
fn delete_that_reads_an_altered_text_entry_invalidates_the_replica() {
    let fixture = Fixture::new();
    let mut operations = Vec::new();
    for key_index in 0..50 {
        let write = Write {
            kind: OperationKind::Delete,
            key: format!("key-{key_index}"),
            document: json!({}),
        };
        write.append_encoding(&mut operations);
    }
    let (shard, mut writer) = fixture.open_shard().unwrap();
    fixture
        .list_text_indexes()
        .for_each(|file| file.flip_bit(26));
    let micros = fixture.manifest.get_flushed_timestamp().to_micros();
    writer
        .apply_batch(Timestamp::new(micros + 1, 0), &operations)
        .unwrap();
    assert!(shard.corruption.check_corruption().is_err());
}
