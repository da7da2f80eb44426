"""From cluster version 5, a field with `ignore_malformed` ignores an object, as in OpenSearch 3.5."""

from cluster_harness import ClusterTest, get_release_binary
from node_test_case import SharedNodeTestCase, list_ids
from servers import Json

NUMBER = {"type": "long", "ignore_malformed": True}


class MalformedObjectTest(SharedNodeTestCase):
    def list_rows_with_stock(self) -> list[str]:
        return sorted(
            list_ids(self.require_success("POST", "/shop/_search", {"query": {"exists": {"field": "stock"}}}))
        )

    def test_object_is_stored_and_not_indexed(self) -> None:
        values: list[Json] = ["many", {"$date": 3}, [2, {"count": 1}], 4]
        self.create_index("shop", {"stock": NUMBER, "time": NUMBER | {"type": "date"}})
        self.write_rows("shop", [{"stock": value, "time": value} for value in values])
        self.assertEqual(self.list_rows_with_stock(), ["2", "3"])
        self.require_success("POST", "/shop/_flush")
        for key, value in enumerate(values):
            self.assertEqual(self.require_success("GET", f"/shop/_source/{key}"), {"stock": value, "time": value})

    def test_patch_and_script_replace_a_number_by_an_object(self) -> None:
        self.create_index("shop", {"stock": NUMBER}, [{"stock": 1}] * 3)
        self.require_success("POST", "/shop/_update/0", {"doc": {"stock": {"count": 1}}})
        self.require_success("POST", "/shop/_update/1", {"script": "ctx._source.stock = ['count': 1]"})
        self.assertEqual(self.list_rows_with_stock(), ["2"])

    def test_rebuild_ignores_a_stored_object_only_with_the_option(self) -> None:
        self.create_index("shop", {"stock": NUMBER}, [{"stock": {"count": 1}}, {"stock": 2}])
        for is_ignored, status in [(False, 400), (True, 200)]:
            body = {"mappings": {"properties": {"stock": {"type": "double", "ignore_malformed": is_ignored}}}}
            self.assertEqual(self.node.send_request("POST", "/_freshdex/rebuild/shop", body).status, status)
        self.assertEqual(self.list_rows_with_stock(), ["1"])

    def test_multi_field_without_the_option_refuses_an_object(self) -> None:
        self.create_index("shop", {"stock": NUMBER | {"fields": {"raw": {"type": "keyword"}}}})
        self.assertEqual(self.node.send_request("PUT", "/shop/_doc/1", {"stock": {"count": 1}}).status, 400)

    def test_dynamic_template_maps_the_field_of_an_object(self) -> None:
        templates = [{"numbers": {"match": "stock", "mapping": NUMBER}}]
        self.require_success("PUT", "/shop", {"mappings": {"dynamic_templates": templates}})
        self.write_rows("shop", [{"stock": {"count": 1}}, {"stock": 2}])
        self.assertEqual(self.list_rows_with_stock(), ["1"])


class ReleasedLogTest(ClusterTest):
    def test_script_that_release_refused_stays_refused_in_a_replay(self) -> None:
        cluster = self.create_cluster("--flush-interval=30m")
        cluster.binary = get_release_binary()
        cluster.start_nodes()
        cluster.create_index("shop", mappings={"properties": {"stock": NUMBER}})
        cluster.write_rows("shop", [1], stock=1)
        body = {"script": "ctx._source.stock = ['count': ctx._source.stock]"}
        self.assertEqual(cluster.send_request("POST", "/shop/_update/1", body).status, 400)
        cluster.kill_nodes()
        cluster.restart_nodes()
        cluster.wait_until_green()
        self.assertEqual(cluster.fetch_json("GET", "/shop/_source/1")["stock"], 1)
