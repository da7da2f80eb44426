//! The Levenshtein automaton of a token, simulated with bit masks, so that it needs no construction.
//!
//! After `length` characters of a term, only the token's prefixes of `length - 2` to `length + 2` characters can be within
//! two edits. A mask has a bit for each of them, and a byte for each number of edits.

use freshdex_core::query::FuzzyQuery;
use wide::{CmpEq, i32x8};

use crate::vocabulary::Automaton;

const MAX_EDITS: u32 = 2;
/// Copies a byte to those of all numbers of edits.
const ALL_EDIT_COUNTS: u32 = 0x01_01_01;
const LANE_COUNT: usize = 8;
/// The UTF-8 bytes of no character.
const NO_CHARACTER: u32 = u32::MAX;

pub struct FuzzyMatcher<'a> {
    prefix: &'a str,
    prefix_length: u32,
    token_length: u32,
    /// The UTF-8 bytes of each character of the token as an integer, after [`MAX_EDITS`] elements of padding.
    characters: Vec<u32>,
    /// The bytes of the allowed numbers of edits.
    edits_mask: u32,
    has_transpositions: bool,
}

#[derive(Clone, Copy, Default)]
pub struct EditState {
    /// The number of complete characters read.
    length: u32,
    /// Bit `b` of byte `e` is set if the first `length + b - 2` characters of the token are within `e` edits.
    reachable_mask: u32,
    /// The bits of the previous `reachable_mask` from which the last character begins a transposition.
    transposition_mask: u32,
    /// The bytes of an incomplete character.
    pending_bytes: u32,
}

impl<'a> FuzzyMatcher<'a> {
    /// As in Lucene, at most two edits are supported.
    pub fn new(query: &'a FuzzyQuery) -> Self {
        let token = &query.token;
        let prefix_end = token.char_indices().nth(query.prefix_length as usize);
        let token_length = token.chars().count() as u32;
        let mut characters = vec![NO_CHARACTER; MAX_EDITS as usize];
        characters.extend(token.chars().map(|character| {
            (character.encode_utf8(&mut [0; 4]).bytes())
                .fold(0, |bytes, byte| bytes << 8 | u32::from(byte))
        }));
        characters.extend([NO_CHARACTER; LANE_COUNT]);
        Self {
            prefix: &token[..prefix_end.map_or(token.len(), |(offset, _)| offset)],
            prefix_length: query.prefix_length.min(token_length),
            token_length,
            characters,
            edits_mask: !(u32::MAX << (8 * (MAX_EDITS.min(query.max_edits.into()) + 1))),
            has_transpositions: query.has_transpositions,
        }
    }

    pub fn get_prefix(&self) -> &'a str {
        self.prefix
    }

    pub fn matches_term(&self, term: &str) -> bool {
        self.compute_similarity(term).is_some()
    }

    /// Returns the matches among `terms`, with their similarities.
    pub fn select_terms<'t>(&self, terms: impl Iterator<Item = &'t String>) -> Vec<(String, f32)> {
        terms
            .filter_map(|term| {
                (self.compute_similarity(term)).map(|similarity| (term.clone(), similarity))
            })
            .collect()
    }

    /// Returns the state after `byte`, or `None` if no term continues that way. `None` as `state` is the start.
    #[inline]
    pub fn read_byte(&self, state: Option<EditState>, byte: u8) -> Option<EditState> {
        let mut automaton = self;
        let state = state.unwrap_or_else(|| automaton.get_start_state());
        automaton.compute_next_state(state, byte)
    }

    /// Returns whether the bytes that led to `state` are a matching term.
    #[inline]
    pub fn accepts_state(&self, state: EditState) -> bool {
        state.pending_bytes == 0 && { self }.compute_output(state).is_some()
    }

    /// Sorts terms with their similarities into the order in which `max_expansions` takes them.
    pub fn sort_candidates<T: Ord>(candidates: &mut [(T, f32)]) {
        candidates.sort_unstable_by(|left, right| {
            right
                .1
                .total_cmp(&left.1)
                .then_with(|| left.0.cmp(&right.0))
        });
    }

    /// Returns Lucene's similarity of a matching term: 1 minus the edits per character of the shorter text.
    pub fn compute_similarity(&self, term: &str) -> Option<f32> {
        let mut automaton = self;
        let start_state = automaton.get_start_state();
        let state = (term.bytes()).try_fold(start_state, |state, byte| {
            automaton.compute_next_state(state, byte)
        })?;
        automaton.compute_output(state)
    }

    /// Adds the deletions of the token's characters to the `mask` of a term of `length`, and drops what is out of range.
    #[inline]
    fn complete_mask(&self, mask: u32, length: u32) -> u32 {
        if length < self.prefix_length {
            return mask;
        }
        let bit_count = (self.token_length + MAX_EDITS + 1 - length).min(2 * MAX_EDITS + 1);
        (mask | mask << 9 | mask << 18)
            & (((1 << bit_count) - 1) * ALL_EDIT_COUNTS)
            & self.edits_mask
    }
}

impl Automaton for &FuzzyMatcher<'_> {
    type State = EditState;
    type Output = f32;

    fn get_start_state(&mut self) -> EditState {
        EditState {
            reachable_mask: self.complete_mask(1 << MAX_EDITS, 0),
            ..EditState::default()
        }
    }

    #[inline(always)]
    fn compute_next_state(&mut self, state: EditState, byte: u8) -> Option<EditState> {
        let character = state.pending_bytes << 8 | u32::from(byte);
        if !byte.is_ascii() {
            let padding_bits = character.leading_zeros();
            if (character << padding_bits).leading_ones() > 4 - padding_bits / 8 {
                return Some(EditState {
                    pending_bytes: character,
                    ..state
                });
            }
        }
        let band: &[u32; LANE_COUNT] = self.characters[state.length as usize..].first_chunk()?;
        let is_equal = bytemuck::cast::<_, i32x8>(*band).cmp_eq(i32x8::splat(character as i32));
        let equal_mask = (is_equal.move_mask() as u32 % (2 << (2 * MAX_EDITS))) * ALL_EDIT_COUNTS;
        let mut mask = state.reachable_mask & equal_mask;
        let mut transposition_mask = 0;
        if state.length >= self.prefix_length {
            let substitutions = state.reachable_mask;
            let insertions = state.reachable_mask >> 1 & (0x7f * ALL_EDIT_COUNTS);
            let transpositions = state.transposition_mask & equal_mask << 1;
            mask |= (substitutions | insertions | transpositions) << 8;
            if self.has_transpositions {
                transposition_mask = state.reachable_mask & equal_mask >> 1;
            }
        }
        let reachable_mask = self.complete_mask(mask, state.length + 1);
        (reachable_mask != 0).then_some(EditState {
            length: state.length + 1,
            reachable_mask,
            transposition_mask,
            pending_bytes: 0,
        })
    }

    #[inline]
    fn compute_output(&mut self, state: EditState) -> Option<f32> {
        let bit = self.token_length + MAX_EDITS - state.length;
        let mask = state.reachable_mask >> bit.min(2 * MAX_EDITS + 1) & ALL_EDIT_COUNTS;
        // As in Lucene, a difference from an empty string has a similarity of negative infinity.
        (mask != 0).then(|| match mask.trailing_zeros() / 8 {
            0 => 1.0,
            distance => 1.0 - distance as f32 / state.length.min(self.token_length) as f32,
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn is_within(left: &[char], right: &[char], edit_count: u8, has_transpositions: bool) -> bool {
        let skip = |counts: [usize; 2], cost| match (left.get(counts[0]..), right.get(counts[1]..))
        {
            (Some(left), Some(right)) if cost <= edit_count => {
                is_within(left, right, edit_count - cost, has_transpositions)
            }
            _ => false,
        };
        let is_swap =
            has_transpositions && left.first() == right.get(1) && left.get(1) == right.first();
        left == right
            || skip([1, 1], (left.first() != right.first()).into())
            || skip([0, 1], 1)
            || skip([1, 0], 1)
            || is_swap && skip([2, 2], 1)
    }

    #[test]
    fn matcher_equals_the_recursive_definition() {
        let rng = &mut StdRng::seed_from_u64(1);
        let generate_word = |rng: &mut StdRng| -> Vec<char> {
            (0..rng.random_range(0..8))
                .map(|_| *['a', 'b', 'é', 'è', '𝄞'].choose(rng).unwrap())
                .collect()
        };
        let terms: Vec<_> = (0..600).map(|_| generate_word(rng)).collect();
        for _ in 0..1000 {
            let token = generate_word(rng);
            let query = FuzzyQuery {
                field_id: 0,
                token: token.iter().collect(),
                max_edits: rng.random_range(0..3),
                prefix_length: rng.random_range(0..3),
                max_expansions: 1,
                has_transpositions: rng.random(),
            };
            let matcher = FuzzyMatcher::new(&query);
            let (prefix, suffix) = token.split_at(token.len().min(query.prefix_length as usize));
            for term in &terms {
                let distance = (0..=query.max_edits).find(|&edit_count| {
                    (term.strip_prefix(prefix)).is_some_and(|rest| {
                        is_within(rest, suffix, edit_count, query.has_transpositions)
                    })
                });
                let expected = distance.map(|distance| match distance {
                    0 => 1.0,
                    _ => 1.0 - f32::from(distance) / term.len().min(token.len()) as f32,
                });
                let term = String::from_iter(term);
                assert_eq!(
                    matcher.compute_similarity(&term),
                    expected,
                    "{query:?} {term}"
                );
            }
        }
    }
}
