//! The metadata of one write, from a bulk action line or from the URL.

use std::borrow::Cow;

pub use crate::write_action::Action;
use freshdex_core::export::{OVERSIZED_PARAMETER, UNCHECKED_PARAMETER};
use freshdex_core::json::{JsonReader, JsonValue};
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::operation::Condition;
use freshdex_core::search::SourceFilter;

use freshdex_core::{Error, ErrorKind, Result};

use crate::error::ApiError;
use crate::search::apply_source_option;

const MAX_VERSION: u64 = i64::MAX as u64;

#[derive(Clone, Debug)]
pub struct ActionMetadata<'a> {
    pub action: Action,
    pub index_name: Option<Cow<'a, str>>,
    pub key: Option<Cow<'a, str>>,
    /// Why the item fails, although its action line is well-formed.
    pub error: Option<Box<ApiError>>,
    /// See [`OVERSIZED_PARAMETER`].
    pub allows_oversized_source: bool,
    /// See [`UNCHECKED_PARAMETER`].
    pub is_unchecked: bool,
    /// Whether the source is a stored row after a script.
    pub is_rewritten_row: bool,
    /// The part of `_source` that the response to an update has.
    pub source_filter: Option<Box<SourceFilter>>,
    /// `doc_as_upsert` of the URL.
    pub is_patch_upserted: bool,
    /// Whether this is a result of [`Self::merge_body_condition`].
    pub has_body_condition: bool,
    requires_alias: Option<bool>,
    if_sequence_number: Option<u64>,
    if_primary_term: Option<u64>,
    version: Option<u64>,
    /// `None` for the `internal` version type.
    create_version_condition: Option<fn(u64) -> Condition>,
}

impl<'a> ActionMetadata<'a> {
    /// The URL parameters that [`Self::set_parameter`] handles.
    pub const PARAMETERS: [&'static str; 9] = [
        "if_seq_no",
        "if_primary_term",
        "version",
        "version_type",
        "op_type",
        "retry_on_conflict",
        "_source",
        "_source_includes",
        "_source_excludes",
    ];

    #[inline]
    pub fn new(action: Action, key: Option<Cow<'a, str>>) -> Self {
        Self {
            action,
            index_name: None,
            key,
            error: None,
            allows_oversized_source: false,
            is_unchecked: false,
            is_rewritten_row: false,
            source_filter: None,
            is_patch_upserted: false,
            has_body_condition: false,
            requires_alias: None,
            if_sequence_number: None,
            if_primary_term: None,
            version: None,
            create_version_condition: None,
        }
    }

    /// Sets `if_seq_no`.
    pub fn with_sequence_number(mut self, sequence_number: u64) -> Self {
        self.if_sequence_number = Some(sequence_number);
        self.if_primary_term = Some(1);
        self
    }

    /// Parses a bulk action line such as `{"update":{"_id":"7"}}`.
    #[inline]
    pub fn parse_line(line: &'a str) -> Result<Self> {
        let mut reader = JsonReader::new(line);
        let mut metadata = Self::new(Action::Index, None);
        let mut action_count = 0;
        let (mut key_count, mut index_name_count) = (0, 0);
        reader.read_object(|reader, name| {
            action_count += 1;
            metadata.action = match name.as_ref() {
                "index" => Action::Index,
                "create" => Action::Create,
                "update" => Action::Update,
                "delete" => Action::Delete,
                _ => return Err(create_action_error(&name)),
            };
            reader.read_object(|reader, name| match name.as_ref() {
                "_id" => {
                    key_count += 1;
                    read_name(reader, "_id").map(|key| metadata.key = key)
                }
                "_index" => {
                    index_name_count += 1;
                    read_name(reader, "_index").map(|index_name| metadata.index_name = index_name)
                }
                _ => metadata.set_parameter(&name, &JsonValue::read_value(reader)?),
            })
        })?;
        reader.expect_end()?;
        if action_count == 1 && (key_count > 1 || index_name_count > 1) {
            return Err(Error::invalid_request(format!(
                "action line [{line:.100}] has a duplicate [_id] or [_index]"
            )));
        }
        if reader.has_unpaired_surrogate_since(&JsonReader::new(line)) {
            metadata.set_error(Error::invalid_request(
                "[_id] or [_index] has an unpaired surrogate",
            ));
        }
        if action_count == 1 {
            Ok(metadata)
        } else {
            Err(create_action_error(line))
        }
    }

    #[cold]
    pub fn set_error(&mut self, error: Error) {
        self.error = Some(Box::new(error.into()));
    }

    /// Applies `require_alias`, whose value in the URL is `default`, to an item that names `name` and goes to `index_name`.
    #[inline]
    pub fn check_alias(&self, default: bool, name: &str, index_name: &str) -> Result<()> {
        if self.requires_alias.unwrap_or(default)
            && self.action != Action::Delete
            && name == index_name
        {
            let message = format!(
                "no such index [{name}] and [require_alias] request flag is [true] and [{name}] is not an alias"
            );
            return Err(Error::new(ErrorKind::IndexNotFound, message));
        }
        Ok(())
    }

    /// Sets a parameter other than the index name and the key.
    pub fn set_parameter(&mut self, name: &str, value: &JsonValue<'_>) -> Result<()> {
        match name {
            _ if *value == JsonValue::Null => {}
            "if_seq_no" => {
                self.if_sequence_number = Some(value.expect_integer(name, 0..=MAX_VERSION)?)
            }
            "if_primary_term" => {
                self.if_primary_term = Some(value.expect_integer(name, 1..=MAX_VERSION)?)
            }
            OVERSIZED_PARAMETER => self.allows_oversized_source = value.expect_boolean(name)?,
            UNCHECKED_PARAMETER => self.is_unchecked = value.expect_boolean(name)?,
            // The Java client's constant for "only if absent".
            "version" if self.action == Action::Create && value.get_scalar_text() == Some("-4") => {
            }
            "version" => self.version = Some(value.expect_integer(name, 0..=MAX_VERSION)?),
            "version_type" => {
                self.create_version_condition = match value.expect_text(name)? {
                    "internal" => None,
                    "external" | "external_gt" => Some(Condition::External),
                    "external_gte" => Some(Condition::ExternalOrEqual),
                    _ => {
                        return Err(
                            value.create_type_error(name, "internal, external or external_gte")
                        );
                    }
                }
            }
            "op_type" => match (self.action, value.expect_text(name)?) {
                (Action::Index | Action::Create, "create") => self.action = Action::Create,
                (Action::Index, "index") => {}
                _ => {
                    return Err(
                        value.create_type_error(name, "create, or index for an index action")
                    );
                }
            },
            "_source" | "_source_includes" | "_source_excludes"
                if self.action == Action::Update =>
            {
                apply_source_option(
                    self.source_filter.get_or_insert_default(),
                    name,
                    value,
                    true,
                )?
            }
            // A patch or a script is evaluated at apply, so it never conflicts with a concurrent one.
            "retry_on_conflict" => drop(value.expect_integer(name, 0..=u32::MAX)?),
            "require_alias" => self.requires_alias = Some(value.expect_boolean(name)?),
            "routing" if value.get_scalar_text() == Some("") => {}
            "pipeline" if value.get_scalar_text() == Some("_none") => {}
            "routing" | "pipeline" => {
                self.set_error(create_unsupported_error(name, self.action.get_name()));
            }
            _ => return Err(create_unsupported_error(name, self.action.get_name())),
        }
        Ok(())
    }

    /// Returns a copy with the `if_seq_no` and `if_primary_term` of an update's `body`, if that can have any.
    #[inline]
    pub fn merge_body_condition(&self, body: &str) -> Result<Option<Self>> {
        if self.action != Action::Update || !body.contains("\"if_") {
            return Ok(None);
        }
        // The parser of the body reports its errors.
        let Ok(body) = JsonValue::parse_source(body) else {
            return Ok(None);
        };
        let mut metadata = self.clone();
        metadata.has_body_condition = true;
        for name in ["if_seq_no", "if_primary_term"] {
            metadata.set_parameter(name, body.find_member(name).unwrap_or(&JsonValue::Null))?;
        }
        Ok(Some(metadata))
    }

    /// Validates the combination of parameters and returns the precondition.
    #[inline]
    pub fn get_condition(&self) -> Result<Condition, ApiError> {
        let condition = match (
            self.if_sequence_number,
            self.if_primary_term,
            self.version,
            self.create_version_condition,
        ) {
            (None, None, None, None) => return Ok(Condition::None),
            _ if self.action == Action::Create || self.key.is_none() => {
                Err("[if_seq_no] and [version] need an [_id], and are not supported by [create]")
            }
            (Some(sequence_number), Some(1), None, None) => {
                Ok(Condition::IfSequenceNumber(sequence_number))
            }
            // The primary term is always 1, so any other one conflicts.
            (Some(_), Some(_), None, None) => Ok(Condition::IfSequenceNumber(u64::MAX)),
            (None, None, Some(version), Some(create_condition)) => Ok(create_condition(version)),
            (None, None, _, _) => {
                Err("[version] and an external [version_type] must be set together")
            }
            (_, _, None, None) => Err("[if_seq_no] and [if_primary_term] must be set together"),
            _ => Err("[if_seq_no] cannot be combined with [version]"),
        };
        condition.map_err(ApiError::failed_validation)
    }
}

/// Reads a string, a number as its text, or `null`.
#[inline]
fn read_name<'a>(reader: &mut JsonReader<'a>, parameter: &str) -> Result<Option<Cow<'a, str>>> {
    if reader.peek_byte() == Some(b'"') {
        return Ok(Some(reader.read_string()?));
    }
    match JsonValue::read_value(reader)? {
        JsonValue::Null => Ok(None),
        JsonValue::Number(text) => Ok(Some(text.into())),
        value => Err(value.create_type_error(parameter, "a string")),
    }
}

#[cold]
fn create_action_error(found: &str) -> Error {
    Error::invalid_request(format!(
        "expected exactly one of [create, delete, index, update], found [{found:.100}]"
    ))
}
