//! The file decoders and the mapping proposal, on clean, unusual and corrupt files.

mod unusual_files;

use std::io::Write;

use arrow_array::builder::{Int32Builder, MapBuilder, StringBuilder};
use arrow_array::types::{Float32Type, Int8Type, Int32Type};
use arrow_array::*;
use freshdex_core::mapping::parse_index_definition;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use super::mapping::Shape;
use super::row::decode_chunk;
use super::*;
use crate::export::page::PageConverter;
use crate::export_format::METADATA_KEY;

const CLEAN_LINES: &str = "{\"id\":1,\"title\":\"Café \\\"au\\\" lait\",\"tags\":[\"a\",null]}\n{\"id\":\"b\",\"size\":{\"w\":1.50}}\n";

fn open_content(content: &[u8]) -> Result<(NamedTempFile, Source)> {
    let mut temporary_file = NamedTempFile::new()?;
    temporary_file.write_all(content)?;
    let file = InputFile::open(temporary_file.path())?;
    Ok((temporary_file, Source::new(file, None, false)?))
}

/// Returns the key and the document of each row, or the first error.
fn decode_content(content: &[u8]) -> Result<Vec<(String, String)>> {
    let (_temporary_file, source) = open_content(content)?;
    let mut rows = Vec::new();
    for chunk in source.file.read_chunks() {
        decode_chunk(
            &chunk?,
            source.id_field.as_deref(),
            None,
            |row_number, row| {
                rows.push(
                    row.with_context(|| source.file.describe_row(row_number))
                        .map(|row| {
                            let mut document = Vec::new();
                            row.write_document(&mut document);
                            (
                                row.key.unwrap_or_default().into_owned(),
                                String::from_utf8(document).unwrap(),
                            )
                        }),
                );
            },
        )?;
    }
    rows.into_iter().collect()
}

async fn propose_properties(content: &[u8]) -> Value {
    let (_temporary_file, source) = open_content(content).unwrap();
    let body = propose_index(&[source], &[], 0).await.unwrap();
    parse_index_definition("test", body.as_bytes()).unwrap();
    serde_json::from_str::<Value>(&body).unwrap()["mappings"]["properties"].take()
}

fn compress_with_gzip(content: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(content).unwrap();
    encoder.finish().unwrap()
}

fn write_parquet(batch: &RecordBatch, compression: Compression) -> Vec<u8> {
    let properties = WriterProperties::builder()
        .set_compression(compression)
        .build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap()
}

/// Returns one row with values and one with nulls.
fn create_typed_batch() -> RecordBatch {
    let mut map = MapBuilder::new(None, Int32Builder::new(), StringBuilder::new());
    map.keys().append_value(7);
    map.values().append_value("seven");
    map.append(true).unwrap();
    map.append(false).unwrap();
    let width: ArrayRef = Arc::new(Float64Array::from(vec![Some(0.5), None]));
    let vectors = [Some([Some(0.25); 8]), None];
    let prices = Decimal128Array::from(vec![Some(-5), None])
        .with_precision_and_scale(9, 2)
        .unwrap();
    let instants =
        TimestampMicrosecondArray::from(vec![Some(1_500_001), None]).with_timezone("+02:00");
    let columns: [(_, ArrayRef); 11] = [
        ("id", Arc::new(Float64Array::from(vec![1.0, 2.0]))),
        (
            "brand",
            Arc::new(
                [Some("123"), None]
                    .into_iter()
                    .collect::<DictionaryArray<Int8Type>>(),
            ),
        ),
        (
            "title",
            Arc::new(StringViewArray::from(vec![Some("a \"b\"\n"), None])),
        ),
        ("price", Arc::new(prices)),
        ("updated", Arc::new(instants)),
        ("day", Arc::new(Date32Array::from(vec![Some(-1), None]))),
        (
            "sizes",
            Arc::new(LargeListArray::from_iter_primitive::<Int32Type, _, _>([
                Some([Some(1), None]),
                None,
            ])),
        ),
        (
            "vector",
            Arc::new(FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>(vectors, 8)),
        ),
        (
            "size",
            Arc::new(StructArray::try_from(vec![("width", width)]).unwrap()),
        ),
        ("names", Arc::new(map.finish())),
        (
            "image",
            Arc::new(BinaryArray::from(vec![Some(&b"\xff\x00"[..]), None])),
        ),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

#[test]
fn json_lines_give_the_same_rows_in_every_encoding() {
    let expected = decode_content(CLEAN_LINES.as_bytes()).unwrap();
    assert_eq!(
        expected[1],
        ("b".to_owned(), r#"{"id":"b","size":{"w":1.50}}"#.to_owned())
    );
    let (first_line, second_line) = CLEAN_LINES.split_at(CLEAN_LINES.find('\n').unwrap() + 1);
    for content in [
        format!(
            "\u{feff}\r\n{}  \r\n",
            CLEAN_LINES.replace('\n', " \r\n\r\n")
        )
        .into_bytes(),
        CLEAN_LINES.trim_end().into(),
        format!("\u{feff}{CLEAN_LINES}")
            .encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect(),
        [first_line, second_line]
            .map(|line| compress_with_gzip(line.as_bytes()))
            .concat(),
    ] {
        assert_eq!(decode_content(&content).unwrap(), expected);
    }
}

#[test]
fn search_hit_gives_its_source() {
    let rows =
        decode_content(br#"{"_index":"a","_id":"k","_score":1,"_source":{"id":2,"b":null}}"#)
            .unwrap();
    assert_eq!(rows, [("k".to_owned(), r#"{"id":2,"b":null}"#.to_owned())]);
}

#[test]
fn invalid_input_names_the_line_and_the_field() {
    let many_lines = CLEAN_LINES.repeat(30_000);
    let gzip = compress_with_gzip(CLEAN_LINES.as_bytes());
    for (content, expected_message) in [
        (
            format!("{many_lines}\n{{\"id\":3,\"price\":1.}}").as_bytes(),
            "line 60002: field [price]: invalid JSON",
        ),
        (
            b"{\"id\":1}\n{\"id\":null}",
            "line 2: id field [id] is missing or null",
        ),
        (
            b"{\"id\":[1]}",
            "line 1: id field [id] must be a string or a number",
        ),
        (
            b"{\"a\":1}\n{\"id\":2}",
            "line 2: field [id] is missing in the first line",
        ),
        (
            b"{\"price\":NaN}",
            "line 1: field [price]: invalid JSON at byte offset 9: expected a value, found \"NaN}",
        ),
        (b"[{\"id\":1}]", "expected one JSON object per line"),
        (
            b"{\"index\":{\"_id\":1}}\n{}",
            "line 1: [index] is the action of a _bulk body",
        ),
        (b"{\"id\":\"caf\xe9\"}", "UTF-8"),
        (&vec![b' '; 10 << 20], "line 1 exceeds the limit"),
        (
            &gzip[..gzip.len() - 6],
            "line 1 or a later one cannot be read",
        ),
        (b"PAR1 without a footer", "Parquet"),
    ] {
        let message = format!("{:#}", decode_content(content).unwrap_err());
        assert!(message.contains(expected_message), "{message}");
    }
}

#[test]
fn parquet_gives_the_same_rows_with_every_compression() {
    let first_document = concat!(
        r#"{"id":1.0,"brand":"123","title":"a \"b\"\n","price":-0.05,"updated":"1970-01-01T00:00:01.500001Z","#,
        r#""day":"1969-12-31","sizes":[1,null],"vector":[0.25,0.25,0.25,0.25,0.25,0.25,0.25,0.25],"#,
        r#""size":{"width":0.5},"names":{"7":"seven"},"image":"/wA="}"#
    );
    let expected = [("1", first_document), ("2", r#"{"id":2.0,"size":{}}"#)]
        .map(|row| (row.0.into(), row.1.into()));
    for compression in [
        "uncompressed",
        "snappy",
        "gzip(6)",
        "zstd(3)",
        "brotli(1)",
        "lz4",
        "lz4_raw",
    ] {
        let content = write_parquet(&create_typed_batch(), compression.parse().unwrap());
        assert_eq!(decode_content(&content).unwrap(), expected, "{compression}");
    }
}

#[test]
fn infinity_keeps_its_value_and_nan_is_null() {
    let prices = Float32Array::from(vec![f32::NAN, f32::INFINITY, f32::NEG_INFINITY]);
    let batch = RecordBatch::try_from_iter([("price", Arc::new(prices) as ArrayRef)]).unwrap();
    let rows = decode_content(&write_parquet(&batch, Compression::SNAPPY)).unwrap();
    let documents: Vec<_> = rows.iter().map(|(_, document)| document).collect();
    let expected = [
        r#"{"price":null}"#,
        r#"{"price":"Infinity"}"#,
        r#"{"price":"-Infinity"}"#,
    ];
    assert_eq!(documents, expected);
}

#[tokio::test]
async fn proposal_follows_parquet_types() {
    let text =
        json!({"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}});
    let expected = json!({
        "id": {"type": "double"}, "brand": {"type": "keyword"}, "title": text, "price": {"type": "double"},
        "updated": {"type": "date"}, "day": {"type": "date"}, "sizes": {"type": "long"},
        "vector": {"type": "knn_vector", "dimension": 8, "space_type": "l2"},
        "size": {"properties": {"width": {"type": "double"}}},
    });
    assert_eq!(
        propose_properties(&write_parquet(&create_typed_batch(), Compression::SNAPPY)).await,
        expected
    );
}

#[tokio::test]
async fn proposal_covers_the_last_line_of_a_long_file() {
    let line = r#"{"_id":1,"price":10,"stock":"3","code":"123","day":"2026-01-02","mixed":1,"empty":null}"#;
    let last_line =
        r#"{"_id":2,"price":10.5,"stock":4,"code":"0123","day":0,"mixed":{"a":1},"is_new":true}"#;
    let expected = json!({
        "price": {"type": "double"}, "stock": {"type": "long"}, "code": {"type": "keyword"}, "day": {"type": "date"},
        "is_new": {"type": "boolean"},
    });
    assert_eq!(
        propose_properties((format!("{line}\n").repeat(30_000) + last_line).as_bytes()).await,
        expected
    );
}

#[tokio::test]
async fn proposal_never_makes_different_values_equal() {
    for (values, expected_type) in [
        (r#""1.1" "1.10""#, "keyword"),
        (r#""1.5" "10.0" "3" "2.25""#, "double"),
        (r#"1.5 "1.10""#, "double"),
        ("1 18446744073709551615", "keyword"),
        (r#""2026-01-02" "17""#, "keyword"),
        (r#""" """#, "keyword"),
        (r#""" 7"#, "long"),
        (r#""鞋""#, "keyword"),
        (r#""男士轻便透气跑步鞋""#, "text"),
        ("[[0.5],[1],[2],[3],[4],[5],[6],[7]]", "double"),
    ] {
        let lines: String = values
            .split(' ')
            .map(|value| format!("{{\"a\":{value}}}\n"))
            .collect();
        let properties = propose_properties(lines.as_bytes()).await;
        assert_eq!(properties["a"]["type"], expected_type, "{values}");
    }
}

#[tokio::test]
async fn ambiguous_quoted_number_needs_a_field_type_unless_it_is_the_id() {
    let (_temporary_file, source) = open_content(br#"{"id":"1.10","a":{"b":"1.10"}}"#).unwrap();
    let sources = [source];
    let message = propose_index(&sources, &[], 0)
        .await
        .unwrap_err()
        .to_string();
    assert!(message.starts_with("field [a.b] is ambiguous"), "{message}");
    let body = propose_index(&sources, &["a.b=float".parse().unwrap()], 0)
        .await
        .unwrap();
    let expected =
        json!({"id": {"type": "keyword"}, "a": {"properties": {"b": {"type": "float"}}}});
    assert_eq!(
        serde_json::from_str::<Value>(&body).unwrap()["mappings"]["properties"],
        expected
    );
}

#[tokio::test]
async fn proposal_covers_the_last_row_of_a_long_parquet_file() {
    let titles: StringArray = std::iter::repeat_n(None, 20_000)
        .chain([Some("red shoe")])
        .collect();
    let batch = RecordBatch::try_from_iter([("title", Arc::new(titles) as ArrayRef)]).unwrap();
    let properties = propose_properties(&write_parquet(&batch, Compression::SNAPPY)).await;
    assert_eq!(properties["title"]["type"], "text");
}

#[test]
fn int96_keeps_distant_years_and_nanoseconds() {
    use parquet::data_type::{Int96, Int96Type};
    let schema =
        parquet::schema::parser::parse_message_type("message m { required int96 at; }").unwrap();
    let mut writer =
        parquet::file::writer::SerializedFileWriter::new(Vec::new(), schema.into(), Arc::default())
            .unwrap();
    let mut row_group = writer.next_row_group().unwrap();
    let mut column = row_group.next_column().unwrap().unwrap();
    column
        .typed::<Int96Type>()
        .write_batch(&[Int96::from(vec![1, 0, 5_373_484])], None, None)
        .unwrap();
    column.close().unwrap();
    row_group.close().unwrap();
    let rows = decode_content(&writer.into_inner().unwrap()).unwrap();
    assert_eq!(rows[0].1, r#"{"at":"9999-12-31T00:00:00.000000001Z"}"#);
}

fn write_export(batch: &RecordBatch, format_version: u32, mappings: &Value) -> Vec<u8> {
    let metadata =
        json!({"format_version": format_version, "index": {"settings": {}, "mappings": mappings}});
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(batch).unwrap();
    writer.append_key_value_metadata(KeyValue::new(METADATA_KEY.to_owned(), metadata.to_string()));
    writer.into_inner().unwrap()
}

#[test]
fn export_of_format_version_1_keeps_its_spelling_of_the_last_day() {
    let instants: ArrayRef = Arc::new(TimestampMillisecondArray::from(vec![253_402_214_400_000]));
    let batch = RecordBatch::try_from_iter([("at", instants)]).unwrap();
    for (format_version, expected) in [(1, "253402214400000"), (2, r#""9999-12-31T00:00:00Z""#)] {
        let rows = decode_content(&write_export(&batch, format_version, &json!({}))).unwrap();
        assert_eq!(rows[0].1, format!(r#"{{"at":{expected}}}"#));
    }
}

#[tokio::test]
async fn date_format_of_an_old_export_is_extended_only_if_a_row_needs_it() {
    let mappings = json!({"properties": {
        "day": {"type": "date", "format": "epoch_millis"},
        "size": {"type": "long"},
    }});
    for (document, expected) in [
        (r#"{"day":7}"#, "epoch_millis"),
        (r#"{"day":"2026/01/02"}"#, "epoch_millis||freshdex_default"),
        (r#"{"day":[7,"never"]}"#, "epoch_millis"),
        (
            r#"{"day":["2026/01/02","never"]}"#,
            "epoch_millis||freshdex_default",
        ),
        (
            r#"{"day":"2026/01/02","size":"wide"}"#,
            "epoch_millis||freshdex_default",
        ),
    ] {
        let columns = [("_id", "1"), ("_source", document)]
            .map(|(name, text)| (name, Arc::new(StringArray::from(vec![text])) as ArrayRef));
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let (_temporary_file, Source { file, .. }) =
            open_content(&write_export(&batch, 1, &mappings)).unwrap();
        let body = choose_restored_index(&file, file.get_export().unwrap())
            .await
            .unwrap();
        let body: Value = serde_json::from_str(&body).unwrap();
        assert_eq!(body["mappings"]["properties"]["day"]["format"], expected);
    }
}

#[test]
fn directory_gives_its_data_files_with_their_partition_columns() {
    let directory = tempfile::tempdir().unwrap();
    let create_file = |name: &str| {
        let path = directory.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, "{}").unwrap();
    };
    [
        "code=007/year=2026/a",
        "code=12/year=__HIVE_DEFAULT_PARTITION__/a",
        "code=a%2Fb/a",
        "code=12/.a.crc",
        "_SUCCESS",
    ]
    .into_iter()
    .for_each(create_file);
    let paths = [directory.path().to_owned()];
    let partitions: Vec<_> = open_files(&paths)
        .unwrap()
        .into_iter()
        .map(|file| file.partition_members)
        .collect();
    let expected = json!([
        [["code", "\"007\""], ["year", "2026"]],
        [["code", "\"12\""]],
        [["code", "\"a/b\""]]
    ]);
    assert_eq!(json!(partitions), expected);

    create_file("_delta_log/0.json");
    let message = open_files(&paths).err().unwrap().to_string();
    assert!(message.contains("[_delta_log]"), "{message}");
}

#[test]
fn date_columns_take_the_format_of_their_fields() {
    let mapping = json!({"shop": {"mappings": {"properties": {
        "day": {"type": "date", "format": "dd/MM/yyyy"}, "updated": {"type": "date", "format": "epoch_second"},
    }}}});
    let body = convert_to_index_body(mapping.to_string().as_bytes()).unwrap();
    let schema = parse_index_definition("shop", body.as_bytes())
        .unwrap()
        .schema;
    let (_temporary_file, source) =
        open_content(&write_parquet(&create_typed_batch(), Compression::SNAPPY)).unwrap();
    let chunk = source.file.read_chunks().next().unwrap().unwrap();
    let mut documents = Vec::new();
    decode_chunk(&chunk, Some("id"), Some(&schema), |_, row| {
        row.unwrap().write_document(&mut documents)
    })
    .unwrap();
    let documents = String::from_utf8(documents).unwrap();
    assert!(
        documents.contains(r#""updated":"1.5","day":"31/12/1969""#),
        "{documents}"
    );
}

#[test]
fn proposal_warns_about_fields_that_lose_their_type() {
    let lines =
        br#"{"price":1,"day":"2026-03-04","due":"3/4/2026","size":{"a":1},"code":"1","stock":1}
        {"price":"n/a","day":"4 March","due":"March 4, 2026","size":1,"code":"a","stock":" 2 "}"#;
    let (_temporary_file, source) = open_content(lines).unwrap();
    let chunk = source.file.read_chunks().next().unwrap().unwrap();
    let mut shape = Shape::default();
    decode_chunk(&chunk, None, None, |_, row| {
        shape.observe_row(&row.unwrap())
    })
    .unwrap();
    let warnings = shape.list_warnings("").unwrap();
    let names: Vec<_> = warnings
        .iter()
        .filter_map(|warning| warning.split(['[', ']']).nth(1))
        .collect();
    assert_eq!(names, ["price", "day", "due", "size"]);
    assert!(
        warnings[0].contains(r#""n/a" is not a number"#),
        "{warnings:?}"
    );
}

#[test]
fn exported_page_restores_the_text_of_every_member() {
    let mapping = json!({"mappings": {"properties": {
        "a": {"type": "integer"}, "b": {"type": "float"}, "c": {"type": "date"}, "d": {"type": "boolean"},
        "e": {"type": "keyword", "ignore_above": 1}, "f": {"type": "scaled_float", "scaling_factor": 10},
        "g": {"properties": {"x": {"type": "long"}, "y": {"type": "text", "copy_to": "e"}}},
    }}});
    let schema = parse_index_definition("test", mapping.to_string().as_bytes())
        .unwrap()
        .schema;
    let converter = PageConverter {
        schema,
        multi_valued_fields: vec!["e".into(), "g.x".into()],
    };
    let values = [
        "null",
        "7",
        "7.0",
        "-0",
        "1e2",
        "0.1",
        "true",
        "[]",
        "[7]",
        "[7, [8,null]]",
        "{}",
        r#""7""#,
        r#""""#,
        r#"["ab","c"]"#,
        r#""2026-01-02""#,
        r#""2026-01-02T03:04:05Z""#,
        r#"{"x":[1],"y":"z"}"#,
        r#"{"y":"z","x":1}"#,
        r#"[{"x":1},{"x":2,"z":3}]"#,
    ];
    let names = ["a", "b", "c", "d", "e", "f", "g", "unmapped"];
    let sources = names
        .iter()
        .flat_map(|name| values.map(|value| format!(r#"{{"{name}":{value}}}"#)));
    let expected: Vec<_> = sources
        .chain(["{}".to_owned()])
        .map(|source| ("k".to_owned(), source))
        .collect();
    let page: String = expected
        .iter()
        .map(|(_, source)| format!("{{\"index\":{{\"_id\":\"k\",\"version\":1}}}}\n{source}\n"))
        .collect();
    let batch = converter.convert_page(page.as_bytes()).unwrap().batch;
    assert_eq!(
        decode_content(&write_parquet(&batch, Compression::SNAPPY)).unwrap(),
        expected
    );
}

/// Imports three rows into a server that gives `bulk_responses` in turn, and returns the last request body.
async fn import_into_mock<const COUNT: usize>(bulk_responses: [(u16, Value); COUNT]) -> Vec<u8> {
    use clap::{Args, FromArgMatches};
    use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = listener.local_addr().unwrap().to_string();
    let (file, _) = open_content(b"{\"a\":1}\n{\"a\":2}\n{\"a\":3}").unwrap();
    let arguments = [
        "import",
        "--url",
        &url,
        "--connections",
        "1",
        "shop",
        file.path().to_str().unwrap(),
    ];
    let matches =
        ImportArgs::augment_args(clap::Command::new("import")).get_matches_from(arguments);
    let index_responses = [(200, json!({})), (200, json!({"shop": {"mappings": {}}}))];
    let serve_requests = async {
        let mut body = Vec::new();
        for (status, response) in index_responses.into_iter().chain(bulk_responses) {
            let mut stream = BufReader::new(listener.accept().await?.0);
            let mut head = String::new();
            while stream.read_line(&mut head).await? > 2 {}
            let length = head
                .lines()
                .find_map(|line| line.strip_prefix("content-length: "));
            body = vec![0; length.unwrap_or("0").parse()?];
            stream.read_exact(&mut body).await?;
            let response = format!("HTTP/1.1 {status} \r\nconnection: close\r\n\r\n{response}");
            stream.write_all(response.as_bytes()).await?;
        }
        Ok(body)
    };
    let import = run_import(ImportArgs::from_arg_matches(&matches).unwrap());
    let ((), last_body) = tokio::try_join!(import, serve_requests).unwrap();
    last_body
}

#[tokio::test]
async fn request_that_got_408_is_sent_again() {
    let last_body = import_into_mock([(408, json!({})), (200, json!({"errors": false}))]).await;
    assert_eq!(String::from_utf8(last_body).unwrap().lines().count(), 6);
}

#[tokio::test]
async fn request_that_got_413_is_sent_in_halves() {
    let success = (200, json!({"errors": false}));
    let last_body = import_into_mock([(413, json!({})), success.clone(), success]).await;
    assert_eq!(
        last_body,
        b"{\"index\":{}}\n{\"a\":2}\n{\"index\":{}}\n{\"a\":3}\n"
    );
}

#[tokio::test]
async fn only_the_items_that_got_429_are_sent_again() {
    let created = json!({"index": {"status": 201}});
    let refused = json!({"index": {"status": 429, "error": {"reason": "overloaded"}}});
    let items = json!({"errors": true, "items": [created, refused, created]});
    let last_body = import_into_mock([(200, items), (200, json!({"errors": false}))]).await;
    assert_eq!(last_body, b"{\"index\":{}}\n{\"a\":2}\n");
}

fn mutate_content(content: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut content = content.to_vec();
    for _ in 0..random.random_range(1..4) {
        let offset = random.random_range(0..content.len());
        match random.random_range(0..8) {
            0 => drop(content.remove(offset)),
            1 => content.insert(offset, b"\"\\{}[],:\n\0"[random.random_range(0..10)]),
            2..5 => content[offset] ^= 1 << random.random_range(0..8),
            _ => content[offset] = random.random(),
        }
    }
    content
}

/// Every mutation gives an error or valid JSON, and both happen.
fn fuzz_decoder(content: &[u8], seed_count: u64) {
    let mut error_count = 0;
    for seed in 0..seed_count {
        let Ok(rows) = decode_content(&mutate_content(content, &mut StdRng::seed_from_u64(seed)))
        else {
            error_count += 1;
            continue;
        };
        for (_, document) in rows {
            let is_valid = serde_json::from_str::<serde::de::IgnoredAny>(&document).is_ok();
            assert!(
                is_valid && !document.contains('\n'),
                "seed {seed}: {document}"
            );
        }
    }
    assert!(
        (1..seed_count).contains(&error_count),
        "{error_count} errors"
    );
}

#[test]
fn mutated_json_lines_give_an_error_or_valid_documents() {
    fuzz_decoder(CLEAN_LINES.as_bytes(), 3000);
    fuzz_decoder(&compress_with_gzip(CLEAN_LINES.as_bytes()), 1000);
}

#[test]
fn mutated_parquet_gives_an_error_or_valid_documents() {
    fuzz_decoder(
        &write_parquet(&create_typed_batch(), Compression::UNCOMPRESSED),
        8000,
    );
    fuzz_decoder(
        &write_parquet(&create_typed_batch(), Compression::SNAPPY),
        2000,
    );
}
