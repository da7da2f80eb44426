"""Small patches of small rows, each of which rewrites eight groups of nearly 2 KiB."""

from cluster_harness import ClusterTest
from expected_failure import check_promise
from servers import Json

GROUP_COUNT = 8
PATCH_COUNT = 4000


class ManyGroupsTest(ClusterTest):
    def test_patches_of_many_groups_are_atomic(self) -> None:
        """With 32 shards, each has the lowest output limit."""
        cluster = self.create_cluster()
        cluster.memory_mib = 512
        cluster.start_nodes()
        names = [f"{prefix}{number}" for prefix in "ab" for number in range(GROUP_COUNT)]
        field = {"type": "object", "enabled": False}
        cluster.create_index("shop", 32, {"properties": dict.fromkeys(names, field)})
        cluster.fetch_json("PUT", "/shop/_doc/0", dict.fromkeys(names[GROUP_COUNT:], "x" * 2000))

        def create_patches(patch_count: int) -> list[Json]:
            patches = [{"doc": dict.fromkeys(names[:GROUP_COUNT], "ny"[number % 2])} for number in range(patch_count)]
            return [line for patch in patches for line in ({"update": {"_id": 0}}, patch)]

        lines = create_patches(PATCH_COUNT)
        # Its forecast shows the gateway that the shard has no large row.
        cluster.fetch_json("POST", "/shop/_bulk", create_patches(20))
        response = cluster.fetch_json("POST", "/shop/_bulk?filter_path=items.*.status", lines)
        check_promise({item["update"]["status"] for item in response["items"]}, {200})
