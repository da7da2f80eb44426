"""A patch of one coordinate of a point, in an update that also has an unmapped field."""

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase
from servers import Json


class PointPatchTest(SharedNodeTestCase):
    def check_update(self, body: Json) -> None:
        self.create_index("shop", {"location": "geo_point", "price": "long"}, [{"location": {"lat": 1, "lon": 2}}])
        check_promise(self.node.send_request("POST", "/shop/_update/0", body).status, 200)
        check_promise(self.require_success("GET", "/shop/_source/0")["location"], {"lat": 3, "lon": 2})

    def test_point_patch_precedes_new_field(self) -> None:
        self.check_update({"doc": {"location": {"lat": 3}, "stock": 1}})

    def test_point_patch_has_mapped_upsert(self) -> None:
        self.check_update({"doc": {"location": {"lat": 3}}, "upsert": {"price": 1}})

    def test_point_patch_follows_new_field(self) -> None:
        self.check_update({"doc": {"stock": 1, "location": {"lat": 3}}})

    def test_point_patch_has_upsert_with_new_field(self) -> None:
        self.check_update({"doc": {"location": {"lat": 3}}, "upsert": {"stock": 1}})

    def check_bulk_item(self, body: Json, new_path: str = "stock") -> None:
        """A single update would repeat itself after a 429."""
        properties = {"location": "geo_point", "shop": {"properties": {"location": {"type": "geo_point"}}}}
        row = {"location": {"lat": 1, "lon": 2}, "shop": {"location": {"lat": 1, "lon": 2}}}
        self.create_index("shop", properties, [row])
        response = self.node.send_request("POST", "/shop/_bulk", [{"update": {"_id": "0"}}, body]).body
        self.assertEqual(response["items"][0]["update"]["status"], 200, response)
        points = [{"geo_distance": {"distance": "1km", path: [2, 3]}} for path in ("location", "shop.location")]
        query = {"bool": {"filter": {"term": {new_path: 1}}, "should": points, "minimum_should_match": 1}}
        self.assertEqual(self.require_success("POST", "/shop/_count", {"query": query})["count"], 1)

    def test_bulk_has_coordinate_before_new_field(self) -> None:
        self.check_bulk_item({"doc": {"location": {"lat": 3}, "stock": 1}})

    def test_bulk_has_whole_point_before_new_field(self) -> None:
        self.check_bulk_item({"doc": {"location": {"lat": 3, "lon": 2}, "stock": 1}})

    def test_bulk_has_coordinate_and_new_field_in_one_object(self) -> None:
        self.check_bulk_item({"doc": {"shop": {"location": {"lat": 3}, "stock": 1}}}, "shop.stock")

    def test_bulk_has_new_field_and_coordinate_in_one_object(self) -> None:
        self.check_bulk_item({"doc": {"shop": {"stock": 1, "location": {"lat": 3}}}}, "shop.stock")

    def test_bulk_upserts_coordinate_before_new_field(self) -> None:
        self.check_bulk_item({"doc": {"location": {"lat": 3}, "stock": 1}, "doc_as_upsert": True})

    def test_invalid_upsert_of_a_coordinate_adds_no_field(self) -> None:
        self.create_index("shop", {"location": "geo_point"})
        for patch in ({"location": {"lat": 3}, "stock": 1}, {"stock": 1, "location": {"lat": 3}}):
            response = self.node.send_request("POST", "/shop/_update/0", {"doc": patch, "doc_as_upsert": True})
            self.assertEqual(response.status, 400)
            self.assertNotIn("stock", self.require_success("GET", "/shop/_mapping")["shop"]["mappings"]["properties"])
