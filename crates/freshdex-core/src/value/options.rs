//! Applies a field's [options](crate::schema::options::FieldOptions) to its coerced values.

use std::borrow::Cow;

use super::{FieldValue, MAX_KEYWORD_BYTES, create_value_error};
use crate::schema::Field;
use crate::value_budget::ValueBudget;
use crate::{Error, Result, Schema};

/// Passes the values that `field` takes for the result of a coercion to `sink`.
#[inline(always)]
pub(super) fn emit_values<'a>(
    schema: &Schema,
    field: &Field,
    coerced: Result<Option<FieldValue<'a>>>,
    budget: &mut ValueBudget,
    mut sink: impl FnMut(FieldValue<'a>),
) -> Result<()> {
    if field.options.is_some() {
        return apply_options(schema, field, coerced, budget, &mut sink);
    }
    coerced?.into_iter().for_each(sink);
    Ok(())
}

#[inline(never)]
fn apply_options<'a>(
    schema: &Schema,
    field: &Field,
    coerced: Result<Option<FieldValue<'a>>>,
    budget: &mut ValueBudget,
    sink: &mut dyn FnMut(FieldValue<'a>),
) -> Result<()> {
    match coerced {
        Ok(Some(FieldValue::String(text))) => analyze_string(schema, field, text, budget, sink),
        Err(_) if field.get_options().ignores_malformed && !budget.is_exceeded() => Ok(()),
        _ => coerced.map(|value| value.into_iter().for_each(sink)),
    }
}

fn analyze_string<'a>(
    schema: &Schema,
    field: &Field,
    mut text: Cow<'a, str>,
    budget: &mut ValueBudget,
    sink: &mut dyn FnMut(FieldValue<'a>),
) -> Result<()> {
    let (options, analysis) = (field.get_options(), schema.get_analysis(field));
    if let Some(options) = &options.completion {
        let push_keyword = &mut |keyword: String| sink(FieldValue::String(keyword.into()));
        return super::completion::encode_entries(
            schema,
            field,
            options,
            &crate::json::JsonValue::String(text),
            budget,
            push_keyword,
        );
    }
    let name_field = |error: Error| {
        Error::invalid_request(format!("failed to parse field [{}]: {error}", field.name))
    };
    let mut emit_keyword =
        |keyword: Cow<'a, str>| match keyword.len() > MAX_KEYWORD_BYTES && field.is_attribute() {
            true => Err(create_value_error(field, &keyword)),
            false => {
                sink(FieldValue::String(keyword));
                Ok(())
            }
        };
    if let Some(name) = &options.fielddata_analyzer {
        let result = analysis.get_analyzer(name)?.analyze_text(&text, |stream| {
            let tokens = stream
                .list_tokens()
                .map(|(_, token)| stream.get_text(token).to_owned());
            (Vec::from_iter(tokens), stream.get_used_work())
        });
        for token in budget
            .charge_analysis(text.len(), result)
            .map_err(name_field)?
        {
            budget.charge_value(token.len(), 1)?;
            emit_keyword(token.into())?;
        }
        return Ok(());
    }
    if let Some(name) = &options.normalizer {
        let result = analysis.get_normalizer(name)?.normalize_keyword(&text);
        if let Cow::Owned(normalized) = budget
            .charge_analysis(text.len(), result)
            .map_err(name_field)?
        {
            text = normalized.into();
        }
    } else if field.is_indexed
        && let Some(pipeline) = schema.find_index_pipeline(field)?
    {
        budget
            .reserve_analysis(pipeline, &text)
            .map_err(name_field)?;
    }
    emit_keyword(text)
}
