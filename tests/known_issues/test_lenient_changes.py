"""A change by query whose lenient query has a value that only some of its fields can hold."""

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase
from servers import Json

BARCODE = "4006381333931"


class LenientChangeTest(SharedNodeTestCase):
    def delete_rows(self, query: Json, stock_type: str = "integer") -> tuple[int, int | None]:
        """Returns the status and the count of deleted rows."""
        rows = [{"barcode": BARCODE, "stock": 1}, {"barcode": "other", "stock": 2}]
        self.create_index("shop", {"barcode": "keyword", "stock": stock_type}, rows)
        self.assertEqual(self.require_success("POST", "/shop/_count", {"query": query})["count"], 1)
        response = self.node.send_request("POST", "/shop/_delete_by_query", {"query": query})
        return response.status, response.body.get("deleted")

    def test_query_string_over_all_fields_deletes_its_row(self) -> None:
        check_promise(self.delete_rows({"query_string": {"query": BARCODE}}), (200, 1))

    def test_lenient_multi_match_deletes_its_row(self) -> None:
        query = {"multi_match": {"query": BARCODE, "fields": ["barcode", "stock"], "lenient": True}}
        check_promise(self.delete_rows(query), (200, 1))

    def test_value_that_fits_every_field_deletes_its_row(self) -> None:
        self.assertEqual(self.delete_rows({"query_string": {"query": BARCODE}}, "long"), (200, 1))
