//! Compares the answer to one read with the rows that the read must have seen.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use freshdex_core::aggregation::AggregationResult;
use freshdex_core::search::SearchResponse;
use freshdex_core::value::Scalar;

use crate::model::{ReadKind, Row};

/// `matches` are the rows that `kind` selects, by key.
pub(crate) fn check_response(
    kind: ReadKind,
    shard_count: usize,
    response: &SearchResponse,
    matches: &BTreeMap<&String, &Row>,
) -> Result<()> {
    let mut remaining_matches = matches.clone();
    let mut rows = Vec::new();
    for hit in &response.hits {
        let key = &hit.document.key;
        let row: Row = serde_json::from_slice(&hit.document.source_json)?;
        // A duplicate hit finds no row.
        let expected = remaining_matches.remove(key);
        ensure!(
            expected == Some(&row),
            "wrong answer: {key} is {row:?}, not {expected:?}"
        );
        rows.push(row);
    }
    ensure!(
        kind == ReadKind::Aggregation || remaining_matches.is_empty(),
        "wrong answer: {remaining_matches:?} are missing"
    );
    ensure!(
        response.match_count == matches.len() as u64,
        "wrong total: match_count is {}, not {}",
        response.match_count,
        matches.len()
    );
    match kind {
        ReadKind::Keys | ReadKind::Filter(_) | ReadKind::Keyword(_) => Ok(()),
        ReadKind::ExactVector | ReadKind::Knn => check_neighbors(response, &rows),
        ReadKind::Aggregation => {
            let mut prices: Vec<_> = matches.values().filter_map(|row| row.price).collect();
            prices.sort_unstable();
            let expected: Vec<_> = prices.iter().copied().rev().take(shard_count).collect();
            let actual: Vec<_> = rows.iter().filter_map(|row| row.price).collect();
            ensure!(
                actual == expected,
                "wrong order: prices are {actual:?}, not {expected:?}"
            );
            check_aggregations(&response.aggregations, &prices)
        }
    }
}

/// The first component of an embedding is its distance from the query vector.
fn check_neighbors(response: &SearchResponse, rows: &[Row]) -> Result<()> {
    let distances: Vec<_> = rows
        .iter()
        .filter_map(|row| Some(row.embedding?[0]))
        .collect();
    ensure!(
        distances.is_sorted(),
        "wrong order: distances are {distances:?}"
    );
    for (hit, distance) in response.hits.iter().zip(distances) {
        let expected = 1.0 / (1.0 + distance * distance);
        ensure!(
            hit.score
                .is_some_and(|score| (score / expected - 1.0).abs() < 1e-4),
            "wrong score: {} has {:?}, not {expected}",
            hit.document.key,
            hit.score
        );
    }
    Ok(())
}

/// `prices` are in ascending order.
fn check_aggregations(results: &[AggregationResult], prices: &[i64]) -> Result<()> {
    let is_correct = match results {
        [
            AggregationResult::Buckets {
                buckets,
                other_row_count: 0,
            },
            AggregationResult::Statistics(statistics),
        ] => {
            let expected_buckets = prices
                .chunk_by(i64::eq)
                .map(|run| (Scalar::Integer(run[0]), run.len() as u64));
            let actual_buckets = buckets
                .iter()
                .map(|bucket| (bucket.key.clone(), bucket.row_count));
            actual_buckets.eq(expected_buckets)
                && statistics.value_count == prices.len() as u64
                && statistics.sum == prices.iter().sum::<i64>() as f64
                && prices
                    .first()
                    .is_none_or(|&min| statistics.min == min as f64)
                && prices
                    .last()
                    .is_none_or(|&max| statistics.max == max as f64)
        }
        _ => false,
    };
    ensure!(
        is_correct,
        "wrong aggregation: {results:?} for the prices {prices:?}"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{Cluster, create_node_config};
    use crate::runner::run_simulation;
    use crate::workload::Workload;

    /// Applies `edit_response` to a cluster's answer, and returns the result of the check of the history.
    fn check_edited_answer(kind: ReadKind, edit_response: fn(&mut SearchResponse)) -> Result<()> {
        run_simulation(0, async |random| {
            let cluster = Cluster::start(random, create_node_config(), 1);
            let workload = Workload::create(cluster.clone(), 2, 0).await?;
            let gateway = cluster.choose_gateway().await;
            for _ in 0..30 {
                ensure!(workload.send_write(&gateway).await);
            }
            ensure!(workload.send_read_of_kind(&gateway, kind).await);
            if let Some((_, Ok(response))) = &mut workload.history.lock().reads[0].response {
                edit_response(response);
            }
            workload.restart_and_check().await
        })
    }

    fn assert_failure(kind: ReadKind, expected: &str, edit_response: fn(&mut SearchResponse)) {
        check_edited_answer(kind, |_| {}).unwrap();
        let message = check_edited_answer(kind, edit_response)
            .unwrap_err()
            .to_string();
        assert!(message.starts_with(expected), "{kind:?}: {message}");
    }

    #[test]
    fn wrong_total_is_reported() {
        for kind in [
            ReadKind::Filter(0),
            ReadKind::Keyword(0),
            ReadKind::Knn,
            ReadKind::Aggregation,
        ] {
            assert_failure(kind, "wrong total", |response| response.match_count += 1);
        }
    }

    #[test]
    fn misordered_misscored_missing_or_duplicate_neighbor_is_reported() {
        for kind in [ReadKind::Knn, ReadKind::ExactVector] {
            assert_failure(kind, "wrong order", |response| response.hits.reverse());
            assert_failure(kind, "wrong score", |response| {
                response.hits[0].score = Some(0.9)
            });
            assert_failure(kind, "wrong answer", |response| drop(response.hits.pop()));
            assert_failure(kind, "wrong answer", |response| {
                response.hits.extend_from_within(..1)
            });
        }
    }

    #[test]
    fn wrong_or_missing_aggregation_is_reported() {
        let edits: [fn(&mut SearchResponse); 3] = [
            |response| response.aggregations.clear(),
            |response| {
                if let AggregationResult::Buckets { buckets, .. } = &mut response.aggregations[0] {
                    buckets[0].row_count += 1;
                }
            },
            |response| {
                if let AggregationResult::Statistics(statistics) = &mut response.aggregations[1] {
                    statistics.sum += 1.0;
                }
            },
        ];
        for edit in edits {
            assert_failure(ReadKind::Aggregation, "wrong aggregation", edit);
        }
    }
}
