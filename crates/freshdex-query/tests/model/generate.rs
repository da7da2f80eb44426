//! The test index, and seeded generators of writes and searches over it. Value domains are small, so that ties,
//! repeated keys and unchanged values are common.

use std::ops::Bound;
use std::sync::{Arc, LazyLock};

use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind;
use freshdex_core::query::{BoolQuery, FuzzyQuery, MultiPhraseQuery, Query};
use freshdex_core::schema::VectorSpace;
use freshdex_core::search::{SearchRequest, SortKey, SortTarget, ValueMode};
use freshdex_core::value::Scalar;
use freshdex_core::{FieldId, IndexDefinition};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Map, Value, json};

use crate::generate_aggregations::AGGREGATION_DEPTH;
use crate::scripts::{FACTOR_SCRIPT, STRING_SCRIPT};
use crate::table::Write;

pub static DEFINITION: LazyLock<Arc<IndexDefinition>> = LazyLock::new(|| {
    let body = json!({
        "settings": {"number_of_shards": 1, "index.sort.field": ["category", "price"]},
        "mappings": {"dynamic": false, "properties": {
            "category": {"type": "keyword"},
            "tags": {"type": "keyword"},
            "price": {"type": "integer"},
            "stock": {"type": "long"},
            "rating": {"type": "double"},
            "size": {"properties": {"unit": {"type": "keyword"}, "width": {"type": "scaled_float", "scaling_factor": 4}}},
            "title": {"type": "text", "copy_to": "text", "fields": {"suggest": {"type": "completion"}}},
            "description": {"type": "text", "index": false, "copy_to": "text"},
            "text": {"type": "text"},
            "change_note": {"type": "keyword", "index": false, "doc_values": false},
            "embedding": {"type": "knn_vector", "dimension": DIMENSION, "space_type": "l2"},
        }},
    });
    Arc::new(parse_index_definition("listings", body.to_string().as_bytes()).unwrap())
});

pub const DIMENSION: usize = 4;
pub const VALUE_MODES: [ValueMode; 5] = [
    ValueMode::Min,
    ValueMode::Max,
    ValueMode::Sum,
    ValueMode::Average,
    ValueMode::Median,
];
const WORDS: [&str; 10] = [
    "red", "rust", "running", "shoe", "shirt", "blue", "wool", "kettle", "lamp", "desk",
];
const MEMBERS: [&str; 11] = [
    "category",
    "tags",
    "price",
    "stock",
    "rating",
    "size",
    "title",
    "description",
    "change_note",
    "embedding",
    "unmapped",
];
pub const NUMERIC_FIELDS: [&str; 4] = ["price", "stock", "rating", "size.width"];
const KEYWORD_FIELDS: [&str; 3] = ["category", "tags", "size.unit"];
const TEXT_FIELDS: [&str; 2] = ["text", "title"];

pub fn get_field_id(name: &str) -> FieldId {
    DEFINITION.schema.find_field(name).unwrap()
}

pub fn build_terms(field_name: &str, value: Scalar) -> Query {
    Query::Terms {
        field_id: get_field_id(field_name),
        values: vec![value],
    }
}

pub fn build_range(field_name: &str, lower: i64, upper: i64) -> Query {
    let [lower, upper] = [lower, upper].map(|bound| Bound::Included(Scalar::Integer(bound)));
    Query::Range {
        field_id: get_field_id(field_name),
        lower,
        upper,
    }
}

pub fn build_match(word: &str) -> Query {
    Query::Match {
        field_id: get_field_id("text"),
        tokens: vec![word.to_owned()],
        minimum_match_count: 1,
    }
}

pub fn build_exact_vector(vector: Vec<f32>, filter: Query) -> Query {
    Query::ExactVector {
        field_id: get_field_id("embedding"),
        vector,
        space: VectorSpace::L2,
        filter: filter.into(),
    }
}

pub fn build_knn(vector: Vec<f32>, neighbor_count: u32, filter: Option<Query>) -> Query {
    Query::Knn {
        field_id: get_field_id("embedding"),
        vector,
        neighbor_count,
        filter: filter.map(Box::new),
    }
}

pub fn build_sort_key(field_name: &str, is_descending: bool) -> SortKey {
    SortKey {
        target: SortTarget::Field(get_field_id(field_name)),
        is_descending,
        is_missing_first: false,
        mode: None,
    }
}

pub fn build_request(query: Query, limit: u32) -> SearchRequest {
    SearchRequest {
        count_limit: u64::MAX,
        ..SearchRequest::new(query, limit)
    }
}

pub struct Generator {
    pub rng: StdRng,
    pub key_count: u32,
}

impl Generator {
    pub fn new(seed: u64, key_count: u32) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            key_count,
        }
    }

    pub fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.rng).unwrap().clone()
    }

    /// Returns between `minimum_count` and `maximum_count` generated items.
    pub fn generate_list<T>(
        &mut self,
        minimum_count: usize,
        maximum_count: usize,
        mut generate_item: impl FnMut(&mut Self) -> T,
    ) -> Vec<T> {
        (0..self.rng.random_range(minimum_count..=maximum_count))
            .map(|_| generate_item(self))
            .collect()
    }

    /// Returns an integer below `bound`; low ones are more frequent.
    fn generate_skewed(&mut self, bound: u32) -> u32 {
        (self.rng.random::<f64>().powi(2) * f64::from(bound)) as u32
    }

    pub fn generate_key(&mut self) -> String {
        format!("key-{}", self.generate_skewed(self.key_count))
    }

    pub fn generate_word(&mut self) -> String {
        WORDS[self.generate_skewed(WORDS.len() as u32) as usize].to_owned()
    }

    pub fn generate_vector(&mut self) -> Vec<f32> {
        (0..DIMENSION)
            .map(|_| self.rng.random_range(-8..=8) as f32 / 2.0)
            .collect()
    }

    /// Returns an indexed value of an attribute, now and then one that equals a sentinel of its column.
    pub fn generate_scalar(&mut self, field_name: &str) -> Scalar {
        let is_extreme = self.rng.random_ratio(1, 40);
        match field_name {
            "category" => Scalar::String(format!("c{}", self.generate_skewed(4))),
            "tags" | "size.unit" => Scalar::String(format!("t{}", self.generate_skewed(40))),
            "price" if is_extreme => {
                Scalar::Integer(self.choose_item(&[i32::MIN, i32::MAX]).into())
            }
            "stock" if is_extreme => Scalar::Integer(self.choose_item(&[i64::MIN, i64::MAX])),
            "rating" => Scalar::Float(f64::from(self.rng.random_range(-8..20)) / 4.0),
            _ => Scalar::Integer(self.rng.random_range(-2..30)),
        }
    }

    fn generate_leaf(&mut self, name: &str) -> Value {
        match name {
            "title" | "description" => self
                .generate_list(0, 5, Self::generate_word)
                .join(" ")
                .into(),
            "change_note" | "unmapped" => self.generate_word().into(),
            _ => match self.generate_scalar(name) {
                Scalar::Integer(quarters) if name == "size.width" => (quarters as f64 / 4.0).into(),
                Scalar::Integer(integer) => integer.into(),
                Scalar::Float(float) => float.into(),
                Scalar::String(string) => string.into(),
            },
        }
    }

    fn generate_member(&mut self, name: &str) -> Value {
        match (name, self.rng.random_range(0..20)) {
            (_, 0) => Value::Null,
            ("embedding", _) => self.generate_vector().into(),
            ("size", 1..6) => json!({"unit": self.generate_member("size.unit")}),
            ("size", 6..12) => json!({"width": self.generate_member("size.width")}),
            ("size", _) => {
                json!({"unit": self.generate_leaf("size.unit"), "width": self.generate_leaf("size.width")})
            }
            ("tags", 1..12) | (_, 1..3) => self
                .generate_list(0, 3, |this| this.generate_leaf(name))
                .into(),
            _ => self.generate_leaf(name),
        }
    }

    /// Returns an object that has each member with `probability`.
    pub fn generate_document(&mut self, probability: f64) -> Value {
        let mut document = Map::new();
        for name in MEMBERS {
            if self.rng.random_bool(probability) {
                document.insert(name.to_owned(), self.generate_member(name));
            }
        }
        document.into()
    }

    pub fn generate_write(&mut self) -> Write {
        let (kind, member_probability) = match self.rng.random_range(0..20) {
            0..6 => (OperationKind::Index, 0.9),
            6 => (OperationKind::Create, 0.9),
            7..15 => (OperationKind::Update, 0.2),
            15..17 => (OperationKind::Upsert, 0.3),
            _ => (OperationKind::Delete, 0.0),
        };
        Write {
            kind,
            key: self.generate_key(),
            document: self.generate_document(member_probability),
        }
    }

    pub fn choose_attribute(&mut self) -> &'static str {
        if self.rng.random_bool(0.5) {
            self.choose_item(&NUMERIC_FIELDS)
        } else {
            self.choose_item(&KEYWORD_FIELDS)
        }
    }

    fn generate_terms(&mut self, field_name: &str) -> Query {
        let maximum_count = self.choose_item(&[1, 1, 3, 30]);
        let values = self.generate_list(1, maximum_count, |this| this.generate_scalar(field_name));
        Query::Terms {
            field_id: get_field_id(field_name),
            values,
        }
    }

    pub fn generate_range(&mut self, field_name: &str) -> Query {
        let mut values = [(); 2].map(|()| self.generate_scalar(field_name));
        if values[0] > values[1] && self.rng.random_bool(0.9) {
            values.reverse();
        }
        let [lower, upper] = values.map(|value| match self.rng.random_range(0..4) {
            0 => Bound::Unbounded,
            1 => Bound::Excluded(value),
            _ => Bound::Included(value),
        });
        Query::Range {
            field_id: get_field_id(field_name),
            lower,
            upper,
        }
    }

    fn generate_expanding_query(&mut self) -> Query {
        let field_id = get_field_id(self.choose_item(&TEXT_FIELDS));
        let token = self.generate_word();
        match self.rng.random_range(0..9) {
            3 => Query::CrossFieldSynonyms {
                fields: TEXT_FIELDS.map(|name| (get_field_id(name), 1.0)).into(),
                tokens: vec![token, self.generate_word()],
                tie_breaker: 0.0,
            },
            4 | 5 => {
                let (name, regex) = self.choose_item(&[
                    ("tags", ".*1"),
                    ("tags", "t1.*2"),
                    ("text", "r.*t"),
                    ("title", ".*e"),
                ]);
                Query::Pattern {
                    field_id: get_field_id(name),
                    regex: regex.to_owned(),
                }
            }
            6.. => {
                // Two positions have equal or disjoint tokens. Otherwise the greedy matching of Lucene can miss a swap.
                let groups = Vec::from_iter(WORDS.chunks(self.rng.random_range(1..=3)));
                let generate_tokens = |this: &mut Self| {
                    Vec::from_iter(
                        this.choose_item(&groups)
                            .iter()
                            .map(|word| word.to_string()),
                    )
                };
                Query::MultiPhrase(MultiPhraseQuery {
                    field_id,
                    positions: (0..)
                        .zip(self.generate_list(1, 3, generate_tokens))
                        .collect(),
                    slop: self.rng.random_range(0..4),
                    prefix_expansions: self.rng.random_bool(0.2).then_some(1024),
                })
            }
            0 => Query::Fuzzy(FuzzyQuery {
                field_id,
                token,
                max_edits: self.rng.random_range(1..=2),
                prefix_length: 0,
                max_expansions: 1024,
                has_transpositions: false,
            }),
            1 => Query::PhrasePrefix {
                field_id,
                tokens: (0..)
                    .zip(self.generate_list(1, 3, Self::generate_word))
                    .collect(),
                max_expansions: 1024,
            },
            _ => Query::CrossFields {
                fields: TEXT_FIELDS
                    .iter()
                    .map(|name| (get_field_id(name), 1.0))
                    .collect(),
                token,
                tie_breaker: 0.0,
            },
        }
    }

    fn generate_text_query(&mut self) -> Query {
        if self.rng.random_bool(0.25) {
            return Query::ConstantScore {
                filter: self.generate_expanding_query().into(),
                score: 1.0,
            };
        }
        let field_id = get_field_id(self.choose_item(&TEXT_FIELDS));
        let tokens = self.generate_list(1, 3, Self::generate_word);
        if self.rng.random_bool(0.2) {
            return Query::Synonym { field_id, tokens };
        }
        if self.rng.random_bool(0.2) {
            return Query::Phrase {
                field_id,
                tokens: (0..).zip(tokens).collect(),
            };
        }
        Query::Match {
            field_id,
            minimum_match_count: self.rng.random_range(1..=tokens.len() as u32),
            tokens,
        }
    }

    fn apply_random_boost(&mut self, query: Query) -> Query {
        Query::Boost {
            query: query.into(),
            factor: self.choose_item(&[0.0, 0.5, 1.0, 2.0, 4.0]),
        }
    }

    /// Returns a query tree of at most `depth` levels above its leaves. A `knn` clause in it is exact, because its
    /// `k` exceeds the row count.
    pub fn generate_query(&mut self, depth: u32) -> Query {
        let generate_child = |this: &mut Self| this.generate_query(depth - 1);
        let attribute = self.choose_attribute();
        match self.rng.random_range(0..if depth == 0 { 15 } else { 37 }) {
            0 => {
                if self.rng.random_bool(0.8) {
                    Query::MatchAll
                } else {
                    Query::MatchNone
                }
            }
            1 => Query::Ids(self.generate_list(0, 8, Self::generate_key)),
            2..5 => self.generate_terms(attribute),
            5..8 => self.generate_range(attribute),
            8 => Query::Exists {
                field_id: get_field_id(self.choose_item(&[
                    attribute,
                    attribute,
                    "title",
                    "embedding",
                ])),
            },
            9 => {
                let (field_name, prefix) = self.choose_item(&[
                    ("tags", "t1"),
                    ("category", ""),
                    ("text", "ru"),
                    ("title", "sh"),
                ]);
                Query::Prefix {
                    field_id: get_field_id(field_name),
                    prefix: prefix.to_owned(),
                }
            }
            10..15 => self.generate_text_query(),
            15..26 => {
                let [must, filter, should, must_not] =
                    [1, 1, 3, 1].map(|count| self.generate_list(0, count, generate_child));
                let minimum_should_match = self.rng.random_range(0..=should.len() as u32);
                Query::Bool(BoolQuery {
                    must,
                    filter,
                    should,
                    must_not,
                    minimum_should_match,
                })
            }
            26..28 => Query::DisjunctionMax {
                queries: self.generate_list(1, 3, generate_child),
                tie_breaker: self.choose_item(&[0.0, 0.25, 1.0]),
            },
            28 => Query::ConstantScore {
                filter: generate_child(self).into(),
                score: 1.5,
            },
            29 => {
                let query = generate_child(self);
                self.apply_random_boost(query)
            }
            32.. => {
                let query = generate_child(self);
                self.generate_ranking(query)
            }
            30 => {
                let filter = generate_child(self);
                self.generate_exact_vector(filter)
            }
            _ => build_knn(
                self.generate_vector(),
                self.key_count + 100,
                Some(generate_child(self)),
            ),
        }
    }

    /// Returns the `knn_score` script of this release, also with the boost of a cosine, or that of a gateway of 0.3.0.
    fn generate_exact_vector(&mut self, filter: Query) -> Query {
        let vector = self.generate_vector();
        let form = self.rng.random_range(0..3);
        if form == 0 {
            return build_exact_vector(vector, filter);
        }
        let query =
            Query::from_vector_script(get_field_id("embedding"), vector, VectorSpace::L2, filter);
        match form {
            1 => query,
            _ => Query::Boost {
                query: query.into(),
                factor: Query::EXACT_COSINE_FACTOR,
            },
        }
    }

    pub fn generate_sort_key(&mut self) -> SortKey {
        let field_name = self.choose_attribute();
        // The model adds doubles, which cannot hold the extremes of `stock`.
        let has_sums = NUMERIC_FIELDS.contains(&field_name) && field_name != "stock";
        let mode = self.choose_item(&VALUE_MODES[..if has_sums { 5 } else { 2 }]);
        let target = match self.rng.random_range(0..10) {
            0 => SortTarget::Score,
            1 => SortTarget::Key,
            2 => SortTarget::Script {
                script: FACTOR_SCRIPT.clone(),
                is_string: false,
            },
            3 => SortTarget::Script {
                script: STRING_SCRIPT.clone(),
                is_string: true,
            },
            _ => SortTarget::Field(get_field_id(field_name)),
        };
        SortKey {
            target,
            is_descending: self.rng.random_bool(0.5),
            is_missing_first: self.rng.random_bool(0.2),
            mode: self.rng.random_bool(0.3).then_some(mode),
        }
    }

    fn generate_page(&mut self, query: Query) -> SearchRequest {
        let mut request = build_request(query, self.choose_item(&[0, 1, 3, 3, 10, 1000]));
        request.post_filter = self
            .rng
            .random_bool(0.15)
            .then(|| self.generate_query(0).into());
        request.offset = self.choose_item(&[0, 0, 0, 2]);
        request.count_limit = self.choose_item(&[0, 0, 3, 20, u64::MAX]);
        request
    }

    /// Returns one request of each common shape, and one with a random tree, sort and aggregations.
    pub fn generate_requests(&mut self) -> [SearchRequest; 7] {
        let mut conjuncts = vec![self.generate_terms("category")];
        conjuncts.extend(self.generate_list(0, 1, |this| this.generate_range("price")));
        conjuncts.extend(self.generate_list(0, 1, |this| this.generate_query(0)));
        let mut filter_request = self.generate_page(Query::Bool(BoolQuery {
            filter: conjuncts,
            ..Default::default()
        }));
        filter_request.sort = self.generate_list(1, 2, Self::generate_sort_key);
        filter_request.sort[0].target = SortTarget::Field(get_field_id("price"));

        let mut text_query = self.generate_text_query();
        if self.rng.random_bool(0.4) {
            let other_query = self.generate_text_query();
            text_query = Query::DisjunctionMax {
                queries: vec![text_query, self.apply_random_boost(other_query)],
                tie_breaker: self.choose_item(&[0.0, 0.0, 0.25]),
            };
        }
        let mut keyword_query = BoolQuery::default();
        if self.rng.random_bool(0.8) {
            &mut keyword_query.must
        } else {
            &mut keyword_query.should
        }
        .push(text_query);
        let filters = self.generate_list(0, 1, |this| this.generate_query(0));
        if self.rng.random_bool(0.8) {
            &mut keyword_query.filter
        } else {
            &mut keyword_query.must
        }
        .extend(filters);

        let exact_filter = self.generate_query(0);
        let exact_query = self.generate_exact_vector(exact_filter);
        let knn_filter = self.rng.random_bool(0.7).then(|| self.generate_query(0));
        let knn_query = build_knn(
            self.generate_vector(),
            self.rng.random_range(1..8),
            knn_filter,
        );

        let [tree, sorted_tree] = [2, 2].map(|depth| self.generate_query(depth));
        let mut general_request = self.generate_page(sorted_tree);
        general_request.sort = self.generate_list(1, 3, Self::generate_sort_key);
        general_request.aggregations =
            self.generate_list(0, 2, |this| this.generate_aggregation(AGGREGATION_DEPTH));
        let keyword_query = Query::Bool(keyword_query);
        let ranking_query = self.generate_ranking(keyword_query.clone());
        let [keyword, ranking, exact, mut knn, tree] =
            [keyword_query, ranking_query, exact_query, knn_query, tree]
                .map(|query| self.generate_page(query));
        // The model does not know which neighbors an approximate search finds.
        knn.post_filter = None;
        [
            filter_request,
            keyword,
            ranking,
            exact,
            knn,
            tree,
            general_request,
        ]
    }
}
