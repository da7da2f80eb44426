//! Lucene's regular expressions, translated for `regex-automata`, which matches in linear time.
//!
//! They match a whole term, `^` and `$` are literals, `"` quotes, `@` is any string, and `+?` is two quantifiers.

use std::ops::{Bound, RangeBounds};
use std::str::Chars;

use freshdex_analysis::decode_term;
use regex_automata::hybrid::LazyStateID;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::meta::Regex;
use regex_automata::nfa::thompson;
use regex_automata::util::start;
use regex_automata::{Anchored, MatchKind};
use regex_syntax::hir::literal::{ExtractKind, Extractor, Seq};
use regex_syntax::hir::{Class, Hir, HirKind, Look};

use crate::vocabulary::Automaton;

const MAX_AUTOMATON_BYTES: usize = 256 << 10;
/// Each prefix costs a search of every dictionary. The extractor needs at least its limit of 10 characters per class.
const MAX_LITERAL_COUNT: usize = 16;
const MAX_SUFFIX_BYTES: usize = 4;
const INVALID_PATTERN: &str = "is invalid";

/// A compiled expression that a whole term must match.
#[derive(Clone, Debug)]
pub struct TermPattern {
    regex: Regex,
    expression: Hir,
    prefixes: Vec<String>,
    /// Each matching term ends with one of these. They reject most terms faster than a search can start.
    suffixes: Seq,
    size_bytes: usize,
    /// A range that a term must lie in as well.
    bounds: Option<Box<(Bound<String>, Bound<String>)>>,
}

impl TermPattern {
    /// `regex` is a result of [`PatternSyntax`]. An error completes the sentence "The expression ...".
    pub fn compile_regex(regex: &str) -> Result<Self, &'static str> {
        let mut parser = regex_syntax::ParserBuilder::new()
            .dot_matches_new_line(true)
            .build();
        let expression = parser.parse(regex).map_err(|_| INVALID_PATTERN)?;
        let prefixes = extract_prefixes(&expression);
        let mut suffixes = Extractor::new()
            .kind(ExtractKind::Suffix)
            .limit_total(MAX_LITERAL_COUNT)
            .extract(&expression);
        // Suffixes that differ only before their last bytes, as in letter case, then need one comparison.
        suffixes.keep_last_bytes(MAX_SUFFIX_BYTES);
        suffixes.sort();
        suffixes.dedup();
        // A pattern serves one search, so only the states that it reaches are built.
        let configuration = Regex::config()
            .dfa(false)
            .onepass(false)
            .nfa_size_limit(Some(MAX_AUTOMATON_BYTES))
            .auto_prefilter(false);
        let anchored = Hir::concat(vec![
            Hir::look(Look::Start),
            expression.clone(),
            Hir::look(Look::End),
        ]);
        let result = Regex::builder()
            .configure(configuration)
            .build_from_hir(&anchored);
        let regex = result.map_err(|error| match error.size_limit() {
            Some(_) => "expands beyond the limit of 256 KiB",
            None => INVALID_PATTERN,
        })?;
        Ok(Self {
            size_bytes: regex.memory_usage(),
            regex,
            expression,
            prefixes,
            suffixes,
            bounds: None,
        })
    }

    /// Matches the terms of a text field whose tokens lie between `lower` and `upper`.
    pub fn compile_range(lower: Bound<&str>, upper: Bound<&str>) -> Result<Self, &'static str> {
        /// Limits the size of the automaton.
        const MAX_PREFIX_LENGTH: usize = 32;
        let [first, last] = [lower, upper].map(|bound| match bound {
            Bound::Included(text) | Bound::Excluded(text) => text,
            Bound::Unbounded => "",
        });
        let common_prefix = (first.chars().zip(last.chars()).take(MAX_PREFIX_LENGTH))
            .map_while(|(left, right)| (left == right && left != '\0').then_some(left));
        let regex = PatternSyntax::default().translate_literal(&String::from_iter(common_prefix));
        Ok(Self {
            bounds: Some(Box::new((
                lower.map(str::to_owned),
                upper.map(str::to_owned),
            ))),
            ..Self::compile_regex(&(regex + ".*"))?
        })
    }

    /// Returns whether the expression alone decides which terms match.
    pub(crate) fn is_regular_expression(&self) -> bool {
        self.bounds.is_none()
    }

    fn is_within_bounds(&self, term: &[u8]) -> bool {
        self.bounds.as_deref().is_none_or(|(lower, upper)| {
            let bounds = (
                lower.as_ref().map(String::as_str),
                upper.as_ref().map(String::as_str),
            );
            RangeBounds::<str>::contains(&bounds, &*decode_term(&String::from_utf8_lossy(term)))
        })
    }

    pub fn matches_term(&self, term: impl AsRef<[u8]>) -> bool {
        let term = term.as_ref();
        let has_suffix = |suffix: &[u8]| {
            suffix.is_empty() || term.last() == suffix.last() && term.ends_with(suffix)
        };
        (self.suffixes.literals())
            .is_none_or(|suffixes| suffixes.iter().any(|suffix| has_suffix(suffix.as_bytes())))
            && self.regex.is_match(term)
            && self.is_within_bounds(term)
    }

    /// Each matching term starts with exactly one of these.
    pub fn list_prefixes(&self) -> &[String] {
        &self.prefixes
    }

    /// Returns bytes with which each matching term starts, apart from the case of ASCII letters.
    pub fn find_caseless_prefix(&self) -> Vec<u8> {
        let parts = match self.expression.kind() {
            HirKind::Concat(parts) => parts,
            _ => std::slice::from_ref(&self.expression),
        };
        let find_bytes = |part: &Hir| match part.kind() {
            HirKind::Literal(literal) => Some(literal.0.to_vec()),
            HirKind::Class(Class::Unicode(class)) => {
                let mut characters = class.iter().flat_map(|range| range.start()..=range.end());
                let first = characters.next().filter(char::is_ascii)?;
                (characters.all(|other| other.eq_ignore_ascii_case(&first)))
                    .then(|| vec![first as u8])
            }
            _ => None,
        };
        parts.iter().map_while(find_bytes).flatten().collect()
    }

    /// Returns the longest literal that each matching term contains, which can be empty.
    pub(crate) fn find_required_substring(&self) -> &[u8] {
        let HirKind::Concat(parts) = self.expression.kind() else {
            return &[];
        };
        let literals = parts.iter().filter_map(|part| match part.kind() {
            HirKind::Literal(literal) => Some(&*literal.0),
            _ => None,
        });
        literals
            .max_by_key(|literal| literal.len())
            .unwrap_or_default()
    }

    pub(crate) fn create_automaton(&self) -> freshdex_core::Result<PatternAutomaton> {
        let create_error = |error: &dyn std::fmt::Display| {
            freshdex_core::Error::internal(format!("a valid pattern has no automaton: {error}"))
        };
        let nfa = (thompson::Compiler::new().build_from_hir(&self.expression))
            .map_err(|error| create_error(&error))?;
        // Clearing a full cache would invalidate the states that a traversal holds.
        let configuration = DFA::config()
            .match_kind(MatchKind::All)
            .minimum_cache_clear_count(Some(0))
            .skip_cache_capacity_check(true);
        let dfa = (DFA::builder().configure(configuration).build_from_nfa(nfa))
            .map_err(|error| create_error(&error))?;
        Ok(PatternAutomaton {
            cache: dfa.create_cache(),
            dfa,
        })
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// A large automaton can need a new state for each byte.
    pub fn estimate_match_nanos(&self, term: &[u8]) -> u64 {
        (30 + term.len() * (2 + self.size_bytes / 512)) as u64
    }
}

/// A lazily built DFA. A transition that does not fit into its cache leads to the state `None`, which accepts all terms.
pub(crate) struct PatternAutomaton {
    dfa: DFA,
    cache: Cache,
}

impl Automaton for PatternAutomaton {
    type State = Option<LazyStateID>;
    /// Whether the term certainly matches. Otherwise [`TermPattern::matches_term`] decides.
    type Output = bool;

    fn get_start_state(&mut self) -> Self::State {
        let configuration = start::Config::new().anchored(Anchored::Yes);
        self.dfa.start_state(&mut self.cache, &configuration).ok()
    }

    #[inline]
    fn compute_next_state(&mut self, state: Self::State, byte: u8) -> Option<Self::State> {
        let next_state =
            state.and_then(|state| self.dfa.next_state(&mut self.cache, state, byte).ok());
        next_state
            .is_none_or(|state| !state.is_dead())
            .then_some(next_state)
    }

    #[inline]
    fn compute_output(&mut self, state: Self::State) -> Option<bool> {
        match state.and_then(|state| self.dfa.next_eoi_state(&mut self.cache, state).ok()) {
            Some(last_state) => last_state.is_match().then_some(true),
            None => Some(false),
        }
    }
}

fn extract_prefixes(expression: &Hir) -> Vec<String> {
    let sequence = Extractor::new()
        .limit_total(MAX_LITERAL_COUNT)
        .extract(expression);
    let Some(literals) = sequence.literals() else {
        return vec![String::new()];
    };
    // A literal can end within a character.
    let first_chunks = literals
        .iter()
        .map(|literal| literal.as_bytes().utf8_chunks().next());
    let mut prefixes = Vec::from_iter(
        first_chunks.map(|chunk| chunk.map_or("", |chunk| chunk.valid()).to_owned()),
    );
    prefixes.sort_unstable();
    prefixes.dedup_by(|later, earlier| later.starts_with(earlier.as_str()));
    prefixes
}

/// Translates patterns for [`TermPattern::compile_regex`].
#[derive(Clone, Copy, Default)]
pub struct PatternSyntax<'a> {
    /// As in OpenSearch, it concerns only the ASCII letters of a literal, but all of a regular expression.
    pub is_case_insensitive: bool,
    /// Those of the optional operators `#&<@~` that stand for themselves.
    pub disabled_operators: &'a str,
}

impl PatternSyntax<'_> {
    pub fn translate_literal(self, text: &str) -> String {
        let mut output = String::new();
        for character in text.chars() {
            let is_case_insensitive = self.is_case_insensitive && character.is_ascii();
            Self {
                is_case_insensitive,
                ..self
            }
            .append_literal(character, &mut output);
        }
        output
    }

    /// An error completes the sentence "The expression ...".
    pub fn translate_regex(self, pattern: &str) -> Result<String, &'static str> {
        Ok(translate_operand(self, &mut pattern.chars(), false)?.0)
    }

    /// Like [`Self::translate_regex`], but `&` is allowed outside of parentheses. A term matches if it matches all
    /// expressions of one element.
    pub fn translate_intersections(self, pattern: &str) -> Result<Vec<Vec<String>>, &'static str> {
        let (mut alternatives, mut operands) = (Vec::new(), Vec::new());
        let mut characters = pattern.chars();
        loop {
            let (regex, operator) = translate_operand(self, &mut characters, true)?;
            operands.push(regex);
            match operator {
                Some(_) if characters.as_str().is_empty() => return Err(INVALID_PATTERN),
                Some('&') => continue,
                _ => alternatives.push(std::mem::take(&mut operands)),
            }
            if operator.is_none() {
                break;
            }
        }
        // One automaton serves all alternatives without an intersection.
        let plain = Vec::from_iter(
            alternatives
                .extract_if(.., |operands| operands.len() == 1)
                .flatten(),
        );
        alternatives.extend((!plain.is_empty()).then(|| vec![plain.join("|")]));
        Ok(alternatives)
    }

    fn append_literal(self, character: char, output: &mut String) {
        output.push('[');
        self.append_cases(character, output);
        output.push(']');
    }

    fn append_cases(self, character: char, output: &mut String) {
        output.extend(character.escape_unicode());
        if self.is_case_insensitive {
            for other_case in [
                character.to_lowercase().to_string(),
                character.to_uppercase().to_string(),
            ] {
                if other_case.chars().count() == 1 {
                    output.extend(other_case.escape_unicode());
                }
            }
        }
    }
}

/// If it `stops_at_operator`, it also returns the first `|` or `&` outside of parentheses.
fn translate_operand(
    syntax: PatternSyntax<'_>,
    characters: &mut Chars<'_>,
    stops_at_operator: bool,
) -> Result<(String, Option<char>), &'static str> {
    let mut output = String::new();
    let mut group_starts = Vec::new();
    // The start in `output` of what a quantifier would repeat.
    let mut operand_start = None;
    while let Some(character) = characters.next() {
        let previous_start = operand_start.replace(output.len());
        match (character, previous_start) {
            ('(', _) if characters.as_str().starts_with(')') => {
                characters.next();
                output.push_str("(?:)");
            }
            // As in Lucene, an operator stands for itself where an operand must start.
            ('&' | '|' | ')', None) => syntax.append_literal(character, &mut output),
            ('|' | '&', _) if stops_at_operator && group_starts.is_empty() => {
                return Ok((output, Some(character)));
            }
            ('?' | '*' | '+' | '{', Some(start)) => {
                operand_start = previous_start;
                output.insert_str(start, "(?:");
                output.extend([')', character]);
                if character == '{' {
                    output.extend([take_until(characters, '}')?, "}"]);
                }
            }
            ('(', _) => {
                group_starts.extend(operand_start.take());
                output.push_str("(?:");
            }
            (')', _) => {
                operand_start = Some(group_starts.pop().ok_or(INVALID_PATTERN)?);
                output.push(')');
            }
            ('|', _) => {
                operand_start = None;
                output.push('|');
            }
            ('"', _) => output += &syntax.translate_literal(take_until(characters, '"')?),
            _ if syntax.disabled_operators.contains(character) => {
                syntax.append_literal(character, &mut output)
            }
            ('.', _) => output.push('.'),
            ('@', _) => output.push_str(".*"),
            ('[', _) => translate_class(syntax, characters, &mut output)?,
            ('\\', _) => translate_escape(characters, &mut output)?,
            // The empty language.
            ('#', _) => output.push_str("[a&&b]"),
            ('&' | '<' | '~', _) => {
                return Err(
                    "uses one of the unsupported operators [&, <, ~]; escape it with a backslash",
                );
            }
            _ => syntax.append_literal(character, &mut output),
        }
    }
    match operand_start.is_none() && !output.is_empty() {
        true => Err(INVALID_PATTERN),
        false => Ok((output, None)),
    }
}

fn take_until<'a>(characters: &mut Chars<'a>, delimiter: char) -> Result<&'a str, &'static str> {
    let (text, remainder) = characters
        .as_str()
        .split_once(delimiter)
        .ok_or(INVALID_PATTERN)?;
    *characters = remainder.chars();
    Ok(text)
}

fn translate_class(
    syntax: PatternSyntax<'_>,
    characters: &mut Chars<'_>,
    output: &mut String,
) -> Result<(), &'static str> {
    output.push('[');
    if characters.as_str().starts_with('^') {
        output.extend(characters.next());
    }
    let start = output.len();
    loop {
        let character = characters.next().ok_or(INVALID_PATTERN)?;
        let range_end =
            (characters.as_str().strip_prefix('-')).filter(|rest| !rest.starts_with(']'));
        match (character, range_end) {
            (']', _) if output.len() > start => break,
            // As in Lucene, an escaped character starts no range, and a range is always case-sensitive.
            ('\\', _) => translate_escape(characters, output)?,
            (_, Some(rest)) => {
                *characters = rest.strip_prefix('\\').unwrap_or(rest).chars();
                let last = characters.next().ok_or(INVALID_PATTERN)?;
                output.extend(
                    character
                        .escape_unicode()
                        .chain(['-'])
                        .chain(last.escape_unicode()),
                );
            }
            (_, None) => syntax.append_cases(character, output),
        }
    }
    output.push(']');
    Ok(())
}

fn translate_escape(characters: &mut Chars<'_>, output: &mut String) -> Result<(), &'static str> {
    let character = characters.next().ok_or(INVALID_PATTERN)?;
    let members = match character.to_ascii_lowercase() {
        'd' => "0-9",
        // Unlike the POSIX class, it lacks U+000B and U+000C.
        's' => r"\t\n\r ",
        'w' => "0-9A-Za-z_",
        'a'..='z' => return Err(INVALID_PATTERN),
        _ => {
            output.extend(character.escape_unicode());
            return Ok(());
        }
    };
    let negation = if character.is_uppercase() { "^" } else { "" };
    output.extend(["[", negation, members, "]"]);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compile_pattern(pattern: &str) -> Result<TermPattern, &'static str> {
        TermPattern::compile_regex(&PatternSyntax::default().translate_regex(pattern)?)
    }

    #[test]
    fn caseless_prefix_ends_at_the_first_choice_that_is_not_an_ascii_case() {
        for (regex, expected) in [
            ("ab", "ab"),
            ("[aA]é-[bB]1.*", "Aé-B1"),
            ("a[éÉ]b", "a"),
            ("a[bc]d", "a"),
            ("[aA]b?c", "A"),
            ("a|b", ""),
        ] {
            let pattern = TermPattern::compile_regex(regex).unwrap();
            assert_eq!(
                pattern.find_caseless_prefix(),
                expected.as_bytes(),
                "{regex}"
            );
        }
    }

    #[test]
    fn pattern_matches_whole_terms_with_the_operators_of_lucene() {
        for (pattern, accepted, rejected) in [
            ("a|bc", "bc", "abc"),
            ("([a-z]+ )+?[sS]h.*", "Shoes", "ash"),
            ("^a$", "^a$", "a"),
            (r#""a.b"{2}@"#, "a.ba.b\n", "a.bb"),
            (r"[^\d&&][\-\]]\W", "x]é", "&-é"),
            ("(?i)a", "?ia", "A"),
            ("a||b", "|b", "b"),
            ("b(|a)", "b|a", "b"),
            ("(a|))()", ")", ""),
            (r"\s\S\S", "\r\x0b\x0c", "\x0c\x0b\x0b"),
        ] {
            let regex = compile_pattern(pattern).unwrap();
            assert!(
                regex.matches_term(accepted) && !regex.matches_term(rejected),
                "{pattern}"
            );
        }
    }

    #[test]
    fn invalid_unsupported_and_oversized_patterns_are_refused() {
        for pattern in ["a|", "(a|)", "a&"] {
            let alternatives = PatternSyntax::default().translate_intersections(pattern);
            let regexes = alternatives.map(|alternatives| alternatives.concat());
            let result = regexes.and_then(|regexes| TermPattern::compile_regex(&regexes[0]));
            assert!(
                result.is_err() && compile_pattern(pattern).is_err(),
                "{pattern}"
            );
        }
        for pattern in ["(a", "a)(b", "[a", "a{x}", r"\b", "a&b", "(.{1000}){1000}"] {
            assert!(compile_pattern(pattern).is_err(), "{pattern}");
        }
    }
}
