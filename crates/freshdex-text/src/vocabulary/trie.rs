//! A set of terms as a byte trie that only grows. A path without a branch is one edge, which points into the terms' text.
//!
//! Invariant: a copy of an edge stays valid, and leads to at least the terms that it led to when it was copied. A node's
//! edges are appended in place or moved to a larger range, and the old range is never reused. So insertions can happen
//! between the steps of a [`Traversal`].

use std::ops::Range;

use memchr::memmem::Finder;
use smallvec::SmallVec;

use super::chunked_list::ChunkedList;
use crate::prefetch::prefetch_element;

/// Follows each term in the text. No indexed term contains it.
const SEPARATOR: u8 = 0;
/// The automaton transitions in one step of a traversal.
pub const STEP_TRANSITION_COUNT: usize = 4096;
/// The text that one step of a substring search reads, in at most the same time.
const STEP_TEXT_BYTES: usize = 32 << 10;

pub type TermBytes = SmallVec<[u8; 16]>;

/// Accepts terms byte by byte.
pub trait Automaton {
    type State: Copy;
    type Output;

    fn get_start_state(&mut self) -> Self::State;
    /// Returns `None` if no accepted term continues with `byte`.
    fn compute_next_state(&mut self, state: Self::State, byte: u8) -> Option<Self::State>;
    /// Returns `None` unless the term that ends in `state` is accepted.
    fn compute_output(&mut self, state: Self::State) -> Option<Self::Output>;
}

#[derive(Clone, Copy, Default)]
struct Edge {
    label: u8,
    /// Whether the edge leads to one term, whose remaining bytes are its range of the text. Otherwise that range has
    /// the edges of a node, and room for the next power of two.
    is_leaf: bool,
    length: u16,
    start: u32,
}

impl Edge {
    #[inline]
    fn get_range(self) -> Range<usize> {
        self.start as usize..self.start as usize + usize::from(self.length)
    }
}

/// Each term is stored with its [`SEPARATOR`], so none is a prefix of another and each has a leaf.
pub struct Trie {
    /// The first leads to the root.
    edges: ChunkedList<Edge>,
    text: ChunkedList<u8>,
    term_count: usize,
}

impl Default for Trie {
    fn default() -> Self {
        let mut edges = ChunkedList::default();
        edges.append_range(1);
        Self {
            edges,
            text: ChunkedList::default(),
            term_count: 0,
        }
    }
}

impl Trie {
    pub fn get_term_count(&self) -> usize {
        self.term_count
    }

    pub fn get_size_bytes(&self) -> usize {
        self.edges.get_size_bytes() + self.text.get_size_bytes()
    }

    /// Has no effect if the trie has `term`. Returns `None` if `term` exceeds 64 KiB or the trie its 32-bit offsets.
    pub fn insert_term(&mut self, term: &[u8]) -> Option<()> {
        let mut parent_index = 0;
        for (depth, &label) in term.iter().chain(&[SEPARATOR]).enumerate() {
            let mut parent = self.edges[parent_index];
            if parent.is_leaf {
                let tail = &self.text[parent.get_range()];
                if tail.split_last()?.1 == &term[depth..] {
                    break;
                }
                let child = Edge {
                    label: tail[0],
                    length: parent.length - 1,
                    start: parent.start + 1,
                    ..parent
                };
                parent = self.append_edge(
                    Edge {
                        length: 0,
                        start: 0,
                        ..parent
                    },
                    child,
                )?;
                self.edges[parent_index] = parent;
            }
            let children = &self.edges[parent.get_range()];
            if let Some(index) = children.iter().position(|edge| edge.label == label) {
                parent_index = parent.start as usize + index;
                continue;
            }
            let length = u16::try_from(term.len() - depth).ok()?;
            let range = self.text.append_range(term.len() + 1)?;
            let end = range.end as u32;
            self.text[range.start..range.end - 1].copy_from_slice(term);
            self.text[range.end - 1] = SEPARATOR;
            let child = Edge {
                label,
                is_leaf: true,
                length,
                start: end - u32::from(length),
            };
            self.edges[parent_index] = self.append_edge(parent, child)?;
            self.term_count += 1;
            break;
        }
        Some(())
    }

    /// Returns `parent` with a further `child`.
    fn append_edge(&mut self, mut parent: Edge, child: Edge) -> Option<Edge> {
        let children = parent.get_range();
        if children.is_empty() || children.len().is_power_of_two() {
            let range = self.edges.append_range((2 * children.len()).max(1))?;
            parent.start = range.start as u32;
            for (source, target) in children.zip(range) {
                self.edges[target] = self.edges[source];
            }
        }
        self.edges[parent.get_range().end] = child;
        Some(Edge {
            is_leaf: false,
            length: parent.length + 1,
            ..parent
        })
    }

    /// Appends the terms with the needle of `finder` in one step's text from offset `start` on, which is 0 or a result.
    /// Returns the start of the next step, if any.
    pub fn find_substring(
        &self,
        finder: &Finder,
        start: usize,
        terms: &mut Vec<TermBytes>,
    ) -> Option<usize> {
        let tail = self.text.get_chunk_tail(start);
        let find_term_end = |offset| Some(offset + memchr::memchr(SEPARATOR, tail.get(offset..)?)?);
        let text = &tail[..find_term_end(STEP_TEXT_BYTES).map_or(tail.len(), |end| end + 1)];
        let mut offset = 0;
        while let Some(distance) = finder.find(&text[offset..])
            && let Some(term_end) = find_term_end(offset + distance)
        {
            let term_start = memchr::memrchr(SEPARATOR, &text[..term_end]).map_or(0, |end| end + 1);
            terms.push(TermBytes::from_slice(&text[term_start..term_end]));
            offset = term_end + 1;
        }
        self.text.find_element(start + text.len())
    }
}

/// A depth-first intersection of a trie with an automaton. It finds each accepted term that precedes its start once.
pub struct Traversal<A: Automaton> {
    automaton: A,
    /// Edges to nodes, each with the node's depth and the state in it.
    stack: Vec<(Edge, usize, A::State)>,
    /// The labels from the edge to the root on.
    path: Vec<u8>,
}

impl<A: Automaton> Traversal<A> {
    pub fn new(trie: &Trie, mut automaton: A) -> Self {
        Self {
            stack: vec![(trie.edges[0], 0, automaton.get_start_state())],
            automaton,
            path: Vec::new(),
        }
    }

    /// Appends the terms that about [`STEP_TRANSITION_COUNT`] transitions find. Returns false after the last step.
    pub fn run_step(&mut self, trie: &Trie, matches: &mut Vec<(TermBytes, A::Output)>) -> bool {
        let automaton = &mut self.automaton;
        let mut transition_count = 0;
        while transition_count < STEP_TRANSITION_COUNT {
            let Some((parent, depth, state)) = self.stack.pop() else {
                return false;
            };
            self.path.truncate(depth);
            self.path.push(parent.label);
            transition_count += usize::from(parent.length);
            for &edge in &trie.edges[parent.get_range()] {
                let next_state = match edge.label {
                    SEPARATOR => Some(state),
                    label => automaton.compute_next_state(state, label),
                };
                let Some(next_state) = next_state else {
                    continue;
                };
                let range = edge.get_range();
                if !edge.is_leaf {
                    let children = &trie.edges[range];
                    prefetch_element(children, 0);
                    prefetch_element(children, children.len() - 1);
                    self.stack.push((edge, depth + 1, next_state));
                    continue;
                }
                let last_state =
                    (range.start..range.end - 1).try_fold(next_state, |state, offset| {
                        transition_count += 1;
                        automaton.compute_next_state(state, trie.text[offset])
                    });
                if let Some(output) = last_state.and_then(|state| automaton.compute_output(state)) {
                    // The text has the whole term too, but most leaves would miss the cache only for that.
                    let mut term = TermBytes::from_slice(&self.path[1..]);
                    if edge.label != SEPARATOR {
                        term.push(edge.label);
                        term.extend_from_slice(&trie.text[range.start..range.end - 1]);
                    }
                    matches.push((term, output));
                }
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    struct AnyTerm;

    impl Automaton for AnyTerm {
        type State = usize;
        type Output = usize;

        fn get_start_state(&mut self) -> usize {
            0
        }

        fn compute_next_state(&mut self, length: usize, _: u8) -> Option<usize> {
            Some(length + 1)
        }

        fn compute_output(&mut self, length: usize) -> Option<usize> {
            Some(length)
        }
    }

    fn insert_random_terms(
        rng: &mut StdRng,
        trie: &mut Trie,
        terms: &mut BTreeSet<TermBytes>,
        count: usize,
    ) {
        for _ in 0..count {
            let length = rng.random_range(1..14);
            let term = TermBytes::from_iter((0..length).map(|_| rng.random_range(b'a'..b'g')));
            trie.insert_term(&term).unwrap();
            terms.insert(term);
        }
        assert_eq!(trie.get_term_count(), terms.len());
    }

    #[test]
    fn traversal_finds_each_earlier_term_once_despite_insertions_between_its_steps() {
        let rng = &mut StdRng::seed_from_u64(1);
        let (mut trie, mut terms) = (Trie::default(), BTreeSet::new());
        insert_random_terms(rng, &mut trie, &mut terms, 20_000);
        let earlier_terms = terms.clone();
        let mut traversal = Traversal::new(&trie, AnyTerm);
        let mut matches = Vec::new();
        while traversal.run_step(&trie, &mut matches) {
            insert_random_terms(rng, &mut trie, &mut terms, 1000);
        }
        assert!(matches.iter().all(|(term, length)| term.len() == *length));
        let actual = BTreeSet::from_iter(matches.iter().map(|(term, _)| term.clone()));
        assert_eq!(actual.len(), matches.len());
        assert!(earlier_terms.is_subset(&actual) && actual.is_subset(&terms));
    }

    #[test]
    fn terms_at_the_ends_of_chunks_are_found() {
        let create_term = |number: usize| {
            TermBytes::from_slice(format!("{number:x}-{}", "a".repeat(number % 29)).as_bytes())
        };
        let terms = BTreeSet::from_iter((0..200_000).map(create_term));
        let mut trie = Trie::default();
        for term in terms.iter().chain(&terms) {
            trie.insert_term(term).unwrap();
        }
        assert_eq!(trie.get_term_count(), terms.len());
        let (mut traversal, mut matches) = (Traversal::new(&trie, AnyTerm), Vec::new());
        while traversal.run_step(&trie, &mut matches) {}
        let (mut found_terms, mut next_start) = (Vec::new(), Some(0));
        while let Some(start) = next_start {
            next_start = trie.find_substring(&Finder::new("-"), start, &mut found_terms);
        }
        for mut actual in [
            found_terms,
            Vec::from_iter(matches.into_iter().map(|(term, _)| term)),
        ] {
            actual.sort();
            assert!(actual.iter().eq(&terms));
        }
    }

    #[test]
    fn substring_search_equals_a_filter_of_all_terms() {
        let rng = &mut StdRng::seed_from_u64(1);
        let (mut trie, mut terms) = (Trie::default(), BTreeSet::new());
        insert_random_terms(rng, &mut trie, &mut terms, 20_000);
        for needle in ["a", "ff", "abca"] {
            let finder = Finder::new(needle);
            let (mut actual, mut next_start) = (Vec::new(), Some(0));
            while let Some(start) = next_start {
                next_start = trie.find_substring(&finder, start, &mut actual);
            }
            actual.sort();
            assert!(
                actual
                    .iter()
                    .eq(terms.iter().filter(|term| finder.find(term).is_some()))
            );
        }
    }
}
