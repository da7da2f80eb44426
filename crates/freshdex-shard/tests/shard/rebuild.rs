//! Shards whose fields are replaced between batches, maintenance steps, flushes and reopenings.

pub mod effects;

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::IndexDefinition;
use freshdex_core::mapping::RebuildAction;
use freshdex_core::operation::OperationKind::{Delete, Index, Update};
use freshdex_core::operation::SemanticsVersion;
use freshdex_core::schema::rebuild::RebuildOutcome;
use freshdex_shard::{MaintenanceStep, MergeGoal};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{TestShard, Write, create_definition, read_rows, read_source};
use crate::indexes::{verify_indexes, verify_rows_with_schemas};
use crate::schema_growth::apply_with;
use crate::write_model::{WriteGenerator, update_sources};

const KEY_COUNT: usize = 50;

pub fn apply_action(shard: &mut TestShard, action: RebuildAction) {
    shard.definition = Arc::new(shard.definition.apply_rebuild_action(&action, 0).unwrap());
    shard.writer.learn_definition(&shard.definition);
}

/// Returns the version that has the pending fields.
pub fn start_rebuild(shard: &mut TestShard, request: &Value) -> u32 {
    let action = RebuildAction::Start {
        task_number: shard.definition.schema.get_version().into(),
        request_json: request.to_string(),
    };
    apply_action(shard, action);
    shard.definition.schema.get_version()
}

pub fn adopt_schema(shard: &mut TestShard) {
    apply_with(shard, &shard.definition.clone(), &[]);
}

pub fn apply_step(shard: &mut TestShard, step: MaintenanceStep) {
    let timestamp = shard.advance_clock();
    shard.writer.apply_maintenance(timestamp, step).unwrap();
}

/// Starts the rebuild of `request`, or completes the running one with `repair_step`.
pub fn advance_rebuild(shard: &mut TestShard, request: &Value, repair_step: MaintenanceStep) {
    match shard
        .definition
        .schema
        .pending_mapping
        .as_ref()
        .map(|pending| pending.version)
    {
        None => _ = start_rebuild(shard, request),
        Some(version) => {
            while shard.writer.is_rebuilding() {
                apply_step(shard, repair_step);
            }
            apply_action(shard, RebuildAction::Complete(version));
        }
    }
    adopt_schema(shard);
}

/// Each generated value fits each of these mappings.
fn generate_request(random: &mut StdRng) -> Value {
    let stored = json!({"type": "keyword", "index": false, "doc_values": false});
    let [keyword, long, double, text] =
        ["keyword", "long", "double", "text"].map(|name| json!({"type": name}));
    let choices = json!({
        "category": [keyword, {"type": "keyword", "ignore_above": 1}, {"type": "keyword", "normalizer": "lowercase"}],
        "price": [long, double, keyword, {"type": "integer"}, {"type": "long", "null_value": 3}],
        "views": [long, double, keyword, stored, {"type": "keyword", "fields": {"number": long}}],
        "brand": [keyword, text, stored, {"type": "keyword", "copy_to": ["labels", "content"]}],
        "tags": [keyword, {"type": "text", "fields": {"raw": keyword}}, {"type": "keyword", "copy_to": "category"}],
        "is_active": [keyword, {"type": "boolean"}],
        "title": [text, keyword, {"type": "text", "analyzer": "custom", "copy_to": "content"}],
        "content": [text, {"type": "text", "analyzer": "custom"}],
        "details": [{"properties": {"color": text}}, {"properties": {"color": keyword, "weight": double}}, {"enabled": false}],
        "note": [stored, keyword, text],
        "a0": [keyword, text],
    });
    let properties: Value = (choices.as_object().unwrap().iter())
        .filter_map(|(name, mappings)| {
            let mapping = mappings.as_array().unwrap().choose(random).unwrap().clone();
            random.random_bool(0.4).then_some((name, mapping))
        })
        .collect();
    let filters = if random.random() {
        json!(["keyword_repeat"])
    } else {
        json!(["lowercase"])
    };
    let analyzer = json!({"tokenizer": "standard", "filter": filters});
    json!({"settings": {"analysis.analyzer.custom": analyzer}, "mappings": {"properties": properties}})
}

struct History {
    random: StdRng,
    shard: TestShard,
    generator: WriteGenerator,
    sources: BTreeMap<String, Value>,
    has_version_4_steps: bool,
}

impl History {
    /// Runs one random event. A batch may have been encoded with `earlier_definition`.
    fn run_event(&mut self, earlier_definition: &Arc<IndexDefinition>) {
        let Self {
            random,
            shard,
            generator,
            sources,
            ..
        } = self;
        let old_rows = read_rows(&shard.get_snapshot());
        let max_bytes = random.random_range(1..8000);
        match random.random_range(0..12) {
            0 => shard.reopen_shard(),
            1 => {
                shard.flush_memtables();
                shard.finish_merges(MergeGoal::Background {
                    now: shard.get_timestamp(),
                });
            }
            2 if self.has_version_4_steps => {
                apply_step(shard, MaintenanceStep::MoveRowsV4 { max_bytes })
            }
            2 => apply_step(shard, MaintenanceStep::MoveRowsV5 { max_bytes }),
            3 => apply_step(
                shard,
                MaintenanceStep::FoldDeltasV3 {
                    max_bytes,
                    max_row_count: 20,
                },
            ),
            4..7 if self.has_version_4_steps => {
                apply_step(shard, MaintenanceStep::RepairRows { max_bytes })
            }
            4..7 => apply_step(shard, MaintenanceStep::RepairRowsV5 { max_bytes }),
            _ => {
                let generate_write = |_| {
                    let key = format!("key-{}", random.random_range(0..KEY_COUNT));
                    generator
                        .generate_write(random, &key)
                        .with_semantics(SemanticsVersion::CURRENT)
                };
                let writes = Vec::from_iter((0..12).map(generate_write));
                let definition = if random.random_bool(0.2) {
                    earlier_definition
                } else {
                    &shard.definition
                }
                .clone();
                for (write, result) in writes.iter().zip(apply_with(shard, &definition, &writes)) {
                    update_sources(sources, write, &result);
                }
                // Some deletes expire, so that rows move.
                shard.clock_millis += 500;
                return self.check_sources();
            }
        }
        for (key, row) in read_rows(&shard.get_snapshot()) {
            let old_row = &old_rows[&key];
            assert_eq!(
                (row.document_version, row.sequence_number),
                (old_row.document_version, old_row.sequence_number)
            );
        }
        self.check_sources();
    }

    fn check_sources(&self) {
        let rows = read_rows(&self.shard.get_snapshot()).into_iter();
        assert_eq!(
            BTreeMap::from_iter(rows.map(|(key, row)| (key, row.source))),
            self.sources
        );
    }

    /// Every field has exactly the values of its inputs, so a retired one has none.
    fn check_all_fields(&self) {
        let snapshot = self.shard.get_snapshot();
        verify_rows_with_schemas(&snapshot, &read_rows(&snapshot), |_| snapshot.get_schema());
    }
}

#[test]
fn random_rebuilds_keep_all_sources_and_index_them_like_a_new_shard() {
    let seed_count = std::env::var("FRESHDEX_MODEL_SEEDS").map_or(12, |text| text.parse().unwrap());
    for (seed, has_version_4_steps) in
        (0..seed_count).flat_map(|seed| [(seed, true), (seed, false)])
    {
        let mut history = History {
            random: StdRng::seed_from_u64(seed),
            shard: TestShard::with_definition(create_definition(
                &["category", "price"][..seed as usize % 3],
            )),
            generator: WriteGenerator::new(true),
            sources: BTreeMap::new(),
            has_version_4_steps,
        };
        for _ in 0..4 {
            let mut earlier_definition = history.shard.definition.clone();
            (0..8).for_each(|_| history.run_event(&earlier_definition));
            let version = start_rebuild(&mut history.shard, &generate_request(&mut history.random));
            adopt_schema(&mut history.shard);
            (0..10).for_each(|_| history.run_event(&earlier_definition));
            earlier_definition = history.shard.definition.clone();
            let action = if history.random.random_bool(0.75) {
                while history.shard.writer.is_rebuilding() {
                    history.run_event(&earlier_definition);
                }
                (0..3).for_each(|_| history.run_event(&earlier_definition));
                history.check_all_fields();
                RebuildAction::Complete(version)
            } else {
                RebuildAction::Abort(version, RebuildOutcome::Cancelled)
            };
            apply_action(&mut history.shard, action);
            assert_eq!(
                history.shard.definition.schema.pending_mapping, None,
                "seed {seed}"
            );
            if history.random.random() {
                adopt_schema(&mut history.shard);
                (0..6).for_each(|_| history.run_event(&earlier_definition));
                history.shard.finish_maintenance();
                history.check_all_fields();
            }
        }
    }
}

fn create_shard_with_rows() -> TestShard {
    let mut shard = TestShard::new();
    let create_row = |number| {
        Write::new(
            Index,
            &format!("key-{number}"),
            json!({"category": "7", "price": number}),
        )
    };
    shard.apply_writes(&Vec::from_iter((0..5).map(create_row)));
    shard
}

#[test]
fn value_that_does_not_fit_stops_the_pass_also_if_an_earlier_batch_writes_it_late() {
    let mut shard = create_shard_with_rows();
    let old_definition = shard.definition.clone();
    start_rebuild(
        &mut shard,
        &json!({"mappings": {"properties": {"category": {"type": "long"}}}}),
    );
    adopt_schema(&mut shard);
    shard.apply_due_steps();
    assert!(shard.shard.rebuild_progress.lock().is_complete);

    apply_with(
        &mut shard,
        &old_definition,
        &[Write::new(Update, "key-3", json!({"category": "shoes"}))],
    );
    assert!(!shard.shard.rebuild_progress.lock().is_complete);
    for _ in 0..2 {
        apply_step(
            &mut shard,
            MaintenanceStep::RepairRows {
                max_bytes: u32::MAX,
            },
        );
        let expected = "document [key-3] does not fit the new mapping: failed to parse field [category]: \
                        expected a 64-bit integer, found [shoes]";
        assert_eq!(
            shard.shard.rebuild_progress.lock().failure.as_deref(),
            Some(expected)
        );
        shard.reopen_shard();
    }

    apply_with(
        &mut shard,
        &old_definition,
        &[Write::new(Delete, "key-3", json!({}))],
    );
    shard.apply_due_steps();
    let progress = shard.shard.rebuild_progress.lock().clone();
    assert!(progress.is_complete && progress.failure.is_none());
    verify_indexes(&shard.get_snapshot(), &read_rows(&shard.get_snapshot()));
}

#[test]
fn late_value_that_only_the_new_mapping_would_map_stops_the_pass() {
    for (kind, key) in [(Update, "key-3"), (Index, "key-9")] {
        let mut shard = create_shard_with_rows();
        let old_definition = shard.definition.clone();
        let action = RebuildAction::StartWithPatterns {
            task_number: 1,
            request_json: json!({"mappings": {"dynamic": true}}).to_string(),
            index_patterns: Vec::new(),
        };
        apply_action(&mut shard, action);
        adopt_schema(&mut shard);
        shard.apply_due_steps();
        assert!(shard.shard.rebuild_progress.lock().is_complete);

        let write = Write::new(kind, key, json!({"unnamed": 1}));
        apply_with(&mut shard, &old_definition, &[write]);
        assert!(!shard.shard.rebuild_progress.lock().is_complete);
        let max_bytes = u32::MAX;
        apply_step(&mut shard, MaintenanceStep::RepairRows { max_bytes });
        let failure = shard.shard.rebuild_progress.lock().failure.clone().unwrap();
        assert!(
            failure.contains("field [unnamed] has no mapping"),
            "{failure}"
        );
    }
}

#[test]
fn snapshot_from_before_the_pass_keeps_its_sources_and_the_sort_index_follows_its_fields() {
    let mut shard = create_shard_with_rows();
    let old_timestamp = shard.get_timestamp();
    let version = start_rebuild(
        &mut shard,
        &json!({"mappings": {"properties": {"price": {"type": "long"}}}}),
    );
    adopt_schema(&mut shard);
    shard.apply_due_steps();
    apply_action(&mut shard, RebuildAction::Complete(version));
    adopt_schema(&mut shard);
    shard.apply_due_steps();
    for snapshot in [
        shard.shard.get_snapshot(old_timestamp).unwrap(),
        shard.get_snapshot(),
    ] {
        assert_eq!(
            read_source(&snapshot, 4),
            json!({"category": "7", "price": 4})
        );
        let fields =
            ["category", "price"].map(|name| snapshot.get_schema().find_field(name).unwrap());
        let indexes = snapshot
            .list_attribute_indexes()
            .filter(|index| index.get_fields().len() == 2);
        assert_eq!(
            Vec::from_iter(indexes.map(|index| index.get_fields())),
            [fields]
        );
    }
}
