"""Restores to a time in an outage that precedes or follows a wrong wall clock."""

import time
from datetime import UTC, datetime, timedelta

from cluster_harness import (
    ENVIRONMENT,
    Cluster,
    ClusterTest,
    SetupError,
    format_current_time,
    load_concurrent_tests,
)
from expected_failure import check_promise
from test_open_backups import offset_wall_clock

load_tests = load_concurrent_tests

LEAD = timedelta(seconds=45)


def check_restored_rows(cluster: Cluster, restore_time: str, expected_ids: range) -> None:
    cluster.fetch_json("POST", "/_freshdex/restore/shop/copy", {"time": restore_time})
    if (row_ids := cluster.read_row_ids("copy")) is None:
        raise SetupError("expected a search of the restored index to succeed")
    check_promise(row_ids, set(expected_ids))


class OutageRestoreTest(ClusterTest):
    def start_and_kill_node(self) -> Cluster:
        cluster = self.start_cluster()
        cluster.create_index("shop", history_retention="6h")
        cluster.write_rows("shop", range(5))
        cluster.kill_nodes(removes_caches=False)
        return cluster

    def check_outage_after_wrong_clock(self, offset_seconds: int) -> None:
        """A clock that is `LEAD` ahead shows the time of the restore after its last write."""
        cluster = self.start_and_kill_node()
        offset_wall_clock(cluster, offset_seconds)
        cluster.start_nodes()
        cluster.write_rows("shop", range(5, 10))
        restore_time = datetime.now(UTC) + LEAD + timedelta(seconds=2)
        # A lease renewal must store a measured interval that includes `restore_time`.
        time.sleep(6)
        cluster.kill_nodes(removes_caches=False)
        cluster.environment = ENVIRONMENT
        cluster.start_nodes()
        cluster.write_rows("shop", range(10, 15))
        cluster.kill_nodes(removes_caches=False)
        remaining_seconds = (restore_time - datetime.now(UTC)).total_seconds()
        if remaining_seconds < 2:
            raise SetupError(f"expected the last write 2 s before the restore time, found {remaining_seconds} s")
        time.sleep(remaining_seconds + 2)
        cluster.start_nodes()
        check_restored_rows(cluster, restore_time.isoformat(timespec="milliseconds"), range(15))

    def test_restore_to_an_outage_that_a_fast_clock_had_shown_has_all_earlier_writes(self) -> None:
        self.check_outage_after_wrong_clock(LEAD.seconds)

    def check_outage_before_wrong_clock(self, offset_seconds: int) -> None:
        cluster = self.start_and_kill_node()
        # The outage must exceed the lead of the lease's clock limit.
        time.sleep(15)
        restore_time = format_current_time()
        time.sleep(2)
        offset_wall_clock(cluster, offset_seconds)
        cluster.start_nodes()
        cluster.write_rows("shop", range(5, 10))
        cluster.kill_nodes(removes_caches=False)
        cluster.environment = ENVIRONMENT
        cluster.start_nodes()
        check_restored_rows(cluster, restore_time, range(5))

    def test_restore_to_an_outage_has_no_write_of_a_later_clock_that_was_behind(self) -> None:
        self.check_outage_before_wrong_clock(-600)
