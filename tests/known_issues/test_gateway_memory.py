"""Reads that allocate much on the gateway, between their reads of shards."""

from concurrent.futures import ThreadPoolExecutor

from servers import Json
from test_read_memory import MemoryTestCase

REQUEST_COUNT = 24
# Whether one round exceeds the memory depends on how its requests overlap.
ROUND_COUNT = 40
USER_IDS = [f"{number:036}" for number in range(65_000)]


class PipelineTest(MemoryTestCase):
    def check_pipelines(self, pipeline: Json) -> None:
        """The histogram has 65,001 buckets."""
        self.create_index("shop", {"price": "long"}, [{"price": 0}, {"price": 65_000}])
        children = {"total": {"sum": {"field": "price"}}} | {f"result{number}": pipeline for number in range(120)}
        self.check_search({"aggs": {"prices": {"histogram": {"field": "price", "interval": 1}, "aggs": children}}})

    def test_bucket_scripts_fit_memory(self) -> None:
        self.check_pipelines({"bucket_script": {"buckets_path": {"total": "total"}, "script": "params.total"}})

    def test_cumulative_sums_fit_memory(self) -> None:
        self.check_pipelines({"cumulative_sum": {"buckets_path": "total"}})


class ConcurrentSearchTest(MemoryTestCase):
    def check_concurrent_searches(self, body: Json, round_count: int) -> None:
        rows = [
            {"brand": str(key % 200), "tags": [str((key + step * 25) % 500) for step in range(20)]}
            for key in range(20_000)
        ]
        self.create_index("shop", {"brand": "keyword", "tags": "keyword"}, rows, shard_count=8)
        with self.check_memory(), ThreadPoolExecutor(REQUEST_COUNT) as pool:
            for _ in range(round_count):
                list(pool.map(lambda _: self.send_large_request("POST", "/shop/_search", body), range(REQUEST_COUNT)))

    def create_top_hits(self) -> Json:
        return {
            "aggs": {"tags": {"terms": {"field": "tags", "size": 500}, "aggs": {"best": {"top_hits": {"size": 1}}}}}
        }

    def test_top_hits_fit_memory(self) -> None:
        self.check_concurrent_searches(self.create_top_hits(), round_count=1)

    def test_rescored_top_hits_fit_memory(self) -> None:
        rescore = {"window_size": 1000, "query": {"rescore_query": {"term": {"brand": "1"}}}}
        self.check_concurrent_searches(self.create_top_hits() | {"rescore": rescore}, round_count=ROUND_COUNT)
        self.require_success("POST", "/shop/_search", self.create_top_hits() | {"rescore": rescore})

    def test_named_clauses_fit_memory(self) -> None:
        clauses = [{"match_all": {"_name": str(number)}} for number in range(1000)]
        body = {"size": 10_000, "_source": False, "query": {"bool": {"should": clauses}}}
        self.check_concurrent_searches(body, round_count=ROUND_COUNT)

    def check_collapsed_groups(self, group_count: int, round_count: int) -> None:
        query = {"bool": {"should": [{"match_all": {}}, {"terms": {"brand": USER_IDS}}]}}
        collapse = {"field": "brand", "inner_hits": {"name": "rows"}}
        self.check_concurrent_searches({"size": group_count, "query": query, "collapse": collapse}, round_count)

    def test_collapsed_groups_of_large_query_fit_memory(self) -> None:
        self.check_collapsed_groups(16, round_count=ROUND_COUNT)

    def test_all_collapsed_groups_of_large_query_fit_memory(self) -> None:
        self.check_collapsed_groups(200, round_count=1)
