"""Writes whose output exceeds a node's memory, or whose cost is out of proportion."""

import random
import string
from collections import Counter
from pathlib import Path

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase, run_node, run_store
from servers import Json
from test_open_limits import MemoryTestCase

SHARD_COUNT = 32
TOKENIZERS = {"grams": {"type": "ngram", "min_gram": 1, "max_gram": 20}}
ANALYSIS = {"tokenizer": TOKENIZERS, "analyzer": {"grams": {"tokenizer": "grams"}}}
# The n-grams of each byte take about 1 KB in a memtable.
LONG_TEXT = "".join(random.Random(1).choices(string.ascii_lowercase, k=240_000))
TEXT = LONG_TEXT[:40_000]


class OutputTestCase(MemoryTestCase):
    def create_text_index(self, analyzer: str) -> None:
        settings = {"number_of_shards": SHARD_COUNT, "max_ngram_diff": 20, "analysis": ANALYSIS}
        properties = {"body": {"type": "text", "analyzer": analyzer}, "draft": {"type": "text", "index": False}}
        self.require_success("PUT", "/shop", {"settings": settings, "mappings": {"properties": properties}})


class ShardedOutputTest(OutputTestCase):
    memory_mib = 1024

    def test_bulk_of_ngrams_fits_memory_with_many_shards(self) -> None:
        self.create_text_index("grams")
        lines = [line for key in range(100) for line in ({"index": {"_id": key}}, {"body": TEXT})]
        with self.check_memory():
            items = self.node.send_request("POST", "/shop/_bulk", lines).body["items"]
            status_counts = Counter(item["index"]["status"] for item in items)
            self.assertEqual(sorted(status_counts), [201, 429])
            self.assertEqual(self.require_success("GET", "/shop/_count")["count"], status_counts[201])
            self.require_success("POST", "/shop/_flush")

    def test_rebuild_into_ngrams_fits_memory_with_many_shards(self) -> None:
        self.create_text_index("standard")
        self.write_rows("shop", [{"body": TEXT}] * 48)
        mappings = {"properties": {"body": {"type": "text", "analyzer": "grams"}}}
        with self.check_memory():
            path = "/_freshdex/rebuild/shop?wait_for_completion=false"
            task_path = f"/_tasks/{self.require_success('POST', path, {'mappings': mappings})['task']}"
            while not (task := self.node.send_request("GET", f"{task_path}?wait_for_completion=true").body).get("task"):
                self.assertIn("has not completed", str(task))
            self.assertIn("response", task)
            body = {"query": {"term": {"body": TEXT[5:15]}}}
            self.assertEqual(self.require_success("POST", "/shop/_count", body)["count"], 48)


class DocumentOutputTest(OutputTestCase):
    # The document takes 440-730 MiB, so its result would vary with 512 MiB.
    memory_mib = 320

    @expect_failure
    def test_ngrams_of_one_document_fit_memory(self) -> None:
        self.create_text_index("grams")
        with self.check_memory():
            self.send_large_request("POST", "/shop/_bulk", [{"index": {}}, {"body": LONG_TEXT}])
            self.require_success("POST", "/shop/_flush")


class OutputTest(OutputTestCase):
    @expect_failure
    def test_scripts_into_ngrams_fit_memory_with_many_shards(self) -> None:
        self.create_text_index("grams")
        self.write_rows("shop", [{"draft": TEXT}] * 100)
        script = {"script": "ctx._source.body = ctx._source.draft"}
        lines = [line for key in range(100) for line in ({"update": {"_id": key}}, script)]
        with self.check_memory():
            self.send_large_request("POST", "/shop/_bulk", lines)

    @expect_failure
    def test_appending_scripts_of_many_indexes_fit_memory(self) -> None:
        properties = {"history": {"type": "keyword", "index": False, "doc_values": False}}
        lines: list[Json] = []
        for number in range(16):
            self.create_index(f"shop-{number}", properties, [{"history": "h" * (1 << 20)}])
            lines += [
                {"update": {"_index": f"shop-{number}", "_id": 0}},
                {"script": "ctx._source.history += 'e'"},
            ] * 400
        with self.check_memory():
            self.send_large_request("POST", "/_bulk", lines)


class MixedMemoryTest(MemoryTestCase):
    def setUp(self) -> None:
        store = self.enterContext(run_store())
        self.node = self.enterContext(run_node([f"--memory-mib={self.memory_mib}"], store))
        self.gateway = self.enterContext(run_node(["--memory-mib=16384"], store, "node-1"))

    @expect_failure
    def test_scripts_through_a_larger_node_fit_memory(self) -> None:
        self.require_success("GET", "/_cluster/health?wait_for_nodes=2&timeout=60s")
        properties = {"history": {"type": "keyword", "index": False, "doc_values": False}}
        self.create_index("shop", properties, [{"history": "h" * (1 << 20)}])
        self.require_success("GET", "/_cluster/health?wait_for_active_shards=2&timeout=60s")
        lines = [{"update": {"_id": 0}}, {"script": "ctx._source.history += 'e'"}] * 900
        with self.check_memory():
            self.gateway.send_request("POST", "/shop/_bulk", lines)
            self.send_large_request("GET", "/shop/_count")


class CpuTimeTest(SharedNodeTestCase):
    """Compares CPU times, which the load of the machine does not change much."""

    def read_thread_ticks(self) -> Counter[str]:
        ticks: Counter[str] = Counter()
        for path in Path(f"/proc/{self.node.process.pid}/task").glob("*/stat"):
            name, _, fields = path.read_text().partition("(")[2].rpartition(")")
            ticks[name] += int(fields.split()[11])
        return ticks

    def measure_request(self, path: str, body: Json, expected_status: int = 200) -> Counter[str]:
        """Returns the clock ticks in user mode by thread name."""
        old_ticks = self.read_thread_ticks()
        response = self.node.send_request("POST", path, body)
        self.assertEqual(response.status, expected_status, response.body)
        return self.read_thread_ticks() - old_ticks

    @expect_failure
    def test_small_bulk_is_analyzed_on_a_worker(self) -> None:
        filters = {"slow": {"type": "pattern_replace", "pattern": "(a+)+$"}}
        analysis = {"filter": filters, "analyzer": {"default": {"tokenizer": "keyword", "filter": ["slow"]}}}
        definition = {"settings": {"analysis": analysis}, "mappings": {"properties": {"title": {"type": "text"}}}}
        self.require_success("PUT", "/shop", definition)
        ticks = self.measure_request("/shop/_bulk", [{"index": {}}, {"title": "a" * 4000 + "!"}] * 4)
        [(thread_name, _)] = ticks.most_common(1)
        check_promise(thread_name != "http", True)

    @expect_failure
    def test_failing_script_runs_once_per_row(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 1}])
        source = (
            "long sum = doc.price.value; for (int i = 0; i < 200000; i++) { sum += i } return sum / params.divisor > 0"
        )
        ticks = []
        for divisor, status in [(1, 200), (0, 400)]:
            body = {"query": {"script": {"script": {"source": source, "params": {"divisor": divisor}}}}}
            ticks.append(sum(self.measure_request("/shop/_search", body, status).total() for _ in range(5)))
        check_promise(ticks[1] < 2 * ticks[0], True)

    @expect_failure
    def test_unfit_stored_children_are_visited_once(self) -> None:
        ticks = []
        for name, value in [("fitting", 1), ("unfit", "text")]:
            row = {"product": {"variants": [{"name": 1}] * 100_000 + [{"field0": value}]}}
            self.create_index(name, {"product": {"dynamic": False, "properties": {"title": {"type": "text"}}}}, [row])
            fields = {f"variants.field{number}": {"type": "long"} for number in range(900)}
            self.require_success("PUT", f"/{name}/_mapping", {"properties": {"product": {"properties": fields}}})
            ticks.append(self.measure_request(f"/{name}/_update/0", {"doc": {"product": {"title": "lamp"}}}).total())
        check_promise(ticks[1] < 5 * ticks[0] + 10, True)
