"""Open bugs that comparisons of clients with OpenSearch 3.5 have shown."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase


class ClientRequestTest(SharedNodeTestCase):
    @expect_failure
    def test_scroll_accepts_an_alias_of_two_indexes(self) -> None:
        """Wagtail's `ATOMIC_REBUILD` adds the alias to the new index before it deletes the old one."""
        for name in ["old", "new"]:
            self.create_index(name, {"title": "text"}, [{"title": "shoe"}])
            self.require_success("PUT", f"/{name}/_alias/pages")
        check_promise(self.node.send_request("POST", "/pages/_search?scroll=2m", {}).status, 200)
