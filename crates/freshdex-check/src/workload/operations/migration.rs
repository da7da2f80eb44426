//! Follows the manual's migration of an index under writes, and then reads the source, its copy and the target together.

use std::collections::VecDeque;

use reqwest::Method;
use serde_json::{Value, json};

use super::bulks::{BulkHistory, Rows, build_mapping};
use super::{Operator, Procedure, Request};
use crate::checker::ViolationKind;

/// With all tasks, the cluster thus has over 16 indexes.
const RETAINED_MIGRATION_COUNT: usize = 2;
const MAX_ROW_COUNT: usize = 10_000;

/// The names of one migration, which all start with `prefix`.
struct Names {
    prefix: String,
    source: String,
    copy: String,
    target: String,
}

impl Names {
    fn new(prefix: String) -> Self {
        let [source, copy, target] =
            ["source", "copy", "target"].map(|role| format!("{prefix}-{role}"));
        Self {
            prefix,
            source,
            copy,
            target,
        }
    }
}

fn build_analysis(synonyms: &str) -> Value {
    json!({
        "filter": {"synonyms": {"type": "synonym_graph", "synonyms": [synonyms]}},
        "analyzer": {"synonyms": {"tokenizer": "standard", "filter": ["lowercase", "synonyms"]}},
    })
}

impl Operator {
    /// `tenant` has the limited key.
    pub(super) async fn run_migrations(mut self, task: usize, mut tenant: Self) {
        let context = self.context.clone();
        let mut migrations = VecDeque::new();
        for round in (0..).take_while(|_| context.is_running()) {
            let names = Names::new(format!("freshdex-check-{}-{task}-{round}", context.run_id));
            let rows = self.migrate_index(&names).await;
            if let Some(rows) = &rows
                && tenant.check_limited_key(&names, rows.len()).await.is_some()
                && self
                    .close_and_open_target(&names, rows.len())
                    .await
                    .is_some()
            {
                self.count_procedure(Procedure::Migration);
            }
            migrations.push_back((names, rows));
            if migrations.len() > RETAINED_MIGRATION_COUNT
                && let Some((names, rows)) = migrations.pop_front()
            {
                if let Some(rows) = rows {
                    self.check_unchanged_rows(&names.source, &rows).await;
                }
                for index in [&names.source, &names.copy, &names.target] {
                    self.delete_index(index).await;
                }
            }
        }
    }

    /// Returns the rows of the blocked source.
    async fn migrate_index(&mut self, names: &Names) -> Option<Rows> {
        let (source, clients) = (&names.source, self.clients.clone());
        for (index, shard_count) in [(source, 2), (&names.target, 1)] {
            let settings =
                json!({"number_of_shards": shard_count, "analysis": build_analysis("sofa, couch")});
            let definition = json!({"settings": settings, "mappings": build_mapping("keyword")});
            let request = Request::new(Method::PUT, format!("/{index}"), definition);
            self.send_request(request.accept_error("already exists"))
                .await?;
        }
        let mut history = BulkHistory::default();
        let step = self.add_label_field(source);
        history.write_during(&clients, source, step).await?;

        let earlier_history = history.clone();
        let step = self.copy_through_snapshot(source, &names.copy);
        history.write_during(&clients, source, step).await?;
        let rows = self.read_rows(&names.copy).await?;
        self.report_wrong_rows(&names.copy, history.check_rows(&rows, &earlier_history));

        let step = self.block_and_reindex(names);
        let rows = history.write_during(&clients, source, step).await?;
        self.report_wrong_rows(&names.target, history.check_rows(&rows, &history));
        self.wait_for_rebuild(source).await?;
        let mapping = self.get_mapping(source).await?;
        let actual = json!([mapping["properties"]["code"]["type"], mapping["_meta"]]);
        let description = format!("the type of code and the _meta of {source}");
        self.check_equal(
            &description,
            &actual,
            &json!(["long", {"state": "blocked"}]),
        );
        let request = Request::new(Method::DELETE, format!("/{source}/_doc/absent"), "");
        self.expect_error(request, "cluster_block_exception")
            .await?;
        self.check_unchanged_rows(source, &rows).await?;
        Some(rows)
    }

    async fn add_label_field(&mut self, index: &str) -> Option<()> {
        let mapping = json!({"properties": {"label": {"type": "keyword"}}});
        self.send_request(Request::new(
            Method::PUT,
            format!("/{index}/_mapping"),
            mapping,
        ))
        .await?;
        let path = format!("/{index}/_update_by_query?conflicts=proceed");
        self.send_request(Request::new(Method::POST, path, ""))
            .await?;
        let query = json!({"bool": {"must_not": {"term": {"label": "new"}}}});
        self.check_count(index, query, 0).await
    }

    /// Blocks the source while a rebuild runs whose body repeats its earlier definition. Returns the target's rows.
    async fn block_and_reindex(&mut self, names: &Names) -> Option<Rows> {
        let source = &names.source;
        let body = json!({"settings": {"blocks.write": false}, "mappings": build_mapping("long")});
        self.start_rebuild(source, body).await?;
        let block = json!({"blocks.write": true});
        self.send_request(Request::new(
            Method::PUT,
            format!("/{source}/_settings"),
            block,
        ))
        .await?;
        let body = json!({"source": {"index": source}, "dest": {"index": names.target}});
        self.send_request(Request::new(Method::POST, "/_reindex", body))
            .await?;
        let mapping = json!({"_meta": {"state": "blocked"}});
        self.send_request(Request::new(
            Method::PUT,
            format!("/{source}/_mapping"),
            mapping,
        ))
        .await?;
        self.read_rows(&names.target).await
    }

    async fn check_limited_key(&mut self, names: &Names, row_count: usize) -> Option<()> {
        let all_rows = json!({"match_all": {}});
        self.check_count(&format!("{}-*", names.prefix), all_rows, row_count)
            .await?;
        let request = Request::new(Method::GET, format!("/{}/_count", names.source), "");
        self.expect_error(request, "403 Forbidden").await
    }

    async fn close_and_open_target(&mut self, names: &Names, row_count: usize) -> Option<()> {
        let Names {
            prefix,
            source,
            copy,
            target,
        } = names;
        let path = format!("/{target}/_search/point_in_time?keep_alive=5m");
        let point_in_time = self
            .send_request(Request::new(Method::POST, path, ""))
            .await?;
        let request = Request::new(Method::POST, format!("/{target}/_close"), "");
        self.send_request(request.forbid_repetition()).await?;
        let request = Request::new(Method::GET, format!("/{target}/_count"), "");
        self.expect_error(request, "index_closed_exception").await?;
        let search = json!({"size": 0, "pit": {"id": point_in_time["pit_id"]}});
        self.expect_error(
            Request::new(Method::POST, "/_search", search),
            "404 Not Found",
        )
        .await?;
        let settings = json!({"analysis": build_analysis("lamp, light")});
        self.send_request(Request::new(
            Method::PUT,
            format!("/{target}/_settings"),
            settings,
        ))
        .await?;
        let request = Request::new(Method::PUT, format!("/{prefix}-*/_alias/{prefix}-open"), "");
        self.send_request(request.forbid_repetition()).await?;
        self.send_request(Request::new(Method::POST, format!("/{target}/_open"), ""))
            .await?;

        self.check_count(target, json!({"match": {"words": "light"}}), row_count)
            .await?;
        let copied_row_count = self.read_rows(copy).await?.len();
        for expression in [format!("{prefix}-open"), format!("{prefix}-*,-{source}")] {
            let query = json!({"match": {"words": "lamp"}});
            self.check_count(&expression, query, row_count + copied_row_count)
                .await?;
        }
        Some(())
    }

    async fn read_rows(&mut self, index: &str) -> Option<Rows> {
        let search = json!({"size": MAX_ROW_COUNT});
        let request = Request::new(Method::POST, format!("/{index}/_search"), search);
        let response = self.send_request(request).await?;
        let hits = response["hits"]["hits"].as_array().into_iter().flatten();
        let decode_hit = |hit: &Value| {
            let id = hit["_id"].as_str().unwrap_or_default();
            (id.to_owned(), hit["_source"].clone())
        };
        Some(hits.map(decode_hit).collect())
    }

    async fn check_count(&mut self, expression: &str, query: Value, expected: usize) -> Option<()> {
        let description = format!("the count of {query} in {expression}");
        let request = Request::new(
            Method::POST,
            format!("/{expression}/_count"),
            json!({"query": query}),
        );
        let response = self.send_request(request).await?;
        self.check_equal(&description, &response["count"], &json!(expected));
        Some(())
    }

    async fn check_unchanged_rows(&mut self, index: &str, expected: &Rows) -> Option<()> {
        let rows = self.read_rows(index).await?;
        if rows != *expected {
            let (count, expected_count) = (rows.len(), expected.len());
            let message = format!(
                "the {count} rows of the blocked index {index} differ from the {expected_count} that _reindex has copied"
            );
            self.report_violation(ViolationKind::WrongOperationResult, message);
        }
        Some(())
    }

    fn report_wrong_rows(&self, index: &str, result: anyhow::Result<()>) {
        if let Err(error) = result {
            self.report_violation(
                ViolationKind::WrongOperationResult,
                format!("in {index}, {error}"),
            );
        }
    }
}
