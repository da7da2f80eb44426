"""A search that fails must not change the answers of later searches."""

from node_test_case import SharedNodeTestCase, list_ids


class FailedSearchTest(SharedNodeTestCase):
    def test_failed_script_sort_caches_no_matches(self) -> None:
        # The index scan passes the cables without a match, and the script fails only on the last rows of the shard.
        cable = {"category": "cable", "rating": 3}
        rows = [
            cable | {"price": key % 400} if key % 3 else {"category": "tv", "price": 2000 + key, "rating": 4}
            for key in range(2900)
        ]
        rows += [{"category": "tv", "price": 500 + number} for number in range(100)]
        self.create_index("shop", {"category": "keyword", "price": "long", "rating": "long"}, rows)
        body = {"query": {"term": {"category": "tv"}}, "size": 3}
        script_key = {"_script": {"type": "number", "script": "doc['rating'].value"}}
        response = self.node.send_request("POST", "/shop/_search", body | {"sort": ["price", script_key]})
        self.assertEqual(response.status, 400, response.body)
        hits = self.require_success("POST", "/shop/_search", body | {"sort": ["price"]})
        self.assertEqual(list_ids(hits), ["2900", "2901", "2902"])
