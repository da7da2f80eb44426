"""Sends the same seeded requests to Freshdex and to OpenSearch 3.5, and fails if the responses differ.

Each index is loaded, read, and then written and read in turns. `_flush` and `_forcemerge` move its rows between
Freshdex's tiers. Vector search is not covered, because conda-forge's OpenSearch has no k-NN plugin.
"""

import argparse
import itertools
import random
import sys
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

from aggregation_cases import AggregationGenerator
from catalog_cases import list_catalog_cases
from client_cases import list_client_cases
from combination_cases import list_combination_cases
from comparison import compare_responses
from computed_aggregations import ComputedGenerator
from connector_cases import list_connector_cases
from documents import KEYS, MAPPING
from edge_cases import INDEX_NAME, list_edge_cases
from field_type_cases import FieldTypeGenerator
from index_set_cases import list_index_set_cases
from long_requests import Dialogue, create_load_request, list_dialogues, list_long_requests
from nested_cases import NestedGenerator
from query_cases import list_query_cases
from query_string_cases import list_query_string_cases
from reads import ReadGenerator
from reindex_cases import list_reindex_cases
from relevance_cases import RelevanceGenerator
from scripted_updates import ScriptGenerator
from search_scripts import list_search_script_requests
from servers import REPOSITORY_ROOT, Connection, Json, Node, Request, Response, run_freshdex, run_opensearch
from writes import SequenceLookup, WriteGenerator

INDEX_SETTINGS: list[Json] = [{"number_of_shards": 1}, {"number_of_shards": 2}, {"number_of_shards": 5}]
WRITES_PER_ROUND = 15
READS_PER_ROUND = 35
MAX_PRINTED_MISMATCHES = 30


@dataclass(frozen=True)
class Mismatch:
    request: Request
    details: list[str]


class IndexTest:
    """The history of one index. Requests rotate over Freshdex's nodes."""

    def __init__(self, index_name: str, seed: int, freshdex_nodes: list[Node], opensearch_node: Node) -> None:
        self.index_name = index_name
        self.random = random.Random(f"{seed} {index_name}")
        self.reads, self.writes = ReadGenerator(self.random), WriteGenerator(self.random)
        self.freshdex = itertools.cycle([Connection(node.url) for node in freshdex_nodes])
        self.opensearch = Connection(opensearch_node.url)
        self.status_counts: Counter[int] = Counter()
        self.mismatches: list[Mismatch] = []

    def compare_write(self, create_request: Callable[[SequenceLookup], Request]) -> Response:
        def send_request(connection: Connection) -> tuple[Request, Response]:
            def find_sequence_number(key: str) -> int | None:
                response = connection.send_request(Request("GET", f"/{self.index_name}/_doc/{quote(key, safe='')}"))
                return int(response.body["_seq_no"]) if response.status == 200 else None

            request = create_request(find_sequence_number)
            return request, connection.send_request(request)

        (request, actual), (_, expected) = send_request(next(self.freshdex)), send_request(self.opensearch)
        self.status_counts[expected.status] += 1
        if details := compare_responses(request, actual, expected, self.reads.compares_scores):
            self.mismatches.append(Mismatch(request, details))
        return expected

    def compare_request(self, request: Request) -> Response:
        return self.compare_write(lambda _: request)

    def compare_dialogue(self, dialogue: Dialogue) -> None:
        actual, expected = (
            Response(200, dialogue(connection)) for connection in (next(self.freshdex), self.opensearch)
        )
        request = Request("DIALOGUE", repr(dialogue))
        if details := compare_responses(request, actual, expected, compares_scores=False):
            self.mismatches.append(Mismatch(request, details))

    def compare_reads(self, read_count: int) -> None:
        # Difference "A write is searchable": only OpenSearch is refreshed.
        self.opensearch.send_request(Request("POST", f"/{self.index_name}/_refresh"))
        for _ in range(read_count):
            request = self.reads.draw_read(self.index_name)
            body = self.compare_request(request).body
            hits = body.get("hits", {}).get("hits") if isinstance(body, dict) else None
            if hits and "sort" in hits[0] and "collapse" not in request.body and self.reads.draw_flag(0.4):
                # Difference "`search_after` without an exact count": `track_total_hits` is on.
                paging = {"from": 0, "search_after": self.random.choice(hits)["sort"], "track_total_hits": True}
                self.compare_request(Request("POST", request.path, request.body | paging))

    def compare_nested_requests(self, request_count: int) -> None:
        generator = NestedGenerator(self.random)
        self.reads.compares_scores = True
        for request in generator.list_scored_requests(request_count // 10):
            self.compare_request(request)
        self.reads.compares_scores = False
        for request in generator.list_history_requests(request_count // 300):
            self.compare_request(request)

    def run_history(self, settings: Json, request_count: int) -> None:
        # Difference "Default of `gc_deletes`": `_version` continues after a delete for the whole test, on both systems.
        settings = settings | {"gc_deletes": "1h", "refresh_interval": "-1"}
        self.compare_request(Request("PUT", f"/{self.index_name}", {"settings": settings, "mappings": MAPPING}))
        lines = [line for key in KEYS for line in ({"index": {"_id": key}}, self.writes.draw_document())]
        self.compare_request(Request("POST", f"/{self.index_name}/_bulk", lines))
        self.reads.compares_scores = settings["number_of_shards"] == 1
        self.compare_reads(request_count // 3 if self.reads.compares_scores else READS_PER_ROUND)
        self.reads.compares_scores = False
        while self.status_counts.total() < request_count:
            for _ in range(WRITES_PER_ROUND):
                self.compare_write(self.writes.draw_request(self.index_name))
            if endpoint := self.reads.draw_choice(None, None, "_flush", "_flush", "_forcemerge"):
                self.compare_request(Request("POST", f"/{self.index_name}/{endpoint}"))
                self.compare_write(self.writes.draw_request(self.index_name))
            self.compare_reads(READS_PER_ROUND)
        self.compare_request(Request("DELETE", f"/{self.index_name}"))


def run_tests(options: argparse.Namespace, freshdex_nodes: list[Node], opensearch_node: Node) -> int:
    """Returns the number of requests whose responses differ."""

    def run_test(settings: Json) -> IndexTest:
        test = IndexTest(f"shards-{settings['number_of_shards']}", options.seed, freshdex_nodes, opensearch_node)
        test.run_history(settings, options.requests // len(INDEX_SETTINGS))
        return test

    with ThreadPoolExecutor(len(INDEX_SETTINGS)) as pool:
        tests = list(pool.map(run_test, INDEX_SETTINGS))
    tests.append(IndexTest(INDEX_NAME, options.seed, freshdex_nodes, opensearch_node))
    for request in [
        *list_edge_cases(),
        *list_catalog_cases(),
        *list_connector_cases(),
        *list_query_cases(),
        *list_client_cases(),
        *list_index_set_cases(),
        *list_reindex_cases(),
    ]:
        tests[-1].compare_request(request)
    tests.append(IndexTest("relevance", options.seed, freshdex_nodes, opensearch_node))
    tests[-1].reads.compares_scores = True
    for request in [
        *RelevanceGenerator(tests[-1].random).list_requests(options.requests // 4),
        *list_combination_cases(),
        *list_query_string_cases(),
    ]:
        tests[-1].compare_request(request)
    tests.append(IndexTest("field-types", options.seed, freshdex_nodes, opensearch_node))
    tests[-1].reads.compares_scores = True
    for request in FieldTypeGenerator(tests[-1].random).list_requests(options.requests // 10):
        tests[-1].compare_request(request)
    tests.append(IndexTest("nested", options.seed, freshdex_nodes, opensearch_node))
    tests[-1].compare_nested_requests(options.requests)
    tests.append(IndexTest("aggregations", options.seed, freshdex_nodes, opensearch_node))
    for request in [
        *AggregationGenerator(tests[-1].random).list_requests(options.requests // 6),
        *ComputedGenerator(tests[-1].random).list_requests(options.requests // 10),
    ]:
        tests[-1].compare_request(request)
    tests.append(IndexTest("scripts", options.seed, freshdex_nodes, opensearch_node))
    for request in ScriptGenerator(tests[-1].random).list_requests(options.requests // 10):
        tests[-1].compare_request(request)
    tests.append(IndexTest("search-scripts", options.seed, freshdex_nodes, opensearch_node))
    tests[-1].reads.compares_scores = True
    for request in list_search_script_requests(tests[-1].random):
        tests[-1].compare_request(request)
    for request in list_long_requests():
        tests[-1].compare_request(request)
    for dialogue in list_dialogues():
        tests[-1].compare_request(create_load_request())
        tests[-1].compare_dialogue(dialogue)
    mismatches = [mismatch for test in tests for mismatch in test.mismatches]
    for mismatch in mismatches[:MAX_PRINTED_MISMATCHES]:
        request = mismatch.request
        print(f"{request.method} {request.path} {(request.encode_body() or b'').decode():.1500}")
        print(*(f"  {detail}" for detail in mismatch.details[:3]), sep="\n")
    status_counts = sum((test.status_counts for test in tests), Counter[int]())
    print(f"seed {options.seed}: {len(mismatches)} of {status_counts.total()} requests differ")
    print(f"statuses: {dict(sorted(status_counts.items()))}")
    return len(mismatches)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--freshdex", type=Path, default=REPOSITORY_ROOT / "target/debug/freshdex", help="the binary")
    parser.add_argument("--seed", type=int, default=1, help="seed of the requests")
    parser.add_argument("--requests", type=int, default=3000, help="lowest number of requests")
    options = parser.parse_args()
    with (
        run_freshdex(options.freshdex, ["--put-latency", "0ms..1ms", "--get-latency", "0ms..1ms"]) as freshdex_nodes,
        run_opensearch("-Xms512m -Xmx512m -XX:TieredStopAtLevel=1") as opensearch_node,
    ):
        mismatch_count = run_tests(options, freshdex_nodes, opensearch_node)
    sys.exit(1 if mismatch_count else 0)


if __name__ == "__main__":
    main()
