//! Handles the dotted keys that a row stored before their object was mapped, from [`SemanticsVersion::V3`] on.
//!
//! A dotted key moves into its object unless that would displace a value, because the row does not record which
//! spelling is newer. A key that stays is indexed, and a patch of its field removes it.

use std::collections::BTreeMap;

use bumpalo::Bump;
use freshdex_core::Result;
use freshdex_core::json::{JsonReader, JsonValue, decode_text};
use freshdex_core::operation::{MemberName, SemanticsVersion, SourceValue};
use freshdex_core::schema::{FieldInput, Member, MemberId};
use freshdex_core::value::is_object;

use crate::array_patch::{is_array, rewrite_elements};
use crate::evaluator::{Evaluator, MemberMap, find_mapped_member};
use crate::node::{Node, NodeMembers};
use crate::node_key::NodeKey;
use crate::source::SourceMember;

/// The mapped objects within an object, by key.
#[derive(Default)]
pub struct MappedObjects<'a>(BTreeMap<&'a str, Self>);

impl<'s> MappedObjects<'s> {
    /// Returns the objects within `member` that have one of `inputs`, or whose path is in `added_paths`.
    fn new(
        member: &Member,
        inputs: impl Iterator<Item = &'s FieldInput>,
        added_paths: &[&'s str],
    ) -> Self {
        let mut root = Self::default();
        for mut keys in added_paths.iter().map(|path| path.split('.')) {
            if keys.next() == Some(&member.name) {
                keys.fold(&mut root, |objects, key| objects.0.entry(key).or_default());
            }
        }
        for input in inputs {
            let mut objects = &mut root;
            for key in &input.path[..input.path.len().saturating_sub(1)] {
                objects = objects.0.entry(key).or_default();
            }
        }
        root
    }

    /// Nests the dotted keys of an array's `element` at `path`, which starts with the member's name, and removes those
    /// that `patch` replaces. Returns whether a key has moved.
    pub fn prepare_element<'a>(
        &self,
        path: &str,
        element: &mut Node<'a>,
        patch: &Node<'_>,
        arena: &'a Bump,
    ) -> Result<bool> {
        let objects = (path.split('.').skip(1)).try_fold(self, |objects, key| objects.0.get(key));
        let (Some(objects), Node::Object(members), Node::Object(patch)) = (objects, element, patch)
        else {
            return Ok(false);
        };
        let has_moved = objects.nest_keys(members);
        objects.remove_patched_keys(members, patch, arena)?;
        Ok(has_moved)
    }

    /// Returns the mapped object that a dotted `key` starts with, and the remainder.
    fn split_key<'k>(&self, key: &'k str) -> Option<(&'k str, &'k str)> {
        (key.split_once('.')).filter(|(parent, _)| self.0.contains_key(parent))
    }

    fn has_dotted_key(&self, members: &NodeMembers<'_>) -> bool {
        members.keys().any(|key| self.split_key(key).is_some())
            || self.0.iter().any(|(&key, objects)| {
                let children = members.get(key).and_then(Node::get_members);
                children.is_some_and(|children| objects.has_dotted_key(children))
            })
    }

    /// Moves each dotted key into its object, which replaces a `null`. Returns whether one has moved.
    fn nest_keys(&self, members: &mut NodeMembers<'_>) -> bool {
        let mut has_moved = false;
        // The parts of a key would lose half of a surrogate pair.
        let is_dotted =
            |key: &NodeKey<'_>, _: &mut _| key.json.is_none() && self.split_key(key).is_some();
        for (key, node) in Vec::from_iter(members.extract_if(.., is_dotted)) {
            let (parent, child) = self.split_key(&key).expect("the key is dotted");
            let null = Node::Leaf(SourceValue::Json("null"));
            let target = members
                .entry(NodeKey::new(parent.to_owned()))
                .or_insert(null.clone());
            if *target == null {
                *target = Node::Object(NodeMembers::default());
            }
            match target {
                Node::Object(children) if !children.contains_key(child) => {
                    children.insert(NodeKey::new(child.to_owned()), node);
                    has_moved = true;
                }
                _ => drop(members.insert(key, node)),
            }
        }
        for (&key, objects) in &self.0 {
            if let Some(Node::Object(children)) = members.get_mut(key) {
                has_moved |= objects.nest_keys(children);
            }
        }
        has_moved
    }

    /// Removes the values of dotted keys that `patch` replaces. Returns whether there was one.
    fn remove_patched_keys<'a>(
        &self,
        members: &mut NodeMembers<'a>,
        patch: &NodeMembers<'_>,
        arena: &'a Bump,
    ) -> Result<bool> {
        let mut has_removed = remove_patched_values(
            members,
            (patch, self),
            &|key| self.split_key(key).is_some(),
            arena,
        )?;
        for (&key, objects) in &self.0 {
            if let (Some(Node::Object(children)), Some(Node::Object(patch))) =
                (members.get_mut(key), patch.get(key))
            {
                has_removed |= objects.remove_patched_keys(children, patch, arena)?;
            }
        }
        Ok(has_removed)
    }
}

static NO_OBJECTS: MappedObjects<'static> = MappedObjects(BTreeMap::new());

/// An object of a patch, with the mapped objects within it.
type PatchObject<'n, 'a> = (&'n NodeMembers<'a>, &'n MappedObjects<'n>);

/// Returns the node of `patch` at the path `key`, or the leaf that replaces an object above it, with the mapped objects
/// within that node. A dot only separates the name of a mapped object.
fn find_patch<'n, 'a>(
    (patch, objects): PatchObject<'n, 'a>,
    key: &str,
) -> Option<(&'n Node<'a>, &'n MappedObjects<'n>)> {
    let find_child = |key| Some((patch.get(key)?, objects.0.get(key).unwrap_or(&NO_OBJECTS)));
    find_child(key).or_else(|| {
        let (parent, child) = objects.split_key(key)?;
        let (node, objects) = find_child(parent)?;
        node.get_members().map_or(Some((node, objects)), |patch| {
            find_patch((patch, objects), child)
        })
    })
}

/// Removes what `patch` replaces from the `members` whose key passes `is_selected`. Returns whether there was any.
fn remove_patched_values<'a>(
    members: &mut NodeMembers<'a>,
    patch: PatchObject<'_, '_>,
    is_selected: &dyn Fn(&str) -> bool,
    arena: &'a Bump,
) -> Result<bool> {
    let mut has_removed = false;
    for (key, mut node) in std::mem::take(members) {
        let is_kept = match find_patch(patch, &key).filter(|_| is_selected(&key)) {
            None => true,
            Some((Node::Object(patch), objects)) => {
                let has_changed = remove_nested_values(&mut node, (patch, objects), arena)?;
                has_removed |= has_changed == Some(true);
                has_changed.is_some()
                    && node
                        .get_members()
                        .is_none_or(|children| !children.is_empty())
            }
            Some(_) => false,
        };
        has_removed |= !is_kept;
        members.extend(is_kept.then_some((key, node)));
    }
    Ok(has_removed)
}

/// Removes what `patch` replaces from an object, or from each object of an array. Returns whether there was any, or
/// `None` if `node` has no object.
fn remove_nested_values<'a>(
    node: &mut Node<'a>,
    patch: PatchObject<'_, '_>,
    arena: &'a Bump,
) -> Result<Option<bool>> {
    match node {
        Node::Object(children) => {
            remove_patched_values(children, patch, &|_| true, arena).map(Some)
        }
        &mut Node::Leaf(value @ SourceValue::Json(json)) if is_array(value) => {
            let mut has_removed = None;
            let mut output = Vec::new();
            rewrite_elements(
                &mut output,
                &mut JsonReader::new(json),
                arena,
                &mut |mut element| {
                    has_removed =
                        has_removed.max(remove_nested_values(&mut element, patch, arena)?);
                    Ok(element.to_value(arena))
                },
            )?;
            if has_removed == Some(true) {
                *node = Node::Leaf(SourceValue::Json(arena.alloc_str(decode_text(&output)?)));
            }
            Ok(has_removed)
        }
        _ => Ok(None),
    }
}

impl<'a> Evaluator<'a> {
    /// Returns the objects within a member into which dotted keys move. `added_paths` count as objects with a field.
    pub(crate) fn list_path_objects<'s>(
        &self,
        member_id: MemberId,
        added_paths: &[&'s str],
    ) -> MappedObjects<'s>
    where
        'a: 's,
    {
        let member = &self.schema.members[usize::from(member_id)];
        MappedObjects::new(
            member,
            self.schema.list_path_inputs(member, self.semantics),
            added_paths,
        )
    }

    /// Returns whether a member is, or has outside of arrays, a dotted key of an object with a live or pending field.
    pub fn has_dotted_key(&self, (name, value): SourceMember<'a>) -> Result<bool> {
        let schema = self.schema;
        let MemberName::Mapped(member_id) = name else {
            return Ok(matches!(
                find_mapped_member(schema, name),
                Some((_, Some(_)))
            ));
        };
        let member = &schema.members[usize::from(member_id)];
        self.has_key_of_objects(
            value,
            &MappedObjects::new(member, member.inputs.iter(), &[]),
        )
    }

    fn has_key_of_objects(
        &self,
        value: SourceValue<'a>,
        objects: &MappedObjects<'_>,
    ) -> Result<bool> {
        if objects.0.is_empty() || !is_object(value) {
            return Ok(false);
        }
        let node = self.parse_value(value)?;
        Ok(node
            .get_members()
            .is_some_and(|members| objects.has_dotted_key(members)))
    }

    /// Nests the dotted keys of `members` that displace no value. `added_paths` count as objects with a field.
    pub(crate) fn nest_dotted_keys(
        &self,
        members: &mut MemberMap<'a>,
        added_paths: &[&'a str],
    ) -> Result<()> {
        if self.semantics < SemanticsVersion::V3 {
            return Ok(());
        }
        self.edit_dotted_keys(members, added_paths, |_, objects, root| {
            Ok(objects.nest_keys(root))
        })
        .map(drop)
    }

    /// Removes the values of dotted keys that `patch` replaces. Returns whether there was one.
    pub(crate) fn remove_patched_keys(
        &self,
        members: &mut MemberMap<'a>,
        patch: &MemberMap<'a>,
        added_paths: &[&'a str],
    ) -> Result<bool> {
        self.edit_dotted_keys(members, added_paths, |member_id, objects, root| {
            let Some(&value) = patch.get(&MemberName::Mapped(member_id)) else {
                return Ok(false);
            };
            let key = self.get_member_key(MemberName::Mapped(member_id));
            let patch = NodeMembers::from_iter([(NodeKey::new(key), self.parse_value(value)?)]);
            objects.remove_patched_keys(root, &patch, self.arena)
        })
    }

    /// Calls `edit` for each mapped member with dotted keys, on an object of that member and its top-level dotted keys.
    /// `edit` and this function return whether they have changed anything.
    fn edit_dotted_keys(
        &self,
        members: &mut MemberMap<'a>,
        added_paths: &[&'a str],
        edit: impl Fn(MemberId, &MappedObjects<'_>, &mut NodeMembers<'a>) -> Result<bool>,
    ) -> Result<bool> {
        let mut names_by_member = BTreeMap::<_, Vec<_>>::new();
        for (&name, &value) in members.iter() {
            match (name, self.find_parent_member(name, added_paths)) {
                (_, Some(member_id)) => names_by_member.entry(member_id).or_default().push(name),
                (MemberName::Mapped(member_id), _)
                    if self.has_key_of_objects(
                        value,
                        &self.list_path_objects(member_id, added_paths),
                    )? =>
                {
                    names_by_member.entry(member_id).or_default();
                }
                _ => {}
            }
        }
        let mut has_changed = false;
        for (member_id, mut names) in names_by_member {
            let parent = MemberName::Mapped(member_id);
            names.push(parent);
            let objects = MappedObjects(
                [(
                    self.get_member_key(parent),
                    self.list_path_objects(member_id, added_paths),
                )]
                .into(),
            );
            let mut root = NodeMembers::default();
            for (&name, &value) in names.iter().filter_map(|name| members.get_key_value(name)) {
                root.insert(
                    NodeKey::new(self.get_member_key(name)),
                    self.parse_value(value)?,
                );
            }
            if !edit(member_id, &objects, &mut root)? {
                continue;
            }
            let get_value = |name| Some(root.get(self.get_member_key(name))?.to_value(self.arena));
            // The further levels may exceed the nesting limit.
            if matches!(get_value(parent), Some(SourceValue::Json(json)) if JsonValue::parse_text(json).is_err())
            {
                continue;
            }
            for name in names {
                members.remove(&name);
                members.extend(get_value(name).map(|value| (name, value)));
            }
            has_changed = true;
        }
        Ok(has_changed)
    }

    /// Returns the object that the dotted key `name` starts with, if that has a field or is in the sorted `added_paths`.
    fn find_parent_member(&self, name: MemberName<'_>, added_paths: &[&str]) -> Option<MemberId> {
        let MemberName::Unmapped(key) = name else {
            return None;
        };
        let (parent, _) = key.split_once('.')?;
        match added_paths.binary_search(&parent) {
            Ok(_) => self.schema.find_member(parent),
            Err(_) => Some(find_mapped_member(self.schema, name)?.0)
                .filter(|_| self.schema.has_field_below(parent, self.semantics)),
        }
    }

    pub fn get_member_key(&self, name: MemberName<'a>) -> &'a str {
        match name {
            MemberName::Mapped(id) => &self.schema.members[usize::from(id)].name,
            MemberName::Unmapped(key) => key,
        }
    }
}
