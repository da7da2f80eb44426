//! The `standard` and `english` analyzers, which produce OpenSearch's tokens and positions.

mod ascii;
mod character_class;
mod english;
mod porter;
#[cfg(test)]
mod tests;
mod unicode;
mod unicode_v1;

use freshdex_core::schema::Analyzer;

use crate::encoding::load_prefix;

/// The maximum length of a token in UTF-16 code units. A longer word is split.
pub(crate) const MAX_TOKEN_LENGTH: usize = 255;

/// The part in which the versions of the analyzers differ.
type SplitUnicodeWords = fn(&str, &mut dyn FnMut(Word));

/// Passes each token of `text` to `sink` with its position, and returns the number of positions.
///
/// A removed stop word occupies a position, so positions can have gaps.
pub fn analyze(analyzer: Analyzer, text: &str, mut sink: impl FnMut(u32, &str)) -> u32 {
    Tokenizer::new(analyzer).tokenize(text, |position, word| sink(position, word.text))
}

/// A token.
#[derive(Clone, Copy)]
pub(crate) struct Word<'a> {
    pub text: &'a str,
    /// The result of [`load_prefix`], which the ASCII path gets without a copy.
    pub prefix: u128,
}

impl<'a> Word<'a> {
    pub fn new(text: &'a str) -> Self {
        Self {
            text,
            prefix: load_prefix(text.as_bytes()),
        }
    }
}

/// Java maps each code point to one code point, so U+0130 becomes `i` without a combining dot.
pub(crate) fn convert_to_lowercase<'a>(text: &str, buffer: &'a mut String) -> Word<'a> {
    buffer.clear();
    buffer.extend(
        text.chars()
            .flat_map(|character| character.to_lowercase().next()),
    );
    Word::new(buffer)
}

/// An analyzer with buffers that are reused across texts.
pub(crate) struct Tokenizer {
    analyzer: Analyzer,
    word_buffer: Vec<u8>,
    stem_buffer: Vec<char>,
}

impl Tokenizer {
    pub fn new(analyzer: Analyzer) -> Self {
        Self {
            analyzer,
            word_buffer: Vec::new(),
            stem_buffer: Vec::new(),
        }
    }

    /// See [`analyze`].
    #[inline]
    pub fn tokenize(&mut self, text: &str, mut sink: impl FnMut(u32, Word)) -> u32 {
        let mut position = 0;
        let split_unicode_words: SplitUnicodeWords = match self.analyzer {
            Analyzer::StandardV1 | Analyzer::EnglishV1 => unicode_v1::split_words,
            Analyzer::Standard | Analyzer::English => unicode::split_words,
        };
        match self.analyzer {
            Analyzer::Standard | Analyzer::StandardV1 => split_words(
                text,
                &mut self.word_buffer,
                split_unicode_words,
                &mut |word| {
                    sink(position, word);
                    position += 1;
                },
            ),
            Analyzer::English | Analyzer::EnglishV1 => {
                let mut stem = String::new();
                split_words(
                    text,
                    &mut self.word_buffer,
                    split_unicode_words,
                    &mut |word| {
                        if english::filter_word(word.text, &mut self.stem_buffer, &mut stem) {
                            sink(position, Word::new(&stem));
                        }
                        position += 1;
                    },
                );
            }
        }
        position
    }
}

/// Passes the lowercased words of `text` to `sink`. No word spans a space, so only the space-delimited chunks that
/// contain a non-ASCII character take the slow path.
#[inline]
fn split_words(
    mut text: &str,
    buffer: &mut Vec<u8>,
    split_unicode_words: SplitUnicodeWords,
    sink: &mut impl FnMut(Word),
) {
    if text.is_ascii() {
        return ascii::split_words(text, buffer, split_unicode_words, sink);
    }
    while let Some(offset) = text.bytes().position(|byte| !byte.is_ascii()) {
        let start = text[..offset].rfind(' ').unwrap_or(0);
        let end = text[offset..]
            .find(' ')
            .map_or(text.len(), |length| offset + length);
        ascii::split_words(&text[..start], buffer, split_unicode_words, sink);
        split_unicode_words(&text[start..end], sink);
        text = &text[end..];
    }
    ascii::split_words(text, buffer, split_unicode_words, sink);
}
