//! Files that are damaged, or whose metadata or values could be misread.

use super::*;
use crate::export::file::OutputFile;
use crate::export_format::ExportMetadata;

fn describe_error<T>(result: Result<T>) -> String {
    format!("{:#}", result.err().expect("the input is refused"))
}

#[test]
fn damaged_export_gives_its_rows_or_an_error() {
    let index = json!({"settings": {}, "mappings": {"properties": {"price": {"type": "long"}}}});
    let metadata = json!({"format_version": 2, "index": index}).to_string();
    let metadata = ExportMetadata::decode_metadata(&metadata).unwrap();
    let converter = PageConverter {
        schema: metadata.index.parse_schema().unwrap(),
        multi_valued_fields: Vec::new(),
    };
    let page = [
        r#"{"delete":{"_id":"a","version":3}}"#,
        r#"{"index":{"_id":"b","version":5}}"#,
        r#"{"price":70,"note":"sale"}"#,
    ];
    let page = converter.convert_page(page.join("\n").as_bytes()).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("backup");
    let output_file = OutputFile::create(&path).unwrap();
    let writer = output_file.open_writer(&converter, metadata).unwrap();
    writer.write_pages([page].into_iter()).unwrap();
    output_file.commit_file().unwrap();

    let read_export = |content: &[u8]| -> Result<_> {
        let (_temporary_file, source) = open_content(content)?;
        Ok((
            serde_json::to_string(&source.file.get_export())?,
            decode_content(content)?,
        ))
    };
    let content = std::fs::read(path).unwrap();
    let expected = read_export(&content).unwrap();
    assert_eq!(expected.1.len(), 1);
    for offset in 0..content.len() {
        for bit in 0..8 {
            let mut damaged = content.clone();
            damaged[offset] ^= 1 << bit;
            if let Ok(actual) = read_export(&damaged) {
                assert_eq!(actual, expected, "bit {bit} of byte {offset}");
            }
        }
        assert!(
            offset == 0 || read_export(&content[..offset]).is_err(),
            "{offset} bytes"
        );
    }
}

#[test]
fn range_index_of_another_length_gives_no_ids() {
    let titles: ArrayRef = Arc::new(StringArray::from(vec!["a", "c", "e"]));
    let batch = RecordBatch::try_from_iter([("title", titles)]).unwrap();
    let write_range = |start: i64, stop: i64, step: i64| {
        let range =
            json!({"kind": "range", "name": "id", "start": start, "stop": stop, "step": step});
        let metadata = json!({"index_columns": [range]}).to_string();
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        writer.append_key_value_metadata(KeyValue::new("pandas".to_owned(), metadata));
        writer.into_inner().unwrap()
    };
    assert_eq!(decode_content(&write_range(1, 6, 2)).unwrap()[2].0, "5");
    assert_eq!(decode_content(&write_range(9, 2, -3)).unwrap()[2].0, "3");
    for (stop, step) in [(7, 1), (3, 1), (4, -1), (4, 0)] {
        let message = describe_error(decode_content(&write_range(1, stop, step)));
        assert!(message.contains("pandas index [id]"), "{message}");
    }

    let directory = tempfile::tempdir().unwrap();
    for (name, start) in [("a", 1), ("b", 4), ("c", 1)] {
        std::fs::write(
            directory.path().join(name),
            write_range(start, start + 3, 1),
        )
        .unwrap();
        let files = open_files(&[directory.path().to_owned()]).unwrap();
        let has_ids = files
            .into_iter()
            .all(|file| Source::new(file, None, false).is_ok());
        assert_eq!(has_ids, name != "c");
    }

    let partitions = ["day=0/a", "day=1/a"].map(|name| directory.path().join(name));
    for path in &partitions {
        std::fs::create_dir(path.parent().unwrap()).unwrap();
        std::fs::write(path, write_range(1, 4, 1)).unwrap();
    }
    let versions = ["prices-day=0", "prices-day=1"].map(|name| directory.path().join(name));
    for path in &versions {
        std::fs::write(path, write_range(1, 4, 1)).unwrap();
    }
    for (id_field, is_accepted) in [(None, false), (Some("title"), true)] {
        let files = open_files(&versions).unwrap().into_iter();
        let sources: Vec<_> = files
            .map(|file| Source::new(file, id_field, false).unwrap())
            .collect();
        assert_eq!(check_distinct_id_ranges(&sources).is_ok(), is_accepted);
    }
    for (paths, has_ids) in [(partitions, false), (versions, true)] {
        let file = open_files(&paths).unwrap().remove(0);
        assert_eq!(Source::new(file, None, false).is_ok(), has_ids);
    }

    let mut temporary_file = NamedTempFile::new().unwrap();
    temporary_file.write_all(&write_range(1, 7, 1)).unwrap();
    let file = InputFile::open(temporary_file.path()).unwrap();
    let source = Source::new(file, Some("title"), false).unwrap();
    let chunk = source.file.read_chunks().next().unwrap().unwrap();
    let mut documents = Vec::new();
    decode_chunk(&chunk, Some("title"), None, |_, row| {
        row.unwrap().write_document(&mut documents)
    })
    .unwrap();
    assert_eq!(documents, br#"{"title":"a"}{"title":"c"}{"title":"e"}"#);
}

#[test]
fn long_id_is_an_error_of_its_row() {
    let lines = [512, 513].map(|length| json!({"id": "x".repeat(length)}).to_string());
    let message = describe_error(decode_content(lines.join("\n").as_bytes()));
    assert!(
        message.contains("line 2: id field [id] has 513 bytes"),
        "{message}"
    );
}

#[tokio::test]
async fn dates_with_a_blank_string_are_no_date_field() {
    let properties = propose_properties(b"{\"sold\":\"2026-01-02\"}\n{\"sold\":\"\"}").await;
    assert_eq!(properties["sold"]["type"], "keyword");
}

#[tokio::test]
async fn proposal_fits_its_field_limit() {
    let row: Value = (0..600)
        .map(|number| (format!("f{number}"), "two words"))
        .collect();
    let properties = propose_properties(row.to_string().as_bytes()).await;
    assert_eq!(properties.as_object().unwrap().len(), 600);
}

#[tokio::test]
async fn empty_list_is_a_missing_vector_and_nan_an_invalid_one() {
    let lists = [vec![Some(0.5); 8], vec![], vec![Some(f32::NAN); 8]].map(Some);
    let lists = ListArray::from_iter_primitive::<Float32Type, _, _>(lists);
    let batch = RecordBatch::try_from_iter([("vector", Arc::new(lists) as ArrayRef)]).unwrap();
    let content = write_parquet(&batch, Compression::SNAPPY);
    let properties = propose_properties(&content).await;
    assert_eq!(properties["vector"]["dimension"], 8);

    let body = json!({"mappings": {"properties": properties}}).to_string();
    let schema = parse_index_definition("shop", body.as_bytes())
        .unwrap()
        .schema;
    let (_temporary_file, source) = open_content(&content).unwrap();
    let chunk = source.file.read_chunks().next().unwrap().unwrap();
    let mut values = Vec::new();
    decode_chunk(&chunk, None, Some(&schema), |_, row| {
        values.push(row.map_or_else(|error| error.to_string(), |row| row.members[0].1.to_owned()))
    })
    .unwrap();
    assert_eq!(
        values[1..],
        [
            "null",
            "vector [vector] has a component that is null or NaN"
        ]
    );
}

#[test]
fn file_of_a_table_with_a_transaction_log_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    for name in ["_delta_log", "year=2026"] {
        std::fs::create_dir(directory.path().join(name)).unwrap();
    }
    std::fs::write(directory.path().join("year=2026/a"), "{}").unwrap();
    for name in ["year=2026", "year=2026/a"] {
        let message = describe_error(open_files(&[directory.path().join(name)]));
        assert!(message.contains("[_delta_log]"), "{message}");
    }
}

#[test]
fn integer_id_is_the_same_in_every_notation() {
    for (number, expected) in [
        ("1.2345678E7", "12345678"),
        ("1e+05", "100000"),
        ("-0.0", "0"),
        ("-0.70e1", "-7"),
        ("700e-2", "7"),
        ("18446744073709551617.0", "18446744073709551617"),
        ("1.50", "1.50"),
        ("1e-7", "1e-7"),
        ("1e999999999", "1e999999999"),
    ] {
        let rows = decode_content(format!(r#"{{"id":{number}}}"#).as_bytes()).unwrap();
        assert_eq!(rows[0].0, expected);
    }
}

#[test]
fn id_within_a_source_object_is_found() {
    assert_eq!(
        decode_content(br#"{"_source":{"id":1}}"#).unwrap()[0].0,
        "1"
    );
}

#[tokio::test]
async fn dotted_and_nested_names_are_one_field() {
    let properties = propose_properties(b"{\"size.width\":1}\n{\"size\":{\"width\":1.5}}").await;
    assert_eq!(
        properties,
        json!({"size": {"properties": {"width": {"type": "double"}}}})
    );
}

#[tokio::test]
async fn column_without_values_decides_only_a_field_without_values() {
    let integers: ArrayRef = Arc::new(Int64Array::from(vec![1]));
    let nulls: ArrayRef = Arc::new(StringArray::new_null(1));
    let nans: ArrayRef = Arc::new(Float64Array::from(vec![f64::NAN]));
    let files = [
        vec![
            ("price", &integers),
            ("stock", &integers),
            ("size.width", &integers),
        ],
        vec![
            ("price", &nulls),
            ("stock", &nans),
            ("size", &nans),
            ("rating", &nans),
        ],
    ];
    let (_temporary_files, sources): (Vec<_>, Vec<_>) = (files.into_iter())
        .map(|columns| {
            let columns = columns
                .into_iter()
                .map(|(name, array)| (name, array.clone()));
            let batch = RecordBatch::try_from_iter(columns).unwrap();
            open_content(&write_parquet(&batch, Compression::SNAPPY)).unwrap()
        })
        .unzip();
    let body: Value =
        serde_json::from_str(&propose_index(&sources, &[], 0).await.unwrap()).unwrap();
    let long = json!({"type": "long"});
    let expected = json!({"price": long, "stock": long, "size": {"properties": {"width": long}}, "rating": {"type": "double"}});
    assert_eq!(body["mappings"]["properties"], expected);
}
