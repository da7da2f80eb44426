//! What a run of a script does to its row.

use std::collections::BTreeSet;

use freshdex_core::json::{JsonReader, JsonValue, decode_text, write_string};
use freshdex_core::{Error, Result};

#[derive(Debug, PartialEq)]
pub struct Effect<'a> {
    /// `ctx._id` after the run.
    pub key: &'a str,
    /// `ctx.op` after the run.
    pub operation: &'a str,
    /// A JSON object with the whole new value of each changed member.
    pub members_json: Vec<u8>,
    pub(crate) removal: Removal<'a>,
}

/// The members of the old source that are dropped before the changed ones are added.
#[derive(Debug, PartialEq)]
pub(crate) enum Removal<'a> {
    /// The changed members, which keep all keys of their objects.
    Merged(BTreeSet<&'a str>),
    Members(BTreeSet<&'a str>),
    All,
}

impl Effect<'_> {
    /// Returns whether `members_json`, as the `doc` of an update, gives the same source as [`Self::create_source`].
    pub fn is_patch(&self) -> bool {
        matches!(self.removal, Removal::Merged(_))
    }

    /// Returns whether the run has changed or removed the top-level member `name`.
    pub fn has_changed_member(&self, name: &str) -> bool {
        match &self.removal {
            Removal::Merged(names) | Removal::Members(names) => names.contains(name),
            Removal::All => true,
        }
    }

    /// Returns whether the two effects differ at most in the order of the members of their objects.
    pub(crate) fn is_equivalent(&self, other: &Self) -> bool {
        // Invalid members fail in the validation of the row.
        let [members, other_members] = [self, other].map(|effect| {
            let mut members =
                JsonValue::parse_text(decode_text(&effect.members_json).ok()?).ok()?;
            members.sort_keys();
            Some(members)
        });
        (self.key, self.operation, &self.removal, members)
            == (other.key, other.operation, &other.removal, other_members)
    }

    /// Returns the whole new source.
    pub fn create_source(&self, old_source_json: &str) -> Result<Vec<u8>> {
        let mut output = self.members_json.clone();
        let (Removal::Merged(names) | Removal::Members(names)) = &self.removal else {
            return Ok(output);
        };
        output.pop();
        JsonReader::new(old_source_json).read_object(|reader, name| {
            let start = reader.clone();
            JsonValue::read_value(reader)?;
            if !names.contains(&*name) {
                output.extend((output.len() > 1).then_some(b','));
                write_string(&mut output, &name);
                output.push(b':');
                output.extend_from_slice(reader.get_text_since(&start).as_bytes());
            }
            Ok::<(), Error>(())
        })?;
        output.push(b'}');
        Ok(output)
    }
}
