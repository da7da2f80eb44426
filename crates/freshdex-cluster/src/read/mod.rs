//! Reads across shards at one timestamp.
//!
//! A query fetches a view from the coordinator after it starts, and reads every shard at the view's timestamp on a
//! replica that has applied that far. It therefore never waits for a write, and sees each batch whole or not at all.

pub(crate) mod call;
pub(crate) mod execute;
pub(crate) mod export;
mod scatter;
pub(crate) mod view;
pub(crate) mod window;
