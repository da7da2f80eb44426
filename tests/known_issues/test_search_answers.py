"""The exact answers of searches in which several features meet."""

import itertools
import random
from collections.abc import Callable

from node_test_case import SharedNodeTestCase, list_ids
from servers import Json

DFS_PATH = "/shop/_search?search_type=dfs_query_then_fetch"
NESTED_TEXT: Json = {"nested": {"path": "reviews", "query": {"match": {"reviews.text": "red shoe"}}}}


def list_scores(response: Json) -> list[tuple[str, float]]:
    return [(hit["_id"], round(hit["_score"], 3)) for hit in response["hits"]["hits"]]


def get_result(response: Json) -> Json:
    return response["aggregations"]["result"]


class AnswerTestCase(SharedNodeTestCase):
    def check_answer(
        self, body: Json, extract_answer: Callable[[Json], object], expected: object, path: str = "/shop/_search"
    ) -> None:
        self.assertEqual(extract_answer(self.require_success("POST", path, body)), expected)


class MatchTest(AnswerTestCase):
    def test_match_combines_words_of_children_included_in_their_parent(self) -> None:
        options = {"type": "nested", "include_in_parent": True, "properties": {"label": {"type": "text"}}}
        row = {"variants": [{"options": [{"label": "red"}, {"label": "leather"}]}]}
        self.create_index("shop", {"variants": {"type": "nested", "properties": {"options": options}}}, [row])
        query = {"match": {"variants.options.label": {"query": "red leather", "operator": "and"}}}
        self.check_answer({"query": {"nested": {"path": "variants", "query": query}}}, list_ids, ["0"])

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

    def test_alias_filter_adds_no_inner_hits(self) -> None:
        self.create_index("shop", {"variants": "nested"}, [{"variants": [{"color": "red"}]}])
        query = {"nested": {"path": "variants", "query": {"match_all": {}}, "inner_hits": {}}}
        self.require_success("PUT", "/shop/_alias/selection", {"filter": query})
        [hit] = self.require_success("GET", "/selection/_search")["hits"]["hits"]
        self.assertNotIn("inner_hits", hit)
        [hit] = self.require_success("POST", "/selection/_search", {"query": query})["hits"]["hits"]
        self.assertEqual(list(hit["inner_hits"]), ["variants"])

    def test_alias_filter_is_not_highlighted(self) -> None:
        self.create_index("shop", {"title": "text"}, [{"title": "red shoes"}])
        self.require_success("PUT", "/shop/_alias/shoes", {"filter": {"match": {"title": "shoes"}}})
        body = {"query": {"match": {"title": "red"}}, "highlight": {"fields": {"title": {}}}}
        [hit] = self.require_success("POST", "/shoes/_search", body)["hits"]["hits"]
        self.assertEqual(hit["highlight"], {"title": ["<em>red</em> shoes"]})

    def test_danish_stemmer_keeps_repeated_digit(self) -> None:
        rows = [{"title": "a10"}, {"title": "a100"}]
        self.create_index("shop", {"title": {"type": "text", "analyzer": "danish"}}, rows)
        self.check_answer({"query": {"match": {"title": "a10"}}}, list_ids, ["0"])

    def test_added_and_dynamic_danish_fields_keep_repeated_digit(self) -> None:
        mapping = {"type": "text", "analyzer": "danish"}
        rule = {"texts": {"match_mapping_type": "string", "mapping": mapping}}
        self.require_success("PUT", "/dynamic", {"mappings": {"dynamic_templates": [rule]}})
        self.create_index("added", {"price": "long"})
        self.require_success("PUT", "/added/_mapping", {"properties": {"title": mapping}})
        for name in ("dynamic", "added"):
            self.write_rows(name, [{"title": "a10"}, {"title": "a100"}])
            self.check_answer({"query": {"match": {"title": "a100"}}}, list_ids, ["1"], f"/{name}/_search")

    def test_ignore_malformed_normalizes_longitude(self) -> None:
        mapping = {"type": "geo_point", "ignore_malformed": True}
        self.create_index("shop", {"location": mapping}, [{"location": {"lat": 10, "lon": 350}}])
        query = {"geo_distance": {"distance": "10km", "location": {"lat": 10, "lon": -10}}}
        self.check_answer({"query": query}, list_ids, ["0"])

    def test_prefix_with_null_character_matches_text(self) -> None:
        self.create_index("shop", {"path": {"type": "text", "analyzer": "whitespace"}}, [{"path": "a\0b"}])
        self.check_answer({"query": {"prefix": {"path": "a\0"}}}, list_ids, ["0"])

    def test_skip_duplicates_suggests_like_one_shard(self) -> None:
        generator = random.Random(1)
        weights = iter(generator.sample(range(1000), 240))
        rows: list[Json] = [
            {"name": [{"input": f"a{'bcdefghijklm'[generator.randrange(12)]}", "weight": next(weights)} for _ in "123"]}
            for _ in range(80)
        ]
        self.create_index("shop", {"name": "completion"}, rows, shard_count=5)
        inputs = [(entry["weight"], entry["input"], str(key)) for key, row in enumerate(rows) for entry in row["name"]]
        keys_by_text: dict[str, str] = {}
        for _, text, key in sorted(inputs, reverse=True):
            if key not in keys_by_text.values():
                keys_by_text.setdefault(text, key)
        for size in range(1, 14):
            completion = {"field": "name", "skip_duplicates": True, "size": size}
            self.check_answer(
                {"suggest": {"result": {"prefix": "a", "completion": completion}}},
                lambda response: [(item["text"], item["_id"]) for item in response["suggest"]["result"][0]["options"]],
                list(keys_by_text.items())[:size],
            )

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

    def test_knn_in_rescore_applies_alias_filter(self) -> None:
        points = [("b", 0), ("b", 0.5), ("a", 1), ("a", 2), ("a", 9)]
        rows = [{"tenant": tenant, "embedding": [distance, 0]} for tenant, distance in points]
        self.create_index("shop", {"tenant": "keyword", "embedding": {"type": "knn_vector", "dimension": 2}}, rows)
        self.require_success("PUT", "/shop/_alias/tenant-a", {"filter": {"term": {"tenant": "a"}}})
        body = {"rescore": {"query": {"rescore_query": {"knn": {"embedding": {"vector": [0, 0], "k": 2}}}}}}
        # The first phase scores 1, and each of the k nearest rows adds 1 / (1 + distance^2).
        self.check_answer(body, list_scores, [("2", 1.5), ("3", 1.2), ("4", 1)], "/tenant-a/_search")

    def test_named_knn_applies_alias_filter(self) -> None:
        rows = [{"tenant": tenant, "embedding": [distance, 0]} for distance, tenant in enumerate("baa")]
        self.create_index("shop", {"tenant": "keyword", "embedding": {"type": "knn_vector", "dimension": 2}}, rows)
        self.require_success("PUT", "/shop/_alias/tenant-a", {"filter": {"term": {"tenant": "a"}}})
        body = {"query": {"knn": {"embedding": {"vector": [0, 0], "k": 1, "_name": "nearest"}}}}
        [hit] = self.require_success("POST", "/tenant-a/_search", body)["hits"]["hits"]
        self.assertEqual((hit["_id"], hit.get("matched_queries")), ("1", ["nearest"]))
        query = {"hybrid": {"queries": [body["query"]], "filter": {"term": {"tenant": "a"}}}}
        [hit] = self.require_success("POST", "/shop/_search", {"query": query})["hits"]["hits"]
        self.assertEqual((hit["_id"], hit.get("matched_queries")), ("1", ["nearest"]))

    def test_fuzzy_keyword_ranks_exact_match_first(self) -> None:
        self.create_index("shop", {"code": "keyword"}, [{"code": f"ab{number}"} for number in range(100, 200)])
        body = {"query": {"match": {"code": {"query": "ab123", "fuzziness": 1}}}, "sort": ["_score", "_id"]}
        self.check_answer(body, lambda response: list_ids(response)[0], "23")

    def test_phrase_suggester_counts_all_occurrences(self) -> None:
        # `shirt` occurs 1,068 times, most of them in the first rows.
        rows = [{"title": "shirt " * 3}] * 256 + [{"title": "shirt"}] * 300 + [{"title": "short"}] * 1200
        self.create_index("shop", {"title": "text"}, rows)
        self.check_answer(
            {"suggest": {"result": {"text": "shurt", "phrase": {"field": "title"}}}},
            lambda response: [option["text"] for option in response["suggest"]["result"][0]["options"]],
            ["short", "shirt"],
        )

    def test_template_keeps_disabled_norms(self) -> None:
        mappings = {"properties": {"title": {"type": "text", "norms": False}}}
        template = {"settings": {"number_of_shards": 1}, "mappings": mappings}
        body = {"index_patterns": ["lamps"], "template": template}
        self.require_success("PUT", "/_index_template/lamps", body)
        self.write_rows("lamps", [{"title": "lamp"}, {"title": "lamp lamp" + " filler" * 20}])
        self.check_answer({"query": {"match": {"title": "lamp"}}}, list_ids, ["1", "0"], "/lamps/_search")

    def test_cursor_tells_missing_sum_from_highest_integer(self) -> None:
        highest = 2**31 - 1
        rows = [{}, {"sizes": [highest, 1]}, {"sizes": highest}, {"sizes": 1}]
        self.create_index("shop", {"sizes": "integer"}, rows, shard_count=2)
        body: Json = {"size": 1, "sort": [{"sizes": {"mode": "sum"}}, "_id"]}
        ids: list[str] = []
        while len(ids) <= len(rows) and (hits := self.require_success("POST", "/shop/_search", body)["hits"]["hits"]):
            ids.append(hits[0]["_id"])
            body["search_after"] = hits[0]["sort"]
        self.assertEqual(ids, ["3", "2", "1", "0"])

    def test_sort_by_sum_exceeds_integer_range(self) -> None:
        self.create_index("shop", {"sizes": "integer"}, [{"sizes": [size * 10**8] * 2} for size in (15, 20, 12)])
        self.check_answer({"sort": [{"sizes": {"order": "desc", "mode": "sum"}}, "_id"]}, list_ids, ["1", "0", "2"])


class GlobalStatisticsTest(AnswerTestCase):
    """`dfs_query_then_fetch` on the four shards of `shop` must score like the one shard of `reference`."""

    def setUp(self) -> None:
        generator = random.Random(1)

        def create_text() -> str:
            words = [generator.choice(["red", "blue", "black"]), generator.choice(["shoe", "shirt", "short", "hat"])]
            return " ".join(words + ["filler"] * generator.randrange(3) + [f"m{generator.randrange(30)}"])

        rows = [
            {"price": price, "title": create_text(), "brand": create_text(), "code": f"m{generator.randrange(30)}"}
            | {"is_new": price % 7 == 0, "reviews": [{"text": create_text()} for _ in range(price % 3)]}
            for price in range(60)
        ]
        reviews = {"type": "nested", "properties": {"text": {"type": "text"}}}
        properties = {"price": "integer", "title": "text", "brand": "text", "code": "keyword", "reviews": reviews}
        self.create_index("reference", properties, rows)
        self.create_index("shop", properties, rows, shard_count=4)

    def check_scores(self, query: Json) -> None:
        body = {"query": query, "size": 60, "sort": ["_score", "_id"]}
        expected = list_scores(self.require_success("POST", "/reference/_search", body))
        self.check_answer(body, list_scores, expected, DFS_PATH)

    def test_dfs_scores_fuzzy_words(self) -> None:
        self.check_scores({"match": {"title": {"query": "red shirt", "fuzziness": 1}}})

    def test_dfs_scores_boolean(self) -> None:
        self.check_scores({"bool": {"should": [{"term": {"is_new": True}}, {"match": {"title": "red"}}]}})

    def test_dfs_scores_phrase_prefix(self) -> None:
        self.check_scores({"match_phrase_prefix": {"title": "red sh"}})

    def test_dfs_scores_cross_fields(self) -> None:
        self.check_scores({"multi_match": {"query": "red shoe", "fields": ["title", "brand"], "type": "cross_fields"}})

    def test_dfs_scores_top_hits_of_nested_text(self) -> None:
        def list_top_scores(response: Json) -> list[float]:
            return [score for _, score in list_scores(get_result(response))]

        body = {"query": NESTED_TEXT, "sort": ["price"], "aggs": {"result": {"top_hits": {"size": 3}}}}
        expected = list_top_scores(self.require_success("POST", "/reference/_search", body))
        self.check_answer(body, list_top_scores, expected, DFS_PATH)

    def test_dfs_accepts_nested_text_as_filter(self) -> None:
        title = {"match": {"title": "red"}}
        queries = [
            {"boosting": {"positive": title, "negative": NESTED_TEXT, "negative_boost": 0.5}},
            {"function_score": {"query": title, "functions": [{"filter": NESTED_TEXT, "weight": 2}]}},
        ]
        for query in queries:
            self.check_scores(query)

    def test_dfs_chooses_expansions_among_all_shards(self) -> None:
        for field, limit in itertools.product(["title", "reviews.text", "code"], [1, 2, 3, 50]):
            queries: list[Json] = [{"fuzzy": {field: {"value": "m17", "fuzziness": 2, "max_expansions": limit}}}]
            if field != "code":
                for text in ("m", "m2", "filler m"):
                    queries.append({"match_phrase_prefix": {field: {"query": text, "max_expansions": limit}}})
            for query in queries:
                with self.subTest(query=query):
                    self.check_scores({"nested": {"path": "reviews", "query": query}} if "." in field else query)

    def test_dfs_scores_tokens_that_a_shard_lacks(self) -> None:
        for model in range(30):
            text = f"m{model} red"
            self.check_scores({"multi_match": {"query": text, "fields": ["title", "brand"], "type": "cross_fields"}})
            self.check_scores({"nested": {"path": "reviews", "query": {"match": {"reviews.text": text}}}})

    def test_dfs_scores_inner_hits_below_a_filter(self) -> None:
        def list_inner_scores(response: Json) -> Json:
            return [list_scores(hit["inner_hits"]["reviews"]) for hit in response["hits"]["hits"]]

        query = {"bool": {"filter": {"nested": NESTED_TEXT["nested"] | {"inner_hits": {}}}}}
        body = {"query": query, "sort": ["price"]}
        expected = list_inner_scores(self.require_success("POST", "/reference/_search", body))
        self.check_answer(body, list_inner_scores, expected, DFS_PATH)


class ComputedValueTest(AnswerTestCase):
    def test_final_conditional_promotes_its_branches(self) -> None:
        self.create_index("shop", {"price": "integer"}, [{"price": price} for price in range(10)])
        self.check_answer(
            {"aggs": {"result": {"terms": {"script": "doc['price'].value > 4 ? 1.0 : 1"}}}},
            lambda response: get_result(response)["buckets"],
            [{"key": "1.0", "doc_count": 10}],
        )

    def test_missing_value_of_scaled_float_is_not_rounded(self) -> None:
        self.create_index("shop", {"price": {"type": "scaled_float", "scaling_factor": 10}}, [{"price": 1.2}, {}])
        body = {"aggs": {"result": {"sum": {"field": "price", "missing": 0.04}}}}
        self.check_answer(body, lambda response: round(get_result(response)["value"], 3), 1.24)

    def test_daily_buckets_follow_offset_change_across_midnight(self) -> None:
        # At 00:01 on 7 November 2010, America/St_Johns returned to 23:01 on 6 November.
        times = [f"2010-11-07T{time}:00Z" for time in ("02:30", "02:45", "01:00", "03:30")]
        self.create_index("shop", {"time": "date"}, [{"time": times[0]}, {"time": times[1]}, {"time": times}])
        histogram = {"field": "time", "calendar_interval": "day", "time_zone": "America/St_Johns", "format": "date"}
        self.check_answer(
            {"aggs": {"result": {"date_histogram": histogram}}},
            lambda response: {item["key_as_string"]: item["doc_count"] for item in get_result(response)["buckets"]},
            {"2010-11-06": 2, "2010-11-07": 2},
        )
