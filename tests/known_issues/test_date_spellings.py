"""Spellings of dates that cluster version 5 reads as OpenSearch 3.5 does."""

from cluster_harness import ClusterTest, get_release_binary, require_result
from node_test_case import SharedNodeTestCase
from servers import Json

LENIENT_DATE = {"type": "date", "format": "date_optional_time"}


class DateSpellingTest(SharedNodeTestCase):
    def check_value(self, mapping: Json, value: Json, expected_millis: int) -> None:
        self.create_index("shop", {"time": mapping}, [{"time": value}])
        body = {"sort": "time", "query": {"term": {"time": value}}}
        hits = self.require_success("POST", "/shop/_search", body)["hits"]["hits"]
        self.assertEqual([(hit["sort"], hit["_source"]) for hit in hits], [([expected_millis], {"time": value})])

    def test_negative_fraction_of_a_millisecond_is_rounded_down(self) -> None:
        self.check_value("date", -86400001.5, -86400002)


class ReleasedLogTest(ClusterTest):
    def test_upgrade_keeps_a_refusal_and_rounds_a_stored_time_down(self) -> None:
        cluster = self.create_cluster("--flush-interval=30m")
        cluster.binary = get_release_binary()
        cluster.start_nodes()
        cluster.create_index("shop", mappings={"properties": {"day": LENIENT_DATE, "time": {"type": "date"}}})
        cluster.write_rows("shop", [1], day="2024-01-01", time=-1.5)
        body = {"script": "ctx._source.day = ctx._source.day.replace('-0', '-')"}
        self.assertEqual(cluster.send_request("POST", "/shop/_update/1", body).status, 400)
        cluster.kill_nodes()
        cluster.restart_nodes()
        cluster.wait_until_green()
        self.assertEqual(cluster.fetch_json("GET", "/shop/_source/1")["day"], "2024-01-01")
        query = {"query": {"term": {"time": "-1.5"}}}
        require_result(lambda: cluster.fetch_json("POST", "/shop/_count", query)["count"] == 1, "the repaired row")
