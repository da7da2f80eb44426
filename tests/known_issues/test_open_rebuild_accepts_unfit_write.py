"""Writes during a rebuild, which must fit both mappings."""

from cluster_harness import require_result
from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase
from servers import Json


class WriteDuringRebuildTest(SharedNodeTestCase):
    def write_during_rebuild(self, mappings: Json, row: Json) -> tuple[int, Json]:
        """Returns the status of the write and the ended task."""
        self.create_index("shop", {"price": "long"}, [{"price": 1}])
        self.require_success("POST", "/_freshdex/merges/pause")
        self.require_success("POST", "/_freshdex/rebuild/shop?wait_for_completion=false", {"mappings": mappings})
        status = self.node.send_request("PUT", "/shop/_doc/1", row).status
        self.require_success("POST", "/_freshdex/merges/resume")
        require_result(lambda: self.require_success("GET", "/_freshdex/rebuild/shop")["completed"], "an ended task")
        return status, self.require_success("GET", "/_freshdex/rebuild/shop")

    def check_point(self, point: Json) -> None:
        _, task = self.write_during_rebuild({"properties": {"location": {"type": "geo_point"}}}, {"location": point})
        check_promise(task.get("error"), None)

    def test_point_string_does_not_fail_rebuild(self) -> None:
        self.check_point("1,2")

    @expect_failure
    def test_point_object_does_not_fail_rebuild(self) -> None:
        self.check_point({"lat": 1, "lon": 2})

    @expect_failure
    def test_strict_mapping_of_rebuild_refuses_unmapped_field(self) -> None:
        mappings = {"dynamic": "strict", "properties": {"price": {"type": "double"}}}
        check_promise(self.write_during_rebuild(mappings, {"stock": 1})[0], 400)
