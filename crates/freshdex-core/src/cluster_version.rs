//! The version that gates what the nodes of a cluster log, store and send.

use crate::error::{Error, Result};
use crate::operation::SemanticsVersion;

/// A durable cluster version. It never falls, and every member supports it. A node may still see an earlier one, so
/// data of earlier versions keeps arriving after it has risen. It is 0 until the node has a cluster state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// Adds [`SemanticsVersion::V3`].
    pub const V3: Self = Self(3);
    /// Adds [`SemanticsVersion::V4`], and every format, message and request that release 0.2.0 does not know.
    pub const V4: Self = Self(4);
    /// Adds [`SemanticsVersion::V5`], and every format, message and request that release 0.3.0 does not know.
    pub const V5: Self = Self(5);
    /// The newest version that this release supports.
    pub const CURRENT: Self = Self::V5;

    /// Returns the format version of states, catalogs and manifests. A release ignores unknown members, so it must be
    /// unable to read the objects of a cluster version that it does not support.
    pub fn get_envelope_version(self) -> u32 {
        match self.0 {
            ..=3 => 2,
            4 => 3,
            5.. => 4,
        }
    }

    /// Returns the newest semantics version that every member can apply.
    pub fn get_semantics(self) -> SemanticsVersion {
        match self.0 {
            ..=3 => SemanticsVersion::V3,
            4 => SemanticsVersion::V4,
            5.. => SemanticsVersion::V5,
        }
    }

    /// Refuses a definition that this version cannot represent.
    pub fn check_definition(self, definition: &crate::IndexDefinition) -> Result<()> {
        (definition.find_version_4_feature())
            .map_or(Ok(()), |feature| self.check_feature(Self::V4, &feature))
    }

    /// Refuses `feature`, which a request names, unless this version is at least `required_version`.
    pub fn check_feature(self, required_version: Self, feature: &str) -> Result<()> {
        if self >= required_version {
            return Ok(());
        }
        Err(Error::invalid_request(format!(
            "{feature} needs cluster version {}, but the cluster has version {}; upgrade all nodes first",
            required_version.0, self.0
        )))
    }
}
