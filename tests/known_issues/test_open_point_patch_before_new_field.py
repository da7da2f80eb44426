"""A bulk's patch of one coordinate of a point, beside an unmapped field and without a concurrent write."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase
from servers import Json


class PointPatchTest(SharedNodeTestCase):
    def check_patch(self, patch: Json) -> None:
        self.create_index("shop", {"location": "geo_point"}, [{"location": {"lat": 1, "lon": 2}}])
        response = self.node.send_request("POST", "/shop/_bulk", [{"update": {"_id": "0"}}, {"doc": patch}])
        self.assertEqual(response.status, 200, response.body)
        check_promise(response.body["items"][0]["update"]["status"], 200)

    def test_whole_point_precedes_new_field(self) -> None:
        self.check_patch({"location": {"lat": 3, "lon": 2}, "stock": 1})

    @expect_failure
    def test_coordinate_precedes_new_field(self) -> None:
        self.check_patch({"location": {"lat": 3}, "stock": 1})
