//! The inputs that all steps of an evaluation share, and the names of a row's members in the current schema.

use std::collections::BTreeMap;

use bumpalo::Bump;
use freshdex_core::json::{JsonValue, decode_text, write_string};
use freshdex_core::operation::{MemberName, SemanticsVersion, SourceValue};
use freshdex_core::schema::MemberId;
use freshdex_core::search::SourceFilter;
use freshdex_core::value::{is_object, write_source_json};
use freshdex_core::{Error, Result, Schema};

use crate::node::Node;
use crate::source::SourceMember;

pub type MemberMap<'a> = BTreeMap<MemberName<'a>, SourceValue<'a>>;

#[derive(Clone, Copy)]
pub struct Evaluator<'a> {
    pub schema: &'a Schema,
    /// That of the operation.
    pub semantics: SemanticsVersion,
    /// Receives the values that an evaluation creates.
    pub arena: &'a Bump,
}

/// Returns the member that `schema` has for the unmapped `name`, and the remainder of a dotted name.
pub fn find_mapped_member<'a>(
    schema: &Schema,
    name: MemberName<'a>,
) -> Option<(MemberId, Option<&'a str>)> {
    let MemberName::Unmapped(name) = name else {
        return None;
    };
    let Some((parent, child)) = name.split_once('.') else {
        return Some((schema.find_member(name)?, None));
    };
    let member_id = schema.find_member(parent)?;
    let first_input = schema.members[usize::from(member_id)].inputs.first()?;
    (!first_input.path.is_empty()).then_some((member_id, Some(child)))
}

impl<'a> Evaluator<'a> {
    pub fn parse_value(&self, value: SourceValue<'a>) -> Result<Node<'a>> {
        Node::parse_value(value, self.semantics, self.arena)
    }

    /// Returns whether the top-level key `name` is dotted, and a new row would store it in its nested form.
    pub fn is_path_key(&self, name: MemberName<'_>) -> bool {
        match name {
            MemberName::Unmapped(key) if self.semantics >= SemanticsVersion::V4 => (key
                .split_once('.'))
            .is_some_and(|(parent, _)| self.schema.nests_dotted_keys(parent, self.semantics)),
            _ => matches!(find_mapped_member(self.schema, name), Some((_, Some(_)))),
        }
    }

    /// Returns `members`, which may be from an earlier schema, with the names and the nesting of the current one.
    pub fn upgrade_members(&self, members: &[SourceMember<'a>]) -> Result<MemberMap<'a>> {
        let mut members = self.rename_members(members)?;
        self.nest_dotted_keys(&mut members, &[])?;
        Ok(members)
    }

    /// Nests the dotted keys of a row's renamed `members` before `patch` is merged into them.
    ///
    /// From [`SemanticsVersion::V5`] on, they stay until after a patch that an earlier schema has left with such keys,
    /// which must replace the row's.
    pub fn nest_before_patch(
        &self,
        members: &mut MemberMap<'a>,
        patch: &[SourceMember<'a>],
    ) -> Result<()> {
        if self.semantics >= SemanticsVersion::V5
            && self.upgrade_members(patch)? != self.rename_members(patch)?
        {
            return Ok(());
        }
        self.nest_dotted_keys(members, &[])
    }

    /// Returns `members` under the names that they have in the current schema.
    ///
    /// Before [`SemanticsVersion::V3`], a dotted key replaces the value in its object. It keeps its name if that member
    /// is not an object.
    pub fn rename_members(&self, members: &[SourceMember<'a>]) -> Result<MemberMap<'a>> {
        let mut renamed = MemberMap::new();
        let mut dotted_members = Vec::new();
        for &(name, value) in members {
            match find_mapped_member(self.schema, name) {
                None => drop(renamed.insert(name, value)),
                Some((member_id, None)) => {
                    renamed.insert(MemberName::Mapped(member_id), value);
                }
                Some((member_id, Some(child))) => {
                    dotted_members.push((MemberName::Mapped(member_id), child, (name, value)))
                }
            }
        }
        if self.semantics >= SemanticsVersion::V3 {
            renamed.extend(dotted_members.into_iter().map(|(.., member)| member));
            return Ok(renamed);
        }
        for (parent, child, (name, value)) in dotted_members {
            if renamed.get(&parent).is_none_or(|&value| is_object(value))
                && let Some(object) = self.create_object(child, value)?
            {
                self.merge_member(&mut renamed, (parent, object))?;
            } else {
                renamed.insert(name, value);
            }
        }
        Ok(renamed)
    }

    /// Returns an object with one member, or `None` if the further level exceeds the nesting limit.
    pub fn create_object(
        &self,
        key: &str,
        value: SourceValue<'_>,
    ) -> Result<Option<SourceValue<'a>>> {
        let mut json = b"{".to_vec();
        write_string(&mut json, key);
        json.push(b':');
        write_source_json(&mut json, value);
        json.push(b'}');
        let json = &*self.arena.alloc_str(decode_text(&json)?);
        Ok(JsonValue::parse_text(json)
            .is_ok()
            .then_some(SourceValue::Json(json)))
    }

    /// Returns the JSON object of `members` after `filter`, whose matching is added to `work_bytes`.
    pub fn write_source(
        &self,
        members: &[SourceMember<'_>],
        filter: &SourceFilter,
        work_bytes: &mut usize,
    ) -> Result<String> {
        let meter = &mut |added_bytes| {
            *work_bytes += added_bytes;
            Ok(())
        };
        let mut json = vec![b'{'];
        for &(name, value) in members {
            let name = match name {
                MemberName::Mapped(member_id) => &self.schema.members[usize::from(member_id)].name,
                MemberName::Unmapped(name) => name,
            };
            let selection = filter.select_metered_member(name, meter)?;
            filter.write_metered_member(
                &mut json,
                name,
                selection,
                value,
                self.semantics,
                meter,
            )?;
        }
        json.push(b'}');
        String::from_utf8(json)
            .map_err(|error| Error::internal(format!("source is not UTF-8: {error}")))
    }
}
