"""Indexes of releases before 0.2.0."""

from expected_failure import check_promise, expect_failure
from node_test_case import NodeTestCase, run_node


class OldIndexTest(NodeTestCase):
    @expect_failure
    def test_search_covers_lost_copy_to_target_without_its_template(self) -> None:
        self.node = self.enterContext(run_node())
        # Those releases derived this mapping from a template's `"client": {"type": "ip", "copy_to": "addresses"}`.
        properties = {"client": {"type": "object", "enabled": False}, "addresses": {"type": "text"}}
        self.require_success("PUT", "/logs?restore=true", {"mappings": {"properties": properties}})
        self.write_rows("logs", [{"client": "192.0.2.1"}])
        response = self.node.send_request("POST", "/logs/_count", {"query": {"match": {"addresses": "192.0.2.1"}}})
        check_promise(response.status == 400 or response.body["count"] == 1, True)
