//! `freshdex export`: fetches the pages of all shards in turn, converts them in parallel and writes one file.

mod column;
pub(crate) mod file;
pub(crate) mod page;

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use freshdex_core::ShardId;
use indicatif::ProgressBar;
use reqwest::Method;
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};

use self::file::OutputFile;
use self::page::{ConvertedPage, PageConverter};
use crate::client::{Client, ConnectionArgs};
use crate::export_format::{ExportMetadata, FORMAT_VERSION, IndexBody};
use crate::progress::{create_progress_bar, format_row_rate};

const EXPORT_PATH: &str = "/_freshdex/export";
const NEXT_CURSOR_HEADER: &str = "freshdex-next-cursor";
/// The most pages that are being fetched, converted or queued for the writer.
const MAX_PENDING_PAGE_COUNT: usize = 16;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

/// The arguments of `freshdex export`.
#[derive(clap::Args)]
pub struct ExportArgs {
    #[command(flatten)]
    connection: ConnectionArgs,

    /// Export the other shards if some are red. The file is marked as partial
    #[arg(long, env = "FRESHDEX_SKIP_RED_SHARDS")]
    skip_red_shards: bool,

    /// Parquet file to write. It is replaced only when the export is complete
    #[arg(value_name = "FILE")]
    output_path: PathBuf,
}

/// The response that opens an export.
#[derive(Deserialize)]
struct OpenExport {
    id: String,
    row_count: u64,
    cursors: VecDeque<String>,
    multi_valued_fields: Vec<String>,
    /// Release 0.1.0 omits it, and all its indexes have lenient dates.
    has_lenient_dates: Option<bool>,
    #[serde(default)]
    missing_shards: Vec<ShardId>,
    settings: Value,
    mappings: Box<RawValue>,
}

/// Runs `freshdex export`.
pub async fn run_export(args: ExportArgs) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let client = Arc::new(Client::new(&args.connection)?);
    let index_name = &args.connection.index;
    let progress_bar = create_progress_bar("exporting", 0);
    let mut export_id = None;
    let export_index = async {
        let output_file = OutputFile::create(&args.output_path)?;
        let query = if args.skip_red_shards {
            "?skip_red_shards"
        } else {
            ""
        };
        let response = client
            .send_request(
                Method::POST,
                &format!("{EXPORT_PATH}/{index_name}{query}"),
                Bytes::new(),
            )
            .await?;
        if response.has_lost_table() {
            progress_bar.suspend(|| eprintln!("--skip-red-shards exports the other shards"));
        }
        let export: OpenExport = serde_json::from_slice(&response.check_status()?.body)?;
        export_id = Some(export.id.clone());
        write_export(&client, export, output_file, &progress_bar).await
    };
    let result = tokio::select! {
        result = export_index => result,
        _ = interrupt.recv() => Err(anyhow!("received SIGINT")),
        _ = terminate.recv() => Err(anyhow!("received SIGTERM")),
    };
    if let Some(export_id) = export_id {
        // If this fails, the nodes release the export at its idle timeout.
        let path = format!("{EXPORT_PATH}/{export_id}");
        _ = tokio::time::timeout(
            CLOSE_TIMEOUT,
            client.send_request(Method::DELETE, &path, Bytes::new()),
        )
        .await;
    }
    progress_bar.finish_and_clear();
    let row_count = result.with_context(|| format!("cannot export index [{index_name}]"))?;
    println!(
        "exported {} to {}",
        format_row_rate(&progress_bar, row_count),
        args.output_path.display()
    );
    Ok(())
}

/// Returns the row count.
async fn write_export(
    client: &Arc<Client>,
    export: OpenExport,
    output_file: OutputFile,
    progress_bar: &ProgressBar,
) -> Result<u64> {
    let OpenExport {
        row_count,
        cursors,
        multi_valued_fields,
        has_lenient_dates,
        missing_shards,
        mut settings,
        mappings,
        ..
    } = export;
    if let Some(settings) = settings.get_mut("index").and_then(Value::as_object_mut) {
        settings.retain(|name, _| !["provided_name", "uuid"].contains(&name.as_str()));
    }
    let index = IndexBody {
        settings: to_raw_value(&settings)?,
        mappings,
    }
    .remove_index_phrases()?;
    let metadata = ExportMetadata {
        format_version: FORMAT_VERSION,
        index,
        declared_index: None,
        deletes: None,
        has_lenient_dates: has_lenient_dates.unwrap_or(true),
        has_lenient_objects: Some(has_lenient_dates.is_none()),
        missing_shards,
    };
    if let Some(description) = metadata.describe_missing_shards() {
        progress_bar.suspend(|| eprintln!("warning: this is {description}"));
    }
    let converter = Arc::new(PageConverter {
        schema: metadata.parse_original_schema()?,
        multi_valued_fields,
    });
    let writer = output_file.open_writer(&converter, metadata)?;
    progress_bar.set_length(row_count);

    let (sender, mut receiver) = mpsc::channel(1);
    let writer =
        spawn_blocking(move || writer.write_pages(std::iter::from_fn(|| receiver.blocking_recv())));
    fetch_batches(client, cursors, &converter, sender, progress_bar).await?;
    let written_count = writer.await?.context("cannot write the file")?;
    ensure!(
        written_count == row_count,
        "received {written_count} rows, but the snapshot has {row_count}"
    );
    output_file.commit_file()?;
    Ok(row_count)
}

enum Step {
    Fetched {
        page: Bytes,
        next_cursor: Option<String>,
    },
    Converted {
        page: ConvertedPage,
        remainder: Bytes,
    },
}

/// Takes the shards in turn, so that none of them reaches its idle timeout. Returns early if the writer has failed.
async fn fetch_batches(
    client: &Arc<Client>,
    mut cursors: VecDeque<String>,
    converter: &Arc<PageConverter>,
    batches: mpsc::Sender<ConvertedPage>,
    progress_bar: &ProgressBar,
) -> Result<()> {
    let mut steps = JoinSet::new();
    loop {
        while steps.len() < MAX_PENDING_PAGE_COUNT
            && let Some(cursor) = cursors.pop_front()
        {
            steps.spawn(fetch_page(client.clone(), cursor));
        }
        let Some(step) = steps.join_next().await else {
            return Ok(());
        };
        match step?? {
            Step::Fetched { page, next_cursor } => {
                start_conversion(&mut steps, converter.clone(), page);
                cursors.extend(next_cursor);
            }
            Step::Converted { page, remainder } => {
                if !remainder.is_empty() {
                    start_conversion(&mut steps, converter.clone(), remainder);
                }
                progress_bar.inc(page.batch.num_rows() as u64);
                progress_bar.set_message(format_row_rate(progress_bar, progress_bar.position()));
                if batches.send(page).await.is_err() {
                    return Ok(());
                }
            }
        }
    }
}

fn start_conversion(
    steps: &mut JoinSet<Result<Step>>,
    converter: Arc<PageConverter>,
    lines: Bytes,
) {
    steps.spawn_blocking(move || {
        let page = converter.convert_page(&lines)?;
        let remainder = lines.slice(page.converted_bytes..);
        Ok(Step::Converted { page, remainder })
    });
}

async fn fetch_page(client: Arc<Client>, cursor: String) -> Result<Step> {
    let response = client
        .send_request(
            Method::GET,
            &format!("{EXPORT_PATH}/{cursor}"),
            Bytes::new(),
        )
        .await?;
    let response = response.check_status()?;
    let next_cursor = response
        .headers
        .get(NEXT_CURSOR_HEADER)
        .map(|value| value.to_str())
        .transpose()?;
    Ok(Step::Fetched {
        next_cursor: next_cursor.map(str::to_owned),
        page: response.body,
    })
}
