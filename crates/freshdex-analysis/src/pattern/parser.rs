//! Parses Java's pattern syntax into a tree whose leaves are sets of characters.

use std::sync::Arc;

use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, HirKind};

use super::case_folding::fold_cases;
use super::tree::{Assertion, CharacterClass, Flags, Node, Subsearch};
use crate::error::{AnalysisError, Result, bail};

const MAX_DEPTH: usize = 32;
const MAX_REPETITION_COUNT: usize = 1000;
/// Bounds the memory of a pattern: `\p{L}` has about 700 ranges.
const MAX_RANGE_COUNT: usize = 50_000;

/// Returns the tree of `text`, the names of its capturing groups, and the number of ranges in its classes.
pub fn parse_pattern(text: &str, flags: Flags) -> Result<(Node, Vec<String>, usize)> {
    let text = match flags.is_literal {
        true => text.chars().map(quote_character).collect(),
        false => replace_quotations(text),
    };
    let mut parser = Parser {
        text: &text,
        flags,
        group_names: Vec::new(),
        depth: 0,
        range_count: 0,
    };
    let root = parser.parse_alternatives()?;
    if !parser.text.is_empty() {
        bail!("it has an unmatched [)]");
    }
    Ok((root, parser.group_names, parser.range_count))
}

fn quote_character(character: char) -> String {
    format!(r"\x{{{:x}}}", u32::from(character))
}

/// Replaces each `\Q...\E` by escape sequences.
fn replace_quotations(mut text: &str) -> String {
    let mut output = String::new();
    while let Some(offset) = text.find('\\') {
        if let Some(quotation) = text[offset..].strip_prefix(r"\Q") {
            output.push_str(&text[..offset]);
            let (quoted, suffix) = quotation.split_once(r"\E").unwrap_or((quotation, ""));
            output.extend(quoted.chars().map(quote_character));
            text = suffix;
        } else {
            let (prefix, suffix) = text.split_at(text.ceil_char_boundary(offset + 2));
            output.push_str(prefix);
            text = suffix;
        }
    }
    output + text
}

pub(super) fn create_range_set(first: char, last: char) -> ClassUnicode {
    ClassUnicode::new([ClassUnicodeRange::new(first, last)])
}

/// Returns the characters of `content`, which is the content of a bracketed class in the syntax of `regex_syntax`.
pub(super) fn look_up_set(content: &str) -> Result<ClassUnicode> {
    match regex_syntax::parse(&format!("[{content}]")).map(|expression| expression.into_kind()) {
        Ok(HirKind::Class(Class::Unicode(set))) => Ok(set),
        Ok(HirKind::Literal(literal)) => {
            let text = String::from_utf8_lossy(&literal.0);
            Ok(ClassUnicode::new(
                text.chars().map(|only| ClassUnicodeRange::new(only, only)),
            ))
        }
        _ => bail!("character property [{content:.100}] is not supported"),
    }
}

struct Parser<'a> {
    /// The unread part.
    text: &'a str,
    flags: Flags,
    group_names: Vec<String>,
    depth: usize,
    range_count: usize,
}

impl<'a> Parser<'a> {
    fn skip_prefix(&mut self, prefix: &str) -> bool {
        let suffix = self.text.strip_prefix(prefix);
        suffix.map(|suffix| self.text = suffix).is_some()
    }

    fn skip_comments(&mut self) {
        while self.flags.has_comments {
            self.text = self.text.trim_ascii_start();
            if !self.skip_prefix("#") {
                break;
            }
            self.text = self.text.split_once('\n').map_or("", |parts| parts.1);
        }
    }

    fn read_character(&mut self) -> Result<char> {
        let mut characters = self.text.chars();
        let Some(character) = characters.next() else {
            bail!("it ends within a group, a class or an escape sequence");
        };
        self.text = characters.as_str();
        Ok(character)
    }

    fn read_until(&mut self, delimiter: char) -> Result<&'a str> {
        let Some((prefix, suffix)) = self.text.split_once(delimiter) else {
            bail!("[{delimiter}] is missing");
        };
        self.text = suffix;
        Ok(prefix)
    }

    fn increase_depth(&mut self) -> Result<()> {
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            bail!("it exceeds the limit of {MAX_DEPTH} nested groups and classes");
        }
        Ok(())
    }

    fn parse_alternatives(&mut self) -> Result<Node> {
        self.increase_depth()?;
        let mut alternatives = Vec::new();
        let mut sequence = Vec::new();
        loop {
            self.skip_comments();
            if !self.text.is_empty() && !self.text.starts_with(['|', ')']) {
                let atom = self.parse_atom()?;
                sequence.push(self.parse_quantifier(atom)?);
                continue;
            }
            alternatives.push(Node::Sequence(std::mem::take(&mut sequence)));
            if !self.skip_prefix("|") {
                self.depth -= 1;
                return Ok(Node::Alternatives(alternatives));
            }
        }
    }

    fn parse_quantifier(&mut self, node: Node) -> Result<Node> {
        self.skip_comments();
        if !self.text.starts_with(['?', '*', '+', '{']) {
            return Ok(node);
        }
        let counts = match self.read_character()? {
            '?' => "0,1",
            '*' => "0,",
            '+' => "1,",
            _ => self.read_until('}')?,
        };
        let (min_text, max_text) = counts.split_once(',').unwrap_or((counts, counts));
        let parse_count = |text: &str, min_count| match text.parse() {
            Ok(count) if (min_count..=MAX_REPETITION_COUNT).contains(&count) => Ok(count),
            _ => bail!(
                "repetition [{counts:.100}] must have ascending counts up to {MAX_REPETITION_COUNT}"
            ),
        };
        let min_count = parse_count(min_text, 0)?;
        let max_count = (!max_text.is_empty()).then(|| parse_count(max_text, min_count));
        let is_greedy = !self.skip_prefix("?");
        let node = Node::Repetition {
            node: Box::new(node),
            min_count,
            max_count: max_count.transpose()?,
            is_greedy,
        };
        Ok(match is_greedy && self.skip_prefix("+") {
            true => Node::Subsearch(Subsearch::Atomic, Box::new(node)),
            false => node,
        })
    }

    fn parse_atom(&mut self) -> Result<Node> {
        let set = match self.read_character()? {
            '(' => return self.parse_group(),
            '^' if self.flags.is_multiline => return Ok(Node::Assertion(Assertion::LineStart)),
            '^' => return Ok(Node::Assertion(Assertion::TextStart)),
            '$' if self.flags.is_multiline => return Ok(Node::Assertion(Assertion::LineEnd)),
            '$' => return Ok(Node::Assertion(Assertion::LastLineEnd)),
            quantifier @ ('?' | '*' | '+' | '{') => bail!("[{quantifier}] has nothing to repeat"),
            '[' => self.parse_class()?,
            '.' if self.flags.is_dot_all => create_range_set('\0', char::MAX),
            '.' => look_up_set(r"^\n\r\x85\u2028\u2029")?,
            '\\' if self
                .text
                .starts_with(|next| "AzZbBk123456789".contains(next)) =>
            {
                return self.parse_special_escape();
            }
            '\\' => match self.parse_class_escape()? {
                Some(set) => set,
                None => self
                    .parse_character_escape()
                    .map(|only| self.fold_range(only, only))?,
            },
            character => self.fold_range(character, character),
        };
        self.create_class(set).map(Node::Class)
    }

    fn create_class(&mut self, set: ClassUnicode) -> Result<Arc<CharacterClass>> {
        self.count_ranges(&set)?;
        let members = set.iter().flat_map(|range| range.start()..=range.end());
        let ascii_mask = (members.take_while(char::is_ascii))
            .fold(0, |mask, member| mask | 1 << u32::from(member));
        Ok(Arc::new(CharacterClass { ascii_mask, set }))
    }

    fn count_ranges(&mut self, set: &ClassUnicode) -> Result<()> {
        self.range_count += set.ranges().len();
        if self.range_count > MAX_RANGE_COUNT {
            bail!("its classes exceed the limit of {MAX_RANGE_COUNT} character ranges");
        }
        Ok(())
    }

    /// Parses an assertion or a backreference, after its backslash.
    fn parse_special_escape(&mut self) -> Result<Node> {
        let ignores_case = self.flags.ignores_case;
        Ok(Node::Assertion(match self.read_character()? {
            'A' => Assertion::TextStart,
            'z' => Assertion::TextEnd,
            'Z' => Assertion::LastLineEnd,
            letter @ ('b' | 'B') => {
                let content = if self.flags.has_unicode_classes {
                    r"\w"
                } else {
                    "[:word:]"
                };
                Assertion::WordBoundary {
                    word_class: self.create_class(look_up_set(content)?)?,
                    is_negated: letter == 'B',
                }
            }
            first => {
                let index = match first.to_digit(10) {
                    Some(digit) => Some(digit as usize - 1),
                    None => {
                        let name = self.read_until('>')?.strip_prefix('<');
                        self.group_names
                            .iter()
                            .position(|other| Some(other.as_str()) == name)
                    }
                };
                let has_two_digits = self.group_names.len() > 9
                    && self.text.starts_with(|next: char| next.is_ascii_digit());
                return match index
                    .filter(|&index| index < self.group_names.len() && !has_two_digits)
                {
                    Some(index) => Ok(Node::Backreference {
                        group: index + 1,
                        ignores_case,
                    }),
                    None => bail!(
                        "a backreference must have the name or the single digit of an earlier group"
                    ),
                };
            }
        }))
    }

    fn parse_group(&mut self) -> Result<Node> {
        let subsearches = [
            ("?>", Subsearch::Atomic),
            ("?=", Subsearch::Ahead { is_negated: false }),
            ("?!", Subsearch::Ahead { is_negated: true }),
            ("?<=", Subsearch::Behind { is_negated: false }),
            ("?<!", Subsearch::Behind { is_negated: true }),
        ];
        let outer_flags = self.flags;
        let old_group_count = self.group_names.len();
        let subsearch = subsearches
            .into_iter()
            .find(|(prefix, _)| self.skip_prefix(prefix));
        if subsearch.is_some() {
        } else if self.skip_prefix("?<") {
            let name = self.read_until('>')?;
            self.group_names.push(name.to_owned());
        } else if self.skip_prefix("?") {
            let mut is_set = true;
            loop {
                match self.read_character()? {
                    // The flags apply to the rest of the enclosing group.
                    ')' => return Ok(Node::Sequence(Vec::new())),
                    ':' => break,
                    '-' => is_set = false,
                    letter => self.flags.set_flag(letter, is_set)?,
                }
            }
        } else {
            self.group_names.push(String::new());
        }
        let is_capturing = self.group_names.len() > old_group_count;
        let node = self.parse_alternatives()?;
        self.read_character()?;
        self.flags = outer_flags;
        Ok(match subsearch {
            Some((_, subsearch)) => Node::Subsearch(subsearch, Box::new(node)),
            None if is_capturing => Node::Group(old_group_count + 1, Box::new(node)),
            None => node,
        })
    }

    /// Parses a class after its `[`.
    fn parse_class(&mut self) -> Result<ClassUnicode> {
        self.increase_depth()?;
        let is_negated = self.skip_prefix("^");
        let mut intersection = create_range_set('\0', char::MAX);
        let mut union = ClassUnicode::empty();
        let mut is_first = true;
        loop {
            self.skip_comments();
            if !std::mem::take(&mut is_first) && self.skip_prefix("]") {
                break;
            }
            if self.skip_prefix("&&") {
                intersection.intersect(&std::mem::replace(&mut union, ClassUnicode::empty()));
            } else {
                let element = self.parse_class_element()?;
                self.count_ranges(&element)?;
                union.union(&element);
            }
        }
        intersection.intersect(&union);
        if is_negated {
            intersection.negate();
        }
        self.depth -= 1;
        Ok(intersection)
    }

    fn parse_class_element(&mut self) -> Result<ClassUnicode> {
        let first = match self.read_character()? {
            '[' => return self.parse_class(),
            '\\' => match self.parse_class_escape()? {
                Some(set) => return Ok(set),
                None => self.parse_character_escape()?,
            },
            character => character,
        };
        if self.text.starts_with("-]") || self.text.starts_with("-[") || !self.skip_prefix("-") {
            return Ok(self.fold_range(first, first));
        }
        let last = match self.read_character()? {
            '\\' => self.parse_character_escape()?,
            character => character,
        };
        if last < first {
            bail!("character range [{first}-{last}] is descending");
        }
        Ok(self.fold_range(first, last))
    }

    /// Returns the characters from `first` to `last`, in both cases if the flags say so.
    fn fold_range(&self, first: char, last: char) -> ClassUnicode {
        match (self.flags.ignores_case, self.flags.has_unicode_case) {
            (false, _) => create_range_set(first, last),
            (true, false) => fold_cases(first, last, '\x7f'),
            (true, true) => fold_cases(first, last, char::MAX),
        }
    }

    /// Parses an escape sequence such as `\d` after its backslash. Reads nothing if it stands for one character.
    fn parse_class_escape(&mut self) -> Result<Option<ClassUnicode>> {
        if !self
            .text
            .starts_with(|next: char| "dswhvp".contains(next.to_ascii_lowercase()))
        {
            return Ok(None);
        }
        let letter = self.read_character()?;
        let mut set = match letter.to_ascii_lowercase() {
            'p' if self.skip_prefix("{") => self
                .read_until('}')
                .and_then(|name| self.look_up_property(name)),
            'p' => self
                .read_character()
                .and_then(|name| self.look_up_property(&name.to_string())),
            'h' => look_up_set(r"\t\p{Zs}\u180e"),
            'v' => look_up_set(r"\n-\r\x85\u2028\u2029"),
            other if self.flags.has_unicode_classes => look_up_set(&format!(r"\{other}")),
            'd' => look_up_set("[:digit:]"),
            's' => look_up_set("[:space:]"),
            _ => look_up_set("[:word:]"),
        }?;
        if letter.is_ascii_uppercase() {
            set.negate();
        }
        Ok(Some(set))
    }

    fn look_up_property(&self, name: &str) -> Result<ClassUnicode> {
        let name = match name {
            "Lower" | "Upper" if self.flags.ignores_case => "Alpha",
            "Ll" | "Lu" | "Lt" if self.flags.ignores_case => "LC",
            _ => name,
        };
        look_up_set(&match name {
            "Alnum" | "Alpha" | "ASCII" | "Blank" | "Cntrl" | "Digit" | "Graph" | "Lower"
            | "Print" | "Punct" | "Space" | "Upper" | "XDigit"
                if !self.flags.has_unicode_classes =>
            {
                format!("[:{}:]", name.to_ascii_lowercase())
            }
            "Alnum" | "IsAlnum" => r"\p{Alphabetic}\d".to_owned(),
            _ => format!(r"\p{{{name}}}"),
        })
    }

    fn parse_character_escape(&mut self) -> Result<char> {
        let code = match self.read_character()? {
            'a' => 0x07,
            'e' => 0x1b,
            'f' => 0x0c,
            'n' => 0x0a,
            'r' => 0x0d,
            't' => 0x09,
            'c' => u32::from(self.read_character()?) ^ 0x40,
            '0' => {
                let max_count = if self.text.starts_with(['0', '1', '2', '3']) {
                    3
                } else {
                    2
                };
                let digits = self
                    .text
                    .chars()
                    .take(max_count)
                    .take_while(|next| next.is_digit(8));
                self.read_number(digits.count(), 8)?
            }
            'x' if self.skip_prefix("{") => {
                let code = self.read_number(self.text.find('}').unwrap_or(0), 16)?;
                self.read_character().map(|_| code)?
            }
            'x' => self.read_number(2, 16)?,
            'u' => match self.read_number(4, 16)? {
                high @ 0xd800..0xdc00 if self.skip_prefix(r"\u") => {
                    0x10000 + ((high & 0x3ff) << 10 | self.read_number(4, 16)? & 0x3ff)
                }
                code => code,
            },
            other if other.is_ascii_alphanumeric() => {
                bail!(r"escape sequence [\{other}] is not supported")
            }
            other => other.into(),
        };
        char::from_u32(code)
            .ok_or_else(|| AnalysisError(format!("code point {code:#x} is not a character")))
    }

    fn read_number(&mut self, digit_count: usize, radix: u32) -> Result<u32> {
        if let Some((digits, suffix)) = self.text.split_at_checked(digit_count)
            && let Ok(number) = u32::from_str_radix(digits, radix)
        {
            self.text = suffix;
            return Ok(number);
        }
        bail!(
            "expected the digits of an escape sequence at [{:.20}]",
            self.text
        )
    }
}
