//! The version of what a logged operation means.

/// The rules by which an operation was validated and by which every replica applies it.
///
/// The WAL holds requests, and each replay decides them again. A change to the result of any operation, or to the
/// value that a field takes from a member, therefore needs a new version, and the old versions keep their behavior.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub enum SemanticsVersion {
    V1 = 0,
    /// Adds the statuses `Noop`, `RowTooLarge` and `Overloaded`. A later
    /// operation never shortens the retention of a delete.
    V2 = 1,
    /// Corrects results of [`Self::V2`], as `docs/formats/cluster.md` lists. It needs cluster version 3.
    V3 = 2,
    /// Changes results of [`Self::V3`], as `docs/formats/cluster.md` lists. It needs cluster version 4.
    V4 = 3,
    /// Corrects results of [`Self::V4`], as `docs/formats/cluster.md` lists. It needs cluster version 5.
    V5 = 4,
}

impl SemanticsVersion {
    /// The newest version, which `encode_operation` writes. A gateway replaces it by that of
    /// `ClusterVersion::get_semantics`.
    pub const CURRENT: Self = Self::V5;
}
