//! Network faults without privileges: every peer and store connection passes through a TCP proxy.
//!
//! All nodes dial the same proxy of a peer, so the proxy identifies the source by finding the process that owns
//! the connection's other socket in `/proc`. That scan is slow, and happens only while a link is cut.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use socket2::{SockFilter, SockRef};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OnceCell, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::sleep_until;

const BUFFER_BYTES: usize = 64 * 1024;
const MAX_BUFFERS_IN_TRANSIT: usize = 256;

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Node(usize),
    Store,
}

/// What a cut does to the bytes that reach it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CutMode {
    /// They are delivered after the heal, as by TCP retransmission, even if their sender has died.
    Delay,
    /// They are dropped and their connection is closed.
    Disconnect,
    /// They arrive this much later.
    AddLatency(Duration),
    /// Like [`Self::AddLatency`] and [`Self::Disconnect`], for HTTP PUT requests.
    DelayPuts(Duration),
    FailPuts,
    /// The kernel drops this percentage of their packets.
    LosePackets(u32),
    /// They share this many bytes per second with all other bytes under such a cut.
    LimitBandwidth(u32),
}

/// A cut of one direction of a link.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    pub from: Endpoint,
    pub to: Endpoint,
    pub mode: CutMode,
}

/// The node that owns each socket, by local and remote port.
type SocketOwners = HashMap<(u16, u16), usize>;

/// What a read has returned, and when it reaches the other end.
type Delivery = (Instant, std::io::Result<Vec<u8>>);

/// The state that the proxies of one cluster share.
#[derive(Default)]
pub struct Network {
    cuts: watch::Sender<Vec<Cut>>,
    /// When the bytes under a bandwidth limit will have been sent.
    drain_time: Mutex<Option<Instant>>,
    node_pids: Mutex<HashMap<usize, u32>>,
    last_scan: tokio::sync::Mutex<Option<(Instant, SocketOwners)>>,
}

struct Connection {
    network: Arc<Network>,
    ports: (u16, u16),
    accept_time: Instant,
    /// `None` if the source had already closed its socket when it was looked up.
    source: OnceCell<Option<Endpoint>>,
    destination: Endpoint,
}

impl Network {
    /// Adds to the current cuts.
    pub fn add_cuts(&self, cuts: impl IntoIterator<Item = Cut>) {
        self.cuts.send_modify(|current| current.extend(cuts));
    }

    /// Ends all cuts.
    pub fn remove_cuts(&self) {
        self.cuts.send_modify(Vec::clear);
    }

    pub(super) fn register_node(&self, node: usize, pid: u32) {
        self.node_pids.lock().insert(node, pid);
    }

    /// Forwards the connections of `listener` to `target`, the address of `destination`. Without `source`, it is looked up.
    pub(super) async fn run_proxy(
        self: Arc<Self>,
        listener: TcpListener,
        target: SocketAddr,
        source: Option<Endpoint>,
        destination: Endpoint,
    ) {
        let mut connections = JoinSet::new();
        loop {
            let Ok((stream, source_address)) = listener.accept().await else {
                continue;
            };
            let Ok(proxy_address) = stream.local_addr() else {
                continue;
            };
            let connection = Connection {
                network: self.clone(),
                ports: (source_address.port(), proxy_address.port()),
                accept_time: Instant::now(),
                source: OnceCell::new_with(source.map(Some)),
                destination,
            };
            connections.spawn(connection.forward_connection(stream, target));
            while connections.try_join_next().is_some() {}
        }
    }

    /// Returns when `transfer_time` on the limited link has passed.
    fn reserve_link(&self, transfer_time: Duration) -> Instant {
        let now = Instant::now();
        let mut drain_time = self.drain_time.lock();
        let start_time = drain_time.map_or(now, |time| time.max(now));
        *drain_time.insert(start_time + transfer_time)
    }

    /// Connections that were accepted before a scan started share that scan.
    async fn find_source(&self, ports: (u16, u16), accept_time: Instant) -> Option<Endpoint> {
        let mut last_scan = self.last_scan.lock().await;
        if last_scan
            .as_ref()
            .is_none_or(|(scan_time, _)| *scan_time < accept_time)
        {
            let (scan_time, node_pids) = (Instant::now(), self.node_pids.lock().clone());
            *last_scan = Some((
                scan_time,
                tokio::task::spawn_blocking(move || scan_sockets(&node_pids))
                    .await
                    .ok()?,
            ));
        }
        last_scan
            .as_ref()?
            .1
            .get(&ports)
            .copied()
            .map(Endpoint::Node)
    }
}

impl Connection {
    async fn forward_connection(
        self,
        mut source: TcpStream,
        target: SocketAddr,
    ) -> std::io::Result<()> {
        let mut destination = TcpStream::connect(target).await?;
        source.set_nodelay(true)?;
        destination.set_nodelay(true)?;
        let ((source_reader, source_writer), (destination_reader, destination_writer)) =
            (source.split(), destination.split());
        tokio::try_join!(
            self.forward_bytes(source_reader, destination_writer, true),
            self.forward_bytes(destination_reader, source_writer, false)
        )
        .map(drop)
    }

    async fn forward_bytes(
        &self,
        reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        is_request: bool,
    ) -> std::io::Result<()> {
        let (sender, mut receiver) = mpsc::channel::<Delivery>(MAX_BUFFERS_IN_TRANSIT);
        let write_buffers = async {
            while let Some((delivery_time, result)) = receiver.recv().await {
                if delivery_time > Instant::now() {
                    sleep_until(delivery_time.into()).await;
                }
                writer.write_all(&result?).await?;
            }
            writer.shutdown().await
        };
        tokio::try_join!(self.read_buffers(reader, sender, is_request), write_buffers).map(drop)
    }

    async fn read_buffers(
        &self,
        mut reader: ReadHalf<'_>,
        sender: mpsc::Sender<Delivery>,
        is_request: bool,
    ) -> std::io::Result<()> {
        let mut cuts = self.network.cuts.subscribe();
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        let mut loss_percent = 0;
        loop {
            buffer.clear();
            let read_result = reader.read_buf(&mut buffer).await;
            let mut delivery_time = Instant::now();
            let previous_loss_percent = std::mem::take(&mut loss_percent);
            let is_put = buffer.starts_with(b"PUT ");
            // The end of the stream and a reset cannot cross a cut either.
            while !cuts.borrow_and_update().is_empty() {
                match self.find_cut_mode(is_request).await {
                    None => {}
                    Some(CutMode::DelayPuts(_) | CutMode::FailPuts) if !is_put => {}
                    Some(CutMode::Disconnect | CutMode::FailPuts) => {
                        return Err(std::io::ErrorKind::ConnectionReset.into());
                    }
                    Some(CutMode::AddLatency(delay) | CutMode::DelayPuts(delay)) => {
                        delivery_time += delay
                    }
                    Some(CutMode::LosePackets(percent)) => loss_percent = percent,
                    Some(CutMode::LimitBandwidth(bytes_per_second)) => {
                        let transfer_time =
                            Duration::from_secs(buffer.len() as u64) / bytes_per_second;
                        delivery_time = self.network.reserve_link(transfer_time);
                        // The sender must feel the limit, so nothing is read meanwhile.
                        sleep_until(delivery_time.into()).await;
                    }
                    Some(CutMode::Delay) => {
                        cuts.changed().await.map_err(std::io::Error::other)?;
                        continue;
                    }
                }
                break;
            }
            if loss_percent != previous_loss_percent {
                set_packet_loss(reader.as_ref(), loss_percent)?;
            }
            let delivery = (delivery_time, read_result.map(|_| buffer.clone()));
            if sender.send(delivery).await.is_err() || buffer.is_empty() {
                return Ok(());
            }
        }
    }

    /// Returns the mode of the newest cut of this direction. An unknown source counts as every node.
    async fn find_cut_mode(&self, is_request: bool) -> Option<CutMode> {
        let source = *self
            .source
            .get_or_init(|| self.network.find_source(self.ports, self.accept_time))
            .await;
        self.network.cuts.borrow().iter().rev().find_map(|cut| {
            let (near, far) = if is_request {
                (cut.from, cut.to)
            } else {
                (cut.to, cut.from)
            };
            (far == self.destination && source.is_none_or(|source| source == near))
                .then_some(cut.mode)
        })
    }
}

/// Makes the kernel drop `percent` of the packets that arrive at `stream`, at random.
fn set_packet_loss(stream: &TcpStream, percent: u32) -> std::io::Result<()> {
    use libc::{BPF_ABS, BPF_JGE, BPF_JMP, BPF_LD, BPF_RET, SKF_AD_OFF, SKF_AD_RANDOM};
    SockRef::from(stream).attach_filter(&[
        SockFilter::new(
            (BPF_LD | BPF_ABS) as u16,
            0,
            0,
            (SKF_AD_OFF + SKF_AD_RANDOM).cast_unsigned(),
        ),
        SockFilter::new((BPF_JMP | BPF_JGE) as u16, 0, 1, u32::MAX / 100 * percent),
        SockFilter::new(BPF_RET as u16, 0, 0, u32::MAX),
        SockFilter::new(BPF_RET as u16, 0, 0, 0),
    ])
}

fn scan_sockets(node_pids: &HashMap<usize, u32>) -> SocketOwners {
    let mut nodes_by_link = HashMap::new();
    for (node, pid) in node_pids {
        let descriptors = std::fs::read_dir(format!("/proc/{pid}/fd"))
            .into_iter()
            .flatten()
            .flatten();
        let links = descriptors.filter_map(|descriptor| std::fs::read_link(descriptor.path()).ok());
        nodes_by_link.extend(links.map(|link| (link.into_os_string(), *node)));
    }
    let parse_port = |address: &str| u16::from_str_radix(address.split_once(':')?.1, 16).ok();
    let parse_line = |line: &str| {
        let [_, local, remote, _, _, _, _, _, _, inode, ..] =
            line.split_whitespace().collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let node = nodes_by_link.get(std::ffi::OsStr::new(&format!("socket:[{inode}]")))?;
        Some(((parse_port(local)?, parse_port(remote)?), *node))
    };
    std::fs::read_to_string("/proc/net/tcp")
        .unwrap_or_default()
        .lines()
        .filter_map(parse_line)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns both ends of a proxied connection from this process, as node 0, to the store.
    async fn connect_through_proxy(network: &Arc<Network>) -> (TcpStream, TcpStream) {
        network.register_node(0, std::process::id());
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(proxy.local_addr().unwrap())
            .await
            .unwrap();
        tokio::spawn(network.clone().run_proxy(
            proxy,
            server.local_addr().unwrap(),
            None,
            Endpoint::Store,
        ));
        (client, server.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn cut_closes_only_connections_of_its_source() {
        let network = Arc::new(Network::default());
        let (mut client, mut server) = connect_through_proxy(&network).await;
        for (node, expected) in [(1, Some(7)), (0, None)] {
            network.add_cuts([Cut {
                from: Endpoint::Node(node),
                to: Endpoint::Store,
                mode: CutMode::Disconnect,
            }]);
            client.write_u8(7).await.unwrap();
            assert_eq!(server.read_u8().await.ok(), expected);
        }
    }

    #[tokio::test]
    async fn one_way_cut_delays_one_direction_until_it_is_removed() {
        let network = Arc::new(Network::default());
        let (mut client, mut server) = connect_through_proxy(&network).await;
        network.add_cuts([Cut {
            from: Endpoint::Node(0),
            to: Endpoint::Store,
            mode: CutMode::Delay,
        }]);
        client.write_u8(1).await.unwrap();
        server.write_u8(2).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 2);
        assert_eq!(
            server.try_read(&mut [0]).unwrap_err().kind(),
            std::io::ErrorKind::WouldBlock
        );
        network.remove_cuts();
        assert_eq!(server.read_u8().await.unwrap(), 1);
    }
}
