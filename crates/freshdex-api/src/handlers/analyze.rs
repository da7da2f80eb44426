//! `_analyze`: the tokens of a text, from a named analyzer, a field or an inline pipeline.

use std::sync::Arc;

use freshdex_analysis::{
    AnalysisSettings, Analyzer, Component, MAX_WORK, Parameters, Pipeline, PipelineDefinition,
    Section, TextAnalyzer, TokenStream,
};
use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::mapping::{create_unsupported_error, parse_parameter_value};
use freshdex_core::schema::FieldKind;
use freshdex_core::schema::options::DEFAULT_POSITION_GAP;
use freshdex_core::{Error, Result, Schema};
use http::StatusCode;

use super::{IndexLookup, Request};
use crate::error::ApiError;
use crate::limits::{MAX_RESPONSE_BYTES, check_limit};
use crate::response::{JsonBuffer, Response};

/// The default of `index.analyze.max_token_count`.
const DEFAULT_MAX_TOKEN_COUNT: usize = 10_000;
const MAX_TOKEN_COUNT: usize = 100_000;

pub async fn analyze_text(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let body = request.body.clone();
    if body.is_empty() {
        return Err(ApiError::missing_body());
    }
    let mut definition = None;
    if let Some(name) = request.route.index_name.as_deref() {
        let index = (IndexLookup::without_cache().find_index(request.api, Some(name))).await?;
        index.definition.check_open()?;
        definition = Some(index.definition);
    }
    let analyze = move || {
        let empty_schema = Schema::default();
        let schema = definition
            .as_ref()
            .map_or(&empty_schema, |definition| &definition.schema);
        Ok(write_response(
            schema,
            &JsonValue::parse_request(decode_text(&body)?)?,
        )?)
    };
    let output = request.api.body_reader.run_definition_work(analyze).await?;
    Ok(output.into_response(StatusCode::OK))
}

fn write_response(schema: &Schema, body: &JsonValue<'_>) -> Result<JsonBuffer> {
    for (key, value) in body.expect_object("_analyze")? {
        match key {
            "text" | "analyzer" | "normalizer" | "field" | "char_filter" | "tokenizer"
            | "filter" => {}
            "explain" if !value.expect_boolean(key)? => {}
            _ => return Err(create_unsupported_error(key, "_analyze")),
        }
    }
    let texts = body
        .find_member("text")
        .map_or(&[][..], JsonValue::list_elements);
    if texts.is_empty() {
        return Err(Error::invalid_request("[_analyze] needs [text]"));
    }
    let (pipeline, position_gap) = choose_pipeline(schema, body)?;
    let max_token_count = schema.settings.find_value("analyze.max_token_count");
    let max_token_count = max_token_count
        .unwrap_or(DEFAULT_MAX_TOKEN_COUNT)
        .min(MAX_TOKEN_COUNT);
    let mut output = JsonBuffer::with_capacity(4096);
    output.push_raw(r#"{"tokens":["#);
    let (mut first_position, mut first_offset) = (0, 0);
    let (mut token_count, mut token_bytes, mut work) = (0, 0, 0);
    for text in texts {
        let text = text.expect_text("text")?;
        pipeline.analyze_text(text, |stream| -> Result<()> {
            token_count += stream.list_tokens().len();
            token_bytes += stream
                .list_tokens()
                .map(|(_, token)| stream.get_text(token).len())
                .sum::<usize>();
            work += stream.get_used_work() as usize;
            check_limit(
                "tokens in [_analyze]; see [index.analyze.max_token_count]",
                token_count,
                max_token_count,
            )?;
            check_limit(
                "bytes of tokens in [_analyze]",
                token_bytes,
                MAX_RESPONSE_BYTES as usize / 8,
            )?;
            check_limit("work units of analysis", work, MAX_WORK as usize)?;
            write_tokens(&mut output, stream, first_position, first_offset);
            first_position += u64::from(stream.count_positions()) + u64::from(position_gap);
            Ok(())
        })??;
        first_offset += text.encode_utf16().count() as u32 + 1;
    }
    output.push_raw("]}");
    Ok(output)
}

fn write_tokens(
    output: &mut JsonBuffer,
    stream: &TokenStream,
    first_position: u64,
    first_offset: u32,
) {
    for (position, token) in stream.list_tokens() {
        output
            .push_separator()
            .push_raw(r#"{"token":"#)
            .push_string(stream.get_text(token))
            .push_raw(r#","start_offset":"#)
            .push_integer(first_offset + token.start_offset)
            .push_raw(r#","end_offset":"#)
            .push_integer(first_offset + token.end_offset)
            .push_raw(r#","type":"#)
            .push_string(token.token_type.into())
            .push_raw(r#","position":"#)
            .push_integer(first_position + u64::from(position));
        if token.position_length > 1 {
            output
                .push_raw(r#","positionLength":"#)
                .push_integer(token.position_length);
        }
        output.push_raw("}");
    }
}

/// Returns the pipeline that `body` names or defines, and the number of positions between two texts.
fn choose_pipeline(schema: &Schema, body: &JsonValue<'_>) -> Result<(Arc<Pipeline>, u32)> {
    let analysis = &schema.settings.analysis;
    let find_name = |key| {
        body.find_member(key)
            .map(|value| value.expect_text(key))
            .transpose()
    };
    let has_components = ["char_filter", "tokenizer", "filter"]
        .iter()
        .any(|key| body.find_member(key).is_some());
    let field = find_name("field")?
        .and_then(|name| schema.find_field(name))
        .map(|field_id| schema.get_field(field_id));
    let name = match (
        find_name("analyzer")?,
        find_name("normalizer")?,
        has_components,
        field,
    ) {
        (None, None, true, _) => {
            return Ok((
                Arc::new(compile_inline(schema, body)?),
                DEFAULT_POSITION_GAP,
            ));
        }
        (None, Some(name), false, _) => return Ok((analysis.get_normalizer(name)?.clone(), 0)),
        (Some(name), None, false, _) => name,
        (None, None, false, None) => "default",
        (None, None, false, Some(field)) => {
            let position_gap = match field.kind {
                FieldKind::Text { .. } => schema.get_text_indexing(field).position_gap,
                FieldKind::Keyword { .. } => 0,
                _ => {
                    return Err(Error::invalid_request(format!(
                        "[_analyze] needs a text or keyword field, but [{}] is none",
                        field.name
                    )));
                }
            };
            let name = match schema.get_index_analyzer(field)? {
                TextAnalyzer::Pipeline(pipeline) => return Ok((pipeline, position_gap)),
                TextAnalyzer::Builtin(Analyzer::Standard | Analyzer::StandardV1) => "standard",
                TextAnalyzer::Builtin(Analyzer::English | Analyzer::EnglishV1) => "english",
            };
            return Ok((
                AnalysisSettings::default().get_analyzer(name)?.clone(),
                position_gap,
            ));
        }
        _ => {
            return Err(Error::invalid_request(
                "[_analyze] takes only one of [analyzer], [normalizer] and an inline pipeline",
            ));
        }
    };
    let is_defined = analysis.has_definition(Section::Analyzer, name);
    let pipeline = schema.get_request_analyzer(if name == "default" && !is_defined {
        "standard"
    } else {
        name
    })?;
    // As in OpenSearch, a predefined analyzer has a gap only in a field.
    let default_gap = if is_defined || name == "default" {
        DEFAULT_POSITION_GAP
    } else {
        0
    };
    Ok((
        pipeline.clone(),
        pipeline.get_position_gap().unwrap_or(default_gap),
    ))
}

/// Without a tokenizer, the pipeline is a normalizer.
fn compile_inline(schema: &Schema, body: &JsonValue<'_>) -> Result<Pipeline> {
    let parse_component = |section: Section, value: &JsonValue<'_>| {
        if let JsonValue::String(name) = value {
            return Ok(schema.settings.analysis.get_component(section, name));
        }
        let members = value
            .expect_object(section.into())?
            .filter(|(_, value)| **value != JsonValue::Null);
        let parameters =
            members.map(|(key, value)| Ok((key.to_owned(), parse_parameter_value(key, value)?)));
        let component = Component::from_parameters(Parameters(parameters.collect::<Result<_>>()?))?;
        schema
            .settings
            .check_size_range(&component)
            .map(|()| component)
    };
    let parse_list = |section: Section| -> Result<_> {
        let values = body
            .find_member(section.into())
            .map_or(&[][..], JsonValue::list_elements);
        values
            .iter()
            .map(|value| parse_component(section, value))
            .collect()
    };
    let tokenizer = body.find_member("tokenizer");
    let pipeline = Pipeline::compile_definition(&PipelineDefinition {
        skips_normalization: false,
        char_filters: parse_list(Section::CharFilter)?,
        tokenizer: parse_component(
            Section::Tokenizer,
            tokenizer.unwrap_or(&JsonValue::String("keyword".into())),
        )?,
        filters: parse_list(Section::Filter)?,
        position_gap: None,
    })?;
    if tokenizer.is_none() {
        pipeline.check_normalizer()?;
    }
    Ok(pipeline)
}
