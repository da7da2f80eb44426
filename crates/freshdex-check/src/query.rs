//! The sequential specification of reads: which answers a query may return on a given [`State`].

use std::ops::Range;

use crate::model::{Document, Log, State, Vector};

/// Selects rows of one group.
#[derive(Clone, Debug)]
pub enum Predicate {
    All,
    Price(Range<u32>),
    Word(String),
    WordAndPrice(String, Range<u32>),
}

impl Predicate {
    fn matches_document(&self, document: &Document) -> bool {
        let has_word = |word: &str| document.title.split(' ').any(|token| token == word);
        match self {
            Self::All => true,
            Self::Price(range) => range.contains(&document.price),
            Self::Word(word) => has_word(word),
            Self::WordAndPrice(word, range) => has_word(word) && range.contains(&document.price),
        }
    }
}

/// One read request on one group.
#[derive(Clone, Debug)]
pub enum Query {
    /// `_mget` of all rows and the log row.
    Snapshot,
    /// `_doc` of one key.
    Get(usize),
    /// All matching rows, in any order.
    Search(Predicate),
    /// The matching rows with the lowest prices.
    Cheapest { predicate: Predicate, size: usize },
    /// The nearest matching rows, by `knn_score`.
    ExactVector {
        predicate: Predicate,
        vector: Vector,
        size: usize,
    },
    /// `knn`, which may miss rows but must return current and matching ones, with their scores.
    ApproximateVector {
        predicate: Predicate,
        vector: Vector,
        size: usize,
    },
    /// `_count`.
    Count(Predicate),
    /// A `sum` aggregation of the price.
    PriceSum(Predicate),
}

/// One returned row.
#[derive(Clone, Debug)]
pub struct Hit {
    pub key: usize,
    pub row: Document,
    pub version: u64,
    pub seq_no: u64,
    pub score: Option<f64>,
}

/// The content of a successful response. Each query fills the fields that it asks for.
#[derive(Clone, Debug, Default)]
pub struct Answer {
    pub hits: Vec<Hit>,
    /// The hit count, or the value of the aggregation.
    pub total: Option<u64>,
    /// The `_version` (0 if absent) and `_source` of the log row.
    pub log: Option<(u64, Log)>,
}

/// Returns the squared Euclidean distance.
pub fn compute_distance(left: &Vector, right: &Vector) -> u32 {
    left.iter()
        .zip(right)
        .map(|(left, right)| u32::from(left.abs_diff(*right)).pow(2))
        .sum()
}

impl Query {
    /// Returns the rows of `state` that the query selects, before any limit.
    pub fn select_rows<'a>(
        &'a self,
        state: &'a State,
    ) -> impl Iterator<Item = (usize, &'a Document)> {
        let rows = state
            .rows
            .iter()
            .enumerate()
            .filter_map(|(key, row)| Some((key, row.as_deref()?)));
        rows.filter(move |(key, row)| match self {
            Self::Snapshot => true,
            Self::Get(requested_key) => key == requested_key,
            Self::Search(predicate)
            | Self::Cheapest { predicate, .. }
            | Self::ExactVector { predicate, .. }
            | Self::ApproximateVector { predicate, .. }
            | Self::Count(predicate)
            | Self::PriceSum(predicate) => predicate.matches_document(row),
        })
    }

    /// Returns whether `answer` is correct on `state`, the state at `position`.
    pub fn accepts_answer(&self, answer: &Answer, state: &State, position: u64) -> bool {
        if answer
            .log
            .as_ref()
            .is_some_and(|(version, log)| *version != position || *log != state.log)
        {
            return false;
        }
        // Each hit consumes its row, so a duplicate hit finds none.
        let rows: Vec<_> = self.select_rows(state).collect();
        let mut remaining_rows = rows.clone();
        for hit in &answer.hits {
            let Some(index) = remaining_rows
                .iter()
                .position(|row| *row == (hit.key, &hit.row))
            else {
                return false;
            };
            if !state
                .versions
                .get_candidates(hit.key)
                .contains(&hit.version)
            {
                return false;
            }
            remaining_rows.swap_remove(index);
        }
        let has_row_count = |total: u64| total == rows.len() as u64;
        // Compares sort keys rather than rows, because the order of ties is unspecified.
        let has_top_rows = |size: usize, get_sort_key: &dyn Fn(&Document) -> u32| {
            let mut expected: Vec<_> = rows.iter().map(|(_, row)| get_sort_key(row)).collect();
            expected.sort_unstable();
            expected
                .into_iter()
                .take(size)
                .eq(answer.hits.iter().map(|hit| get_sort_key(&hit.row)))
        };
        // A score comes from the vector index and its document from the row store.
        let has_scores = |vector: &Vector| {
            answer.hits.iter().all(|hit| {
                let distance = f64::from(compute_distance(vector, &hit.row.embedding));
                hit.score
                    .is_some_and(|score| (score * (1.0 + distance) - 1.0).abs() < 1e-4)
            })
        };
        match self {
            Self::Snapshot | Self::Get(_) => remaining_rows.is_empty(),
            Self::Search(_) => remaining_rows.is_empty() && answer.total.is_none_or(has_row_count),
            Self::Cheapest { size, .. } => has_top_rows(*size, &|document| document.price),
            Self::ExactVector { vector, size, .. } => {
                has_top_rows(*size, &|document| {
                    compute_distance(vector, &document.embedding)
                }) && has_scores(vector)
            }
            Self::ApproximateVector { vector, size, .. } => {
                answer.hits.len() <= *size && has_scores(vector)
            }
            Self::Count(_) => answer.total.is_some_and(has_row_count),
            Self::PriceSum(_) => {
                answer.total == Some(rows.iter().map(|(_, row)| u64::from(row.price)).sum())
            }
        }
    }
}
