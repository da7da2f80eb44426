"""Sorts, query strings and scripts that OpenSearch answers differently."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase, list_ids
from servers import Json


class SortTest(SharedNodeTestCase):
    @expect_failure
    def test_date_sort_accepts_unmapped_long(self) -> None:
        self.create_index("shop-new", {"added": "date"}, [{"added": "2024-01-01"}])
        self.create_index("shop-old", {"price": "long"}, [{"price": 1}])
        body = {"sort": [{"added": {"unmapped_type": "long"}}]}
        check_promise(self.node.send_request("POST", "/shop-*/_search", body).status, 200)

    @expect_failure
    def test_second_sort_key_pages_beyond_64_bits(self) -> None:
        self.create_index("shop-long", {"rank": "long", "price": "long"}, [{"rank": 1, "price": 1}])
        self.create_index("shop-double", {"rank": "long", "price": "double"}, [{"rank": 1, "price": 1e30}])
        body: Json = {"size": 1, "sort": ["rank", {"price": "desc"}, "_id"]}
        [hit] = self.require_success("POST", "/shop-*/_search", body)["hits"]["hits"]
        response = self.node.send_request("POST", "/shop-*/_search", body | {"search_after": hit["sort"]})
        check_promise(response.status, 200)


class QueryStringTest(SharedNodeTestCase):
    def search_text(self, text: str, field: str) -> list[str]:
        query = {"query_string": {"query": text, "default_field": field}}
        return list_ids(self.require_success("POST", "/shop/_search", {"query": query}))

    @expect_failure
    def test_snowball_keeps_case_of_prefix(self) -> None:
        self.create_index("shop", {"brand": {"type": "text", "analyzer": "snowball"}}, [{"brand": "thermos"}])
        check_promise(self.search_text("The*", "brand"), [])

    @expect_failure
    def test_comparison_before_a_word_is_a_range(self) -> None:
        self.create_index("shop", {"brand": "text"}, [{"brand": "south"}])
        check_promise(self.search_text(">5 north", "brand"), ["0"])


class ScriptTest(SharedNodeTestCase):
    @expect_failure
    def test_integer_is_not_assignable_to_boxed_double(self) -> None:
        self.create_index("shop", {"stock": "long"}, [{"stock": 1}])
        script = "Double stock = ctx._source.stock; ctx._source.stock = stock"
        check_promise(self.node.send_request("POST", "/shop/_update/0", {"script": script}).status, 400)
