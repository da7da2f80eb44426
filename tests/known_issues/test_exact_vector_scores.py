"""The script `knn_score` has the scores of the k-NN plugin 3.5, which the differential test lacks."""

from cluster_harness import ClusterTest, get_release_binary, require_result
from expected_failure import check_promise
from node_test_case import SharedNodeTestCase, list_ids
from servers import Json

QUERY_VECTOR = [1, 0]
# Their scores are 1, 0.85, 0.5 and 0.15.
VECTORS = [[1, 0], [1, 1], [0, 1], [-1, 1]]
PARAMETERS = {"field": "embedding", "query_value": QUERY_VECTOR, "space_type": "l2"}
SCRIPT = {"source": "knn_score", "lang": "knn", "params": PARAMETERS}


class CosineScoreTest(SharedNodeTestCase):
    def check_min_score(self, query: Json) -> None:
        field = {"type": "knn_vector", "dimension": 2, "space_type": "cosinesimil"}
        self.create_index("shop", {"embedding": field}, [{"embedding": vector} for vector in VECTORS])
        response = self.require_success("POST", "/shop/_search", {"query": query, "min_score": 0.9})
        check_promise(list_ids(response), ["0"])

    def test_min_score_of_knn_selects_the_nearest_row(self) -> None:
        self.check_min_score({"knn": {"embedding": {"vector": QUERY_VECTOR, "k": len(VECTORS)}}})

    def test_min_score_of_exact_cosine_search_selects_the_rows_of_knn(self) -> None:
        parameters = {"field": "embedding", "query_value": QUERY_VECTOR, "space_type": "cosinesimil"}
        script = {"source": "knn_score", "lang": "knn", "params": parameters}
        self.check_min_score({"script_score": {"query": {"match_all": {}}, "script": script}})


class MissingVectorTest(SharedNodeTestCase):
    def check_both_rows_match(self, second_row: Json) -> None:
        properties = {"brand": "keyword", "embedding": {"type": "knn_vector", "dimension": 2}}
        self.create_index("shop", properties, [{"brand": "acme", "embedding": [1, 0]}, second_row])
        query = {"script_score": {"query": {"term": {"brand": "acme"}}, "script": SCRIPT}}
        body = {"query": query, "aggs": {"brands": {"terms": {"field": "brand"}}}}
        response = self.require_success("POST", "/shop/_search", body)
        bucket_row_count = response["aggregations"]["brands"]["buckets"][0]["doc_count"]
        check_promise((list_ids(response), bucket_row_count), (["0", "1"], 2))

    def test_row_with_distant_vector_is_the_last_hit(self) -> None:
        self.check_both_rows_match({"brand": "acme", "embedding": [9, 9]})

    def test_row_without_vector_is_the_last_hit(self) -> None:
        self.check_both_rows_match({"brand": "acme"})


class MixedReleaseTest(ClusterTest):
    def test_shards_of_both_releases_have_equal_scores(self) -> None:
        cluster = self.create_cluster()
        new_binary, cluster.binary = cluster.binary, get_release_binary()
        cluster.start_nodes()
        cluster.binary = new_binary
        cluster.start_node(1)
        cluster.wait_until_green()
        cluster.create_index("shop", 4, {"properties": {"embedding": {"type": "knn_vector", "dimension": 2}}})
        cluster.write_rows("shop", range(40), embedding=[0, 1])
        cluster.write_rows("shop", range(40, 60))
        require_result(
            lambda: len({shard["node"] for shard in cluster.fetch_json("GET", "/_cat/shards?format=json")}) == 2,
            "shards on both nodes",
        )
        script = SCRIPT | {"params": PARAMETERS | {"space_type": "cosinesimil"}}
        body = {"size": 60, "query": {"script_score": {"query": {"match_all": {}}, "script": script}}}
        hits = cluster.fetch_json("POST", "/shop/_search", body, 1)["hits"]["hits"]
        self.assertEqual([hit["_score"] for hit in hits], [0.5] * 40 + [0] * 20)
