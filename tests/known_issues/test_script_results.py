"""Scripts store what they store in OpenSearch 3.5, or get 400."""

from node_test_case import SharedNodeTestCase
from servers import Json


class StoredValueTest(SharedNodeTestCase):
    def check_result(self, script: str, expected: Json) -> None:
        """The script must store `expected` as `$.r`. For `None`, it must get 400."""
        self.require_success("PUT", "/shop", {"mappings": {"dynamic": False}})
        self.write_rows("shop", [{"list": [3, 1, 2]}])
        body = {"script": script.replace("$", "ctx._source"), "_source": True}
        response = self.node.send_request("POST", "/shop/_update/0", body)
        self.assertEqual(response.status, 400 if expected is None else 200, response.body)
        if expected is not None:
            self.assertEqual(response.body["get"]["_source"]["r"], expected)

    def test_created_map_iterates_in_hash_order(self) -> None:
        self.check_result("def m = [:]; m.b = 1; m.a = 2; $.r = new ArrayList(m.keySet())", ["a", "b"])

    def test_boxed_double_refuses_an_integer(self) -> None:
        self.check_result("Double d = $.list[0]; $.r = d", None)

    def test_loop_over_a_map_refuses_a_removal(self) -> None:
        self.check_result("def m = ['a': 1, 'b': 2]; for (k in m.keySet()) { m.remove(k) } $.r = m", None)

    def test_boxed_double_accepts_a_cast(self) -> None:
        self.check_result("Double d = null; d = (Double) $.list[0]; $.r = d / 2", 1.5)
