//! The writers of a migrated index. Each bulk is sent once, and creates and patches rows of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::ensure;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::REQUEST_TIMEOUT;
use crate::client::{Client, Failure};

const ROWS_PER_BULK: usize = 3;
/// Keeps an index within one page of a search.
const MAX_BULK_COUNT_PER_STEP: usize = 200;
const BULK_INTERVAL: Duration = Duration::from_millis(20);
const CHILD_LOOP: &str =
    "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.stock = params.stock } }";

/// The sources by `_id`.
pub(super) type Rows = BTreeMap<String, Value>;

pub(super) fn build_mapping(code_type: &str) -> Value {
    json!({"dynamic": false, "_meta": {"state": "writable"}, "properties": {
        "code": {"type": code_type},
        "words": {"type": "text", "analyzer": "standard", "search_analyzer": "synonyms"},
        "title": {"type": "text", "copy_to": "words"},
        "variants": {"type": "nested", "properties": {
            "sku": {"type": "keyword"}, "name": {"type": "text", "copy_to": "words"}, "stock": {"type": "integer"},
        }},
    }})
}

fn build_source(bulk: usize, title: &str, stocks: [u32; 2]) -> Value {
    json!({"code": bulk.to_string(), "label": "new", "title": title, "variants": [
        {"sku": "a", "name": "red", "stock": stocks[0]}, {"sku": "b", "name": "blue", "stock": stocks[1]},
    ]})
}

fn list_expected_rows(bulk: usize) -> impl Iterator<Item = (String, Value)> {
    (0..ROWS_PER_BULK).map(move |row| (format!("{bulk}-{row}"), build_source(bulk, "lamp", [1, 2])))
}

fn build_bulk(bulk: usize) -> String {
    let title_script = format!("ctx._source.title = params.title; {CHILD_LOOP}");
    let build_items = |(id, _)| {
        [
            json!({"index": {"_id": id}}),
            build_source(bulk, "draft", [0, 0]),
            json!({"update": {"_id": id}}),
            json!({"script": {"source": CHILD_LOOP, "params": {"sku": "b", "stock": 2}}}),
            json!({"update": {"_id": id}}),
            json!({"script": {"source": title_script, "params": {"title": "lamp", "sku": "a", "stock": 1}}}),
        ]
    };
    let lines = list_expected_rows(bulk).flat_map(build_items);
    lines.map(|line| format!("{line}\n")).collect()
}

/// The outcomes of an index's bulks, which are numbered from 0.
#[derive(Clone, Default)]
pub(super) struct BulkHistory {
    bulk_count: usize,
    acknowledged_bulks: BTreeSet<usize>,
    refused_bulks: BTreeSet<usize>,
    invalid_response: Option<String>,
}

impl BulkHistory {
    /// Sends bulks through all of `clients` from shortly before `step` until it ends.
    pub(super) async fn write_during<T>(
        &mut self,
        clients: &[Client],
        index: &str,
        step: impl Future<Output = T>,
    ) -> T {
        let path = format!("/{index}/_bulk");
        let max_bulk_count = self.bulk_count + MAX_BULK_COUNT_PER_STEP;
        let (history, has_ended) = (Mutex::new(self), AtomicBool::new(false));
        let allocate_bulk = || {
            let mut history = history.lock();
            let bulk = history.bulk_count;
            let is_due = bulk < max_bulk_count && !has_ended.load(Ordering::Relaxed);
            history.bulk_count += usize::from(is_due);
            is_due.then_some(bulk)
        };
        let writers = clients.iter().map(|client| async {
            let client = client.with_timeout(REQUEST_TIMEOUT);
            while let Some(bulk) = allocate_bulk() {
                let result = client.post_json(&path, build_bulk(bulk)).await;
                history.lock().record_result(bulk, result);
                sleep(BULK_INTERVAL).await;
            }
        });
        let step = async {
            sleep(5 * BULK_INTERVAL).await;
            let result = step.await;
            has_ended.store(true, Ordering::Relaxed);
            result
        };
        tokio::join!(step, futures::future::join_all(writers)).0
    }

    fn record_result(&mut self, bulk: usize, result: Result<Value, Failure>) {
        let error = match result {
            Ok(response) if response["errors"] == false => {
                self.acknowledged_bulks.insert(bulk);
                return;
            }
            Ok(response) => response.to_string(),
            Err(Failure::Invalid(reason)) => reason,
            Err(Failure::NotSent(_) | Failure::Refused(..)) => {
                self.refused_bulks.insert(bulk);
                return;
            }
            Err(Failure::Unknown(_) | Failure::Disconnected(_)) => return,
        };
        if error.contains("cluster_block_exception") {
            self.refused_bulks.insert(bulk);
        } else {
            self.invalid_response.get_or_insert(error);
        }
    }

    /// Checks that `rows` are whole bulks that were not refused, with all that `earlier_history` has as acknowledged.
    pub(super) fn check_rows(&self, rows: &Rows, earlier_history: &Self) -> anyhow::Result<()> {
        if let Some(response) = &self.invalid_response {
            anyhow::bail!("a bulk got {response}");
        }
        let mut expected_row_count = 0;
        for bulk in 0..self.bulk_count {
            if !list_expected_rows(bulk).any(|(id, _)| rows.contains_key(&id)) {
                let is_required = earlier_history.acknowledged_bulks.contains(&bulk);
                ensure!(!is_required, "the acknowledged bulk {bulk} is absent");
                continue;
            }
            let is_refused = self.refused_bulks.contains(&bulk);
            ensure!(!is_refused, "the refused bulk {bulk} is present");
            for (id, expected) in list_expected_rows(bulk) {
                let actual = rows.get(&id).unwrap_or(&Value::Null);
                ensure!(
                    *actual == expected,
                    "row {id} is {actual}, expected {expected}"
                );
            }
            expected_row_count += ROWS_PER_BULK;
        }
        ensure!(rows.len() == expected_row_count, "a row belongs to no bulk");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_must_be_whole_bulks_with_the_acknowledged_and_without_the_refused_ones() {
        let history = BulkHistory {
            bulk_count: 3,
            acknowledged_bulks: [0].into(),
            refused_bulks: [2].into(),
            invalid_response: None,
        };
        let build_rows = |bulks: &[usize]| -> Rows {
            bulks.iter().copied().flat_map(list_expected_rows).collect()
        };
        let is_accepted = |rows: &Rows| history.check_rows(rows, &history).is_ok();
        assert!(is_accepted(&build_rows(&[0])) && is_accepted(&build_rows(&[0, 1])));
        let (mut partial_rows, mut altered_rows) = (build_rows(&[0, 1]), build_rows(&[0]));
        partial_rows.remove("1-1");
        altered_rows.insert("0-0".to_owned(), build_source(0, "lamp", [0, 2]));
        let other_bulks = [&[1][..], &[0, 2], &[0, 3]].map(build_rows);
        for rows in [partial_rows, altered_rows].iter().chain(&other_bulks) {
            assert!(!is_accepted(rows), "{rows:?}");
        }
    }
}
