//! `fuzziness` and its options.

use freshdex_core::json::JsonValue;
use freshdex_core::query::{FuzzyQuery, Query};
use freshdex_core::schema::FieldKind;
use freshdex_core::{FieldId, Result};

use super::query::{Options, QueryParser};
use crate::limits::MAX_CLAUSE_COUNT;

pub(super) const DEFAULT_MAX_EXPANSIONS: u32 = 50;
const NO_EDITS: [usize; 2] = [usize::MAX; 2];

#[derive(Clone, Copy)]
pub(super) struct Fuzziness {
    /// The lengths from which a token may have one edit, and two.
    min_lengths: [usize; 2],
    /// Whether the query is fuzzy, even if it allows no edit.
    is_requested: bool,
    prefix_length: u32,
    pub max_expansions: u32,
    has_transpositions: bool,
}

impl Fuzziness {
    pub const DISABLED: Self = Self {
        min_lengths: NO_EDITS,
        is_requested: false,
        prefix_length: 0,
        max_expansions: DEFAULT_MAX_EXPANSIONS,
        has_transpositions: true,
    };

    pub const AUTO: Self = Self {
        min_lengths: [3, 6],
        is_requested: true,
        ..Self::DISABLED
    };

    /// Takes the options of a `match` query.
    pub fn take_from(options: &mut Options<'_, '_>) -> Result<Self> {
        Self::DISABLED.take_options(
            options,
            ["prefix_length", "max_expansions", "fuzzy_transpositions"],
        )
    }

    /// Returns this fuzziness, overridden by `options`. Each query type has its own `keys`.
    pub fn take_options(self, options: &mut Options<'_, '_>, keys: [&str; 3]) -> Result<Self> {
        let [prefix_key, expansion_key, transposition_key] = keys;
        let edits = options.take_optional("fuzziness");
        Ok(Self {
            prefix_length: options
                .take_integer(prefix_key, 0..=u32::MAX)?
                .unwrap_or(self.prefix_length),
            max_expansions: options
                .take_integer(expansion_key, 1..=MAX_CLAUSE_COUNT as u32)?
                .unwrap_or(self.max_expansions),
            min_lengths: edits.map_or(Ok(self.min_lengths), parse_min_lengths)?,
            is_requested: self.is_requested || edits.is_some(),
            has_transpositions: options
                .take_flag(transposition_key)?
                .unwrap_or(self.has_transpositions),
        })
    }

    /// `value` is like that of `fuzziness`.
    pub fn with_edits(self, value: &JsonValue<'_>) -> Result<Self> {
        Ok(Self {
            min_lengths: parse_min_lengths(value)?,
            ..self
        })
    }

    pub fn is_enabled(self) -> bool {
        self.min_lengths != NO_EDITS
    }

    /// Returns `None` if `token` is too short for an edit.
    pub fn create_query(self, field_id: FieldId, token: &str) -> Option<Query> {
        let length = token.chars().count();
        let max_edits = self
            .min_lengths
            .iter()
            .filter(|&&min_length| min_length <= length)
            .count() as u8;
        (max_edits > 0).then(|| {
            Query::Fuzzy(FuzzyQuery {
                field_id,
                token: token.to_owned(),
                max_edits,
                prefix_length: self.prefix_length,
                max_expansions: self.max_expansions,
                has_transpositions: self.has_transpositions,
            })
        })
    }
}

impl QueryParser<'_> {
    /// Returns the query for a normalized keyword that `fuzziness` allows no edit. Unlike a `term`, it has a BM25 score.
    /// Returns `None` if a `term` has the same score.
    pub(super) fn create_exact_fuzzy_query(
        &self,
        field_id: FieldId,
        keyword: &str,
        fuzziness: Fuzziness,
    ) -> Option<Query> {
        let field = self.schema.get_field(field_id);
        let is_keyword = matches!(field.kind, FieldKind::Keyword { .. });
        (fuzziness.is_requested && is_keyword && field.is_indexed && !keyword.is_empty())
            .then(|| Query::Fuzzy(FuzzyQuery::from_exact_token(field_id, keyword.to_owned())))
    }
}

fn parse_min_lengths(value: &JsonValue<'_>) -> Result<[usize; 2]> {
    let parse_lengths = |text: &str| {
        let (low, high) = text.strip_prefix("AUTO:")?.split_once(',')?;
        Some([low.parse().ok()?, high.parse().ok()?]).filter(|lengths| lengths.is_sorted())
    };
    match value
        .expect_text("fuzziness")?
        .to_ascii_uppercase()
        .as_str()
    {
        "0" | "0.0" => Ok(NO_EDITS),
        "1" | "1.0" => Ok([0, usize::MAX]),
        "2" | "2.0" => Ok([0, 0]),
        "AUTO" => Ok(Fuzziness::AUTO.min_lengths),
        text => parse_lengths(text)
            .ok_or_else(|| value.create_type_error("fuzziness", "0, 1, 2, AUTO or AUTO:low,high")),
    }
}
