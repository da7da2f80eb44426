//! A script fails a search only on a row that can match, whichever plan runs it.

use freshdex_core::aggregation::{Aggregation, AggregationKind};
use freshdex_core::operation::OperationKind;
use freshdex_core::query::function_score::{FunctionScore, ScoreFunction, ScoreMode};
use freshdex_core::query::{BoolQuery, Query};
use freshdex_core::search::SearchRequest;
use freshdex_core::value::Scalar;
use freshdex_query::{Budget, PlanHint, search_shard_with_hint};
use rand::Rng;
use serde_json::json;

use crate::check::check_search;
use crate::generate::{
    Generator, build_exact_vector, build_knn, build_match, build_request, build_sort_key,
    build_terms, get_field_id,
};
use crate::harness::{Harness, Role};
use crate::scripts::FAILING_FILTER_SCRIPT;
use crate::table::Write;

const ROW_COUNT: u32 = 900;
const WORDS: [&str; 3] = ["red", "lamp", "wool"];

/// Exactly the rows with a price have the word `kettle`, the category `c0` and a vector.
fn create_harness() -> Harness {
    let create_write = |index: u32| {
        let words = WORDS.iter().zip([2, 3, 7]);
        let words = words.map(|(word, divisor)| format!("{word} ").repeat((index % divisor) as _));
        let mut document = json!({"category": "c1", "description": String::from_iter(words)});
        if !index.is_multiple_of(5) {
            document["price"] = json!(index);
            document["title"] = json!("kettle");
            document["category"] = json!("c0");
            document["embedding"] = json!([index, 0, 0, 0]);
        }
        Write {
            kind: OperationKind::Index,
            key: format!("key-{index}"),
            document,
        }
    };
    let mut harness = Harness::new(1, ROW_COUNT);
    harness.apply_writes(&Vec::from_iter((0..ROW_COUNT).map(create_write)));
    harness.flush_memtables();
    harness
}

fn build_script() -> Query {
    Query::Script(FAILING_FILTER_SCRIPT.clone())
}

fn build_conjunction(must: Query, filter: Query) -> Query {
    Query::Bool(BoolQuery {
        must: vec![must],
        filter: vec![filter],
        ..BoolQuery::default()
    })
}

fn build_negation(query: Query) -> Query {
    Query::Bool(BoolQuery {
        must_not: vec![query],
        ..BoolQuery::default()
    })
}

fn build_weighted_query(query: Query, filter: Query) -> Query {
    Query::FunctionScore(FunctionScore {
        query: query.into(),
        functions: vec![ScoreFunction {
            weight: 10.0,
            field_function: None,
        }],
        filters: vec![filter],
        score_mode: ScoreMode::Multiply,
        boost_mode: ScoreMode::Multiply,
        max_boost: f32::MAX,
    })
}

fn build_filter_aggregation(query: Query) -> Aggregation {
    Aggregation {
        name: "selection".to_owned(),
        source: None,
        kind: AggregationKind::Filter(query),
        children: Vec::new(),
    }
}

fn generate_scripted_query(generator: &mut Generator, depth: u32) -> Query {
    let kind = generator.rng.random_range(0..if depth > 0 { 8 } else { 3 });
    let word = generator.choose_item(&WORDS);
    let mut generate_child = || generate_scripted_query(generator, depth - 1);
    match kind {
        0 => build_script(),
        1 => build_match(word),
        2 => build_conjunction(build_match(word), build_script()),
        3 => build_conjunction(generate_child(), generate_child()),
        4 => build_conjunction(generate_child(), build_negation(generate_child())),
        5 => build_weighted_query(generate_child(), generate_child()),
        _ => Query::Bool(BoolQuery {
            should: vec![generate_child(), generate_child(), generate_child()],
            minimum_should_match: kind - 5,
            ..BoolQuery::default()
        }),
    }
}

#[test]
fn failure_on_an_excluded_row_has_no_effect() {
    let mut harness = create_harness();
    let guards = [
        build_match("kettle"),
        build_terms("category", Scalar::String("c0".into())),
        build_negation(build_terms("category", Scalar::String("c1".into()))),
        Query::Exists {
            field_id: get_field_id("price"),
        },
    ];
    let mut queries = vec![build_weighted_query(build_match("lamp"), build_script())];
    queries.extend((0..40).map(|_| generate_scripted_query(&mut harness.generator, 2)));
    let shards = [harness.get_view(Role::Owner)];
    for (query, guard) in queries.iter().zip(guards.iter().cycle().skip(1)) {
        let guarded = build_conjunction(query.clone(), guard.clone());
        let optional = Query::Bool(BoolQuery {
            must: vec![build_match("red")],
            should: vec![guarded.clone()],
            ..BoolQuery::default()
        });
        for request in [
            build_request(guarded.clone(), 10),
            build_request(optional, 10),
            build_request(
                build_weighted_query(build_match("red"), guarded.clone()),
                10,
            ),
            build_request(build_exact_vector(vec![0.0; 4], query.clone()), 10),
            SearchRequest {
                sort: vec![build_sort_key("price", true)],
                ..build_request(guarded.clone(), 10)
            },
            SearchRequest {
                post_filter: Some(query.clone().into()),
                ..build_request(guard.clone(), 10)
            },
            SearchRequest {
                post_filter: Some(guarded.clone().into()),
                aggregations: vec![build_filter_aggregation(guarded.clone())],
                ..build_request(Query::MatchAll, 10)
            },
        ] {
            check_search(&shards, &request);
        }
    }
    let knn = build_knn(vec![0.0; 4], 5, Some(build_script()));
    check_search(&shards, &build_request(knn, 5));
}

#[test]
fn failure_on_a_possible_match_names_the_row() {
    let harness = create_harness();
    let view = harness.get_view(Role::Owner);
    let keys = Query::Ids(["key-5", "key-7"].map(str::to_owned).into());
    let alternatives = Query::Bool(BoolQuery {
        should: vec![build_match("kettle"), build_script()],
        ..BoolQuery::default()
    });
    for query in [
        build_script(),
        build_negation(build_script()),
        build_weighted_query(build_match("red"), build_script()),
        build_weighted_query(build_match("red"), build_negation(build_script())),
        build_conjunction(build_match("red"), build_negation(build_script())),
        build_conjunction(build_match("red"), alternatives),
    ] {
        let request = build_request(build_conjunction(query, keys.clone()), 10);
        for plan_hint in [PlanHint::PreferIndexes, PlanHint::ScanOnly] {
            let budget = Budget::unlimited();
            let result = search_shard_with_hint(&view.snapshot, 0, &request, &budget, plan_hint);
            let message = result.map(drop).unwrap_err().message;
            assert!(message.contains("[key-5]"), "{message}");
        }
    }
}
