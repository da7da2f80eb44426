//! `freshdex inspect`: prints what a cluster's store holds and lacks. It only reads.

use std::collections::VecDeque;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use clap::Args;
use freshdex_cluster::{ShardInspection, inspect_catalog};
use freshdex_runtime::{Executor, Runtime, Threads};
use freshdex_wal::Store;
use futures::{StreamExt, stream};

use crate::store_client::{ClientFactory, StoreOptions};

const CONCURRENT_SHARDS: usize = 8;

/// Store requests are retried without a limit, so the command ends when none has been answered for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Args)]
pub struct InspectArgs {
    #[command(flatten)]
    store: StoreOptions,

    /// The index to inspect [default: all]
    #[arg(long, env = "FRESHDEX_INSPECT_INDEX", value_name = "NAME")]
    index: Option<String>,

    /// Check only that the table files exist, instead of downloading them to verify their checksums
    #[arg(long, env = "FRESHDEX_SKIP_FILE_CHECKSUMS")]
    skip_file_checksums: bool,
}

pub fn run(args: InspectArgs) -> anyhow::Result<()> {
    let threads = Threads::start(1)?;
    let runtime = threads.get_runtime();
    threads.get_handle(Executor::Transfer).block_on(async {
        let store =
            ClientFactory::new(&args.store)?.create_store(runtime.clone(), Arc::default())?;
        tokio::select! {
            result = print_store(&args, &store) => result,
            () = wait_for_silence(&store, &runtime) => {
                bail!("the object store has answered no request for {SILENCE_TIMEOUT:?}")
            }
        }
    })
}

async fn wait_for_silence(store: &Store, runtime: &Runtime) {
    loop {
        let last_answer_time = store.get_last_answer_time();
        runtime.sleep(SILENCE_TIMEOUT).await;
        if store.get_last_answer_time() == last_answer_time {
            return;
        }
    }
}

fn print_shard(
    output: &mut impl Write,
    shard_id: usize,
    inspection: &ShardInspection,
) -> std::io::Result<()> {
    writeln!(output, "  shard {shard_id}")?;
    (inspection.to_string().lines()).try_for_each(|line| writeln!(output, "    {line}"))
}

async fn print_store(args: &InspectArgs, store: &Store) -> anyhow::Result<()> {
    let mut output = std::io::stdout();
    let mut catalog = inspect_catalog(store).await?;
    let node_names = catalog.node_names.join(", ");
    writeln!(
        output,
        "cluster: revision {}, term {}, nodes {node_names}",
        catalog.revision, catalog.term
    )?;
    if let Some(name) = &args.index {
        catalog
            .indexes
            .retain(|inspector| inspector.get_index().definition.name == *name);
        (catalog.retired_indexes).retain(|inspector| inspector.name == *name);
        ensure!(
            !catalog.indexes.is_empty() || !catalog.retired_indexes.is_empty(),
            "no such index [{name}]"
        );
    }
    let mut problem_count = 0;
    let mut inspectors = VecDeque::from(catalog.indexes);
    while let Some(inspector) = inspectors.pop_front() {
        let index = inspector.get_index();
        let shard_count = index.definition.get_shard_count();
        writeln!(
            output,
            "index {}: id {}, {shard_count} shards",
            index.definition.name, index.id
        )?;
        let mut inspections = stream::iter(0..shard_count)
            .map(|shard_id| inspector.inspect_shard(shard_id, !args.skip_file_checksums))
            .buffered(CONCURRENT_SHARDS)
            .enumerate();
        while let Some((shard_id, inspection)) = inspections.next().await {
            print_shard(&mut output, shard_id, &inspection)?;
            problem_count += inspection.problems.len();
            if inspection.is_index_removed {
                let current = inspect_catalog(store).await?;
                let retired_indexes = current.retired_indexes.into_iter();
                (catalog.retired_indexes)
                    .extend(retired_indexes.filter(|other| other.id == index.id));
                inspectors.extend(current.indexes.into_iter().filter(|successor| {
                    successor.get_index().definition.name == index.definition.name
                }));
                break;
            }
        }
    }
    for inspector in catalog.retired_indexes {
        writeln!(
            output,
            "deleted or split index {}: id {}, {} shards",
            inspector.name, inspector.id, inspector.shard_count
        )?;
        let mut inspections = stream::iter(0..inspector.shard_count)
            .map(|shard_id| inspector.inspect_shard(shard_id, !args.skip_file_checksums))
            .buffered(CONCURRENT_SHARDS)
            .enumerate();
        while let Some((shard_id, inspection)) = inspections.next().await {
            print_shard(&mut output, shard_id, &inspection)?;
            problem_count += inspection.problems.len();
        }
    }
    ensure!(problem_count == 0, "problems found: {problem_count}");
    Ok(writeln!(output, "no problem found")?)
}
