//! Finds the inputs of a member below each key of its JSON, in a time per key that does not grow with the mapping.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use crate::schema::FieldInput;

/// A scan of this many inputs is cheaper than a map.
const MAX_SCANNED_INPUT_COUNT: usize = 16;
/// This many scans cost about as much as grouping all inputs.
const MAX_SCAN_COUNT: u32 = 32;

/// The inputs whose paths share a prefix, in their original order. Its subtrees are built when keys need them.
pub(super) struct InputTree<'s> {
    pub inputs: SmallVec<[&'s FieldInput; 8]>,
    /// The length of the shortest path.
    min_depth: usize,
    subtrees: BTreeMap<&'s str, InputTree<'s>>,
    scan_count: u32,
}

impl<'s> InputTree<'s> {
    #[inline]
    pub fn new(inputs: impl IntoIterator<Item = &'s FieldInput>) -> Self {
        let mut tree = Self {
            inputs: SmallVec::new(),
            min_depth: usize::MAX,
            subtrees: BTreeMap::new(),
            scan_count: 0,
        };
        inputs.into_iter().for_each(|input| tree.push_input(input));
        tree
    }

    #[inline]
    pub fn push_input(&mut self, input: &'s FieldInput) {
        self.min_depth = self.min_depth.min(input.path.len());
        self.inputs.push(input);
    }

    /// Yields the inputs that end at the shared prefix, which has `depth` segments.
    #[inline]
    pub fn list_leaves(&self, depth: usize) -> impl Iterator<Item = &'s FieldInput> {
        let inputs = match self.min_depth == depth {
            true => &self.inputs[..],
            false => &[],
        };
        (inputs.iter().copied()).filter(move |input| input.path.len() == depth)
    }

    /// Passes the inputs that have `segment` after the shared prefix to `visit`. There may be none.
    #[inline]
    pub fn visit_subtree<T>(
        &mut self,
        depth: usize,
        segment: &str,
        visit: impl FnOnce(&mut Self) -> T,
    ) -> T {
        if self.inputs.len() <= MAX_SCANNED_INPUT_COUNT {
            return visit(&mut self.scan_inputs(depth, segment));
        }
        if self.scan_count <= MAX_SCAN_COUNT && !self.subtrees.contains_key(segment) {
            self.add_subtree(depth, segment);
        }
        match self.subtrees.get_mut(segment) {
            Some(subtree) => visit(subtree),
            None => visit(&mut Self::new([])),
        }
    }

    #[inline]
    fn scan_inputs(&self, depth: usize, segment: &str) -> Self {
        let inputs = self.inputs.iter().copied();
        Self::new(inputs.filter(|input| input.path.get(depth).is_some_and(|name| name == segment)))
    }

    /// After [`MAX_SCAN_COUNT`] calls, it adds all subtrees.
    fn add_subtree(&mut self, depth: usize, segment: &str) {
        self.scan_count += 1;
        if self.scan_count <= MAX_SCAN_COUNT {
            let subtree = self.scan_inputs(depth, segment);
            if let Some(first) = subtree.inputs.first() {
                self.subtrees.insert(&first.path[depth], subtree);
            }
            return;
        }
        self.subtrees.clear();
        for &input in &self.inputs {
            if let Some(name) = input.path.get(depth) {
                (self.subtrees.entry(name))
                    .or_insert_with(|| Self::new([]))
                    .push_input(input);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_cause_a_bounded_number_of_scans() {
        let inputs = Vec::from_iter((0..200).map(|field_id| FieldInput {
            path: vec![(field_id % 100).to_string()],
            field_id,
        }));
        let mut tree = InputTree::new(&inputs);
        for number in (0..1000).chain(0..1000) {
            let field_ids = tree.visit_subtree(0, &number.to_string(), |subtree| {
                Vec::from_iter(subtree.list_leaves(1).map(|input| input.field_id))
            });
            match number < 100 {
                true => assert_eq!(field_ids, [number, number + 100]),
                false => assert!(field_ids.is_empty()),
            }
        }
        assert_eq!(tree.scan_count, MAX_SCAN_COUNT + 1);
    }
}
