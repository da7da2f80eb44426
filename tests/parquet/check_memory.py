"""Checks that the memory of `freshdex import` and `freshdex export` does not follow repeated or absent values."""

import argparse
import json
import os
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

MAX_MEMORY_BYTES = 512 << 20


def check_command(command: list[str], limit_bytes: int = MAX_MEMORY_BYTES) -> None:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"{command} ended with status {status}"
    assert usage.ru_maxrss << 10 < limit_bytes, f"{command[1]} used {usage.ru_maxrss >> 10} MiB"


def send_request(method: str, url: str, body: str = "") -> None:
    request = urllib.request.Request(url, body.encode(), {"Content-Type": "application/json"}, method=method)
    with urllib.request.urlopen(request) as response:
        assert not json.load(response).get("errors")


def check_repeated_strings(binary: str, path: Path) -> None:
    column = pa.DictionaryArray.from_arrays([0] * 4096 + [1] * 100_000, ["x" * (256 << 10), "y"])
    pq.write_table(pa.table({"description": column}), path)
    check_command([binary, "import", "--print-mapping", "repeated", str(path)])


def check_strings_without_dictionary(binary: str, path: Path) -> None:
    long_chunks = [pa.array(["x" * (256 << 10)])] * 3072
    for encoding, chunks in [("DELTA_BYTE_ARRAY", long_chunks), ("PLAIN", [*long_chunks, pa.array(["y"] * 1_000_000)])]:
        table = pa.table({"description": pa.chunked_array(chunks)})
        pq.write_table(table, path, compression="zstd", use_dictionary=False, column_encoding=encoding)
        check_command([binary, "import", "--print-mapping", "repeated", str(path)])


def check_escaped_strings(binary: str, url: str, path: Path) -> None:
    """The index refuses every row, so the node stores nothing."""
    send_request("PUT", f"{url}/escaped", json.dumps({"mappings": {"dynamic": "strict"}}))
    table = pa.table({"description": pa.chunked_array([pa.array(["\x01" * (1 << 20)])] * 256)})
    pq.write_table(table, path, use_dictionary=False, column_encoding="DELTA_BYTE_ARRAY", data_page_size=64 << 20)
    check_command([binary, "import", "--url", url, "--max-errors", "256", "escaped", str(path)], 3 * MAX_MEMORY_BYTES)
    send_request("DELETE", f"{url}/escaped")


def check_sparse_fields(binary: str, url: str, path: Path) -> None:
    field_count, row_count = 999, 80_000
    properties = {f"f{number}": {"type": "long"} for number in range(field_count)}
    definition = {"settings": {"number_of_shards": 8}, "mappings": {"properties": properties}}
    send_request("PUT", f"{url}/sparse", json.dumps(definition))
    items = (f'{{"index":{{"_id":"{key}"}}}}\n{{"f{key % field_count}":{key}}}\n' for key in range(row_count))
    send_request("POST", f"{url}/sparse/_bulk", "".join(items))
    check_command([binary, "export", "--url", url, "sparse", str(path)])
    table = pq.read_table(path, columns=["_id", "f7"])
    assert sorted(map(int, table["_id"].to_pylist())) == list(range(row_count))
    assert sorted(table["f7"].drop_null().to_pylist()) == list(range(7, row_count, field_count))
    send_request("DELETE", f"{url}/sparse")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--url", required=True)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        check_repeated_strings(options.binary, Path(directory, "repeated.parquet"))
        check_strings_without_dictionary(options.binary, Path(directory, "long.parquet"))
        check_escaped_strings(options.binary, options.url, Path(directory, "escaped.parquet"))
        check_sparse_fields(options.binary, options.url, Path(directory, "sparse.parquet"))


if __name__ == "__main__":
    main()
