//! `html_strip`: removes markup and decodes character references, in linear time. Malformed markup stays text.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use super::TextEditor;
use crate::error::Result;

/// The tags that do not separate words. Each other tag becomes a line break.
#[rustfmt::skip]
const INLINE_TAGS: &[&str] = &[
    "a", "abbr", "acronym", "b", "basefont", "bdo", "big", "cite", "code", "dfn", "em", "font", "i", "img", "input",
    "kbd", "label", "q", "s", "samp", "select", "small", "span", "strike", "strong", "sub", "sup", "textarea", "tt",
    "u", "var",
];
/// The longest text between `&` and `;`.
const MAX_REFERENCE_BYTES: usize = 8;

static ENTITIES: LazyLock<BTreeMap<&str, u32>> = LazyLock::new(|| {
    let entries = include_str!("../../data/html_entities.txt").split_whitespace();
    let entries = entries.filter_map(|entry| entry.split_once('='));
    (entries.map(|(name, code)| (name, code.parse().expect("a code point is an integer"))))
        .collect()
});

pub(super) fn strip_markup(
    editor: &mut TextEditor<'_>,
    escaped_tags: &BTreeSet<String>,
) -> Result<()> {
    let input = editor.input;
    let mut scanner = MarkupScanner {
        input,
        escaped_tags,
        last_bracket: input.rfind('>').unwrap_or(0),
        last_instruction_end: input.rfind("?>").max(input.rfind("/>")).unwrap_or(0),
        has_unclosed_quote: false,
        visited_separators: Vec::new(),
    };
    let mut start = 0;
    while let Some(distance) = input[start..]
        .bytes()
        .position(|byte| matches!(byte, b'<' | b'&'))
    {
        start += distance;
        let text = &input[start..];
        if let Some((length, character)) = parse_character_reference(text) {
            editor.replace_range(start..start + length, character.encode_utf8(&mut [0; 4]))?;
            start += length;
        } else if let Some(content) = text.strip_prefix("<![CDATA[") {
            let content_start = input.len() - content.len();
            editor.replace_range(start..content_start, "")?;
            let content_end = content_start + content.find("]]>").unwrap_or(content.len());
            start = input.len().min(content_end + "]]>".len());
            editor.replace_range(content_end..start, "")?;
        } else if let Some((end, replacement)) = scanner.scan_markup(start) {
            if let Some(replacement) = replacement {
                editor.replace_range(start..end, replacement)?;
            }
            start = end;
        } else {
            start += 1;
        }
    }
    Ok(())
}

/// Remembers what the rest of the input lacks, so that no search fails twice.
struct MarkupScanner<'a> {
    input: &'a str,
    escaped_tags: &'a BTreeSet<String>,
    last_bracket: usize,
    last_instruction_end: usize,
    has_unclosed_quote: bool,
    /// By offset, whether a scan of attributes has passed that `=`. A scan that succeeds consumes its text, so a later
    /// one that gets there fails like the first.
    visited_separators: Vec<bool>,
}

impl MarkupScanner<'_> {
    /// Returns the end of the markup at `start`, and its replacement unless it is an escaped tag.
    fn scan_markup(&mut self, start: usize) -> Option<(usize, Option<&'static str>)> {
        let input = self.input;
        let get_offset = |suffix: &str| input.len() - suffix.len();
        let text = input[start..].strip_prefix('<')?;
        if let Some(comment) = text.strip_prefix("!--") {
            let suffix = comment.split_once("-->").map_or("", |parts| parts.1);
            return Some((get_offset(suffix), Some("")));
        }
        if start >= self.last_bracket {
            // An end tag that the end of the input cuts off is removed.
            let name = text
                .strip_prefix('/')
                .filter(|name| name.starts_with(char::is_alphabetic))?;
            return name
                .chars()
                .all(char::is_alphanumeric)
                .then_some((input.len(), Some("")));
        }
        if text.starts_with('!') {
            return Some((get_offset(text.split_once('>')?.1), Some("")));
        }
        if let Some(instruction) = text.strip_prefix('?') {
            let instruction =
                Some(instruction).filter(|_| start + 2 <= self.last_instruction_end)?;
            let mut brackets = instruction.match_indices('>');
            let (offset, _) =
                brackets.find(|(offset, _)| instruction[..*offset].ends_with(['?', '/']))?;
            return Some((get_offset(&instruction[offset + 1..]), Some("")));
        }
        let text = text.trim_start();
        let is_end_tag = text.starts_with('/');
        let text = text[usize::from(is_end_tag)..].trim_start();
        if !text.starts_with(|character: char| {
            character.is_alphabetic() || matches!(character, '_' | ':')
        }) {
            return None;
        }
        let is_in_name =
            |character: char| character.is_alphanumeric() || "_:.-".contains(character);
        let (name, attributes) = text.split_at(text.find(|character| !is_in_name(character))?);
        let suffix = match is_end_tag {
            true => attributes.trim_start().strip_prefix('>')?,
            false => self.skip_attributes(attributes)?,
        };
        let has_name = |other: &&str| name.eq_ignore_ascii_case(other);
        if !self.escaped_tags.is_empty() && self.escaped_tags.contains(&name.to_ascii_lowercase()) {
            return Some((get_offset(suffix), None));
        }
        if !is_end_tag && ["script", "style"].iter().any(has_name) {
            return Some(match skip_element(suffix, name) {
                Some(suffix) => (get_offset(suffix), Some("\n")),
                None => (input.len(), Some("")),
            });
        }
        let replacement = if INLINE_TAGS.iter().any(has_name) {
            ""
        } else {
            "\n"
        };
        Some((get_offset(suffix), Some(replacement)))
    }

    /// Returns the text after the `>` of a start tag. A quoted value may contain that character.
    fn skip_attributes<'a>(&mut self, attributes: &'a str) -> Option<&'a str> {
        if !attributes.starts_with(char::is_whitespace) {
            return attributes
                .strip_prefix('>')
                .or(attributes.strip_prefix("/>"));
        }
        let skip_unquoted = || attributes[attributes.find(['<', '>'])?..].strip_prefix('>');
        let mut text = Some(attributes).filter(|_| !self.has_unclosed_quote);
        while let Some(remainder) = text.and_then(|text| Some(&text[text.find(['=', '<', '>'])?..]))
        {
            let Some(value) = remainder.strip_prefix('=').map(str::trim_start) else {
                return remainder.strip_prefix('>').or_else(skip_unquoted);
            };
            self.visited_separators.resize(self.input.len(), false);
            let offset = self.input.len() - remainder.len();
            if std::mem::replace(&mut self.visited_separators[offset], true) {
                return skip_unquoted();
            }
            text = match value.chars().next() {
                Some(quote @ ('"' | '\'')) => value[1..].split_once(quote).map(|parts| parts.1),
                _ => Some(value),
            };
        }
        self.has_unclosed_quote = true;
        skip_unquoted()
    }
}

/// Returns the text after the end tag `name`.
fn skip_element<'a>(content: &'a str, name: &str) -> Option<&'a str> {
    content.match_indices("</").find_map(|(offset, _)| {
        let (other, suffix) = content[offset + 2..]
            .trim_start()
            .split_at_checked(name.len())?;
        (suffix.trim_start().strip_prefix('>')).filter(|_| other.eq_ignore_ascii_case(name))
    })
}

/// Returns the length and the character of the reference, or of the two for a surrogate pair, at the start of `text`.
fn parse_character_reference(text: &str) -> Option<(usize, char)> {
    let (mut length, mut code) = parse_code_point(text)?;
    if (0xd800..0xdc00).contains(&code)
        && let Some((low_length, low @ 0xdc00..0xe000)) = parse_code_point(&text[length..])
    {
        length += low_length;
        code = 0x10000 + ((code & 0x3ff) << 10 | low & 0x3ff);
    }
    Some((
        length,
        char::from_u32(code).unwrap_or(char::REPLACEMENT_CHARACTER),
    ))
}

fn parse_code_point(text: &str) -> Option<(usize, u32)> {
    let body = text.strip_prefix('&')?;
    // The semicolon is optional at the end of the input.
    let mut bytes = body.bytes().chain([b';']).take(MAX_REFERENCE_BYTES + 1);
    let name = &body[..bytes.position(|byte| byte == b';')?];
    let code = match name
        .strip_prefix('#')
        .filter(|number| !number.contains('+'))
    {
        None => *ENTITIES.get(name)?,
        Some(number) => match number.strip_prefix(['x', 'X']) {
            Some(digits) => u32::from_str_radix(digits, 16).ok()?,
            None => number.parse().ok()?,
        },
    };
    (code <= u32::from(char::MAX)).then_some((text.len().min(name.len() + 2), code))
}
