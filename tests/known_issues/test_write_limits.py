"""Writes whose output exceeds a node's memory, or whose cost is out of proportion."""

import random
import string
import time
from collections import Counter
from pathlib import Path

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase, run_node, run_store
from servers import REQUEST_TIMEOUT_SECONDS, Json
from test_read_memory import MemoryTestCase, create_synonym_analysis

SHARD_COUNT = 32
TOKENIZERS = {"grams": {"type": "ngram", "min_gram": 1, "max_gram": 20}}
ANALYSIS = {"tokenizer": TOKENIZERS, "analyzer": {"grams": {"tokenizer": "grams"}}}
# The n-grams of each byte take about 1 KB in a memtable.
LONG_TEXT = "".join(random.Random(1).choices(string.ascii_lowercase, k=240_000))
TEXT = LONG_TEXT[:40_000]


def shift_text(offset: int) -> str:
    """Returns a text like `TEXT`. Those of 26 offsets share no long n-gram."""
    letters = string.ascii_lowercase
    return TEXT.translate(str.maketrans(letters, letters[offset % 26 :] + letters[: offset % 26]))


class OutputTestCase(MemoryTestCase):
    def create_text_index(self, analyzer: str) -> None:
        settings = {"number_of_shards": SHARD_COUNT, "max_ngram_diff": 20, "analysis": ANALYSIS}
        properties = {"body": {"type": "text", "analyzer": analyzer}, "draft": {"type": "text", "index": False}}
        self.require_success("PUT", "/shop", {"settings": settings, "mappings": {"properties": properties}})


class ShardedOutputTest(OutputTestCase):
    memory_mib = 1024

    def test_bulk_of_ngrams_fits_memory_with_many_shards(self) -> None:
        self.create_text_index("grams")
        lines = [line for key in range(100) for line in ({"index": {"_id": key}}, {"body": shift_text(key)})]
        with self.check_memory():
            self.assertEqual(self.node.send_request("POST", "/shop/_bulk", lines).status, 413)
            self.assertEqual(self.require_success("GET", "/shop/_count")["count"], 0)
            for start in range(0, 24, 8):
                self.assertFalse(self.require_success("POST", "/shop/_bulk", lines[start : start + 8])["errors"])
            self.assertEqual(self.require_success("GET", "/shop/_count")["count"], 12)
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
    # Its postings would take 440-730 MiB.
    memory_mib = 320

    def test_ngrams_of_one_document_fit_memory(self) -> None:
        self.create_text_index("grams")
        with self.check_memory():
            for text, status in [(LONG_TEXT, 413), (TEXT, 201)]:
                self.assertEqual(self.node.send_request("POST", "/shop/_doc", {"body": text}).status, status)
            self.require_success("POST", "/shop/_flush")


class OutputTest(OutputTestCase):
    def test_freed_memory_refuses_no_later_write(self) -> None:
        self.create_text_index("grams")
        with self.check_memory():
            for text, status in [(LONG_TEXT, 413), (LONG_TEXT[:60_000], 201)]:
                self.assertEqual(self.node.send_request("POST", "/shop/_doc", {"body": text}).status, status)

    def test_scripts_into_ngrams_fit_memory_with_many_shards(self) -> None:
        self.create_text_index("grams")
        self.write_rows("shop", [{"draft": TEXT}] * 100)
        script = {"script": "ctx._source.body = ctx._source.draft"}
        lines = [line for key in range(100) for line in ({"update": {"_id": key}}, script)]
        with self.check_memory():
            self.assertEqual(self.node.send_request("POST", "/shop/_bulk", lines).status, 413)
            for start in range(0, 24, 4):
                self.assertFalse(self.require_success("POST", "/shop/_bulk", lines[start : start + 4])["errors"])
            body = {"query": {"term": {"body": TEXT[5:15]}}}
            self.assertEqual(self.require_success("POST", "/shop/_count", body)["count"], 12)

    def test_appending_scripts_of_many_indexes_fit_memory(self) -> None:
        """The 60 scripts of each index fit the memory, but those of all indexes do not."""
        properties = {"history": {"type": "keyword", "index": False, "doc_values": False}}
        names = [f"shop-{number}" for number in range(16)]
        for name in names:
            self.create_index(name, properties, [{"history": "h" * (1 << 20)}])

        def send_scripts(index_names: list[str], script_count: int) -> int:
            script = {"script": "ctx._source.history += 'e'"}
            updates = ([{"update": {"_index": name, "_id": 0}}, script] * script_count for name in index_names)
            return self.node.send_request("POST", "/_bulk", [line for lines in updates for line in lines]).status

        def count_appends(name: str) -> int:
            return len(self.require_success("GET", f"/{name}/_source/0")["history"]) - (1 << 20)

        with self.check_memory():
            self.assertEqual(send_scripts(names, 400), 413)
            deadline = time.monotonic() + REQUEST_TIMEOUT_SECONDS
            while (remaining := [name for name in names if not count_appends(name)]) and time.monotonic() < deadline:
                self.assertIn(send_scripts(remaining, 60), (200, 429))
            self.assertEqual({count_appends(name) for name in names}, {60})


class MixedMemoryTest(MemoryTestCase):
    def setUp(self) -> None:
        store = self.enterContext(run_store())
        self.node = self.enterContext(run_node([f"--memory-mib={self.memory_mib}"], store))
        self.gateway = self.enterContext(run_node(["--memory-mib=16384"], store, "node-1"))

    def test_scripts_through_a_larger_node_fit_memory(self) -> None:
        self.require_success("GET", "/_cluster/health?wait_for_nodes=2&timeout=60s")
        properties = {"history": {"type": "keyword", "index": False, "doc_values": False}}
        self.create_index("shop", properties, [{"history": "h" * (1 << 20)}])
        self.require_success("GET", "/_cluster/health?wait_for_active_shards=2&timeout=60s")
        lines = [{"update": {"_id": 0}}, {"script": "ctx._source.history += 'e'"}] * 900
        with self.check_memory():
            self.assertEqual(self.gateway.send_request("POST", "/shop/_bulk", lines).status, 413)
            self.assertFalse(self.gateway.send_request("POST", "/shop/_bulk", lines[:200]).body["errors"])
            self.assertEqual(self.require_success("GET", "/shop/_source/0")["history"].count("e"), 100)


class RebuildTest(MemoryTestCase):
    def test_rebuilds_release_replaced_synonyms(self) -> None:
        self.create_index("shop", {"title": "text"}, [{"title": "a"}])
        mappings = {"properties": {"title": {"type": "text", "analyzer": "synonyms"}}}
        rules = [f"term{number}{'a' * 80}, term{number}{'b' * 80}" for number in range(10_000)]
        with self.check_memory():
            for version in range(30):
                analysis = create_synonym_analysis([*rules, f"version{version}, version"], "synonyms")
                body = {"settings": {"analysis": analysis}, "mappings": mappings}
                # A node whose heap is full refuses the rebuild.
                check_promise(self.node.send_request("POST", "/_freshdex/rebuild/shop", body).status, 200)


class AtomicityTest(SharedNodeTestCase):
    def test_bulk_is_atomic_when_it_overloads_a_shard(self) -> None:
        """A client that has lost the response must find all valid updates of its bulk, or none."""
        text = {"type": "text", "copy_to": "all"}
        row = {"title": "", "description": "lamp " * 100_000}
        self.create_index("shop", {"title": text, "description": text, "all": "text"}, [row])
        # Each script indexes the description again, and a shard refuses single writes after 128 MiB of such work.
        update = [{"update": {"_id": "0"}}, {"script": "ctx._source.title += 's'"}]
        for update_count, status, length in [(1000, 413, 0), (250, 200, 250), (250, 200, 500)]:
            self.assertEqual(self.node.send_request("POST", "/shop/_bulk", update * update_count).status, status)
            self.assertEqual(len(self.require_success("GET", "/shop/_source/0")["title"]), length)

    def test_update_by_query_divides_a_batch_that_is_too_expensive(self) -> None:
        self.create_index("shop", {"title": "keyword"}, [{"title": "old"}] * 100)
        source = "long sum = 0; for (int i = 0; i < 250000; i++) { sum += i } ctx._source.title = 'new'"
        lines = [line for key in range(100) for line in ({"update": {"_id": key}}, {"script": source})]
        self.assertEqual(self.node.send_request("POST", "/shop/_bulk", lines).status, 413)
        self.assertEqual(self.require_success("POST", "/shop/_update_by_query", {"script": source})["updated"], 100)


class CpuTimeTestCase(SharedNodeTestCase):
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


class CpuTimeTest(CpuTimeTestCase):
    def test_small_bulk_is_analyzed_on_a_worker(self) -> None:
        filters = {"slow": {"type": "pattern_replace", "pattern": "(a+)+$"}}
        analysis = {"filter": filters, "analyzer": {"default": {"tokenizer": "keyword", "filter": ["slow"]}}}
        definition = {"settings": {"analysis": analysis}, "mappings": {"properties": {"title": {"type": "text"}}}}
        self.require_success("PUT", "/shop", definition)
        ticks = self.measure_request("/shop/_bulk", [{"index": {}}, {"title": "a" * 4000 + "!"}] * 4)
        [(thread_name, _)] = ticks.most_common(1)
        check_promise(thread_name != "http", True)

    def test_scripts_that_feed_a_backtracking_pattern_delay_no_other_write(self) -> None:
        """Other writes wait only for the thread that applies them."""
        filters = {"slow": {"type": "pattern_replace", "pattern": "(a+)+$"}}
        analysis = {"filter": filters, "analyzer": {"slow": {"tokenizer": "keyword", "filter": ["slow"]}}}
        properties = {"title": {"type": "text", "analyzer": "slow"}, "note": {"type": "keyword"}}
        settings = {"number_of_shards": 1, "analysis": analysis}
        self.require_success("PUT", "/shop", {"settings": settings, "mappings": {"properties": properties}})
        self.write_rows("shop", [{"note": "a" * 4000 + "!"}])
        update = [{"update": {"_id": "0"}}, {"script": "ctx._source.title = ctx._source.note"}]
        admitted_ticks = self.measure_request("/shop/_bulk", update * 8)["apply"]
        self.assertLess(self.measure_request("/shop/_bulk", update * 60, 413)["apply"], admitted_ticks / 4)

    def test_unfit_stored_children_are_visited_once(self) -> None:
        ticks = []
        for name, value in [("fitting", 1), ("unfit", "text")]:
            row = {"product": {"variants": [{"name": 1}] * 100_000 + [{"field0": value}]}}
            self.create_index(name, {"product": {"dynamic": False, "properties": {"title": {"type": "text"}}}}, [row])
            fields = {f"variants.field{number}": {"type": "long"} for number in range(900)}
            self.require_success("PUT", f"/{name}/_mapping", {"properties": {"product": {"properties": fields}}})
            ticks.append(self.measure_request(f"/{name}/_update/0", {"doc": {"product": {"title": "lamp"}}}).total())
        check_promise(ticks[1] < 5 * ticks[0] + 10, True)
