"""The outcome of a rebuild that another one follows at once."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import ClusterTest, SetupError
from expected_failure import check_promise

REBUILD_COUNT = 20
TIMEOUT_SECONDS = 120


class ConsecutiveRebuildTest(ClusterTest):
    def collect_statuses(self, client_count: int) -> set[int]:
        """Returns the statuses of the started rebuilds. A client repeats its request while another one runs."""
        cluster = self.start_cluster()
        cluster.create_index("shop", 1, {"properties": {"price": {"type": "long"}}})
        cluster.write_rows("shop", range(10))
        statuses: list[int] = []
        deadline = time.monotonic() + TIMEOUT_SECONDS

        def run_rebuilds(type_name: str) -> None:
            body = {"mappings": {"properties": {"price": {"type": type_name}}}}
            while len(statuses) < REBUILD_COUNT and time.monotonic() < deadline:
                response = cluster.send_request("POST", "/_freshdex/rebuild/shop", body)
                if "has a running rebuild" not in str(response.body):
                    statuses.append(response.status)
                time.sleep(0.01)

        with ThreadPoolExecutor() as executor:
            list(executor.map(run_rebuilds, ["double", "integer"][:client_count]))
        if len(statuses) < REBUILD_COUNT:
            raise SetupError(f"expected {REBUILD_COUNT} rebuilds within {TIMEOUT_SECONDS} s, found {statuses}")
        return set(statuses)

    def test_rebuild_reports_its_outcome_although_another_one_follows(self) -> None:
        check_promise(self.collect_statuses(client_count=2), {200})

    def test_rebuilds_of_one_client_report_their_outcomes(self) -> None:
        self.assertEqual(self.collect_statuses(client_count=1), {200})
