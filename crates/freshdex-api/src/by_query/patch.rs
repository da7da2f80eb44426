//! Removes the unchanged values from the objects of a script's patch, so that they need not fit the mapping.

use std::borrow::Cow;
use std::collections::BTreeMap;

use freshdex_core::Result;
use freshdex_core::json::{JsonReader, JsonValue, write_string};

struct Member<'a> {
    name: Cow<'a, str>,
    /// The text of a name with half of a surrogate pair.
    name_json: Option<&'a str>,
    value_json: &'a str,
}

fn list_members(object_json: &str) -> Result<Vec<Member<'_>>> {
    let mut members = Vec::new();
    JsonReader::new(object_json).read_verbatim_object(|reader, name, name_json| -> Result<()> {
        members.push(Member {
            name,
            name_json,
            value_json: reader.read_value_text()?,
        });
        Ok(())
    })?;
    Ok(members)
}

fn is_same_value(left_json: &str, right_json: &str) -> Result<bool> {
    if left_json == right_json {
        return Ok(true);
    }
    let mut left = JsonValue::parse_text(left_json)?;
    let mut right = JsonValue::parse_text(right_json)?;
    left.sort_keys();
    right.sort_keys();
    // All halves of surrogate pairs are parsed as U+FFFD.
    Ok(left == right && !left.to_string().contains(char::REPLACEMENT_CHARACTER))
}

/// Returns the object `patch_json` without the values that the object `old_json` has at the same paths.
/// At `depth` 0 it keeps each value that is no object: the script has assigned it, and it replaces its other spelling.
pub(super) fn remove_unchanged_values(
    patch_json: &str,
    old_json: &str,
    depth: u32,
) -> Result<Vec<u8>> {
    let old_values: BTreeMap<_, _> = (list_members(old_json)?.into_iter())
        .map(|member| ((member.name, member.name_json), member.value_json))
        .collect();
    let mut output = vec![b'{'];
    for Member {
        name,
        name_json,
        value_json,
    } in list_members(patch_json)?
    {
        let value = match old_values.get(&(name.clone(), name_json)) {
            Some(old_json) if old_json.starts_with('{') && value_json.starts_with('{') => {
                match remove_unchanged_values(value_json, old_json, depth + 1)? {
                    json if json == b"{}" => continue,
                    json => json,
                }
            }
            Some(old_json) if depth > 0 && is_same_value(old_json, value_json)? => continue,
            _ => value_json.into(),
        };
        output.extend((output.len() > 1).then_some(b','));
        match name_json {
            Some(json) => output.extend_from_slice(json.as_bytes()),
            None => write_string(&mut output, &name),
        }
        output.push(b':');
        output.extend(value);
    }
    output.push(b'}');
    Ok(output)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patch_keeps_changed_and_top_level_values() {
        let old_json = r#"{"a": {"b": {"c": {}}, "d": [1, 2], "e": "\ud800", "f": 1}, "g": null}"#;
        let patch_json =
            r#"{"a":{"b":{"c":{}},"d":[1,2],"e":"\ud801","f":{},"\ud800":1},"g":null}"#;
        let actual = remove_unchanged_values(patch_json, old_json, 0).unwrap();
        let expected = r#"{"a":{"e":"\ud801","f":{},"\ud800":1},"g":null}"#;
        assert_eq!(String::from_utf8(actual).unwrap(), expected);
    }
}
