//! Random histories of writes, freezes, overlapping jobs, handovers and replicas that open from a manifest.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::Timestamp;
use freshdex_core::operation::{
    Condition, OperationKind, OperationResult, OperationStatus, ResultDetail, SemanticsVersion,
};
use freshdex_shard::{Job, MaintenanceStep, MergeGoal, Shard, ShardWriter, TableEdit};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{
    DELETE_RETENTION_MILLIS, Row, TestShard, Write, create_padded_definition, encode_writes,
    read_rows,
};
use crate::indexes::verify_indexes;

const REPLACING_SCRIPT: &str = "ctx._source.putAll(params)";
const MOVING_SCRIPT: &str =
    "ctx._source.other_extra = ctx._source.remove('extra'); ctx._source.putAll(params)";

fn generate_document(random: &mut StdRng, member_probability: f64) -> Value {
    let mut generate_number = || random.random_range(0..8);
    let [first, second, third] = [(); 3].map(|()| generate_number());
    let keyword = format!("k{first}");
    let text = format!("word{second} word{third}");
    let keywords = json!([
        keyword,
        keyword,
        [keyword, format!("k{second}"), keyword],
        [],
        5
    ]);
    // These make a row large, so that later patches go through its delta.
    let is_long = random.random_bool(0.1);
    let long_text = format!("{text}{}", " ".repeat(usize::from(is_long) * 3000));
    let long_keyword = format!("{keyword}{}", "-".repeat(usize::from(is_long) * 600));
    let choices = [
        ("category", keywords.clone()),
        (
            "brand",
            if is_long {
                json!([long_keyword, vec![&keyword; 500]])
            } else {
                keywords.clone()
            },
        ),
        ("tags", keywords),
        (
            "price",
            json!([
                first,
                second,
                third.to_string(),
                [third, first, third],
                i32::MAX,
                i32::MIN,
                ""
            ]),
        ),
        ("views", json!([first, i64::MIN, i64::MAX])),
        ("rating", json!([-1.5, second])),
        ("is_active", json!([true, false, "true"])),
        ("updated_at", json!([third, "2026-01-02"])),
        ("title", json!([text, [text, "word0"]])),
        (
            "description",
            json!([format!("word{first}"), "", long_text]),
        ),
        (
            "details",
            json!([{"color": keyword}, {"weight": second}, {"other": {keyword.clone(): long_text}}, {"other": null}, {}]),
        ),
        ("note", json!([text])),
        (
            "embedding",
            json!([[
                f64::from(first) + 0.5,
                f64::from(second) + 0.5,
                f64::from(third) + 0.5,
                0.5
            ]]),
        ),
        (
            "extra",
            json!([{keyword.clone(): first}, {"k0": {keyword.clone(): [second]}}, {"long": long_text}, second]),
        ),
        ("other_extra", json!([long_text])),
    ];
    let members = choices.into_iter().filter_map(|(name, values)| {
        let value = values.as_array().unwrap().choose(random).unwrap().clone();
        let value = if random.random_bool(0.1) {
            Value::Null
        } else {
            value
        };
        random
            .random_bool(member_probability)
            .then(|| (name.to_owned(), value))
    });
    Value::Object(members.collect())
}

pub fn generate_write(random: &mut StdRng, key: &str) -> Write {
    use OperationKind::{Create, Delete, Index, Update, Upsert};
    let kind = *[
        Index, Index, Create, Update, Update, Update, Upsert, Delete, Delete,
    ]
    .choose(random)
    .unwrap();
    let member_probability = match kind {
        Index | Create => 0.8,
        Update | Upsert => 0.2,
        Delete => 0.0,
    };
    let is_external = random.random_bool(0.25);
    let condition = if is_external {
        Condition::External(random.random_range(0..20))
    } else {
        Condition::None
    };
    let semantics = if random.random_bool(0.1) {
        SemanticsVersion::V1
    } else {
        SemanticsVersion::CURRENT
    };
    Write {
        condition,
        semantics,
        is_forced: random.random_bool(0.1),
        ..Write::new(kind, key, generate_document(random, member_probability))
    }
}

pub fn merge_json(target: &mut Value, patch: &Value) {
    match (target, patch) {
        (Value::Object(target), Value::Object(patch)) => {
            patch.iter().for_each(|(name, value)| {
                merge_json(target.entry(name).or_insert(Value::Null), value)
            });
        }
        (target, patch) => *target = patch.clone(),
    }
}

/// Applies a write to the expected sources, given that it had `result`.
pub fn update_sources(
    sources: &mut BTreeMap<String, Value>,
    write: &Write,
    result: &OperationResult,
) {
    match (result.status, write.kind) {
        (OperationStatus::Created, _) => assert!(
            sources
                .insert(write.key.clone(), write.document.clone())
                .is_none()
        ),
        (OperationStatus::Updated, OperationKind::Index) => {
            *sources.get_mut(&write.key).unwrap() = write.document.clone()
        }
        (OperationStatus::Updated, _) if write.script.is_some() => {
            let source = sources
                .get_mut(&write.key)
                .unwrap()
                .as_object_mut()
                .unwrap();
            if write.script == Some(MOVING_SCRIPT) {
                let moved = source.remove("extra").unwrap_or_default();
                source.insert("other_extra".to_owned(), moved);
            }
            source.extend(write.document.as_object().unwrap().clone());
        }
        (OperationStatus::Updated | OperationStatus::Noop, _) => {
            let source = sources.get_mut(&write.key).unwrap();
            let old_source = source.clone();
            merge_json(source, &write.document);
            let detects_noop = write.semantics > SemanticsVersion::V1
                && !write.is_forced
                && write.condition == Condition::None;
            assert_eq!(
                result.status == OperationStatus::Noop,
                detects_noop && *source == old_source,
                "{}",
                write.document
            );
        }
        (OperationStatus::Deleted, _) => assert!(sources.remove(&write.key).is_some()),
        (OperationStatus::NotFound | OperationStatus::DocumentMissing, _) => {
            assert!(!sources.contains_key(&write.key))
        }
        (OperationStatus::VersionConflict, _) => {}
        (
            OperationStatus::RowTooLarge | OperationStatus::Overloaded | OperationStatus::Failed,
            _,
        ) => {
            panic!("unexpected {result:?}")
        }
    }
    if write.returns_source && !result.status.is_error() {
        let Some(ResultDetail::Source(json)) = result.detail.as_deref() else {
            panic!("{result:?} has no source")
        };
        assert_eq!(
            serde_json::from_str::<Value>(json).unwrap(),
            sources[&write.key]
        );
    }
}

enum LogRecord {
    Batch(Vec<u8>, Vec<OperationResult>),
    Freeze,
    Maintenance(MaintenanceStep),
}

struct History {
    random: StdRng,
    key_count: u32,
    has_extensions: bool,
    owner: TestShard,
    standby: (Arc<Shard>, ShardWriter),
    log: Vec<(Timestamp, LogRecord)>,
    sources: BTreeMap<String, Value>,
    /// The owner's rows after each batch that is not released.
    states: Vec<(Timestamp, BTreeMap<String, Row>)>,
    jobs: Vec<Job>,
    edits: Vec<TableEdit>,
}

fn replay_record(writer: &mut ShardWriter, (timestamp, record): &(Timestamp, LogRecord)) {
    match record {
        LogRecord::Batch(encoded, results) => {
            assert_eq!(&writer.apply_batch(*timestamp, encoded).unwrap(), results)
        }
        LogRecord::Maintenance(step) => writer.apply_maintenance(*timestamp, *step).unwrap(),
        LogRecord::Freeze => writer.freeze_memtables(*timestamp),
    }
}

fn take_random_element<T>(random: &mut StdRng, elements: &mut Vec<T>) -> Option<T> {
    (!elements.is_empty()).then(|| elements.swap_remove(random.random_range(0..elements.len())))
}

impl History {
    fn append_record(&mut self, record: LogRecord) {
        let record = (self.owner.get_timestamp(), record);
        replay_record(&mut self.standby.1, &record);
        self.log.push(record);
    }

    fn apply_batch(&mut self) {
        let writes: Vec<_> = (0..self.random.random_range(0..16))
            .map(|_| {
                let key_bound = self.random.random_range(1..=self.key_count);
                let key = format!("key-{}", self.random.random_range(0..key_bound));
                let mut write = generate_write(&mut self.random, &key);
                if self.has_extensions
                    && matches!(write.kind, OperationKind::Update | OperationKind::Upsert)
                {
                    let scripts = [None, None, Some(REPLACING_SCRIPT), Some(MOVING_SCRIPT)];
                    write.script = *scripts.choose(&mut self.random).unwrap();
                    write.returns_source = self.random.random_bool(0.3);
                }
                write
            })
            .collect();
        self.apply_writes(writes);
    }

    fn apply_writes(&mut self, writes: Vec<Write>) {
        self.owner.clock_millis += self.random.random_range(0..100);
        let results = self.owner.apply_writes(&writes);
        writes
            .iter()
            .zip(&results)
            .for_each(|(write, result)| update_sources(&mut self.sources, write, result));
        self.append_record(LogRecord::Batch(
            encode_writes(&self.owner.definition, &writes),
            results,
        ));
        let rows = read_rows(&self.owner.get_snapshot());
        assert_eq!(
            rows.iter()
                .map(|(key, row)| (key, &row.source))
                .collect::<BTreeMap<_, _>>(),
            self.sources.iter().collect()
        );
        self.states.push((self.owner.get_timestamp(), rows));
    }

    /// Deletes most rows, and lets those deletes expire.
    fn shrink_table(&mut self) {
        let keys = self.sources.keys().filter(|_| self.random.random_bool(0.6));
        let writes = keys
            .map(|key| Write::new(OperationKind::Delete, key, json!({})))
            .collect();
        self.apply_writes(writes);
        self.owner.clock_millis += DELETE_RETENTION_MILLIS;
    }

    fn apply_maintenance(&mut self) {
        let max_bytes = self.random.random_range(1..10_000);
        let max_count = self.random.random_range(1..100);
        let steps = [
            MaintenanceStep::ExpireDeletes { max_count },
            MaintenanceStep::MoveRows { max_bytes },
            MaintenanceStep::FoldDeltas {
                max_bytes,
                max_row_count: max_count,
            },
        ];
        let step = *steps.choose(&mut self.random).unwrap();
        let mut expected_rows = read_rows(&self.owner.get_snapshot());
        let timestamp = self.owner.advance_clock();
        self.owner
            .writer
            .apply_maintenance(timestamp, step)
            .unwrap();
        self.append_record(LogRecord::Maintenance(step));
        let rows = read_rows(&self.owner.get_snapshot());
        for (key, row) in &mut expected_rows {
            row.row_id = rows[key].row_id;
        }
        assert_eq!(rows, expected_rows);
        self.states.push((timestamp, rows));
    }

    fn run_cleanup(&mut self) {
        let writer = match self.random.random() {
            true => &mut self.owner.writer,
            false => &mut self.standby.1,
        };
        writer.run_cleanup().unwrap();
        if let Some(rebuild) = writer.plan_rebuild() {
            rebuild.run();
        }
    }

    fn reopen_standby(&mut self) {
        self.standby = self.owner.open_replica();
        let flushed_timestamp = self.owner.manifest.get_flushed_timestamp();
        self.log
            .retain(|(timestamp, _)| *timestamp > flushed_timestamp);
        self.log
            .iter()
            .for_each(|record| replay_record(&mut self.standby.1, record));
    }

    fn verify_random_state(&mut self) {
        let Some((timestamp, rows)) = self.states.choose(&mut self.random) else {
            return;
        };
        let owner_snapshot = self.owner.shard.get_snapshot(*timestamp).unwrap();
        // A standby has no state before the manifest that it opened.
        let standby_snapshot = self.standby.0.get_snapshot(*timestamp);
        assert!(
            standby_snapshot.is_ok() || *timestamp < self.owner.manifest.get_flushed_timestamp()
        );
        let detached_snapshot = owner_snapshot.detach_from_shard().unwrap();
        for snapshot in standby_snapshot
            .iter()
            .chain([&owner_snapshot, &detached_snapshot])
        {
            assert_eq!(&read_rows(snapshot), rows);
            verify_indexes(snapshot, rows);
        }
    }

    fn run_step(&mut self) {
        let now = self.owner.get_timestamp();
        match self.random.random_range(0..50) {
            0..8 => self.apply_batch(),
            8..11 => {
                self.owner.freeze_memtables();
                self.append_record(LogRecord::Freeze);
            }
            11..14 => self.jobs.extend(self.owner.plan_flush()),
            14..20 => {
                for _ in 0..8 {
                    let background = MergeGoal::Background { now };
                    let goals = [
                        background,
                        background,
                        background,
                        MergeGoal::RunsOnly,
                        MergeGoal::Base { through: now },
                        MergeGoal::Purge { through: now },
                    ];
                    self.jobs.extend(
                        self.owner
                            .plan_merge(*goals.choose(&mut self.random).unwrap()),
                    );
                }
            }
            20..27 => {
                let jobs =
                    (0..8).map_while(|_| take_random_element(&mut self.random, &mut self.jobs));
                self.edits.extend(jobs.map(|job| job.run().unwrap()));
            }
            27..34 => {
                let edits: Vec<_> = (0..8)
                    .map_while(|_| take_random_element(&mut self.random, &mut self.edits))
                    .collect();
                for edit in edits {
                    if edit.get_required_flushed_timestamp()
                        > self.owner.manifest.get_flushed_timestamp()
                    {
                        self.edits.push(edit);
                    } else {
                        self.owner.commit_edit(edit);
                    }
                }
            }
            34 => self
                .standby
                .0
                .install_manifest(&self.owner.manifest)
                .unwrap(),
            35 => self.reopen_standby(),
            36 => {
                self.states.drain(..self.states.len() / 2);
                let timestamp = self.states.first().map_or(Timestamp::ZERO, |state| state.0);
                for shard in [&self.owner.shard, &self.standby.0] {
                    shard.release_snapshots_before(timestamp);
                }
            }
            40 if self.random.random() => self.shrink_table(),
            41..46 => self.apply_maintenance(),
            46..50 => self.run_cleanup(),
            _ => self.verify_random_state(),
        }
    }
}

#[test]
fn every_snapshot_of_every_replica_matches_model() {
    let seed_count =
        std::env::var("FRESHDEX_SEED_COUNT").map_or(12, |count| count.parse().unwrap());
    run_histories(seed_count, false);
}

#[test]
fn scripts_and_returned_sources_match_model_on_every_replica() {
    run_histories(4, true);
}

fn run_histories(seed_count: u64, has_extensions: bool) {
    for seed in 0..seed_count {
        println!("seed {seed}");
        let sort_fields: [&[_]; 4] = [
            &["category", "price"],
            &[],
            &["price", "category", "views"],
            &["rating"],
        ];
        let owner = TestShard::with_definition(create_padded_definition(
            sort_fields[seed as usize % 4],
            [0, 12, 0, 24, 0][seed as usize % 5],
        ));
        let mut history = History {
            random: StdRng::seed_from_u64(seed),
            key_count: [4, 40, 200][seed as usize % 3],
            has_extensions,
            standby: owner.open_replica(),
            owner,
            log: Vec::new(),
            sources: BTreeMap::new(),
            states: Vec::new(),
            jobs: Vec::new(),
            edits: Vec::new(),
        };
        (0..750).for_each(|_| history.run_step());
        assert!(
            history
                .owner
                .shard
                .get_statistics(Timestamp::MAX)
                .tiers
                .base_entries
                > 0
        );
    }
}
