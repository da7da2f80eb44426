"""Imports what pyarrow, pandas, polars, DuckDB and Spark write, and checks each value and proposed type."""

import argparse
import json
import subprocess
import tempfile
import urllib.request
import uuid
from dataclasses import dataclass
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

# Per column: the writer's value or expression, the expected member of `_source`, and the expected field type.
Columns = dict[str, tuple[Any, Any, str | None]]

UUID_TEXT = "00112233-4455-6677-8899-aabbccddeeff"
PARTITIONED_ROWS: list[dict[str, Any]] = [
    {"id": 1, "category": "shoes/50%=é", "year": 2026, "code": "007", "day": date(2026, 1, 2), "is_new": True},
    {"id": 2, "category": None, "year": -1, "code": "12", "day": date(2026, 1, 3), "is_new": False},
]
PARTITION_TYPES = {"category": "keyword", "year": "long", "code": "keyword", "day": "date", "is_new": "boolean"}


@dataclass
class Importer:
    binary: str
    url: str
    directory: Path

    def run_import(self, name: str) -> subprocess.CompletedProcess[str]:
        command = [self.binary, "import", "--url", self.url, name, str(self.directory / name)]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def fetch_json(self, path: str) -> Any:
        with urllib.request.urlopen(f"{self.url}/{path}") as response:
            return json.load(response)

    def check_rows(self, name: str, expected_rows: list[dict[str, Any]], expected_types: dict[str, Any]) -> None:
        result = self.run_import(name)
        assert result.returncode == 0, f"{name}: {result.stderr}"
        properties = self.fetch_json(f"{name}/_mapping")[name]["mappings"]["properties"]
        for field, expected_type in expected_types.items():
            actual_type = properties.get(field, {}).get("type")
            assert actual_type == expected_type, f"{name}: {field} is {actual_type}, not {expected_type}"
        for expected_row in expected_rows:
            actual_row = self.fetch_json(f"{name}/_source/{expected_row['id']}")
            assert actual_row == expected_row, f"{name}: expected {expected_row}, found {actual_row}"
        print(f"{name}: {len(expected_types)} columns have the expected values and types")

    def check_columns(self, name: str, columns: Columns) -> None:
        row = {field: value for field, (_, value, _) in columns.items()}
        self.check_rows(name, [row], {field: field_type for field, (_, _, field_type) in columns.items()})

    def check_partitions(self, name: str) -> None:
        rows = [{field: value for field, value in row.items() if value is not None} for row in PARTITIONED_ROWS]
        self.check_rows(name, json.loads(json.dumps(rows, default=str)), PARTITION_TYPES)

    def check_refusal(self, name: str, column: str) -> None:
        result = self.run_import(name)
        assert result.returncode != 0, f"{name} was imported"
        assert f"[{column}]" in result.stderr, f"{name}: {result.stderr}"
        print(f"{name}: refused, naming column {column}")


def list_inputs(columns: Columns) -> dict[str, Any]:
    return {name: value for name, (value, _, _) in columns.items()}


def format_select(columns: Columns) -> str:
    return "SELECT " + ", ".join(f"{expression} AS {name}" for name, expression in list_inputs(columns).items())


def check_pyarrow(importer: Importer) -> None:
    last_instant = datetime.max.replace(tzinfo=UTC)
    columns: Columns = {
        "id": ([1], 1, "long"),
        "valid_to": ([last_instant], "9999-12-31T23:59:59.999999Z", "date"),
        "history": ([[{"at": datetime(1, 1, 1, tzinfo=UTC)}]], [{"at": "0001-01-01T00:00:00Z"}], None),
        "nanos": (pa.array([-1], pa.timestamp("ns")), "1969-12-31T23:59:59.999999999Z", "date"),
        "last_day": ([date.max], "9999-12-31", "date"),
        "wide_day": (pa.array([date(2026, 1, 2)], pa.date64()), "2026-01-02", "date"),
        "opens": (pa.array([time(9, 30)], pa.time32("s")), "09:30:00", "keyword"),
        "labels": (pa.array([[("a", 1)]], pa.map_(pa.string(), pa.int8())), {"a": 1}, None),
        "delays": (pa.array([[1500, -1]], pa.list_(pa.duration("ms"))), ["PT1.5S", "-PT0.001S"], "keyword"),
        "hash": (pa.array([2**64 - 1], pa.uint64()), 2**64 - 1, "keyword"),
        "uuid": (pa.array([uuid.UUID(UUID_TEXT).bytes], pa.uuid()), UUID_TEXT, "keyword"),
        "extra": (pa.array(['{"a":\n[1]}'], pa.json_()), {"a": [1]}, None),
        "matrix": ([[[0.5, 1.5]] * 8], [[0.5, 1.5]] * 8, "double"),
        "version": (["1.10"], "1.10", "keyword"),
        "half": (pa.array([0.5], pa.float16()), 0.5, "double"),
    }
    for name, uses_int96 in [("arrow-types", False), ("arrow-int96", True)]:
        table = pa.table(list_inputs(columns))
        pq.write_table(table, importer.directory / name, use_deprecated_int96_timestamps=uses_int96)
        importer.check_columns(name, columns)

    late_row = {"id": 50_000, "title": "red shoe", "embedding": [0.5] * 8, "day": "soon"}
    rows = [{"id": number, "title": None, "embedding": None, "day": "2026-01-02"} for number in range(50_000)]
    pq.write_table(pa.Table.from_pylist([*rows, late_row]), importer.directory / "arrow-late", row_group_size=30_000)
    importer.check_rows("arrow-late", [late_row], {"title": "text", "embedding": "knn_vector", "day": "keyword"})

    table = pa.Table.from_pylist(PARTITIONED_ROWS)
    pq.write_to_dataset(table, importer.directory / "arrow-dataset", partition_cols=list(PARTITION_TYPES))
    importer.check_partitions("arrow-dataset")


def check_pandas(importer: Importer) -> None:
    columns: Columns = {
        "id": ([1], 1, "long"),
        "brand": (pd.Categorical(["acme"]), "acme", "keyword"),
        "stock": (pd.array([3], "Int64"), 3, "long"),
        "updated": ([pd.Timestamp("2026-01-02 03:00", tz="Europe/Paris")], "2026-01-02T02:00:00Z", "date"),
        "delay": ([pd.Timedelta(hours=25)], "PT25H", "keyword"),
    }
    pd.DataFrame(list_inputs(columns)).to_parquet(importer.directory / "pandas-types")
    importer.check_columns("pandas-types", columns)

    frame = pd.DataFrame({"stock": range(5000)}, pd.RangeIndex(10, 10_010, 2, name="id"))
    frame.to_parquet(importer.directory / "pandas-range")
    importer.check_rows("pandas-range", [{"id": 10, "stock": 0}, {"id": 10_008, "stock": 4999}], {"id": "long"})

    pd.DataFrame({"month": [pd.Period("2026-01")]}).to_parquet(importer.directory / "pandas-period")
    importer.check_refusal("pandas-period", "month")


def check_polars(importer: Importer) -> None:
    columns: Columns = {
        "id": ([1], 1, "long"),
        "size": (pl.Series(["s"], dtype=pl.Enum(["s", "m"])), "s", "keyword"),
        "price": ([Decimal("1.50")], 1.5, "double"),
        "delay": ([timedelta(seconds=90)], "PT1M30S", "keyword"),
        "wide": (pl.Series([-5], dtype=pl.Int128), -5, "long"),
        "hash": (pl.Series([2**127], dtype=pl.UInt128), 2**127, "keyword"),
        "embedding": (pl.Series([[0.5] * 8], dtype=pl.Array(pl.Float32, 8)), [0.5] * 8, "knn_vector"),
    }
    pl.DataFrame(list_inputs(columns)).write_parquet(importer.directory / "polars-types")
    importer.check_columns("polars-types", columns)

    pl.DataFrame(PARTITIONED_ROWS).write_parquet(importer.directory / "polars-dataset", partition_by=[*PARTITION_TYPES])
    importer.check_partitions("polars-dataset")

    columns = {"id": ([1], 1, "long"), "at": ([datetime(2026, 1, 2, tzinfo=UTC)], "2026-01-02T00:00:00+00:00", "date")}
    pl.DataFrame(list_inputs(columns)).write_ndjson(importer.directory / "polars-json")
    importer.check_columns("polars-json", columns)


def check_duckdb(importer: Importer) -> None:
    columns: Columns = {
        "id": ("1", 1, "long"),
        "valid_to": ("TIMESTAMP '9999-12-31'", "9999-12-31T00:00:00Z", "date"),
        "closes": ("TIME '24:00:00'", "24:00:00", "keyword"),
        "warranty": ("INTERVAL '14 months 2 days 3 seconds'", "P14M2DT3S", "keyword"),
        "extra": ("""'{"a": 1}'::JSON""", {"a": 1}, None),
        "mood": ("'ok'::ENUM('ok', 'sad')", "ok", "keyword"),
        "uuid": (f"'{UUID_TEXT}'::UUID", UUID_TEXT, "keyword"),
        "serial": (f"{10**30 + 1}::DECIMAL(38, 0)", 10**30 + 1, "keyword"),
    }
    duckdb.execute(f"COPY ({format_select(columns)}) TO '{importer.directory}/duckdb-types' (FORMAT parquet)")
    importer.check_columns("duckdb-types", columns)

    duckdb.execute(f"COPY (SELECT [1]::VARIANT AS extra) TO '{importer.directory}/duckdb-variant' (FORMAT parquet)")
    importer.check_refusal("duckdb-variant", "extra")

    relation = duckdb.from_arrow(pa.Table.from_pylist(PARTITIONED_ROWS))
    relation.write_parquet(str(importer.directory / "duckdb-dataset"), partition_by=list(PARTITION_TYPES))
    importer.check_partitions("duckdb-dataset")

    columns = {
        "id": ("1", 1, "long"),
        "created": ("TIMESTAMP '2026-01-02 03:04:05.5'", "2026-01-02 03:04:05.5", "date"),
        "updated": ("TIMESTAMPTZ '2026-01-02 03:04:05Z'", "2026-01-02 03:04:05+00", "date"),
    }
    duckdb.sql(f"SET TimeZone = 'UTC'; COPY ({format_select(columns)}) TO '{importer.directory}/duckdb.json'")
    importer.check_columns("duckdb.json", columns)


def check_spark(importer: Importer) -> None:
    from pyspark.sql import SparkSession

    options = {"spark.ui.enabled": "false", "spark.driver.host": "127.0.0.1", "spark.sql.session.timeZone": "UTC"}
    spark = SparkSession.builder.master("local[2]").config(map=options).getOrCreate()
    columns: Columns = {
        "id": ("1", 1, "long"),
        "valid_to": ("TIMESTAMP '9999-12-31'", "9999-12-31T00:00:00Z", "date"),
        "events": ("map('a', array(TIMESTAMP '2300-01-01'))", {"a": ["2300-01-01T00:00:00Z"]}, None),
        "local_time": ("TIMESTAMP_NTZ '2026-01-02 03:04:05'", "2026-01-02T03:04:05Z", "date"),
        "delay": ("INTERVAL '1 02' DAY TO HOUR", "PT26H", "keyword"),
        "warranty": ("INTERVAL '-1-2' YEAR TO MONTH", "-P14M", "keyword"),
        "price": ("1.50BD", 1.5, "double"),
    }
    for name, is_legacy in [("spark-legacy", True), ("spark-types", False)]:
        spark.conf.set("spark.sql.parquet.writeLegacyFormat", is_legacy)
        spark.sql(format_select(columns)).write.parquet(str(importer.directory / name))
        importer.check_columns(name, columns)

    spark.sql("SELECT parse_json('[1]') AS extra").write.parquet(str(importer.directory / "spark-variant"))
    importer.check_refusal("spark-variant", "extra")

    writer = spark.createDataFrame(PARTITIONED_ROWS).write.partitionBy(*PARTITION_TYPES)
    for file_format in ["parquet", "json"]:
        writer.format(file_format).save(str(importer.directory / f"spark-{file_format}"))
        importer.check_partitions(f"spark-{file_format}")
    spark.stop()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="path of the freshdex binary")
    parser.add_argument("--url", required=True, help="URL of a node")
    parser.add_argument("--spark", action="store_true", help="also check Spark, which needs pyspark and Java")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        importer = Importer(arguments.binary, arguments.url, Path(directory_name))
        for check_writer in [check_pyarrow, check_pandas, check_polars, check_duckdb]:
            check_writer(importer)
        if arguments.spark:
            check_spark(importer)


if __name__ == "__main__":
    main()
