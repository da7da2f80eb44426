//! Applies `filter_path` and `pretty` to a response in one pass. A tree of its values could have 64 times its size.

use freshdex_core::json::{JsonReader, JsonValue, MAX_NESTING_DEPTH, decode_text};
use freshdex_core::{Error, Result};

use crate::filter_path::{FilterPath, PathSelection};
use crate::response::JsonBuffer;

/// Deeper values are written on one line, which bounds the growth of a response through `pretty`.
const MAX_INDENTED_LEVELS: usize = 32;
/// The deepest source, inside the levels of a response.
const MAX_LEVELS: usize = MAX_NESTING_DEPTH as usize + 16;
/// The input between two checks of the budget.
const CHECK_INTERVAL_BYTES: usize = 1 << 10;

struct Reformatter<'a> {
    output: &'a mut JsonBuffer,
    is_pretty: bool,
    /// The size of the unread input at the last check of the budget.
    checked_remainder_bytes: usize,
}

/// Appends the reformatted `json`. Keys and values keep their text.
pub fn reformat_json(
    output: &mut JsonBuffer,
    json: &[u8],
    filter_path: &FilterPath,
    is_pretty: bool,
) -> Result<()> {
    let mut reader = JsonReader::new(decode_text(json)?);
    let mut reformatter = Reformatter {
        output,
        is_pretty,
        checked_remainder_bytes: json.len(),
    };
    reformatter.copy_value(&mut reader, &filter_path.select_root(), 0)?;
    output.push_raw(if is_pretty { "\n" } else { "" });
    Ok(reader.expect_end()?)
}

impl Reformatter<'_> {
    /// Copies the next value. Returns false if `selection` keeps nothing of it, and the caller then removes it.
    fn copy_value(
        &mut self,
        reader: &mut JsonReader<'_>,
        selection: &PathSelection<'_>,
        level: usize,
    ) -> Result<bool> {
        let remainder_bytes = reader.get_remainder().len();
        if self.checked_remainder_bytes - remainder_bytes >= CHECK_INTERVAL_BYTES {
            self.checked_remainder_bytes = remainder_bytes;
            self.output.check_budget()?;
        }
        let (opening, closing) = match reader.peek_byte() {
            Some(b'{') => (b'{', b'}'),
            Some(b'[') => (b'[', b']'),
            _ => {
                let start = reader.clone();
                JsonValue::read_value(reader)?;
                self.output.push_raw(reader.get_text_since(&start));
                return Ok(selection.is_kept(false));
            }
        };
        if level == MAX_LEVELS {
            return Err(Error::internal(format!(
                "the response has more than {MAX_LEVELS} levels"
            )));
        }
        let is_indented = self.is_pretty && level < MAX_INDENTED_LEVELS;
        reader.consume_byte(opening);
        self.output.push_raw([opening]);
        let mut has_kept_child = false;
        while !reader.consume_byte(closing) {
            let old_size_bytes = self.output.get_size_bytes();
            self.output.push_separator();
            if is_indented {
                self.write_line_break(level + 1);
            }
            let is_kept = if opening == b'{' {
                reader.peek_byte();
                let start = reader.clone();
                let selection = selection.enter_member(&reader.read_string()?);
                let colon = if is_indented { " : " } else { ":" };
                self.output
                    .push_raw(reader.get_text_since(&start))
                    .push_raw(colon);
                reader.consume_byte(b':');
                self.copy_value(reader, &selection, level + 1)?
            } else {
                self.copy_value(reader, selection, level + 1)?
            };
            if !is_kept {
                self.output.truncate_text(old_size_bytes);
            }
            has_kept_child |= is_kept;
            reader.consume_byte(b',');
        }
        if is_indented && has_kept_child {
            self.write_line_break(level);
        }
        self.output.push_raw([closing]);
        Ok(selection.is_kept(has_kept_child))
    }

    fn write_line_break(&mut self, level: usize) {
        const SPACES: [u8; 2 * MAX_INDENTED_LEVELS] = [b' '; _];
        self.output.push_raw("\n").push_raw(&SPACES[..2 * level]);
    }
}
