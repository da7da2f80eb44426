"""Scripts that OpenSearch answers differently."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase


class ScriptTest(SharedNodeTestCase):
    @expect_failure
    def test_integer_is_not_assignable_to_boxed_double(self) -> None:
        self.create_index("shop", {"stock": "long"}, [{"stock": 1}])
        script = "Double stock = ctx._source.stock; ctx._source.stock = stock"
        check_promise(self.node.send_request("POST", "/shop/_update/0", {"script": script}).status, 400)
