//! Lucene's regular expressions, translated for `regex-automata`, which matches in linear time.
//!
//! They match a whole term, `^` and `$` are literals, `"` quotes, `@` is any string, and `+?` is two quantifiers.

use std::str::Chars;

use regex_automata::meta::Regex;

const MAX_AUTOMATON_BYTES: usize = 256 << 10;
const INVALID_PATTERN: &str = "is invalid";

/// An error completes the sentence "The expression ...".
pub(super) fn compile_pattern(pattern: &str) -> Result<Regex, &'static str> {
    // A pattern serves one search, so only the states that it reaches are built.
    let configuration = Regex::config()
        .dfa(false)
        .nfa_size_limit(Some(MAX_AUTOMATON_BYTES))
        .auto_prefilter(false);
    let translation = format!("(?s)^(?:{})$", translate_pattern(pattern)?);
    let result = Regex::builder()
        .configure(configuration)
        .build(&translation);
    result.map_err(|error| match error.size_limit() {
        Some(_) => "expands beyond the limit of 256 KiB",
        None => INVALID_PATTERN,
    })
}

fn translate_pattern(pattern: &str) -> Result<String, &'static str> {
    let mut output = String::new();
    let mut group_starts = Vec::new();
    // The start in `output` of what a quantifier would repeat.
    let mut operand_start = None;
    let mut characters = pattern.chars();
    while let Some(character) = characters.next() {
        let previous_start = operand_start.replace(output.len());
        match (character, previous_start) {
            ('?' | '*' | '+' | '{', Some(start)) => {
                operand_start = previous_start;
                output.insert_str(start, "(?:");
                output.extend([')', character]);
                if character == '{' {
                    output.extend([take_until(&mut characters, '}')?, "}"]);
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
            ('"', _) => {
                for quoted in take_until(&mut characters, '"')?.chars() {
                    output.extend(quoted.escape_unicode());
                }
            }
            ('.', _) => output.push('.'),
            ('@', _) => output.push_str(".*"),
            ('[', _) => translate_class(&mut characters, &mut output)?,
            ('\\', _) => translate_escape(&mut characters, &mut output)?,
            ('#' | '&' | '<' | '~', _) => {
                return Err(
                    "uses one of the unsupported operators [#, &, <, ~]; escape it with a backslash",
                );
            }
            _ => output.extend(character.escape_unicode()),
        }
    }
    Ok(output)
}

fn take_until<'a>(characters: &mut Chars<'a>, delimiter: char) -> Result<&'a str, &'static str> {
    let (text, remainder) = characters
        .as_str()
        .split_once(delimiter)
        .ok_or(INVALID_PATTERN)?;
    *characters = remainder.chars();
    Ok(text)
}

fn translate_class(characters: &mut Chars<'_>, output: &mut String) -> Result<(), &'static str> {
    output.push('[');
    if characters.as_str().starts_with('^') {
        output.extend(characters.next());
    }
    let start = output.len();
    loop {
        match characters.next().ok_or(INVALID_PATTERN)? {
            ']' if output.len() > start => break,
            '-' if output.ends_with('}') => output.push('-'),
            '\\' => translate_escape(characters, output)?,
            character => output.extend(character.escape_unicode()),
        }
    }
    output.push(']');
    Ok(())
}

fn translate_escape(characters: &mut Chars<'_>, output: &mut String) -> Result<(), &'static str> {
    let character = characters.next().ok_or(INVALID_PATTERN)?;
    let class_name = match character.to_ascii_lowercase() {
        'd' => "digit",
        's' => "space",
        'w' => "word",
        'a'..='z' => return Err(INVALID_PATTERN),
        _ => {
            output.extend(character.escape_unicode());
            return Ok(());
        }
    };
    let negation = if character.is_uppercase() { "^" } else { "" };
    output.extend(["[[:", negation, class_name, ":]]"]);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pattern_matches_whole_terms_with_the_operators_of_lucene() {
        for (pattern, accepted, rejected) in [
            ("a|bc", "bc", "abc"),
            ("([a-z]+ )+?[sS]h.*", "Shoes", "ash"),
            ("^a$", "^a$", "a"),
            (r#""a.b"{2}@"#, "a.ba.b\n", "a.bb"),
            (r"[^\d&&][\-\]]\W", "x]é", "&-é"),
            ("(?i)a", "?ia", "A"),
        ] {
            let regex = compile_pattern(pattern).unwrap();
            assert!(
                regex.is_match(accepted) && !regex.is_match(rejected),
                "{pattern}"
            );
        }
    }

    #[test]
    fn invalid_unsupported_and_oversized_patterns_are_refused() {
        for pattern in ["(a", "a)(b", "[a", "a{x}", r"\b", "a&b", "(.{1000}){1000}"] {
            assert!(compile_pattern(pattern).is_err(), "{pattern}");
        }
    }
}
