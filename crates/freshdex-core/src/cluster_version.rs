//! The version that gates what the nodes of a cluster log, store and send.

use crate::operation::SemanticsVersion;

/// A durable cluster version. It never falls, and every member supports it. A node may still see an earlier one, so
/// data of earlier versions keeps arriving after it has risen. It is 0 until the node has a cluster state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    pub const V2: Self = Self(2);
    /// Adds [`SemanticsVersion::V3`].
    pub const V3: Self = Self(3);
    /// The newest version that this release supports.
    pub const CURRENT: Self = Self::V3;

    /// Returns the newest semantics version that every member can apply.
    pub fn get_semantics(self) -> SemanticsVersion {
        match self >= Self::V3 {
            true => SemanticsVersion::V3,
            false => SemanticsVersion::V2,
        }
    }
}
