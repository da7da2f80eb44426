//! Regular expressions with the syntax and the matches of `java.util.regex`.
//!
//! The matcher backtracks, and charges each step to the text's work budget. So it supports look-around and
//! backreferences, and all replicas stop a slow pattern at the same step.

mod case_folding;
mod compiler;
mod matcher;
mod parser;
mod tree;

use std::cell::Cell;
use std::ops::Range;

use self::compiler::Program;
pub use self::matcher::Matcher;
use self::parser::parse_pattern;
use self::tree::{Flags, Node};
use crate::error::{Result, bail};
use crate::parameters::Parameters;
use crate::work::{SizeBound, WorkBudget};

const MAX_PATTERN_BYTES: usize = 4096;
/// The sizes that the parts of a compiled pattern count with. They also stand for the time of compiling it.
const COMPILED_BYTES_PER_TEXT_BYTE: usize = 128;
const COMPILED_BYTES_PER_INSTRUCTION: usize = 40;
const COMPILED_BYTES_PER_RANGE: usize = 16;

thread_local! {
    static COMPILED_BYTES: Cell<u64> = const { Cell::new(0) };
}

/// Returns the size of all patterns that this thread has compiled.
pub fn count_compiled_bytes() -> u64 {
    COMPILED_BYTES.get()
}

pub struct Pattern {
    root: Node,
    program: Program,
    /// The name of each capturing group, which is empty for an unnamed one.
    group_names: Vec<String>,
}

impl Pattern {
    /// `flags` has the names of Java's constants, separated by `|`.
    pub fn compile_text(text: &str, flags: Option<&str>) -> Result<Self> {
        let compile = || {
            if text.len() > MAX_PATTERN_BYTES {
                bail!("it exceeds the limit of {MAX_PATTERN_BYTES} bytes");
            }
            let (root, group_names, range_count) =
                parse_pattern(text, Flags::parse_names(flags.unwrap_or(""))?)?;
            let program = Program::compile_tree(&root, group_names.len())?;
            let size_bytes = text.len() * COMPILED_BYTES_PER_TEXT_BYTE
                + program.instructions.len() * COMPILED_BYTES_PER_INSTRUCTION
                + range_count * COMPILED_BYTES_PER_RANGE;
            COMPILED_BYTES.set(COMPILED_BYTES.get() + size_bytes as u64);
            Ok(Self {
                root,
                program,
                group_names,
            })
        };
        compile().map_err(|error| error.add_context("pattern", text))
    }

    pub fn get_group_count(&self) -> usize {
        self.group_names.len()
    }

    pub fn create_matcher<'a>(&'a self, text: &'a str) -> Matcher<'a> {
        Matcher::new(&self.program, text)
    }

    /// Bounds the bytes that one group captures in all matches. Only in a look-around can it extend beyond its match.
    pub fn bound_group_bytes(&self, input: SizeBound) -> f64 {
        match self.program.has_look_around {
            true => input.size_bytes * input.split_tokens().token_count,
            false => input.size_bytes,
        }
    }

    /// Bounds the steps that finding all matches in all tokens of `input` takes.
    pub fn bound_steps(&self, input: SizeBound) -> f64 {
        let (step_count, path_count) = self.root.bound_search(input.size_bytes);
        let attempt_steps = step_count + path_count + self.program.register_count as f64 + 1.0;
        (input.size_bytes + input.token_count) * attempt_steps
    }
}

enum ReplacementPart {
    Literal(char),
    Group(usize),
}

/// A `pattern` with its `replacement`, in which `$1` and `${name}` stand for groups and `\` escapes a character.
pub struct Substitution {
    pub pattern: Pattern,
    parts: Vec<ReplacementPart>,
}

impl Substitution {
    pub fn parse_parameters(parameters: &Parameters) -> Result<Self> {
        let pattern = Pattern::compile_text(
            parameters.get_text("pattern")?,
            parameters.find_text("flags")?,
        )?;
        let replacement = parameters.find_text("replacement")?.unwrap_or("");
        match parse_replacement(replacement, &pattern.group_names) {
            Some(parts) => Ok(Self { pattern, parts }),
            None => bail!(
                "[replacement] [{replacement:.100}] ends with a backslash, or has a [$] without one of the pattern's groups"
            ),
        }
    }

    /// Appends the replacement of the last match of `matcher`.
    pub fn write_replacement(
        &self,
        matcher: &Matcher<'_>,
        output: &mut String,
        budget: &mut WorkBudget,
    ) -> Result<()> {
        for part in &self.parts {
            let old_length = output.len();
            match *part {
                ReplacementPart::Literal(character) => output.push(character),
                ReplacementPart::Group(group) => {
                    output.push_str(&matcher.text[matcher.get_group(group).unwrap_or_default()])
                }
            }
            budget.charge_work((output.len() - old_length).max(1))?;
        }
        Ok(())
    }

    /// Writes `text` with its first match or all matches replaced. Returns whether there is a match.
    pub fn replace_matches(
        &self,
        text: &str,
        replaces_all: bool,
        output: &mut String,
        budget: &mut WorkBudget,
    ) -> Result<bool> {
        let mut matcher = self.pattern.create_matcher(text);
        let mut last_match: Option<Range<usize>> = None;
        while (replaces_all || last_match.is_none())
            && let Some(range) = matcher.find_next(budget)?
        {
            output.push_str(&text[last_match.map_or(0, |last| last.end)..range.start]);
            self.write_replacement(&matcher, output, budget)?;
            last_match = Some(range);
        }
        Ok(last_match
            .map(|last| output.push_str(&text[last.end..]))
            .is_some())
    }

    pub fn bound_output(&self, input: SizeBound) -> SizeBound {
        let is_group = |part: &&ReplacementPart| matches!(part, ReplacementPart::Group(_));
        let match_count = input.size_bytes + input.token_count;
        let group_bytes = self.parts.iter().filter(is_group).count() as f64
            * self.pattern.bound_group_bytes(input);
        let added_bytes = match_count * self.parts.len() as f64 + group_bytes;
        SizeBound {
            size_bytes: input.size_bytes + added_bytes,
            work: input.work + added_bytes,
            ..input
        }
        .add_steps(self.pattern.bound_steps(input))
    }
}

fn parse_replacement(text: &str, group_names: &[String]) -> Option<Vec<ReplacementPart>> {
    let mut parts = Vec::new();
    let mut characters = text.chars().peekable();
    while let Some(character) = characters.next() {
        parts.push(match character {
            '\\' => ReplacementPart::Literal(characters.next()?),
            '$' if characters.next_if_eq(&'{').is_some() => {
                let name: String = characters
                    .by_ref()
                    .take_while(|&next| next != '}')
                    .collect();
                let index = group_names
                    .iter()
                    .position(|other| *other == name && !name.is_empty());
                ReplacementPart::Group(index? + 1)
            }
            '$' => {
                // The number has as many digits as still name a group.
                let mut group = None;
                while let Some(digit) = characters.peek().and_then(|next| next.to_digit(10))
                    && let number = group.unwrap_or(0) * 10 + digit as usize
                    && number <= group_names.len()
                {
                    group = Some(number);
                    characters.next();
                }
                ReplacementPart::Group(group?)
            }
            _ => ReplacementPart::Literal(character),
        });
    }
    Some(parts)
}
