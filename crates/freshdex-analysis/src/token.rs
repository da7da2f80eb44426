//! The tokens of one text, in buffers that are reused across texts.

use std::ops::Range;

use crate::error::Result;
use crate::term::{PREFIX_BYTES, Word, encode_term};
use crate::work::{MAX_WORK, TOKEN_WORK, WorkBudget};

/// A longer stream gets the capacity for its whole budget at once.
const MAX_DOUBLED_TOKEN_COUNT: usize = 1 << 19;

/// A token's `type` in the response of `_analyze`.
#[derive(Clone, Copy, Debug, PartialEq, strum::IntoStaticStr)]
pub enum TokenType {
    #[strum(serialize = "word")]
    Word,
    #[strum(serialize = "<ALPHANUM>")]
    Alphanumeric,
    #[strum(serialize = "<NUM>")]
    Number,
    #[strum(serialize = "<SOUTHEAST_ASIAN>")]
    SoutheastAsian,
    #[strum(serialize = "<IDEOGRAPHIC>")]
    Ideographic,
    #[strum(serialize = "<HIRAGANA>")]
    Hiragana,
    #[strum(serialize = "<KATAKANA>")]
    Katakana,
    #[strum(serialize = "<HANGUL>")]
    Hangul,
    #[strum(serialize = "<EMOJI>")]
    Emoji,
    #[strum(serialize = "<SINGLE>")]
    Unigram,
    #[strum(serialize = "<DOUBLE>")]
    Bigram,
    #[strum(serialize = "shingle")]
    Shingle,
    #[strum(serialize = "SYNONYM")]
    Synonym,
}

/// An edge of the token graph. Its text is a range of its stream's buffer, which other tokens may share.
#[derive(Clone, Copy, Debug)]
pub struct Token {
    pub(crate) text_start: u32,
    pub(crate) text_end: u32,
    /// In UTF-16 code units of the text before the character filters.
    pub start_offset: u32,
    pub end_offset: u32,
    /// The distance from the position of the previous token.
    pub position_increment: u32,
    /// The number of positions that the token spans.
    pub position_length: u32,
    pub token_type: TokenType,
    /// Stemmers leave a keyword unchanged.
    pub(crate) is_keyword: bool,
}

impl Token {
    /// Returns a tokenizer's token, whose offsets are still in bytes.
    #[inline]
    pub(crate) fn new(range: Range<usize>, token_type: TokenType) -> Self {
        Self {
            text_start: range.start as u32,
            text_end: range.end as u32,
            start_offset: range.start as u32,
            end_offset: range.end as u32,
            position_increment: 1,
            position_length: 1,
            token_type,
            is_keyword: false,
        }
    }

    #[inline]
    pub(crate) fn get_text_range(&self) -> Range<usize> {
        self.text_start as usize..self.text_end as usize
    }

    #[inline]
    pub(crate) fn with_text_range(self, range: Range<usize>) -> Self {
        Self {
            text_start: range.start as u32,
            text_end: range.end as u32,
            ..self
        }
    }

    /// Returns the token with only the bytes `range` of its text.
    #[inline]
    pub(crate) fn slice_text(self, range: Range<usize>) -> Self {
        let start = self.text_start as usize;
        self.with_text_range(start + range.start..start + range.end)
    }

    #[inline]
    pub(crate) fn with_increment(self, position_increment: u32) -> Self {
        Self {
            position_increment,
            ..self
        }
    }
}

/// The output of a stage.
#[derive(Default)]
pub struct TokenStream {
    /// The tokenizer's input, and then the texts that filters have produced.
    pub(crate) text: String,
    pub(crate) tokens: Vec<Token>,
    /// The positions after the last token, which removed tokens have left.
    pub(crate) end_increment: u32,
    /// The length of the original text in UTF-16 code units.
    pub(crate) end_offset: u32,
    pub(crate) budget: WorkBudget,
    /// These two are free for any use within a stage.
    pub(crate) text_buffer: String,
    pub(crate) byte_buffer: Vec<u8>,
    spare_tokens: Vec<Token>,
}

impl TokenStream {
    #[inline]
    pub fn get_text(&self, token: &Token) -> &str {
        &self.text[token.get_text_range()]
    }

    /// Iterates over the tokens with their positions, which do not decrease.
    #[inline]
    pub fn list_tokens(&self) -> impl ExactSizeIterator<Item = (u32, &Token)> {
        let mut position_count = 0u32;
        self.tokens.iter().map(move |token| {
            position_count = position_count.saturating_add(token.position_increment);
            (position_count.saturating_sub(1), token)
        })
    }

    /// Returns the number of positions, including those of removed tokens at the end.
    pub fn count_positions(&self) -> u32 {
        let increments = self.tokens.iter().map(|token| token.position_increment);
        increments.fold(self.end_increment, u32::saturating_add)
    }

    pub fn get_used_work(&self) -> u64 {
        self.budget.used
    }

    /// Passes each token's position and [term](encode_term) to `sink`.
    #[inline]
    pub fn visit_terms(&self, mut sink: impl FnMut(u32, Word)) {
        for (position, token) in self.list_tokens() {
            let text = self.get_text(token);
            let term = encode_term(text);
            let word = match self.text.as_bytes()[token.text_start as usize..].first_chunk() {
                Some(bytes) if std::ptr::eq(text, &*term) => {
                    let mask = u128::MAX >> (8 * PREFIX_BYTES.saturating_sub(text.len()));
                    let prefix = u128::from_le_bytes(*bytes) & mask;
                    Word { text, prefix }
                }
                _ => Word::new(&term),
            };
            sink(position, word);
        }
    }

    pub(crate) fn get_capacity_bytes(&self) -> usize {
        let token_count = self.tokens.capacity() + self.spare_tokens.capacity();
        self.text.capacity() + self.text_buffer.capacity() + token_count * size_of::<Token>()
    }

    #[inline]
    pub(crate) fn push_token(&mut self, token: Token) -> Result<()> {
        if self.tokens.len() == self.tokens.capacity()
            && self.tokens.len() >= MAX_DOUBLED_TOKEN_COUNT
        {
            self.reserve_remaining_tokens();
        }
        self.tokens.push(token);
        (self.budget).charge_work(TOKEN_WORK + token.get_text_range().len())
    }

    /// Only the pages that tokens reach take memory, whereas each doubling would leave its old buffer behind.
    #[cold]
    fn reserve_remaining_tokens(&mut self) {
        let remaining_work = self.budget.limit.saturating_sub(self.budget.used);
        (self.tokens).reserve_exact(remaining_work.min(MAX_WORK) as usize / TOKEN_WORK + 1);
    }

    /// Appends `token` with another `text`.
    #[inline]
    pub(crate) fn push_text(&mut self, token: Token, text: &str) -> Result<()> {
        let start = self.text.len();
        self.text.push_str(text);
        self.push_token(token.with_text_range(start..self.text.len()))
    }

    /// Passes the tokens to `filter`, which pushes those that replace them.
    #[inline]
    pub(crate) fn replace_tokens(
        &mut self,
        filter: impl FnOnce(&[Token], &mut Self) -> Result<()>,
    ) -> Result<()> {
        let input = std::mem::replace(&mut self.tokens, std::mem::take(&mut self.spare_tokens));
        self.tokens.clear();
        let result = filter(&input, self);
        self.spare_tokens = input;
        result
    }

    /// Returns `token` with the text that `rewrite` appends to an empty buffer, or unchanged if that returns false.
    #[inline]
    pub(crate) fn rewrite_token(
        &mut self,
        token: Token,
        rewrite: impl FnOnce(&str, &mut String, &mut WorkBudget) -> Result<bool>,
    ) -> Result<Token> {
        self.text_buffer.clear();
        let text = &self.text[token.get_text_range()];
        if !rewrite(text, &mut self.text_buffer, &mut self.budget)? {
            return Ok(token);
        }
        let start = self.text.len();
        self.text.push_str(&self.text_buffer);
        Ok(token.with_text_range(start..self.text.len()))
    }
}
