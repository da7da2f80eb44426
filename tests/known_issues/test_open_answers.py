"""Searches and scripts that give a wrong answer with status 200."""

import random
from collections.abc import Callable

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase, list_ids
from servers import Json

DFS_PATH = "/shop/_search?search_type=dfs_query_then_fetch"
NESTED_TEXT = {"nested": {"path": "reviews", "query": {"match": {"reviews.text": "red shoe"}}}}


def list_scores(response: Json) -> list[tuple[str, float]]:
    return [(hit["_id"], round(hit["_score"], 3)) for hit in response["hits"]["hits"]]


def get_result(response: Json) -> Json:
    return response["aggregations"]["result"]


class AnswerTestCase(SharedNodeTestCase):
    def check_answer(
        self, body: Json, extract_answer: Callable[[Json], object], expected: object, path: str = "/shop/_search"
    ) -> None:
        """The request must give the `expected` answer, or be refused with 400."""
        response = self.node.send_request("POST", path, body)
        self.assertIn(response.status, (200, 400), response.body)
        if response.status == 200:
            check_promise(extract_answer(response.body), expected)


class MatchTest(AnswerTestCase):
    @expect_failure
    def test_match_combines_words_of_children_included_in_their_parent(self) -> None:
        options = {"type": "nested", "include_in_parent": True, "properties": {"label": {"type": "text"}}}
        row = {"variants": [{"options": [{"label": "red"}, {"label": "leather"}]}]}
        self.create_index("shop", {"variants": {"type": "nested", "properties": {"options": options}}}, [row])
        query = {"match": {"variants.options.label": {"query": "red leather", "operator": "and"}}}
        self.check_answer({"query": {"nested": {"path": "variants", "query": query}}}, list_ids, ["0"])

    @expect_failure
    def test_matched_queries_omit_clause_of_excluded_child(self) -> None:
        options = {"type": "nested", "properties": {"material": {"type": "keyword"}}}
        mapping = {"type": "nested", "properties": {"color": {"type": "keyword"}, "options": options}}
        materials = {"red": "cotton", "blue": "leather"}
        variants = [{"color": color, "options": [{"material": material}]} for color, material in materials.items()]
        self.create_index("shop", {"variants": mapping}, [{"variants": variants}])
        term = {"term": {"variants.options.material": "leather"}}
        leather = {"nested": {"_name": "leather", "path": "variants.options", "query": term}}
        query = {"bool": {"must": {"term": {"variants.color": "red"}}, "should": leather}}
        body = {"query": {"nested": {"path": "variants", "query": query}}}
        self.check_answer(body, lambda response: response["hits"]["hits"][0].get("matched_queries", []), [])

    @expect_failure
    def test_alias_filter_adds_no_inner_hits(self) -> None:
        self.create_index("shop", {"variants": "nested"}, [{"variants": [{"color": "red"}]}])
        query = {"nested": {"path": "variants", "query": {"match_all": {}}, "inner_hits": {}}}
        if self.node.send_request("PUT", "/shop/_alias/selection", {"filter": query}).status != 400:
            [hit] = self.require_success("GET", "/selection/_search")["hits"]["hits"]
            check_promise(hit.get("inner_hits"), None)

    @expect_failure
    def test_danish_stemmer_keeps_repeated_digit(self) -> None:
        rows = [{"title": "a10"}, {"title": "a100"}]
        self.create_index("shop", {"title": {"type": "text", "analyzer": "danish"}}, rows)
        self.check_answer({"query": {"match": {"title": "a10"}}}, list_ids, ["0"])

    @expect_failure
    def test_ignore_malformed_normalizes_longitude(self) -> None:
        mapping = {"type": "geo_point", "ignore_malformed": True}
        self.create_index("shop", {"location": mapping}, [{"location": {"lat": 10, "lon": 350}}])
        query = {"geo_distance": {"distance": "10km", "location": {"lat": 10, "lon": -10}}}
        self.check_answer({"query": query}, list_ids, ["0"])

    @expect_failure
    def test_prefix_with_null_character_matches_text(self) -> None:
        self.create_index("shop", {"path": {"type": "text", "analyzer": "whitespace"}}, [{"path": "a\0b"}])
        self.check_answer({"query": {"prefix": {"path": "a\0"}}}, list_ids, ["0"])

    @expect_failure
    def test_skip_duplicates_suggests_other_inputs_on_several_shards(self) -> None:
        rows = [
            {"name": [{"input": "apple", "weight": 100 - key}, {"input": f"apricot {key}", "weight": 50 - key}]}
            for key in range(4)
        ]
        self.create_index("shop", {"name": "completion"}, rows, shard_count=4)
        self.check_answer(
            {"suggest": {"result": {"prefix": "ap", "completion": {"field": "name", "skip_duplicates": True}}}},
            lambda response: [option["text"] for option in response["suggest"]["result"][0]["options"]],
            ["apple", "apricot 1", "apricot 2", "apricot 3"],
        )


class RankingTest(AnswerTestCase):
    @expect_failure
    def test_top_hits_follow_rescore(self) -> None:
        self.create_index("shop", {"rating": "integer"}, [{"rating": rating} for rating in (3, 2, 1)])
        body = {
            "query": {"function_score": {"field_value_factor": {"field": "rating"}}},
            "rescore": {
                "query": {"rescore_query": {"constant_score": {"filter": {"term": {"rating": 1}}, "boost": 9}}}
            },
            "aggs": {"result": {"top_hits": {"size": 3}}},
        }
        self.check_answer(body, lambda response: list_scores(get_result(response)), [("2", 10), ("0", 3), ("1", 2)])

    @expect_failure
    def test_knn_in_rescore_applies_alias_filter(self) -> None:
        points = [("b", 0), ("b", 0.5), ("a", 1), ("a", 2), ("a", 9)]
        rows = [{"tenant": tenant, "embedding": [distance, 0]} for tenant, distance in points]
        self.create_index("shop", {"tenant": "keyword", "embedding": {"type": "knn_vector", "dimension": 2}}, rows)
        self.require_success("PUT", "/shop/_alias/tenant-a", {"filter": {"term": {"tenant": "a"}}})
        body = {"rescore": {"query": {"rescore_query": {"knn": {"embedding": {"vector": [0, 0], "k": 2}}}}}}
        # The first phase scores 1, and each of the k nearest rows adds 1 / (1 + distance^2).
        self.check_answer(body, list_scores, [("2", 1.5), ("3", 1.2), ("4", 1)], "/tenant-a/_search")

    @expect_failure
    def test_fuzzy_keyword_ranks_exact_match_first(self) -> None:
        self.create_index("shop", {"code": "keyword"}, [{"code": f"ab{number}"} for number in range(100, 200)])
        body = {"query": {"match": {"code": {"query": "ab123", "fuzziness": 1}}}, "sort": ["_score", "_id"]}
        self.check_answer(body, lambda response: list_ids(response)[0], "23")

    @expect_failure
    def test_template_keeps_disabled_norms(self) -> None:
        mappings = {"properties": {"title": {"type": "text", "norms": False}}}
        template = {"settings": {"number_of_shards": 1}, "mappings": mappings}
        body = {"index_patterns": ["lamps"], "template": template}
        if self.node.send_request("PUT", "/_index_template/lamps", body).status != 400:
            self.write_rows("lamps", [{"title": "lamp"}, {"title": "lamp lamp" + " filler" * 20}])
            self.check_answer({"query": {"match": {"title": "lamp"}}}, list_ids, ["1", "0"], "/lamps/_search")

    @expect_failure
    def test_sort_by_sum_exceeds_integer_range(self) -> None:
        self.create_index("shop", {"sizes": "integer"}, [{"sizes": [size * 10**8] * 2} for size in (15, 20, 12)])
        self.check_answer({"sort": [{"sizes": {"order": "desc", "mode": "sum"}}, "_id"]}, list_ids, ["1", "0", "2"])


class GlobalStatisticsTest(AnswerTestCase):
    """`dfs_query_then_fetch` on the four shards of `shop` must score like the one shard of `reference`."""

    def setUp(self) -> None:
        generator = random.Random(1)

        def create_text() -> str:
            words = [generator.choice(["red", "blue", "black"]), generator.choice(["shoe", "shirt", "short", "hat"])]
            return " ".join(words + ["filler"] * generator.randrange(3))

        rows = [
            {"price": price, "title": create_text(), "brand": create_text(), "reviews": [{"text": create_text()}]}
            for price in range(60)
        ]
        reviews = {"type": "nested", "properties": {"text": {"type": "text"}}}
        properties = {"price": "integer", "title": "text", "brand": "text", "reviews": reviews}
        self.create_index("reference", properties, rows)
        self.create_index("shop", properties, rows, shard_count=4)

    def check_scores(self, query: Json) -> None:
        body = {"query": query, "sort": ["_score", "_id"]}
        expected = list_scores(self.require_success("POST", "/reference/_search", body))
        self.check_answer(body, list_scores, expected, DFS_PATH)

    @expect_failure
    def test_dfs_scores_fuzzy_words(self) -> None:
        self.check_scores({"match": {"title": {"query": "red shirt", "fuzziness": 1}}})

    @expect_failure
    def test_dfs_scores_phrase_prefix(self) -> None:
        self.check_scores({"match_phrase_prefix": {"title": "red sh"}})

    @expect_failure
    def test_dfs_scores_cross_fields(self) -> None:
        self.check_scores({"multi_match": {"query": "red shoe", "fields": ["title", "brand"], "type": "cross_fields"}})

    @expect_failure
    def test_dfs_scores_top_hits_of_nested_text(self) -> None:
        def list_top_scores(response: Json) -> list[float]:
            return [score for _, score in list_scores(get_result(response))]

        body = {"query": NESTED_TEXT, "sort": ["price"], "aggs": {"result": {"top_hits": {"size": 3}}}}
        expected = list_top_scores(self.require_success("POST", "/reference/_search", body))
        self.check_answer(body, list_top_scores, expected, DFS_PATH)

    @expect_failure
    def test_dfs_accepts_nested_text_as_filter(self) -> None:
        title = {"match": {"title": "red"}}
        queries = [
            {"boosting": {"positive": title, "negative": NESTED_TEXT, "negative_boost": 0.5}},
            {"function_score": {"query": title, "functions": [{"filter": NESTED_TEXT, "weight": 2}]}},
        ]
        for query in queries:
            check_promise(self.node.send_request("POST", DFS_PATH, {"query": query}).status, 200)
            self.check_scores(query)


class ComputedValueTest(AnswerTestCase):
    def test_final_conditional_promotes_its_branches(self) -> None:
        self.create_index("shop", {"price": "integer"}, [{"price": price} for price in range(10)])
        self.check_answer(
            {"aggs": {"result": {"terms": {"script": "doc['price'].value > 4 ? 1.0 : 1"}}}},
            lambda response: get_result(response)["buckets"],
            [{"key": "1.0", "doc_count": 10}],
        )

    @expect_failure
    def test_missing_value_of_scaled_float_is_not_rounded(self) -> None:
        self.create_index("shop", {"price": {"type": "scaled_float", "scaling_factor": 10}}, [{"price": 1.2}, {}])
        body = {"aggs": {"result": {"sum": {"field": "price", "missing": 0.04}}}}
        self.check_answer(body, lambda response: round(get_result(response)["value"], 3), 1.24)

    @expect_failure
    def test_daily_buckets_follow_offset_change_across_midnight(self) -> None:
        # At 00:01 on 7 November 2010, America/St_Johns returned to 23:01 on 6 November.
        self.create_index("shop", {"time": "date"}, [{"time": f"2010-11-07T{time}:00Z"} for time in ("02:30", "02:45")])
        histogram = {"field": "time", "calendar_interval": "day", "time_zone": "America/St_Johns", "format": "date"}
        self.check_answer(
            {"aggs": {"result": {"date_histogram": histogram}}},
            lambda response: {item["key_as_string"]: item["doc_count"] for item in get_result(response)["buckets"]},
            {"2010-11-06": 1, "2010-11-07": 1},
        )
