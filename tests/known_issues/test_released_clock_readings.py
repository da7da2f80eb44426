"""Restores to a time of a history that release 0.3.0 has written."""

import os
import time

from cluster_harness import ENVIRONMENT, ClusterTest, format_current_time, get_release_binary, load_concurrent_tests
from expected_failure import check_promise
from test_open_backups import offset_wall_clock

load_tests = load_concurrent_tests


class ReleasedClockReadingTest(ClusterTest):
    def check_restore_after_clock_error(self, second_binary: str) -> None:
        """The second of three coordinators runs `second_binary`, and its wall clock is 600 s behind."""
        cluster = self.create_cluster()
        cluster.binary = get_release_binary()
        cluster.start_nodes()
        cluster.create_index("shop", history_retention="6h")
        cluster.write_rows("shop", range(10))
        time.sleep(3)
        time_text = format_current_time()
        time.sleep(3)
        cluster.fetch_json("POST", "/shop/_bulk", [{"delete": {"_id": str(row_id)}} for row_id in range(5)])
        cluster.kill_nodes(removes_caches=False)
        cluster.binary = second_binary
        offset_wall_clock(cluster, -600)
        cluster.start_nodes()
        cluster.write_rows("shop", [10])
        time.sleep(5)
        cluster.kill_nodes(removes_caches=False)
        cluster.environment = ENVIRONMENT
        cluster.restart_nodes()
        cluster.wait_until_green()
        time.sleep(3)
        response = cluster.send_request("POST", "/_freshdex/restore/shop/copy", {"time": time_text})
        # A refusal keeps the promise.
        if response.status != 400:
            check_promise(cluster.read_row_ids("copy"), set(range(10)))

    def test_clock_that_was_behind_before_the_upgrade_adds_no_write(self) -> None:
        self.check_restore_after_clock_error(get_release_binary())

    def test_clock_that_is_behind_at_the_upgrade_adds_no_write(self) -> None:
        self.check_restore_after_clock_error(os.environ["FRESHDEX_BINARY"])
