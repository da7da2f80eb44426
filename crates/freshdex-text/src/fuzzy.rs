//! The edit distance of terms from a token, with the next term in order that can still match.

use freshdex_core::query::FuzzyQuery;
use smallvec::SmallVec;

type DistanceRow = SmallVec<[u32; 32]>;

pub struct FuzzyMatcher<'a> {
    query: &'a FuzzyQuery,
    prefix: &'a str,
    /// Those of the token after `prefix`.
    characters: Vec<char>,
}

/// The result of [`FuzzyMatcher::compare_term`].
pub(crate) enum Comparison {
    /// With Lucene's similarity: 1 minus the edits per character of the shorter text.
    Match(f32),
    Mismatch,
    /// No term from this one up to the given bytes matches.
    MismatchBelow(SmallVec<[u8; 32]>),
}

impl<'a> FuzzyMatcher<'a> {
    pub fn new(query: &'a FuzzyQuery) -> Self {
        let prefix_end = query.token.char_indices().nth(query.prefix_length as usize);
        let (prefix, suffix) = query
            .token
            .split_at(prefix_end.map_or(query.token.len(), |(offset, _)| offset));
        Self {
            query,
            prefix,
            characters: suffix.chars().collect(),
        }
    }

    pub fn get_prefix(&self) -> &'a str {
        self.prefix
    }

    pub fn matches_term(&self, term: &str) -> bool {
        self.compute_similarity(term).is_some()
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

    pub fn compute_similarity(&self, term: &str) -> Option<f32> {
        let length = term.strip_prefix(self.prefix)?.chars().count();
        if length.abs_diff(self.characters.len()) > self.query.max_edits.into() {
            return None;
        }
        match self.compare_term(term) {
            Comparison::Match(similarity) => Some(similarity),
            _ => None,
        }
    }

    pub(crate) fn compare_term(&self, term: &str) -> Comparison {
        let Some(suffix) = term.strip_prefix(self.prefix) else {
            return Comparison::Mismatch;
        };
        let expected = &self.characters[..];
        let max_edits = usize::from(self.query.max_edits);
        // The distances of the token's prefixes from the last three prefixes of `suffix`. Only a band around the
        // diagonal is computed; the initial values to its right already exceed `max_edits`.
        let mut rows: [DistanceRow; 3] =
            std::array::from_fn(|_| (0..expected.len() as u32 + 1).collect());
        let mut rows = rows.each_mut().map(|row| &mut row[..]);
        let mut previous_character = None;
        for (length, (offset, character)) in (1_usize..).zip(suffix.char_indices()) {
            rows.rotate_left(1);
            let [older_row, previous_row, row] = &mut rows;
            let first_column = length.saturating_sub(max_edits).max(1);
            let mut min_distance = length as u32;
            row[first_column - 1] = min_distance;
            for column in first_column..=expected.len().min(length + max_edits) {
                let substitution =
                    previous_row[column - 1] + u32::from(expected[column - 1] != character);
                let mut distance = substitution.min(previous_row[column].min(row[column - 1]) + 1);
                if self.query.has_transpositions
                    && column > 1
                    && expected[column - 2] == character
                    && Some(expected[column - 1]) == previous_character
                {
                    distance = distance.min(older_row[column - 2] + 1);
                }
                row[column] = distance;
                min_distance = min_distance.min(distance);
            }
            if min_distance as usize > max_edits {
                // Only a character of the token within the band can do better here.
                let band = &expected
                    [first_column.saturating_sub(2)..expected.len().min(length + max_edits)];
                let mut bound =
                    SmallVec::from_slice(&term.as_bytes()[..self.prefix.len() + offset]);
                match band.iter().filter(|&&other| other > character).min() {
                    Some(next) => bound.extend_from_slice(next.encode_utf8(&mut [0; 4]).as_bytes()),
                    None => bound.push(u8::MAX),
                }
                return Comparison::MismatchBelow(bound);
            }
            previous_character = Some(character);
        }
        let distance = rows[2][expected.len()];
        if distance as usize > max_edits {
            return Comparison::Mismatch;
        }
        let min_length = term.chars().count().min(self.query.token.chars().count());
        // As in Lucene, a difference from an empty string has a similarity of negative infinity.
        Comparison::Match(match distance {
            0 => 1.0,
            _ => 1.0 - distance as f32 / min_length as f32,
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
    fn matcher_equals_the_recursive_definition_and_skips_no_match() {
        let rng = &mut StdRng::seed_from_u64(1);
        let generate_word = |rng: &mut StdRng| -> Vec<char> {
            (0..rng.random_range(0..8))
                .map(|_| *['a', 'b', 'c', 'é'].choose(rng).unwrap())
                .collect()
        };
        let mut terms: Vec<_> = (0..600).map(|_| generate_word(rng)).collect();
        terms.sort();
        for _ in 0..300 {
            let token = generate_word(rng);
            let query = FuzzyQuery {
                field_id: 0,
                token: token.iter().collect(),
                max_edits: rng.random_range(0..3),
                prefix_length: rng.random_range(0..2),
                max_expansions: 1,
                has_transpositions: rng.random(),
            };
            let matcher = FuzzyMatcher::new(&query);
            let (prefix, suffix) = token.split_at(token.len().min(query.prefix_length as usize));
            let mut skipped_bound = SmallVec::new();
            for term in &terms {
                let expected = term.strip_prefix(prefix).is_some_and(|rest| {
                    is_within(rest, suffix, query.max_edits, query.has_transpositions)
                });
                let term = String::from_iter(term);
                assert_eq!(matcher.matches_term(&term), expected, "{query:?} {term}");
                if let Comparison::MismatchBelow(bound) = matcher.compare_term(&term) {
                    skipped_bound = skipped_bound.max(bound);
                }
                assert!(
                    !expected || term.as_bytes() >= &skipped_bound[..],
                    "{query:?} {term}"
                );
            }
        }
    }
}
