"""A rebuild that enables an object under `dynamic: true`."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase
from servers import Json


class EnabledObjectTest(SharedNodeTestCase):
    def check_rebuild(self, mapping: Json) -> None:
        """The rebuild must index the stored value, or else the rebuild or the search must be refused."""
        self.create_index("shop", {"details": {"type": "object", "enabled": False}}, [{"details": {"stock": 1}}])
        self.node.send_request("POST", "/_freshdex/rebuild/shop", {"mappings": {"properties": {"details": mapping}}})
        response = self.node.send_request("POST", "/shop/_count", {"query": {"term": {"details.stock": 1}}})
        if response.status != 400:
            check_promise(response.body["count"], 1)

    def test_rebuild_indexes_named_member(self) -> None:
        self.check_rebuild({"properties": {"stock": {"type": "long"}}})

    @expect_failure
    def test_rebuild_indexes_dynamic_member(self) -> None:
        self.check_rebuild({"type": "object"})
