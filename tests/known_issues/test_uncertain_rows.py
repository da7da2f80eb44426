"""A change by query gets 400 if OpenSearch may select other rows, and only then."""

from node_test_case import SharedNodeTestCase
from servers import Json


class SelectionTestCase(SharedNodeTestCase):
    def check_total(self, query: Json, expected_total: int | None) -> None:
        """`None` stands for a 400."""
        response = self.node.send_request("POST", "/shop/_update_by_query", {"query": query})
        self.assertEqual(response.status, 400 if expected_total is None else 200, (query, response.body))
        self.assertEqual(response.body.get("total"), expected_total, query)


class NegativeZeroTest(SelectionTestCase):
    def test_negative_zero_refuses_only_the_changes_that_it_decides(self) -> None:
        rows = [{"value": value, "kind": kind} for value, kind in [(-0.0, "a"), (0.0, "b"), (1, "a"), (-1, "b")]]
        self.create_index("shop", {"value": "double", "kind": "keyword"}, rows, shard_count=2)
        for bounds, total in [
            ({"gte": 0}, None),
            ({"lt": 0}, None),
            ({"gt": 0}, 1),
            ({"lte": 0}, 3),
            ({"gt": -0.0}, None),
        ]:
            self.check_total({"range": {"value": bounds}}, total)
        zero = {"term": {"value": 0}}
        self.check_total({"bool": {"must_not": zero}}, None)
        self.check_total({"bool": {"filter": [zero, {"term": {"kind": "b"}}]}}, 1)
        self.check_total({"bool": {"should": [zero, {"term": {"kind": "a"}}]}}, 3)

    def test_negative_zero_is_found_in_each_spelling_and_position(self) -> None:
        number = {"type": "float"}
        properties = {
            "size": {"properties": {"width": number}},
            "text": {"type": "keyword", "fields": {"number": number}},
            "part": {"type": "double", "copy_to": "all"},
            "all": number,
            "variants": {"type": "nested", "properties": {"price": number}},
        }
        row = {"size.width": [-1, -1e-60], "text": "-0", "part": -0.0, "variants": [{"price": 1}, {"price": -0.0}]}
        self.create_index("shop", properties, [row])
        for name in ["size.width", "text.number", "all"]:
            self.check_total({"range": {name: {"gte": 0}}}, None)
        self.check_total({"nested": {"path": "variants", "query": {"term": {"variants.price": 0}}}}, None)

    def test_negative_zero_is_found_behind_many_zeros(self) -> None:
        self.create_index("shop", {"value": "double"}, [{"value": 0.0}] * 9000, shard_count=2)
        self.check_total({"range": {"value": {"lt": 0}}}, 0)
        self.write_rows("shop", [{"value": -0.0}], first_id=9000)
        self.check_total({"range": {"value": {"lt": 0}}}, None)


class ShardDependenceTest(SelectionTestCase):
    def create_rows(self, shard_count: int) -> None:
        rows = [{"title": f"red ab{key:02}", "code": f"ab{key:02}", "rank": key} for key in range(40)]
        self.create_index("shop", {"title": "text", "code": "keyword", "rank": "long"}, rows, shard_count)

    def test_reached_max_expansions_refuses_a_change_of_several_shards(self) -> None:
        self.create_rows(2)
        for limit, total in [(5, None), (50, 40)]:
            for text in ["ab", "red ab"]:
                self.check_total({"match_phrase_prefix": {"title": {"query": text, "max_expansions": limit}}}, total)
            for name in ["title", "code"]:
                self.check_total({"fuzzy": {name: {"value": "ab00", "fuzziness": 2, "max_expansions": limit}}}, total)

    def test_min_score_of_a_text_refuses_a_change_of_several_shards(self) -> None:
        self.create_rows(2)
        text = {"query": {"match": {"title": "red"}}}
        by_rank = {"field_value_factor": {"field": "rank"}, "min_score": 30}
        self.check_total({"function_score": text | by_rank}, None)
        self.check_total({"function_score": text | by_rank | {"boost_mode": "replace"}}, 10)
        self.check_total({"function_score": by_rank}, 10)
        self.check_total({"function_score": by_rank | {"boost": 2}}, None)

    def test_one_shard_selects_by_its_own_rows(self) -> None:
        self.create_rows(1)
        self.check_total({"match_phrase_prefix": {"title": {"query": "ab", "max_expansions": 5}}}, 5)
        self.check_total({"function_score": {"query": {"match": {"title": "red ab07"}}, "min_score": 1}}, 1)
