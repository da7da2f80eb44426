//! Finds a shard's first hits. Each plan offers the [`Ranker`] a subset of the matches that contains them.

mod child_text;
mod collapse;
mod competitive;
mod distance;
mod exact_vector;
mod general;
mod nested_sort;
mod ordered_index;
mod ranker;
mod score_tree;
mod script_sort;
mod sort_value;
mod sparse_range;
mod text_candidates;
mod text_ranking;
mod text_search;
mod text_top;
pub(crate) mod top_buffer;
mod values;

pub(crate) use child_text::rank_by_child_text;
pub(crate) use distance::rank_by_distance;
pub(crate) use exact_vector::rank_by_exact_vector;
pub(crate) use general::{rank_matches, rank_rows};
pub(crate) use nested_sort::compute_sort_value;
pub(crate) use ordered_index::rank_by_ordered_index;
pub(crate) use ranker::Ranker;
pub(crate) use text_top::rank_by_text_index;
