//! `freshdex import`: one thread cuts the files into chunks, a pool encodes them, and each partition sends its rows.

mod bulk;
mod input;
mod mapping;
mod row;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use freshdex_core::json::{JsonValue, decode_text};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use reqwest::{Method, StatusCode};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{JoinSet, spawn_blocking};

use self::bulk::{BulkOptions, BulkSender, QueuedPart, encode_chunk};
use self::input::{Chunk, InputFile};
use self::mapping::Shape;
use self::row::{choose_id_field, decode_chunk};
use crate::client::{Client, ConnectionArgs};
use crate::progress::{create_progress_bar, format_row_rate};

/// The encoded rows that may be queued or in flight, per connection: one request and the next.
const PENDING_BYTES_PER_CONNECTION: usize = 4 << 20;
const MAX_DECODER_COUNT: usize = 16;
/// The chunks of a Parquet file from which a mapping is proposed. Its schema supplies the rest.
const PARQUET_SAMPLE_CHUNK_COUNT: usize = 8;

/// The arguments of `freshdex import`.
#[derive(clap::Args)]
pub struct ImportArgs {
    #[command(flatten)]
    connection: ConnectionArgs,

    /// Parquet or JSON Lines files, the latter also with gzip. The last row of an id wins
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,

    /// Top-level field that holds each row's id [default: _id, else id, else generated ids]
    #[arg(long, value_name = "FIELD", env = "FRESHDEX_ID_FIELD")]
    id_field: Option<String>,

    /// JSON file with the settings and mappings for an absent index, instead of the proposed ones
    #[arg(long, value_name = "FILE", env = "FRESHDEX_MAPPING")]
    mapping: Option<PathBuf>,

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
}

/// Runs `freshdex import`.
pub async fn run_import(args: ImportArgs) -> Result<()> {
    let open_source = |path: &PathBuf| {
        let file = InputFile::open(path)?;
        Ok(Source {
            id_field: choose_id_field(&file, args.id_field.as_deref())?.map(Arc::from),
            file,
        })
    };
    let sources = args
        .files
        .iter()
        .map(open_source)
        .collect::<Result<Vec<_>>>()?;
    if args.print_mapping {
        println!("{}", choose_index_body(&args, &sources).await?);
        return Ok(());
    }
    let client = Client::new(&args.connection)?;
    let is_created = create_index_if_absent(&client, &args, &sources).await?;
    for source in sources.iter().filter(|source| source.id_field.is_none()) {
        let path = source.file.path.display();
        eprintln!(
            "{path} has no field [_id] or [id], so its rows get generated ids; --id-field names another field"
        );
    }
    // In any other case, a version from the file could conflict with that of an existing row.
    let is_restore = matches!(&sources[..], [source] if source.file.exported_index.is_some());
    let restores_versions = is_created && is_restore && args.id_field.is_none();
    let options = BulkOptions {
        partition_count: args.connections.into(),
        restores_versions,
    };
    let sender = Arc::new(BulkSender {
        client,
        bulk_path: format!("/{}/_bulk", args.connection.index),
        progress_bar: create_progress_bar(
            "importing",
            sources.iter().map(|source| source.file.size_bytes).sum(),
        ),
        max_error_count: args.max_errors,
        error_count: 0.into(),
        imported_row_count: 0.into(),
    });
    let result = send_sources(&sender, sources, options).await;
    sender.progress_bar.finish_and_clear();
    let row_count = sender.imported_row_count.load(Relaxed);
    if result.is_err() && row_count > 0 {
        eprintln!("the import stopped after at least {row_count} rows, which stay in the index");
    }
    result?;
    let skipped = match sender.error_count.load(Relaxed) {
        0 => String::new(),
        error_count => format!("; skipped {error_count}"),
    };
    println!(
        "imported {} into [{}]{skipped}",
        format_row_rate(&sender.progress_bar, row_count),
        args.connection.index
    );
    Ok(())
}

/// Returns whether the index was absent.
async fn create_index_if_absent(
    client: &Client,
    args: &ImportArgs,
    sources: &[Source],
) -> Result<bool> {
    let (name, path) = (
        &args.connection.index,
        format!("/{}", args.connection.index),
    );
    let response = client
        .send_request(Method::GET, &path, Bytes::new())
        .await?;
    if response.status != StatusCode::NOT_FOUND {
        response.check_status()?;
        if args.mapping.is_some() {
            eprintln!("index [{name}] exists, so --mapping is not used");
        }
        return Ok(false);
    }
    let body = choose_index_body(args, sources).await?;
    println!("creating index [{name}] with\n{body}");
    let response = client.send_request(Method::PUT, &path, body.into()).await?;
    response
        .check_status()
        .with_context(|| format!("cannot create index [{name}]"))?;
    Ok(true)
}

/// Returns the body of `PUT /{index}`: from `--mapping`, else from an export, else proposed from the rows.
async fn choose_index_body(args: &ImportArgs, sources: &[Source]) -> Result<String> {
    if let Some(path) = &args.mapping {
        return read_mapping_file(path).with_context(|| format!("--mapping {}", path.display()));
    }
    match sources
        .iter()
        .find_map(|source| source.file.exported_index.clone())
    {
        Some(body) => Ok(body),
        None => propose_index(sources, args.max_errors).await,
    }
}

/// Accepts the body of `PUT /{index}`, or only its `mappings`.
fn read_mapping_file(path: &Path) -> Result<String> {
    let content = std::fs::read(path)?;
    let text = decode_text(&content)?.trim();
    let has_only_mappings = JsonValue::parse_text(text)?
        .find_member("properties")
        .is_some();
    Ok(if has_only_mappings {
        format!(r#"{{"mappings": {text}}}"#)
    } else {
        text.to_owned()
    })
}

async fn propose_index(sources: &[Source], max_error_count: u64) -> Result<String> {
    let mut shape = Shape::default();
    sources
        .iter()
        .filter_map(|source| source.file.get_arrow_schema())
        .for_each(|schema| {
            shape.observe_columns(schema.fields());
        });
    let observe_chunk = |chunk: &Chunk, id_field: Option<&str>| {
        let (mut shape, mut errors) = (Shape::default(), Vec::new());
        decode_chunk(chunk, id_field, |row_number, row| match row {
            Ok(row) => shape.observe_row(&row),
            Err(error) => errors.push(error.context(chunk.file.describe_row(row_number))),
        })?;
        Ok((shape, errors, chunk.input_bytes))
    };
    let progress_bar = create_progress_bar(
        "scanning",
        sources.iter().map(|source| source.file.size_bytes).sum(),
    );
    let mut observations = map_chunks(sources.to_vec(), PARQUET_SAMPLE_CHUNK_COUNT, observe_chunk);
    let mut remaining_error_count = usize::try_from(max_error_count).unwrap_or(usize::MAX);
    while let Some((chunk_shape, errors, input_bytes)) = observations.try_next().await? {
        let error_count = errors.len();
        errors
            .into_iter()
            .nth(remaining_error_count)
            .map_or(Ok(()), Err)?;
        remaining_error_count -= error_count;
        shape.merge_shape(chunk_shape)?;
        progress_bar.inc(input_bytes);
    }
    progress_bar.finish_and_clear();
    ensure!(
        shape.has_fields(),
        "the input has no fields to propose a mapping from; pass --mapping"
    );
    shape
        .list_warnings("")
        .iter()
        .for_each(|warning| eprintln!("warning: {warning}"));
    Ok(shape.propose_index())
}

/// Applies `map_chunk` to the chunks of all files in parallel, and yields the results in input order.
fn map_chunks<T: Send + 'static>(
    sources: Vec<Source>,
    max_parquet_chunk_count: usize,
    map_chunk: impl Fn(&Chunk, Option<&str>) -> Result<T> + Copy + Send + 'static,
) -> impl Stream<Item = Result<T>> + Unpin {
    let decoder_count = std::thread::available_parallelism()
        .map_or(1, usize::from)
        .min(MAX_DECODER_COUNT);
    let (sender, mut receiver) = mpsc::channel(decoder_count);
    spawn_blocking(move || {
        for Source { file, id_field } in sources {
            let chunk_count = if file.get_arrow_schema().is_some() {
                max_parquet_chunk_count
            } else {
                usize::MAX
            };
            for chunk in file.read_chunks().take(chunk_count) {
                let (id_field, is_error) = (id_field.clone(), chunk.is_err());
                let job = spawn_blocking(move || map_chunk(&chunk?, id_field.as_deref()));
                if sender.blocking_send(job).is_err() || is_error {
                    return;
                }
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
    options: BulkOptions,
) -> Result<()> {
    let mut partitions = JoinSet::new();
    let start_partition = |_| {
        let (queue, receiver) = mpsc::unbounded_channel();
        partitions.spawn(sender.clone().send_partition(receiver));
        queue
    };
    let queues = (0..options.partition_count).map(start_partition).collect();
    let join_partitions = async {
        while let Some(result) = partitions.join_next().await {
            result??;
        }
        Ok(())
    };
    tokio::try_join!(
        join_partitions,
        fill_queues(sender, sources, options, queues)
    )
    .map(drop)
}

async fn fill_queues(
    sender: &BulkSender,
    sources: Vec<Source>,
    options: BulkOptions,
    queues: Vec<mpsc::UnboundedSender<QueuedPart>>,
) -> Result<()> {
    let limit_bytes = PENDING_BYTES_PER_CONNECTION * queues.len();
    let pending_bytes = Arc::new(Semaphore::new(limit_bytes));
    let mut chunks = map_chunks(sources, usize::MAX, move |chunk, id_field| {
        encode_chunk(chunk, id_field, options)
    });
    while let Some(chunk) = chunks.try_next().await? {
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
