//! Copies and rebuilds the clients' index. A read of a copy counts as a read of the index that began with the copy.

use reqwest::Method;
use serde_json::json;
use tokio::time::sleep;

use super::{Operator, Procedure, RETRY_INTERVAL, Request};
use crate::checker::ViolationKind;
use crate::client::Failure;
use crate::history::Event;
use crate::query::{Answer, Query};
use crate::workload::protocol::GroupClient;

const MAX_READ_GROUP_COUNT: usize = 16;

impl Operator {
    pub(super) async fn run_copies(mut self) {
        let context = self.context.clone();
        let group_count = context.options.group_count;
        for round in (0..).take_while(|_| context.is_running()) {
            let copy = format!("freshdex-check-{}-copy-{round}", context.run_id);
            let procedure = [Procedure::Restore, Procedure::Clone][round % 2];
            let invocations: Vec<_> = (0..group_count.min(MAX_READ_GROUP_COUNT))
                .map(|offset| (round * MAX_READ_GROUP_COUNT + offset) % group_count)
                .map(|group| (group, context.recorder.begin_operation()))
                .collect();
            let mut is_readable = self.create_copy(procedure, &copy).await.is_some();
            for (group, invocation) in invocations {
                let answer = match is_readable {
                    true => self.read_group(&copy, group).await,
                    false => None,
                };
                is_readable = answer.is_some();
                let event = answer.map(|answer| Event::Read(Query::Snapshot, answer));
                let recorder = &context.recorder;
                recorder.end_operation(invocation, group, self.node, event);
            }
            if is_readable {
                self.count_procedure(procedure);
            }
            self.delete_index(&copy).await;
        }
    }

    async fn create_copy(&mut self, procedure: Procedure, copy: &str) -> Option<()> {
        let source = self.context.index.clone();
        if procedure == Procedure::Restore {
            return self.copy_through_snapshot(&source, copy).await;
        }
        let request = Request::new(Method::POST, format!("/{source}/_clone/{copy}"), "");
        self.send_request(request.accept_error("already exists"))
            .await
            .map(drop)
    }

    async fn read_group(&mut self, index: &str, group: usize) -> Option<Answer> {
        while self.context.is_running() {
            let client = GroupClient {
                client: &self.select_next_client(),
                index,
                group_name: self.context.format_group_name(group),
            };
            match client.send_query(&Query::Snapshot).await {
                Ok(answer) => return Some(answer),
                Err(Failure::Invalid(reason)) => {
                    self.report_violation(ViolationKind::InvalidResponse, reason);
                    break;
                }
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
        None
    }

    /// Both types give the clients the same answers, so their history must show no rebuild.
    pub(super) async fn run_rebuilds(mut self) {
        let context = self.context.clone();
        let field_types = ["long", "integer"].into_iter().cycle();
        for field_type in field_types.take_while(|_| context.is_running()) {
            if self.rebuild_price(field_type).await == Some(true) {
                self.count_procedure(Procedure::Rebuild);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Returns whether the field has `field_type`. It has not if an earlier request has started a rebuild late.
    async fn rebuild_price(&mut self, field_type: &str) -> Option<bool> {
        let index = self.context.index.clone();
        let body = json!({"mappings": {"properties": {"price": {"type": field_type}}}});
        self.start_rebuild(&index, body).await?;
        self.wait_for_rebuild(&index).await?;
        Some(self.get_mapping(&index).await?["properties"]["price"]["type"] == field_type)
    }
}
