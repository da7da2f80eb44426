"""Painless widens a number for a boxed type, except for the result of an operation on a `def`."""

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

    def test_double_takes_an_integer_only_where_painless_does(self) -> None:
        self.create_index("shop", {"stock": "double"}, [{"stock": 3}])
        locals_text = "def item = params.item; Map map = params.item; int count = 3;"
        forms = [
            "LOCALS Double x = VALUE; ctx._source.result = x",
            "LOCALS Double x; x = VALUE; ctx._source.result = x",
            "def copy(Double x) { return x } LOCALS ctx._source.result = copy(VALUE)",
            "Double get(def ctx, Map params) { LOCALS return VALUE } ctx._source.result = get(ctx, params)",
        ]
        accepted = ["params.count", "map.count", "map.get('count')", "item?.count", "(def) item.count"]
        refused = [
            "ctx._source.stock",
            "params.item.count",
            "item.count",
            "params.count + 0",
            "params.no ?: item.count",
        ]
        cases = [(value, [200] * 4) for value in accepted] + [(value, [400] * 4) for value in refused]
        for value, expected_statuses in [*cases, ("count", [400, 400, 200, 200])]:
            for form, expected_status in zip(forms, expected_statuses, strict=True):
                source = form.replace("LOCALS", locals_text).replace("VALUE", value)
                body = {"script": {"source": source, "params": {"count": 3, "item": {"count": 3}}}}
                self.assertEqual(
                    self.node.send_request("POST", "/shop/_update/0", body).status, expected_status, source
                )

    def test_boxed_parameter_of_a_lambda_takes_only_its_type(self) -> None:
        self.create_index("shop", {"stock": "double"}, [{"stock": 3}])
        for elements, expected_status in [("[1.5, null]", 200), ("[1]", 400)]:
            body = {"script": f"ctx._source.count = {elements}.stream().filter((Double x) -> x != null).count()"}
            self.assertEqual(self.node.send_request("POST", "/shop/_update/0", body).status, expected_status)
