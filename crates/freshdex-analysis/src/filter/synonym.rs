//! `synonym` and `synonym_graph`: replace the longest match of a rule at each token.

use smallvec::SmallVec;

use super::synonym_rules::{SynonymRules, TrieNode};
use super::{FilterKind, TokenFilter};
use crate::error::Result;
use crate::token::{Token, TokenStream, TokenType};
use crate::work::SizeBound;

pub struct SynonymFilter {
    pub rules: SynonymRules,
    pub is_graph: bool,
}

/// Returns a token without text that has the offsets of `matched`, which is not empty.
fn create_synonym_token(matched: &[Token]) -> Token {
    let start_offset = matched[0].start_offset;
    Token {
        start_offset,
        end_offset: matched[matched.len() - 1].end_offset.max(start_offset),
        ..Token::new(0..0, TokenType::Synonym)
    }
}

impl SynonymFilter {
    /// Gives each alternative a path of its own.
    fn push_graph(&self, mut input: &[Token], stream: &mut TokenStream) -> Result<()> {
        // From the start of the last pushed token to its end. As in Lucene, a match closes a gap before it.
        let mut last_length = 1;
        while let Some(&token) = input.first() {
            let found = self.rules.find_longest_match(input, stream)?;
            let (matched, remainder) = input.split_at(found.map_or(1, |(length, _)| length));
            match found {
                Some((_, node)) => push_paths(&self.rules, node, matched, last_length, stream)?,
                None => stream.push_token(token)?,
            }
            last_length = stream.tokens.last().map_or(1, |last| last.position_length);
            input = remainder;
        }
        Ok(())
    }

    /// Puts word `i` of each alternative at the position of the `i`-th token from the start of the match.
    fn push_sequence(&self, input: &[Token], stream: &mut TokenStream) -> Result<()> {
        // The remaining words of each alternative, and the token of one that has a single word.
        let mut pending = SmallVec::<[(&[String], Option<Token>); 8]>::new();
        let (mut match_end, mut keeps_original) = (0, true);
        let mut index = 0;
        while index < input.len() || !pending.is_empty() {
            if (match_end..input.len()).contains(&index) {
                keeps_original = true;
                if let Some((length, node)) =
                    self.rules.find_longest_match(&input[index..], stream)?
                {
                    (match_end, keeps_original) = (index + length, node.keeps_original);
                    let spanning_token = Token {
                        position_length: if keeps_original { length as u32 } else { 1 },
                        ..create_synonym_token(&input[index..match_end])
                    };
                    let outputs = self.rules.list_outputs(node);
                    pending.extend(
                        outputs.map(|words| (words, (words.len() == 1).then_some(spanning_token))),
                    );
                }
            }
            let mut increment = 1;
            if let Some(&original) = input.get(index).filter(|_| keeps_original) {
                stream.push_token(original)?;
                increment = 0;
            }
            for (words, spanning_token) in &mut pending {
                let token = spanning_token
                    .unwrap_or_else(|| create_synonym_token(&[input[index.min(input.len() - 1)]]));
                stream.push_text(
                    token.with_increment(std::mem::take(&mut increment)),
                    &words[0],
                )?;
                *words = &words[1..];
            }
            pending.retain(|(words, _)| !words.is_empty());
            index += 1;
        }
        Ok(())
    }
}

/// Pushes the first token of each path, and then the other tokens path by path. The original tokens are the last path.
fn push_paths(
    rules: &SynonymRules,
    node: &TrieNode,
    matched: &[Token],
    first_increment: u32,
    stream: &mut TokenStream,
) -> Result<()> {
    let synonym = create_synonym_token(matched);
    let lengths = (rules.list_outputs(node).map(|words| words.len()))
        .chain(node.keeps_original.then_some(matched.len()));
    let end_position = 1 + lengths.clone().map(|length| length - 1).sum::<usize>();
    let mut increment = first_increment;
    let mut previous_position = 0;
    for is_first_pass in [true, false] {
        // The positions within the earlier paths.
        let mut inner_count = 0;
        for (path_index, length) in lengths.clone().enumerate() {
            for index in if is_first_pass { 0..1 } else { 1..length } {
                let start = if index == 0 { 0 } else { inner_count + index };
                let end = if index + 1 == length {
                    end_position
                } else {
                    inner_count + index + 1
                };
                let words = rules.find_output(node, path_index);
                let token = Token {
                    position_increment: std::mem::take(&mut increment)
                        + (start - previous_position) as u32,
                    position_length: (end - start) as u32,
                    ..words.map_or_else(|| matched[index], |_| synonym)
                };
                previous_position = start;
                match words {
                    Some(words) => stream.push_text(token, &words[index])?,
                    None => stream.push_token(token)?,
                }
            }
            inner_count += length - 1;
        }
    }
    Ok(())
}

impl TokenFilter for SynonymFilter {
    fn get_kind(&self) -> FilterKind {
        if self.is_graph {
            FilterKind::Selecting
        } else {
            FilterKind::Expanding
        }
    }

    fn filter_tokens(&self, input: &[Token], stream: &mut TokenStream) -> Result<()> {
        match self.is_graph {
            true => self.push_graph(input, stream),
            false => self.push_sequence(input, stream),
        }
    }

    fn bound_output(&self, input: SizeBound) -> SizeBound {
        self.rules.bound_output(input)
    }
}
