//! Builds and sends `_bulk` requests.
//!
//! Invariant: the last row of a key wins. Rows are partitioned by the hash of their key, and a partition sends its
//! rows in input order, with one request at a time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use freshdex_core::Schema;
use freshdex_core::document::MAX_DOCUMENT_BYTES;
use freshdex_core::export::{OVERSIZED_PARAMETER, UNCHECKED_PARAMETER};
use freshdex_core::json::write_string;
use indicatif::ProgressBar;
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::input::{Chunk, InputFile, Rows};
use super::outdated_rows::is_outdated_row;
use super::row::{Row, decode_chunk};
use crate::client::{Client, Response};
use crate::progress::format_row_rate;

/// A request takes the waiting rows of its partition until it has this size or this many rows.
const REQUEST_BYTES: usize = 2 << 20;
const REQUEST_ROW_COUNT: usize = 10_000;
/// Splits the rows that one chunk has for one partition, which are many if the rows are short.
const MAX_PART_ROW_COUNT: usize = 10_000;

/// Rows of one chunk and one partition, as a `_bulk` body.
pub struct BulkPart {
    file: Arc<InputFile>,
    /// Whether the rows are the remembered deletes of an export.
    is_delete: bool,
    body: Vec<u8>,
    row_numbers: Vec<u64>,
}

pub struct EncodedChunk {
    /// Each part with its partition, in input order within a partition.
    pub parts: Vec<(usize, BulkPart)>,
    pub row_errors: Vec<anyhow::Error>,
    pub input_bytes: u64,
}

impl EncodedChunk {
    pub fn get_size_bytes(&self) -> usize {
        self.parts.iter().map(|(_, part)| part.body.len()).sum()
    }
}

/// A part, and its chunk's share of the memory limit.
pub type QueuedPart = (BulkPart, Arc<OwnedSemaphorePermit>);

#[derive(Clone)]
pub struct BulkOptions {
    pub partition_count: usize,
    /// Whether `_version` is sent as an external version.
    pub restores_versions: bool,
    /// The schemas of the exported index. Empty unless the file is an export.
    pub original_schemas: Arc<[Schema]>,
}

/// Keeps a request within the limit on the work of analyzers that multiply their text.
fn choose_request_bytes(schema: &Schema) -> usize {
    let counts = schema.members.iter().map(|member| {
        member
            .inputs
            .iter()
            .filter(|input| schema.find_expanding_pipeline(input.field_id).is_some())
            .count()
    });
    REQUEST_BYTES / (16 * counts.max().unwrap_or(0)).max(1)
}

pub fn encode_chunk(
    chunk: &Chunk,
    id_field: Option<&str>,
    schema: &Schema,
    options: &BulkOptions,
) -> Result<EncodedChunk> {
    let is_delete = matches!(chunk.rows, Rows::Deletes(_));
    let create_part = || BulkPart {
        is_delete,
        file: chunk.file.clone(),
        body: Vec::new(),
        row_numbers: Vec::new(),
    };
    let mut open_parts: Vec<_> = (0..options.partition_count)
        .map(|_| create_part())
        .collect();
    let mut parts = Vec::new();
    let request_bytes = choose_request_bytes(schema);
    let mut row_errors = Vec::new();
    decode_chunk(chunk, id_field, Some(schema), |row_number, row| match row {
        Ok(row) => {
            let hash = row
                .key
                .as_ref()
                .map_or(row_number, |key| xxhash_rust::xxh3::xxh3_64(key.as_bytes()));
            let partition = (hash % options.partition_count as u64) as usize;
            let part = &mut open_parts[partition];
            write_item(&mut part.body, &row, is_delete, schema, options);
            part.row_numbers.push(row_number);
            if part.row_numbers.len() == MAX_PART_ROW_COUNT || part.body.len() >= request_bytes {
                parts.push((partition, std::mem::replace(part, create_part())));
            }
        }
        Err(error) => row_errors.push(error.context(chunk.file.describe_row(row_number))),
    })?;
    parts.extend(
        open_parts
            .into_iter()
            .enumerate()
            .filter(|(_, part)| !part.body.is_empty()),
    );
    Ok(EncodedChunk {
        parts,
        row_errors,
        input_bytes: chunk.input_bytes,
    })
}

fn write_item(
    body: &mut Vec<u8>,
    row: &Row<'_>,
    is_delete: bool,
    schema: &Schema,
    options: &BulkOptions,
) {
    body.extend_from_slice(if is_delete {
        br#"{"delete":{"#
    } else {
        br#"{"index":{"#
    });
    if let Some(key) = &row.key {
        body.extend_from_slice(br#""_id":"#);
        write_string(body, key);
        if let Some(version) = row.version.filter(|_| options.restores_versions) {
            body.extend_from_slice(br#","version_type":"external_gte","version":"#);
            body.extend_from_slice(version.as_bytes());
        }
    }
    let parameters_end = body.len();
    body.extend_from_slice(b"}}\n");
    if is_delete {
        return;
    }
    row.write_document(body);
    body.push(b'\n');
    if options.original_schemas.is_empty() || row.key.is_none() {
        return;
    }
    for (name, is_needed) in [
        (
            OVERSIZED_PARAMETER,
            body.len() - parameters_end > MAX_DOCUMENT_BYTES,
        ),
        (
            UNCHECKED_PARAMETER,
            (options.original_schemas.iter())
                .any(|original_schema| is_outdated_row(&row.members, original_schema, schema)),
        ),
    ] {
        if is_needed {
            body.splice(
                parameters_end..parameters_end,
                format!(r#","{name}":true"#).bytes(),
            );
        }
    }
}

#[derive(Deserialize)]
struct BulkResponse {
    items: Vec<BulkItem>,
}

#[derive(Deserialize)]
struct BulkItem {
    #[serde(alias = "delete")]
    index: ItemOutcome,
}

#[derive(Deserialize)]
struct ItemOutcome {
    status: u16,
    error: Option<ItemError>,
}

#[derive(Deserialize)]
struct ItemError {
    reason: String,
}

/// What the partitions of one import share.
pub struct BulkSender {
    pub client: Client,
    pub schema: Arc<Schema>,
    pub bulk_path: String,
    /// Limits the concurrent requests to `connection_limit`.
    pub connections: Semaphore,
    pub connection_limit: AtomicU64,
    pub progress_bar: ProgressBar,
    pub max_error_count: u64,
    pub error_count: AtomicU64,
    pub imported_row_count: AtomicU64,
    pub restored_delete_count: AtomicU64,
    /// Rows and deletes of exports whose keys have a higher version in the index.
    pub superseded_count: AtomicU64,
}

impl BulkSender {
    /// Prints the error of a skipped row, or returns it if it is one too many.
    pub fn skip_row(&self, error: anyhow::Error) -> Result<()> {
        if self.error_count.fetch_add(1, Relaxed) >= self.max_error_count {
            return Err(error);
        }
        self.progress_bar.suspend(|| eprintln!("skipped {error:#}"));
        Ok(())
    }

    /// Sends the parts of one partition until its queue closes.
    pub async fn send_partition(
        self: Arc<Self>,
        mut queue: mpsc::UnboundedReceiver<QueuedPart>,
    ) -> Result<()> {
        let request_bytes = choose_request_bytes(&self.schema);
        while let Some(first) = queue.recv().await {
            let mut size_bytes = first.0.body.len();
            let mut row_count = first.0.row_numbers.len();
            let mut parts = vec![first];
            while size_bytes < request_bytes
                && row_count < REQUEST_ROW_COUNT
                && let Ok(next) = queue.try_recv()
            {
                size_bytes += next.0.body.len();
                row_count += next.0.row_numbers.len();
                parts.push(next);
            }
            let mut body = Vec::with_capacity(size_bytes);
            parts
                .iter_mut()
                .for_each(|(part, _)| body.extend(std::mem::take(&mut part.body)));
            let rows = (parts.iter())
                .flat_map(|(part, _)| part.row_numbers.iter().map(move |&number| (part, number)));
            self.send_bulk(body.into(), rows.collect()).await?;
        }
        Ok(())
    }

    /// Sends `rows`, and again those that get 429 individually. A request that gets 413 is sent in halves.
    async fn send_bulk(&self, mut body: Bytes, mut rows: Vec<(&BulkPart, u64)>) -> Result<()> {
        let mut backoff = self.client.create_backoff();
        while let Some(&(first_part, first_row_number)) = rows.first() {
            let outcomes = self
                .fetch_outcomes(body.clone(), rows.len())
                .await
                .with_context(|| {
                    format!(
                        "the request that starts at {} failed",
                        first_part.file.describe_row(first_row_number)
                    )
                })?;
            let Some(outcomes) = outcomes else {
                let later_rows = rows.split_off(rows.len() / 2);
                let line_count = rows
                    .iter()
                    .map(|(part, _)| if part.is_delete { 1 } else { 2 });
                let lines = body.split_inclusive(|byte| *byte == b'\n');
                let size_bytes = lines.take(line_count.sum()).map(<[u8]>::len).sum();
                Box::pin(self.send_bulk(body.split_to(size_bytes), rows)).await?;
                rows = later_rows;
                continue;
            };
            let is_refused = |item: &BulkItem| item.index.status == StatusCode::TOO_MANY_REQUESTS;
            let is_repeated = outcomes.iter().any(is_refused) && backoff.wait_for_retry().await;
            let mut lines = body.split_inclusive(|byte| *byte == b'\n');
            let mut repeated_body = Vec::new();
            let mut repeated_rows = Vec::new();
            let mut finished_rows = Vec::new();
            for (index, (part, row_number)) in rows.into_iter().enumerate() {
                let outcome = outcomes.get(index);
                if is_repeated {
                    let item_lines: Vec<_> = lines
                        .by_ref()
                        .take(if part.is_delete { 1 } else { 2 })
                        .collect();
                    if outcome.is_some_and(is_refused) {
                        repeated_body.extend(item_lines.concat());
                        repeated_rows.push((part, row_number));
                        continue;
                    }
                }
                finished_rows.push((part, row_number, outcome.map(|item| &item.index)));
            }
            self.count_outcomes(&finished_rows)?;
            rows = repeated_rows;
            body = repeated_body.into();
        }
        Ok(())
    }

    /// Each 408 removes a connection, so that the other bodies cross a slow link within the node's timeout.
    async fn post_body(&self, body: Bytes) -> Result<Response> {
        let mut backoff = None;
        loop {
            let permit = self.connections.acquire().await?;
            let response = self
                .client
                .send_request(Method::POST, &self.bulk_path, body.clone())
                .await?;
            if response.status != StatusCode::REQUEST_TIMEOUT {
                return Ok(response);
            }
            let lower_limit = |limit: u64| (limit > 1).then(|| limit - 1);
            if self
                .connection_limit
                .fetch_update(Relaxed, Relaxed, lower_limit)
                .is_ok()
            {
                permit.forget();
            } else if !backoff
                .get_or_insert_with(|| self.client.create_backoff())
                .wait_for_retry()
                .await
            {
                return Ok(response);
            }
        }
    }

    /// Returns no items if all have succeeded, and `None` if the request must have fewer rows.
    async fn fetch_outcomes(&self, body: Bytes, row_count: usize) -> Result<Option<Vec<BulkItem>>> {
        let response = self.post_body(body).await?;
        if response.status == StatusCode::PAYLOAD_TOO_LARGE {
            let index = ItemOutcome {
                status: response.status.as_u16(),
                error: (response.check_status().err()).map(|error| ItemError {
                    reason: error.to_string(),
                }),
            };
            return Ok((row_count == 1).then(|| vec![BulkItem { index }]));
        }
        let body = response.check_status()?.body;
        // The flag precedes the items, so the response to a request without errors needs no parse.
        if memchr::memmem::find(&body[..body.len().min(64)], br#""errors":false"#).is_some() {
            return Ok(Some(Vec::new()));
        }
        let BulkResponse { items } = serde_json::from_slice(&body)?;
        ensure!(
            items.len() == row_count,
            "the response has {} items",
            items.len()
        );
        Ok(Some(items))
    }

    fn count_outcomes(&self, rows: &[(&BulkPart, u64, Option<&ItemOutcome>)]) -> Result<()> {
        let mut errors = Vec::new();
        let mut row_count = 0;
        let mut delete_count = 0;
        let mut superseded_count = 0;
        for &(part, row_number, outcome) in rows {
            match outcome {
                Some(outcome) if outcome.status == StatusCode::CONFLICT => superseded_count += 1,
                Some(ItemOutcome {
                    error: Some(error),
                    status,
                }) => {
                    let row = part.file.describe_row(row_number);
                    errors.push((*status, anyhow!("{row}: {}", error.reason)));
                }
                _ if part.is_delete => delete_count += 1,
                _ => row_count += 1,
            }
        }
        self.superseded_count.fetch_add(superseded_count, Relaxed);
        self.restored_delete_count.fetch_add(delete_count, Relaxed);
        let total_count = self.imported_row_count.fetch_add(row_count, Relaxed) + row_count;
        self.progress_bar
            .set_message(format_row_rate(&self.progress_bar, total_count));
        // Any other status refuses a row for the state of the cluster, which `--max-errors` does not cover.
        (errors.into_iter()).try_for_each(|(status, error)| {
            match status == StatusCode::BAD_REQUEST || status == StatusCode::PAYLOAD_TOO_LARGE {
                true => self.skip_row(error),
                false => Err(error),
            }
        })
    }
}
