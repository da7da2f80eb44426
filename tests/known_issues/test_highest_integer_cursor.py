"""A sort of an `integer` and a `long` index, in which a row has an extreme of `integer`."""

import itertools

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase, list_ids
from servers import Json

INTEGER_ROWS = [{"rank": 2**31 - 1}, {"rank": -(2**31)}, {"rank": 0}, {}]
LONG_ROWS = [{"rank": billions * 10**9} for billions in [5, 6, -5, -6]]
ROW_COUNT = len(INTEGER_ROWS) + len(LONG_ROWS)


class HighestIntegerTest(SharedNodeTestCase):
    def setUp(self) -> None:
        self.create_index("shop-old", {"rank": "integer"}, INTEGER_ROWS)
        self.create_index("shop-new", {"rank": "long"})
        self.write_rows("shop-new", LONG_ROWS, first_id=len(INTEGER_ROWS))

    def read_pages(self, options: Json, page_size: int) -> list[str]:
        ids: list[str] = []
        body: Json = {"sort": [{"rank": options}, "_id"], "size": page_size}
        while len(ids) <= ROW_COUNT and list_ids(page := self.require_success("POST", "/shop-*/_search", body)):
            ids += list_ids(page)
            body["search_after"] = page["hits"]["hits"][-1]["sort"]
        return ids

    def test_pages_have_each_row_once(self) -> None:
        for order, missing in itertools.product(["asc", "desc"], ["_last", "_first"]):
            options = {"order": order, "missing": missing}
            with self.subTest(options):
                ids = self.read_pages(options, 1)
                self.assertEqual(len(ids), ROW_COUNT)
                self.assertEqual(ids, self.read_pages(options, ROW_COUNT))

    @expect_failure
    def test_highest_integer_precedes_higher_values(self) -> None:
        check_promise(self.read_pages({"order": "asc"}, ROW_COUNT), ["7", "6", "1", "2", "0", "4", "5", "3"])
