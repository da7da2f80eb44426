"""Searches whose work per row follows the row's values or the field's terms end at their timeout."""

import os
import time
from pathlib import Path

from node_test_case import SharedNodeTestCase
from servers import Json

# Without checks, each search runs for several times this long.
MAX_CPU_SECONDS = 2


class CpuTimeTestCase(SharedNodeTestCase):
    def measure_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.node.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def wait_until_idle(self) -> float:
        """Returns the node's CPU time, which unlike a latency does not depend on the machine's load."""
        cpu_seconds = -1.0
        while (later_seconds := self.measure_cpu_seconds()) - cpu_seconds > 0.05:
            cpu_seconds = later_seconds
            time.sleep(0.5)
        return later_seconds


class RowWorkTest(CpuTimeTestCase):
    def check_timeout(self, mapping: Json, values: Json, row_count: int, body: Json) -> None:
        self.create_index("shop", {"values": mapping})
        for first_id in range(0, row_count, 5):
            self.write_rows("shop", [{"values": values}] * 5, first_id)
        self.check_search(body)

    def check_search(self, body: Json) -> None:
        self.require_success("POST", "/shop/_flush")
        start_seconds = self.wait_until_idle()
        response = self.node.send_request("POST", "/shop/_search", body | {"timeout": "100ms", "_source": False})
        self.assertEqual(response.status, 504, response.body)
        self.assertLess(self.wait_until_idle() - start_seconds, MAX_CPU_SECONDS)

    def test_nested_clauses_end_at_the_timeout(self) -> None:
        clauses = [{"terms": {"values.price": list(range(number, 10_000, 200))}} for number in range(1000)]
        query = {"nested": {"path": "values", "query": {"bool": {"should": clauses}}}}
        mapping = {"type": "nested", "properties": {"price": {"type": "long"}}}
        self.check_timeout(mapping, [{"price": number} for number in range(9999)], 250, {"query": query})

    def test_decay_functions_end_at_the_timeout(self) -> None:
        decays = [{"values": {"origin": number, "scale": 5}, "multi_value_mode": "avg"} for number in range(1000)]
        query = {"function_score": {"functions": [{"gauss": decay} for decay in decays]}}
        self.check_timeout("long", list(range(100_000)), 10, {"query": query})

    def test_distance_sorts_end_at_the_timeout(self) -> None:
        points = [[number % 9000 / 100, number % 7919 / 100] for number in range(100_000)]
        sort = [{"_geo_distance": {"values": [number, number], "mode": "median"}} for number in range(16)]
        self.check_timeout("geo_point", points, 40, {"sort": sort})

    def test_wildcards_on_the_index_name_count_as_clauses(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 1}])
        for patterns, expected in [(["sh*"] * 10, 200), (["sh*"] * 1000, 400), (["other"] * 999 + ["shop"], 200)]:
            body = {"query": {"bool": {"filter": [{"terms": {"_index": patterns}}] * 20}}}
            response = self.node.send_request("POST", "/shop/_search", body)
            self.assertEqual(response.status, expected, response.body)
            self.assertTrue(expected == 400 or response.body["hits"]["hits"])

    def test_indexed_phrase_prefix_ends_at_the_timeout(self) -> None:
        rows = [{"title": f"red sku{key} skx{key} sky{key} skz{key}"} for key in range(100_000)]
        self.create_index("shop", {"title": {"type": "text", "index_prefixes": {}}}, rows)
        self.check_search({"query": {"match_phrase_prefix": {"title": "red sk"}}, "track_total_hits": True})
