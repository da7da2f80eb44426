//! A client connection that acknowledges received data at once.
//!
//! Linux delays an ACK by 40 ms or more in the hope of sending it with the reply, which here is late on purpose. A
//! client that uses BBR then underestimates the bandwidth and paces its next bodies, sometimes for longer than the
//! injected latency (`journal/store-backend.md`).

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;

/// Disables Nagle's algorithm and delayed ACKs on `stream`.
pub(crate) fn configure_connection(stream: TcpStream) -> impl AsyncRead + AsyncWrite + Unpin {
    let _ = stream.set_nodelay(true);
    let (reader, writer) = stream.into_split();
    tokio::io::join(QuickAckReader(reader), writer)
}

struct QuickAckReader(OwnedReadHalf);

impl AsyncRead for QuickAckReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = ready!(Pin::new(&mut self.0).poll_read(context, buffer));
        // The kernel clears this option by itself, so it is set after every read.
        #[cfg(target_os = "linux")]
        let _ = self.0.as_ref().set_quickack(true);
        Poll::Ready(result)
    }
}
