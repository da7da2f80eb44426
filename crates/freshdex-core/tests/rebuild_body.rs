//! Settings and mappings that change while a rebuild runs.

use freshdex_core::mapping::{RebuildAction, SettingsUpdate, parse_index_definition};
use freshdex_core::schema::rebuild::RebuildOutcome;
use freshdex_core::{IndexDefinition, Result};
use serde_json::{Value, json};

fn create_settings(is_updated: bool) -> Value {
    let synonyms = if is_updated { "tv, telly" } else { "tv, set" };
    json!({
        "blocks.write": is_updated,
        "max_inner_result_window": if is_updated { 200 } else { 100 },
        "number_of_replicas": u32::from(is_updated),
        "analysis.filter.words": {"type": "synonym_graph", "synonyms": [synonyms]},
    })
}

fn create_definition() -> IndexDefinition {
    let body = json!({
        "settings": create_settings(false),
        "mappings": {"properties": {"price": {"type": "integer"}}},
    });
    parse_index_definition("shop", body.to_string().as_bytes()).unwrap()
}

fn update_settings(definition: &IndexDefinition, settings: Value) -> IndexDefinition {
    let update = SettingsUpdate::parse_body(settings.to_string().as_bytes()).unwrap();
    update.apply_update(definition).unwrap()
}

fn start_rebuild(settings: Value) -> Result<IndexDefinition> {
    let body = json!({
        "settings": settings,
        "mappings": {"properties": {"price": {"type": "long"}}},
    });
    let action = RebuildAction::Start {
        task_number: 1,
        request_json: body.to_string(),
    };
    create_definition().apply_rebuild_action(&action, 0)
}

fn complete_rebuild(definition: &IndexDefinition) -> IndexDefinition {
    let version = definition.schema.pending_mapping.as_ref().unwrap().version;
    let action = RebuildAction::Complete(version);
    let completed = definition.apply_rebuild_action(&action, 0).unwrap();
    let task = completed.schema.rebuild_task.as_ref().unwrap();
    assert_eq!(task.end, Some((0, RebuildOutcome::Completed)));
    completed
}

#[test]
fn rebuild_keeps_later_changes_of_the_settings_that_its_body_repeats() {
    let running = start_rebuild(create_settings(false)).unwrap();
    let updated = update_settings(&running, create_settings(true));
    assert_eq!(
        complete_rebuild(&updated).schema.settings,
        updated.schema.settings
    );
}

#[test]
fn rebuild_installs_the_settings_that_its_body_changes() {
    let changes = json!({
        "max_ngram_diff": 3,
        "analysis.tokenizer.grams": {"type": "ngram", "min_gram": 2, "max_gram": 5},
        "analysis.filter.words": null,
    });
    let completed = complete_rebuild(&start_rebuild(changes.clone()).unwrap());
    let expected = update_settings(&create_definition(), changes);
    assert_eq!(completed.schema.settings, expected.schema.settings);
}

#[test]
fn rebuild_refuses_to_change_the_write_block() {
    let error = start_rebuild(json!({"blocks.write": true})).unwrap_err();
    assert!(error.message.contains("[index.blocks.write]"), "{error}");
}

#[test]
fn rebuild_that_stored_its_whole_body_keeps_a_later_write_block() {
    let mut running = start_rebuild(json!({})).unwrap();
    let pending = running.schema.pending_mapping.as_mut().unwrap();
    let mut body: Value = serde_json::from_str(&pending.request_json).unwrap();
    body["settings"] = create_settings(false);
    pending.request_json = body.to_string();
    let changes = json!({"blocks.write": true, "number_of_replicas": 1});
    let completed = complete_rebuild(&update_settings(&running, changes));
    let is_blocked = completed.schema.settings.find_value("blocks.write");
    assert_eq!(is_blocked, Some(true));
}

#[test]
fn rebuild_keeps_later_changes_of_the_mapping_that_its_body_repeats() {
    let create_mappings = |price_type| {
        json!({"dynamic": true, "_meta": {"revision": 1}, "properties": {
            "price": {"type": price_type},
            "seller": {"properties": {"name": {"type": "text", "norms": true}}},
        }})
    };
    let body = json!({"mappings": create_mappings("integer")}).to_string();
    let definition = parse_index_definition("shop", body.as_bytes()).unwrap();
    let mut mappings = create_mappings("long");
    mappings["dynamic"] = json!("true");
    let action = RebuildAction::Start {
        task_number: 1,
        request_json: json!({"mappings": mappings}).to_string(),
    };
    let name = json!({"type": "text", "norms": true, "fields": {"raw": {"type": "keyword"}}});
    let update = json!({"dynamic": "strict", "_meta": {"revision": 2}, "properties": {
        "seller": {"properties": {"name": name}},
    }});
    let running = definition.apply_rebuild_action(&action, 0).unwrap();
    let completed = complete_rebuild(&running.merge_mappings(&update.to_string()).unwrap());
    let mut expected = update;
    expected["properties"]["price"] = json!({"type": "long"});
    let mappings: Value = serde_json::from_str(&completed.mappings_json).unwrap();
    assert_eq!(mappings, expected);
}

/// Returns the mapping of the field `title` after a rebuild from `old` to `requested`, during which it gets `update`.
fn rebuild_beside_update([old, requested, update]: [Value; 3]) -> Value {
    let wrap_field =
        |field: Value| json!({"properties": {"box": {"properties": {"title": field}}}});
    let body = json!({"mappings": wrap_field(old)});
    let action = RebuildAction::Start {
        task_number: 1,
        request_json: json!({"mappings": wrap_field(requested)}).to_string(),
    };
    let mut definition = parse_index_definition("shop", body.to_string().as_bytes())
        .and_then(|definition| definition.apply_rebuild_action(&action, 0))
        .and_then(|definition| definition.merge_mappings(&wrap_field(update).to_string()))
        .unwrap();
    while let Some(pending) = &definition.schema.pending_mapping {
        let action = RebuildAction::Complete(pending.version);
        definition = definition.apply_rebuild_action(&action, 0).unwrap();
    }
    let task = definition.schema.rebuild_task.as_ref().unwrap();
    assert_eq!(task.end, Some((0, RebuildOutcome::Completed)));
    let mut mappings: Value = serde_json::from_str(&definition.mappings_json).unwrap();
    mappings["properties"]["box"]["properties"]["title"].take()
}

#[test]
fn rebuilt_field_keeps_later_changes_of_the_parameters_that_it_repeats() {
    let create_keyword = |limit: u32| json!({"type": "keyword", "ignore_above": limit});
    let create_text = |analyzer: &str, fields: Value| json!({"type": "text", "analyzer": analyzer, "fields": fields});
    let [short, long] = [10, 100].map(|limit| json!({"raw": create_keyword(limit)}));
    let added = json!({"raw": create_keyword(10), "other": create_keyword(5)});
    let lowercase = json!({"type": "keyword", "normalizer": "lowercase"});
    for (mappings, expected) in [
        (
            [
                create_text("simple", short.clone()),
                create_text("english", short.clone()),
                create_text("simple", long.clone()),
            ],
            create_text("english", long),
        ),
        (
            [
                create_text("simple", short.clone()),
                create_text("english", short),
                create_text("simple", added.clone()),
            ],
            create_text("english", added),
        ),
        (
            [json!({"type": "keyword"}), lowercase, create_keyword(100)],
            json!({"type": "keyword", "normalizer": "lowercase", "ignore_above": 100}),
        ),
        (
            [create_keyword(10), create_keyword(20), create_keyword(100)],
            create_keyword(20),
        ),
        (
            [
                json!({"type": "keyword"}),
                json!({"type": "long"}),
                create_keyword(100),
            ],
            json!({"type": "long"}),
        ),
    ] {
        assert_eq!(rebuild_beside_update(mappings), expected);
    }
}
