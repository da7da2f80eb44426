//! All matches of a query in the order of their row ids, for a scroll that needs no ranking.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use freshdex_core::search::SearchRequest;
use freshdex_core::{Result, RowId, ShardId};
use freshdex_shard::{BLOCK_ROW_COUNT, Snapshot};
use serde::{Deserialize, Serialize};

use crate::compile::{CompiledQuery, Compiler, compile_secondary_filter};
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::AccessPlan;
use crate::filter::text::ScoreUsage;
use crate::order::uses_score;
use crate::{Budget, PlanHint};

const BLOCK_SIZE: u32 = BLOCK_ROW_COUNT as u32;

/// A range of one shard's matches, over which it iterates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MatchList {
    /// Of the whole shard.
    pub match_count: u64,
    /// The score of every match, if they all have the same.
    pub constant_score: Option<f32>,
    /// The start of the next range, if there is one.
    pub next_row_id: Option<RowId>,
    /// The blocks that have a match, with their masks.
    blocks: VecDeque<(u32, u64)>,
}

impl MatchList {
    /// Returns the blocks that have a match, with their masks.
    pub fn get_blocks(&self) -> &VecDeque<(u32, u64)> {
        &self.blocks
    }
}

impl Iterator for MatchList {
    type Item = RowId;

    fn next(&mut self) -> Option<RowId> {
        let (block, mask) = self.blocks.front_mut()?;
        let row_id = *block * BLOCK_SIZE + mask.trailing_zeros();
        *mask &= *mask - 1;
        if *mask == 0 {
            self.blocks.pop_front();
        }
        Some(row_id)
    }
}

/// Returns the matches from `first_row_id` on that lie in at most `block_limit` blocks.
pub fn list_matches(
    snapshot: &Snapshot,
    shard_id: ShardId,
    request: &SearchRequest,
    first_row_id: RowId,
    block_limit: usize,
    budget: &Budget<'_>,
) -> Result<MatchList> {
    let context = SearchContext {
        snapshot,
        budget,
        plan_hint: PlanHint::Cheapest,
    };
    let compiler = Compiler {
        object_id: None,
        context,
        statistics: &request.statistics,
        score_usage: ScoreUsage::for_ranking(uses_score(request)),
        shard_id,
    };
    let CompiledQuery { mut filter, scorer } = compiler.compile_query(&request.query)?;
    if let Some(query) = &request.post_filter {
        filter = Filter::from_conjuncts([filter, compile_secondary_filter(context, query)?]);
    }
    let filter = filter.guard_failures(context.budget);
    let matches = AccessPlan::new(context, &filter).collect_matches()?;
    let mut blocks = VecDeque::new();
    let outcome = matches.visit_batches(|row_ids| {
        for &row_id in &row_ids[row_ids.partition_point(|&row_id| row_id < first_row_id)..] {
            let bit = 1 << (row_id % BLOCK_SIZE);
            let is_full = blocks.len() == block_limit;
            match blocks.back_mut() {
                Some((block, mask)) if *block == row_id / BLOCK_SIZE => *mask |= bit,
                _ if is_full => return ControlFlow::Break(row_id),
                _ => blocks.push_back((row_id / BLOCK_SIZE, bit)),
            }
        }
        ControlFlow::Continue(())
    });
    budget.check_never_exceeded()?;
    Ok(MatchList {
        match_count: matches.get_row_count() as u64,
        constant_score: scorer.get_constant(),
        next_row_id: outcome.break_value(),
        blocks,
    })
}
