//! Finds a member of a large schema by its name in constant time.

use std::fmt;
use std::sync::OnceLock;

use foldhash::HashMap;

use crate::schema::{Member, MemberId};

/// Up to this many members, comparing each name is faster than hashing.
const MAX_SCANNED_MEMBER_COUNT: usize = 16;

/// A cache, which is built at its first use and is not part of a schema's value. Replace it when the members change.
#[derive(Default)]
pub(crate) struct MemberIndex(OnceLock<HashMap<String, MemberId>>);

impl MemberIndex {
    #[inline]
    pub fn find_member(&self, members: &[Member], name: &str) -> Option<MemberId> {
        if members.len() <= MAX_SCANNED_MEMBER_COUNT {
            return scan_members(members, name);
        }
        let names = members.iter().map(|member| member.name.clone());
        let ids = self.0.get_or_init(|| names.zip(0..).collect());
        debug_assert_eq!(ids.len(), members.len());
        ids.get(name).copied()
    }
}

/// Needs no index, so it suits `members` that still grow.
#[inline]
pub(crate) fn scan_members(members: &[Member], name: &str) -> Option<MemberId> {
    let index = members.iter().position(|member| member.name == name)?;
    Some(index as MemberId)
}

impl Clone for MemberIndex {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for MemberIndex {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl fmt::Debug for MemberIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("MemberIndex")
    }
}

#[cfg(test)]
mod tests {
    use crate::mapping::parse_index_definition;

    #[test]
    fn each_member_of_a_small_and_of_a_large_schema_is_found() {
        for member_count in [3, 300] {
            let properties: Vec<_> = (0..member_count)
                .map(|index| format!(r#""f{index}": {{"type": "long"}}"#))
                .collect();
            let body = format!(
                r#"{{"mappings": {{"properties": {{{}}}}}}}"#,
                properties.join(",")
            );
            let schema = parse_index_definition("rows", body.as_bytes())
                .unwrap()
                .schema;
            for (member_id, member) in (0..).zip(&schema.members) {
                assert_eq!(schema.find_member(&member.name), Some(member_id));
            }
            assert_eq!(
                (schema.members.len(), schema.find_member("f")),
                (member_count, None)
            );
        }
    }
}
