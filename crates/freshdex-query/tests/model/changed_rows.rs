//! Changes that must not make a cheap sort expensive: long sequences of dead index entries, and a few arrays.

use std::sync::Arc;

use freshdex_core::IndexDefinition;
use freshdex_core::operation::OperationKind;
use freshdex_core::query::{BoolQuery, Query};
use freshdex_core::search::SearchRequest;
use freshdex_query::{Budget, search_shard};
use rand::Rng;
use serde_json::{Value, json};

use crate::check::{ShardView, check_search};
use crate::generate::{DEFINITION, build_range, build_request, build_sort_key, get_field_id};
use crate::harness::{Harness, Role};
use crate::table::Write;

/// Applies one batch. A row without a price is deleted.
fn write_prices(
    harness: &mut Harness,
    prices: impl IntoIterator<Item = (i64, Option<Value>)>,
) -> ShardView {
    let create_write = |(key_index, price): (i64, Option<Value>)| Write {
        kind: if price.is_some() {
            OperationKind::Index
        } else {
            OperationKind::Delete
        },
        key: format!("key-{key_index}"),
        document: json!({"price": price}),
    };
    harness.apply_writes(&prices.into_iter().map(create_write).collect::<Vec<_>>());
    harness.get_view(Role::Owner)
}

/// Returns a table with an index on the price, which is the number of the key. Later rows are cheaper, so that block
/// bounds cannot shorten an ascending sort.
fn create_harness(row_count: i64) -> Harness {
    let mut definition = IndexDefinition::clone(&DEFINITION);
    definition.schema.sort_fields.clear();
    let mut harness = Harness::with_definition(Arc::new(definition), 7, row_count as u32);
    write_prices(
        &mut harness,
        (0..row_count)
            .rev()
            .map(|index| (index, Some(index.into()))),
    );
    harness.flush_memtables();
    harness
}

fn build_sorted_request(query: Query, is_descending: bool) -> SearchRequest {
    SearchRequest {
        sort: vec![build_sort_key("price", is_descending)],
        count_limit: 0,
        ..build_request(query, 5)
    }
}

/// Returns whether a search ends before the first check of its deadline.
fn is_cheap(view: &ShardView, request: &SearchRequest) -> bool {
    search_shard(&view.snapshot, 0, request, &Budget::new(&|| true)).is_ok()
}

fn check_two_pages(view: &ShardView, mut request: SearchRequest) {
    let views = std::slice::from_ref(view);
    let hits = check_search(views, &request).hits;
    request.search_after = hits.last().map(|hit| hit.sort_values.to_vec());
    check_search(views, &request);
}

#[test]
fn dead_entries_are_charged_to_first_search_and_skipped_by_later_ones() {
    let mut harness = create_harness(32_000);
    let deletes = (0..15_000).map(|index| (index, None));
    let reprices = (17_000..32_000).map(|index| (index, Some(16_000.into())));
    let view = write_prices(&mut harness, deletes.chain(reprices));
    for is_descending in [false, true] {
        let request = build_sorted_request(Query::MatchAll, is_descending);
        assert!(!is_cheap(&view, &request));
        assert!(is_cheap(&view, &request));
        check_two_pages(&view, request);
    }
}

/// Applies one batch of rows, each with its key index, price and stock.
fn write_offers(harness: &mut Harness, offers: impl IntoIterator<Item = [i64; 3]>) -> ShardView {
    let create_write = |[key_index, price, stock]: [i64; 3]| Write {
        kind: OperationKind::Index,
        key: format!("key-{key_index}"),
        document: json!({"price": price, "stock": stock}),
    };
    harness.apply_writes(&offers.into_iter().map(create_write).collect::<Vec<_>>());
    harness.get_view(Role::Owner)
}

fn build_stocked_request(prices: [i64; 2], is_descending: bool) -> SearchRequest {
    let filter = vec![
        build_range("stock", 1, 1),
        build_range("price", prices[0], prices[1]),
    ];
    build_sorted_request(
        Query::Bool(BoolQuery {
            filter,
            ..BoolQuery::default()
        }),
        is_descending,
    )
}

#[test]
fn live_entries_without_a_match_are_skipped_by_later_searches() {
    let mut harness = create_harness(1);
    let offers = (0..20_000)
        .rev()
        .map(|index| [index, index, (index > 10_000).into()]);
    let view = write_offers(&mut harness, offers);
    let build_request = |min_price| build_stocked_request([min_price, 20_000], false);
    assert!(!is_cheap(&view, &build_request(0)));
    search_shard(&view.snapshot, 0, &build_request(0), &Budget::unlimited()).unwrap();
    let later_view = write_offers(&mut harness, [[7, 5000, 1], [10_001, 10_001, 0]]);
    for (view, min_price) in [(&view, 0), (&later_view, 2000), (&view, 1000)] {
        assert!(is_cheap(view, &build_request(min_price)));
    }
    check_two_pages(&later_view, build_request(0));
}

#[test]
fn searches_equal_model_while_rows_enter_and_leave_cached_ranges() {
    const ROW_COUNT: i64 = 3000;
    let mut harness = create_harness(1);
    let offers =
        (0..ROW_COUNT).map(|index| [index, index / 2, (1400..1600).contains(&index).into()]);
    let mut views = vec![write_offers(&mut harness, offers)];
    for _ in 0..8 {
        let rng = &mut harness.generator.rng;
        let offers = [0; 3].map(|_| {
            [
                rng.random_range(0..12) * 280,
                rng.random_range(0..15) * 100,
                rng.random_bool(0.7).into(),
            ]
        });
        views.push(write_offers(&mut harness, offers));
    }
    for step in 0..100 {
        let rng = &mut harness.generator.rng;
        let view = &views[rng.random_range(0..views.len())];
        let prices = [rng.random_range(0..3) * 100, rng.random_range(13..16) * 100];
        check_two_pages(view, build_stocked_request(prices, step >= 50));
    }
}

#[test]
fn searches_equal_model_when_newer_and_older_snapshots_alternate_on_dead_blocks() {
    const ROW_COUNT: i64 = 3000;
    let mut harness = create_harness(ROW_COUNT);
    let mut views = vec![harness.get_view(Role::Owner)];
    for round in 0..8 {
        let rng = &mut harness.generator.rng;
        let first_index = rng.random_range(-500..ROW_COUNT / 2).max(0);
        let indexes = first_index..ROW_COUNT.min(first_index + rng.random_range(40..2500));
        let price = rng.random_range(0..ROW_COUNT);
        let prices =
            indexes.map(|index| (index, (round % 3 > 0).then(|| (price + index % 7).into())));
        views.push(write_prices(&mut harness, prices));
    }
    for step in 0..60 {
        let rng = &mut harness.generator.rng;
        let view = &views[rng.random_range(0..views.len())];
        let lower = rng.random_range(0..ROW_COUNT);
        let range = build_range("price", lower, lower + rng.random_range(0..ROW_COUNT));
        let mut request = build_sorted_request(range, rng.random());
        request.count_limit = if step % 2 == 0 { 0 } else { u64::MAX };
        check_search(std::slice::from_ref(view), &request);
    }
}

#[test]
fn sorts_stay_cheap_and_equal_model_while_few_rows_have_arrays() {
    let mut harness = create_harness(12_000);
    let arrays = [
        json!([1, 2]),
        json!([-5, 600]),
        json!([502, 502, 20_000]),
        json!([3, 11_990]),
        json!(i32::MAX),
        json!(i32::MIN),
    ];
    let indexes = (0..6).map(|index| index * 1777);
    let view_with_arrays = write_prices(&mut harness, indexes.clone().zip(arrays.map(Some)));
    harness.flush_memtables();
    harness.restart_replica(Role::Owner);
    let reopened_view = harness.get_view(Role::Owner);
    let view_without_arrays = write_prices(
        &mut harness,
        indexes.map(|index| (index, Some(index.into()))),
    );
    let disjoint_ranges = Query::Bool(BoolQuery {
        filter: vec![
            build_range("price", 0, 5),
            build_range("price", 500, 12_000),
        ],
        ..BoolQuery::default()
    });
    for view in [view_with_arrays, reopened_view, view_without_arrays] {
        for query in [
            Query::MatchAll,
            build_range("price", 500, 11_995),
            disjoint_ranges.clone(),
        ] {
            for is_descending in [false, true] {
                let request = build_sorted_request(query.clone(), is_descending);
                assert!(is_cheap(&view, &request), "{request:?}");
                check_two_pages(&view, request);
            }
        }
    }
    for price in 1..4 {
        harness.release_snapshots(Role::Owner, 0);
        write_prices(&mut harness, [(0, Some(price.into()))]);
    }
    let snapshot = harness.get_view(Role::Owner).snapshot;
    let column = snapshot.get_attribute(get_field_id("price")).unwrap();
    assert!(!column.may_have_multiple_cells());
}
