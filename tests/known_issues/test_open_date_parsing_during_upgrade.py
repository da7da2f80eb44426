"""An upgraded node reads dates by the rules of version 5 while rows are still indexed by those of release 0.3.0."""

import os

from cluster_harness import Cluster, ClusterTest, get_release_binary, load_concurrent_tests
from expected_failure import check_promise, expect_failure

load_tests = load_concurrent_tests

UPGRADED_NODE, OLD_NODE = 0, 1


class MixedClusterDateTest(ClusterTest):
    def start_mixed_cluster(self) -> Cluster:
        cluster = self.create_cluster()
        cluster.binary = get_release_binary()
        cluster.start_node(OLD_NODE)
        cluster.wait_until_green()
        cluster.binary = os.environ["FRESHDEX_BINARY"]
        cluster.start_nodes()
        return cluster

    def check_term(self, node: int) -> None:
        cluster = self.start_mixed_cluster()
        cluster.create_index("shop", mappings={"properties": {"day": {"type": "date"}}})
        cluster.write_rows("shop", [0], node, day=-1.5)
        check_promise(cluster.fetch_json("POST", "/shop/_count", {"query": {"term": {"day": -1.5}}}, node)["count"], 1)

    def check_detection(self, node: int) -> None:
        cluster = self.start_mixed_cluster()
        cluster.create_index("shop", mappings={"dynamic_date_formats": ["date"]})
        check_promise(cluster.send_request("PUT", "/shop/_doc/1", {"month": "2024-02"}, node).status, 201)

    def test_old_node_finds_a_negative_fraction(self) -> None:
        self.check_term(OLD_NODE)

    def test_old_node_maps_a_month(self) -> None:
        self.check_detection(OLD_NODE)

    @expect_failure
    def test_upgraded_node_finds_a_negative_fraction(self) -> None:
        self.check_term(UPGRADED_NODE)

    def test_upgraded_node_maps_a_month(self) -> None:
        self.check_detection(UPGRADED_NODE)

    def test_accepted_null_value_is_valid(self) -> None:
        cluster = self.start_mixed_cluster()
        day = {"type": "date", "format": "date_optional_time", "null_value": "2024-2-9"}
        if cluster.send_request("PUT", "/shop", {"mappings": {"properties": {"day": day}}}).status != 400:
            check_promise(cluster.send_request("PUT", "/shop/_doc/1", {"day": None}).status, 201)
