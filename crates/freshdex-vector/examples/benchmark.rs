//! Measures training, appends, merges and searches on one thread, with the source list of a shard under load.
//!
//! ```text
//! cargo run --release -p freshdex-vector --example benchmark -- --rows 2000000 --shards 4
//! ```

#[path = "../tests/index/dataset.rs"]
mod dataset;

use std::cell::Cell;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use clap::Parser;
use freshdex_core::EntryId;
use freshdex_core::schema::VectorSpace;
use freshdex_runtime::get_thread_cpu_time;
use freshdex_vector::{
    EntryFilter, Neighbor, Quantizer, VectorQuery, VectorSource, VectorStore,
    estimate_search_cost_ns, prefetch_bytes, search,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::dataset::{Dataset, Distribution, compute_recall, open_segment};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The share of a shard's entries in each base file and run. The rest is in the memtable.
const SEGMENT_SHARES: [f64; 5] = [0.7, 0.22, 0.04, 0.02, 0.012];
const DEAD_SHARE: f64 = 0.1;
const GROUND_TRUTH_THREAD_COUNT: usize = 6;
const EVICTION_BUFFER_BYTES: usize = 64 << 20;

#[derive(Parser)]
struct Arguments {
    /// Entries in all shards, including the dead ones.
    #[arg(long, default_value_t = 500_000)]
    rows: usize,
    #[arg(long, default_value_t = 1)]
    shards: usize,
    #[arg(long, default_value_t = 128)]
    dimension: usize,
    #[arg(long, default_value = "l2", value_parser = ["l2", "cosinesimil", "innerproduct"])]
    space: String,
    /// A file of little-endian f32 vectors to use instead of generated ones.
    #[arg(long)]
    file: Option<PathBuf>,
    #[arg(long, default_value_t = Distribution::REFERENCE.latent_dimension)]
    latent_dimension: usize,
    #[arg(long, default_value_t = Distribution::REFERENCE.cluster_deviation)]
    cluster_deviation: f32,
    #[arg(long, default_value_t = 0.0)]
    noise_norm: f32,
    #[arg(long, default_value_t = 0.0)]
    log_norm_deviation: f32,
    /// The share of each shard that existed when its quantizer was trained. Zero leaves it untrained.
    #[arg(long, default_value_t = 1.0)]
    trained_share: f64,
    /// The share of the rows, at the end, that come from another subspace. All queries do then, too.
    #[arg(long, default_value_t = 0.0)]
    drifted_share: f64,
    /// The shares of live rows that the filter accepts, one measurement each.
    #[arg(long, default_value = "0.9", value_delimiter = ',')]
    selectivities: Vec<f32>,
    #[arg(long, default_value_t = 10)]
    neighbors: usize,
    #[arg(long, default_value_t = 500)]
    queries: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// Returns the result of `run` and its CPU time in microseconds.
fn measure_cpu_time<T>(run: impl FnOnce() -> T) -> (T, f64) {
    let start = get_thread_cpu_time();
    (run(), (get_thread_cpu_time() - start).as_secs_f64() * 1e6)
}

/// Returns the rows followed by the queries.
fn load_dataset(arguments: &Arguments) -> Dataset {
    let dimension = arguments.dimension;
    let count = arguments.rows + arguments.queries;
    let vectors = match &arguments.file {
        Some(path) => {
            let components: Vec<f32> =
                bytemuck::pod_collect_to_vec(&std::fs::read(path).expect("--file is readable"));
            let mut rows: Vec<&[f32]> = components.chunks_exact(dimension).collect();
            assert!(
                count <= rows.len(),
                "--rows plus --queries exceeds the {} vectors of --file",
                rows.len()
            );
            rand::seq::SliceRandom::shuffle(
                &mut rows[..],
                &mut SmallRng::seed_from_u64(arguments.seed),
            );
            rows[..count].concat()
        }
        None => {
            let &Arguments {
                latent_dimension,
                cluster_deviation,
                noise_norm,
                log_norm_deviation,
                ..
            } = arguments;
            let distribution = Distribution {
                dimension,
                latent_dimension,
                cluster_deviation,
                noise_norm,
                log_norm_deviation,
                ..Distribution::REFERENCE
            };
            let drifted_count = (arguments.rows as f64 * arguments.drifted_share) as usize;
            let drifted_count = if drifted_count > 0 {
                drifted_count + arguments.queries
            } else {
                0
            };
            let mut vectors = distribution.generate_vectors(count - drifted_count, arguments.seed);
            vectors.extend(distribution.generate_vectors(drifted_count, arguments.seed + 2));
            vectors
        }
    };
    let space = match arguments.space.as_str() {
        "l2" => VectorSpace::L2,
        "cosinesimil" => VectorSpace::Cosine,
        _ => VectorSpace::InnerProduct,
    };
    Dataset {
        space,
        dimension,
        vectors,
    }
}

/// Copies `bytes` to page-aligned memory without huge pages, like a mapped file.
fn map_bytes(bytes: &[u8]) -> Bytes {
    let mut mapping = memmap2::MmapMut::map_anon(bytes.len()).expect("memory is available");
    mapping.copy_from_slice(bytes);
    Bytes::from_owner(mapping)
}

fn build_shard(
    dataset: &Dataset,
    rows: Range<usize>,
    trained_share: f64,
    is_reported: bool,
) -> Vec<VectorSource> {
    let row_count = rows.len() as f64;
    let trained_rows = rows.start..rows.start + (row_count * trained_share) as usize;
    let (quantizer, training_us) = measure_cpu_time(|| {
        if trained_rows.is_empty() {
            Arc::new(Quantizer::new_untrained(
                dataset.space,
                dataset.dimension as u32,
            ))
        } else {
            dataset.train_quantizer(trained_rows)
        }
    });
    let mut sources = Vec::new();
    let mut start = rows.start;
    let mut append_us = 0.0;
    for share in SEGMENT_SHARES {
        let end = start + (row_count * share) as usize;
        let (memtable, elapsed_us) =
            measure_cpu_time(|| dataset.build_memtable(&quantizer, start..end));
        sources.push(open_segment(
            map_bytes(&dataset.encode_segment(&quantizer, &[memtable])),
            &quantizer,
        ));
        start = end;
        append_us += elapsed_us;
    }
    sources.push(dataset.build_memtable(&quantizer, start..rows.end));
    if is_reported {
        let (merged, merge_us) = measure_cpu_time(|| dataset.encode_segment(&quantizer, &sources));
        println!("{quantizer:?}");
        println!(
            "training {:.2} s, append {:.2} us, merge {:.0} ns and {:.1} bytes per entry",
            training_us / 1e6,
            append_us / (start - rows.start) as f64,
            merge_us * 1e3 / row_count,
            merged.len() as f64 / row_count
        );
    }
    sources
}

/// A row directory with two columns, and full vectors that are found through a third. Each read misses the cache.
struct Table {
    versions: Vec<u64>,
    attributes: Vec<f32>,
    vector_offsets: Vec<usize>,
    vector_bytes: usize,
    vectors: Bytes,
    reranked_count: Cell<usize>,
}

impl Table {
    fn new(dataset: &Dataset, row_count: usize, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let vector_bytes = 4 * dataset.dimension;
        Self {
            versions: (1..=row_count as u64)
                .map(|version| {
                    if random.random_bool(DEAD_SHARE) {
                        0
                    } else {
                        version
                    }
                })
                .collect(),
            attributes: (0..row_count).map(|_| random.random()).collect(),
            vector_offsets: (0..row_count).map(|row| row * vector_bytes).collect(),
            vector_bytes,
            vectors: map_bytes(bytemuck::cast_slice(&dataset.vectors)),
            reranked_count: Cell::new(0),
        }
    }
}

impl VectorStore for Table {
    fn get_vectors<'a>(&'a self, entries: &[EntryId], vectors: &mut Vec<Option<&'a [u8]>>) {
        self.reranked_count.update(|count| count + entries.len());
        let locate = |entry: &EntryId| {
            &self.vectors[self.vector_offsets[entry.row_id as usize]..][..self.vector_bytes]
        };
        vectors.extend(entries.iter().map(locate).map(Some));
    }
}

#[derive(Clone, Copy)]
struct RowFilter<'a> {
    versions: &'a [u64],
    attributes: &'a [f32],
    selectivity: f32,
}

impl EntryFilter for RowFilter<'_> {
    fn accept_candidate(&mut self, entry: EntryId) -> bool {
        self.versions[entry.row_id as usize] == entry.version
            && self.attributes[entry.row_id as usize] < self.selectivity
    }

    fn prefetch_candidate(&self, entry: EntryId) {
        prefetch_bytes(bytemuck::bytes_of(&self.versions[entry.row_id as usize]));
        prefetch_bytes(bytemuck::bytes_of(&self.attributes[entry.row_id as usize]));
    }
}

/// Returns the exact neighbors of each query. Reads the rows in chunks that stay in the cache for all queries.
fn compute_ground_truth(
    dataset: &Dataset,
    arguments: &Arguments,
    mut filter: RowFilter,
) -> Vec<Vec<Neighbor>> {
    let rows: Vec<usize> = (0..arguments.rows)
        .filter(|row| filter.accept_candidate(dataset::create_entry(*row)))
        .collect();
    let mut results = vec![Vec::new(); arguments.queries];
    let mut tasks: Vec<_> = (arguments.rows..).zip(&mut results).collect();
    std::thread::scope(|scope| {
        for tasks in tasks.chunks_mut(arguments.queries.div_ceil(GROUND_TRUTH_THREAD_COUNT)) {
            scope.spawn(|| {
                for chunk in rows.chunks((1 << 17) / dataset.dimension) {
                    for (query_row, neighbors) in tasks.iter_mut() {
                        let rows = neighbors
                            .iter()
                            .map(|neighbor: &Neighbor| neighbor.entry.row_id as usize);
                        let rows = rows.chain(chunk.iter().copied());
                        **neighbors = dataset.search_exactly(
                            dataset.get_vector(*query_row),
                            arguments.neighbors,
                            rows,
                        );
                    }
                }
            });
        }
    });
    results
}

fn main() {
    let arguments = Arguments::parse();
    let dataset = load_dataset(&arguments);
    let table = Table::new(&dataset, arguments.rows, arguments.seed + 1);
    let get_shard_start = |index: usize| index * arguments.rows / arguments.shards;
    let eviction_buffer = vec![1u8; EVICTION_BUFFER_BYTES];
    let shards: Vec<Vec<VectorSource>> = (0..arguments.shards)
        .map(|index| {
            build_shard(
                &dataset,
                get_shard_start(index)..get_shard_start(index + 1),
                arguments.trained_share,
                index == 0,
            )
        })
        .collect();

    for &selectivity in &arguments.selectivities {
        let filter = RowFilter {
            versions: &table.versions,
            attributes: &table.attributes,
            selectivity,
        };
        let ground_truth = compute_ground_truth(&dataset, &arguments, filter);
        let search_shards = |query_index: usize| {
            let query = VectorQuery {
                selectivity: filter.selectivity,
                vector: dataset.get_vector(arguments.rows + query_index),
                neighbor_count: arguments.neighbors,
                row_share: 1.0 / arguments.shards as f32,
                max_version: u64::MAX,
            };
            let search_shard = |sources: &Vec<_>| {
                search(sources, &query, filter, &table, &|| Ok(())).expect("the query is valid")
            };
            let mut neighbors: Vec<Neighbor> = shards.iter().flat_map(search_shard).collect();
            neighbors.sort_by(|left, right| right.score.total_cmp(&left.score));
            neighbors
        };
        table.reranked_count.set(0);
        let (results, mut times_us): (Vec<_>, Vec<_>) = (0..arguments.queries)
            .map(|index| measure_cpu_time(|| search_shards(index)))
            .unzip();
        let reranked_count = table.reranked_count.get();
        let measure_cold_query = |index| {
            std::hint::black_box(
                eviction_buffer
                    .iter()
                    .step_by(64)
                    .map(|byte| u64::from(*byte))
                    .sum::<u64>(),
            );
            measure_cpu_time(|| search_shards(index)).1
        };
        let cold_query_count = arguments.queries.min(100);
        let cold_us =
            (0..cold_query_count).map(measure_cold_query).sum::<f64>() / cold_query_count as f64;
        let recall_sum: f64 = results
            .iter()
            .zip(&ground_truth)
            .map(|(actual, expected)| compute_recall(actual, expected))
            .sum();
        let estimate_ns = |sources: &Vec<_>| {
            estimate_search_cost_ns(sources, arguments.neighbors, f64::from(selectivity))
        };
        times_us.sort_by(f64::total_cmp);
        println!(
            "selectivity {selectivity}: recall {:.3}, mean {:.0} us, p99 {:.0} us, cold cache {cold_us:.0} us, \
             estimate {:.0} us, {} reranked",
            recall_sum / arguments.queries as f64,
            times_us.iter().sum::<f64>() / arguments.queries as f64,
            times_us[arguments.queries * 99 / 100],
            shards.iter().map(estimate_ns).sum::<f64>() / 1e3,
            reranked_count / arguments.queries,
        );
    }
}
