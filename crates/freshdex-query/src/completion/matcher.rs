//! Matches the keys of completions, one at a time or as ranges of a zone's index.

use std::ops::Range;

use freshdex_core::suggest::CompletionPrefix;
use freshdex_core::{Error, Result};
use freshdex_text::{EditState, FuzzyMatcher, TermPattern};

use crate::Budget;
use crate::zone::CompletionOrder;

/// Estimated cost of finding the keys with one more byte.
const STEP_NANOS: u64 = 100;

pub(super) enum KeyMatcher<'a> {
    Exact(&'a str),
    Regex(TermPattern),
    Fuzzy(FuzzyMatcher<'a>, &'a str),
}

/// The keys of an index that share their first `depth` bytes.
#[derive(Clone)]
struct KeyPart {
    indexes: Range<usize>,
    depth: usize,
    /// After those bytes.
    state: Option<EditState>,
    /// The keys that continue with it were visited.
    skipped_byte: Option<u8>,
}

/// As in Lucene, the boost of a fuzzy match counts the leading characters of its shortest `head` that need no edit.
fn count_common_characters(head: &[u8], token: &str) -> f32 {
    let byte_count = head
        .iter()
        .zip(token.as_bytes())
        .take_while(|(left, right)| left == right)
        .count();
    token[..token.floor_char_boundary(byte_count)]
        .chars()
        .count() as f32
}

impl<'a> KeyMatcher<'a> {
    pub fn new(prefix: &'a CompletionPrefix) -> Result<Self> {
        Ok(match prefix {
            CompletionPrefix::Exact(prefix) => Self::Exact(prefix),
            CompletionPrefix::Regex(regex) => Self::Regex(
                TermPattern::compile_regex(regex)
                    .map_err(|problem| Error::invalid_request(format!("[regex] {problem}")))?,
            ),
            CompletionPrefix::Fuzzy(query) => Self::Fuzzy(FuzzyMatcher::new(query), &query.token),
        })
    }

    /// Returns the boost of a matching key. The result is arbitrary once `budget` is exceeded.
    #[inline]
    pub fn find_boost(&self, key: &[u8], budget: &Budget<'_>) -> Option<f32> {
        match self {
            Self::Exact(prefix) => key.starts_with(prefix.as_bytes()).then_some(0.0),
            Self::Regex(pattern) => {
                budget.charge_work(pattern.estimate_match_nanos(key)).ok()?;
                pattern.matches_term(key).then_some(0.0)
            }
            Self::Fuzzy(matcher, token) => {
                let mut state = None;
                for (offset, &byte) in key.iter().enumerate() {
                    if matcher.accepts_state(*state.insert(matcher.read_byte(state, byte)?)) {
                        return Some(count_common_characters(&key[..=offset], token));
                    }
                }
                None
            }
        }
    }

    /// Calls `visit` with ranges that have the matching keys of `index`, and with the boost of each. It can skip
    /// those whose boost fails `is_competitive`, as every lower one then does.
    pub fn visit_ranges(
        &self,
        index: &CompletionOrder,
        budget: &Budget<'_>,
        is_competitive: impl Fn(f32) -> bool,
        mut visit: impl FnMut(Range<usize>, f32),
    ) -> Result<()> {
        let (matcher, token) = match self {
            Self::Exact(prefix) => {
                visit(index.find_prefix(prefix.as_bytes()), 0.0);
                return Ok(());
            }
            Self::Regex(pattern) => {
                for prefix in pattern.list_prefixes() {
                    budget.charge_work(10 * STEP_NANOS)?;
                    visit(index.find_prefix(prefix.as_bytes()), 0.0);
                }
                return Ok(());
            }
            Self::Fuzzy(matcher, token) => (matcher, *token),
        };
        let prefix = matcher.get_prefix().as_bytes();
        // A part is visited twice: for the keys that continue as `token` does, which have the highest boosts, and then for
        // the others. By then, those are rarely competitive.
        let mut pending = vec![KeyPart {
            indexes: index.find_prefix(prefix),
            depth: 0,
            state: None,
            skipped_byte: None,
        }];
        while let Some(part) = pending.pop() {
            budget.charge_work(STEP_NANOS)?;
            let KeyPart {
                indexes,
                depth,
                state,
                skipped_byte,
            } = part.clone();
            let Some(head) = indexes
                .clone()
                .next()
                .map(|first| &index.get_key(first)[..depth])
            else {
                continue;
            };
            let boost = count_common_characters(head, token);
            let create_child = |indexes, byte| {
                let state = Some(matcher.read_byte(state, byte)?);
                Some(KeyPart {
                    indexes,
                    depth: depth + 1,
                    state,
                    skipped_byte: None,
                })
            };
            if state.is_some_and(|state| matcher.accepts_state(state)) {
                visit(indexes, boost);
            } else if depth < prefix.len() {
                pending.extend(create_child(indexes, prefix[depth]));
            } else if let Some(&[byte, ..]) = token.as_bytes().strip_prefix(head)
                && skipped_byte.is_none()
            {
                pending.push(KeyPart {
                    skipped_byte: Some(byte),
                    ..part
                });
                pending.extend(create_child(index.find_byte(indexes, depth, byte), byte));
            } else if is_competitive(boost) {
                let mut start = indexes.start;
                while start < indexes.end {
                    budget.charge_work(STEP_NANOS)?;
                    let byte = index.get_key(start).get(depth).copied();
                    let end = index
                        .find_run_end(start..indexes.end, |key| key.get(depth).copied() == byte);
                    pending.extend(
                        byte.filter(|_| byte != skipped_byte)
                            .and_then(|byte| create_child(start..end, byte)),
                    );
                    start = end;
                }
            }
        }
        Ok(())
    }
}
