//! Adds fields to the checked index, so that the other clients' requests meet changes of its mapping.
//!
//! Each round has a field and rows of its own. The rows get the field's value, the field is mapped, and a patch of
//! another member must then make all of them searchable through it. In every second round the write maps it itself.

use std::sync::Arc;
use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::Context;
use crate::checker::{Violation, ViolationKind};
use crate::client::Failure;

/// The object whose members are mapped dynamically.
const DYNAMIC_OBJECT: &str = "attributes";
const ROW_COUNT: usize = 8;
const FIELD_TYPES: [&str; 3] = ["long", "text", "keyword"];
/// The interval grows with each round, so that a run of hours stays below the index's limit of fields.
const INTERVAL_STEP: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

impl Context {
    pub(super) async fn run_field_additions(self: Arc<Self>) {
        let mapping = json!({"properties": {DYNAMIC_OBJECT: {"type": "object", "dynamic": true}}});
        let mut node = 0;
        self.send_until_answered(&mut node, "_mapping", mapping)
            .await;
        for round in 0.. {
            let start_time = self.clock.get_time();
            if self.add_field(&mut node, round).await.is_none() {
                return;
            }
            // An earlier field's rows have meanwhile been flushed, merged or recovered.
            for checked_round in [round, round / 2] {
                self.check_field(&mut node, checked_round).await;
            }
            while self.is_running() && self.clock.get_time() < start_time + INTERVAL_STEP * round {
                sleep(INTERVAL_STEP).await;
            }
        }
    }

    fn format_field_name(&self, round: u32) -> String {
        let name = format!("added_{}_{round}", self.run_id);
        match round % 2 {
            0 => name,
            _ => format!("{DYNAMIC_OBJECT}.{name}"),
        }
    }

    async fn add_field(&self, node: &mut usize, round: u32) -> Option<()> {
        let name = self.format_field_name(round);
        // A repetition of either write changes nothing, whenever it is applied.
        let create_bulk = |patch: Value| -> String {
            let update = json!({"doc": patch, "doc_as_upsert": true});
            let create_item = |row| {
                format!(
                    "{}\n{update}\n",
                    json!({"update": {"_id": format!("{name}-{row}")}})
                )
            };
            (0..ROW_COUNT).map(create_item).collect()
        };
        self.send_until_answered(node, "_bulk", create_bulk(json!({&name: 7})))
            .await?;
        if !name.starts_with(DYNAMIC_OBJECT) {
            let field = json!({"type": FIELD_TYPES[round as usize % FIELD_TYPES.len()]});
            self.send_until_answered(node, "_mapping", json!({"properties": {&name: field}}))
                .await?;
            self.send_until_answered(node, "_bulk", create_bulk(json!({"is_patched": true})))
                .await?;
        }
        self.report.lock().added_field_count += 1;
        Some(())
    }

    async fn check_field(&self, node: &mut usize, round: u32) {
        let name = self.format_field_name(round);
        let query = json!({"query": {"match": {&name: 7}}});
        if let Some(response) = self.send_until_answered(node, "_count", query).await
            && response["count"] != ROW_COUNT
        {
            let message = format!(
                "node {node} finds {} of the {ROW_COUNT} rows of the added field {name}",
                response["count"]
            );
            self.report
                .lock()
                .add_violation(Violation::new(ViolationKind::StaleRead, message));
        }
    }

    /// Tries the nodes after `node` in turn. Returns `None` if the run ends, or if the index takes no more fields.
    async fn send_until_answered(
        &self,
        node: &mut usize,
        endpoint: &str,
        body: impl ToString,
    ) -> Option<Value> {
        let path = format!("/{}/{endpoint}", self.index);
        let body = body.to_string();
        while self.is_running() {
            *node = (*node + 1) % self.clients.len();
            let client = self.clients[*node].with_timeout(REQUEST_TIMEOUT);
            let reason = match client.send_request(Method::POST, &path, &body).await {
                Ok(response) if response["errors"] == true => response.to_string(),
                Ok(response) => return Some(response),
                Err(Failure::Invalid(reason)) => reason,
                Err(_) => {
                    sleep(RETRY_INTERVAL).await;
                    continue;
                }
            };
            if !reason.contains("Limit of total fields") {
                self.report
                    .lock()
                    .add_violation(Violation::new(ViolationKind::InvalidResponse, reason));
            }
            break;
        }
        None
    }
}
