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
