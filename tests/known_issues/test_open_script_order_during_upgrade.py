"""A script that iterates a map through an upgraded node, while a node of release 0.3.0 is in the cluster."""

import os

from cluster_harness import ClusterTest, get_release_binary, load_concurrent_tests
from expected_failure import check_promise, expect_failure

load_tests = load_concurrent_tests

ROW = {"size": {"width": 1, "height": 2, "depth": 3}}


class MixedClusterOrderTest(ClusterTest):
    def check_keys(self, map_text: str, is_upgrading: bool) -> None:
        """The script must be refused, or store the result of OpenSearch 3.5."""
        cluster = self.create_cluster()
        if is_upgrading:
            cluster.binary = get_release_binary()
            cluster.start_node(1)
            cluster.wait_until_green()
            cluster.binary = os.environ["FRESHDEX_BINARY"]
        cluster.start_nodes()
        cluster.create_index("shop", mappings={"dynamic": False})
        script = {"source": f"ctx._source.keys = String.join(',', {map_text}.keySet())", "params": ROW}
        body = {"script": script, "scripted_upsert": True, "upsert": ROW}
        if cluster.send_request("POST", "/shop/_update/1", body).status != 400 or not is_upgrading:
            check_promise(cluster.fetch_json("GET", "/shop/_source/1")["keys"], "depth,width,height")

    def test_upsert_has_the_hash_order(self) -> None:
        self.check_keys("ctx._source.size", is_upgrading=False)

    def test_parameter_has_the_hash_order(self) -> None:
        self.check_keys("params.size", is_upgrading=False)

    @expect_failure
    def test_upsert_has_the_hash_order_during_an_upgrade(self) -> None:
        self.check_keys("ctx._source.size", is_upgrading=True)

    @expect_failure
    def test_parameter_has_the_hash_order_during_an_upgrade(self) -> None:
        self.check_keys("params.size", is_upgrading=True)
