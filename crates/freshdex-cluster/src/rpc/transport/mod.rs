//! Messages between nodes over TCP.
//!
//! Each pair of nodes has one connection per lane, which carries frames of `length:u32 postcard`.
//! A frame is written to one connection at most once, so a failure loses messages and never repeats one.

mod handshake;
mod link;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use freshdex_runtime::Threads;
use parking_lot::RwLock;
use tokio::io::AsyncReadExt;
use tokio::net::tcp::OwnedReadHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use self::handshake::{Greeting, authenticate_incoming, authenticate_outgoing};
use self::link::Link;
use super::{Lane, Message, MessageReceiver, Network};
use crate::catalog::{ClusterIdentity, NodeDescriptor, NodeId};

const RETAINED_BUFFER_BYTES: usize = 4 << 20;
const READ_BUFFER_BYTES: usize = 64 << 10;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(700);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A connection with unacknowledged data is replaced after this long, instead of waiting out TCP's backoff.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(2);

pub struct TcpNetwork {
    member: NodeDescriptor,
    secret: [u8; 32],
    handles: [Handle; Lane::ALL.len()],
    peers: RwLock<BTreeMap<NodeId, Arc<Peer>>>,
    /// Receives the messages. It is created after the network, which it sends through.
    node: Arc<OnceLock<Weak<dyn MessageReceiver>>>,
}

/// Stays in the table while it is a member or has a connection, each of which holds a reference.
struct Peer {
    id: NodeId,
    address: String,
    links: [Arc<Link>; Lane::ALL.len()],
    writers: [OnceLock<AbortHandle>; Lane::ALL.len()],
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.writers
            .iter()
            .filter_map(OnceLock::get)
            .for_each(AbortHandle::abort);
    }
}

impl TcpNetwork {
    pub fn new(member: NodeDescriptor, identity: &ClusterIdentity, threads: &Threads) -> Arc<Self> {
        let handles = Lane::ALL.map(|lane| threads.get_handle(lane.get_executor()).clone());
        Arc::new(Self {
            member,
            secret: identity.peer_secret,
            handles,
            peers: RwLock::default(),
            node: Arc::default(),
        })
    }

    /// Accepts peers' connections, and passes all messages to `node`. Never returns.
    pub async fn accept_connections(
        self: Arc<Self>,
        listener: TcpListener,
        node: Arc<dyn MessageReceiver>,
    ) {
        self.node.get_or_init(|| Arc::downgrade(&node));
        loop {
            match listener.accept().await {
                Ok((stream, address)) => {
                    let network = self.clone();
                    tokio::spawn(async move {
                        if let Err(error) = network.serve_connection(stream).await {
                            log_connection_error(&address.to_string(), &error);
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn serve_connection(self: Arc<Self>, mut stream: TcpStream) -> io::Result<()> {
        configure_socket(&stream)?;
        let Greeting { from, lane, .. } = timeout(
            CONNECT_TIMEOUT * 4,
            authenticate_incoming(&mut stream, &self.secret, self.member.id),
        )
        .await??;
        let handle = self
            .handles
            .get(lane)
            .ok_or_else(|| io::Error::other("unknown lane"))?
            .clone();
        let peer = Self::insert_peer(&mut self.peers.write(), &from);
        // The socket moves to its lane's executor.
        let stream = stream.into_std()?;
        let serve_lane = async move {
            let (reader, writer) = TcpStream::from_std(stream)?.into_split();
            self.get_link(&peer, lane).offer_stream(writer);
            read_frames(reader, peer, self.node.clone()).await
        };
        handle.spawn(serve_lane).await?
    }

    fn insert_peer(peers: &mut BTreeMap<NodeId, Arc<Peer>>, member: &NodeDescriptor) -> Arc<Peer> {
        let create_peer = || {
            let address = member.address.clone();
            Arc::new(Peer {
                id: member.id,
                address,
                links: Default::default(),
                writers: Default::default(),
            })
        };
        peers.entry(member.id).or_insert_with(create_peer).clone()
    }

    fn get_link<'a>(&self, peer: &'a Arc<Peer>, lane: usize) -> &'a Link {
        peer.writers[lane].get_or_init(|| self.start_writer(peer, lane));
        &peer.links[lane]
    }

    fn start_writer(&self, peer: &Arc<Peer>, lane: usize) -> AbortHandle {
        let greeting = Greeting {
            from: self.member.clone(),
            to: peer.id,
            lane,
        };
        let (address, link, peer) = (
            peer.address.clone(),
            peer.links[lane].clone(),
            Arc::downgrade(peer),
        );
        let (secret, node) = (self.secret, self.node.clone());
        let writer = self.handles[lane].spawn(async move {
            let connect = || async {
                let mut stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(&address)).await??;
                configure_socket(&stream)?;
                timeout(
                    CONNECT_TIMEOUT * 2,
                    authenticate_outgoing(&mut stream, &secret, &greeting),
                )
                .await??;
                let (reader, writer) = stream.into_split();
                let peer = peer
                    .upgrade()
                    .ok_or_else(|| io::Error::other("the peer has left"))?;
                tokio::spawn(read_frames(reader, peer, node.clone()));
                Ok(writer)
            };
            link.run_writer(&address, greeting.to < greeting.from.id, connect)
                .await;
        });
        writer.abort_handle()
    }
}

impl Network for TcpNetwork {
    fn send_message(&self, to: NodeId, message: Message) {
        let Some(peer) = self.peers.read().get(&to).cloned() else {
            return;
        };
        self.get_link(&peer, message.get_lane() as usize)
            .send_message(&message);
    }

    fn set_members(&self, members: &[&NodeDescriptor]) {
        let mut peers = self.peers.write();
        let _members: Vec<_> = members
            .iter()
            .map(|member| Self::insert_peer(&mut peers, member))
            .collect();
        peers.retain(|_, peer| Arc::strong_count(peer) > 1);
    }
}

fn log_connection_error(address: &str, error: &io::Error) {
    if error.kind() == io::ErrorKind::PermissionDenied {
        tracing::warn!(address, %error, "peer connection refused");
    } else {
        tracing::debug!(address, %error, "peer connection ended");
    }
}

fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    let socket = socket2::SockRef::from(stream);
    socket
        .set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(ACKNOWLEDGEMENT_TIMEOUT * 5))?;
    socket.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
    stream.set_nodelay(true)
}

async fn read_frames(
    mut stream: OwnedReadHalf,
    peer: Arc<Peer>,
    node: Arc<OnceLock<Weak<dyn MessageReceiver>>>,
) -> io::Result<()> {
    let mut buffer = BytesMut::new();
    loop {
        let frame_bytes = buffer
            .first_chunk()
            .map(|length| 4 + u32::from_le_bytes(*length) as usize);
        if let Some(frame_bytes) = frame_bytes.filter(|frame_bytes| *frame_bytes <= buffer.len()) {
            buffer.advance(4);
            let encoded = buffer.split_to(frame_bytes - 4).freeze();
            let message = Message::decode_message(&encoded).map_err(io::Error::other)?;
            if let Some(node) = node.get().and_then(Weak::upgrade) {
                node.receive_message(peer.id, message)
                    .map_err(io::Error::other)?;
            }
            continue;
        }
        if buffer.is_empty() && buffer.try_reclaim(RETAINED_BUFFER_BYTES * 2) {
            buffer = BytesMut::new();
        }
        buffer
            .reserve(READ_BUFFER_BYTES.max(frame_bytes.unwrap_or(0).saturating_sub(buffer.len())));
        if stream.read_buf(&mut buffer).await? == 0 {
            return Ok(());
        }
    }
}
