//! A bulk that was admitted with its forecast is applied as a whole.

use freshdex_core::batch_header::BulkRange;
use freshdex_core::operation::OperationResult;
use freshdex_shard::WriteCost;

use super::*;

fn forecast_writes(shard: &TestShard, writes: &[Write]) -> WriteCost {
    let encoded = encode_writes(&shard.definition, writes);
    (shard
        .shard
        .forecast_operations(&shard.definition.schema, &encoded, u64::MAX))
    .unwrap()
    .cost
}

/// Applies `writes` with an output limit of 1 MiB. Those from `first_index` on are a bulk with `cost`.
fn apply_bulk(
    shard: &mut TestShard,
    writes: &[Write],
    first_index: usize,
    cost: WriteCost,
) -> Vec<OperationResult> {
    let header = BatchHeader {
        output_limit_mib: Some(1),
        ..BatchHeader::new(&shard.definition)
    };
    let ranges = BatchHeader::encode_bulk_ranges(&[BulkRange {
        first_index: first_index as u32,
        operation_count: (writes.len() - first_index) as u32,
        forecast_output_kib: (cost.output_bytes >> 10) as u32,
    }]);
    let batch = header.encode_batch(&[&ranges, &encode_writes(&shard.definition, writes).into()]);
    let timestamp = shard.advance_clock();
    shard.writer.apply_batch(timestamp, &batch).unwrap()
}

/// Checks that the forecast is of the order of what the bulk adds, and that it lets the whole bulk pass.
fn check_bulk(mut shard: TestShard, writes: &[Write]) {
    shard.freeze_memtables();
    let cost = forecast_writes(&shard, writes);
    let results = apply_bulk(&mut shard, writes, 0, cost);
    assert_eq!(
        results.iter().find(|result| result.status.is_error()),
        None,
        "{cost:?}"
    );
    assert!(needs_freeze(&shard));
    let added_bytes = (shard.shard.get_statistics(shard.get_timestamp())).active_memtable_bytes;
    assert!(
        (added_bytes / 4..added_bytes * 4).contains(&cost.output_bytes),
        "{cost:?} for {added_bytes} bytes"
    );
}

fn create_shard_with_descriptions() -> TestShard {
    let mut shard = TestShard::new();
    let create_row = |key: usize| {
        let description = String::from_iter((0..2000).map(|index| format!("w{index}x{key} ")));
        Write::new(
            Index,
            &key.to_string(),
            json!({"description": description, "price": 1}),
        )
    };
    shard.apply_writes(&Vec::from_iter((0..WRITE_COUNT).map(create_row)));
    shard
}

fn create_patches(create_patch: impl Fn(usize) -> (usize, Value)) -> Vec<Write> {
    let patches = (0..WRITE_COUNT).map(create_patch);
    Vec::from_iter(patches.map(|(key, patch)| Write::new(Update, &key.to_string(), patch)))
}

#[test]
fn appending_scripts_are_whole() {
    let (shard, writes) = create_appending_scripts(SemanticsVersion::V5);
    check_bulk(shard, &writes);
}

#[test]
fn scripts_on_a_row_of_their_own_bulk_are_whole() {
    let (shard, mut writes) = create_appending_scripts(SemanticsVersion::V5);
    writes
        .iter_mut()
        .for_each(|write| write.key = "new".to_owned());
    writes[0] = Write::new(Index, "new", json!({"value": "v".repeat(1000)}));
    for write in &mut writes[1..8] {
        write.script = Some("ctx._source.value += ctx._source.value");
    }
    check_bulk(shard, &writes);
}

#[test]
fn patches_of_a_shared_field_are_whole() {
    let writes = create_patches(|key| (key, json!({"title": "lamp"})));
    check_bulk(create_shard_with_descriptions(), &writes);
}

/// Unlike those of a large row, the shard evaluates them one by one.
#[test]
fn repeated_patches_of_a_small_row_are_whole() {
    let text = json!({"type": "text", "index": false, "copy_to": "all"});
    let grams = json!({"type": "ngram", "min_gram": 1, "max_gram": 20});
    let analysis =
        json!({"tokenizer": {"grams": grams}, "analyzer": {"grams": {"tokenizer": "grams"}}});
    let properties =
        json!({"title": text, "description": text, "all": {"type": "text", "analyzer": "grams"}});
    let body = json!({"settings": {"max_ngram_diff": 20, "analysis": analysis}, "mappings": {"properties": properties}});
    let definition = parse_index_definition("items", body.to_string().as_bytes()).unwrap();
    let mut shard = TestShard::with_definition(Arc::new(definition));
    shard.apply_writes(&[Write::new(
        Index,
        "0",
        json!({"description": create_text(0)}),
    )]);
    check_bulk(
        shard,
        &create_patches(|number| (0, json!({"title": number.to_string()}))),
    );
}

#[test]
fn expanding_documents_are_whole() {
    let shard = create_shard(json!({"type": "search_as_you_type"}));
    check_bulk(shard, &create_documents(create_text));
}

#[test]
fn cheap_changes_of_large_rows_have_a_small_forecast() {
    let shard = create_shard_with_descriptions();
    let prices = create_patches(|key| (key, json!({"price": 2})));
    // That is the allowance of an operation, which no limit counts.
    let max_output_bytes = WRITE_COUNT as u64 * (1 << 10);
    let cost = forecast_writes(&shard, &prices);
    assert!(
        cost.output_bytes < max_output_bytes && cost.work_bytes == 0 && cost.result_bytes == 0,
        "{cost:?}"
    );
    let scripts = Vec::from_iter(prices.into_iter().map(|write| Write {
        script: Some("ctx._source.price += 1"),
        ..write
    }));
    assert!(forecast_writes(&shard, &scripts).output_bytes < max_output_bytes);
    // The shard indexes the description once for all of them.
    let titles = create_patches(|number| (0, json!({"title": number.to_string()})));
    assert!(forecast_writes(&shard, &titles).output_bytes < 1 << 20);
}

#[test]
fn bulk_is_whole_on_a_shard_that_has_refused_its_key() {
    let (mut shard, writes) = create_appending_scripts(SemanticsVersion::V5);
    let first_index = WRITE_COUNT / 2;
    let cost = forecast_writes(&shard, &writes[first_index..]);
    let results = apply_bulk(&mut shard, &writes, first_index, cost);
    assert_eq!(results[first_index - 1].status, Overloaded);
    assert!((results[first_index..].iter()).all(|result| !result.status.is_error()));
}

#[test]
fn sources_in_the_results_of_a_bulk_are_whole() {
    let (mut shard, mut writes) = create_appending_scripts(SemanticsVersion::V5);
    writes
        .iter_mut()
        .for_each(|write| write.returns_source = true);
    let cost = forecast_writes(&shard, &writes);
    assert!(
        (20_000_000..20_100_000).contains(&cost.result_bytes),
        "{cost:?}"
    );
    let results = apply_bulk(&mut shard, &writes, 0, cost);
    assert!(results.iter().all(|result| result.detail.is_some()));
}

#[test]
fn bulk_far_above_its_forecast_cannot_exhaust_the_memory() {
    let (mut shard, writes) = create_appending_scripts(SemanticsVersion::V5);
    let results = apply_bulk(&mut shard, &writes, 0, WriteCost::default());
    assert_eq!(results[WRITE_COUNT / 4].status, Overloaded);
}

#[test]
fn patches_of_the_second_sort_field_are_whole() {
    let properties = json!({"stores": {"type": "long"}, "price": {"type": "long"}});
    let body = json!({"settings": {"sort": {"field": ["stores", "price"]}}, "mappings": {"properties": properties}});
    let definition =
        Arc::new(parse_index_definition("items", body.to_string().as_bytes()).unwrap());
    let create_row = || {
        Write::new(
            Index,
            "0",
            json!({"stores": Vec::from_iter(0..2000), "price": -1}),
        )
    };
    let create_prices = || create_patches(|number| (0, json!({"price": number})));

    let mut shard = TestShard::with_definition(definition.clone());
    shard.apply_writes(&[create_row()]);
    let same_prices = create_patches(|number| (0, json!({"price": -1, "stock": number})));
    assert!(forecast_writes(&shard, &same_prices).output_bytes < 1 << 20);
    check_bulk(shard, &create_prices());

    let writes = Vec::from_iter([create_row()].into_iter().chain(create_prices()));
    check_bulk(TestShard::with_definition(definition), &writes);
}
