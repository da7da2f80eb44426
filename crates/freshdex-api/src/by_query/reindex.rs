//! `_reindex`: a change by query whose writes go to another index.

use freshdex_core::catalog::{Access, Templates};
use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::search::Document;
use freshdex_core::service::Index;
use freshdex_core::{Error, Version};
use freshdex_script::Effect;
use http::StatusCode;

use super::ChangeByQuery;
use super::edit::{Edit, EditCondition, create_operation_error, get_source_json};
use crate::error::ApiError;
use crate::handlers::IndexLookup;
use crate::handlers::templates::create_from_templates;
use crate::parameters::Parameters;
use crate::search::{Search, SearchScope, parse_optional_object};
use crate::state::Api;
use crate::write::{Action, InlineScript};

/// The `dest` of a request.
pub(super) struct Destination {
    pub index: Index,
    action: Action,
    /// `None` for `internal`.
    version_type: Option<&'static str>,
}

impl Destination {
    fn parse_object(index: Index, object: &JsonValue<'_>) -> Result<Self, Error> {
        let mut destination = Self {
            index,
            action: Action::Index,
            version_type: None,
        };
        for (key, value) in object.expect_object("dest")? {
            match (key, value.get_scalar_text()) {
                ("index", _) | ("op_type", Some("index")) | ("version_type", Some("internal")) => {}
                ("pipeline", Some("_none")) | ("routing", Some("keep" | "discard")) => {}
                ("op_type", Some("create")) => destination.action = Action::Create,
                ("op_type", _) => return Err(value.create_type_error(key, "[index] or [create]")),
                ("version_type", Some("external" | "external_gt")) => {
                    destination.version_type = Some("external")
                }
                ("version_type", Some("external_gte")) => {
                    destination.version_type = Some("external_gte")
                }
                ("version_type", _) => {
                    return Err(
                        value.create_type_error(key, "[internal], [external] or [external_gte]")
                    );
                }
                _ => return Err(create_unsupported_error(key, "[dest]")),
            }
        }
        if destination.action == Action::Create && destination.version_type.is_some() {
            return Err(Error::invalid_request(
                "[op_type: create] needs [version_type: internal]",
            ));
        }
        Ok(destination)
    }

    /// Returns whether a write can conflict with a row of the destination.
    pub fn has_condition(&self) -> bool {
        self.action == Action::Create || self.version_type.is_some()
    }

    /// Returns the write that copies `document`, or `None` if the script with this `effect` skips it.
    pub fn create_edit(
        &self,
        document: &Document,
        effect: Option<&Effect<'_>>,
    ) -> Result<Option<Edit>, ApiError> {
        let source_json = get_source_json(document)?;
        let mut edit = match effect.map(|effect| (effect.operation, effect)) {
            None => Edit::new(document, self.action, source_json.to_owned()),
            Some(("index", effect)) => {
                let new_json = decode_text(&effect.create_source(source_json)?)?.to_owned();
                Edit::new(document, self.action, new_json)
            }
            // OpenSearch sends such a delete with an internal version, which is invalid.
            Some(("delete", _)) if self.version_type.is_some() => {
                let reason = "[ctx.op = 'delete'] needs [version_type: internal] in [dest]";
                return Err(Error::invalid_request(reason).into());
            }
            Some(("delete", _)) => Edit::new(document, Action::Delete, String::new()),
            Some(("noop", _)) => return Ok(None),
            Some((operation, _)) => return Err(create_operation_error(operation)),
        };
        if let Some(effect) = effect {
            effect.key.clone_into(&mut edit.key);
        }
        let is_delete = effect.is_some_and(|effect| effect.operation == "delete");
        edit.condition = match self.version_type {
            Some(version_type) => EditCondition::Version(version_type, document.document_version),
            // `create` protects an existing row from a delete too. No row has this number, so the delete only
            // tells whether the row exists.
            None if self.action == Action::Create && is_delete => {
                EditCondition::SequenceNumber(Version::MAX)
            }
            None => EditCondition::None,
        };
        Ok(Some(edit))
    }
}

/// Returns `source.index` and `dest.index` of `body`.
pub fn parse_index_names(body: &[u8]) -> Result<[String; 2], ApiError> {
    let body = parse_optional_object(body)?;
    let parse_name = |key: &str| -> Result<String, ApiError> {
        let object = body.find_member(key);
        if object.is_some_and(|object| object.find_member("remote").is_some()) {
            return Err(create_unsupported_error("remote", "[_reindex]").into());
        }
        let names = object.and_then(|object| object.find_member("index"));
        match names.map_or(&[][..], JsonValue::list_elements) {
            [] => Err(ApiError::failed_validation(format!(
                "[{key}.index] is missing"
            ))),
            [name] => Ok(name.expect_text("index")?.to_owned()),
            _ => Err(ApiError::illegal_argument(format!(
                "[{key}.index] must name one index"
            ))),
        }
    };
    Ok([parse_name("source")?, parse_name("dest")?])
}

/// Returns the index that writes to `name` go to. Like a write, this creates a missing one only from a template.
pub async fn find_destination(api: &Api, name: &str) -> Result<Index, ApiError> {
    let mut lookup = IndexLookup::default();
    lookup.start_repetition();
    let resolve_index = || lookup.resolve_index(api, Some(name), Access::Write);
    match resolve_index().await {
        Err(error) if error.status == StatusCode::NOT_FOUND => {
            match create_from_templates(api, name).await? {
                true => resolve_index().await,
                false => Err(error),
            }
        }
        result => result,
    }
}

impl ChangeByQuery {
    /// Returns the change, and the search for its rows in `index`.
    pub fn parse_reindex(
        [index, destination_index]: [Index; 2],
        scope: &SearchScope,
        templates: &Templates,
        body: &[u8],
        parameters: Parameters,
    ) -> Result<(Self, Search), ApiError> {
        if index.get_original_id() == destination_index.get_original_id() {
            let name = &index.definition.name;
            return Err(ApiError::failed_validation(format!(
                "reindex cannot write into an index its reading from [{name}]"
            )));
        }
        let mut change = Self::new(index, parameters.clone());
        change.reads_whole_source = true;
        let (body, body_json) = (parse_optional_object(body)?, decode_text(body)?);
        let mut search_members = Vec::new();
        for (key, value) in body.expect_object("request body")? {
            match key {
                "source" => {
                    for (key, value) in value.expect_object(key)? {
                        match key {
                            "index" => {}
                            "size" => change.set_option(key, value)?,
                            "query" | "slice" if *value == JsonValue::Null => {
                                return Err(value.create_type_error(key, "an object").into());
                            }
                            "query" | "slice" | "sort" | "_source" => {
                                search_members.push((key.into(), value.clone()))
                            }
                            _ => return Err(create_unsupported_error(key, "[source]").into()),
                        }
                    }
                }
                "dest" => {
                    change.destination =
                        Some(Destination::parse_object(destination_index.clone(), value)?)
                }
                "script" => change.script = Some(InlineScript::parse_member(value, body_json)?),
                "conflicts" => change.set_option(key, value)?,
                "max_docs" | "size" => change.set_option("max_docs", value)?,
                _ => return Err(create_unsupported_error(key, "[_reindex]").into()),
            }
        }
        for (key, value) in parameters.list_values() {
            change.set_option(key, value)?;
        }
        let search = change.parse_search(scope, templates, &JsonValue::Object(search_members))?;
        if search.request.source_filter.is_disabled {
            return Err(ApiError::failed_validation(
                "[_source: false] is not supported in [_reindex]",
            ));
        }
        Ok((change, search))
    }
}
