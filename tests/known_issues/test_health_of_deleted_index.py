"""The health of one tenant's index does not name the deleted red index of another."""

import http.client
import json
from contextlib import closing

from cluster_harness import HOST, MANUAL_FLUSH, SETUP_TIMEOUT_SECONDS, Cluster, ClusterTest, require_result
from expected_failure import check_promise
from servers import Json

BATCH_COUNT = 8
OPERATOR_SECRET = "operator-secret-0123456789"
TENANT_SECRET = "tenant-secret-0123456789"


def fetch_with_key(cluster: Cluster, secret: str, method: str, path: str) -> Json:
    """Returns an empty result unless the status is 200."""
    with closing(http.client.HTTPConnection(HOST, cluster.ports[0][0], timeout=SETUP_TIMEOUT_SECONDS)) as connection:
        try:
            connection.request(method, path, headers={"Authorization": f"Bearer {secret}"})
        except ConnectionRefusedError:
            return {}
        response = connection.getresponse()
        return json.loads(response.read()) if response.status == 200 else {}


class HealthRevealsDeletedIndexTest(ClusterTest):
    def check_tenant_health(self, deletes_index: bool) -> None:
        cluster = self.start_cluster(MANUAL_FLUSH)
        cluster.create_index("shop-1")
        directory = cluster.create_index("billing", 2, history_retention="1h")
        for _ in range(BATCH_COUNT):
            cluster.write_rows("billing", range(20))
        cluster.kill_nodes()
        cluster.store.remove_objects(list(cluster.store.list_objects(f"{directory}0/wal/"))[-7:-2])
        cluster.flags = [MANUAL_FLUSH, f"--api-key=admin:{OPERATOR_SECRET}", f"--api-key=read[shop-*]:{TENANT_SECRET}"]
        cluster.restart_nodes()

        def fetch_health(secret: str, index_name: str = "*") -> Json:
            return fetch_with_key(cluster, secret, "GET", f"/_cluster/health/{index_name}")

        require_result(lambda: "repair-pending" in str(fetch_health(OPERATOR_SECRET)), "a repair marker")
        require_result(lambda: fetch_health(TENANT_SECRET, "shop-1").get("status") == "green", "a green index")
        if deletes_index:
            require_result(lambda: fetch_with_key(cluster, OPERATOR_SECRET, "DELETE", "/billing"), "a deletion")
        health = fetch_health(TENANT_SECRET, "shop-1")
        check_promise((health["status"], health.get("reasons", [])), ("green", []))

    def test_health_omits_a_foreign_deleted_index(self) -> None:
        self.check_tenant_health(deletes_index=True)

    def test_health_omits_a_foreign_red_index(self) -> None:
        self.check_tenant_health(deletes_index=False)
