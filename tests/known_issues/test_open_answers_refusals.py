"""Valid requests that are refused, as a whole or in part."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase, list_ids
from servers import Json


class RefusalTest(SharedNodeTestCase):
    @expect_failure
    def test_point_in_time_sorts_by_shard_doc(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 1}] * 6, shard_count=3)
        pit_id = self.require_success("POST", "/shop/_search/point_in_time?keep_alive=5m")["pit_id"]
        body: Json = {"pit": {"id": pit_id}, "size": 3, "sort": ["price", "_shard_doc"]}
        ids = []
        for _ in range(2):
            response = self.node.send_request("POST", "/_search", body)
            check_promise(response.status, 200)
            ids += list_ids(response.body)
            body["search_after"] = response.body["hits"]["hits"][-1]["sort"]
        check_promise(sorted(ids), list("012345"))

    @expect_failure
    def test_update_by_query_replaces_point_and_completion_objects(self) -> None:
        properties = {"location": {"type": "geo_point"}, "suggestion": {"type": "completion"}}
        self.require_success("PUT", "/shop", {"mappings": {"dynamic": "strict", "properties": properties}})
        self.write_rows("shop", [{"location": {"lat": 1, "lon": 2}, "suggestion": {"input": ["old"], "weight": 3}}])
        for name, value in {"location": {"lat": 5, "lon": 6}, "suggestion": {"input": ["new"]}}.items():
            script = {"source": f"ctx._source.{name} = params.value", "params": {"value": value}}
            status = self.node.send_request("POST", "/shop/_update_by_query", {"script": script}).status
            check_promise((status, self.require_success("GET", "/shop/_source/0")[name]), (200, value))
