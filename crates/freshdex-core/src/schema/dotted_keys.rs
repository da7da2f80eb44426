//! Decides which dotted keys are paths, from semantics version 4 on.

use super::{Dynamic, FieldInput, Member, Schema};
use crate::semantics_version::SemanticsVersion;

impl Schema {
    /// Returns whether a dotted key that starts with the object at `path` is a path into that object, which a row stores
    /// in its nested form. That holds if the object has a mapped field, or if `dynamic` lets it gain one.
    ///
    /// Invariant: it then holds for each parent too, and a field that a document adds does not change it for an object.
    pub fn nests_dotted_keys(&self, path: &str, semantics: SemanticsVersion) -> bool {
        self.has_field_below(path, semantics)
            || self.may_add_fields_to(path)
            || self.has_dynamic_object_below(path)
    }

    pub fn has_field_below(&self, path: &str, semantics: SemanticsVersion) -> bool {
        let mut names = path.split('.');
        let Some(member_id) = names.next().and_then(|name| self.find_member(name)) else {
            return false;
        };
        let depth = names.clone().count();
        self.list_path_inputs(&self.members[usize::from(member_id)], semantics)
            .any(|input| input.path.len() > depth && names.clone().eq(&input.path[..depth]))
    }

    /// Iterates over the inputs of `member` that make a dotted key a path. From [`SemanticsVersion::V5`] on, a pending one
    /// does not, because its rebuild can still fail.
    pub fn list_path_inputs<'a>(
        &'a self,
        member: &'a Member,
        semantics: SemanticsVersion,
    ) -> impl Iterator<Item = &'a FieldInput> {
        let has_all = semantics < SemanticsVersion::V5 || self.pending_mapping.is_none();
        (member.inputs.iter()).filter(move |input| has_all || !self.is_pending_input(input))
    }

    /// `dynamic: strict` counts, because it stores no key that it does not map.
    fn may_add_fields_to(&self, path: &str) -> bool {
        let mut dynamic = self.get_root_dynamic();
        let ends = path.match_indices('.').map(|(offset, _)| offset);
        for prefix in ends.chain([path.len()]).map(|end| &path[..end]) {
            match self.objects.get(prefix) {
                _ if prefix.is_empty() || prefix.ends_with('.') => return false,
                Some(object) if object.is_enabled => dynamic = object.dynamic.unwrap_or(dynamic),
                None if self.find_field(prefix).is_none() => {}
                _ => return false,
            }
        }
        dynamic != Dynamic::False
    }

    fn has_dynamic_object_below(&self, path: &str) -> bool {
        let prefix = [path, "."].concat();
        (self.objects.range(prefix.clone()..))
            .take_while(|(child_path, _)| child_path.starts_with(&prefix))
            .any(|(_, object)| {
                object.is_enabled && object.dynamic.is_some_and(|mode| mode != Dynamic::False)
            })
    }
}
