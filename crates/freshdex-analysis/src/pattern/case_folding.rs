//! Adds the other cases to a range of characters, in a time that does not depend on the length of the range.

use std::sync::LazyLock;

use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};

use super::parser::{create_range_set, look_up_set};

/// Each character with each of its other cases, in ascending order.
static CASE_PAIRS: LazyLock<Vec<(char, char)>> = LazyLock::new(|| {
    let candidates = look_up_set(r"\p{Cased}\p{Changes_When_Casemapped}");
    let mut pairs = Vec::new();
    for character in list_characters(&candidates.expect("both properties exist")) {
        let mut cases = create_range_set(character, character);
        cases.case_fold_simple();
        let others = list_characters(&cases).filter(|&other| other != character);
        pairs.extend(others.map(|other| (character, other)));
    }
    pairs
});

fn list_characters(set: &ClassUnicode) -> impl Iterator<Item = char> {
    set.iter().flat_map(|range| range.start()..=range.end())
}

/// Returns the characters from `first` to `last`. Those up to `max_folded` come with their cases up to it.
pub fn fold_cases(first: char, last: char, max_folded: char) -> ClassUnicode {
    let start = CASE_PAIRS.partition_point(|pair| pair.0 < first);
    let others = (CASE_PAIRS[start..].iter())
        .take_while(|pair| pair.0 <= last.min(max_folded))
        .filter(|pair| pair.1 <= max_folded && !(first..=last).contains(&pair.1))
        .map(|pair| ClassUnicodeRange::new(pair.1, pair.1));
    ClassUnicode::new(others.chain([ClassUnicodeRange::new(first, last)]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_character_has_the_cases_of_simple_folding() {
        for character in '\0'..=char::MAX {
            let mut expected = create_range_set(character, character);
            expected.case_fold_simple();
            assert_eq!(fold_cases(character, character, char::MAX), expected);
        }
    }

    #[test]
    fn range_has_the_cases_within_the_domain() {
        for (first, last) in [('K', 'k'), ('j', 'ſ'), ('Ā', 'Ꭰ'), ('\0', char::MAX)] {
            for max_folded in ['\x7f', char::MAX] {
                let domain = create_range_set('\0', max_folded);
                let mut expected = create_range_set(first, last);
                expected.intersect(&domain);
                expected.case_fold_simple();
                expected.intersect(&domain);
                expected.union(&create_range_set(first, last));
                assert_eq!(fold_cases(first, last, max_folded), expected);
            }
        }
    }
}
