"""The objects and the `dynamic` modes of a rebuild's mapping, which apply to stored rows and to concurrent writes."""

from collections.abc import Iterator
from contextlib import contextmanager

from cluster_harness import require_result
from node_test_case import SharedNodeTestCase
from servers import Json

DISABLED_DETAILS = {"details": {"type": "object", "enabled": False}}
ENABLED_DETAILS = {"properties": {"details": {"type": "object"}}}


class RebuildTestCase(SharedNodeTestCase):
    def count_rows(self, field: str, value: Json) -> int:
        count: int = self.require_success("POST", "/shop/_count", {"query": {"match": {field: value}}})["count"]
        return count

    def rebuild_index(self, mappings: Json) -> int:
        return self.node.send_request("POST", "/_freshdex/rebuild/shop", {"mappings": mappings}).status

    def write_row(self, key: str, row: Json) -> int:
        return self.node.send_request("PUT", f"/shop/_doc/{key}", row).status

    def get_properties(self) -> Json:
        return self.require_success("GET", "/shop/_mapping")["shop"]["mappings"]["properties"]

    @contextmanager
    def pause_rebuild(self, mappings: Json) -> Iterator[None]:
        """Runs its block before the switch of a rebuild, which must then succeed."""
        self.require_success("POST", "/_freshdex/merges/pause")
        try:
            self.require_success("POST", "/_freshdex/rebuild/shop?wait_for_completion=false", {"mappings": mappings})
            yield
        finally:
            self.require_success("POST", "/_freshdex/merges/resume")
        require_result(lambda: self.require_success("GET", "/_freshdex/rebuild/shop")["completed"], "an ended task")
        self.assertIsNone(self.require_success("GET", "/_freshdex/rebuild/shop").get("error"))


class StoredValueTest(RebuildTestCase):
    def test_enabled_object_indexes_its_stored_values(self) -> None:
        rows = [{"details": {"stock": 1}}, {"details": [{"size": {"unit": "cm"}}]}, {"details.color": "dark red"}]
        self.create_index("shop", DISABLED_DETAILS, rows)
        self.assertEqual(self.rebuild_index(ENABLED_DETAILS), 200)
        for field, value in [("stock", 1), ("size.unit", "cm"), ("color", "red"), ("color.keyword", "dark red")]:
            self.assertEqual(self.count_rows(f"details.{field}", value), 1, field)

    def test_enabled_dynamic_uses_the_templates_of_the_rebuild(self) -> None:
        self.require_success("PUT", "/shop", {"mappings": {"dynamic": False}})
        self.write_row("1", {"stock": 1, "sku": "A 1"})
        templates = [{"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}]
        self.assertEqual(self.rebuild_index({"dynamic": True, "dynamic_templates": templates}), 200)
        self.assertEqual(self.get_properties(), {"stock": {"type": "long"}, "sku": {"type": "keyword"}})
        self.assertEqual([self.count_rows("stock", 1), self.count_rows("sku", "A 1")], [1, 1])

    def test_rebuild_indexes_the_values_that_precede_a_dynamic_mapping(self) -> None:
        self.require_success("PUT", "/shop", {"mappings": {"dynamic": False}})
        self.write_row("1", {"stock": 1})
        self.require_success("PUT", "/shop/_mapping", {"dynamic": True})
        self.assertEqual(self.rebuild_index({}), 200)
        self.assertEqual(self.count_rows("stock", 1), 1)

    def test_stored_vector_is_indexed(self) -> None:
        self.require_success("PUT", "/shop", {"mappings": {"dynamic": False}})
        self.write_row("1", {"stock": 1, "image": [1, 2]})
        templates = [{"vectors": {"match": "image", "mapping": {"type": "knn_vector", "dimension": 2}}}]
        self.assertEqual(self.rebuild_index({"dynamic": True, "dynamic_templates": templates}), 200)
        body = {"query": {"knn": {"image": {"vector": [1, 2], "k": 1}}}}
        self.assertEqual(len(self.require_success("POST", "/shop/_search", body)["hits"]["hits"]), 1)
        self.assertEqual(self.count_rows("stock", 1), 1)

    def test_stored_values_above_the_field_limit_fail_the_rebuild(self) -> None:
        self.create_index("shop", DISABLED_DETAILS, [{"details": {f"key{number}": 1 for number in range(1001)}}])
        self.assertEqual(self.rebuild_index(ENABLED_DETAILS), 400)
        self.assertEqual(self.get_properties(), DISABLED_DETAILS)

    def test_field_that_is_first_written_during_the_rebuild_is_indexed(self) -> None:
        self.create_index("shop", DISABLED_DETAILS, [{"details": {"stock": 1}}])
        with self.pause_rebuild(ENABLED_DETAILS):
            # Only the scan of the stored rows gives `details.stock` a type.
            require_result(lambda: self.write_row("a", {"details": {"stock": "none"}}) == 400, "a refused write")
            self.assertEqual(self.write_row("a", {"details": {"stock": 1}}) // 100, 2)
            self.assertEqual(self.write_row("b", {"details": {"weight": 2}}), 201)
        self.assertEqual([self.count_rows("details.stock", 1), self.count_rows("details.weight", 2)], [2, 1])


class ConcurrentWriteTest(RebuildTestCase):
    def check_point(self, point: Json) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 1}])
        with self.pause_rebuild({"properties": {"location": {"type": "geo_point"}}}):
            self.assertEqual(self.write_row("a", {"location": point}), 201)
        self.assertEqual(self.get_properties()["location"], {"type": "geo_point"})
        self.require_success("POST", "/shop/_update/a", {"doc": {"price": 2}})
        query = {"geo_distance": {"distance": "1km", "location": {"lat": 1, "lon": 2}}}
        hits = self.require_success("POST", "/shop/_search", {"query": query})["hits"]["hits"]
        self.assertEqual([hit["_source"] for hit in hits], [{"location": point, "price": 2}])

    def test_point_string_fits_an_added_point_field(self) -> None:
        self.check_point("1,2")

    def test_point_object_fits_an_added_point_field(self) -> None:
        self.check_point({"lat": 1, "lon": 2})

    def test_strict_root_refuses_unmapped_fields(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 1}])
        with self.pause_rebuild({"dynamic": "strict", "properties": {"extra": {"type": "object", "dynamic": True}}}):
            for row in [{"stock": 1}, {"stock": None}, {"extra": {"a": 1}, "stock": 1}, {"size.a": 1}, {"extra": 1}]:
                self.assertEqual(self.write_row("a", row), 400, row)
            self.assertEqual(self.write_row("a", {"price": 2, "extra": {"b": 1}}), 201)
            for update in [{"doc": {"stock": 1}}, {"script": "ctx._source.stock = 1"}]:
                self.assertEqual(self.node.send_request("POST", "/shop/_update/a", update).status, 400, update)
        self.assertEqual(set(self.get_properties()), {"price", "extra"})

    def test_object_that_becomes_strict_refuses_unmapped_fields(self) -> None:
        self.create_index("shop", DISABLED_DETAILS, [{"details": {"stock": 1}}])
        details = {"dynamic": "strict", "properties": {"stock": {"type": "long"}}}
        with self.pause_rebuild({"properties": {"details": details}}):
            for row in [{"details": {"color": 1}}, {"details.color": 1}, {"details": [{"color": 1}]}, {"details": 1}]:
                self.assertEqual(self.write_row("a", row), 400, row)
            self.assertEqual(self.write_row("a", {"details": {"stock": 1}, "price": 1}), 201)
        self.assertEqual(self.count_rows("details.stock", 1), 2)

    def test_templates_of_the_rebuild_decide_which_fields_are_allowed(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 1}])
        templates = [{"counts": {"match": "*_count", "mapping": {"type": "long"}}}]
        with self.pause_rebuild({"dynamic": "strict_allow_templates", "dynamic_templates": templates}):
            self.assertEqual([self.write_row("a", {"stock": 1}), self.write_row("a", {"item_count": 1})], [400, 201])
        self.assertEqual(self.count_rows("item_count", 1), 1)
