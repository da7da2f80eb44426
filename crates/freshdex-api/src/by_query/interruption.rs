//! The status of a change by query that has failed after it may have changed rows.
//!
//! The official clients repeat a 504 by themselves, so only a change that a repetition would complete gets that status.

use freshdex_core::query::Query;
use http::StatusCode;

use super::ChangeByQuery;
use super::runner::is_refusal;
use crate::error::ApiError;

impl ChangeByQuery {
    pub fn is_idempotent(&self, query: &Query) -> bool {
        self.script.is_none()
            && self.row_limit == u64::MAX
            && (self.destination.as_ref())
                .is_none_or(|destination| self.proceeds_on_conflict || !destination.has_condition())
            && !query.contains_clause(depends_on_other_rows)
    }
}

/// Returns whether a change of the rows that match `clause` can make further ones match.
fn depends_on_other_rows(clause: &Query) -> bool {
    match clause {
        Query::PhrasePrefix { .. }
        | Query::MoreLikeThis(_)
        | Query::MinScore { .. }
        | Query::Knn { .. }
        | Query::Neighbors(_) => true,
        Query::Fuzzy(query) => query.max_edits > 0,
        Query::MultiPhrase(query) => query.prefix_expansions.is_some(),
        Query::MatchAll
        | Query::Nested(_)
        | Query::MatchNone
        | Query::Ids(_)
        | Query::Slice { .. }
        | Query::Terms { .. }
        | Query::Range { .. }
        | Query::Area { .. }
        | Query::Exists { .. }
        | Query::Prefix { .. }
        | Query::Match { .. }
        | Query::Phrase { .. }
        | Query::CrossFields { .. }
        | Query::Synonym { .. }
        | Query::CrossFieldSynonyms { .. }
        | Query::Pattern { .. }
        | Query::Bool(_)
        | Query::DisjunctionMax { .. }
        | Query::ConstantScore { .. }
        | Query::Boost { .. }
        | Query::FunctionScore(_)
        | Query::Script(_)
        | Query::ScriptScore { .. }
        | Query::ExactVector { .. } => false,
    }
}

/// Returns the client's form of the `error` that has ended a change.
pub fn report_failure(mut error: ApiError, changed_count: u64, is_retry_safe: bool) -> ApiError {
    if changed_count > 0 {
        error.reason += &format!(" (after {changed_count} documents were changed)");
    }
    let is_unknown = error.status == StatusCode::GATEWAY_TIMEOUT;
    // Other statuses promise that nothing was applied.
    if changed_count > 0 || is_unknown {
        error.status = match is_retry_safe && (is_unknown || is_refusal(&error)) {
            true => StatusCode::GATEWAY_TIMEOUT,
            false => StatusCode::INTERNAL_SERVER_ERROR,
        };
    }
    error
}
