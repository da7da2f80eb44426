//! A [`Query::Match`] on a `boolean`, whose rows all have the BM25 score of their value.

use freshdex_core::query::Query;
use freshdex_core::scoring::TokenStatistics;
use freshdex_core::value::Scalar;
use freshdex_core::{FieldId, Result};
use freshdex_text::{Bm25, FieldStatistics};

use super::{CompiledQuery, Compiler};
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::AccessPlan;
use crate::filter::attribute::{Attribute, AttributeFilter};
use crate::filter::text::ScoreUsage;
use crate::scorer::Scorer;

/// Returns the statistics of a `boolean`, with the frequencies of the tokens `false` and `true`.
pub(crate) fn collect_boolean_statistics(
    context: SearchContext<'_>,
    field_id: FieldId,
) -> Result<TokenStatistics> {
    let attribute = Attribute::open_nested(context.snapshot, field_id)?;
    let count_rows = |filter| -> Result<u64> {
        let filter = Filter::from_attribute(context, filter);
        let count = AccessPlan::new(context, &filter).count_matches_up_to(u64::MAX)?;
        Ok(count.unwrap_or_default())
    };
    let mut statistics = TokenStatistics::default();
    for value in [false, true] {
        let count = count_rows(AttributeFilter::from_cells(attribute, &[value.into()]))?;
        (statistics.document_frequencies).insert(value.to_string(), count);
        statistics.token_count += count;
    }
    statistics.document_count = match attribute.column.may_have_multiple_cells() {
        true => count_rows(AttributeFilter::from_exists(attribute))?,
        false => statistics.token_count,
    };
    Ok(statistics)
}

impl<'a> Compiler<'a> {
    pub(super) fn compile_boolean_term(
        self,
        field_id: FieldId,
        token: &str,
    ) -> Result<CompiledQuery<'a>> {
        let filter = self.compile_filter(&Query::Terms {
            field_id,
            values: vec![Scalar::Integer((token == "true").into())],
        })?;
        if self.score_usage == ScoreUsage::None {
            return Ok(CompiledQuery::from_filter(filter));
        }
        let statistics = match self.find_statistics(field_id)? {
            Some(statistics) => statistics,
            None => &collect_boolean_statistics(self.context, field_id)?,
        };
        let bm25 = Bm25::new(FieldStatistics {
            document_count: statistics.document_count,
            token_count: statistics.token_count,
        });
        let count = (statistics.document_frequencies.get(token)).map_or(0, |&count| count);
        Ok(CompiledQuery {
            filter,
            scorer: Scorer::Constant(bm25.compute_score(bm25.compute_weight(count), 1, 1)),
        })
    }
}
