//! A shard that a test drives as the cluster would, and conversions to and from JSON.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::document::encode_document;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::{
    Condition, Extension, MemberName, OperationKind, OperationResult, SemanticsVersion,
    encode_operation, force_operation, set_semantics_version,
};
use freshdex_core::search::SourceFilter;
use freshdex_core::value::write_source_json;
use freshdex_core::{IndexDefinition, RowId, Timestamp};
use freshdex_script::Script;
use freshdex_shard::{
    Job, MemoryFileStore, MergeGoal, RowReader, Shard, ShardOptions, ShardWriter, Snapshot,
    TableEdit, TableManifest,
};
use serde_json::{Value, json};

pub const DELETE_RETENTION_MILLIS: u64 = 2000;
pub const BATCH_INTERVAL_MILLIS: u64 = 10;

/// Returns an index with every class of member: mirrored, multi-valued, copied, nested, stored-only, text and vector.
pub fn create_definition(sort_fields: &[&str]) -> Arc<IndexDefinition> {
    create_padded_definition(sort_fields, 0)
}

/// Like [`create_definition`], after `padding_count` members that each have a text and a keyword field.
pub fn create_padded_definition(
    sort_fields: &[&str],
    padding_count: usize,
) -> Arc<IndexDefinition> {
    let mut body = json!({
        "settings": {"index.sort.field": sort_fields, "index.gc_deletes": format!("{DELETE_RETENTION_MILLIS}ms")},
        "mappings": {"dynamic": false, "properties": {
            "category": {"type": "keyword"},
            "brand": {"type": "keyword", "copy_to": "labels"},
            "tags": {"type": "keyword", "copy_to": "labels"},
            "labels": {"type": "keyword"},
            "price": {"type": "integer"},
            "views": {"type": "long"},
            "rating": {"type": "double"},
            "is_active": {"type": "boolean"},
            "updated_at": {"type": "date"},
            "title": {"type": "text", "index": false, "copy_to": "content"},
            "description": {"type": "text", "index": false, "copy_to": "content"},
            "content": {"type": "text"},
            "details": {"properties": {"color": {"type": "keyword"}, "weight": {"type": "integer"}}},
            "note": {"type": "keyword", "index": false, "doc_values": false},
            "embedding": {"type": "knn_vector", "dimension": 4},
        }},
    });
    let padding_type = json!({"type": "text", "fields": {"keyword": {"type": "keyword"}}});
    let padding = (0..padding_count).map(|index| (format!("a{index}"), padding_type.clone()));
    let properties = body["mappings"]["properties"].as_object_mut().unwrap();
    *properties = padding.chain(std::mem::take(properties)).collect();
    Arc::new(parse_index_definition("listings", body.to_string().as_bytes()).unwrap())
}

pub struct Write {
    pub kind: OperationKind,
    pub condition: Condition,
    pub key: String,
    pub document: Value,
    pub upsert_document: Option<Value>,
    pub semantics: SemanticsVersion,
    pub is_forced: bool,
    /// Its `params` are `document`.
    pub script: Option<&'static str>,
    pub returns_source: bool,
}

impl Write {
    pub fn new(kind: OperationKind, key: &str, document: Value) -> Self {
        Self {
            kind,
            condition: Condition::None,
            key: key.to_owned(),
            document,
            upsert_document: None,
            semantics: SemanticsVersion::CURRENT,
            is_forced: false,
            script: None,
            returns_source: false,
        }
    }

    pub fn with_semantics(self, semantics: SemanticsVersion) -> Self {
        Self { semantics, ..self }
    }

    pub fn with_condition(self, condition: Condition) -> Self {
        Self { condition, ..self }
    }
}

pub fn encode_writes(definition: &IndexDefinition, writes: &[Write]) -> Vec<u8> {
    let mut encoded = Vec::new();
    for write in writes {
        let offset = encoded.len();
        let document_json = write.document.to_string();
        let result = encode_operation(
            &mut encoded,
            write.kind,
            write.condition,
            &write.key,
            |members| {
                if write.script.is_some() {
                    members.start_upsert_document();
                }
                encode_document(&definition.schema, document_json.as_bytes(), members)?;
                write.upsert_document.iter().try_for_each(|document| {
                    members.start_upsert_document();
                    encode_document(&definition.schema, document.to_string().as_bytes(), members)
                })
            },
        );
        result.unwrap();
        set_semantics_version(&mut encoded, offset, write.semantics);
        if write.is_forced {
            force_operation(&mut encoded, offset);
        }
        let script = write.script.map(|text| Script::compile_text(text).unwrap());
        let call = script.map(|script| script.create_call(&document_json, 0).encode_call());
        let extension = Extension {
            script: call.as_deref().unwrap_or_default(),
            source_filter: write.returns_source.then(SourceFilter::default),
        };
        if extension != Extension::default() {
            extension.append_to(&mut encoded, offset);
        }
    }
    encoded
}

pub fn convert_millis(millis: u64) -> Timestamp {
    Timestamp::new(millis * 1000, 0)
}

pub struct TestShard {
    pub definition: Arc<IndexDefinition>,
    pub store: Arc<MemoryFileStore>,
    pub manifest: TableManifest,
    pub shard: Arc<Shard>,
    pub writer: ShardWriter,
    pub clock_millis: u64,
    options: ShardOptions,
    job_count: u64,
}

impl TestShard {
    pub fn new() -> Self {
        Self::with_sort_fields(&["category", "price"])
    }

    pub fn with_sort_fields(sort_fields: &[&str]) -> Self {
        Self::with_definition(create_definition(sort_fields))
    }

    pub fn with_definition(definition: Arc<IndexDefinition>) -> Self {
        Self::create_shard(definition, ShardOptions::for_tests())
    }

    pub fn with_options(options: ShardOptions) -> Self {
        Self::create_shard(create_definition(&["category", "price"]), options)
    }

    /// Returns a shard that writes one file per family, like a large one.
    pub fn without_packs() -> Self {
        Self::with_options(ShardOptions::for_tests().without_packs())
    }

    fn create_shard(definition: Arc<IndexDefinition>, options: ShardOptions) -> Self {
        let manifest = TableManifest::default();
        let store = Arc::new(MemoryFileStore::default());
        let (shard, writer) = Shard::open(
            definition.clone(),
            options.clone(),
            store.clone(),
            &manifest,
        )
        .unwrap();
        Self {
            definition,
            store,
            manifest,
            shard,
            writer,
            clock_millis: 0,
            options,
            job_count: 0,
        }
    }

    pub fn open_replica(&self) -> (Arc<Shard>, ShardWriter) {
        Shard::open(
            self.definition.clone(),
            self.options.clone(),
            self.store.clone(),
            &self.manifest,
        )
        .unwrap()
    }

    /// Flushes, and continues on a replica that is opened from the files.
    pub fn reopen_shard(&mut self) {
        self.flush_memtables();
        (self.shard, self.writer) = self.open_replica();
    }

    pub fn get_timestamp(&self) -> Timestamp {
        convert_millis(self.clock_millis)
    }

    pub fn advance_clock(&mut self) -> Timestamp {
        self.clock_millis += BATCH_INTERVAL_MILLIS;
        self.get_timestamp()
    }

    pub fn apply_writes(&mut self, writes: &[Write]) -> Vec<OperationResult> {
        let timestamp = self.advance_clock();
        self.writer
            .apply_batch(timestamp, &encode_writes(&self.definition, writes))
            .unwrap()
    }

    pub fn get_snapshot(&self) -> Snapshot {
        self.shard.get_snapshot(Timestamp::MAX).unwrap()
    }

    pub fn get_source(&self, key: &str) -> Option<Value> {
        let snapshot = self.get_snapshot();
        snapshot
            .find_row(key)
            .map(|row_id| read_source(&snapshot, row_id))
    }

    pub fn freeze_memtables(&mut self) {
        let timestamp = self.advance_clock();
        self.writer.freeze_memtables(timestamp);
    }

    pub fn plan_flush(&mut self) -> Option<Job> {
        self.job_count += 1;
        self.shard.plan_flush(&self.job_count.to_string())
    }

    pub fn plan_merge(&mut self, goal: MergeGoal) -> Option<Job> {
        self.job_count += 1;
        self.shard.plan_merge(&self.job_count.to_string(), goal)
    }

    pub fn commit_edit(&mut self, edit: TableEdit) {
        self.manifest = self.manifest.apply_edit(&edit).unwrap();
        self.shard.install_manifest(&self.manifest).unwrap();
    }

    pub fn flush_memtables(&mut self) {
        self.freeze_memtables();
        let edit = self.plan_flush().unwrap().run().unwrap();
        self.commit_edit(edit);
    }

    /// Applies the steps that an idle owner logs within the next minute, and folds all deltas.
    pub fn apply_due_steps(&mut self) {
        self.clock_millis += 60_000;
        while let Some(step) = self.writer.plan_maintenance(
            self.get_timestamp(),
            Timestamp::MAX,
            SemanticsVersion::CURRENT,
        ) {
            let timestamp = self.advance_clock();
            self.writer.apply_maintenance(timestamp, step).unwrap();
        }
    }

    /// Does what an idle owner does within the next minute, except for purges.
    pub fn finish_maintenance(&mut self) {
        self.apply_due_steps();
        if let Some(rebuild) = self.writer.plan_rebuild() {
            rebuild.run();
        }
        self.writer.run_cleanup().unwrap();
        self.flush_memtables();
        self.finish_merges(MergeGoal::Background {
            now: convert_millis(self.clock_millis + 30_000),
        });
        self.shard.release_snapshots_before(self.get_timestamp());
        while self.writer.has_garbage() {
            self.writer.run_cleanup().unwrap();
        }
    }

    /// Runs merges until none is planned, and deletes the files that the manifest does not list.
    pub fn finish_merges(&mut self, goal: MergeGoal) {
        while let Some(job) = self.plan_merge(goal) {
            self.commit_edit(job.run().unwrap());
        }
        let is_obsolete = |name: &String| self.manifest.list_files().all(|file| file.name != *name);
        self.store
            .list_files()
            .into_iter()
            .filter(is_obsolete)
            .for_each(|name| self.store.remove_file(&name));
    }
}

pub fn read_source(snapshot: &Snapshot, row_id: RowId) -> Value {
    read_row(snapshot, row_id).1.source
}

/// Returns the key and the content of an existing row.
fn read_row(snapshot: &Snapshot, row_id: RowId) -> (String, Row) {
    let mut result = None;
    let source_filter = Default::default();
    let outcome = RowReader::new(snapshot, &source_filter).visit_rows(&[row_id], |row| {
        let mut source = serde_json::Map::new();
        for &(name, value) in row.members {
            let name = match name {
                MemberName::Mapped(member_id) => {
                    &snapshot.get_schema().members[usize::from(member_id)].name
                }
                MemberName::Unmapped(name) => name,
            };
            let mut json = Vec::new();
            write_source_json(&mut json, value);
            assert!(
                source
                    .insert(name.to_owned(), serde_json::from_slice(&json).unwrap())
                    .is_none(),
                "{name}"
            );
        }
        let document_version = row.document_version;
        let sequence_number = row.sequence_number;
        result = Some((
            row.key.to_owned(),
            Row {
                row_id,
                document_version,
                sequence_number,
                source: source.into(),
            },
        ));
        Ok(())
    });
    outcome.unwrap();
    result.unwrap()
}

#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    pub row_id: RowId,
    pub document_version: u64,
    pub sequence_number: u64,
    pub source: Value,
}

/// Returns every row by key.
pub fn read_rows(snapshot: &Snapshot) -> BTreeMap<String, Row> {
    let mut rows = BTreeMap::new();
    for row_id in 0..snapshot.get_block_count() * 64 {
        let is_in_mask = snapshot.get_existing_rows(row_id / 64) >> (row_id % 64) & 1 == 1;
        assert_eq!(is_in_mask, snapshot.contains_row(row_id));
        if is_in_mask {
            let (key, row) = read_row(snapshot, row_id);
            assert_eq!(snapshot.find_row(&key), Some(row_id));
            rows.insert(key, row);
        }
    }
    assert_eq!(rows.len(), snapshot.get_row_count() as usize);
    rows
}
