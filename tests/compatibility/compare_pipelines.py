"""Measures the CPU time of scripts, scrolls, changes by query and catalog changes on Freshdex and OpenSearch."""

import argparse
import itertools
import random
import re
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing
from functools import partial
from typing import ClassVar

from cpu_measurement import COMPILER_THREAD_PATTERN, CpuMeter, create_option_parser, print_table, run_system
from query_features import INDEX_NAME
from servers import Connection, Json, Node, Request

SLICE_SECONDS = 2
SALE_SCRIPT = {
    "source": "if (ctx._source.stock >= params.count) { ctx._source.stock -= params.count } else { ctx.op = 'noop' }",
    "params": {"count": 1},
}
REPRICING_SCRIPT = {"source": "ctx._source.price += params.step", "params": {"step": 1}}
SEARCH_PATH = f"/{INDEX_NAME}/_search"
SCROLL_ID_PATTERN = re.compile(rb'"_scroll_id":"([^"]+)"')


class Features:
    """Each feature runs once, and returns how many rows or requests its CPU time is divided by."""

    sample_rows: ClassVar[list[Json]] = []

    def __init__(self, connection: Connection, row_count: int, seed: float) -> None:
        self.connection = connection
        self.row_count = row_count
        self.random = random.Random(seed)

    def send_request(self, path: str, body: Json = None, method: str = "POST") -> Json:
        response = self.connection.send_request(Request(method, path, body))
        if response.status not in (200, 201) or response.body.get("errors"):
            raise RuntimeError(f"{method} {path} failed: {response!r:.500}")
        return response.body

    def draw_key(self) -> str:
        return f"listing-{self.random.randrange(self.row_count)}"

    def draw_query(self) -> Json:
        """Matches a tenth of the rows."""
        stock = self.random.randrange(1, 400)
        return {"range": {"stock": {"gte": stock, "lt": stock + 50}}}

    def sell_in_bulk(self) -> int:
        items = [
            ({"update": {"_id": self.draw_key(), "retry_on_conflict": 9}}, {"script": SALE_SCRIPT}) for _ in range(100)
        ]
        self.send_request(f"/{INDEX_NAME}/_bulk", list(itertools.chain(*items)))
        return len(items)

    def write_in_bulk(self, create_item: Callable[["Features"], list[Json]]) -> int:
        self.send_request(f"/{INDEX_NAME}/_bulk", [line for _ in range(100) for line in create_item(self)])
        return 100

    def draw_patch(self) -> Json:
        return {"doc": {"price": self.random.randrange(100_000)}}

    def draw_patch_item(self) -> list[Json]:
        return [{"update": {"_id": self.draw_key(), "retry_on_conflict": 9}}, self.draw_patch()]

    def draw_title_item(self) -> list[Json]:
        patch = {"doc": {"title": self.random.choice(self.sample_rows)["title"]}}
        return [{"update": {"_id": self.draw_key(), "retry_on_conflict": 9}}, patch]

    def draw_index_item(self) -> list[Json]:
        return [{"index": {"_id": self.draw_key()}}, self.random.choice(self.sample_rows)]

    def create_and_delete_rows(self) -> int:
        keys = [self.draw_name() for _ in range(100)]
        items = [({"create": {"_id": key}}, self.random.choice(self.sample_rows)) for key in keys]
        self.send_request(f"/{INDEX_NAME}/_bulk", list(itertools.chain(*items)))
        self.send_request(f"/{INDEX_NAME}/_bulk", [{"delete": {"_id": key}} for key in keys])
        return len(keys)

    def patch_one_row(self) -> int:
        self.send_request(f"/{INDEX_NAME}/_update/{self.draw_key()}?retry_on_conflict=9", self.draw_patch())
        return 1

    def replace_one_row(self) -> int:
        self.send_request(f"/{INDEX_NAME}/_doc/{self.draw_key()}", self.random.choice(self.sample_rows), "PUT")
        return 1

    def sell_one_unit(self) -> int:
        self.send_request(
            f"/{INDEX_NAME}/_update/{self.draw_key()}?_source=stock&retry_on_conflict=9", {"script": SALE_SCRIPT}
        )
        return 1

    def search_rows(self, options: Json, path: str = SEARCH_PATH) -> int:
        self.send_request(path, {"query": self.draw_query(), "sort": "price", "track_total_hits": False} | options)
        return 1

    def scroll_rows(self, options: Json) -> int:
        request = Request("POST", f"{SEARCH_PATH}?scroll=1m", {"query": self.draw_query(), "size": 1000} | options)
        row_count = 0
        while True:
            _, page = self.connection.exchange_bytes(request.method, request.path, request.encode_body())
            scroll_id = SCROLL_ID_PATTERN.findall(page)[0].decode()
            if b'"_id"' not in page:
                self.send_request("/_search/scroll", {"scroll_id": scroll_id}, "DELETE")
                return row_count
            row_count += page.count(b'"_id"')
            request = Request("POST", "/_search/scroll", {"scroll_id": scroll_id, "scroll": "1m"})

    def use_point_in_time(self) -> int:
        point_id = self.send_request(f"{SEARCH_PATH}/point_in_time?keep_alive=1m")["pit_id"]
        for _ in range(3):
            self.search_rows({"pit": {"id": point_id}}, "/_search")
        self.send_request("/_search/point_in_time", {"pit_id": [point_id]}, "DELETE")
        return 1

    def change_by_query(self, endpoint: str, options: Json) -> int:
        path = f"/{INDEX_NAME}/{endpoint}?refresh=true"
        return int(self.send_request(path, {"query": self.draw_query()} | options)["total"])

    def delete_rows(self) -> int:
        return self.change_by_query("_delete_by_query", {"query": {"match_all": {}}, "max_docs": self.row_count // 20})

    def swap_alias(self) -> int:
        """Moves the alias to another index and back, and so leaves it on the table."""
        for index_name in ["other", INDEX_NAME]:
            actions = [{"remove": {"index": "*", "alias": "live"}}, {"add": {"index": index_name, "alias": "live"}}]
            self.send_request("/_aliases", {"actions": actions})
        return 2

    def get_statistics(self) -> int:
        self.send_request(f"/{INDEX_NAME}/_stats/docs,store", method="GET")
        return 1

    def draw_name(self) -> str:
        return f"added_{self.random.getrandbits(64):x}"

    def add_field(self) -> int:
        self.send_request(f"/{INDEX_NAME}/_mapping", {"properties": {self.draw_name(): {"type": "keyword"}}}, "PUT")
        return 1

    def write_new_field(self) -> int:
        self.send_request(f"/{INDEX_NAME}/_doc", {self.draw_name(): 1})
        return 1


# Each feature with its number of connections. Deletes follow the features that need all rows.
FEATURES: list[tuple[str, Callable[[Features], int], int]] = [
    ("Write: price in bulks of 100", partial(Features.write_in_bulk, create_item=Features.draw_patch_item), 32),
    ("Write: title in bulks of 100", partial(Features.write_in_bulk, create_item=Features.draw_title_item), 32),
    ("Write: whole row in bulks of 100", partial(Features.write_in_bulk, create_item=Features.draw_index_item), 32),
    ("Write: create and delete in bulks of 100", Features.create_and_delete_rows, 32),
    ("Write: price in `_update`", Features.patch_one_row, 200),
    ("Write: whole row in `PUT _doc`", Features.replace_one_row, 200),
    ("Guarded decrement in bulks of 100, per item", Features.sell_in_bulk, 32),
    ("Guarded decrement in `_update` with `_source`", Features.sell_one_unit, 200),
    (
        "Search with `docvalue_fields`",
        partial(Features.search_rows, options={"docvalue_fields": ["price", "brand"], "_source": False}),
        3,
    ),
    (
        "Search with `stored_fields`",
        partial(Features.search_rows, options={"stored_fields": ["*"], "_source": True}),
        3,
    ),
    ("Point in time with 3 searches", Features.use_point_in_time, 3),
    ("Scroll by `_doc`, per row", partial(Features.scroll_rows, options={"sort": "_doc"}), 1),
    ("Scroll by price, per row", partial(Features.scroll_rows, options={"sort": "price"}), 1),
    (
        "One of 4 slices, per row",
        partial(Features.scroll_rows, options={"sort": "_doc", "slice": {"id": 0, "max": 4}}),
        1,
    ),
    (
        "`_update_by_query` with a script, per row",
        partial(Features.change_by_query, endpoint="_update_by_query", options={"script": REPRICING_SCRIPT}),
        1,
    ),
    (
        "`_update_by_query` without one, per row",
        partial(Features.change_by_query, endpoint="_update_by_query", options={}),
        1,
    ),
    ("`_delete_by_query`, per row", Features.delete_rows, 1),
    ("Alias swap", Features.swap_alias, 1),
    ("Alias in a search", partial(Features.search_rows, options={}, path="/live/_search"), 3),
    ("`_stats`", Features.get_statistics, 3),
    ("New field by `PUT _mapping`", Features.add_field, 1),
    ("New field by a write", Features.write_new_field, 1),
]


def measure_feature(node: Node, feature: Callable[[Features], int], seeds: list[float], row_count: int) -> float:
    """Runs `feature` on one connection per seed. The result includes the flush of its writes."""

    def run_connection(seed: float) -> int:
        with closing(Connection(node.url)) as connection:
            features = Features(connection, row_count, seed)
            unit_count = feature(features)
            while time.monotonic() < deadline and feature != Features.delete_rows:
                unit_count += feature(features)
            return unit_count

    meter = CpuMeter(node, COMPILER_THREAD_PATTERN)
    deadline = time.monotonic() + SLICE_SECONDS
    with ThreadPoolExecutor(len(seeds)) as pool, closing(Connection(node.url)) as connection:
        unit_count = sum(pool.map(run_connection, seeds))
        for endpoint in ["_refresh", "_flush"]:
            connection.send_request(Request("POST", f"/{INDEX_NAME}/{endpoint}"))
    return meter.read_cpu_seconds(0) / unit_count


def measure_system(system: str, options: argparse.Namespace) -> dict[str, list[float]]:
    generator = random.Random(options.seed)
    samples = {}
    with run_system(system, options) as node:
        arguments = f"bench --system {system} --url {node.url} --no-vectors --rows {options.rows} --seed {options.seed}"
        arguments += f" --shards {options.shards} --replicas 0 --load-concurrency {2 * options.cores} --load-only"
        subprocess.run([options.freshdex, *arguments.split()], check=True, stdout=sys.stderr)
        with closing(Connection(node.url)) as connection:
            connection.send_request(Request("PUT", f"/{INDEX_NAME}/_settings", {"mapping.total_fields.limit": 10_000}))
            connection.send_request(Request("PUT", f"/{INDEX_NAME}/_mapping", {"dynamic": True}))
            connection.send_request(Request("PUT", f"/{INDEX_NAME}/_alias/live"))
            connection.send_request(Request("PUT", "/other", {"settings": {"number_of_shards": 1}}))
            hits = connection.send_request(Request("POST", SEARCH_PATH, {"size": 5000})).body["hits"]["hits"]
            Features.sample_rows = [hit["_source"] for hit in hits]
        for name, feature, connection_count in FEATURES:
            if re.search(options.features, name):
                # Otherwise the merges after an earlier feature would count for this one.
                with closing(Connection(node.url)) as connection:
                    connection.send_request(Request("POST", f"/{INDEX_NAME}/_forcemerge"))
                print(f"{system}: {name}", file=sys.stderr)
                rounds = [
                    [generator.random() for _ in range(connection_count)]
                    for _ in range(options.warmup_rounds + options.rounds)
                ]
                results = [measure_feature(node, feature, seeds, options.rows) for seeds in rounds]
                samples[name] = results[options.warmup_rounds :]
    return samples


def main() -> None:
    parser = create_option_parser(__doc__)
    parser.add_argument("--warmup-rounds", type=int, default=5, help="unmeasured slices per feature")
    options = parser.parse_args()
    with ProcessPoolExecutor(len(options.systems)) as pool:
        results = list(pool.map(measure_system, options.systems, itertools.repeat(options)))
    print(f"{options.rows:,} rows; CPU time in µs, median (range)\n")
    print_table(options.systems, results)


if __name__ == "__main__":
    main()
