//! Reads the kernel's counts of sent and retransmitted TCP segments.

use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use socket2::Socket;

use crate::rpc::{Lane, SegmentCounts};

/// More than an Ethernet frame holds.
pub(super) const PROBE_BYTES: usize = 2048;

/// A connection is stalled after this many retransmission timeouts in a row, which take at least 0.6 s.
const STALL_TIMEOUT_COUNT: u8 = 2;

/// A connection is read this many times after its last message, which covers its timeout for acknowledgements.
const READING_COUNT_PER_MESSAGE: u8 = 24;

/// The open connections to one peer.
#[derive(Default)]
pub(super) struct SegmentMeter {
    sockets: Mutex<Vec<MeteredSocket>>,
    /// Per lane. Reading all idle connections would take system calls in proportion to the square of the nodes.
    remaining_reading_counts: [AtomicU8; Lane::ALL.len()],
    /// Outlasts a connection, because its replacement works until its first large packet.
    is_stalled: AtomicBool,
}

struct MeteredSocket {
    socket: Weak<Socket>,
    lane: Lane,
    /// At the last reading.
    totals: SocketTotals,
}

#[derive(Clone, Copy, Default)]
struct SocketTotals {
    sent_count: i32,
    lost_count: i32,
    acknowledged_bytes: u64,
    /// The retransmission timeouts since the last acknowledgement of new data.
    timeout_count: u8,
}

impl SegmentMeter {
    pub(super) fn add_socket(&self, socket: &Arc<Socket>, lane: Lane) {
        self.record_message(lane);
        let mut sockets = self.sockets.lock();
        sockets.retain(|metered| metered.socket.strong_count() > 0);
        sockets.push(MeteredSocket {
            socket: Arc::downgrade(socket),
            lane,
            totals: read_totals(socket).unwrap_or_default(),
        });
    }

    pub(super) fn record_message(&self, lane: Lane) {
        let count = &self.remaining_reading_counts[lane as usize];
        // An unconditional store would move the cache line between the threads that send.
        if count.load(Relaxed) != READING_COUNT_PER_MESSAGE {
            count.store(READING_COUNT_PER_MESSAGE, Relaxed);
        }
    }

    pub(super) fn has_socket(&self, lane: Lane) -> bool {
        let is_open =
            |metered: &MeteredSocket| metered.lane == lane && metered.socket.strong_count() > 0;
        self.sockets.lock().iter().any(is_open)
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.is_stalled.load(Relaxed)
    }

    /// Returns the counts since the last call.
    pub(super) fn take_counts(&self) -> SegmentCounts {
        let (mut has_timeouts, mut has_delivered) = (false, false);
        let is_lane_active = (self.remaining_reading_counts.each_ref()).map(|count| {
            count
                .fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1))
                .is_ok()
        });
        if !is_lane_active.contains(&true) {
            return SegmentCounts::default();
        }
        let take_difference = |metered: &mut MeteredSocket| {
            let totals = read_totals(&*metered.socket.upgrade()?)?;
            let previous = std::mem::replace(&mut metered.totals, totals);
            has_timeouts |= totals.timeout_count >= STALL_TIMEOUT_COUNT;
            has_delivered |= metered.lane == Lane::Write
                && totals.acknowledged_bytes >= previous.acknowledged_bytes + PROBE_BYTES as u64;
            Some(SegmentCounts {
                sent_count: totals.sent_count.wrapping_sub(previous.sent_count),
                lost_count: totals.lost_count.wrapping_sub(previous.lost_count),
            })
        };
        let counts = self
            .sockets
            .lock()
            .iter_mut()
            .filter(|metered| is_lane_active[metered.lane as usize])
            .filter_map(take_difference)
            .sum();
        if has_timeouts || has_delivered {
            self.is_stalled.store(has_timeouts, Relaxed);
        }
        counts
    }
}

/// Returns totals that wrap around, or `None` on a kernel that does not count duplicates (before Linux 4.19).
fn read_totals(socket: &Socket) -> Option<SocketTotals> {
    // SAFETY: `tcp_info` consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut size_bytes = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the descriptor is open, and the kernel writes at most `size_bytes` to `info`.
    let result = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut size_bytes,
        )
    };
    let has_duplicate_count =
        size_bytes as usize > std::mem::offset_of!(libc::tcp_info, tcpi_dsack_dups);
    (result == 0 && has_duplicate_count).then(|| SocketTotals {
        acknowledged_bytes: info.tcpi_bytes_acked,
        timeout_count: info.tcpi_retransmits,
        sent_count: info.tcpi_data_segs_out.cast_signed(),
        lost_count: (info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups)).cast_signed(),
    })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::time::Duration;

    use socket2::{SockFilter, SockRef};

    use super::*;

    #[test]
    fn segment_that_the_receiver_drops_is_counted_as_lost() -> std::io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let sender = Arc::new(Socket::from(TcpStream::connect(listener.local_addr()?)?));
        let (mut receiver, _) = listener.accept()?;
        let meter = SegmentMeter::default();
        meter.add_socket(&sender, Lane::Write);
        assert_eq!(meter.take_counts(), SegmentCounts::default());

        let drop_packet = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        SockRef::from(&receiver).attach_filter(&[drop_packet])?;
        (&*sender).write_all(b"x")?;
        while read_totals(&sender).unwrap().lost_count == 0 {
            std::thread::sleep(Duration::from_millis(10));
        }
        SockRef::from(&receiver).detach_filter()?;
        receiver.read_exact(&mut [0])?;
        let counts = meter.take_counts();
        assert_eq!(counts.sent_count, counts.lost_count + 1);
        assert_eq!(meter.take_counts(), SegmentCounts::default());
        Ok(())
    }
}
