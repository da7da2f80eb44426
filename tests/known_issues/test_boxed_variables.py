"""Painless widens a `def` that is assigned to a variable of a boxed type."""

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase
from servers import Json


class BoxedVariableTest(SharedNodeTestCase):
    def check_stock(self, source: str, params: Json, expected_stock: float) -> None:
        """`expected_stock` is the result of OpenSearch 3.5."""
        self.create_index("shop", {"stock": "double"}, [{"stock": 3}])
        response = self.node.send_request("POST", "/shop/_update/0", {"script": {"source": source, "params": params}})
        check_promise(response.status, 200)
        check_promise(self.require_success("GET", "/shop/_source/0")["stock"], expected_stock)

    def test_primitive_long_accepts_an_integer_parameter(self) -> None:
        self.check_stock("long count = params.count; ctx._source.stock += count", {"count": 2}, 5)

    def test_boxed_double_accepts_a_fractional_parameter(self) -> None:
        self.check_stock("Double stock = params.stock; ctx._source.stock = stock", {"stock": 2.5}, 2.5)

    def test_boxed_long_accepts_an_integer_parameter(self) -> None:
        self.check_stock("Long count = params.count; ctx._source.stock += count", {"count": 2}, 5)

    def test_boxed_double_accepts_an_integer_parameter(self) -> None:
        self.check_stock("Double stock = params.stock; ctx._source.stock = stock", {"stock": 2}, 2)

    def test_boxed_double_accepts_an_integer_in_a_def_variable(self) -> None:
        self.check_stock("def stored = ctx._source.stock; Double stock = stored; ctx._source.stock = stock", {}, 3)
