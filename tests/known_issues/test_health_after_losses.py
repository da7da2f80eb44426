"""Health stays yellow without standbys after the loss of two of three nodes."""

from cluster_harness import ClusterTest, require_result
from expected_failure import check_promise


class GreenWithoutStandbyTest(ClusterTest):
    def test_health_is_yellow_after_loss_of_two_of_three_nodes(self) -> None:
        cluster = self.create_cluster()
        cluster.start_nodes(3)
        cluster.fetch_json("PUT", "/shop", {"settings": {"number_of_shards": 2}})
        cluster.wait_until_green()
        for node in 1, 2:
            cluster.processes[node].kill()

        def find_health() -> str | None:
            health = cluster.get_health()
            is_settled = health.get("number_of_nodes") == 1 and health["status"] != "red"
            return health["status"] if is_settled else None

        check_promise(require_result(find_health, "a cluster of one node that serves"), "yellow")
