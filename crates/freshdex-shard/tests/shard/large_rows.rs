//! What patches of large rows cost, and the limit of a merged row.

use freshdex_core::Timestamp;
use freshdex_core::document::MAX_DOCUMENT_BYTES;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind::{Create, Delete, Index, Update, Upsert};
use freshdex_core::operation::OperationStatus::{self, Overloaded, RowTooLarge, Updated};
use freshdex_core::operation::{Condition, SemanticsVersion};
use itertools::Itertools;
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{TestShard, Write, read_rows};
use crate::write_model::merge_json;

fn create_shard() -> TestShard {
    let mut properties = json!({
        "category": {"type": "keyword"},
        "price": {"type": "integer"},
        "label": {"type": "keyword", "copy_to": "category"},
        "name": {"type": "text"},
        "title": {"type": "text", "index": false, "copy_to": "content"},
        "content": {"type": "text"},
        "manual": {"properties": {"text": {"type": "text"}, "pages": {"type": "integer"}}},
    });
    // The first and the last of these share a group.
    for index in 0..9 {
        properties[format!("stored{index}")] =
            json!({"type": "keyword", "index": false, "doc_values": false});
    }
    let body = json!({"settings": {"index.sort.field": ["category", "price"]}, "mappings": {"properties": properties}});
    TestShard::with_definition(
        parse_index_definition("pages", body.to_string().as_bytes())
            .unwrap()
            .into(),
    )
}

fn get_memtable_bytes(shard: &TestShard) -> u64 {
    shard
        .shard
        .get_statistics(Timestamp::MAX)
        .active_memtable_bytes
}

fn apply_patch(shard: &mut TestShard, patch: Value) -> OperationStatus {
    shard.apply_writes(&[Write::new(Update, "key", patch)])[0].status
}

#[test]
fn small_patch_does_not_copy_large_member_of_any_row_in_any_batch() {
    let text = (0..8000).map(|index| format!("word{index}")).join(" ");
    let many_members: Value = (0..4000)
        .map(|index| (format!("member{index}"), index))
        .collect();
    type CreatePatch = fn(u32) -> Value;
    let cases: [(Value, CreatePatch); 7] = [
        (json!({"html": text}), |count| json!({"views": count})),
        (many_members.clone(), |count| json!({"member7": count})),
        (json!({"stored0": text}), |count| json!({"stored8": count})),
        (
            json!({"content": text}),
            |count| json!({"name": format!("name{count}")}),
        ),
        (
            json!({"page": {"body": {"html": text}}}),
            |count| json!({"page": {"body": {"views": count}}}),
        ),
        (
            json!({"page": many_members}),
            |count| json!({"page": {format!("new{count}"): count}}),
        ),
        (
            json!({"manual": {"text": text}}),
            |count| json!({"manual": {"pages": count}}),
        ),
    ];
    let keys = ["a", "b", "c"];
    for (mut source, create_patch) in cases {
        let mut shard = create_shard();
        shard.apply_writes(&keys.map(|key| Write::new(Index, key, source.clone())));
        shard.reopen_shard();
        for count in 10..15 {
            shard.apply_writes(&keys.map(|key| Write::new(Update, key, create_patch(count))));
            merge_json(&mut source, &create_patch(count));
        }
        let memtable_bytes = get_memtable_bytes(&shard);
        assert!(
            memtable_bytes < 60_000,
            "{}: {memtable_bytes}",
            create_patch(0)
        );
        shard.reopen_shard();
        assert!(shard.get_source("b") == Some(source), "{}", create_patch(0));
    }
}

#[test]
fn batch_indexes_large_field_once_for_all_its_patches() {
    let categories = (0..2000)
        .map(|index| format!("category{index}"))
        .collect_vec();
    let mut shard = create_shard();
    shard.apply_writes(&[Write::new(
        Index,
        "key",
        json!({"category": categories, "content": categories.join(" ")}),
    )]);
    let row_bytes = get_memtable_bytes(&shard);
    let create_patch = |count| {
        Write::new(
            Update,
            "key",
            json!({"price": count, "title": format!("title{count}")}),
        )
    };
    let results = shard.apply_writes(&(0..1000).map(create_patch).collect_vec());
    assert!(
        results
            .iter()
            .map(|result| result.document_version)
            .eq(2..1002)
    );
    assert!(get_memtable_bytes(&shard) <= 2 * row_bytes);
    assert_eq!(shard.get_source("key").unwrap()["title"], "title999");
}

#[test]
fn patch_that_shrinks_large_member_releases_its_bytes() {
    let mut random = SmallRng::seed_from_u64(1);
    let html: String = (0..100_000)
        .map(|_| random.random_range('0'..='Z'))
        .collect();
    let mut shard = create_shard();
    shard.apply_writes(&[Write::new(Index, "key", json!({"html": html, "views": 1}))]);
    apply_patch(&mut shard, json!({"html": ""}));
    shard.flush_memtables();
    assert!(
        shard
            .manifest
            .list_files()
            .map(|file| file.size_bytes)
            .sum::<u64>()
            < 2000
    );
}

#[test]
fn inherent_amplification_is_refused_until_next_freeze() {
    check_amplification_limit(SemanticsVersion::V2, 18);
    // Reading the keywords counts too.
    check_amplification_limit(SemanticsVersion::V3, 17);
}

fn check_amplification_limit(semantics: SemanticsVersion, applied_count: usize) {
    let mut shard = create_shard();
    let keywords = vec!["k".repeat(30_000); 250];
    shard.apply_writes(&[Write::new(Index, "key", json!({"category": keywords}))]);
    let statuses = (0..20)
        .map(|count| Write::new(Update, "key", json!({"label": count})).with_semantics(semantics))
        .map(|write| shard.apply_writes(&[write])[0].status)
        .collect_vec();
    assert_eq!(
        statuses.iter().dedup_with_count().collect_vec(),
        [(applied_count, &Updated), (20 - applied_count, &Overloaded)]
    );
    assert_eq!(shard.get_source("key").unwrap()["label"], applied_count - 1);
    assert!(shard.shard.get_statistics(Timestamp::MAX).needs_freeze);
    let logged_patch =
        Write::new(Update, "key", json!({"label": 20})).with_semantics(SemanticsVersion::V1);
    assert_eq!(shard.apply_writes(&[logged_patch])[0].status, Updated);
    shard.freeze_memtables();
    assert_eq!(apply_patch(&mut shard, json!({"label": 21})), Updated);
}

fn generate_value(random: &mut SmallRng, depth: u32) -> Value {
    match random.random_range(0..if depth == 0 { 5 } else { 12 }) {
        0 => Value::Null,
        1 => json!(random.random_range(8..12)),
        2 => json!([{"k": "\n"}, random.random_range(0..2)]),
        3 => json!("é\"\u{1}"),
        4 => json!("x".repeat(random.random_range(0..3) * 1500)),
        _ => (0..random.random_range(0..3))
            .map(|_| {
                (
                    ["a", "b", "\t"][random.random_range(0..3)],
                    generate_value(random, depth - 1),
                )
            })
            .collect(),
    }
}

fn generate_patch(random: &mut SmallRng) -> Value {
    match random.random_range(0..6) {
        0 => json!({"price": random.random_range(8..12)}),
        1 => json!({"label": "c".repeat(random.random_range(0..3) * 400)}),
        2 => {
            json!({"manual": {"pages": random.random_range(8..12), "other": generate_value(random, 2)}})
        }
        _ => json!({format!("unmapped{}", random.random_range(0..2)): generate_value(random, 3)}),
    }
}

#[test]
fn one_batch_has_results_and_rows_of_its_operations_in_separate_batches() {
    for seed in 0..40 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut separate_shard = create_shard();
        let mut writes = Vec::new();
        let mut results = Vec::new();
        let mut sequence_number = 0;
        for _ in 0..60 {
            let kind = *[Index, Create, Delete, Update, Update]
                .get(random.random_range(0..30))
                .unwrap_or(&Upsert);
            let condition = match random.random_range(0..16) {
                0 => Condition::IfSequenceNumber(sequence_number),
                1 => Condition::IfSequenceNumber(random.random_range(0..400)),
                2 => Condition::External(random.random_range(0..30)),
                _ => Condition::None,
            };
            let document = if kind == Delete {
                json!({})
            } else {
                generate_patch(&mut random)
            };
            writes.push(
                Write::new(kind, ["a", "b"][random.random_range(0..2)], document)
                    .with_condition(condition),
            );
            results.extend(separate_shard.apply_writes(&writes[results.len()..]));
            sequence_number = results.last().unwrap().sequence_number;
        }
        let mut shard = create_shard();
        assert_eq!(shard.apply_writes(&writes), results, "seed {seed}");
        assert_eq!(
            read_rows(&shard.get_snapshot()),
            read_rows(&separate_shard.get_snapshot()),
            "seed {seed}"
        );
    }
}

#[test]
fn merged_row_is_accepted_up_to_exactly_document_limit() {
    for seed in 0..6 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut shard = create_shard();
        let mut source = json!({"stored1": ""});
        shard.apply_writes(&[Write::new(Index, "key", source.clone())]);
        for step in 0..seed * 100 {
            let patch = generate_patch(&mut random);
            merge_json(&mut source, &patch);
            apply_patch(&mut shard, patch);
            assert_eq!(
                shard.get_source("key").as_ref(),
                Some(&source),
                "seed {seed}"
            );
            if step % 70 == 69 {
                shard.reopen_shard();
            }
        }
        let free_bytes = MAX_DOCUMENT_BYTES - source.to_string().len() - r#","stored2":"""#.len();
        assert_eq!(
            apply_patch(&mut shard, json!({"stored1": "x".repeat(free_bytes - 100)})),
            Updated
        );
        assert_eq!(
            apply_patch(&mut shard, json!({"stored2": "x".repeat(101)})),
            RowTooLarge,
            "seed {seed}"
        );
        assert_eq!(
            apply_patch(&mut shard, json!({"stored2": "x".repeat(100)})),
            Updated,
            "seed {seed}"
        );
    }
}

#[test]
fn row_that_grows_by_many_kinds_of_patches_stops_at_document_limit() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut shard = create_shard();
    shard.apply_writes(&[Write::new(Index, "key", json!({"page": {"first": 0}}))]);
    let mut source_bytes = r#"{"page":{"first":0}}"#.len();
    for index in 0..120 {
        let name = if index < 9 {
            format!("stored{index}")
        } else {
            format!("new{index}")
        };
        let length = [300, 30_000, 60_000][random.random_range(0..3)];
        let member = json!({name: "\u{1}".repeat(length)});
        let new_bytes = source_bytes + member.to_string().len() - 1;
        let patch = if random.random() {
            member
        } else {
            json!({"page": member})
        };
        if new_bytes <= MAX_DOCUMENT_BYTES {
            assert_eq!(apply_patch(&mut shard, patch), Updated);
            source_bytes = new_bytes;
        } else {
            assert_eq!(apply_patch(&mut shard, patch), RowTooLarge);
        }
    }
    assert!(source_bytes > MAX_DOCUMENT_BYTES - 200_000);
    assert_eq!(
        shard.get_source("key").unwrap().to_string().len(),
        source_bytes
    );
}

#[test]
fn row_that_first_release_grew_past_limit_accepts_patches_that_do_not_enlarge_it() {
    let mut shard = create_shard();
    for name in ["stored1", "stored2"] {
        let write = Write::new(
            Upsert,
            "key",
            json!({name: "x".repeat(5 << 20), "price": 10}),
        );
        assert!(
            !shard.apply_writes(&[write.with_semantics(SemanticsVersion::V1)])[0]
                .status
                .is_error()
        );
    }
    assert_eq!(apply_patch(&mut shard, json!({"price": 11})), Updated);
    assert_eq!(
        apply_patch(&mut shard, json!({"price": 12, "views": 1})),
        RowTooLarge
    );
    assert_eq!(
        apply_patch(&mut shard, json!({"stored1": null, "stored2": null})),
        Updated
    );
    assert_eq!(
        shard.get_source("key"),
        Some(json!({"price": 11, "stored1": null, "stored2": null}))
    );
}
