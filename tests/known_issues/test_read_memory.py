"""Valid reads end within a node's memory and their own deadline."""

import hashlib
import http.client
import re
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

from cluster_harness import require_result
from expected_failure import check_promise
from node_test_case import NodeTestCase, run_node
from servers import Connection, Json, Request

MEMORY_MIB = 512


def create_synonym_analysis(rules: Sequence[str], analyzer_name: str) -> Json:
    analyzers = {analyzer_name: {"tokenizer": "standard", "filter": ["synonyms"]}}
    return {"filter": {"synonyms": {"type": "synonym", "synonyms": rules}}, "analyzer": analyzers}


def run_concurrently(function: Callable[[int], object], call_count: int) -> None:
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(function, range(call_count)))


class MemoryTestCase(NodeTestCase):
    """Each test has a node with `memory_mib`, which must answer or refuse a request within that memory."""

    memory_mib = MEMORY_MIB
    max_mapped_kib = 0

    def setUp(self) -> None:
        self.node = self.enterContext(run_node([f"--memory-mib={self.memory_mib}", "--query-timeout=4m"]))

    def exceeds_memory(self) -> bool:
        """Uses the kernel's high-water mark without mapped files, so that no peak between two calls is missed."""
        status = Path(f"/proc/{self.node.process.pid}/status").read_text()
        sizes_kib = {name: int(size) for name, size in re.findall(r"(\w+):\s+(\d+) kB", status)}
        # The mark keeps the files that a merge has unmapped since.
        self.max_mapped_kib = max(self.max_mapped_kib, sizes_kib["RssFile"])
        return max(sizes_kib["VmHWM"] - self.max_mapped_kib, sizes_kib["RssAnon"]) > self.memory_mib << 10

    @contextmanager
    def check_memory(self) -> Iterator[None]:
        """Kills the node once it exceeds `memory_mib`, as the kernel would, and reports that as a broken promise."""
        has_ended = threading.Event()

        def watch_memory() -> bool:
            while not self.exceeds_memory():
                if has_ended.wait(0.005):
                    return self.exceeds_memory()
            self.node.process.kill()
            return True

        with ThreadPoolExecutor(1) as pool:
            watchdog = pool.submit(watch_memory)
            try:
                yield
            except (OSError, http.client.HTTPException):
                has_ended.set()
                if not watchdog.result():
                    raise
            finally:
                has_ended.set()
        check_promise(watchdog.result(), False)

    def send_large_request(self, method: str, path: str, body: Json = None) -> None:
        with closing(Connection(self.node.url)) as connection:
            status, content = connection.exchange_bytes(method, path, Request(method, path, body).encode_body())
        self.assertIn(status, (200, 400, 413, 429), content[:1000])

    def check_search(self, body: Json, index_pattern: str = "shop") -> None:
        with self.check_memory():
            self.send_large_request("POST", f"/{index_pattern}/_search", body)

    def load_rows(self, create_row: Callable[[int], Json], row_count: int, bulk_size: int) -> None:
        """Flushes after each bulk, so that loading needs little memory."""
        for first_id in range(0, row_count, bulk_size):
            self.write_rows("shop", [create_row(key) for key in range(first_id, first_id + bulk_size)], first_id)
            self.require_success("POST", "/shop/_flush")


class MemoryTest(MemoryTestCase):
    def test_inner_hits_of_collapse_fit_memory(self) -> None:
        self.create_index("shop", {"product": "keyword", "image": "binary"})
        self.load_rows(lambda key: {"product": str(key // 20), "image": "x" * 40_000}, 2000, 200)
        inner_hits = [{"name": f"list{number}", "size": 20} for number in range(16)]
        self.check_search({"size": 100, "_source": False, "collapse": {"field": "product", "inner_hits": inner_hits}})

    def test_sort_values_of_inner_hits_fit_memory(self) -> None:
        self.create_index("shop", {"variants": {"type": "nested", "properties": {"name": {"type": "keyword"}}}})
        self.load_rows(lambda _: {"variants": [{"name": "n" * 3000}] * 100}, 50, 10)
        options = {"size": 100, "_source": False, "sort": ["variants.name"] * 16}
        nested = {"path": "variants", "query": {"match_all": {}}}
        clauses = [{"nested": nested | {"inner_hits": options | {"name": f"list{number}"}}} for number in range(8)]
        self.check_search({"size": 50, "_source": False, "query": {"bool": {"should": clauses}}})

    def test_search_of_many_indexes_fits_memory(self) -> None:
        run_concurrently(lambda number: self.create_index(f"shop-{number}", {"user": "keyword"}), 250)
        terms = {"terms": {"user": [f"{number:036}" for number in range(65_000)]}}
        self.check_search({"aggs": {"selected": {"filter": terms}}}, "shop-*")

    def test_settings_response_fits_memory(self) -> None:
        # The indexes share one copy of the template's settings. Comments make them large, but cheap to compile.
        analysis = create_synonym_analysis(["a, b", *[f"# {'x' * 180}"] * 10_000], "default_search")
        template = {"settings": {"number_of_shards": 1, "analysis": analysis}}
        self.require_success("PUT", "/_index_template/shops", {"index_patterns": ["shop-*"], "template": template})
        for number in range(300):
            self.require_success("PUT", f"/shop-{number}")
        with self.check_memory():
            self.send_large_request("GET", "/_settings")

    def test_script_values_of_aggregation_fit_memory(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 1}] * 10_000)
        script = {"source": "params.values", "params": {"values": [1] * 65_536}}
        self.check_search({"size": 0, "aggs": {"total": {"sum": {"script": script}}}})

    def test_script_clauses_fit_memory(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 1}])
        source = "String text = 'x' + doc.price.value; for (int i = 0; i < 21; i++) { text += text } "
        clauses = [{"script": {"script": f"{source} return text.length() > {number}"}} for number in range(400)]
        self.check_search({"query": {"bool": {"filter": clauses}}})

    def test_script_fields_fit_memory(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 1}])
        source = "def texts = []; for (int i = 0; i < 3000; i++) { texts.add(params.text) } return texts"
        # JSON needs 6 bytes for a control character.
        field = {"script": {"source": source, "params": {"text": "\x01" * 10_000}}}
        self.check_search({"script_fields": {f"field{number}": field for number in range(32)}})

    def test_sloppy_phrase_with_repeated_word_fits_memory(self) -> None:
        self.create_index("shop", {"body": "text"}, [{"body": "0 " * 5000}] * 128)
        self.check_search({"_source": False, "query": {"match_phrase": {"body": {"query": "0 " * 1000, "slop": 1}}}})

    def test_results_of_percentiles_bucket_fit_memory(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 0}, {"price": 10_000}])
        percents = [number / 10 for number in range(1000)]
        pipeline = {"percentiles_bucket": {"buckets_path": "all>_count", "percents": percents}}
        children: Json = {f"pipeline{number}": pipeline for number in range(12)}
        children["all"] = {"range": {"field": "price", "ranges": [{"from": 0}]}}
        histogram = {"histogram": {"field": "price", "interval": 1}, "aggs": children}
        self.check_search({"size": 0, "aggs": {"prices": histogram}})

    def test_results_of_max_bucket_fit_memory(self) -> None:
        self.create_index("shop", {"url": "keyword"})
        self.load_rows(lambda key: {"url": f"{key:01000}"}, 10_000, 5000)
        pipelines = {f"pipeline{number}": {"max_bucket": {"buckets_path": "urls>_count"}} for number in range(120)}
        self.check_search({"size": 0, "aggs": {"urls": {"terms": {"field": "url", "size": 10_000}}, **pipelines}})

    def test_alias_filters_of_knn_clauses_fit_memory(self) -> None:
        properties = {"tenant": "keyword", "embedding": {"type": "knn_vector", "dimension": 2}}
        self.create_index("shop", properties, [{"tenant": "1", "embedding": [1, 2]}])
        terms = {"terms": {"tenant": [str(number) for number in range(9000)]}}
        for number in range(3):
            self.require_success("PUT", f"/shop/_alias/selection-{number}", {"filter": terms})
        clauses = [{"knn": {"embedding": {"vector": [1, 2], "k": 1}}}] * 1000
        self.check_search({"query": {"bool": {"should": clauses}}}, "selection-*")

    def test_tries_of_fuzzy_words_fit_memory(self) -> None:
        def create_row(key: int) -> Json:
            # A trie takes 8 bytes for each byte of a prefix that two terms share.
            prefixes = [hashlib.shake_128(f"{key} {number}".encode()).hexdigest(120) for number in range(100)]
            return {"codes": " ".join(f"{prefix}a {prefix}b" for prefix in prefixes)}

        self.create_index("shop", {"codes": "text"})
        self.load_rows(create_row, 3200, 100)
        # Each search continues the trie of the last one.
        for _ in range(6):
            self.check_search({"query": {"match": {"codes": {"query": "lamp", "fuzziness": 1}}}})
        require_result(lambda: self.node.send_request("POST", "/shop/_doc", {}).status == 201, "an accepted write")


class DeadlineTest(NodeTestCase):
    def setUp(self) -> None:
        self.node = self.enterContext(run_node(["--query-timeout=4m"]))

    def measure_search(self, options: Json) -> float:
        # A script that changes a list runs once per row.
        script = "[].add(1); long sum = doc.price.value; for (int i = 0; i < 20000; i++) { sum += i } return sum > 0"
        start_time = time.monotonic()
        response = self.node.send_request(
            "POST", "/shop-*/_search", {"query": {"script": {"script": script}}} | options
        )
        self.assertIn(response.status, (200, 504), response.body)
        return time.monotonic() - start_time

    def test_search_of_many_indexes_ends_at_its_timeout(self) -> None:
        run_concurrently(lambda number: self.create_index(f"shop-{number}", {"price": "long"}, [{"price": 1}]), 160)
        # Each 16 indexes take a tenth of the time. If the load changes so much that the first of them exceed the
        # timeout, or that all of them meet it, the next attempt measures the time again.
        for _ in range(8):
            timeout_seconds = self.measure_search({}) / 4
            elapsed_seconds = self.measure_search({"timeout": f"{round(timeout_seconds * 1000)}ms"})
            check_promise(elapsed_seconds < 2 * timeout_seconds, True)
