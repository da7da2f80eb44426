//! Reads the kernel's counts of sent and retransmitted TCP segments.

use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use socket2::Socket;

use crate::rpc::SegmentCounts;

/// The open connections to one peer, each with its totals at the last reading.
#[derive(Default)]
pub(super) struct SegmentMeter(Mutex<Vec<(Weak<Socket>, SegmentCounts)>>);

impl SegmentMeter {
    pub(super) fn add_socket(&self, socket: &Arc<Socket>) {
        let mut sockets = self.0.lock();
        sockets.retain(|(socket, _)| socket.strong_count() > 0);
        sockets.push((Arc::downgrade(socket), SegmentCounts::default()));
    }

    /// Returns the counts since the last call.
    pub(super) fn take_counts(&self) -> SegmentCounts {
        let take_difference = |(socket, known): &mut (Weak<Socket>, SegmentCounts)| {
            let totals = read_totals(&*socket.upgrade()?)?;
            let previous = std::mem::replace(known, totals);
            Some(SegmentCounts {
                sent_count: totals.sent_count.wrapping_sub(previous.sent_count),
                lost_count: totals.lost_count.wrapping_sub(previous.lost_count),
            })
        };
        self.0.lock().iter_mut().filter_map(take_difference).sum()
    }
}

/// Returns totals that wrap around, or `None` on a kernel that does not count duplicates (before Linux 4.19).
fn read_totals(socket: &Socket) -> Option<SegmentCounts> {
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
    (result == 0 && has_duplicate_count).then(|| SegmentCounts {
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
        meter.add_socket(&sender);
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
