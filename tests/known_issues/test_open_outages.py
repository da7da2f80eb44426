"""Outages that do not end, and monitoring that misleads the operator."""

import re
import time

from azure_mock import SAS_SIGNATURE, AzureMock
from cluster_harness import (
    ENVIRONMENT,
    HOST,
    Cluster,
    ClusterTest,
    create_bulk,
    load_concurrent_tests,
    poll_result,
    require_result,
)
from expected_failure import check_promise, expect_failure

load_tests = load_concurrent_tests

ROW_BYTES = 50_000


def send_bulk(cluster: Cluster, row_ids: range, **fields: int) -> bool:
    """Returns whether every row was acknowledged."""
    response = cluster.send_request("POST", "/shop/_bulk", create_bulk(row_ids, fields), timeout_seconds=15)
    return response.status == 200 and not response.body["errors"]


class FullCacheTest(ClusterTest):
    def start_nodes(self, *cache_sizes_mib: int) -> Cluster:
        self.require_mounts()
        cluster = self.create_cluster()
        for node, cluster.cache_mib in enumerate(cache_sizes_mib):
            cluster.start_node(node)
        cluster.wait_until_green()
        cluster.create_index("shop", 3, {"dynamic": False}, number_of_replicas=1)
        cluster.wait_until_green()
        return cluster

    def test_standby_that_outgrows_a_small_cache_moves(self) -> None:
        """Each shard grows to 35 MiB."""
        cluster = self.start_nodes(600, 600, 50)
        for first_id in range(0, 4200, 100):
            cluster.write_rows("shop", range(first_id, first_id + 100), blob_bytes=ROW_BYTES)
            if first_id % 600 == 500:
                cluster.fetch_json("POST", "/shop/_flush")

        def is_green_for_ten_seconds() -> bool:
            return not poll_result(lambda: not cluster.is_green(), 10, 1)

        check_promise(poll_result(is_green_for_ten_seconds, 300, 1), True)

    def test_added_node_ends_the_refusals_of_full_caches(self) -> None:
        cluster, row_count = self.start_nodes(60, 60, 60), 0

        def write_new_rows() -> bool:
            return send_bulk(cluster, range(row_count, row_count + 100), blob_bytes=ROW_BYTES)

        while poll_result(write_new_rows, 20, 1):
            row_count += 100
        cluster.cache_mib = 900
        cluster.start_node(3)
        check_promise(poll_result(write_new_rows, 300, 2), True)


class AzureCredentialTest(ClusterTest):
    def create_azure_cluster(self) -> tuple[Cluster, AzureMock]:
        mock, cluster = self.enterContext(AzureMock()), self.create_cluster()
        cluster.store_url, cluster.store_port = "az://freshdex/main", mock.server_port
        cluster.environment = {"PATH": ENVIRONMENT["PATH"], "AZURE_ALLOW_HTTP": "true"}
        return cluster, mock

    @expect_failure
    def test_node_renews_a_token_that_the_store_rejects(self) -> None:
        cluster, mock = self.create_azure_cluster()
        names = "AZURE_STORAGE_ACCOUNT_NAME", "AZURE_CLIENT_ID", "AZURE_TENANT_ID", "AZURE_CLIENT_SECRET"
        cluster.environment |= dict.fromkeys(names, "test") | {
            "AZURE_AUTHORITY_HOST": f"http://{HOST}:{mock.server_port}"
        }
        cluster.start_nodes()
        cluster.create_index("shop")
        cluster.write_rows("shop", [0])
        mock.authorizations.clear()
        check_promise(poll_result(lambda: send_bulk(cluster, range(1)), 60), True)

    @expect_failure
    def test_connection_string_with_a_sas_needs_no_account_name(self) -> None:
        cluster, mock = self.create_azure_cluster()
        signature = f"sv=2023-11-03&sr=c&sp=rwdl&sig={SAS_SIGNATURE}"
        connection_string = f"BlobEndpoint=http://{HOST}:{mock.server_port};SharedAccessSignature={signature}"
        cluster.environment["AZURE_STORAGE_CONNECTION_STRING"] = connection_string
        cluster.start_node()
        require_result(lambda: cluster.processes[0].poll() is not None or cluster.is_green(), "an exit or green health")
        check_promise(cluster.processes[0].returncode, None)


class CorruptObjectTest(ClusterTest):
    def restart_with_corrupt_manifest(self) -> Cluster:
        cluster = self.start_cluster()
        directory = cluster.create_index("shop")
        cluster.write_rows("shop", range(10))
        cluster.fetch_json("POST", "/shop/_flush")
        cluster.kill_nodes()
        cluster.store.corrupt_objects(cluster.store.list_objects(directory, "/manifest"))
        cluster.restart_nodes()
        cluster.wait_for_reason("corrupt")
        time.sleep(10)
        return cluster

    @expect_failure
    def test_corrupt_manifest_counts_as_a_corrupt_object(self) -> None:
        metrics = self.restart_with_corrupt_manifest().fetch_json("GET", "/metrics")
        [count] = re.findall(r"^freshdex_corrupt_objects_total (\d+)", metrics, re.MULTILINE)
        check_promise(int(count) > 0, True)

    @expect_failure
    def test_shard_that_cannot_open_is_not_listed_as_started(self) -> None:
        cluster = self.restart_with_corrupt_manifest()

        def is_started() -> bool:
            return any(row["state"] == "STARTED" for row in cluster.fetch_json("GET", "/_cat/shards?format=json"))

        check_promise(poll_result(is_started, 30), False)
