"""A cluster at version 4 restores a snapshot that a cluster at version 5 has stored."""

from cluster_harness import (
    Cluster,
    ClusterTest,
    SetupError,
    get_release_binary,
    load_concurrent_tests,
    poll_result,
    repeat_test,
)
from expected_failure import check_promise

load_tests = load_concurrent_tests

RECOVERY_TIMEOUT_SECONDS = 20
OLD_NODES = (0, 1)
UPGRADED_NODE = 2


class RestoreDuringUpgradeTest(ClusterTest):
    def serves_after_restore(self, analyzer: str) -> bool:
        """Returns whether node 0, of release 0.3.0, writes to another index after the restore."""
        source = self.start_cluster()
        source.create_index("articles", mappings={"properties": {"title": {"type": "text", "analyzer": analyzer}}})
        source.write_rows("articles", range(5), title="lampe")
        source.register_repository()
        source.create_snapshot()

        cluster = Cluster(source.store, name="upgrading")
        cluster.binary = get_release_binary()
        cluster.start_nodes(2)
        cluster.create_index("shop", number_of_replicas=1)
        cluster.write_rows("shop", range(5))
        cluster.register_repository()
        cluster.binary = source.binary
        cluster.start_node(UPGRADED_NODE)
        cluster.wait_until_green()
        cluster.binary = get_release_binary()
        # The upgraded node becomes the coordinator. The version does not rise for 10 minutes after a node has left.
        for node in OLD_NODES:
            cluster.processes[node].terminate()
            cluster.processes[node].wait()
        for node in OLD_NODES:
            cluster.start_node(node)
        cluster.wait_until_green()
        status = cluster.fetch_json("GET", "/_freshdex/shards")
        if (status["coordinator"], status["cluster_version"]) != (f"node-{UPGRADED_NODE}", 4):
            raise SetupError(f"expected the upgraded coordinator at cluster version 4, found {status}")

        path = "/_snapshot/backups/monday/_restore?wait_for_completion=true"
        response = cluster.send_request("POST", path, node=UPGRADED_NODE)
        self.assertIn("needs cluster version 5", str(response.body))
        self.assertEqual(response.status, 400)
        self.assertEqual(cluster.send_request("POST", path, node=OLD_NODES[0]).status, 404)
        self.assertEqual(cluster.send_request("GET", "/articles").status, 404)

        def write_row() -> bool:
            return cluster.send_request("PUT", "/shop/_doc/0", {"price": 1}, timeout_seconds=12).status == 200

        return poll_result(write_row, RECOVERY_TIMEOUT_SECONDS)

    @repeat_test
    def test_old_node_serves_after_the_restore_of_a_danish_field(self) -> None:
        check_promise(self.serves_after_restore("danish"), True)
