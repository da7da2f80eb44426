"""Searches of a cluster with one node of release 0.3.0 and one newer node."""

from cluster_harness import Cluster, ClusterTest, get_release_binary, require_result
from expected_failure import check_promise
from node_test_case import list_ids
from servers import Json

OLD_NODE, NEW_NODE = 0, 1
ROW_COUNT = 100


class MixedReleaseTest(ClusterTest):
    def start_mixed_cluster(self) -> Cluster:
        """Each node has the only replicas of two shards."""
        cluster = self.create_cluster()
        new_binary, cluster.binary = cluster.binary, get_release_binary()
        cluster.start_nodes()
        cluster.binary = new_binary
        cluster.start_node(NEW_NODE)
        cluster.wait_until_green()
        text = {"type": "text"}
        reviews = {"type": "nested", "properties": {"text": text}}
        cluster.create_index(
            "shop", 4, {"properties": {"title": text, "code": {"type": "keyword"}, "reviews": reviews}}
        )
        rows = [{"title": "red", "code": f"ab{100 + key}", "reviews": {"text": "red"}} for key in range(ROW_COUNT)]
        lines = [line for key, row in enumerate(rows) for line in ({"index": {"_id": str(key)}}, row)]
        cluster.fetch_json("POST", "/shop/_bulk", lines)
        require_result(
            lambda: len({shard["node"] for shard in cluster.fetch_json("GET", "/_cat/shards?format=json")}) == 2,
            "shards on both nodes",
        )
        return cluster

    def check_status(self, path: str, query: Json) -> None:
        cluster = self.start_mixed_cluster()
        cluster.fetch_json("POST", path, {"query": query}, OLD_NODE)
        check_promise(cluster.send_request("POST", path, {"query": query}, NEW_NODE).status, 200)

    def test_dfs_accepts_inner_hits_of_unscored_text(self) -> None:
        nested = {
            "path": "reviews",
            "query": {"match": {"reviews.text": "red"}},
            "score_mode": "none",
            "inner_hits": {},
        }
        self.check_status("/shop/_search?search_type=dfs_query_then_fetch", {"nested": nested})

    def test_query_string_accepts_words_after_a_comparison(self) -> None:
        self.check_status("/shop/_search", {"query_string": {"query": ">5 red", "default_field": "title"}})

    def test_comparison_of_a_text_matches_on_every_node(self) -> None:
        cluster = self.start_mixed_cluster()
        expected_counts = {">=red": ROW_COUNT, ">red": 0, ">re": ROW_COUNT, ">s": 0, ">5 z": ROW_COUNT}
        expected_counts |= {"<=red": ROW_COUNT, "<red": 0, "<reds": ROW_COUNT, "<re": 0, "<s": ROW_COUNT}
        for text, count in expected_counts.items():
            body = {"query": {"query_string": {"query": text, "default_field": "title"}}}
            self.assertEqual(cluster.fetch_json("POST", "/shop/_count", body, NEW_NODE)["count"], count, text)

    def test_exact_keyword_scores_at_least_as_much_as_a_similar_one(self) -> None:
        cluster = self.start_mixed_cluster()
        outranked_keys = []
        for key in range(ROW_COUNT):
            body = {"size": ROW_COUNT, "query": {"fuzzy": {"code": {"value": f"ab{100 + key}", "fuzziness": 1}}}}
            response = cluster.fetch_json("POST", "/shop/_search", body, NEW_NODE)
            exact_hit = response["hits"]["hits"][list_ids(response).index(str(key))]
            if exact_hit["_score"] < response["hits"]["max_score"]:
                outranked_keys.append(key)
        self.assertEqual(outranked_keys, [])
