//! The Snowball stemmers of Lucene 10. The library has an earlier version of them, so the later rules are added here.

use std::borrow::Cow;

use rust_stemmers::{Algorithm, Stemmer};

/// A vowel with a diaeresis counts as a consonant and the plain vowel.
const FRENCH_SPELLINGS: [(&str, &str); 2] = [("ë", "He"), ("ï", "Hi")];
/// The library's rules have the letters with a cedilla, and stems have those with a comma.
const ROMANIAN_SPELLINGS: [(&str, &str); 2] = [("ș", "ş"), ("ț", "ţ")];

fn replace_all<'a>(
    mut text: Cow<'a, str>,
    replacements: impl IntoIterator<Item = (&'a str, &'a str)>,
) -> Cow<'a, str> {
    for (source, target) in replacements {
        if text.contains(source) {
            text = text.replace(source, target).into();
        }
    }
    text
}

/// Writes the stem of `word` to the empty `output`.
pub fn write_stem(algorithm: Algorithm, word: &str, output: &mut String) {
    let spellings: &[_] = match algorithm {
        Algorithm::French => &FRENCH_SPELLINGS,
        Algorithm::Romanian => &ROMANIAN_SPELLINGS,
        Algorithm::Russian => &[("ё", "е")],
        _ => &[],
    };
    let respelled = replace_all(word.into(), spellings.iter().copied());
    let stem = Stemmer::create(algorithm).stem(&respelled);
    // A verb's ending does not start within `ï`, unlike these derivational suffixes.
    if algorithm == Algorithm::French
        && stem.ends_with('H')
        && let Some(suffix) = respelled
            .strip_prefix(&*stem)
            .and_then(|suffix| suffix.strip_prefix('i'))
        && !["c", "f", "q", "sm", "st", "té", "v"]
            .iter()
            .any(|start| suffix.starts_with(start))
    {
        output.push_str(&Stemmer::create(algorithm).stem(word));
        return output.truncate(output.len() - usize::from(output.ends_with("ïs")));
    }
    let inverse_spellings = spellings.iter().map(|&(source, target)| (target, source));
    output.push_str(&match algorithm {
        Algorithm::French => replace_all(stem, inverse_spellings.chain([("H", "")])),
        Algorithm::Romanian => replace_all(stem, inverse_spellings),
        Algorithm::Italian if word == "divano" => "divan".into(),
        _ => stem,
    });
    match (algorithm, word.as_bytes()) {
        // "added" keeps its double consonant.
        (Algorithm::English, &[b'a' | b'e' | b'o', second, third, b'e' | b'i', ..])
            if output.len() == 2 && second == third && b"bdfgmnprt".contains(&second) =>
        {
            output.push(third.into())
        }
        // Only a doubled consonant becomes a single one. No ending starts with another character.
        (Algorithm::Danish, _) => {
            let next = word
                .strip_prefix(&**output)
                .and_then(|rest| rest.chars().next());
            output.extend(next.filter(|letter| !matches!(letter, 'a'..='z' | 'æ' | 'ø' | 'å')));
        }
        (Algorithm::Swedish, _)
            if output
                .strip_suffix("öst")
                .is_some_and(can_precede_swedish_ending) =>
        {
            output.pop();
        }
        _ => {}
    }
}

/// The Danish stemmer of analysis version 1, which undoubles any last character other than a vowel.
pub fn write_danish_v1_stem(word: &str, output: &mut String) {
    output.push_str(&Stemmer::create(Algorithm::Danish).stem(word));
}

/// Returns whether `öst` is an ending after `prefix`. It must be in the region R1.
fn can_precede_swedish_ending(prefix: &str) -> bool {
    let is_vowel = |letter: &char| "aeiouyäåö".contains(*letter);
    let mut letters = prefix.chars().skip_while(|letter| !is_vowel(letter));
    prefix.ends_with(|letter| "iklnprtuv".contains(letter))
        && prefix.chars().count() >= 3
        && letters.any(|letter| !is_vowel(&letter))
}
