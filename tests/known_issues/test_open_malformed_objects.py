"""`ignore_malformed` covers only scalars."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase


class MalformedObjectTest(SharedNodeTestCase):
    @expect_failure
    def test_number_with_ignore_malformed_accepts_an_object(self) -> None:
        self.create_index("shop", {"stock": {"type": "long", "ignore_malformed": True}}, [{"stock": "many"}])
        check_promise(self.node.send_request("PUT", "/shop/_doc/1", {"stock": {"count": 1}}).status, 201)
