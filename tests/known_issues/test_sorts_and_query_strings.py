"""Sorts over indexes with different types, and the rare syntax of `query_string`."""

from node_test_case import SharedNodeTestCase, list_ids
from servers import Json


class SortTest(SharedNodeTestCase):
    def list_pages(self, sort: Json) -> list[str]:
        """Returns the index and the id of each hit, from pages of one hit."""
        body: Json = {"size": 1, "sort": sort}
        keys: list[str] = []
        while len(keys) < 20 and (hits := self.require_success("POST", "/shop-*/_search", body)["hits"]["hits"]):
            keys.append(f"{hits[0]['_index'].removeprefix('shop-')} {hits[0]['_id']}")
            body["search_after"] = hits[0]["sort"]
        return keys

    def test_date_sort_accepts_unmapped_long(self) -> None:
        self.create_index("shop-new", {"added": "date"}, [{"added": "2024-01-01"}, {"added": "2023-01-01"}])
        self.create_index("shop-old", {"price": "long"}, [{"price": 1}])
        for type_name in ("long", "integer", "double", "boolean"):
            for order, expected in {"asc": ["new 1", "new 0", "old 0"], "desc": ["new 0", "new 1", "old 0"]}.items():
                sort = [{"added": {"unmapped_type": type_name, "order": order}}, "_id"]
                self.assertEqual(self.list_pages(sort), expected)

    def test_second_sort_key_pages_beyond_64_bits(self) -> None:
        rows: list[Json] = [{"rank": "b", "price": 1}, {"rank": "b", "price": 2**63 - 2}]
        rows += [{"rank": "a", "price": 1}, {"rank": "b"}]
        self.create_index("shop-long", {"rank": "keyword", "price": "long"}, rows)
        rows = [{"rank": "b", "price": 1e30}, {"rank": "b", "price": -1e30}]
        self.create_index("shop-double", {"rank": "keyword", "price": "double"}, rows)
        ascending = ["double 1", "long 0", "long 1", "double 0"]
        for order, expected in {"asc": ascending, "desc": ascending[::-1]}.items():
            self.assertEqual(self.list_pages(["rank", {"price": order}, "_id"]), ["long 2", *expected, "long 3"])


class QueryStringTest(SharedNodeTestCase):
    def search_text(self, text: str, field: str) -> list[str]:
        query = {"query_string": {"query": text, "default_field": field}}
        return list_ids(self.require_success("POST", "/shop/_search", {"query": query}))

    def test_snowball_keeps_case_of_prefix(self) -> None:
        self.create_index("shop", {"brand": {"type": "text", "analyzer": "snowball"}}, [{"brand": "thermos"}])
        self.assertEqual(self.search_text("The*", "brand"), [])

    def test_comparison_before_a_word_is_a_range(self) -> None:
        self.create_index("shop", {"brand": "text"}, [{"brand": "south"}])
        self.assertEqual(self.search_text(">5 north", "brand"), ["0"])
