//! Child patches beside `copy_to`, multi-fields, sort fields, dotted keys, added fields, rebuilds and maintenance.
//!
//! Each operation has the result and the row that the evaluator gives it. A second shard gets the same operations
//! without keyed loops and without the rebuilds that are cancelled, and must have the same live fields.

use std::collections::BTreeMap;

use bumpalo::Bump;
use freshdex_core::EntryId;
use freshdex_core::batch_header::BatchHeader;
use freshdex_core::document::{read_patch, read_versioned_document};
use freshdex_core::json::JsonReader;
use freshdex_core::mapping::RebuildAction;
use freshdex_core::operation::OperationKind::{Delete, Index, Update};
use freshdex_core::operation::{
    Condition, Extension, MemberDecoder, OperationDecoder, OperationKind, OperationResult,
    SemanticsVersion, encode_operation,
};
use freshdex_core::schema::rebuild::{FieldStage, RebuildOutcome};
use freshdex_core::search::SourceFilter;
use freshdex_row::{Evaluator, KeyState};
use freshdex_script::Script;
use freshdex_shard::MaintenanceStep;
use rand::prelude::*;
use serde_json::{Value, json};

use super::{SET_STOCK, count_child_patches, read_columns};
use crate::harness::{TestShard, read_rows};
use crate::indexes::verify_rows_with_schemas;
use crate::rebuild::effects::{add_fields, create_shard};
use crate::rebuild::{adopt_schema, apply_action, apply_step, start_rebuild};

const SEMANTICS: SemanticsVersion = SemanticsVersion::CURRENT;
const KEYS: [&str; 5] = ["a", "b", "c", "d", "e"];
const WORDS: [&str; 3] = ["red", "green", "blue"];
const SCRIPTS: [&str; 5] = [
    SET_STOCK,
    "ctx._source.title = params.word; for (v in ctx._source.variants) { if (v.sku == params.sku) { v.stock = params.value } }",
    "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.stock += 1; ctx._source.price = v.stock } }",
    "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.state = params.word; ctx._source.brand = params.word } }",
    "ctx._source['size.width'] = params.value; for (v in ctx._source.variants) { if (v.sku == params.sku) { v.stock = 0 } }",
];

struct Request {
    kind: OperationKind,
    key: &'static str,
    /// The `params` of a script.
    json: String,
    script: Option<&'static str>,
}

fn generate_document(random: &mut SmallRng, probability: f64) -> Value {
    let mut draw_word = || *WORDS.choose(random).unwrap();
    let words = [(); 4].map(|()| draw_word());
    let number = random.random_range(0..3);
    let padding = " padding".repeat([0, 0, 400][random.random_range(0..3)]);
    let create_variant = |index| json!({"sku": format!("s{index}"), "stock": number, "state": "new", "name": words[index], "weight": index});
    let variants = Value::from_iter((0..random.random_range(1..4)).map(create_variant));
    let members = [
        ("category", json!(words[0])),
        ("price", json!(number)),
        ("title", json!(format!("{}{padding}", words[1]))),
        ("brand", json!(words[2])),
        ("color", json!(words[3])),
        ("note", json!(format!("{}{padding}", words[0]))),
        ("size.width", json!(number)),
        ("box", json!({"count": number, "inner.width": number})),
        ("variants", variants),
    ];
    (members.into_iter())
        .filter(|_| random.random_bool(probability))
        .collect()
}

fn generate_request(random: &mut SmallRng) -> Request {
    let params = json!({"sku": format!("s{}", random.random_range(0..3)), "value": random.random_range(0..3), "word": WORDS.choose(random)});
    let (kind, value, script) = match random.random_range(0..20) {
        0 => (Delete, json!({}), None),
        1..5 => (Index, generate_document(random, 0.85), None),
        5..10 => (Update, generate_document(random, 0.15), None),
        _ => (Update, params, SCRIPTS.choose(random).copied()),
    };
    Request {
        kind,
        key: KEYS.choose(random).unwrap(),
        json: value.to_string(),
        script,
    }
}

fn generate_rebuild(random: &mut SmallRng) -> Value {
    let [keyword, long, double, text] =
        ["keyword", "long", "double", "text"].map(|name| json!({"type": name}));
    let choices = json!({
        "category": [keyword, {"type": "keyword", "normalizer": "lowercase"}],
        "price": [{"type": "long", "copy_to": "numbers"}, {"type": "double", "copy_to": "numbers", "fields": {"raw": keyword}}],
        "color": [keyword, text],
        "note": [text, {"type": "keyword", "ignore_above": 9}],
        "size.width": [long, double],
        "box.inner.width": [long, keyword],
    });
    let properties: Value = (choices.as_object().unwrap().iter())
        .filter_map(|(name, mappings)| {
            let mapping = mappings.as_array().unwrap().choose(random).unwrap().clone();
            random.random_bool(0.3).then_some((name, mapping))
        })
        .collect();
    json!({"mappings": {"properties": properties}})
}

fn create_model_shard() -> TestShard {
    let keyword = json!({"type": "keyword"});
    let copied_text = json!({"type": "text", "copy_to": "all", "fields": {"raw": {"type": "keyword", "ignore_above": 9}}});
    let copied_number = json!({"type": "integer", "copy_to": "numbers"});
    create_shard(
        json!({"index.sort.field": ["category", "price"], "index.gc_deletes": "0s"}),
        json!({
            "all": {"type": "text"}, "summary": {"type": "text"}, "numbers": {"type": "long"}, "category": keyword, "price": copied_number,
            "title": copied_text, "brand": keyword, "box.count": {"type": "long"},
            "variants": {"type": "nested", "properties": {
                "sku": keyword, "state": keyword, "stock": {"type": "integer"}, "name": copied_text, "weight": copied_number,
            }},
        }),
    )
}

/// Returns the batch and its results.
fn apply_requests(
    shard: &mut TestShard,
    requests: &[Request],
    has_keyed_loops: bool,
) -> (bytes::Bytes, Vec<OperationResult>) {
    let schema = &shard.definition.schema;
    let mut encoded = Vec::new();
    for request in requests {
        let offset = encoded.len();
        let read_members = if request.kind == Update {
            read_patch
        } else {
            read_versioned_document
        };
        let json = if request.script.is_some() {
            "{}"
        } else {
            &request.json
        };
        encode_operation(
            &mut encoded,
            request.kind,
            Condition::None,
            request.key,
            |encoder| read_members(schema, SEMANTICS, &mut JsonReader::new(json), encoder),
        )
        .unwrap();
        if let Some(text) = request.script {
            let script = Script::compile_text(text).unwrap();
            let mut call = script.create_call(&request.json, 0);
            if !has_keyed_loops {
                call.avoid_unsafe_keyed_loop(schema, SemanticsVersion::V4);
                assert_eq!(call.find_keyed_loop(), None);
            }
            Extension {
                script: &call.encode_call(),
                source_filter: None,
            }
            .append_to(&mut encoded, offset);
        }
    }
    let batch = BatchHeader::new(&shard.definition).encode_batch(&[&encoded.into()]);
    let timestamp = shard.advance_clock();
    let results = shard.writer.apply_batch(timestamp, &batch).unwrap();
    (batch, results)
}

/// Returns the keys that match each word in each live text field.
fn list_text_matches(shard: &TestShard) -> BTreeMap<(String, &'static str), Vec<String>> {
    let snapshot = shard.get_snapshot();
    let rows = read_rows(&snapshot);
    let mut matches = BTreeMap::new();
    for (field_id, field) in (0..).zip(&snapshot.get_schema().fields) {
        let Some(index) =
            (snapshot.get_text_index(field_id)).filter(|_| field.get_stage() == FieldStage::Live)
        else {
            continue;
        };
        for word in WORDS {
            let mut is_live = |entry: EntryId, _: f32| index.get_liveness().is_live(entry);
            let searcher = index.create_searcher(|| false);
            let hits = (searcher.prepare_match(&[word], 1).unwrap())
                .search_top(100, &mut is_live)
                .unwrap();
            let matching_rows = (rows.iter())
                .filter(|(_, row)| hits.iter().any(|hit| hit.entry.row_id == row.row_id));
            matches.insert(
                (field.name.clone(), word),
                matching_rows.map(|(key, _)| key.clone()).collect(),
            );
        }
    }
    matches
}

struct Model {
    random: SmallRng,
    shard: TestShard,
    reference: TestShard,
    rows: BTreeMap<&'static str, (KeyState, Vec<u8>)>,
    patched_count: usize,
}

impl Model {
    fn run_event(&mut self) {
        let max_bytes = self.random.random_range(1..2000);
        match self.random.random_range(0..10) {
            0 => self.shard.reopen_shard(),
            1 => apply_step(&mut self.shard, MaintenanceStep::MoveRowsV5 { max_bytes }),
            2 => apply_step(
                &mut self.shard,
                MaintenanceStep::FoldDeltasV3 {
                    max_bytes,
                    max_row_count: 3,
                },
            ),
            3..6 => apply_step(&mut self.shard, MaintenanceStep::RepairRowsV5 { max_bytes }),
            _ => self.apply_random_batch(),
        }
        self.compare_shards();
    }

    fn apply_random_batch(&mut self) {
        let requests = Vec::from_iter(
            (0..self.random.random_range(1..5)).map(|_| generate_request(&mut self.random)),
        );
        let (batch, results) = apply_requests(&mut self.shard, &requests, true);
        let (_, reference_results) = apply_requests(&mut self.reference, &requests, false);
        let evaluator = Evaluator {
            schema: &self.shard.definition.schema,
            semantics: SEMANTICS,
            arena: &Bump::new(),
        };
        for ((operation, actual), reference) in OperationDecoder::new(&batch)
            .map(Result::unwrap)
            .zip(results)
            .zip(reference_results)
        {
            let (state, members) = self.rows.get_mut(operation.key).unwrap();
            let expected = (evaluator.evaluate_operation(
                *state,
                members,
                &operation,
                actual.sequence_number,
                &mut 0,
            ))
            .unwrap();
            assert_eq!(actual, expected.result);
            assert_eq!(
                (actual.status, actual.document_version),
                (reference.status, reference.document_version)
            );
            if expected.new_state != *state {
                (*state, *members) = (expected.new_state, expected.new_row.unwrap_or_default());
            }
            if operation.kind == Delete {
                *state = KeyState::Unknown;
            }
        }
    }

    fn compare_shards(&mut self) {
        let evaluator = Evaluator {
            schema: &self.shard.definition.schema,
            semantics: SEMANTICS,
            arena: &Bump::new(),
        };
        for (key, (state, members)) in &self.rows {
            let members = Vec::from_iter(MemberDecoder::new(members).map(Result::unwrap));
            let json =
                (evaluator.write_source(&members, &SourceFilter::default(), &mut 0)).unwrap();
            let expected = matches!(state, KeyState::Exists { .. })
                .then(|| serde_json::from_str::<Value>(&json).unwrap());
            assert_eq!(self.shard.get_source(key), expected);
            assert_eq!(self.reference.get_source(key), expected);
            if expected.is_some() {
                assert_eq!(
                    read_columns(&self.shard, key),
                    read_columns(&self.reference, key),
                    "{expected:?}"
                );
                self.patched_count += count_child_patches(&self.shard, key).min(1);
            }
        }
        assert_eq!(
            list_text_matches(&self.shard),
            list_text_matches(&self.reference)
        );
    }

    fn run_rebuild(&mut self) {
        let request = generate_rebuild(&mut self.random);
        let version = start_rebuild(&mut self.shard, &request);
        adopt_schema(&mut self.shard);
        (0..10).for_each(|_| self.run_event());
        if self.random.random() {
            apply_action(
                &mut self.shard,
                RebuildAction::Abort(version, RebuildOutcome::Cancelled),
            );
            return adopt_schema(&mut self.shard);
        }
        let reference_version = start_rebuild(&mut self.reference, &request);
        adopt_schema(&mut self.reference);
        self.reference.apply_due_steps();
        while self.shard.writer.is_rebuilding() {
            self.run_event();
        }
        (0..3).for_each(|_| self.run_event());
        for (shard, version) in [
            (&mut self.shard, version),
            (&mut self.reference, reference_version),
        ] {
            apply_action(shard, RebuildAction::Complete(version));
            adopt_schema(shard);
            shard.apply_due_steps();
        }
        self.compare_shards();
        let snapshot = self.shard.get_snapshot();
        verify_rows_with_schemas(&snapshot, &read_rows(&snapshot), |_| snapshot.get_schema());
    }
}

#[test]
fn child_patches_and_cancelled_rebuilds_change_nothing_beside_other_features() {
    let seed_count = std::env::var("FRESHDEX_MODEL_SEEDS").map_or(20, |text| text.parse().unwrap());
    let mut patched_count = 0;
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut model = Model {
            random: SmallRng::seed_from_u64(seed),
            shard: create_model_shard(),
            reference: create_model_shard(),
            rows: BTreeMap::from(KEYS.map(|key| (key, (KeyState::Unknown, Vec::new())))),
            patched_count: 0,
        };
        for _ in 0..4 {
            (0..12).for_each(|_| model.run_event());
            let added_fields = [
                (
                    "brand",
                    json!({"type": "keyword", "copy_to": ["all", "summary"]}),
                ),
                ("color", json!({"type": "keyword"})),
                ("note", json!({"type": "text", "copy_to": "summary"})),
                ("size.width", json!({"type": "long"})),
            ];
            let (name, mapping) = added_fields.choose(&mut model.random).unwrap();
            if *name == "brand" || model.shard.definition.schema.find_field(name).is_none() {
                add_fields(&mut model.shard, json!({*name: mapping}));
                add_fields(&mut model.reference, json!({*name: mapping}));
            }
            model.run_rebuild();
        }
        patched_count += model.patched_count;
    }
    assert!(patched_count > 100, "{patched_count}");
}
