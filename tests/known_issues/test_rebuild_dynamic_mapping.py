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
    def check_failure(self, mappings: Json, field: str) -> None:
        old_mapping = self.require_success("GET", "/shop/_mapping")
        response = self.node.send_request("POST", "/_freshdex/rebuild/shop", {"mappings": mappings})
        self.assertEqual(response.status, 400, response.body)
        self.assertIn(f"field [{field}] has no mapping", str(response.body))
        self.assertEqual(self.require_success("GET", "/shop/_mapping"), old_mapping)

    def test_enabled_object_needs_a_field_for_each_stored_value(self) -> None:
        rows = [{"details": {"stock": 1}}, {"details": [{"size": {"unit": "cm"}}]}, {"details.color": "red"}]
        self.create_index("shop", DISABLED_DETAILS, rows)
        properties: dict[str, Json] = {}
        mappings = {"properties": {"details": {"properties": properties}}}
        for missing_name, name in [("stock", "stock"), ("size", "size.unit"), ("color", "color")]:
            self.check_failure(mappings, f"details.{missing_name}")
            properties[name] = {"type": "keyword"}
        self.assertEqual(self.rebuild_index(mappings), 200)
        for field, value in [("stock", 1), ("size.unit", "cm"), ("color", "red")]:
            self.assertEqual(self.count_rows(f"details.{field}", value), 1, field)

    def test_enabled_dynamic_needs_a_field_for_each_stored_value(self) -> None:
        properties = {"size": {"properties": {"width": {"type": "long"}}}}
        self.require_success("PUT", "/shop", {"mappings": {"dynamic": False, "properties": properties}})
        self.write_row("1", {"size": {"width": 1, "unit": "cm"}})
        for dynamic in [True, "strict_allow_templates"]:
            self.check_failure({"dynamic": dynamic}, "size.unit")
        self.assertEqual(self.rebuild_index({"dynamic": "strict"}), 200)
        self.check_failure({"dynamic": True}, "size.unit")
        self.assertEqual(self.rebuild_index({"dynamic": True, "properties": {"size": {"dynamic": False}}}), 200)

    def test_procedure_of_the_error_indexes_all_stored_values(self) -> None:
        self.create_index("shop", DISABLED_DETAILS, [{"details": {"stock": 1}}])
        self.assertEqual(self.rebuild_index({"properties": {"details": {"type": "object", "dynamic": False}}}), 200)
        self.require_success("PUT", "/shop/_mapping", {"properties": {"details": {"type": "object", "dynamic": True}}})
        self.assertEqual(self.rebuild_index({}), 200)
        self.require_success("POST", "/shop/_update_by_query")
        self.assertEqual(self.count_rows("details.stock", 1), 1)

    def test_stored_scalar_does_not_fit_an_enabled_object(self) -> None:
        self.create_index("shop", DISABLED_DETAILS, [{"details": 1}])
        self.assertEqual(self.rebuild_index(ENABLED_DETAILS), 400)

    def test_members_without_a_value_need_no_field(self) -> None:
        self.create_index("shop", DISABLED_DETAILS, [{"details": {"stock": None, "size": {}, "colors": []}}])
        self.assertEqual(self.rebuild_index(ENABLED_DETAILS), 200)

    def test_write_needs_a_field_for_each_value_that_stays_unmapped(self) -> None:
        self.create_index("shop", DISABLED_DETAILS, [{"details": {"stock": 1}}])
        with self.pause_rebuild({"properties": {"details": {"properties": {"stock": {"type": "long"}}}}}):
            for row in [{"details": {"stock": 1, "weight": 2}}, {"details.weight": 2}]:
                self.assertEqual(self.write_row("a", row), 400, row)
            for update in [{"doc": {"details": {"weight": 2}}}, {"script": "ctx._source.details.weight = 2"}]:
                self.assertEqual(self.node.send_request("POST", "/shop/_update/0", update).status, 400, update)
            self.assertEqual(self.write_row("a", {"details": {"stock": 1}, "price": 1}), 201)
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
