//! Decodes the rows of a chunk into keys and JSON documents.

use std::borrow::Cow;

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow_array::RecordBatch;
use freshdex_core::Schema;
use freshdex_core::document::MAX_KEY_BYTES;
use freshdex_core::json::{JsonReader, JsonValue, decode_text, write_integer};
use freshdex_core::schema::FieldKind;

use super::input::{Chunk, InputFile, Rows};
use super::parquet_file::RangeIndex;
use crate::arrow_json::{JsonEncoder, write_member_name};
use crate::export_format::{KEY_COLUMN, SOURCE_COLUMN, VERSION_COLUMN};

const DEFAULT_ID_FIELDS: [&str; 2] = [KEY_COLUMN, "id"];

/// Members of a dumped search hit that are not part of its document.
pub const METADATA_MEMBERS: [&str; 7] = [
    KEY_COLUMN,
    SOURCE_COLUMN,
    VERSION_COLUMN,
    "_index",
    "_seq_no",
    "_primary_term",
    "_routing",
];

/// The name and the JSON text of a member of a document.
pub type Member<'a> = (Cow<'a, str>, &'a str);

/// Appends an object with `members` on one line.
pub fn write_members(members: &[Member<'_>], output: &mut Vec<u8>) {
    output.push(b'{');
    for (name, json) in members {
        write_member_name(output, name);
        output.extend_from_slice(json.as_bytes());
    }
    output.push(b'}');
}

pub struct Row<'a> {
    /// `None` if the file has no id field.
    pub key: Option<Cow<'a, str>>,
    /// The JSON text of `_version`.
    pub version: Option<&'a str>,
    pub members: Vec<Member<'a>>,
}

impl Row<'_> {
    /// Appends the document on one line.
    pub fn write_document(&self, output: &mut Vec<u8>) {
        write_members(&self.members, output);
    }

    /// Replaces each empty list among the members `vector_names` by `null`.
    fn normalize_vectors(mut self, vector_names: &[&str]) -> Result<Self> {
        for (name, json) in &mut self.members {
            if vector_names.contains(&name.as_ref())
                && let Some(components) = json.strip_prefix('[')
            {
                ensure!(
                    !components.contains("null"),
                    "vector [{name}] has a component that is null or NaN"
                );
                if components.trim_ascii() == "]" {
                    *json = "null";
                }
            }
        }
        Ok(self)
    }
}

/// Returns the field that holds the keys of `file`: `requested`, or else the first default that its schema or its
/// first line has.
pub fn choose_id_field(
    file: &std::sync::Arc<InputFile>,
    requested: Option<&str>,
) -> Result<Option<String>> {
    let mut names: Vec<String> = match file.get_parquet() {
        Some(parquet) => parquet.list_column_names().cloned().collect(),
        None if requested.is_some() => return Ok(requested.map(str::to_owned)),
        None => list_first_names(file)?,
    };
    names.extend(file.partition_members.iter().map(|(name, _)| name.clone()));
    let invalid_index_name = file
        .get_parquet()
        .and_then(|parquet| parquet.invalid_index_name.as_deref());
    names.extend(invalid_index_name.map(str::to_owned));
    let has_field = |name: &&str| names.iter().any(|known| known == name);
    if let Some(name) = requested.filter(|name| !has_field(name)) {
        bail!(
            "{}: --id-field [{name}] is not one of the columns [{}]",
            file.path.display(),
            names.join(", ")
        );
    }
    let id_field = requested.or(DEFAULT_ID_FIELDS.into_iter().find(has_field));
    if let Some(name) = invalid_index_name {
        let problem = format!(
            "{}: the file lacks the values of the pandas index [{name}], whose range has another length than its rows or is also that of another file",
            file.path.display()
        );
        ensure!(
            id_field != Some(name),
            "{problem}; write it with index=True, or name another column with --id-field"
        );
        eprintln!("warning: {problem}");
    }
    Ok(id_field.map(str::to_owned))
}

/// Returns the member names of the first line that is an object.
fn list_first_names(file: &std::sync::Arc<InputFile>) -> Result<Vec<String>> {
    for chunk in file.read_chunks() {
        let Rows::Lines(lines) = chunk?.rows else {
            break;
        };
        if let Some(members) =
            split_lines(&lines).find_map(|(_, line)| parse_members(decode_text(line).ok()?).ok())
        {
            let source_members =
                find_member(&members, SOURCE_COLUMN).and_then(|json| parse_members(json).ok());
            return Ok(members
                .into_iter()
                .chain(source_members.unwrap_or_default())
                .map(|(name, _)| name.into_owned())
                .collect());
        }
    }
    Ok(Vec::new())
}

/// Passes the number of each row of `chunk` to `visit`, with the row or with the reason why it is invalid.
/// `schema` is that of the target index, once it exists.
pub fn decode_chunk(
    chunk: &Chunk,
    id_field: Option<&str>,
    schema: Option<&Schema>,
    mut visit: impl FnMut(u64, Result<Row<'_>>),
) -> Result<()> {
    // An export has each value as its index held it.
    let vector_schema = schema.filter(|_| chunk.file.get_export().is_none());
    let vector_names: Vec<_> = (vector_schema.iter().flat_map(|schema| &schema.fields))
        .filter(|field| matches!(field.kind, FieldKind::Vector { .. }))
        .map(|field| field.name.as_str())
        .collect();
    let mut visit = |row_number: u64, row: Result<Row<'_>>| {
        visit(
            row_number,
            row.and_then(|row| row.normalize_vectors(&vector_names)),
        )
    };
    match &chunk.rows {
        Rows::Lines(lines) | Rows::Deletes(lines) => {
            for (line_index, line) in split_lines(lines) {
                visit(
                    chunk.first_row_number + line_index as u64,
                    decode_line(line, &chunk.file, id_field),
                );
            }
            Ok(())
        }
        Rows::Batch(batch) => decode_batch(batch, chunk, id_field, schema, |index, row| {
            visit(chunk.first_row_number + index, row)
        })
        .with_context(|| chunk.file.path.display().to_string()),
    }
}

/// Iterates over the lines that are not blank, with their indexes.
fn split_lines(lines: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let mut start_offset = 0;
    let end_offsets = memchr::memchr_iter(b'\n', lines).chain([lines.len()]);
    let lines = end_offsets
        .map(move |end| lines[std::mem::replace(&mut start_offset, end + 1)..end].trim_ascii());
    lines.enumerate().filter(|(_, line)| !line.is_empty())
}

fn parse_members(json: &str) -> Result<Vec<(Cow<'_, str>, &str)>> {
    let mut reader = JsonReader::new(json);
    let mut members = Vec::new();
    let mut failed_name = None;
    let result = reader.read_object(|reader, name| {
        reader.peek_byte();
        let start = reader.clone();
        match skip_value(reader) {
            Ok(()) => members.push((name, reader.get_text_since(&start))),
            Err(error) => return Err(failed_name.insert((name, error)).1.clone()),
        }
        Ok(())
    });
    let result = result.and_then(|()| Ok(reader.expect_end()?));
    let get_excerpt = || format!("{:.20}", reader.get_remainder());
    match (result, failed_name) {
        (Ok(()), _) => Ok(members),
        (Err(error), Some((name, _))) => {
            bail!("field [{name:.100}]: {error}, found {:?}", get_excerpt())
        }
        (Err(error), None) => bail!(
            "{error}, found {:?}; expected one JSON object per line",
            get_excerpt()
        ),
    }
}

/// Validates the syntax of the next value without building it.
fn skip_value(reader: &mut JsonReader<'_>) -> freshdex_core::Result<()> {
    match reader.peek_byte() {
        Some(b'[') => reader.read_array(skip_value),
        Some(b'{') => reader.read_object(|reader, _| skip_value(reader)),
        Some(b'-' | b'0'..=b'9') => Ok(reader.read_number().map(drop)?),
        _ => JsonValue::read_value(reader).map(drop),
    }
}

fn decode_line<'a>(line: &'a [u8], file: &'a InputFile, id_field: Option<&str>) -> Result<Row<'a>> {
    let members = parse_members(decode_text(line)?)?;
    if let [(name, json)] = &members[..] {
        let is_action = ["index", "create", "update", "delete"].contains(&name.as_ref())
            && json.starts_with('{');
        ensure!(
            !is_action,
            "[{name}] is the action of a _bulk body; send such a file to POST /{{index}}/_bulk"
        );
    }
    match find_member(&members, SOURCE_COLUMN) {
        Some(source) => {
            let source_members = parse_members(source).context("field [_source]")?;
            let metadata = members
                .into_iter()
                .filter(|(name, _)| METADATA_MEMBERS.contains(&name.as_ref()));
            create_row(metadata.chain(source_members).collect(), file, id_field)
        }
        None => create_row(members, file, id_field),
    }
}

fn decode_batch(
    batch: &RecordBatch,
    chunk: &Chunk,
    id_field: Option<&str>,
    schema: Option<&Schema>,
    mut visit: impl FnMut(u64, Result<Row<'_>>),
) -> Result<()> {
    let file = &*chunk.file;
    let parquet = file
        .get_parquet()
        .context("a batch is from a Parquet file")?;
    let leaf_types = parquet.resolve_leaf_types(schema);
    let mut leaf_types = leaf_types.iter();
    let mut columns = Vec::new();
    for (field, array) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        let name = field.name().as_str();
        columns.push((
            name,
            JsonEncoder::with_leaf_types(array, &mut leaf_types)
                .with_context(|| format!("column [{name}]"))?,
        ));
    }
    let mut buffer = Vec::new();
    let mut ranges = Vec::new();
    for index in 0..batch.num_rows() {
        buffer.clear();
        for (name, encoder) in columns
            .iter()
            .filter(|(_, encoder)| !encoder.is_null(index))
        {
            let start_offset = buffer.len();
            encoder.write_value(&mut buffer, index);
            ranges.push((*name, start_offset..buffer.len()));
        }
        if let Some(RangeIndex {
            name, start, step, ..
        }) = &parquet.range_index
        {
            let start_offset = buffer.len();
            let position = i128::from(chunk.first_row_number - 1) + index as i128;
            write_integer(
                &mut buffer,
                i128::from(*start) + position * i128::from(*step),
            );
            ranges.push((name, start_offset..buffer.len()));
        }
        let text = decode_text(&buffer)?;
        let members: Vec<_> = ranges
            .drain(..)
            .map(|(name, range)| (Cow::Borrowed(name), &text[range]))
            .collect();
        match find_member(&members, SOURCE_COLUMN)
            .map(read_source_column)
            .transpose()
        {
            Ok(None) => visit(index as u64, create_row(members, file, id_field)),
            Ok(Some(source)) => {
                let members = override_members(members, &source);
                visit(
                    index as u64,
                    members.and_then(|members| create_row(members, file, id_field)),
                );
            }
            Err(error) => visit(index as u64, Err(error)),
        }
    }
    Ok(())
}

/// Returns the object that a `_source` column holds as a string or as a struct, on one line.
fn read_source_column(json: &str) -> Result<Cow<'_, str>> {
    let source = if json.starts_with('"') {
        JsonReader::new(json).read_string()?
    } else {
        json.into()
    };
    Ok(if source.contains('\n') {
        source.replace('\n', "\r").into()
    } else {
        source
    })
}

fn override_members<'a>(
    mut members: Vec<(Cow<'a, str>, &'a str)>,
    source: &'a str,
) -> Result<Vec<(Cow<'a, str>, &'a str)>> {
    let source_members = parse_members(source).context("field [_source]")?;
    members.retain(|(name, _)| find_member(&source_members, name).is_none());
    members.extend(source_members);
    Ok(members)
}

fn find_member<'a>(members: &[(Cow<'a, str>, &'a str)], name: &str) -> Option<&'a str> {
    members
        .iter()
        .find(|member| member.0 == name)
        .map(|member| member.1)
}

fn create_row<'a>(
    mut members: Vec<(Cow<'a, str>, &'a str)>,
    file: &'a InputFile,
    id_field: Option<&str>,
) -> Result<Row<'a>> {
    for (name, json) in &file.partition_members {
        if find_member(&members, name).is_none() {
            members.push((name.into(), json));
        }
    }
    let key = match id_field {
        Some(name) => Some(parse_key(
            name,
            find_member(&members, name).unwrap_or("null"),
        )?),
        None => match DEFAULT_ID_FIELDS
            .into_iter()
            .find(|name| find_member(&members, name).is_some())
        {
            Some(name) => bail!(
                "field [{name}] is missing in the first line, so the rows cannot use it as their id"
            ),
            None => None,
        },
    };
    if let Some((name, key)) = id_field.zip(key.as_ref()) {
        ensure!(
            key.len() <= MAX_KEY_BYTES,
            "id field [{name}] has {} bytes, which exceeds the limit of {MAX_KEY_BYTES}",
            key.len()
        );
    }
    let version = find_member(&members, VERSION_COLUMN);
    members
        .retain(|(name, _)| !(name.starts_with('_') && METADATA_MEMBERS.contains(&name.as_ref())));
    Ok(Row {
        key,
        version,
        members,
    })
}

fn parse_key<'a>(id_field: &str, json: &'a str) -> Result<Cow<'a, str>> {
    match JsonValue::parse_text(json)? {
        JsonValue::String(key) => Ok(key),
        // Data frame libraries turn a column of integers into floats, and 7.0 names the same row as 7.
        JsonValue::Number(text) => Ok(normalize_integer(text).map_or(text.into(), Cow::Owned)),
        JsonValue::Null => Err(anyhow!("id field [{id_field}] is missing or null")),
        _ => Err(anyhow!(
            "id field [{id_field}] must be a string or a number, found [{json:.100}]"
        )),
    }
}

/// Returns the plain digits of a JSON number that is an integer in another notation, such as `7.0` or `1.2E7`.
fn normalize_integer(text: &str) -> Option<String> {
    if !text.contains(['.', 'e', 'E', '-']) {
        return None;
    }
    let (sign, magnitude) = text.split_at(usize::from(text.starts_with('-')));
    let (mantissa, exponent) = magnitude.split_once(['e', 'E']).unwrap_or((magnitude, "0"));
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = format!("{integer}{fraction}");
    let digits = digits.trim_end_matches('0');
    if digits.is_empty() {
        return Some("0".to_owned());
    }
    let integer_length = integer.len().checked_add_signed(exponent.parse().ok()?)?;
    let zero_count = integer_length
        .checked_sub(digits.len())
        .filter(|&count| count < MAX_KEY_BYTES)?;
    Some(format!(
        "{sign}{}{}",
        digits.trim_start_matches('0'),
        "0".repeat(zero_count)
    ))
}
