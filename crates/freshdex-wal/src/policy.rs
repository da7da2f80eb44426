//! Prototypes of other WAL policies, for the comparison in `journal/wal-policy.md`.
//!
//! Every process that opens a log must have the same `FRESHDEX_WAL_POLICY`: the stored objects do not name it.

use std::sync::LazyLock;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Policy {
    /// A slow PUT is sent again.
    Hedged,
    /// Only a failed request is sent again.
    Unhedged,
    /// Every segment is sent twice at once.
    Duplicated,
    /// An object holds its own segment and every earlier one that is not durable, each as one record.
    Repeated,
}

pub(crate) static POLICY: LazyLock<Policy> = LazyLock::new(|| match std::env::var("FRESHDEX_WAL_POLICY").as_deref() {
    Err(_) | Ok("hedged") => Policy::Hedged,
    Ok("unhedged") => Policy::Unhedged,
    Ok("duplicated") => Policy::Duplicated,
    Ok("repeated") => Policy::Repeated,
    Ok(other) => panic!("FRESHDEX_WAL_POLICY is {other:?}, expected hedged, unhedged, duplicated or repeated"),
});
