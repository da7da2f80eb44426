"""Loads the indexes that the comparisons of CPU time use besides the catalog of `freshdex bench`."""

import argparse
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass

from servers import Connection, Json, Node, Request

BULK_ITEM_COUNT = 500
CONNECTION_COUNT = 8
WORDS = [f"word{index}" for index in range(5000)]


@dataclass(frozen=True)
class GeneratedIndex:
    name: str
    properties: Json
    # Takes a generator and the row's number.
    create_row: Callable[[random.Random, int], Json]


def draw_words(generator: random.Random, count: int) -> str:
    """The words have a Zipf distribution."""
    return " ".join(WORDS[int(len(WORDS) ** generator.random()) - 1] for _ in range(count))


def send_request(node: Node, request: Request) -> Json:
    with closing(Connection(node.url)) as connection:
        while (response := connection.send_request(request)).status == 429:
            time.sleep(0.1)
    if response.status != 200 or response.body.get("errors"):
        raise RuntimeError(f"{request.path} failed: {response.body!r:.500}")
    return response.body


def send_bulks(
    node: Node, index_name: str, item_count: int, create_item: Callable[[random.Random, int], list[Json]], seed: float
) -> None:
    def send_bulk(start: int) -> None:
        generator = random.Random(f"{seed} {start}")
        numbers = range(start, min(start + BULK_ITEM_COUNT, item_count))
        lines = [line for number in numbers for line in create_item(generator, number)]
        send_request(node, Request("POST", f"/{index_name}/_bulk?filter_path=errors,items.*.error", lines))

    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        list(pool.map(send_bulk, range(0, item_count, BULK_ITEM_COUNT)))


def load_index(node: Node, index: GeneratedIndex, row_count: int, options: argparse.Namespace) -> None:
    """Creates, fills and merges `index`, unless it exists."""

    def create_item(generator: random.Random, key: int) -> list[Json]:
        return [{"index": {"_id": str(key)}}, index.create_row(generator, key)]

    with closing(Connection(node.url)) as connection:
        if connection.send_request(Request("HEAD", f"/{index.name}")).status == 200:
            return
    settings = {"number_of_shards": options.shards, "number_of_replicas": 0, "requests.cache.enable": False}
    definition = {"settings": settings, "mappings": {"properties": index.properties}}
    send_request(node, Request("PUT", f"/{index.name}", definition))
    send_bulks(node, index.name, row_count, create_item, options.seed)
    for endpoint in ("_flush", "_forcemerge?max_num_segments=1", "_refresh"):
        send_request(node, Request("POST", f"/{index.name}/{endpoint}"))
