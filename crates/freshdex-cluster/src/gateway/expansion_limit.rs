//! Bounds the postings of one request on each node, whatever the number of its shards.
//!
//! A shard tests its output limit and its reserve before an operation, so it exceeds each by up to one operation. The limit
//! also has a minimum. Both add up over the shards of a node, and no shard knows that sum. So the gateway, which has measured
//! each operation, logs only those whose worst case fits. It refuses the others as a shard would.

use std::collections::BTreeMap;

use freshdex_core::ShardId;
use freshdex_core::operation::{OperationResult, OperationStatus};
use freshdex_core::service::ShardOperations;

const MAX_OUTPUT_BYTES_PER_WORK: u64 = 2;
/// The shards' limits add up to the budget. The budget divided by this covers their reserves and last operations.
pub(super) const MARGIN_DIVISOR: u64 = 4;

pub(super) struct MeasuredOperation {
    /// The index of its [`ShardOperations`] in the request.
    pub part_index: usize,
    pub end_offset: usize,
    pub work: u64,
}

#[derive(Clone, Copy)]
pub(super) struct OutputLimits {
    /// For all shards on one node.
    pub budget_bytes: u64,
    pub shard_limit_bytes: u64,
}

/// The operations of one shard that are admitted so far.
#[derive(Clone, Copy, Default)]
struct AdmittedPrefix {
    operation_count: u32,
    end_offset: usize,
    total_output_bytes: u64,
    max_output_bytes: u64,
    /// A client repeats a refused operation, which would undo a later one with its key.
    has_refusal: bool,
}

impl AdmittedPrefix {
    fn append_operation(self, operation: &MeasuredOperation) -> Self {
        let output_bytes = operation.work * MAX_OUTPUT_BYTES_PER_WORK;
        Self {
            operation_count: self.operation_count + 1,
            end_offset: operation.end_offset,
            total_output_bytes: self.total_output_bytes + output_bytes,
            max_output_bytes: self.max_output_bytes.max(output_bytes),
            ..self
        }
    }

    fn compute_output_bound(self, limits: OutputLimits) -> u64 {
        (self.total_output_bytes).min(limits.shard_limit_bytes + 2 * self.max_output_bytes)
    }
}

/// Keeps a prefix of each part, and no operation that is missing from `measured`. Each node gets at least one operation.
pub(super) fn truncate_operations<Node: Copy + Ord>(
    parts: &mut [ShardOperations],
    measured: &[MeasuredOperation],
    limits: OutputLimits,
    list_nodes: impl Fn(ShardId) -> Vec<Node>,
) {
    let max_node_bytes = limits.budget_bytes + limits.budget_bytes / MARGIN_DIVISOR;
    // The shards that have no replica yet may all get the same node.
    let list_node_keys = |part: &ShardOperations| match &list_nodes(part.shard_id)[..] {
        [] => vec![None],
        nodes => Vec::from_iter(nodes.iter().copied().map(Some)),
    };
    let part_nodes = Vec::from_iter(parts.iter().map(list_node_keys));
    let mut prefixes = vec![AdmittedPrefix::default(); parts.len()];
    let mut node_bytes = BTreeMap::<Option<Node>, u64>::new();
    for operation in measured {
        let (prefix, nodes) = (
            &mut prefixes[operation.part_index],
            &part_nodes[operation.part_index],
        );
        let extended = prefix.append_operation(operation);
        let added_bytes =
            extended.compute_output_bound(limits) - prefix.compute_output_bound(limits);
        let exceeds_budget = |&used_bytes: &u64| {
            used_bytes > 0 && added_bytes > 0 && used_bytes + added_bytes > max_node_bytes
        };
        prefix.has_refusal |=
            (nodes.iter().filter_map(|node| node_bytes.get(node))).any(exceeds_budget);
        if !prefix.has_refusal {
            *prefix = extended;
            for &node in nodes {
                *node_bytes.entry(node).or_default() += added_bytes;
            }
        }
    }
    for (part, prefix) in parts.iter_mut().zip(prefixes) {
        part.operation_count = prefix.operation_count;
        part.encoded.truncate(prefix.end_offset);
    }
}

/// Appends a result for each operation that [`truncate_operations`] has removed from parts with `operation_counts`.
pub(super) fn append_refusals(results: &mut [Vec<OperationResult>], operation_counts: &[u32]) {
    for (results, &operation_count) in results.iter_mut().zip(operation_counts) {
        let refusals = (results.len()..operation_count as usize).map(|_| OperationResult {
            status: OperationStatus::Overloaded,
            document_version: 0,
            sequence_number: 0,
            detail: None,
        });
        results.extend(refusals);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of `shard_count` shards gets one operation per element of `output_sizes`. The budget is 8,000 bytes.
    fn count_admitted_operations(
        shard_count: usize,
        node_count: usize,
        output_sizes: &[u64],
    ) -> Vec<u32> {
        let mut parts = Vec::from_iter((0..shard_count).map(|shard_id| ShardOperations {
            shard_id: shard_id as ShardId,
            operation_count: output_sizes.len() as u32,
            encoded: vec![0; output_sizes.len()].into(),
        }));
        let measured = (1..)
            .zip(output_sizes)
            .flat_map(|(end_offset, output_bytes)| {
                (0..shard_count).map(move |part_index| MeasuredOperation {
                    part_index,
                    end_offset,
                    work: output_bytes / MAX_OUTPUT_BYTES_PER_WORK,
                })
            });
        let limits = OutputLimits {
            budget_bytes: 8000,
            shard_limit_bytes: 8000 / (shard_count / node_count) as u64,
        };
        let list_nodes = |shard_id| vec![shard_id as usize % node_count];
        truncate_operations(&mut parts, &Vec::from_iter(measured), limits, list_nodes);
        assert!((parts.iter()).all(|part| part.encoded.len() == part.operation_count as usize));
        Vec::from_iter(parts.iter().map(|part| part.operation_count))
    }

    #[test]
    fn small_operations_are_left_to_the_limits_of_the_shards() {
        assert_eq!(count_admitted_operations(4, 1, &[100; 500]), [500; 4]);
    }

    #[test]
    fn large_operations_share_the_budget_of_each_node() {
        assert_eq!(count_admitted_operations(4, 1, &[4000; 3]), [1, 1, 0, 0]);
        assert_eq!(count_admitted_operations(4, 2, &[4000; 3]), [1; 4]);
    }

    #[test]
    fn first_large_operation_is_admitted_and_none_follows_a_refusal() {
        assert_eq!(count_admitted_operations(2, 1, &[0, 50_000, 0]), [3, 1]);
    }
}
