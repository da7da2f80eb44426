//! The pass that indexes as years the numbers that earlier semantics versions have indexed as milliseconds.

use freshdex_core::Timestamp;
use freshdex_core::operation::OperationKind::{Delete, Index, Update};
use freshdex_core::operation::SemanticsVersion::{self, V4, V5};
use freshdex_shard::MaintenanceStep;
use serde_json::json;

use crate::harness::{TestShard, Write, read_rows};
use crate::nested::{create_script_write, read_columns};
use crate::rebuild::apply_step;
use crate::schema_growth::{apply_with, create_versions, list_values};

const CHILD_PATCH: &str =
    "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.day = params.value } }";
const KEYS: [&str; 7] = [
    "plain", "list", "null", "large", "nested", "negative", "instant",
];
const YEAR_2020_MILLIS: i64 = 1_577_836_800_000;

fn write_rows(shard: &mut TestShard, semantics: SemanticsVersion) {
    let variants = json!([{"sku": "a", "day": 2001}, {"sku": "b", "day": [2002, "2003-04-05"]}, {"sku": "c", "day": 2004}]);
    let writes = [
        Write::new(Index, "plain", json!({"day": 2020, "price": 2020})),
        Write::new(Index, "list", json!({"day": [2021, 999, "2020"]})),
        Write::new(Index, "null", json!({"start": null})),
        Write::new(
            Index,
            "large",
            json!({"day": 5, "title": "word ".repeat(1000)}),
        ),
        Write::new(
            Update,
            "large",
            json!({"day": 1999, "title": "other ".repeat(1000)}),
        ),
        Write::new(Index, "nested", json!({"variants": variants})),
        create_script_write("nested", CHILD_PATCH, json!({"sku": "c", "value": 2005})),
        Write::new(
            Index,
            "negative",
            json!({"day": [-1.5, "1960-01-01"], "millis": "-0.5", "variants": [{"sku": "a", "day": -2.5}]}),
        ),
        Write::new(
            Index,
            "instant",
            json!({"day": "1970-01-01T00:00:02Z", "millis": 2020}),
        ),
    ];
    shard.apply_writes(&writes.map(|write| write.with_semantics(semantics)));
}

fn create_shard(semantics: SemanticsVersion) -> TestShard {
    let (day, keyword) = (json!({"type": "date"}), json!({"type": "keyword"}));
    let properties = json!({
        "day": {"type": "date", "copy_to": "days"}, "days": day, "start": {"type": "date", "null_value": 2022},
        "millis": {"type": "date", "format": "epoch_millis"}, "price": {"type": "long"}, "title": {"type": "text"},
        "variants": {"type": "nested", "properties": {"sku": keyword, "day": day}},
    });
    let mut shard = TestShard::with_definition(create_versions(&[properties]).remove(0));
    shard.apply_writes(&[Write::new(Index, "first", json!({})).with_semantics(semantics)]);
    write_rows(&mut shard, semantics);
    shard
}

fn plan_step(shard: &TestShard, semantics: SemanticsVersion) -> Option<MaintenanceStep> {
    (shard.writer).plan_maintenance(Timestamp::ZERO, Timestamp::ZERO, semantics)
}

fn verify_repair(shard: &mut TestShard) {
    let (expected_rows, expected_shard) = (read_rows(&shard.get_snapshot()), create_shard(V5));
    while let Some(step @ MaintenanceStep::RepairYears { .. }) = plan_step(shard, V5) {
        apply_step(shard, step);
    }
    for _ in 0..2 {
        assert_eq!(read_rows(&shard.get_snapshot()), expected_rows);
        for key in KEYS {
            assert_eq!(
                read_columns(shard, key),
                read_columns(&expected_shard, key),
                "{key}"
            );
        }
        shard.reopen_shard();
        assert_eq!(plan_step(shard, V5), None);
    }
}

#[test]
fn repaired_rows_have_the_values_of_new_rows() {
    let mut shard = create_shard(V4);
    assert_eq!(plan_step(&shard, V4), None);
    assert_eq!(plan_step(&create_shard(V5), V5), None);
    shard.reopen_shard();
    verify_repair(&mut shard);
}

#[test]
fn delayed_operation_of_version_4_restarts_the_pass() {
    let mut shard = create_shard(V5);
    write_rows(&mut shard, V4);
    verify_repair(&mut shard);
}

#[test]
fn row_that_moves_below_the_cursor_is_repaired() {
    let mut shard = create_shard(V4);
    shard.apply_writes(&[
        Write::new(Index, "instant", json!({"day": 2020})).with_semantics(V4),
        Write::new(Delete, "first", json!({})),
    ]);
    shard.clock_millis += shard.definition.plain_delete_retention.as_millis() as u64;
    for step in [
        MaintenanceStep::ExpireDeletes { max_count: 1 },
        MaintenanceStep::RepairYears {
            first_row_id: 0,
            max_bytes: 1,
        },
        MaintenanceStep::MoveRowsV5 { max_bytes: 1 },
    ] {
        apply_step(&mut shard, step);
    }
    assert_eq!(shard.get_snapshot().find_row("instant"), Some(0));
    shard.apply_due_steps();
    assert_eq!(
        read_columns(&shard, "instant")["day"],
        [YEAR_2020_MILLIS.to_string()]
    );
}

#[test]
fn repair_enters_no_added_field_and_a_later_patch_does() {
    let versions = create_versions(&[
        json!({"day": {"type": "date"}}),
        json!({"size": {"type": "long"}}),
    ]);
    let mut shard = TestShard::with_definition(versions[1].clone());
    let write = Write::new(Index, "key", json!({"day": 2020, "size": 3}));
    apply_with(&mut shard, &versions[0], &[write.with_semantics(V4)]);
    apply_with(&mut shard, &versions[1], &[]);
    shard.apply_due_steps();
    assert_eq!(list_values(&shard, "day"), [YEAR_2020_MILLIS]);
    assert!(list_values(&shard, "size").is_empty());
    apply_with(
        &mut shard,
        &versions[1],
        &[Write::new(Update, "key", json!({"note": 1}))],
    );
    assert_eq!(list_values(&shard, "size"), [3]);
}
