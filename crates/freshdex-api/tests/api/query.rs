//! The query DSL, from text to [`Query`].

use std::ops::Bound::{self, Excluded, Included, Unbounded};

use freshdex_api::codec::parse_search_body;
use freshdex_core::catalog::{IndexTemplate, TemplateKind, Templates};
use freshdex_core::query::{BoolQuery, Query};
use freshdex_core::schema::VectorSpace;
use freshdex_core::value::Scalar;
use freshdex_core::{FieldId, Result};
use serde_json::{Value, json};

use crate::harness::{TestServer, create_definition};

fn parse_query(query: &Value) -> Result<Query> {
    Ok(parse_search_body(
        &create_definition().schema,
        json!({"query": query}).to_string().as_bytes(),
    )?
    .query)
}

fn find_field(name: &str) -> FieldId {
    create_definition().schema.find_field(name).unwrap()
}

fn create_terms(name: &str, values: &[Scalar]) -> Query {
    Query::Terms {
        field_id: find_field(name),
        values: values.to_vec(),
    }
}

fn create_range(name: &str, lower: Bound<i64>, upper: Bound<i64>) -> Query {
    Query::Range {
        field_id: find_field(name),
        lower: lower.map(Scalar::Integer),
        upper: upper.map(Scalar::Integer),
    }
}

fn create_match(name: &str, tokens: &str, minimum_match_count: u32) -> Query {
    Query::Match {
        field_id: find_field(name),
        tokens: tokens.split(' ').map(String::from).collect(),
        minimum_match_count,
    }
}

fn create_boost(query: Query, factor: f32) -> Query {
    Query::Boost {
        query: Box::new(query),
        factor,
    }
}

#[track_caller]
fn assert_queries(cases: impl IntoIterator<Item = (Value, Query)>) {
    for (query, expected) in cases {
        assert_eq!(parse_query(&query), Ok(expected), "{query}");
    }
}

#[test]
fn term_queries_coerce_values_to_field_type() {
    use Scalar::{Float, Integer};
    assert_queries([
        (
            json!({"term": {"brand": 7}}),
            create_terms("brand", &[Scalar::String("7".into())]),
        ),
        (
            json!({"term": {"price": {"value": "30", "boost": 2}}}),
            create_boost(create_terms("price", &[Integer(30)]), 2.0),
        ),
        (json!({"term": {"price": 2.5}}), Query::MatchNone),
        (
            json!({"term": {"views": i64::MAX}}),
            create_terms("views", &[Integer(i64::MAX)]),
        ),
        (
            json!({"term": {"cost": 19.99}}),
            create_terms("cost", &[Integer(1999)]),
        ),
        (
            json!({"term": {"rating": 0.1}}),
            create_terms("rating", &[Float(0.1_f32.into())]),
        ),
        (
            json!({"match": {"active": "true"}}),
            create_terms("active", &[Integer(1)]),
        ),
        (
            json!({"term": {"updated": "1970-01-01"}}),
            create_range("updated", Included(0), Included(86_399_999)),
        ),
        (
            json!({"term": {"title": "Red"}}),
            create_match("title", "Red", 1),
        ),
        (
            json!({"terms": {"price": [1, 1.5, "2"]}}),
            create_terms("price", &[Integer(1), Integer(2)]),
        ),
        (json!({"terms": {"brand": []}}), Query::MatchNone),
        (json!({"terms": {"_id": [1]}}), Query::Ids(vec!["1".into()])),
        (
            json!({"ids": {"values": ["a"]}}),
            Query::Ids(vec!["a".into()]),
        ),
        (
            json!({"exists": {"field": "size.unit"}}),
            Query::Exists {
                field_id: find_field("size.unit"),
            },
        ),
        (
            json!({"prefix": {"brand": "a"}}),
            Query::Prefix {
                field_id: find_field("brand"),
                prefix: "a".into(),
            },
        ),
    ]);
}

#[test]
fn range_rounds_bounds_toward_matching_values() {
    let float_range = Query::Range {
        field_id: find_field("size.width"),
        lower: Excluded(Scalar::Float(1.5)),
        upper: Unbounded,
    };
    assert_queries([
        (
            json!({"range": {"price": {"gt": 0}}}),
            create_range("price", Included(1), Unbounded),
        ),
        (
            json!({"range": {"price": {"gt": -1.5, "lt": 2.5}}}),
            create_range("price", Included(-1), Included(2)),
        ),
        (
            json!({"range": {"price": {"gte": 1.5, "lte": "9.5"}}}),
            create_range("price", Included(2), Included(9)),
        ),
        (
            json!({"range": {"price": {"from": null, "to": 5, "include_upper": false}}}),
            create_range("price", Unbounded, Included(4)),
        ),
        (
            json!({"range": {"price": {"gt": 5, "lt": 6}}}),
            Query::MatchNone,
        ),
        (
            json!({"range": {"views": {"gt": i64::MAX}}}),
            Query::MatchNone,
        ),
        (
            json!({"range": {"views": {"lt": 1e300}}}),
            create_range("views", Unbounded, Included(i64::MAX)),
        ),
        (
            json!({"range": {"cost": {"gt": 19.99, "lte": 20.556}}}),
            create_range("cost", Included(2000), Included(2056)),
        ),
        (
            json!({"range": {"updated": {"gt": "1970-01-01"}}}),
            create_range("updated", Included(86_400_000), Unbounded),
        ),
        (
            json!({"range": {"updated": {"lte": "1970-01-01||+1h/h"}}}),
            create_range("updated", Unbounded, Included(7_199_999)),
        ),
        (json!({"range": {"size.width": {"gt": 1.5}}}), float_range),
        (
            json!({"range": {"price": {}}}),
            Query::Exists {
                field_id: find_field("price"),
            },
        ),
    ]);
}

#[test]
fn text_queries_use_analyzer_of_each_field() {
    let with_minimum = |minimum: &str| json!({"match": {"title": {"query": "a b c d", "minimum_should_match": minimum}}});
    let queries = vec![
        create_boost(create_match("title", "shoes", 1), 2.0),
        create_match("text", "shoe", 1),
    ];
    let phrase = Query::Phrase {
        field_id: find_field("text"),
        tokens: vec![(0, "king".into()), (2, "shoe".into())],
    };
    assert_queries([
        (
            json!({"match": {"title": "Red Shoes"}}),
            create_match("title", "red shoes", 1),
        ),
        (
            json!({"match": {"text": {"query": "the Red Shoes", "operator": "AND"}}}),
            create_match("text", "red shoe", 2),
        ),
        (json!({"match": {"title": "!"}}), Query::MatchNone),
        (
            json!({"match": {"title": {"query": "", "zero_terms_query": "all"}}}),
            Query::MatchAll,
        ),
        (
            json!({"match": {"price": {"query": "red", "lenient": true}}}),
            Query::MatchNone,
        ),
        (with_minimum("70%"), create_match("title", "a b c d", 2)),
        (with_minimum("-30%"), create_match("title", "a b c d", 3)),
        (
            with_minimum("2 < -1 9<50%"),
            create_match("title", "a b c d", 3),
        ),
        (with_minimum("4<1"), create_match("title", "a b c d", 4)),
        (with_minimum("5"), Query::MatchNone),
        (
            json!({"match_phrase": {"text": "the king of shoes"}}),
            phrase,
        ),
        (
            json!({"multi_match": {"query": "shoes", "fields": ["title^2", "te*"], "type": "most_fields"}}),
            Query::DisjunctionMax {
                queries,
                tie_breaker: 1.0,
            },
        ),
    ]);
}

#[test]
fn compound_and_vector_queries_apply_opensearch_defaults() {
    let all = json!({"match_all": {}});
    let field_id = find_field("embedding");
    let optional = BoolQuery {
        should: vec![Query::MatchAll],
        ..BoolQuery::default()
    };
    let script = json!({"source": "knn_score", "lang": "knn", "params": {"field": "embedding", "query_value": [0, 0], "space_type": "l2"}});
    let filter = Box::new(Query::MatchAll);
    assert_queries([
        (json!({"bool": {"filter": []}}), Query::MatchAll),
        (
            json!({"bool": {"filter": all, "minimum_should_match": 1}}),
            Query::MatchNone,
        ),
        (
            json!({"bool": {"must_not": all, "minimum_should_match": 1}}),
            Query::Bool(BoolQuery {
                must_not: vec![Query::MatchAll],
                ..BoolQuery::default()
            }),
        ),
        (
            json!({"bool": {"should": all}}),
            Query::Bool(BoolQuery {
                minimum_should_match: 1,
                ..optional.clone()
            }),
        ),
        (
            json!({"bool": {"should": all, "filter": [all]}}),
            Query::Bool(BoolQuery {
                filter: vec![Query::MatchAll],
                ..optional
            }),
        ),
        (
            json!({"constant_score": {"filter": all, "boost": 3}}),
            Query::ConstantScore {
                filter: filter.clone(),
                score: 3.0,
            },
        ),
        (
            json!({"knn": {"embedding": {"vector": [1, 0.5], "k": 3, "filter": all, "method_parameters": {"ef_search": 9}}}}),
            Query::Knn {
                field_id,
                vector: vec![1.0, 0.5],
                neighbor_count: 3,
                filter: Some(filter.clone()),
            },
        ),
        (
            json!({"script_score": {"query": all, "script": script}}),
            Query::Bool(BoolQuery {
                filter: vec![Query::MatchAll],
                should: vec![Query::ExactVector {
                    field_id,
                    vector: vec![0.0; 2],
                    space: VectorSpace::L2,
                    filter,
                }],
                minimum_should_match: 0,
                ..BoolQuery::default()
            }),
        ),
    ]);
}

#[test]
fn invalid_or_unsupported_query_is_refused_by_name() {
    let all = json!({"match_all": {}});
    let nested = (0..40).fold(all.clone(), |query, _| json!({"bool": {"must": query}}));
    for (query, cause) in [
        (json!({}), "exactly one key"),
        (
            json!({"intervals": {"brand": "a*"}}),
            "[intervals] is not supported",
        ),
        (
            json!({"term": {"color": "red"}}),
            "[color] is not in the mapping",
        ),
        (
            json!({"exists": {"field": "color"}}),
            "[color] is not in the mapping",
        ),
        (json!({"term": {"note": "x"}}), "[note] is not searchable"),
        (
            json!({"term": {"price": "cheap"}}),
            "[price]: expected a 32-bit integer",
        ),
        (json!({"term": {"price": null}}), "[price] must be"),
        (json!({"term": {"active": 1}}), "true or false"),
        (
            json!({"term": {"embedding": 1}}),
            "[embedding] does not support",
        ),
        (
            json!({"term": {"brand": {"value": "a", "case_insensitive": 1}}}),
            "case_insensitive",
        ),
        (
            json!({"term": {"brand": {"value": "a", "boost": -1}}}),
            "[boost]",
        ),
        (
            json!({"terms": {"brand": {"index": "other"}}}),
            "must be an array",
        ),
        (
            json!({"terms": {"price": vec![1; 65_537]}}),
            "limit of 65536",
        ),
        (
            json!({"range": {"embedding": {"gt": "a"}}}),
            "[embedding] does not support",
        ),
        (
            json!({"range": {"updated": {"gt": "soon"}}}),
            "format [strict_date_optional_time||epoch_millis]",
        ),
        (
            json!({"range": {"updated": {"gt": 1, "time_zone": "+01:00"}}}),
            "[time_zone]",
        ),
        (
            json!({"range": {"updated": {"gt": 1, "format": "week_date"}}}),
            "[format]",
        ),
        (
            json!({"multi_match": {"query": "x", "fields": ["name*", "note*"]}}),
            r#"["name*","note*"] of [multi_match] is not in the mapping"#,
        ),
        (
            json!({"multi_match": {"query": "x", "lenient": false}}),
            "failed to parse field [price]",
        ),
        (json!({"prefix": {"price": 1}}), "[price] does not support"),
        (
            json!({"match": {"title": {"query": "a", "fuzziness": 3}}}),
            "fuzziness",
        ),
        (
            json!({"match": {"title": {"query": "a", "operator": "xor"}}}),
            "[operator]",
        ),
        (
            json!({"match": {"title": {"operator": "or"}}}),
            "needs [query]",
        ),
        (
            json!({"match": {"title": "a ".repeat(1025)}}),
            "limit of 1024",
        ),
        (
            json!({"match_phrase": {"title": {"query": "a b", "slop": -1}}}),
            "slop",
        ),
        (
            json!({"multi_match": {"query": "a", "type": "cross_fields", "fuzziness": 1}}),
            "cross_fields",
        ),
        (
            json!({"bool": {"should": all, "minimum_should_match": "most"}}),
            "[minimum_should_match]",
        ),
        (json!({"bool": {"must": vec![&all; 1024]}}), "limit of 1024"),
        (json!({"bool": {"_name": ["x"]}}), "[_name]"),
        (nested, "nesting"),
        (
            json!({"knn": {"embedding": {"vector": [1], "k": 1}}}),
            "expected dimension 2",
        ),
        (
            json!({"knn": {"embedding": {"vector": [0, 0], "k": 1}}}),
            "is zero",
        ),
        (
            json!({"knn": {"embedding": {"vector": [1, "NaN"], "k": 1}}}),
            "not finite",
        ),
        (
            json!({"knn": {"embedding": {"vector": [1, 1], "k": 0}}}),
            "[k]",
        ),
        (
            json!({"knn": {"price": {"vector": [1], "k": 1}}}),
            "not of type [knn_vector]",
        ),
        (
            json!({"script_score": {"query": all, "script": {"source": "_score * ctx.x"}}}),
            "cannot resolve symbol [ctx]",
        ),
    ] {
        let message = parse_query(&query).unwrap_err().message;
        assert!(message.contains(cause), "expected [{cause}] in [{message}]");
    }
}

/// They cover `client.address` or `offers.seller`, and would ignore an unmapped field.
const LENIENT_SEARCHES: [&str; 7] = [
    r#"{"query":{"exists":{"field":"client"}}}"#,
    r#"{"query":{"exists":{"field":"*.address"}}}"#,
    r#"{"query":{"exists":{"field":"*.seller"}}}"#,
    r#"{"query":{"multi_match":{"query":"a","fields":"client.*"}}}"#,
    r#"{"post_filter":{"exists":{"field":"client"}}}"#,
    r#"{"sort":{"client.address.port":{"unmapped_type":"long"}}}"#,
    r#"{"docvalue_fields":["client.address"]}"#,
];

#[tokio::test]
async fn search_of_a_stored_only_field_names_the_unsupported_types() {
    assert_stored_only_searches_fail("PUT /logs", "").await;
}

#[tokio::test]
async fn search_of_a_stored_only_field_fails_in_an_index_without_markers() {
    // An earlier release derives this mapping from the template.
    let body = r#"{"mappings":{"properties":{"client.name":{"type":"keyword"},
        "client.address":{"type":"object","enabled":false},"offers":{"type":"object","enabled":false}}}}"#;
    assert_stored_only_searches_fail("PUT /logs?restore=true", body).await;
}

/// `request_line` and `index_body` create the index `logs`.
async fn assert_stored_only_searches_fail(request_line: &str, index_body: &'static str) {
    let server = TestServer::start().await;
    let body = br#"{"index_patterns":"logs","mappings":{"properties":{
        "client":{"properties":{"address":{"type":"ip"},"name":{"type":"keyword"}}},
        "offers":{"type":"nested","properties":{"seller":{"type":"text"}}}}}}"#;
    let template = IndexTemplate::parse_body(TemplateKind::Legacy, "logs", body).unwrap();
    let templates = Templates::default().put_template(template, false).unwrap();
    server.lock_state().templates = templates.into();
    server.lock_state().cluster_version = Some(freshdex_core::cluster_version::ClusterVersion::V3);
    server
        .send_request(request_line, index_body)
        .await
        .expect_json(200);
    server.lock_state().cluster_version = None;
    for body in LENIENT_SEARCHES.into_iter().chain([
        r#"{"query":{"term":{"client.address":"a"}}}"#,
        r#"{"query":{"multi_match":{"query":"a"}}}"#,
        r#"{"docvalue_fields":["*"]}"#,
        r#"{"aggs":{"clients":{"terms":{"field":"client.address"}}}}"#,
    ]) {
        let response = server.send_request("POST /logs/_search", body).await;
        response.assert_error(400, "[geo_point]");
    }
    for request_line in ["POST /logs/_count", "POST /logs/_delete_by_query"] {
        let response = server.send_request(request_line, LENIENT_SEARCHES[0]).await;
        response.assert_error(400, "[geo_point]");
    }
    for body in [
        r#"{"query":{"multi_match":{"query":"a","fields":"*.name"}}}"#,
        r#"{"query":{"exists":{"field":"*.name"}},"docvalue_fields":["client.name"]}"#,
    ] {
        let response = server.send_request("POST /logs/_search", body).await;
        response.expect_json(200);
    }
}

#[tokio::test]
async fn search_ignores_an_object_that_the_user_has_disabled() {
    let server = TestServer::start().await;
    let body = r#"{"mappings":{"properties":{"client.name":{"type":"keyword"},
        "client.address":{"enabled":false},"offers":{"enabled":false}}}}"#;
    server
        .send_request("PUT /logs", body)
        .await
        .expect_json(200);
    for body in LENIENT_SEARCHES {
        let response = server.send_request("POST /logs/_search", body).await;
        response.expect_json(200);
    }
}

#[tokio::test]
async fn unmapped_type_does_not_hide_an_unsupported_sort_by_metadata() {
    let server = TestServer::start().await;
    let body = r#"{"sort":{"_seq_no":{"unmapped_type":"long"}}}"#;
    let response = server.send_request("POST /shop/_search", body).await;
    response.assert_error(400, "[_seq_no]");
}
