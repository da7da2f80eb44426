//! HTTP/1.1 framing on `httparse`: request heads, bodies and responses.
//!
//! With thousands of connections, each request finds its connection's memory outside the CPU caches. So a connection
//! has no buffer between requests, and a head is a few slices instead of a map. `journal/request-parsing.md` compares
//! this with hyper.
//!
//! Invariant: a request whose length is ambiguous or whose body is not read to its end is the last of its connection,
//! so body bytes are never taken for a request.

mod connection;
mod head;

pub use connection::{Connection, Stream, Traffic};
pub use head::RequestHead;
