//! The filters `stemmer`, `snowball` and `porter_stem`.

mod finnish;
mod german;
mod light;
pub mod porter;
mod snowball;
mod word;

use std::cell::RefCell;

use rust_stemmers::Algorithm;

use self::word::StemWord;
use crate::definition::Component;
use crate::error::{Result, bail};
use crate::filter::{FilterKind, TokenFilter};
use crate::parameters::Parameters;
use crate::token::{Token, TokenStream};
use crate::work::SizeBound;

/// A longer token is not a word, and some stemmers would take quadratic time.
const MAX_WORD_BYTES: usize = 1024;
const CACHE_ENTRY_COUNT: usize = 1 << 14;

#[derive(Clone, Copy)]
enum Stemmer {
    Snowball(Algorithm),
    Own(fn(&mut StemWord)),
    Possessive,
    DanishV1,
}

/// The `language` that replaces `danish` in settings of analysis version 1.
const DANISH_V1: &str = "danish_v1";

/// The values of `language` in the `stemmer` filter.
const STEMMERS: &[(&str, Stemmer)] = &[
    ("czech", Stemmer::Own(light::stem_czech)),
    ("danish", Stemmer::Snowball(Algorithm::Danish)),
    ("dutch", Stemmer::Snowball(Algorithm::Dutch)),
    ("english", Stemmer::Own(|word| porter::stem_word(word))),
    ("finnish", Stemmer::Own(finnish::stem_word)),
    ("french", Stemmer::Snowball(Algorithm::French)),
    ("german", Stemmer::Own(german::stem_word)),
    ("german2", Stemmer::Own(german::stem_word)),
    ("hungarian", Stemmer::Snowball(Algorithm::Hungarian)),
    ("italian", Stemmer::Snowball(Algorithm::Italian)),
    ("light_french", Stemmer::Own(light::stem_french)),
    ("light_german", Stemmer::Own(light::stem_german)),
    ("light_italian", Stemmer::Own(light::stem_italian)),
    ("light_portuguese", Stemmer::Own(light::stem_portuguese)),
    ("light_spanish", Stemmer::Own(light::stem_spanish)),
    (
        "minimal_english",
        Stemmer::Own(light::remove_english_plural),
    ),
    (
        "minimal_french",
        Stemmer::Own(light::remove_french_inflection),
    ),
    (
        "minimal_german",
        Stemmer::Own(light::remove_german_inflection),
    ),
    ("norwegian", Stemmer::Snowball(Algorithm::Norwegian)),
    ("porter", Stemmer::Own(|word| porter::stem_word(word))),
    ("porter2", Stemmer::Snowball(Algorithm::English)),
    ("portuguese", Stemmer::Snowball(Algorithm::Portuguese)),
    ("possessive_english", Stemmer::Possessive),
    ("romanian", Stemmer::Snowball(Algorithm::Romanian)),
    ("russian", Stemmer::Snowball(Algorithm::Russian)),
    ("spanish", Stemmer::Snowball(Algorithm::Spanish)),
    ("swedish", Stemmer::Snowball(Algorithm::Swedish)),
    ("turkish", Stemmer::Snowball(Algorithm::Turkish)),
    (DANISH_V1, Stemmer::DanishV1),
];

/// One cache line with a word and then its stem.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct CacheEntry {
    stemmer_index: u8,
    word_bytes: u8,
    total_bytes: u8,
    bytes: [u8; 61],
}

/// A thread's buffer, and its recent stems in a direct-mapped table. Few words make up most of a text, and the Snowball
/// library allocates for each rule that it applies.
struct StemCache {
    entries: Vec<CacheEntry>,
    word: StemWord,
}

thread_local! {
    static CACHE: RefCell<StemCache> = RefCell::new(StemCache {
        entries: vec![CacheEntry { stemmer_index: u8::MAX, word_bytes: 0, total_bytes: 0, bytes: [0; _] }; CACHE_ENTRY_COUNT],
        word: StemWord::default(),
    });
}

impl StemCache {
    /// Writes the stem of `word` to the empty `output`.
    #[inline]
    fn write_stem(&mut self, stemmer_index: u8, word: &str, output: &mut String) {
        let hash = xxhash_rust::xxh3::xxh3_64(word.as_bytes()) as usize;
        let entry = &mut self.entries[(hash ^ usize::from(stemmer_index)) % CACHE_ENTRY_COUNT];
        let (key, stem) = entry.bytes[..entry.total_bytes.into()].split_at(entry.word_bytes.into());
        if entry.stemmer_index == stemmer_index
            && key == word.as_bytes()
            && let Ok(stem) = str::from_utf8(stem)
        {
            return output.push_str(stem);
        }
        match STEMMERS[usize::from(stemmer_index)].1 {
            Stemmer::Snowball(algorithm) => snowball::write_stem(algorithm, word, output),
            Stemmer::DanishV1 => snowball::write_danish_v1_stem(word, output),
            Stemmer::Possessive => output.push_str(strip_possessive(word)),
            Stemmer::Own(stem_word) => {
                self.word.clear();
                self.word.extend(word.chars());
                stem_word(&mut self.word);
                output.extend(self.word.iter());
            }
        }
        if let Some(bytes) = entry.bytes.get_mut(..word.len() + output.len()) {
            bytes[..word.len()].copy_from_slice(word.as_bytes());
            bytes[word.len()..].copy_from_slice(output.as_bytes());
            (entry.word_bytes, entry.total_bytes) = (word.len() as u8, bytes.len() as u8);
            entry.stemmer_index = stemmer_index;
        }
    }
}

pub fn strip_possessive(word: &str) -> &str {
    (word.strip_suffix(['s', 'S']))
        .and_then(|rest| rest.strip_suffix(['\'', '\u{2019}', '\u{ff07}']))
        .unwrap_or(word)
}

/// Returns `filter` as it is in analysis version 1.
pub(crate) fn convert_to_version_1(filter: Component) -> Component {
    let is_danish = matches!(filter.get_type(), Ok("stemmer" | "snowball"))
        && matches!(find_language(&filter.parameters), Ok(Some(name)) if name.eq_ignore_ascii_case("danish"));
    match is_danish {
        true => filter.with_parameter("language", DANISH_V1),
        false => filter,
    }
}

/// Returns whether `filter` has other tokens in the next analysis version.
pub(crate) fn is_outdated(filter: &Component) -> bool {
    matches!(find_language(&filter.parameters), Ok(Some(DANISH_V1)))
}

fn find_language(parameters: &Parameters) -> Result<Option<&str>> {
    Ok((parameters.find_text("language")?).or(parameters.find_text("name")?))
}

pub struct StemFilter {
    stemmer_index: u8,
}

impl StemFilter {
    pub fn parse_parameters(type_name: &str, parameters: &Parameters) -> Result<Self> {
        let language = (find_language(parameters)?.unwrap_or("english")).to_ascii_lowercase();
        let name = match (type_name, language.as_str()) {
            ("porter_stem", _) => "porter",
            ("snowball", "english") => "porter2",
            ("snowball", "porter") => {
                bail!("[language] Porter is not supported; use English, or the porter_stem filter")
            }
            (_, language) => language,
        };
        match STEMMERS.iter().position(|(other, _)| *other == name) {
            Some(index) => Ok(Self {
                stemmer_index: index as u8,
            }),
            None => {
                let names = Vec::from_iter(
                    STEMMERS
                        .iter()
                        .map(|(name, _)| *name)
                        .filter(|name| *name != DANISH_V1),
                );
                bail!("[language] must be one of {names:?}, found [{language:.100}]")
            }
        }
    }
}

impl TokenFilter for StemFilter {
    fn get_kind(&self) -> FilterKind {
        FilterKind::Rewriting
    }

    fn filter_tokens(&self, input: &[Token], stream: &mut TokenStream) -> Result<()> {
        let is_possessive = matches!(
            STEMMERS[usize::from(self.stemmer_index)].1,
            Stemmer::Possessive
        );
        CACHE.with_borrow_mut(|cache| {
            input.iter().try_for_each(|&token| {
                let stemmed = if is_possessive {
                    token.slice_text(0..strip_possessive(stream.get_text(&token)).len())
                } else if token.is_keyword || token.get_text_range().len() > MAX_WORD_BYTES {
                    token
                } else {
                    stream.rewrite_token(token, |word, output, _| {
                        cache.write_stem(self.stemmer_index, word, output);
                        Ok(true)
                    })?
                };
                stream.push_token(stemmed)
            })
        })
    }

    fn bound_output(&self, input: SizeBound) -> SizeBound {
        // Turkish appends a vowel to some stems.
        input.extend_tokens(2)
    }
}
