//! The memory of a replica and of its flushes follows the data that was written.

use std::io::{self, Write as _};
use std::sync::Arc;

use bytes::Bytes;
use freshdex_core::IndexDefinition;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind;
use freshdex_shard::{FileStore, Shard, ShardOptions};
use serde_json::{Map, Value, json};

use super::{ALLOCATED_BYTES, PEAK_BYTES};
use crate::harness::{TestShard, Write, read_rows};

/// Keeps the files off the heap, like a node's cache.
struct MappedFileStore(tempfile::TempDir);

impl FileStore for MappedFileStore {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn io::Write + Send>> {
        Ok(Box::new(std::fs::File::create(self.0.path().join(name))?))
    }

    fn open_file(&self, name: &str) -> io::Result<Bytes> {
        let content = std::fs::read(self.0.path().join(name))?;
        let mut mapping = memmap2::MmapMut::map_anon(content.len())?;
        (&mut mapping[..]).write_all(&content)?;
        Ok(Bytes::from_owner(mapping))
    }
}

fn open_on_store(shard: &mut TestShard, store: &Arc<MappedFileStore>, options: ShardOptions) {
    let definition = shard.definition.clone();
    (shard.shard, shard.writer) =
        Shard::open(definition, options, store.clone(), &shard.manifest).unwrap();
}

pub fn create_members(count: usize, create_value: impl Fn(usize) -> Value) -> Value {
    let members = (0..count).map(|index| (format!("f{index}"), create_value(index)));
    Map::from_iter(members).into()
}

fn parse_properties(properties: Value) -> Arc<IndexDefinition> {
    let body = json!({"mappings": {"properties": properties}}).to_string();
    Arc::new(parse_index_definition("rows", body.as_bytes()).unwrap())
}

/// Returns the highest heap growth during `run`, and its result.
pub fn measure_peak_bytes<T>(run: impl FnOnce() -> T) -> (usize, T) {
    let initial_bytes = ALLOCATED_BYTES.get();
    PEAK_BYTES.set(initial_bytes);
    let output = run();
    ((PEAK_BYTES.get() - initial_bytes) as usize, output)
}

fn measure_flush(shard: &mut TestShard) -> usize {
    shard.freeze_memtables();
    let (peak_bytes, edit) = measure_peak_bytes(|| shard.plan_flush().unwrap().run().unwrap());
    shard.commit_edit(edit);
    peak_bytes
}

#[test]
fn field_without_values_costs_a_further_replica_little() {
    const FIELD_COUNT: usize = 300;
    let mappings: [fn(usize) -> Value; 3] = [
        |_| json!({"type": "text"}),
        |_| json!({"type": "keyword"}),
        |index| json!({"type": "knn_vector", "dimension": 16_000 - 32 * index}),
    ];
    let field_bytes = mappings.map(|mapping| {
        let owner =
            TestShard::with_definition(parse_properties(create_members(FIELD_COUNT, mapping)));
        measure_peak_bytes(|| owner.open_replica()).0 / FIELD_COUNT
    });
    println!("bytes per field: {field_bytes:?}");
    assert!(matches!(field_bytes, [..1500, ..1500, ..3000]));
}

#[test]
fn first_value_of_a_text_field_allocates_little() {
    const FIELD_COUNT: usize = 500;
    let properties = create_members(FIELD_COUNT, |_| json!({"type": "text"}));
    let mut shard = TestShard::with_definition(parse_properties(properties));
    let source = create_members(FIELD_COUNT, |_| json!("hello"));
    let writes = [Write::new(OperationKind::Index, "key", source)];
    let field_bytes = measure_peak_bytes(|| shard.apply_writes(&writes)).0 / FIELD_COUNT;
    println!("bytes per field: {field_bytes}");
    assert!(field_bytes < 6000);
}

#[test]
fn long_text_needs_a_small_multiple_of_its_size() {
    let mut shard = TestShard::with_definition(parse_properties(json!({"body": {"type": "text"}})));
    let text = "a ".repeat(300_000);
    let writes = [Write::new(
        OperationKind::Index,
        "key",
        json!({"body": text}),
    )];
    let (peak_bytes, _) = measure_peak_bytes(|| shard.apply_writes(&writes));
    println!("peak bytes: {peak_bytes}");
    assert!(peak_bytes < 20 * text.len());
}

#[test]
fn flush_of_patches_does_not_buffer_the_keywords_of_their_rows() {
    const ROW_COUNT: usize = 2000;
    let properties = json!({"price": {"type": "long"}, "terms": {"type": "keyword"}});
    let mut shard = TestShard::with_definition(parse_properties(properties));
    let store = Arc::new(MappedFileStore(tempfile::tempdir().unwrap()));
    open_on_store(&mut shard, &store, ShardOptions::default());
    let terms: String = (0..2000u64)
        .map(|index| format!("{:x}", xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes())))
        .collect();
    let expected = json!({"price": 2, "terms": terms});
    let write_rows = |shard: &mut TestShard, source: Value| {
        let create_write =
            |key: usize| Write::new(OperationKind::Upsert, &key.to_string(), source.clone());
        shard.apply_writes(&Vec::from_iter((0..ROW_COUNT).map(create_write)));
    };
    write_rows(&mut shard, json!({"price": 1, "terms": terms}));
    shard.flush_memtables();
    write_rows(&mut shard, json!({"price": 2}));
    let peak_bytes = measure_flush(&mut shard);
    println!("peak bytes: {peak_bytes}");
    assert!(peak_bytes < ROW_COUNT * terms.len() / 3);

    open_on_store(&mut shard, &store, ShardOptions::default());
    let rows = read_rows(&shard.get_snapshot());
    assert_eq!(rows.len(), ROW_COUNT);
    assert!(rows.values().all(|row| row.source == expected));
}

#[test]
fn flush_needs_few_bytes_per_distinct_term() {
    const TERM_COUNT: usize = 600_000;
    let mut shard = TestShard::with_definition(parse_properties(json!({"body": {"type": "text"}})));
    open_on_store(
        &mut shard,
        &Arc::new(MappedFileStore(tempfile::tempdir().unwrap())),
        ShardOptions::default().without_packs(),
    );
    for start in (0..TERM_COUNT).step_by(1000) {
        let text: String = (start..start + 1000)
            .map(|term| format!("{term:x} "))
            .collect();
        shard.apply_writes(&[Write::new(
            OperationKind::Index,
            &start.to_string(),
            json!({"body": text}),
        )]);
    }
    let term_bytes = measure_flush(&mut shard) / TERM_COUNT;
    println!("bytes per term: {term_bytes}");
    assert!(term_bytes < 40);
}
