"""Upgrades a cluster of the released binary in FRESHDEX_RELEASE_BINARY to the one in FRESHDEX_BINARY."""

import os
import secrets
import signal
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from servers import Connection, Json, Request, Response, reserve_port

OLD_BINARY = Path(os.environ["FRESHDEX_RELEASE_BINARY"])
NEW_BINARY = Path(os.environ["FRESHDEX_BINARY"])
OLD_VERSION, NEW_VERSION = int(os.environ["FRESHDEX_RELEASE_CLUSTER_VERSION"]), 5
# The cluster version that adds analysis settings and closed indexes.
ANALYSIS_VERSION = 4
NODES = range(3)
ROW_COUNT = 60
TIMEOUT_SECONDS = 90

DEFINITION = {
    "settings": {"number_of_shards": 3, "number_of_replicas": 1},
    "mappings": {
        "properties": {
            "title": {"type": "text", "analyzer": "english"},
            "color": {"type": "keyword"},
            "price": {"type": "long"},
            "listed_at": {"type": "date"},
            "point": {"type": "knn_vector", "dimension": 2},
        }
    },
}
QUERIES: list[Json] = [
    {"match": {"title": "red lamps"}},
    {"match_phrase": {"title": "blue lamp"}},
    {"match": {"title": {"query": "lanp", "fuzziness": 1}}},
    {"multi_match": {"query": "red", "fields": ["title^2", "color"]}},
    {"prefix": {"color": "bl"}},
    {"bool": {"filter": {"range": {"price": {"gte": 20}}}, "must_not": {"terms": {"color": ["red"]}}}},
    {"function_score": {"query": {"exists": {"field": "stats.views"}}, "field_value_factor": {"field": "price"}}},
    {"knn": {"point": {"vector": [7.2, 1], "k": 5}}},
]
AGGREGATIONS = {
    "colors": {"terms": {"field": "color"}, "aggs": {"prices": {"stats": {"field": "price"}}}},
    "days": {"date_histogram": {"field": "listed_at", "calendar_interval": "day"}},
    "view_count": {"sum": {"field": "stats.views"}},
}
SEARCHES: list[Json] = [
    {"size": 0, "aggs": AGGREGATIONS},
    {"sort": [{"price": "desc"}], "search_after": [40], "docvalue_fields": ["color"], "_source": ["title"]},
    *({"query": query, "sort": ["_score", "price"]} for query in QUERIES),
]


class UpgradeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="freshdex-upgrade-")))
        self.environment = {"AWS_ACCESS_KEY_ID": "local", "AWS_SECRET_ACCESS_KEY": secrets.token_hex(20)}
        self.store_port, *self.ports = (self.enterContext(reserve_port()) for _ in range(1 + len(NODES)))
        self.urls = [f"http://127.0.0.1:{port}" for port in self.ports]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.answers: dict[str, list[Json]] = {}
        store_arguments = [f"--listen=127.0.0.1:{self.store_port}", f"--data-dir={self.directory}/store"]
        self.start_process("store", NEW_BINARY, "store", *store_arguments)
        for node in NODES:
            self.start_node(node, OLD_BINARY)
        self.wait_until_green()

    def start_process(self, name: str, binary: Path, *arguments: str) -> subprocess.Popen[bytes]:
        with (self.directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen([binary, *arguments], stdout=log, stderr=log, env=self.environment)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def start_node(self, node: int, binary: Path, cache_name: str = "cache") -> None:
        self.processes[node] = self.start_process(
            str(node),
            binary,
            "node",
            f"--node-id={node}",
            "--store=s3://freshdex/cluster",
            f"--store-endpoint=http://127.0.0.1:{self.store_port}",
            f"--listen=127.0.0.1:{self.ports[node]}",
            "--peer-listen=127.0.0.1:0",
            f"--cache-dir={self.directory}/{cache_name}-{node}",
            "--cores=2",
            "--flush-interval=1s",
            "--log-level=info,freshdex_cluster::rpc=debug",
        )

    def send_request(self, node: int, method: str, path: str, body: Json = None) -> Response:
        with closing(Connection(self.urls[node])) as connection:
            return connection.send_request(Request(method, path, body))

    def require_success(self, node: int, method: str, path: str, body: Json = None) -> Json:
        response = self.send_request(node, method, path, body)
        message = f"{method} {path} {body} through node {node}: {response}"
        self.assertLess(response.status, 300, message)
        self.assertFalse(response.body.get("errors") or response.body.get("failures"), message)
        return response.body

    def wait_until(self, description: str, is_ready: Callable[[], bool]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            try:
                if is_ready():
                    return
            except ConnectionError:
                pass
            time.sleep(0.1)
        logs = "\n".join(f"node {node}:\n{self.read_log(str(node))[-3000:]}" for node in NODES)
        self.fail(f"timeout while waiting for {description}\n{logs}")

    def wait_until_green(self) -> None:
        def is_green(node: int) -> bool:
            health = self.send_request(node, "GET", "/_cluster/health").body
            is_ready = self.send_request(node, "GET", "/_freshdex/ready").status == 200
            return is_ready and (health["status"], health.get("number_of_nodes")) == ("green", len(NODES))

        self.wait_until("green health", lambda: all(map(is_green, NODES)))

    def get_status(self) -> Json:
        return self.require_success(0, "GET", "/_freshdex/shards")

    def replace_node(self, node: int, binary: Path, stop_signal: signal.Signals = signal.SIGTERM) -> None:
        self.processes[node].send_signal(stop_signal)
        expected_status = 0 if stop_signal == signal.SIGTERM else -stop_signal
        self.assertEqual(self.processes[node].wait(TIMEOUT_SECONDS), expected_status, self.read_log(str(node))[-3000:])
        self.start_node(node, binary)
        self.wait_until_green()

    def write_index(self, node: int) -> str:
        """Creates an index through `node`, and changes its rows through every node."""
        index = f"shop-{len(self.answers)}"
        self.require_success(
            node, "PUT", f"/_index_template/{index}", {"index_patterns": index, "template": DEFINITION}
        )
        self.require_success(node, "PUT", f"/{index}", {"aliases": {f"{index}-alias": {}}})
        lines: list[Json] = []
        for number in range(ROW_COUNT):
            color = ["red", "blue", "green"][number % 3]
            source = {"title": f"{color} lamps", "color": color, "price": number, "point": [number, 1]}
            source |= {"listed_at": f"2026-01-0{1 + number % 5}", "stats": {"views": 0}}
            lines += [{"index": {"_id": str(number)}}, source]
        self.require_success(node, "POST", f"/{index}-alias/_bulk", lines)
        for writer in NODES:
            self.require_success(
                writer, "PUT", f"/{index}/_mapping", {"properties": {f"note{writer}": {"type": "text"}}}
            )
            self.require_success(writer, "POST", f"/{index}/_update/1", {"script": f"ctx._source.added{writer} = 1.5"})
            script = "ctx._source['stats.views'] += 1"
            self.require_success(writer, "POST", f"/{index}/_update_by_query", {"script": script})
        self.require_success(node, "POST", f"/{index}/_flush")
        self.answers[index] = self.read_answers(node, index)
        self.assertEqual(self.answers[index][0]["aggregations"]["view_count"]["value"], ROW_COUNT * len(NODES))
        return index

    def read_answers(self, node: int, index: str) -> list[Json]:
        responses = [self.require_success(node, "POST", f"/{index}/_search", body) for body in SEARCHES]
        self.assertTrue(all(response["hits"]["total"]["value"] for response in responses))
        return [{name: response.get(name) for name in ["hits", "aggregations"]} for response in responses]

    def check_scroll_and_export(self, node: int, index: str) -> None:
        page = self.require_success(node, "POST", f"/{index}/_search?scroll=1m", {"size": 13, "sort": "price"})
        prices: list[int] = []
        while page["hits"]["hits"]:
            prices += [hit["_source"]["price"] for hit in page["hits"]["hits"]]
            body = {"scroll": "1m", "scroll_id": page["_scroll_id"]}
            page = self.require_success(len(prices) % len(NODES), "POST", "/_search/scroll", body)
        self.assertEqual(prices, list(range(ROW_COUNT)))
        self.send_request(node, "DELETE", "/_search/scroll/_all")
        backup, copy = str(self.directory / "backup.parquet"), f"copy-of-{index}"
        for arguments in [("export", index, backup), ("import", copy, backup)]:
            process = self.start_process("transfer", NEW_BINARY, *arguments, f"--url={self.urls[node]}")
            self.assertEqual(process.wait(TIMEOUT_SECONDS), 0, self.read_log("transfer"))
        self.require_success(node, "PUT", f"/{copy}/_settings", {"number_of_shards": 6})
        self.wait_until("the split", lambda: [shard["index"] for shard in self.get_status()["shards"]].count(copy) == 6)
        self.assertEqual(self.require_success(node, "GET", f"/{copy}/_count")["count"], ROW_COUNT)
        self.require_success(node, "DELETE", f"/{copy}")

    def check_requests(self, node: int) -> None:
        """Adds an index through `node`, and compares every node's answers for all indexes with the first ones."""
        self.check_scroll_and_export(node, self.write_index(node))
        for reader in NODES:
            for index, expected in self.answers.items():
                self.assertEqual(self.read_answers(reader, index), expected, f"{index} through node {reader}")

    def check_new_definitions(self, node: int, is_supported: bool) -> None:
        """Sends each kind of change that needs ANALYSIS_VERSION."""
        german = {"type": "text", "analyzer": "german"}
        mappings = {"properties": {"title": german}}
        self.send_request(node, "PUT", "/german", {"mappings": {"dynamic_templates": [{"all": {"mapping": german}}]}})
        requests: list[tuple[str, str, Json]] = [
            ("PUT", "/german-2", {"mappings": mappings}),
            ("PUT", "/_template/german", {"index_patterns": "german-*", "mappings": mappings}),
            ("PUT", "/german/_mapping", mappings),
            ("PUT", "/german/_settings", {"analysis.analyzer.default_search.type": "simple"}),
            ("PUT", "/german/_doc/1", {"label": "Stühle"}),
            ("POST", "/german/_close", None),
        ]
        for request in requests:
            if is_supported:
                self.require_success(node, *request)
            else:
                self.assertIn(f"needs cluster version {ANALYSIS_VERSION}", str(self.send_request(node, *request)))

    def test_rolling_upgrade_keeps_every_guarantee(self) -> None:
        self.check_requests(0)
        arguments = [f"--url={','.join(self.urls)}", "--duration=1h", "--shards=6", "--clients=1"]
        # The released checker sends no request that needs the new cluster version.
        checker = self.start_process("checker", OLD_BINARY, "check", *arguments)
        old_coordinator = int(self.get_status()["coordinator"])
        first, last = (node for node in NODES if node != old_coordinator)
        self.replace_node(first, NEW_BINARY)
        self.check_requests(first)
        if OLD_VERSION < ANALYSIS_VERSION:
            self.check_new_definitions(first, is_supported=False)
        self.replace_node(first, OLD_BINARY, signal.SIGKILL)
        for node in [first, old_coordinator]:
            self.replace_node(node, NEW_BINARY)
        # Afterward a new node is the coordinator, because the old one leaves.
        self.replace_node(last, OLD_BINARY, signal.SIGKILL)
        self.replace_node(last, OLD_BINARY)
        self.assertNotEqual(self.get_status()["coordinator"], str(last))
        self.check_requests(last)
        self.assertEqual(self.get_status()["cluster_version"], OLD_VERSION)
        self.replace_node(last, NEW_BINARY)
        self.wait_until("the new version", lambda: self.get_status()["cluster_version"] == NEW_VERSION)
        self.check_requests(last)
        self.check_new_definitions(first, is_supported=True)
        self.assertIsNone(checker.poll(), self.read_log("checker"))
        checker.terminate()
        self.assertEqual(checker.wait(TIMEOUT_SECONDS), 0, self.read_log("checker"))
        for node in NODES:
            self.assertNotRegex(self.read_log(str(node)), "(?m)^.*(panicked|is not a valid|header is malformed).*$")

    def test_paused_coordinator_of_the_release_exits_after_the_version_has_risen(self) -> None:
        self.check_requests(0)
        coordinator = int(self.get_status()["coordinator"])
        for node in NODES:
            if node != coordinator:
                self.replace_node(node, NEW_BINARY)
        paused = self.processes[coordinator]
        paused.send_signal(signal.SIGSTOP)
        # A replacement with the same name lets the version rise at once.
        self.ports[coordinator] = self.enterContext(reserve_port())
        self.urls[coordinator] = f"http://127.0.0.1:{self.ports[coordinator]}"
        self.start_node(coordinator, NEW_BINARY, "replacement-cache")
        self.wait_until_green()
        self.wait_until("the new version", lambda: self.get_status()["cluster_version"] == NEW_VERSION)
        self.check_requests(coordinator)
        paused.send_signal(signal.SIGCONT)
        self.assertEqual(paused.wait(TIMEOUT_SECONDS), 1)
        self.assertIn(f"has cluster version {NEW_VERSION}", self.read_log(str(coordinator)))
        for process in self.processes.values():
            process.kill()
            process.wait()
        for node in NODES:
            self.start_node(node, NEW_BINARY, "empty-cache")
        self.wait_until_green()
        self.check_requests(coordinator)


if __name__ == "__main__":
    unittest.main()
