//! The simulated network: it encodes, delays, reorders and loses messages, and never duplicates one.

use std::collections::BTreeMap;

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use freshdex_cluster::{
    Message, MessageReceiver, Network, Node, NodeDescriptor, NodeId, SegmentCounts,
    describe_message, get_message_type,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::coverage::FaultEffect;
use crate::process::Process;
use crate::random::Random;

/// What happens to the messages that one machine sends to another.
#[derive(Clone, Copy, Debug)]
pub enum LinkFault {
    /// Each message is lost with this probability.
    Lose(f64),
    /// With this probability a message takes up to this many milliseconds longer, and later ones overtake it.
    Delay(f64, u64),
    /// Messages arrive when the fault ends, as on a TCP connection that survives a partition.
    Hold,
    /// Every message takes this much longer, in order.
    AddLatency(Duration),
    /// With this probability a message's packet is lost. TCP repeats it, and later messages wait for it.
    LosePackets(f64),
    /// The sender's messages share one queue, which drains at this many bytes per second.
    LimitBandwidth(f64),
    /// The `WRITE_MESSAGE_TYPES` of each link share an unbounded queue, which drains at this many bytes per second.
    /// A selective fault queues its own message type instead.
    LimitWriteBandwidth(f64),
}

/// The messages that carry operations to an owner, and those that follow them on their connection.
const WRITE_MESSAGE_TYPES: [&str; 4] = ["Prepare", "StatusRequests", "Request", "Probe"];

const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// Stands in for TCP's back pressure and its fairness among connections, which bound a small message's delay.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(250);

/// The names of the messages' variants.
pub(crate) const MESSAGE_TYPES: [&str; 22] = [
    "Report",
    "Publication",
    "Extension",
    "ViewRequest",
    "LeaseHeartbeat",
    "Grant",
    "ElectionPong",
    "State",
    "Prepare",
    "Decision",
    "StatusRequests",
    "Statuses",
    "Results",
    "Subscription",
    "Replication",
    "StreamExpired",
    "Pong",
    "Relay",
    "Request",
    "Reply",
    "EpochQuery",
    "EpochAnswer",
];

/// No random fault selects it, because the random workloads have no large reply.
const REPLY_PART_TYPE: &str = "ReplyPart";

struct LinkRule {
    senders: Vec<usize>,
    receivers: Vec<usize>,
    /// Limits the rule to one of [`MESSAGE_TYPES`].
    message_type: Option<&'static str>,
    fault: LinkFault,
    end_time: Instant,
    effect: FaultEffect,
}

struct Envelope {
    from: NodeId,
    to: NodeId,
    /// `None` stands for a connection that the address of `from` has refused.
    encoded: Option<Bytes>,
}

/// The messages that were sent during a measurement.
#[derive(Debug, Default)]
pub struct MessageCounts {
    pub by_type: BTreeMap<&'static str, u64>,
    /// What each machine has sent and received.
    pub by_machine: BTreeMap<usize, u64>,
    pub total_bytes: u64,
}

impl MessageCounts {
    fn add_message(&mut self, machines: [usize; 2], encoded: &Bytes) {
        let message_type = get_message_type(encoded).expect("an encoded message can be decoded");
        *self.by_type.entry(message_type).or_default() += 1;
        for machine in machines {
            *self.by_machine.entry(machine).or_default() += 1;
        }
        self.total_bytes += encoded.len() as u64;
    }

    pub fn sum_types(&self, message_types: &[&str]) -> u64 {
        message_types
            .iter()
            .filter_map(|message_type| self.by_type.get(message_type))
            .sum()
    }
}

#[derive(Default)]
struct NetworkState {
    counts: Option<MessageCounts>,
    nodes: BTreeMap<NodeId, (Arc<Process>, Weak<Node>)>,
    rules: Vec<LinkRule>,
    /// By delivery time and message number.
    in_flight: BTreeMap<(Instant, u64), Envelope>,
    /// Keeps each link in order while it has no fault.
    last_delivery_times: BTreeMap<(usize, usize), Instant>,
    /// When each machine's queue is empty, under a bandwidth limit.
    drain_times: BTreeMap<usize, Instant>,
    /// When each link's queue of [`WRITE_MESSAGE_TYPES`] is empty.
    write_drain_times: BTreeMap<(usize, usize), Instant>,
    message_count: u64,
    digest: crc32fast::Hasher,
}

pub struct SimulatedNetwork {
    random: Random,
    state: Mutex<NetworkState>,
    first_message_changed: Notify,
}

impl SimulatedNetwork {
    pub(crate) fn start(random: Random) -> Arc<Self> {
        let network = Arc::new(Self {
            random,
            state: Mutex::default(),
            first_message_changed: Notify::new(),
        });
        tokio::spawn(network.clone().deliver_messages());
        network
    }

    pub(crate) fn create_endpoint(
        self: &Arc<Self>,
        node_id: NodeId,
        machine: usize,
    ) -> Arc<dyn Network> {
        Arc::new(Endpoint {
            network: self.clone(),
            node_id,
            machine,
            segment_counts: Mutex::default(),
        })
    }

    /// Delivers messages to `node` until it is dropped.
    pub(crate) fn attach_node(&self, node_id: NodeId, process: Arc<Process>, node: &Arc<Node>) {
        self.state
            .lock()
            .nodes
            .insert(node_id, (process, Arc::downgrade(node)));
    }

    pub(crate) fn detach_machine(&self, machine: usize) {
        self.state
            .lock()
            .nodes
            .retain(|_, (process, _)| process.machine != machine);
    }

    /// Makes the address of the node on `machine` refuse one connection of each of `observers`, after the messages that
    /// it has sent them. A firewall can do that while the node runs.
    pub fn refuse_connections(&self, machine: usize, observers: &[usize]) {
        tracing::info!(machine, ?observers, "refusing connections");
        let state = &mut *self.state.lock();
        let mut nodes = state.nodes.iter();
        let Some((&from, _)) = nodes.find(|(_, (process, _))| process.machine == machine) else {
            return;
        };
        for (&to, (process, _)) in &state.nodes {
            if to != from && observers.contains(&process.machine) {
                let earliest_time = Instant::now() + self.random.draw_duration(1..5);
                let last_time = state.last_delivery_times.get(&(machine, process.machine));
                let time = last_time.map_or(earliest_time, |time| earliest_time.max(*time));
                state.message_count += 1;
                let envelope = Envelope {
                    from,
                    to,
                    encoded: None,
                };
                state
                    .in_flight
                    .insert((time, state.message_count), envelope);
            }
        }
        self.first_message_changed.notify_one();
    }

    /// Applies `fault` in one direction for `duration`.
    pub fn add_fault(
        &self,
        senders: &[usize],
        receivers: &[usize],
        fault: LinkFault,
        duration: Duration,
    ) {
        self.add_selective_fault(senders, receivers, None, fault, duration);
    }

    /// Like [`Self::add_fault`], for one type of message. Such losses are too unlikely to occur at random.
    pub fn add_selective_fault(
        &self,
        senders: &[usize],
        receivers: &[usize],
        message_type: Option<&'static str>,
        fault: LinkFault,
        duration: Duration,
    ) {
        assert!(
            message_type
                .is_none_or(|name| MESSAGE_TYPES.contains(&name) || name == REPLY_PART_TYPE),
            "unknown message_type {message_type:?}"
        );
        let effect = FaultEffect::default();
        self.add_tracked_fault(senders, receivers, message_type, fault, duration, effect);
    }

    /// Like [`Self::add_selective_fault`], and records in `effect` that a message was lost or delayed.
    pub(crate) fn add_tracked_fault(
        &self,
        senders: &[usize],
        receivers: &[usize],
        message_type: Option<&'static str>,
        fault: LinkFault,
        duration: Duration,
        effect: FaultEffect,
    ) {
        tracing::info!(
            ?senders,
            ?receivers,
            message_type,
            ?fault,
            ?duration,
            "network fault"
        );
        let senders = senders.to_vec();
        let receivers = receivers.to_vec();
        let end_time = Instant::now() + duration;
        self.state.lock().rules.push(LinkRule {
            senders,
            receivers,
            message_type,
            fault,
            end_time,
            effect,
        });
    }

    /// Applies `fault` in both directions for `duration`.
    pub fn add_partition(
        &self,
        left: &[usize],
        right: &[usize],
        fault: LinkFault,
        duration: Duration,
    ) {
        self.add_fault(left, right, fault, duration);
        self.add_fault(right, left, fault, duration);
    }

    /// Runs `operation`, and counts the messages that all nodes send meanwhile.
    pub async fn count_messages<T>(
        &self,
        operation: impl Future<Output = T>,
    ) -> (T, MessageCounts) {
        self.state.lock().counts = Some(MessageCounts::default());
        let output = operation.await;
        (output, self.state.lock().counts.take().unwrap_or_default())
    }

    /// Returns a checksum of every message so far.
    pub(crate) fn get_digest(&self) -> u32 {
        self.state.lock().digest.clone().finalize()
    }

    async fn deliver_messages(self: Arc<Self>) {
        loop {
            let first_time = self
                .state
                .lock()
                .in_flight
                .first_key_value()
                .map(|((time, _), _)| *time);
            match first_time {
                None => self.first_message_changed.notified().await,
                Some(time) if time > Instant::now() => {
                    drop(timeout_at(time, self.first_message_changed.notified()).await);
                }
                Some(_) => self.deliver_first_message(),
            }
        }
    }

    fn deliver_first_message(&self) {
        let mut state = self.state.lock();
        let Some((_, Envelope { from, to, encoded })) = state.in_flight.pop_first() else {
            return;
        };
        let Some((process, node)) = state.nodes.get(&to).cloned() else {
            return;
        };
        drop(state);
        let deliver_message = move || {
            node.upgrade().map(|node| {
                let Some(encoded) = encoded else {
                    return node.receive_refusal(from);
                };
                let message =
                    Message::decode_message(&encoded).expect("an encoded message can be decoded");
                node.receive_message(from, message)
                    .expect("an encoded body can be decoded")
            })
        };
        if process.is_paused() {
            drop(process.run_task(async move { deliver_message() }));
        } else {
            deliver_message();
        }
    }
}

struct Endpoint {
    network: Arc<SimulatedNetwork>,
    node_id: NodeId,
    machine: usize,
    segment_counts: Mutex<BTreeMap<NodeId, SegmentCounts>>,
}

impl Network for Endpoint {
    fn send_message(&self, to: NodeId, message: Message) {
        let random = &self.network.random;
        let now = Instant::now();
        let state = &mut *self.network.state.lock();
        let Some(receiver) = state.nodes.get(&to).map(|(process, _)| process.machine) else {
            return;
        };
        let mut encoded = Vec::new();
        message.encode_message(&mut encoded);
        let encoded = Bytes::from(encoded);
        tracing::trace!(receiver, message = ?describe_message(&encoded));
        state.digest.update(&encoded);
        let mut segment_counts = self.segment_counts.lock();
        let path_counts = segment_counts.entry(to).or_default();
        path_counts.sent_count += 1;
        if let Some(counts) = &mut state.counts {
            counts.add_message([self.machine, receiver], &encoded);
        }
        let last_time = state
            .last_delivery_times
            .entry((self.machine, receiver))
            .or_insert(now);
        *last_time = (now + random.draw_duration(0..2)).max(*last_time);
        let mut delivery_time = *last_time;
        state.rules.retain(|rule| now < rule.end_time);
        let is_affected = |rule: &&LinkRule| {
            rule.senders.contains(&self.machine)
                && rule.receivers.contains(&receiver)
                && rule
                    .message_type
                    .is_none_or(|message_type| get_message_type(&encoded) == Ok(message_type))
        };
        for rule in state.rules.iter().filter(is_affected) {
            match rule.fault {
                LinkFault::Lose(probability) if random.draw_bool(probability) => {
                    rule.effect.record_effect();
                    return;
                }
                LinkFault::Delay(probability, limit_ms) if random.draw_bool(probability) => {
                    delivery_time += random.draw_duration(0..limit_ms);
                }
                LinkFault::Hold => delivery_time = delivery_time.max(rule.end_time),
                LinkFault::LosePackets(probability) if random.draw_bool(probability) => {
                    path_counts.lost_count += 1;
                    *last_time = (now + RETRANSMISSION_TIMEOUT).max(*last_time);
                    delivery_time = delivery_time.max(*last_time);
                }
                LinkFault::AddLatency(delay) => {
                    *last_time = (now + delay).max(*last_time);
                    delivery_time = delivery_time.max(*last_time);
                }
                LinkFault::LimitBandwidth(bytes_per_second) => {
                    let transfer_time =
                        Duration::from_secs_f64(encoded.len() as f64 / bytes_per_second);
                    let drain_time = state.drain_times.entry(self.machine).or_insert(now);
                    *drain_time =
                        (now.max(*drain_time) + transfer_time).min(now + MAX_QUEUEING_DELAY);
                    *last_time = (*drain_time).max(*last_time);
                    delivery_time = delivery_time.max(*last_time);
                }
                LinkFault::LimitWriteBandwidth(bytes_per_second) => {
                    if rule.message_type.is_none()
                        && !get_message_type(&encoded)
                            .is_ok_and(|name| WRITE_MESSAGE_TYPES.contains(&name))
                    {
                        continue;
                    }
                    let drain_time = state
                        .write_drain_times
                        .entry((self.machine, receiver))
                        .or_insert(now);
                    *drain_time = delivery_time.max(*drain_time)
                        + Duration::from_secs_f64(encoded.len() as f64 / bytes_per_second);
                    delivery_time = *drain_time;
                }
                LinkFault::Lose(_) | LinkFault::Delay(..) | LinkFault::LosePackets(_) => continue,
            }
            rule.effect.record_effect();
        }
        state.message_count += 1;
        if state
            .in_flight
            .first_key_value()
            .is_none_or(|((first_time, _), _)| delivery_time < *first_time)
        {
            self.network.first_message_changed.notify_one();
        }
        state.in_flight.insert(
            (delivery_time, state.message_count),
            Envelope {
                from: self.node_id,
                to,
                encoded: Some(encoded),
            },
        );
    }

    fn set_members(&self, _members: &[&NodeDescriptor]) {}

    fn take_segment_counts(&self) -> Vec<(NodeId, SegmentCounts)> {
        Vec::from_iter(std::mem::take(&mut *self.segment_counts.lock()))
    }
}
