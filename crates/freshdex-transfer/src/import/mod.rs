//! `freshdex import`: one thread cuts the files into chunks, a pool encodes them, and each partition sends its rows.

mod annotations;
mod batch_size;
mod bulk;
mod dataset;
mod input;
mod mapping;
mod outdated_rows;
mod parquet_file;
mod restore;
mod row;
mod scan;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use freshdex_core::Schema;
use freshdex_core::json::{JsonValue, decode_text};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use reqwest::{Method, StatusCode};
use serde_json::value::RawValue;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{JoinSet, spawn_blocking};

use self::bulk::{BulkOptions, BulkSender, QueuedPart, encode_chunk};
use self::dataset::{check_distinct_id_ranges, open_files};
use self::input::InputFile;
use self::mapping::FieldType;
use self::restore::choose_restored_index;
use self::row::choose_id_field;
use self::scan::propose_index;
use crate::client::{Client, ConnectionArgs};
use crate::export_format::{ExportMetadata, IndexBody, KEY_COLUMN};
use crate::progress::{create_progress_bar, format_row_rate};

/// The encoded rows that may be queued or in flight, per connection: one request and the next.
const PENDING_BYTES_PER_CONNECTION: usize = 4 << 20;
const MAX_DECODER_COUNT: usize = 16;
/// Bounds the input of the chunks that are encoded and not yet queued. JSON escapes can multiply it by 6.
const MAX_ENCODING_BYTES: usize = 48 << 20;

/// The arguments of `freshdex import`.
#[derive(clap::Args)]
pub struct ImportArgs {
    #[command(flatten)]
    connection: ConnectionArgs,

    /// Parquet or JSON Lines files, the latter also with gzip, or directories of them. The last row of an id wins
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,

    /// Top-level field that holds each row's id [default: _id, else id, else generated ids]
    #[arg(long, value_name = "FIELD", env = "FRESHDEX_ID_FIELD")]
    id_field: Option<String>,

    /// JSON file with the settings and mappings for an absent index, instead of the proposed ones
    #[arg(long, value_name = "FILE", env = "FRESHDEX_MAPPING")]
    mapping: Option<PathBuf>,

    /// Type of a field, such as version=keyword, instead of the proposed one; may be repeated
    #[arg(
        long = "field-type",
        value_name = "FIELD=TYPE",
        env = "FRESHDEX_FIELD_TYPE",
        value_delimiter = ',',
        conflicts_with = "mapping"
    )]
    field_types: Vec<FieldType>,

    /// Import an export without its versions and deletes, so that its rows also replace newer ones
    #[arg(long, env = "FRESHDEX_IGNORE_VERSIONS")]
    ignore_versions: bool,

    /// Print the mapping for a new index and stop, without contacting the cluster
    #[arg(long, env = "FRESHDEX_PRINT_MAPPING")]
    print_mapping: bool,

    /// Invalid rows to report and skip before the import stops
    #[arg(
        long,
        value_name = "COUNT",
        env = "FRESHDEX_MAX_ERRORS",
        default_value_t = 0
    )]
    max_errors: u64,

    /// Concurrent bulk requests; each adds up to 4 MiB of pending rows
    #[arg(
        long,
        value_name = "COUNT",
        env = "FRESHDEX_IMPORT_CONNECTIONS",
        default_value_t = 32
    )]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=512))]
    connections: u16,
}

/// An input file with the field that holds its keys.
#[derive(Clone)]
struct Source {
    file: Arc<InputFile>,
    id_field: Option<Arc<str>>,
    /// Whether the file is an export whose versions and deletes are imported too.
    restores_versions: bool,
    original_schemas: Arc<[Schema]>,
}

impl Source {
    fn new(
        file: InputFile,
        requested_id_field: Option<&str>,
        ignores_versions: bool,
    ) -> Result<Self> {
        let file = Arc::new(file);
        let id_field = choose_id_field(&file, requested_id_field)?.map(Arc::from);
        if let Some(description) = file
            .get_export()
            .and_then(ExportMetadata::describe_missing_shards)
        {
            eprintln!("warning: {} is {description}", file.path.display());
        }
        let has_original_keys =
            file.get_export().is_some() && id_field.as_deref() == Some(KEY_COLUMN);
        let original_schemas = file
            .get_export()
            .map(ExportMetadata::parse_original_schemas);
        Ok(Self {
            original_schemas: original_schemas
                .transpose()
                .with_context(|| file.path.display().to_string())?
                .unwrap_or_default()
                .into(),
            file,
            id_field,
            restores_versions: has_original_keys && !ignores_versions,
        })
    }
}

/// Runs `freshdex import`.
pub async fn run_import(args: ImportArgs) -> Result<()> {
    let sources = open_files(&args.files)?
        .into_iter()
        .map(|file| Source::new(file, args.id_field.as_deref(), args.ignore_versions))
        .collect::<Result<Vec<_>>>()?;
    check_distinct_id_ranges(&sources)?;
    if args.print_mapping {
        println!("{}", choose_index_body(&args, &sources).await?);
        return Ok(());
    }
    let client = Client::new(&args.connection)?;
    create_index_if_absent(&client, &args, &sources).await?;
    let mut keyless_sources = sources
        .iter()
        .filter(|source| source.id_field.is_none() && source.file.size_bytes > 0);
    if let Some(source) = keyless_sources.next() {
        let path = source.file.path.display();
        let others = match keyless_sources.count() {
            0 => String::new(),
            file_count => format!(", like {file_count} more files,"),
        };
        eprintln!(
            "{path}{others} has no field [_id] or [id], so its rows get generated ids; --id-field names another field"
        );
    }
    let sender = Arc::new(BulkSender {
        schema: Arc::new(fetch_schema(&client, &args.connection.index).await?),
        client,
        connections: Semaphore::new(args.connections.into()),
        connection_limit: u64::from(args.connections).into(),
        bulk_path: format!("/{}/_bulk", args.connection.index),
        progress_bar: create_progress_bar(
            "importing",
            sources.iter().map(|source| source.file.size_bytes).sum(),
        ),
        max_error_count: args.max_errors,
        error_count: 0.into(),
        imported_row_count: 0.into(),
        restored_delete_count: 0.into(),
        superseded_count: 0.into(),
    });
    let result = send_sources(&sender, sources, args.connections.into()).await;
    sender.progress_bar.finish_and_clear();
    let row_count = sender.imported_row_count.load(Relaxed);
    if result.is_err() && row_count > 0 {
        eprintln!("the import stopped after at least {row_count} rows, which stay in the index");
    }
    result?;
    let details: String = [
        (
            &sender.restored_delete_count,
            "restored",
            " remembered deletes",
        ),
        (
            &sender.superseded_count,
            "kept",
            " keys with a higher version in the index, which --ignore-versions replaces",
        ),
        (&sender.error_count, "skipped", ""),
    ]
    .into_iter()
    .filter(|(counter, ..)| counter.load(Relaxed) > 0)
    .map(|(counter, verb, object)| format!("; {verb} {}{object}", counter.load(Relaxed)))
    .collect();
    println!(
        "imported {} into [{}]{details}",
        format_row_rate(&sender.progress_bar, row_count),
        args.connection.index
    );
    Ok(())
}

async fn create_index_if_absent(
    client: &Client,
    args: &ImportArgs,
    sources: &[Source],
) -> Result<()> {
    let name = &args.connection.index;
    let path = format!("/{}", args.connection.index);
    let response = client
        .send_request(Method::GET, &path, Bytes::new())
        .await?;
    if response.status != StatusCode::NOT_FOUND {
        response.check_status()?;
        if args.mapping.is_some() {
            eprintln!("index [{name}] exists, so --mapping is not used");
        }
        if !args.field_types.is_empty() {
            eprintln!("index [{name}] exists, so --field-type is not used");
        }
        if sources.iter().any(|source| source.restores_versions) {
            eprintln!("index [{name}] exists, so it keeps its own mapping and settings");
        }
        return Ok(());
    }
    let body = disable_dynamic_by_default(choose_index_body(args, sources).await?)?;
    println!("creating index [{name}] with\n{body}");
    let is_restore = sources
        .iter()
        .any(|source| source.file.get_export().is_some());
    let path = path + if is_restore { "?restore=true" } else { "" };
    let response = client.send_request(Method::PUT, &path, body.into()).await?;
    response
        .check_status()
        .with_context(|| format!("cannot create index [{name}]"))?;
    Ok(())
}

/// Returns `body` with `dynamic: false` unless it has a `dynamic`, so that an import indexes only the fields of its mapping.
fn disable_dynamic_by_default(body: String) -> Result<String> {
    let mut value = JsonValue::parse_text(&body)?;
    drop(value.expect_object("mapping")?);
    let mappings = value.get_or_insert_member("mappings", JsonValue::Object(Vec::new()));
    if mappings
        .expect_object("mappings")?
        .any(|(key, _)| key == "dynamic" || key == "dynamic_templates")
    {
        return Ok(body);
    }
    mappings.get_or_insert_member("dynamic", JsonValue::Boolean(false));
    Ok(value.to_string())
}

/// Returns the schema of the index `name`, or of the write index of that alias.
async fn fetch_schema(client: &Client, name: &str) -> Result<Schema> {
    let response = client
        .send_request(Method::GET, &format!("/{name}"), Bytes::new())
        .await?;
    let body = response.check_status()?.body;
    let indexes = JsonValue::parse_text(decode_text(&body)?)?.into_members("response")?;
    let is_write_index = |index: &&JsonValue<'_>| {
        let flag = ["aliases", name, "is_write_index"]
            .into_iter()
            .try_fold(*index, JsonValue::find_member);
        indexes.len() == 1 || flag == Some(&JsonValue::Boolean(true))
    };
    let index = (indexes.iter().map(|(_, index)| index).find(is_write_index))
        .with_context(|| format!("alias [{name}] has no write index"))?;
    let mappings = index
        .find_member("mappings")
        .context("the response has no [mappings]")?;
    // The settings that a mapping or a write depends on.
    let settings = [
        "analysis",
        "mapping",
        "similarity",
        "max_ngram_diff",
        "max_shingle_diff",
    ]
    .into_iter()
    .filter_map(|key| {
        let value = ["settings", "index", key]
            .into_iter()
            .try_fold(index, JsonValue::find_member)?;
        Some((key.into(), value.clone()))
    });
    let index = IndexBody {
        settings: RawValue::from_string(JsonValue::Object(settings.collect()).to_string())?,
        mappings: RawValue::from_string(mappings.to_string())?,
    };
    index.remove_index_phrases()?.parse_schema()
}

/// Returns the body of `PUT /{index}`: from `--mapping`, else from an export, else proposed from the rows.
async fn choose_index_body(args: &ImportArgs, sources: &[Source]) -> Result<String> {
    if let Some(path) = &args.mapping {
        return read_mapping_file(path).with_context(|| format!("--mapping {}", path.display()));
    }
    match sources
        .iter()
        .find_map(|source| Some((&source.file, source.file.get_export()?)))
    {
        Some((file, export)) => {
            ensure!(
                args.field_types.is_empty(),
                "an export has its own mapping; change it with --mapping instead of --field-type"
            );
            choose_restored_index(file, export).await
        }
        None => propose_index(sources, &args.field_types, args.max_errors).await,
    }
}

fn read_mapping_file(path: &Path) -> Result<String> {
    convert_to_index_body(&std::fs::read(path)?)
}

/// Accepts the body of `PUT /{index}`, only its `mappings`, or the response to `GET /{index}/_mapping`.
fn convert_to_index_body(content: &[u8]) -> Result<String> {
    let text = decode_text(content)?.trim();
    let value = JsonValue::parse_text(text)?;
    if value
        .find_member("properties")
        .is_some_and(|properties| !is_index_body(properties))
    {
        return Ok(format!(r#"{{"mappings": {text}}}"#));
    }
    Ok(match &value {
        JsonValue::Object(members) if members.len() == 1 && is_index_body(&members[0].1) => {
            members[0].1.to_string()
        }
        _ => text.to_owned(),
    })
}

fn is_index_body(value: &JsonValue<'_>) -> bool {
    value
        .find_member("mappings")
        .is_some_and(|mappings| mappings.find_member("type").is_none())
}

/// Runs `jobs` in parallel, and yields their results in order. The iterator may block.
fn run_jobs<T: Send + 'static>(
    jobs: impl Iterator<Item = impl FnOnce() -> Result<T> + Send + 'static> + Send + 'static,
) -> impl Stream<Item = Result<T>> + Unpin {
    let decoder_count = std::thread::available_parallelism()
        .map_or(1, usize::from)
        .min(MAX_DECODER_COUNT);
    let (sender, mut receiver) = mpsc::channel(decoder_count);
    spawn_blocking(move || {
        for job in jobs {
            if sender.blocking_send(spawn_blocking(job)).is_err() {
                return;
            }
        }
    });
    stream::poll_fn(move |context| receiver.poll_recv(context))
        .then(async |job| job.await?)
        .boxed()
}

async fn send_sources(
    sender: &Arc<BulkSender>,
    sources: Vec<Source>,
    partition_count: usize,
) -> Result<()> {
    let mut partitions = JoinSet::new();
    let start_partition = |_| {
        let (queue, receiver) = mpsc::unbounded_channel();
        partitions.spawn(sender.clone().send_partition(receiver));
        queue
    };
    let queues = (0..partition_count).map(start_partition).collect();
    let join_partitions = async {
        while let Some(result) = partitions.join_next().await {
            result??;
        }
        Ok(())
    };
    tokio::try_join!(join_partitions, fill_queues(sender, sources, queues)).map(drop)
}

async fn fill_queues(
    sender: &BulkSender,
    sources: Vec<Source>,
    queues: Vec<mpsc::UnboundedSender<QueuedPart>>,
) -> Result<()> {
    let limit_bytes = PENDING_BYTES_PER_CONNECTION * queues.len();
    let pending_bytes = Arc::new(Semaphore::new(limit_bytes));
    let partition_count = queues.len();
    let schema = sender.schema.clone();
    let encoding_bytes = Arc::new(Semaphore::new(MAX_ENCODING_BYTES));
    let list_jobs = move |Source {
                              file,
                              id_field,
                              restores_versions,
                              original_schemas,
                          }| {
        let options = BulkOptions {
            partition_count,
            restores_versions,
            original_schemas,
        };
        let schema = schema.clone();
        let encoding_bytes = encoding_bytes.clone();
        let deletes = restores_versions.then(|| file.read_deletes());
        deletes
            .into_iter()
            .flatten()
            .chain(file.read_chunks())
            .map(move |chunk| {
                let id_field = id_field.clone();
                let schema = schema.clone();
                let options = options.clone();
                let size_bytes = chunk
                    .as_ref()
                    .map_or(0, |chunk| chunk.rows.get_size_bytes());
                let permit_count = size_bytes.min(MAX_ENCODING_BYTES) as u32;
                let permit = Handle::current()
                    .block_on(encoding_bytes.clone().acquire_many_owned(permit_count));
                move || {
                    Ok((
                        encode_chunk(&chunk?, id_field.as_deref(), &schema, &options)?,
                        permit?,
                    ))
                }
            })
    };
    let mut chunks = run_jobs(sources.into_iter().flat_map(list_jobs));
    while let Some((chunk, _encoding_permit)) = chunks.try_next().await? {
        let size_bytes = chunk.get_size_bytes().min(limit_bytes) as u32;
        chunk
            .row_errors
            .into_iter()
            .try_for_each(|error| sender.skip_row(error))?;
        let permit = Arc::new(pending_bytes.clone().acquire_many_owned(size_bytes).await?);
        for (partition, part) in chunk.parts {
            // A queue closes only if its partition has failed, which ends the import with that error.
            _ = queues[partition].send((part, permit.clone()));
        }
        sender.progress_bar.inc(chunk.input_bytes);
    }
    Ok(())
}
