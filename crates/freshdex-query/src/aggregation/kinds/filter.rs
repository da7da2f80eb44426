//! `filter`. Its only bucket has the key 0.

use freshdex_core::Result;
use freshdex_core::aggregation::AggregationResult;
use freshdex_core::query::Query;

use super::Aggregator;
use crate::aggregation::collect::{Collector, ShardInput};
use crate::aggregation::merge::Merger;
use crate::aggregation::partial::{KeyKind, encode_number_key};
use crate::compile::compile_secondary_filter;
use crate::filter::subset::select_matches;

impl Aggregator for Query {
    fn prepare_collector<'a>(&'a self, input: ShardInput<'a>) -> Result<Collector<'a>> {
        let filter = compile_secondary_filter(input.context, self)?;
        Ok(Box::new(move |rows, writer| {
            let subset = select_matches(input.context, rows, &filter)?;
            let rows = subset.as_ref().unwrap_or(rows);
            writer.start_buckets(KeyKind::Integer, 0);
            writer.write_bucket(&encode_number_key(0), rows.get_row_count() as u32, || {
                Ok(rows)
            })
        }))
    }

    fn merge_partials(&self, merger: Merger<'_>) -> Result<AggregationResult> {
        merger.merge_fixed_buckets(1)
    }
}
