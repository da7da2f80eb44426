"""A rebuild that enables an object while a node of release 0.3.0 is in the cluster."""

import os

from cluster_harness import ClusterTest, get_release_binary
from expected_failure import check_promise, expect_failure


class UpgradeRebuildTest(ClusterTest):
    @expect_failure
    def test_search_misses_no_stored_value_of_an_enabled_object(self) -> None:
        cluster = self.create_cluster()
        cluster.binary = get_release_binary()
        cluster.start_node(1)
        cluster.wait_until_green()
        cluster.binary = os.environ["FRESHDEX_BINARY"]
        cluster.start_nodes()
        cluster.create_index("shop", 1, {"properties": {"details": {"type": "object", "enabled": False}}})
        cluster.write_rows("shop", [0], details={"stock": 1})
        body = {"mappings": {"properties": {"details": {"type": "object"}}}}
        cluster.send_request("POST", "/_freshdex/rebuild/shop", body)
        response = cluster.send_request("POST", "/shop/_count", {"query": {"term": {"details.stock": 1}}})
        if response.status != 400:
            check_promise(response.body["count"], 1)
