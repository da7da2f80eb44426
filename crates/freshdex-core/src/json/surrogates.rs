//! Carries halves of surrogate pairs, which a `str` cannot hold, through a tree that is parsed and written again.

/// A noncharacter, which replaces the `\u` of a masked escape sequence.
const MARKER: char = '\u{fdd1}';

/// Returns valid `json` with each unpaired surrogate as ordinary characters, or `None` if it has none.
pub fn mask_surrogates(json: &str) -> Option<String> {
    let read_unit = |offset: usize| {
        u16::from_str_radix(json.get(offset..offset + 6)?.strip_prefix(r"\u")?, 16).ok()
    };
    let mut masked_offsets = Vec::new();
    let mut has_surrogate = false;
    let mut escape_end = 0;
    for (offset, _) in json.match_indices('\\') {
        if offset < escape_end {
            continue;
        }
        escape_end = offset + 2;
        match read_unit(offset) {
            Some(0xD800..=0xDBFF) if matches!(read_unit(offset + 6), Some(0xDC00..=0xDFFF)) => {
                escape_end = offset + 12
            }
            Some(0xD800..=0xDFFF) => {
                has_surrogate = true;
                masked_offsets.push(offset);
            }
            Some(unit) if unit == MARKER as u16 => masked_offsets.push(offset),
            _ => {}
        }
    }
    has_surrogate.then(|| {
        let masked_marker = format!("{MARKER}{:x}", MARKER as u16);
        let mut masked = String::with_capacity(json.len() + masked_offsets.len());
        let mut start = 0;
        for offset in masked_offsets {
            masked += &json[start..offset].replace(MARKER, &masked_marker);
            masked.push(MARKER);
            start = offset + 2;
        }
        masked + &json[start..].replace(MARKER, &masked_marker)
    })
}

/// Reverts [`mask_surrogates`] in JSON text whose strings are all from its result.
pub fn unmask_surrogates(masked_json: &str) -> String {
    masked_json.replace(MARKER, r"\u")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::json::JsonValue;

    #[test]
    fn masked_tree_keeps_unpaired_surrogates_and_the_marker() {
        assert_eq!(mask_surrogates(r#""\ud83d\ude00\\ud83d\ufdd1""#), None);
        let json = format!(r#"{{"\uDE00": "\ud83d\ud83d\ude00\\\ud83dé\uFDD1{MARKER}"}}"#);
        let masked = mask_surrogates(&json).unwrap();
        assert_eq!(
            unmask_surrogates(&JsonValue::parse_text(&masked).unwrap().to_string()),
            r#"{"\uDE00":"\ud83d😀\\\ud83dé\uFDD1\ufdd1"}"#
        );
    }
}
