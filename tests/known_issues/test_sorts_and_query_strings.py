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


class ComparisonTest(SharedNodeTestCase):
    def create_query(self, fields: list[str]) -> Json:
        rows = [{"title": title} for title in ("red shoe", "cable", "5 north", "zebra")]
        self.create_index("shop", {"title": "text", "brand": "text"}, rows)
        return {"query_string": {"query": "> shoe", "fields": fields}}

    def list_matches(self, query: Json) -> list[str]:
        return list_ids(self.require_success("POST", "/shop/_search", {"query": query, "sort": "_id"}))

    def test_two_fields_search_the_words(self) -> None:
        self.assertEqual(self.list_matches(self.create_query(["title", "brand"])), ["0"])

    def test_one_field_searches_the_words(self) -> None:
        self.assertEqual(self.list_matches(self.create_query(["title"])), ["0"])

    def test_field_pattern_deletes_only_rows_with_the_words(self) -> None:
        self.require_success("POST", "/shop/_delete_by_query", {"query": self.create_query(["*"])})
        self.assertEqual(self.list_matches({"match_all": {}}), ["1", "2", "3"])


class SumCursorTest(SharedNodeTestCase):
    def list_paged_ranks(self, mode: str, missing: str) -> list[int]:
        """Stops after 10 pages. The index `shop-old` lacks the field, so that `unmapped_type` applies."""
        self.create_index("shop-new", {"rank": "long", "stock": "integer"}, [{"rank": 1}, {"rank": 3}])
        self.create_index("shop-old", {"rank": "long"}, [{"rank": 0}, {"rank": 2}])
        key = {"stock": {"mode": mode, "missing": missing, "unmapped_type": "long"}}
        body: Json = {"size": 1, "sort": [key, "rank"]}
        ranks: list[int] = []
        while len(ranks) < 10 and (hits := self.require_success("POST", "/shop-*/_search", body)["hits"]["hits"]):
            ranks.append(hits[0]["_source"]["rank"])
            body["search_after"] = hits[0]["sort"]
        return ranks

    def test_pages_by_maximum_have_each_row_once(self) -> None:
        self.assertEqual(self.list_paged_ranks("max", "_last"), [0, 1, 2, 3])

    def test_pages_by_sum_repeat_no_row(self) -> None:
        self.assertEqual(self.list_paged_ranks("sum", "_last"), [0, 1, 2, 3])

    def test_pages_by_sum_skip_no_row(self) -> None:
        self.assertEqual(self.list_paged_ranks("sum", "_first"), [0, 1, 2, 3])
