//! Matches a pattern against a path that grows by one key at a time. A step's cost does not depend on the earlier keys.

/// The work of a step that compares nothing.
const STEP_WORK_BYTES: usize = 16;

/// A pattern that matches neither a path nor an ancestor of it, and may match a descendant.
#[derive(Clone, Copy)]
pub struct Matcher<'a> {
    /// The part of the pattern that the path has not consumed.
    remainder: &'a str,
    /// If a `*` precedes `remainder`, the offset in the path at which it starts to match.
    wildcard_offset: Option<usize>,
}

pub enum MatchResult<'a> {
    /// The pattern matches the path or one of its ancestors.
    Matched,
    Pending(Matcher<'a>),
    Failed,
}

impl<'a> Matcher<'a> {
    pub fn new(pattern: &'a str) -> Self {
        Self {
            remainder: pattern,
            wildcard_offset: None,
        }
    }

    /// Consumes `path` from `offset`, and adds the compared bytes to `work_bytes`.
    pub fn consume_path(
        self,
        path: &str,
        offset: usize,
        work_bytes: &mut usize,
    ) -> MatchResult<'a> {
        *work_bytes += STEP_WORK_BYTES;
        let mut remainder = self.remainder;
        let mut wildcard_offset = match self.wildcard_offset {
            Some(wildcard_offset) => wildcard_offset,
            None => {
                let added = &path.as_bytes()[offset..];
                let length = (remainder.bytes().zip(added))
                    .take_while(|&(expected, &byte)| expected == byte && expected != b'*')
                    .count();
                *work_bytes += length;
                match (remainder.as_bytes().get(length), added.get(length)) {
                    (Some(b'*'), _) => remainder = &remainder[length + 1..],
                    (None, None | Some(b'.')) => return MatchResult::Matched,
                    (Some(b'.'), None) => {
                        return MatchResult::Pending(Self::new(&remainder[length..]));
                    }
                    _ => return MatchResult::Failed,
                }
                offset + length
            }
        };
        *work_bytes += path.len() - offset + remainder.len();
        // The first occurrence of a part between two wildcards leaves the most for the later parts.
        while let Some((part, later_parts)) = remainder.split_once('*') {
            let start =
                wildcard_offset.max(path.floor_char_boundary(offset.saturating_sub(part.len())));
            let Some(index) = path[start..].find(part) else {
                return MatchResult::Pending(Self {
                    remainder,
                    wildcard_offset: Some(wildcard_offset),
                });
            };
            wildcard_offset = start + index + part.len();
            remainder = later_parts;
        }
        let path = path.as_bytes();
        let is_match_end = |end: usize| {
            path.get(end).is_none_or(|&byte| byte == b'.')
                && path[..end].ends_with(remainder.as_bytes())
        };
        if (offset.max(wildcard_offset + remainder.len())..=path.len()).any(is_match_end) {
            return MatchResult::Matched;
        }
        MatchResult::Pending(Self {
            remainder,
            wildcard_offset: Some(wildcard_offset),
        })
    }
}
