"""The order of hits is the exact one, or that of OpenSearch."""

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase, list_ids
from servers import Json


class RankingTest(SharedNodeTestCase):
    def test_rare_boolean_of_a_child_outranks_a_common_one(self) -> None:
        variants = {"type": "nested", "properties": {"on_sale": {"type": "boolean"}, "is_new": {"type": "boolean"}}}
        rows = [{"variants": [{"on_sale": key < 3, "is_new": key == 3}]} for key in range(4)]
        self.create_index("shop", {"variants": variants}, rows)
        should = [{"term": {f"variants.{name}": True}} for name in ("on_sale", "is_new")]
        query = {"nested": {"path": "variants", "query": {"bool": {"should": should}}}}
        response = self.require_success("POST", "/shop/_search", {"query": query, "sort": ["_score", "_id"]})
        check_promise(list_ids(response), ["3", "0", "1", "2"])

    def test_dfs_scores_children_as_one_shard_does(self) -> None:
        properties = {"on_sale": {"type": "boolean"}, "code": {"type": "keyword"}}
        mapping = {
            "variants": {"type": "nested", "properties": properties},
            "title": {"type": "text", "index_prefixes": {}},
        }
        rows = [
            {
                "variants": [{"on_sale": key % 3 == 0, "code": f"ab{key % 4}"}] * (1 + key % 2),
                "title": f"red sh{key}" if key % 5 else "red",
            }
            for key in range(20)
        ]
        self.create_index("single", mapping, rows)
        self.create_index("sharded", mapping, rows, shard_count=3)
        queries: list[Json] = [{"match_phrase_prefix": {"title": text}} for text in ["sh", "red sh"]]
        queries += [
            {"nested": {"path": "variants", "query": leaf, "score_mode": mode, "inner_hits": {}}}
            for leaf in [{"term": {"variants.on_sale": True}}, {"fuzzy": {"variants.code": "ab1"}}]
            for mode in ["sum", "none"]
        ]
        for query in queries:
            body = {"query": query, "size": 20, "sort": ["_score", "_id"]}
            single, sharded = (
                self.require_success("POST", f"/{name}/_search?search_type=dfs_query_then_fetch", body)["hits"]["hits"]
                for name in ["single", "sharded"]
            )
            self.assertTrue(single, query)
            self.assertEqual([hit["sort"] for hit in sharded], [hit["sort"] for hit in single], query)

    def test_sort_by_sum_exceeds_long_range(self) -> None:
        self.create_index("shop", {"sizes": "long"}, [{"sizes": [size * 10**18] * 2} for size in (6, 8, 5)])
        body: Json = {"sort": [{"sizes": {"order": "desc", "mode": "sum"}}, "_id"]}
        response = self.node.send_request("POST", "/shop/_search", body)
        check_promise(response.status == 400 or list_ids(response.body) == ["1", "0", "2"], True)

    def test_sort_by_scaled_sum_beyond_long_range_is_refused(self) -> None:
        self.create_index("shop", {"price": {"type": "scaled_float", "scaling_factor": 100}}, [{"price": [9e16, 9e16]}])
        response = self.node.send_request("POST", "/shop/_search", {"sort": [{"price": {"mode": "sum"}}]})
        self.assertEqual(response.status, 400, response.body)
