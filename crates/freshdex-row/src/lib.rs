//! What one operation does to one row. This crate performs no I/O and knows no storage layout.
//!
//! [`Evaluator::evaluate_operation`] defines the result. A gateway calls it on copies of rows. A shard calls its steps,
//! on rows that it reads lazily, and has faster merges for common patches, which are tested against it.
//!
//! Invariant: a result depends only on the schema, the key's state, the row and the operation. A change of a result
//! needs a new semantics version.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod array_patch;
mod condition;
mod dotted_keys;
mod evaluation;
mod evaluator;
mod merge;
mod node;
mod node_key;
mod point_patch;
mod resolution;
mod source;
mod validation;

pub use array_patch::is_array;
pub use condition::{KeyState, decide_change, detects_noop};
pub use evaluation::Evaluation;
pub use evaluator::{Evaluator, MemberMap, find_mapped_member};
pub use node::{Node, NodeMembers};
pub use point_patch::{clear_point_objects, has_point_object, may_have_point_object};
pub use resolution::{Resolution, RowReader, ScriptChange};
pub use source::{
    MAX_COMPONENT_JSON_BYTES, SourceMember, is_same_value, measure_key, measure_member_name,
    measure_source, measure_value,
};
