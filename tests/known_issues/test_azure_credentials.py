"""A node renews a rejected token, and accepts each form of Azure's connection string."""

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
from expected_failure import check_promise

load_tests = load_concurrent_tests


def send_bulk(cluster: Cluster, row_ids: range, **fields: int) -> bool:
    """Returns whether every row was acknowledged."""
    response = cluster.send_request("POST", "/shop/_bulk", create_bulk(row_ids, fields), timeout_seconds=15)
    return response.status == 200 and not response.body["errors"]


class AzureCredentialTest(ClusterTest):
    def create_azure_cluster(self) -> tuple[Cluster, AzureMock]:
        mock, cluster = self.enterContext(AzureMock()), self.create_cluster()
        cluster.store_url, cluster.store_port = "az://freshdex/main", mock.server_port
        cluster.environment = {"PATH": ENVIRONMENT["PATH"], "AZURE_ALLOW_HTTP": "true"}
        return cluster, mock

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

    def test_connection_string_with_a_sas_needs_no_account_name(self) -> None:
        cluster, mock = self.create_azure_cluster()
        signature = f"sv=2023-11-03&sr=c&sp=rwdl&sig={SAS_SIGNATURE}"
        connection_string = f"BlobEndpoint=http://{HOST}:{mock.server_port};SharedAccessSignature={signature}"
        cluster.environment["AZURE_STORAGE_CONNECTION_STRING"] = connection_string
        cluster.start_node()
        require_result(lambda: cluster.processes[0].poll() is not None or cluster.is_green(), "an exit or green health")
        check_promise(cluster.processes[0].returncode, None)
