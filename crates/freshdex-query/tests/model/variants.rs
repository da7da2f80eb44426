//! Searches of nested children and completions agree with a pass over the documents, also in old snapshots, while
//! writes and flushes outdate the indexes that searches build.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use freshdex_core::document::encode_document;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::{Condition, OperationKind, encode_operation};
use freshdex_core::phases::SearchPhases;
use freshdex_core::query::nested::{ChildScoreMode, NestedQuery};
use freshdex_core::query::{BoolQuery, FuzzyQuery, Query};
use freshdex_core::search::SearchRequest;
use freshdex_core::suggest::{CompletionPrefix, CompletionSuggester, ContextCondition, Suggester};
use freshdex_core::value::Scalar;
use freshdex_core::{FieldId, Timestamp};
use freshdex_query::{PlanHint, run_phases};
use freshdex_shard::{
    MemoryFileStore, Shard, ShardOptions, Snapshot, TableManifest, ZONE_ROW_COUNT,
};
use freshdex_text::{Bm25, FieldStatistics, FuzzyMatcher};
use futures::FutureExt;
use rand::prelude::*;
use serde_json::json;

use crate::check::{ShardView, run_search};
use crate::generate::build_request;
use crate::phases::Reader;

const MAPPING: &[u8] = br#"{"mappings": {"properties": {"shop": {"type": "keyword"},
    "suggest": {"type": "completion", "contexts": [{"name": "shop", "type": "category", "path": "shop"}]},
    "variants": {"type": "nested", "properties": {"name": {"type": "text"}, "size": {"type": "long"}}}}}}"#;
const KEY_COUNT: usize = ZONE_ROW_COUNT + 500;
/// One in this many rows of the first zone has values, and every later one.
const KEY_STEP: usize = 25;
const SHOPS: [&str; 3] = ["north", "south", "west"];
const SIZES: [i64; 6] = [0, 1, 2, 3, 300, 1 << 40];

#[derive(Clone)]
struct Variant {
    words: Vec<String>,
    sizes: Vec<i64>,
}

#[derive(Clone)]
struct Product {
    shop: &'static str,
    input: String,
    weight: u32,
    /// The completion's own value of the context.
    context: Option<&'static str>,
    variants: Vec<Variant>,
}

struct View {
    snapshot: Snapshot,
    products: BTreeMap<usize, Product>,
}

fn draw_word(random: &mut StdRng) -> String {
    format!("w{}", 60_f64.powf(random.random()) as u32)
}

fn draw_input(random: &mut StdRng, max_length: usize) -> String {
    (0..random.random_range(1..=max_length))
        .map(|_| ['a', 'b', 'é', 'è'].choose(random).unwrap())
        .collect()
}

fn draw_product(random: &mut StdRng) -> Product {
    let variant_count = *[0, 1, 3, 5, 8, 20].choose(random).unwrap();
    let draw_variant = |_| {
        let size_count = if random.random_bool(0.97) {
            1
        } else {
            random.random_range(0..3)
        };
        Variant {
            words: (0..random.random_range(0..5))
                .map(|_| draw_word(random))
                .collect(),
            sizes: (0..size_count)
                .map(|_| *SIZES.choose(random).unwrap())
                .collect(),
        }
    };
    Product {
        variants: (0..variant_count).map(draw_variant).collect(),
        shop: SHOPS.choose(random).unwrap(),
        input: draw_input(random, 7),
        weight: *[0, 1, 1, 1, 2, 7, (1 << 24) + 1, (1 << 24) + 2]
            .choose(random)
            .unwrap(),
        context: SHOPS
            .choose(random)
            .copied()
            .filter(|_| random.random_bool(0.1)),
    }
}

impl Product {
    fn encode_json(&self) -> String {
        let variants = self.variants.iter().map(|variant| {
            let size = if let [size] = variant.sizes[..] {
                json!(size)
            } else {
                json!(variant.sizes)
            };
            json!({"name": variant.words.join(" "), "size": size})
        });
        let suggest = json!({"input": self.input, "weight": self.weight, "contexts": {"shop": Vec::from_iter(self.context)}});
        json!({"shop": self.shop, "suggest": suggest, "variants": Vec::from_iter(variants)})
            .to_string()
    }
}

impl View {
    fn find_field(&self, name: &str) -> FieldId {
        self.snapshot.get_schema().find_field(name).unwrap()
    }

    fn create_nested(
        &self,
        must: Vec<Query>,
        filter: Vec<Query>,
        score_mode: ChildScoreMode,
    ) -> Query {
        Query::Nested(NestedQuery {
            object_id: self
                .snapshot
                .get_schema()
                .find_nested_object("variants")
                .unwrap(),
            query: Query::Bool(BoolQuery {
                must,
                filter,
                ..BoolQuery::default()
            })
            .into(),
            score_mode,
        })
    }

    fn check_nested_search(&self, random: &mut StdRng) {
        let variants = || self.products.values().flat_map(|product| &product.variants);
        let bm25 = Bm25::new(FieldStatistics {
            document_count: variants()
                .filter(|variant| !variant.words.is_empty())
                .count() as u64,
            token_count: variants().map(|variant| variant.words.len() as u64).sum(),
        });
        let tokens = Vec::from_iter((0..random.random_range(0..4)).map(|_| draw_word(random)));
        let minimum_match_count = random.random_range(1..=tokens.len().max(1));
        let count_variants = |token| {
            variants()
                .filter(|variant| variant.words.contains(token))
                .count()
        };
        let weights = Vec::from_iter(
            tokens
                .iter()
                .map(|token| bm25.compute_weight(count_variants(token) as u64)),
        );
        let [lower, upper] =
            [0..3, 2..SIZES.len()].map(|indexes| SIZES[random.random_range(indexes)]);
        let score_variant = |variant: &Variant| {
            let frequencies = tokens
                .iter()
                .map(|token| variant.words.iter().filter(|&word| word == token).count());
            let matches = Vec::from_iter(
                frequencies
                    .zip(&weights)
                    .filter(|&(frequency, _)| frequency > 0),
            );
            let scores = matches.iter().map(|&(frequency, &weight)| {
                bm25.compute_score(weight, frequency as u32, variant.words.len() as u32)
            });
            let has_size = variant.sizes.iter().any(|&size| size >= lower)
                && variant.sizes.iter().any(|&size| size <= upper);
            (has_size && (tokens.is_empty() || matches.len() >= minimum_match_count))
                .then(|| scores.map(f64::from).sum::<f64>())
        };
        let score_mode = *[
            ChildScoreMode::Average,
            ChildScoreMode::Max,
            ChildScoreMode::Sum,
        ]
        .choose(random)
        .unwrap();
        let score_product = |(key, product): (&usize, &Product)| {
            let scores = Vec::from_iter(product.variants.iter().filter_map(score_variant));
            let best_score = scores.iter().copied().reduce(f64::max)?;
            Some((
                key.to_string(),
                match score_mode {
                    ChildScoreMode::Max => best_score,
                    ChildScoreMode::Sum => scores.iter().sum(),
                    _ => scores.iter().sum::<f64>() / scores.len() as f64,
                },
            ))
        };
        let expected_scores = BTreeMap::from_iter(self.products.iter().filter_map(score_product));
        let mut best_scores = Vec::from_iter(expected_scores.values().copied());
        best_scores.sort_by(|left, right| right.total_cmp(left));

        let create_range = |lower, upper| Query::Range {
            field_id: self.find_field("variants.size"),
            lower,
            upper,
        };
        let [lower, upper] = [lower, upper].map(|size| Bound::Included(Scalar::Integer(size)));
        let filter = vec![
            create_range(lower, Bound::Unbounded),
            create_range(Bound::Unbounded, upper),
        ];
        let text = (!tokens.is_empty()).then(|| Query::Match {
            field_id: self.find_field("variants.name"),
            tokens: tokens.clone(),
            minimum_match_count: minimum_match_count as u32,
        });
        let mut request = build_request(
            self.create_nested(Vec::from_iter(text), filter, score_mode),
            *[1, 10, 200].choose(random).unwrap(),
        );
        request.count_limit = *[0, 30, u64::MAX].choose(random).unwrap();
        let views = [ShardView {
            snapshot: self.snapshot.clone(),
            table: Default::default(),
        }];
        let results = [
            PlanHint::Cheapest,
            PlanHint::PreferIndexes,
            PlanHint::ScanOnly,
        ]
        .map(|hint| run_search(&views, &request, hint));
        let limit_count = |count: u64| count.min(request.count_limit.saturating_add(1));
        for result in &results {
            assert_eq!(result.hits, results[0].hits, "{request:?}");
            let counts = [result.match_count, best_scores.len() as u64].map(limit_count);
            assert!(
                counts[0] == counts[1] || request.count_limit == 0,
                "{request:?}"
            );
        }
        assert_eq!(
            results[0].hits.len(),
            best_scores.len().min(request.limit as usize)
        );
        for (hit, best_score) in results[0].hits.iter().zip(best_scores) {
            for expected in [
                best_score,
                expected_scores[self.snapshot.get_key(hit.row_id).unwrap()],
            ] {
                assert!(
                    (f64::from(hit.score.unwrap()) - expected).abs() <= 1e-5 * expected,
                    "{request:?}"
                );
            }
        }
    }

    fn check_completion(&self, random: &mut StdRng) {
        let fuzzy = FuzzyQuery {
            field_id: 0,
            token: draw_input(random, 5),
            max_edits: random.random_range(0..3),
            prefix_length: random.random_range(0..2),
            max_expansions: 1,
            has_transpositions: true,
        };
        let (matcher, token, is_fuzzy) = (FuzzyMatcher::new(&fuzzy), &fuzzy.token, random.random());
        let condition = ContextCondition {
            name: "shop".to_owned(),
            path_field_id: random.random_bool(0.5).then(|| self.find_field("shop")),
            value: SHOPS.choose(random).unwrap().to_string(),
            is_prefix: false,
            boost: *[0.5, 1.0, 3.0].choose(random).unwrap(),
        };
        let suggester = CompletionSuggester {
            field_id: self.find_field("suggest"),
            prefixes: vec![if is_fuzzy {
                CompletionPrefix::Fuzzy(fuzzy.clone())
            } else {
                CompletionPrefix::Exact(token.clone())
            }],
            contexts: Vec::from_iter(random.random_bool(0.4).then_some(condition)),
            size: *[1, 5, 50].choose(random).unwrap(),
            skips_duplicates: random.random(),
        };
        let score_product = |product: &Product| {
            let input = &product.input;
            let mut heads = (1..=input.len()).filter_map(|length| input.get(..length));
            let mut boost = match is_fuzzy {
                true => heads
                    .find(|head| matcher.matches_term(head))?
                    .chars()
                    .zip(token.chars())
                    .take_while(|(left, right)| left == right)
                    .count() as f32,
                false => input.starts_with(token).then_some(0.0)?,
            };
            for ContextCondition {
                value,
                path_field_id,
                boost: context_boost,
                ..
            } in &suggester.contexts
            {
                let is_match = product.context == Some(value)
                    || path_field_id.is_some() && product.shop == value;
                boost += is_match.then_some(context_boost)?;
            }
            let weight = product.weight as f32;
            Some((
                if boost == 0.0 {
                    weight
                } else {
                    weight.max(1.0) * boost
                },
                input.clone(),
            ))
        };
        let mut expected = Vec::from_iter(self.products.values().filter_map(score_product));
        expected.sort_by(|left, right| {
            right
                .0
                .total_cmp(&left.0)
                .then_with(|| left.1.cmp(&right.1))
        });
        let mut inputs = BTreeSet::new();
        expected.retain(|(_, input)| inputs.insert(input.clone()) || !suggester.skips_duplicates);
        expected.truncate(suggester.size as usize);

        let phases = SearchPhases {
            suggesters: vec![Suggester::Completion(suggester.clone())],
            ..SearchPhases::default()
        };
        let (reader, request) = (
            Reader(vec![self.snapshot.clone()]),
            SearchRequest::new(Query::MatchNone, 0),
        );
        let (_, results) = run_phases(&reader, &request, &phases)
            .now_or_never()
            .unwrap()
            .unwrap();
        let suggestions = &results.suggestions[0][0];
        let actual = Vec::from_iter(
            suggestions
                .iter()
                .map(|suggestion| (suggestion.score, suggestion.text.clone())),
        );
        assert_eq!(actual, expected, "{suggester:?}");
        for (suggestion, pair) in suggestions.iter().zip(actual) {
            let key = self.snapshot.get_key(suggestion.row.unwrap().1).unwrap();
            assert_eq!(
                score_product(&self.products[&key.parse().unwrap()]),
                Some(pair)
            );
        }
    }
}

/// After each round of writes, checks the newest view and random ones `check_count` times each.
fn check_in_history(check_view: fn(&View, &mut StdRng), check_count: usize) {
    let definition = Arc::new(parse_index_definition("products", MAPPING).unwrap());
    let mut manifest = TableManifest::default();
    let (shard, mut writer) = Shard::open(
        definition.clone(),
        ShardOptions::for_tests(),
        Arc::new(MemoryFileStore::default()),
        &manifest,
    )
    .unwrap();
    let random = &mut StdRng::seed_from_u64(1);
    let product_keys = Vec::from_iter(
        (0..ZONE_ROW_COUNT)
            .step_by(KEY_STEP)
            .chain(ZONE_ROW_COUNT..KEY_COUNT),
    );
    let (mut products, mut views) = (BTreeMap::new(), Vec::new());
    for round in 0..8 {
        let keys = match round {
            0 => Vec::from_iter(0..KEY_COUNT),
            _ => product_keys
                .choose_multiple(random, [300, 20][round % 2])
                .copied()
                .collect(),
        };
        let mut batch = Vec::new();
        for key in keys {
            let is_deletion = round > 0 && random.random_bool(0.2);
            let product = (!is_deletion && product_keys.binary_search(&key).is_ok())
                .then(|| draw_product(random));
            let json = product
                .as_ref()
                .map_or("{}".to_owned(), Product::encode_json);
            products.remove(&key);
            products.extend(product.map(|product| (key, product)));
            let kind = if is_deletion {
                OperationKind::Delete
            } else {
                OperationKind::Index
            };
            encode_operation(
                &mut batch,
                kind,
                Condition::None,
                &key.to_string(),
                |encoder| match is_deletion {
                    true => Ok(()),
                    false => encode_document(&definition.schema, json.as_bytes(), encoder),
                },
            )
            .unwrap();
        }
        let mut timestamp = Timestamp::new(2 * round as u64 + 1, 0);
        writer.apply_batch(timestamp, &batch).unwrap();
        if round % 4 == 0 {
            timestamp = Timestamp::new(2 * round as u64 + 2, 0);
            writer.freeze_memtables(timestamp);
            let edit = shard
                .plan_flush(&format!("{round}-"))
                .unwrap()
                .run()
                .unwrap();
            manifest = manifest.apply_edit(&edit).unwrap();
            shard.install_manifest(&manifest).unwrap();
        }
        views.push(View {
            snapshot: shard.get_snapshot(timestamp).unwrap(),
            products: products.clone(),
        });
        // So that the first indexes are newer than some snapshots.
        if round >= 2 {
            (0..check_count).for_each(|_| check_view(&views[round], random));
            (0..check_count).for_each(|_| check_view(views.choose(random).unwrap(), random));
        }
    }
}

#[test]
fn scores_and_counts_of_nested_searches_equal_model() {
    check_in_history(View::check_nested_search, 10);
}

#[test]
fn completions_equal_model() {
    check_in_history(View::check_completion, 60);
}
