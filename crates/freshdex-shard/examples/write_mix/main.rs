//! Runs the reference write mix against one shard on memory-mapped files, on one thread and a simulated clock.
//!
//! Reports the CPU time of each phase per write, the bytes written per family and the source counts. Jobs take no
//! simulated time, so the source counts are those of a node whose merges keep up.
//!
//! `cargo run --release -p freshdex-shard --example write_mix -- --rows 2000000 --seconds 300`

mod policy;
mod reads;
mod workload;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use freshdex_core::{IndexDefinition, Result, Timestamp};
use freshdex_runtime::get_thread_cpu_time;
use freshdex_shard::{
    FileStore, Job, MergeGoal, Shard, ShardOpener, ShardOptions, ShardWriter, TableManifest,
};
use itertools::Itertools;
use policy::PolicyArgs;
use workload::{Mix, Workload, create_definition};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH_WRITE_COUNT: u64 = 25;
const FREEZE_INTERVAL: Duration = Duration::from_secs(10);
const SNAPSHOT_RETENTION: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 2_000_000)]
    rows: u64,
    /// Writes per simulated second.
    #[arg(long, default_value_t = 62_500)]
    write_rate: u64,
    /// Simulated seconds of the warm-up, and again of the measurement.
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    #[arg(long, value_enum, default_value_t = Mix::Reference)]
    mix: Mix,
    /// Leaves `change_note` out of the mapping.
    #[arg(long)]
    unmapped_note: bool,
    /// Adds an unmapped member of this length, up to 256 KiB, to each row.
    #[arg(long, default_value_t = 0)]
    padding_bytes: usize,
    /// `index.sort.field`; give the option no value for none.
    #[arg(long, num_args = 0.., value_delimiter = ',', default_value = "category,price")]
    sort_fields: Vec<String>,
    /// Divides the rows, the words, the write rate and all size limits, which keeps the merge schedule and shortens the run.
    #[arg(long, default_value_t = 1)]
    scale_down: u64,
    /// Keeps the untrained quantizer, which shortens the load and removes cell assignment from the apply time.
    #[arg(long)]
    skip_training: bool,
    /// The number of measurements after the warm-up.
    #[arg(long, default_value_t = 1)]
    periods: u64,
    #[arg(long, default_value_t = 64)]
    memtable_mib: u64,
    /// The space for the files, which limits their dead bytes.
    #[arg(long, default_value_t = 1000)]
    disk_gib: u64,
    #[command(flatten)]
    policy: PolicyArgs,
    /// The threads that open a second replica at the end. A node with 8 cores uses 4.
    #[arg(long, default_value_t = 4)]
    open_threads: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    parent_directory: PathBuf,
}

impl Args {
    fn create_options(&self) -> ShardOptions {
        let mut options = self.policy.create_options(self.scale_down);
        if self.skip_training {
            options.min_training_row_count = u64::MAX;
        }
        options
    }
}

struct MappedFileStore {
    directory: tempfile::TempDir,
    capacity_bytes: u64,
    used_bytes: AtomicU64,
}

impl FileStore for MappedFileStore {
    fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes
            .saturating_sub(self.used_bytes.load(Ordering::Relaxed))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn io::Write + Send>> {
        Ok(Box::new(File::create(self.directory.path().join(name))?))
    }

    fn open_file(&self, name: &str) -> io::Result<Bytes> {
        let file = File::open(self.directory.path().join(name))?;
        // SAFETY: nothing modifies a complete file in this private directory.
        Ok(Bytes::from_owner(unsafe {
            memmap2::MmapOptions::new().populate().map(&file)?
        }))
    }
}

fn read_anonymous_bytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status
        .lines()
        .find_map(|line| line.strip_prefix("RssAnon:"))
        .unwrap_or_default();
    line.trim_end_matches("kB")
        .trim()
        .parse::<u64>()
        .unwrap_or(0)
        << 10
}

fn get_family_name(file_name: &str) -> &str {
    file_name
        .split_once('.')
        .map_or(file_name, |(_, family)| family)
}

#[derive(Default)]
struct Totals {
    write_count: u64,
    ingested_bytes: u64,
    /// Per phase: the CPU time of each call.
    phases: BTreeMap<String, Vec<Duration>>,

    /// Per family: the bytes of flushes, of merges among runs, and of merges that write a base file.
    level_bytes: BTreeMap<String, [u64; 3]>,
    /// Per family: the sum of its file count over `samples`.
    file_counts: BTreeMap<String, u64>,
    /// The source count and the bytes of all files, sampled periodically.
    samples: Vec<(u32, u64)>,
    max_lag_seconds: f64,
    /// The most bytes of files at once, with both the inputs and the output of a job.
    max_file_bytes: u64,
    largest_output_bytes: u64,
    /// The bytes that jobs wrote in each interval of 30 simulated seconds.
    interval_bytes: BTreeMap<u64, u64>,
}

impl Totals {
    fn record_phase(&mut self, name: &str, start: Duration) {
        let elapsed = get_thread_cpu_time() - start;
        self.phases
            .entry(name.to_owned())
            .or_default()
            .push(elapsed);
    }

    fn print_report(&self, title: &str, row_count: u64) {
        let get_micros = |time: Duration| time.as_secs_f64() * 1e6 / self.write_count as f64;
        println!(
            "{title}: {} writes of {} encoded bytes",
            self.write_count,
            self.ingested_bytes / self.write_count
        );
        for (name, times) in &self.phases {
            let times = times.iter().copied().sorted().collect_vec();
            let [median, tail, longest] =
                [500, 999, 1000].map(|rank| times[(times.len() - 1) * rank / 1000]);
            let micros = get_micros(times.iter().sum());
            println!(
                "  {name:<32}{micros:>7.3} us/write  per call: p50 {median:.1?}, p99.9 {tail:.1?}, max {longest:.1?}"
            );
        }
        println!(
            "  {:<32}{:>7.3} us/write",
            "total",
            get_micros(self.phases.values().flatten().sum())
        );
        let get_ratio = |bytes: u64| bytes as f64 / self.ingested_bytes as f64;
        println!("  {:<32}  flush   runs   base  mean file count", "B/write");
        for (family, level_bytes) in &self.level_bytes {
            let [flush, runs, base] =
                level_bytes.map(|bytes| bytes as f64 / self.write_count as f64);
            let file_count =
                *self.file_counts.get(family).unwrap_or(&0) as f64 / self.samples.len() as f64;
            println!("  {family:<32}{flush:>7.1}{runs:>7.1}{base:>7.1}{file_count:>7.1}");
        }
        let job_bytes: u64 = self.level_bytes.values().flatten().sum();
        println!(
            "  jobs write {} B/write, in their busiest 30 s {:.1} times the mean; largest output {} B/row",
            job_bytes / self.write_count,
            (self.interval_bytes.values().max().unwrap_or(&0) * self.interval_bytes.len() as u64)
                as f64
                / job_bytes as f64,
            self.largest_output_bytes / row_count,
        );
        let sample_count = self.samples.len() as f64;
        println!(
            "  write amplification {:.2} with the WAL; sources mean {:.1}, max {}; files mean {:.0}, max {} B/row; lag max {:.0} s; heap {} B/row",
            1.0 + get_ratio(self.level_bytes.values().flatten().sum()),
            self.samples
                .iter()
                .map(|sample| f64::from(sample.0))
                .sum::<f64>()
                / sample_count,
            self.samples
                .iter()
                .map(|sample| sample.0)
                .max()
                .unwrap_or(0),
            self.samples
                .iter()
                .map(|sample| sample.1 as f64)
                .sum::<f64>()
                / sample_count
                / row_count as f64,
            self.max_file_bytes / row_count,
            self.max_lag_seconds,
            read_anonymous_bytes() / row_count,
        );
    }
}

struct Driver {
    store: Arc<MappedFileStore>,
    shard: Arc<Shard>,
    writer: ShardWriter,
    manifest: TableManifest,
    freeze_bytes: u64,
    batch_interval_micros: u64,
    batch_count: u64,
    job_count: u64,
    totals: Totals,
}

impl Driver {
    fn get_timestamp(&self) -> Timestamp {
        Timestamp::new(self.batch_count * self.batch_interval_micros, 0)
    }

    fn run_writes(
        &mut self,
        write_count: u64,
        mut encode_write: impl FnMut(&mut Vec<u8>, u64),
    ) -> Result<()> {
        let mut encoded = Vec::new();
        for first_write in (0..write_count).step_by(BATCH_WRITE_COUNT as usize) {
            encoded.clear();
            (first_write..write_count.min(first_write + BATCH_WRITE_COUNT))
                .for_each(|index| encode_write(&mut encoded, index));
            self.batch_count += 1;
            let start = get_thread_cpu_time();
            let results = self.writer.apply_batch(self.get_timestamp(), &encoded)?;
            self.totals.record_phase("apply", start);
            self.totals.write_count += results.len() as u64;
            self.totals.ingested_bytes += encoded.len() as u64;
            if self
                .batch_count
                .is_multiple_of(100_000_u64.div_ceil(self.batch_interval_micros))
            {
                self.run_maintenance()?;
            }
        }
        Ok(())
    }

    fn run_maintenance(&mut self) -> Result<()> {
        let now = self.get_timestamp();
        let start = get_thread_cpu_time();
        self.shard
            .release_snapshots_before(now.saturating_sub(SNAPSHOT_RETENTION));
        self.totals.record_phase("release and unmap", start);
        let statistics = self.shard.get_statistics(now);
        self.totals.samples.push((
            statistics.source_count,
            statistics.tiers.run_bytes + statistics.tiers.base_bytes,
        ));
        for (family, file_count) in self
            .manifest
            .list_files()
            .counts_by(|file| get_family_name(&file.name))
        {
            *self
                .totals
                .file_counts
                .entry(family.to_owned())
                .or_default() += file_count as u64;
        }
        self.totals.max_lag_seconds = self
            .totals
            .max_lag_seconds
            .max(statistics.tiers.merge_lag_seconds);
        let is_old = statistics
            .active_memtable_since
            .is_some_and(|since| now.duration_since(since) >= FREEZE_INTERVAL);
        if is_old || statistics.active_memtable_bytes >= self.freeze_bytes {
            let start = get_thread_cpu_time();
            self.writer.freeze_memtables(now);
            self.totals.record_phase("freeze", start);
        }
        loop {
            self.job_count += 1;
            let prefix = self.job_count.to_string();
            let start = get_thread_cpu_time();
            let flush = self.shard.plan_flush(&prefix).map(|job| (job, true));
            let job = flush.or_else(|| {
                Some((
                    self.shard
                        .plan_merge(&prefix, MergeGoal::Background { now })?,
                    false,
                ))
            });
            self.totals.record_phase("plan", start);
            let Some((job, is_flush)) = job else {
                return Ok(());
            };
            self.run_job(job, is_flush)?;
        }
    }

    fn print_file_sizes(&self, row_count: u64) {
        let files = self
            .manifest
            .list_files()
            .map(|file| (get_family_name(&file.name), file.size_bytes));
        let sizes = files
            .into_grouping_map()
            .sum()
            .into_iter()
            .sorted()
            .collect_vec();
        let families = sizes
            .iter()
            .map(|(family, bytes)| format!("{family} {}", bytes / row_count))
            .join(", ");
        println!(
            "  files, B/row: {} ({families})",
            sizes.iter().map(|size| size.1).sum::<u64>() / row_count
        );
    }

    /// Flushes all writes and moves them into the base, as `_forcemerge` does.
    fn force_merge(&mut self) -> Result<()> {
        self.batch_count += 1;
        self.writer.freeze_memtables(self.get_timestamp());
        let goal = MergeGoal::Base {
            through: Timestamp::MAX,
        };
        self.shard
            .plan_flush("forced")
            .map_or(Ok(()), |job| self.run_job(job, true))?;
        while let Some(job) = self.shard.plan_merge(&self.job_count.to_string(), goal) {
            self.job_count += 1;
            self.run_job(job, false)?;
        }
        Ok(())
    }

    fn run_job(&mut self, job: Job, is_flush: bool) -> Result<()> {
        let start = get_thread_cpu_time();
        let edit = job.run()?;
        let family = edit
            .list_new_files()
            .first()
            .map_or("", |file| get_family_name(&file.name));
        self.totals.record_phase(
            &if is_flush {
                "flush".to_owned()
            } else {
                format!("merge {family}")
            },
            start,
        );
        for file in edit.list_new_files() {
            let level = if is_flush {
                0
            } else {
                1 + usize::from(edit.is_base_merge())
            };
            let family = get_family_name(&file.name).to_owned();
            self.totals.level_bytes.entry(family).or_default()[level] += file.size_bytes;
            let interval = self.batch_count * self.batch_interval_micros / 30_000_000;
            *self.totals.interval_bytes.entry(interval).or_default() += file.size_bytes;
            self.totals.largest_output_bytes =
                self.totals.largest_output_bytes.max(file.size_bytes);
        }
        let file_bytes = self
            .manifest
            .list_files()
            .chain(edit.list_new_files())
            .map(|file| file.size_bytes)
            .sum();
        self.totals.max_file_bytes = self.totals.max_file_bytes.max(file_bytes);
        let start = get_thread_cpu_time();
        let manifest = self.manifest.apply_edit(&edit)?;
        self.shard.install_manifest(&manifest)?;
        let kept_names: Vec<_> = manifest.list_files().map(|file| &file.name).collect();
        for file in self
            .manifest
            .list_files()
            .filter(|file| !kept_names.contains(&&file.name))
        {
            fs::remove_file(self.store.directory.path().join(&file.name)).expect("the file exists");
        }
        let used_bytes = manifest.list_files().map(|file| file.size_bytes).sum();
        self.store.used_bytes.store(used_bytes, Ordering::Relaxed);
        self.manifest = manifest;
        self.totals.record_phase("install and map", start);
        Ok(())
    }
}

fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let args = Args::parse();
    let row_count = args.rows / args.scale_down;
    let write_rate = args.write_rate / args.scale_down;
    let definition = create_definition(&args.sort_fields, !args.unmapped_note);
    let mut workload = Workload::new(definition.clone(), row_count, args.scale_down, args.seed);
    workload.padding_bytes = args.padding_bytes;
    let definition = Arc::new(definition);
    let manifest = TableManifest::default();
    let store = Arc::new(MappedFileStore {
        directory: tempfile::tempdir_in(&args.parent_directory)?,
        capacity_bytes: (args.disk_gib << 30) / args.scale_down,
        used_bytes: AtomicU64::new(0),
    });
    let (shard, writer) = Shard::open(
        definition.clone(),
        args.create_options(),
        store.clone(),
        &manifest,
    )?;
    let mut driver = Driver {
        store,
        shard,
        writer,
        manifest,
        freeze_bytes: (args.memtable_mib << 20) / args.scale_down,
        batch_interval_micros: 1_000_000 * BATCH_WRITE_COUNT / write_rate,
        batch_count: 0,
        job_count: 0,
        totals: Totals::default(),
    };
    driver.run_writes(row_count, |output, key| {
        workload.encode_full_row(output, key)
    })?;
    driver.force_merge()?;
    std::mem::take(&mut driver.totals).print_report("load", row_count);
    driver.print_file_sizes(row_count);
    let mut encode_write = |output: &mut Vec<u8>, _| workload.encode_next_write(output, args.mix);
    driver.run_writes(args.seconds * write_rate, &mut encode_write)?;
    for period in 1..=args.periods {
        driver.totals = Totals {
            max_file_bytes: driver.totals.max_file_bytes,
            ..Totals::default()
        };
        driver.run_writes(args.seconds * write_rate, &mut encode_write)?;
        driver
            .totals
            .print_report(&format!("from {} s on", period * args.seconds), row_count);
        driver.print_file_sizes(row_count);
    }

    println!("reads, 50 ms behind the writer:");
    let read_timestamp = driver
        .get_timestamp()
        .saturating_sub(Duration::from_millis(50));
    reads::measure_read("get_snapshot", &[read_timestamp; 10_000], |&timestamp| {
        usize::from(driver.shard.get_snapshot(timestamp).is_ok())
    });
    reads::measure_reads(&driver.shard.get_snapshot(read_timestamp)?, &mut workload);
    measure_open(&args, definition, driver.store.clone(), &driver.manifest)?;
    Ok(())
}

fn measure_open(
    args: &Args,
    definition: Arc<IndexDefinition>,
    store: Arc<MappedFileStore>,
    manifest: &TableManifest,
) -> Result<()> {
    let start = Instant::now();
    let opener = ShardOpener::new(definition, args.create_options(), store, manifest)?;
    let serial_time = start.elapsed();
    std::thread::scope(|scope| {
        (0..args.open_threads).for_each(|_| drop(scope.spawn(|| opener.load_rows())))
    });
    let _replica = opener.finish_open()?;
    let file_count = manifest.list_files().count();
    let elapsed = start.elapsed();
    println!(
        "open: {elapsed:.2?} for {file_count} files, of which {serial_time:.2?} to map them and locate the records"
    );
    Ok(())
}
