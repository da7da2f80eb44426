"""A bulk of scalar patches of the second field of `index.sort.field`, whose first field has many values."""

from cluster_harness import ClusterTest
from expected_failure import check_promise
from servers import Json

ROW_COUNT = 500
PATCH_COUNT = 20_000


class SortIndexBulkTest(ClusterTest):
    def check_patches(self, **settings: Json) -> None:
        """The bulk must be applied or refused as a whole."""
        cluster = self.create_cluster()
        cluster.memory_mib = 1024
        cluster.start_nodes()
        mappings = {"properties": {"stores": {"type": "keyword"}, "price": {"type": "long"}}}
        cluster.create_index("shop", 1, mappings, **settings)
        stores = [f"s{number}" for number in range(2000)]
        for first_id in range(0, ROW_COUNT, 100):
            cluster.write_rows("shop", range(first_id, first_id + 100), stores=stores)
        cluster.fetch_json("POST", "/shop/_flush")
        lines: list[Json] = []
        for number in range(PATCH_COUNT):
            lines += [{"update": {"_id": number % ROW_COUNT}}, {"doc": {"price": ROW_COUNT + number}}]
        response = cluster.send_request("POST", "/shop/_bulk?filter_path=items.*.status", lines)
        if response.status not in (413, 429):
            check_promise({item["update"]["status"] for item in response.body["items"]}, {200})

    def test_patches_without_sort_index_are_atomic(self) -> None:
        self.check_patches()

    def test_patches_with_sort_index_are_atomic(self) -> None:
        self.check_patches(sort={"field": ["stores", "price"]})
