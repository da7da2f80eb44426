//! The simulated object store: S3's semantics over one shared map, with latency and injected faults.
//!
//! A request travels outside its sender's process, so it takes effect even after the sender has dropped it or died.
//! As in S3, an ETag depends only on the content.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use async_trait::async_trait;
use bytes::Bytes;
use freshdex_wal::is_seal_size;
use freshdex_wal::store::KEY_WRITE_INTERVAL;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use crate::checker::{PartTimes, record_part_times};
use crate::object_loss::HAS_LOST_TABLE_FILE;
use crate::process::{Process, convert_to_wall_micros};
use crate::random::Random;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Method {
    Get,
    Put,
    List,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ObjectKind {
    Lease,
    Manifest,
    /// A WAL object, unless it is known to be a seal.
    Segment,
    Seal,
    TableFile,
    Other,
}

impl ObjectKind {
    pub fn classify_object(path: &str, size_bytes: usize) -> Self {
        match path.split('/').nth(3) {
            Some("manifest") => Self::Manifest,
            Some("wal") if size_bytes > 0 && is_seal_size(size_bytes as u64) => Self::Seal,
            Some("wal") => Self::Segment,
            Some("files") => Self::TableFile,
            _ if path == "cluster/state" => Self::Lease,
            _ => Self::Other,
        }
    }
}

/// What a fault rule knows about a request.
#[derive(Clone, Copy, Debug)]
pub struct StoreRequest {
    pub machine: usize,
    /// The request uses the node's control connections.
    pub is_control: bool,
    pub method: Method,
    pub object_kind: ObjectKind,
    /// Set for a shard's object.
    pub shard_id: Option<u32>,
}

impl StoreRequest {
    /// Returns whether the request claims a manifest, reads or seals a log, or checks the claim afterward.
    pub fn is_takeover_step(&self) -> bool {
        let is_segment_read = self.object_kind == ObjectKind::Segment
            && matches!(self.method, Method::Get | Method::List);
        self.is_control
            && (is_segment_read
                || matches!(self.object_kind, ObjectKind::Manifest | ObjectKind::Seal))
    }
}

#[derive(Clone, Copy, Debug)]
pub enum StoreFault {
    /// A 500 or 503, without effect.
    Fail,
    /// A 404 `NoSuchKey`, without effect, whether or not the object exists.
    NotFound,
    /// A LIST succeeds without any object. Other requests are unaffected.
    EmptyListing,
    /// A 409 for a PUT, without effect.
    Conflict,
    /// The request takes effect, and its sender receives an error.
    LoseReply,
    /// The sender receives an error at once, and the request takes effect this much later.
    FailAndApplyLate(Duration),
    DelayRequest(Duration),
    DelayReply(Duration),
    /// The request takes effect when the rule ends.
    Hold,
    /// The request has neither an effect nor a reply.
    Discard,
    /// The sender is paused for this long, with the request in flight.
    PauseSender(Duration),
}

/// The behavior of a store without faults. By default a PUT takes 20-80 ms and every other request 10-30 ms, as in the
/// reference workload.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreProfile {
    /// PUTs have a median of 100 ms, a p99 of 200 ms and a maximum of 1.5 s.
    pub has_s3_latency: bool,
    /// A PUT within a second of the last write to its key gets a conflict, as the client reports a 429.
    pub limits_key_writes: bool,
}

impl StoreProfile {
    fn draw_latency(self, method: Method, random: &Random) -> Duration {
        let range_ms = match (
            self.has_s3_latency.then(|| random.draw_value(0..1000)),
            method,
        ) {
            (None, Method::Put) => 20..80,
            (None, _) => 10..30,
            (Some(0..500), Method::Put) => 55..100,
            (Some(500..900), Method::Put) => 100..145,
            (Some(900..990), Method::Put) => 145..200,
            (Some(990..999), Method::Put) => 200..500,
            (Some(_), Method::Put) => 500..1500,
            (Some(0..500), _) => 15..30,
            (Some(500..900), _) => 30..55,
            (Some(900..990), _) => 55..100,
            (Some(_), _) => 100..300,
        };
        random.draw_duration(range_ms)
    }
}

type SelectFault = dyn FnMut(&StoreRequest) -> Option<StoreFault> + Send;

#[derive(Default)]
struct Bucket {
    objects: BTreeMap<String, Bytes>,
    part_times: PartTimes,
    /// An object without an entry has the store's start time.
    modification_times: BTreeMap<String, Instant>,
    rate_limited_count: u64,
}

pub struct SimulatedStore {
    pub profile: StoreProfile,
    random: Random,
    start_time: Instant,
    bucket: Mutex<Bucket>,
    loss_lock: tokio::sync::Mutex<()>,
    /// Each rule with its end time.
    rules: Mutex<Vec<(Instant, Box<SelectFault>)>>,
}

impl SimulatedStore {
    pub(crate) fn new(random: Random, profile: StoreProfile) -> Arc<Self> {
        Arc::new(Self {
            profile,
            random,
            start_time: Instant::now(),
            bucket: Mutex::default(),
            loss_lock: Default::default(),
            rules: Mutex::default(),
        })
    }

    pub(crate) fn create_client(
        self: &Arc<Self>,
        process: Arc<Process>,
        is_control: bool,
    ) -> Arc<dyn ObjectStore> {
        Arc::new(Client {
            store: self.clone(),
            process,
            is_control,
        })
    }

    /// For `duration`, lets `select_fault` choose a fault for each request that no earlier rule has chosen one for.
    pub fn add_rule(
        &self,
        duration: Duration,
        select_fault: impl FnMut(&StoreRequest) -> Option<StoreFault> + Send + 'static,
    ) {
        self.rules
            .lock()
            .push((Instant::now() + duration, Box::new(select_fault)));
    }

    /// Fails the PUTs of the lease record that `machine` sends during the next `duration`.
    pub fn fail_lease_puts(&self, machine: usize, duration: Duration) {
        self.add_rule(duration, move |request| {
            let is_lease_put =
                request.method == Method::Put && request.object_kind == ObjectKind::Lease;
            (is_lease_put && request.machine == machine).then_some(StoreFault::Fail)
        });
    }

    pub(crate) fn clear_rules(&self) {
        self.rules.lock().clear();
    }

    pub fn list_objects(&self) -> BTreeMap<String, Bytes> {
        self.bucket.lock().objects.clone()
    }

    /// Counts the PUTs that [`StoreProfile::limits_key_writes`] has refused.
    pub fn count_rate_limited_puts(&self) -> u64 {
        self.bucket.lock().rate_limited_count
    }

    pub(crate) fn find_object(&self, path: &str) -> Option<Bytes> {
        self.bucket.lock().objects.get(path).cloned()
    }

    /// Removes an object, as a lifecycle rule or an operator would.
    pub fn remove_object(&self, path: &str) -> Option<Bytes> {
        record_loss(path);
        self.bucket.lock().objects.remove(path)
    }

    /// Removes an object for `duration`, unless it is written again. Does nothing while another one is removed this way,
    /// because that one could be the proof of this loss. Returns whether the object was removed.
    pub(crate) async fn lose_object(&self, path: String, duration: Duration) -> bool {
        let Ok(_guard) = self.loss_lock.try_lock() else {
            return false;
        };
        let Some(content) = self.remove_object(&path) else {
            return false;
        };
        sleep(duration).await;
        self.bucket.lock().objects.entry(path).or_insert(content);
        true
    }

    /// Returns the objects once [`Self::lose_object`] has put its object back.
    pub(crate) async fn copy_objects(&self) -> BTreeMap<String, Bytes> {
        let _guard = self.loss_lock.lock().await;
        self.list_objects()
    }

    /// Overwrites an object, as a defect of the store would.
    pub fn replace_object(&self, path: &str, content: Bytes) {
        let mut bucket = self.bucket.lock();
        if (bucket.objects.get(path)).is_some_and(|stored| *stored != content) {
            record_loss(path);
        }
        bucket.insert_object(path.to_owned(), content);
    }

    /// Overwrites an object by one that is dated at the store's start, as undeleting it in a versioned bucket would.
    pub fn restore_old_version(&self, path: &str, content: Bytes) {
        let mut bucket = self.bucket.lock();
        bucket.modification_times.remove(path);
        bucket.objects.insert(path.to_owned(), content);
    }

    /// Replaces the whole content, as an operator who copies, restores or empties the prefix does.
    pub fn set_objects(&self, objects: BTreeMap<String, Bytes>) {
        let mut bucket = self.bucket.lock();
        let removed_paths = (bucket.objects.keys()).filter(|path| !objects.contains_key(*path));
        removed_paths.for_each(|path| record_loss(path));
        bucket.objects = objects;
    }

    pub(crate) fn get_part_times(&self) -> PartTimes {
        self.bucket.lock().part_times.clone()
    }

    /// Returns the fault with the end time of its rule.
    fn select_fault(&self, request: &StoreRequest) -> Option<(StoreFault, Instant)> {
        let (mut rules, now) = (self.rules.lock(), Instant::now());
        rules.retain(|(end_time, _)| now < *end_time);
        rules
            .iter_mut()
            .find_map(|(end_time, select_fault)| Some((select_fault(request)?, *end_time)))
    }
}

impl Bucket {
    fn insert_object(&mut self, path: String, content: Bytes) {
        self.modification_times.insert(path.clone(), Instant::now());
        self.objects.insert(path, content);
    }

    fn put_object(&mut self, path: String, content: Bytes, mode: PutMode) -> Result<PutResult> {
        let current_e_tag = self.objects.get(&path).map(compute_e_tag);
        match mode {
            PutMode::Create if current_e_tag.is_some() => Err(Error::AlreadyExists {
                path,
                source: "412".into(),
            }),
            PutMode::Update(expected) if expected.e_tag != current_e_tag => {
                Err(Error::Precondition {
                    path,
                    source: "412".into(),
                })
            }
            _ => {
                if ObjectKind::classify_object(&path, content.len()) == ObjectKind::Segment {
                    record_part_times(&mut self.part_times, &content);
                }
                let e_tag = Some(compute_e_tag(&content));
                self.insert_object(path, content);
                Ok(PutResult {
                    e_tag,
                    version: None,
                    extensions: Default::default(),
                })
            }
        }
    }

    fn list_prefix(&self, prefix: &str) -> Vec<ObjectMeta> {
        let objects = self
            .objects
            .range(prefix.to_owned()..)
            .take_while(|(path, _)| path.starts_with(prefix));
        objects
            .map(|(path, content)| describe_object(Path::from(path.as_str()), content, None))
            .collect()
    }
}

fn record_loss(path: &str) {
    if ObjectKind::classify_object(path, 0) == ObjectKind::TableFile {
        HAS_LOST_TABLE_FILE.set(true);
    }
}

fn compute_e_tag(content: &Bytes) -> String {
    format!("{}-{}", crc32fast::hash(content), content.len())
}

fn describe_object(location: Path, content: &Bytes, e_tag: Option<String>) -> ObjectMeta {
    ObjectMeta {
        location,
        last_modified: Default::default(),
        size: content.len() as u64,
        e_tag,
        version: None,
    }
}

fn create_failure() -> Error {
    Error::Generic {
        store: "simulated",
        source: "injected failure".into(),
    }
}

fn create_unsupported_error(operation: &str) -> Error {
    Error::NotImplemented {
        operation: operation.to_owned(),
        implementer: "SimulatedStore".to_owned(),
    }
}

/// One process's connections.
#[derive(Clone)]
struct Client {
    store: Arc<SimulatedStore>,
    process: Arc<Process>,
    is_control: bool,
}

impl Client {
    async fn send_request<T: Send + 'static>(
        self,
        method: Method,
        (path, size_bytes): (String, usize),
        apply_request: impl FnOnce(&mut Bucket, String) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let Self {
            store,
            process,
            is_control,
        } = self;
        let object_kind = ObjectKind::classify_object(&path, size_bytes);
        let request = StoreRequest {
            machine: process.machine,
            is_control,
            method,
            object_kind,
            shard_id: path.split('/').nth(2).and_then(|part| part.parse().ok()),
        };
        let latency = store.profile.draw_latency(method, &store.random);
        let mut reply_delay = store.random.draw_duration(0..latency.as_millis() as u64);
        let mut apply_time = Instant::now() + latency - reply_delay;
        let (fault, rule_end_time) = store.select_fault(&request).unzip();

        tracing::debug!(?method, path, size_bytes, ?fault);
        match fault {
            Some(StoreFault::Discard) => std::future::pending().await,
            Some(StoreFault::EmptyListing) if method == Method::List => {
                record_loss(&path);
                sleep(latency).await;
                return apply_request(&mut Bucket::default(), path);
            }
            Some(StoreFault::NotFound) => {
                if matches!(method, Method::Get | Method::List) {
                    record_loss(&path);
                }
                sleep(latency).await;
                let source = "404".into();
                // The client reports the 404 of a PUT with `If-Match` as a failed precondition.
                return Err(match (method, object_kind) {
                    (Method::Put, ObjectKind::Manifest | ObjectKind::Lease) => {
                        Error::Precondition { path, source }
                    }
                    _ => Error::NotFound { path, source },
                });
            }
            Some(StoreFault::Fail | StoreFault::Conflict) => {
                sleep(latency).await;
                let is_conflict =
                    matches!(fault, Some(StoreFault::Conflict)) && method == Method::Put;
                return Err(if is_conflict {
                    Error::AlreadyExists {
                        path,
                        source: "409".into(),
                    }
                } else {
                    create_failure()
                });
            }
            Some(StoreFault::FailAndApplyLate(delay) | StoreFault::DelayRequest(delay)) => {
                apply_time += delay
            }
            Some(StoreFault::DelayReply(delay)) => reply_delay += delay,
            Some(StoreFault::Hold) => apply_time = rule_end_time.unwrap_or(apply_time) + latency,
            Some(StoreFault::PauseSender(duration)) => process.pause_process(duration),
            Some(StoreFault::LoseReply | StoreFault::EmptyListing) | None => {}
        }
        let (sender, receiver) = oneshot::channel();
        tokio::spawn(async move {
            sleep_until(apply_time).await;
            drop(sender.send(apply_request(&mut store.bucket.lock(), path)));
        });
        if matches!(
            fault,
            Some(StoreFault::LoseReply | StoreFault::FailAndApplyLate(_))
        ) {
            sleep(latency).await;
            return Err(create_failure());
        }
        sleep_until(apply_time + reply_delay).await;
        receiver.await.unwrap_or_else(|_| Err(create_failure()))
    }

    fn list_prefix(
        &self,
        prefix: Option<&Path>,
    ) -> impl Future<Output = Result<Vec<ObjectMeta>>> + use<> {
        let prefix = prefix.map_or(String::new(), |prefix| format!("{prefix}/"));
        self.clone()
            .send_request(Method::List, (prefix, 0), |bucket, prefix| {
                Ok(bucket.list_prefix(&prefix))
            })
    }
}

#[async_trait]
impl ObjectStore for Client {
    async fn put_opts(
        &self,
        location: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        // A copy, because the sender's buffer has spare capacity that a real store would not retain.
        let content = Bytes::copy_from_slice(&Bytes::from(payload));
        let path = location.as_ref().to_owned();
        let target = (path, content.len());
        let limits_key_writes = self.store.profile.limits_key_writes;
        self.clone()
            .send_request(Method::Put, target, move |bucket, path| {
                let write_time = bucket.modification_times.get(&path);
                if limits_key_writes
                    && write_time.is_some_and(|time| time.elapsed() < KEY_WRITE_INTERVAL)
                {
                    bucket.rate_limited_count += 1;
                    let source = "429".into();
                    return Err(Error::AlreadyExists { path, source });
                }
                bucket.put_object(path, content, options.mode)
            })
            .await
    }

    async fn get_opts(&self, location: &Path, _options: GetOptions) -> Result<GetResult> {
        let find_object = |bucket: &mut Bucket, path: String| {
            bucket
                .objects
                .get(&path)
                .map(|content| {
                    (
                        content.clone(),
                        bucket.modification_times.get(&path).copied(),
                    )
                })
                .ok_or_else(|| Error::NotFound {
                    path,
                    source: "404".into(),
                })
        };
        let (content, modification_time) = self
            .clone()
            .send_request(Method::Get, (location.as_ref().to_owned(), 0), find_object)
            .await?;
        let start_time = self.store.start_time;
        let mut micros =
            convert_to_wall_micros(start_time, modification_time.unwrap_or(start_time));
        // A coordinator compares its clock with this time, of which a real store has whole seconds.
        if location.as_ref() == "cluster/clock" {
            micros -= micros % 1_000_000;
        }
        Ok(GetResult {
            meta: ObjectMeta {
                last_modified: (UNIX_EPOCH + Duration::from_micros(micros)).into(),
                ..describe_object(location.clone(), &content, Some(compute_e_tag(&content)))
            },
            range: 0..content.len() as u64,
            payload: GetResultPayload::Stream(stream::iter([Ok(content)]).boxed()),
            attributes: Default::default(),
            extensions: Default::default(),
        })
    }

    fn delete_stream(
        &self,
        locations: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let client = self.clone();
        let delete_objects = async move {
            let locations: Vec<_> = locations.collect().await;
            let paths: Vec<_> = locations.iter().flatten().map(Path::to_string).collect();
            let target = (paths.first().cloned().unwrap_or_default(), 0);
            let remove_objects = move |bucket: &mut Bucket, _| {
                paths
                    .iter()
                    .for_each(|path| drop(bucket.objects.remove(path)));
                Ok(stream::iter(locations))
            };
            client
                .send_request(Method::Delete, target, remove_objects)
                .await
        };
        delete_objects.try_flatten_stream().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_prefix(prefix)
            .map_ok(|objects| stream::iter(objects).map(Ok))
            .try_flatten_stream()
            .boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let depth = prefix.map_or(0, |prefix| prefix.parts().count()) + 1;
        let (objects, nested): (Vec<_>, Vec<_>) = self
            .list_prefix(prefix)
            .await?
            .into_iter()
            .partition(|object| object.location.parts().count() == depth);
        let directories: BTreeSet<Path> = nested
            .iter()
            .map(|object| object.location.parts().take(depth).collect())
            .collect();
        Ok(ListResult {
            common_prefixes: directories.into_iter().collect(),
            objects,
            extensions: Default::default(),
        })
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(create_unsupported_error("put_multipart_opts"))
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(create_unsupported_error("copy_opts"))
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "simulated store of machine {}",
            self.process.machine
        )
    }
}

impl fmt::Display for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}
