use std::sync::LazyLock;
use std::time::Instant;

use socket2::{SockFilter, SockRef};

use super::*;

static THREADS: LazyLock<Threads> = LazyLock::new(|| Threads::start(1).unwrap());

struct NullReceiver;

impl MessageReceiver for NullReceiver {
    fn receive_message(&self, _from: NodeId, _message: Message) -> freshdex_core::Result<()> {
        Ok(())
    }
}

struct TestNode {
    member: NodeDescriptor,
    network: Arc<TcpNetwork>,
}

/// The connections that the node accepts drop every packet above `max_packet_bytes`.
fn start_node(id: u64, max_packet_bytes: u32) -> io::Result<TestNode> {
    let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
    listener.set_nonblocking(true)?;
    SockRef::from(&listener).attach_filter(&[
        SockFilter::new((libc::BPF_LD | libc::BPF_LEN) as u16, 0, 0, 0),
        SockFilter::new(
            (libc::BPF_JMP | libc::BPF_JGT) as u16,
            0,
            1,
            max_packet_bytes,
        ),
        SockFilter::new(libc::BPF_RET as u16, 0, 0, 0),
        SockFilter::new(libc::BPF_RET as u16, 0, 0, u32::MAX),
    ])?;
    let member = NodeDescriptor {
        id: NodeId(id),
        name: id.to_string(),
        address: listener.local_addr()?.to_string(),
        zone: None,
    };
    // The id, the secret and an empty list of endpoints.
    let identity: ClusterIdentity = postcard::from_bytes(&[0; 34]).map_err(io::Error::other)?;
    let network = TcpNetwork::new(member.clone(), &identity, 2..=3, &THREADS);
    let _guard = network.handles[0].enter();
    let listener = TcpListener::from_std(listener)?;
    tokio::spawn(
        network
            .clone()
            .accept_connections(listener, Arc::new(NullReceiver)),
    );
    Ok(TestNode {
        member,
        network: network.clone(),
    })
}

fn wait_until(description: &str, is_reached: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_reached() {
        assert!(Instant::now() < deadline, "timeout before {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn node_without_inbound_connections_receives_on_every_lane() -> io::Result<()> {
    let (sender, unreachable) = (start_node(1, u32::MAX)?, start_node(2, 0)?);
    unreachable.network.set_members(&[&sender.member]);
    for lane in Lane::ALL {
        let received_count = &unreachable.network.received[lane as usize].messages;
        wait_until("a message arrived", || {
            unreachable.network.connect_lanes(sender.member.id);
            sender
                .network
                .send_message(unreachable.member.id, Message::create_padding(lane, &[]));
            received_count.load(Relaxed) > 0
        });
    }
    Ok(())
}

#[test]
fn path_that_drops_full_size_packets_is_stalled_until_a_probe_arrives() -> io::Result<()> {
    let (receiver, sender) = (start_node(1, 1450)?, start_node(2, u32::MAX)?);
    sender.network.set_members(&[&receiver.member]);
    let probe_for_stall = || {
        sender.network.probe_path(receiver.member.id);
        sender.network.take_segment_counts();
        sender.network.is_path_stalled(receiver.member.id)
    };
    wait_until("the stall was detected", probe_for_stall);
    // A connection that the receiver opens has no filter, and replaces that of the node with the higher id.
    let restarted = start_node(1, u32::MAX)?;
    restarted.network.set_members(&[&sender.member]);
    wait_until("the stall ended", || {
        restarted.network.connect_lanes(sender.member.id);
        !probe_for_stall()
    });
    Ok(())
}
