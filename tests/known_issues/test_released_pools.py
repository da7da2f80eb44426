"""Lost objects of the pools that release 0.3.0 has written. The binary under test runs after the first crash."""

import os
import time

from cluster_harness import (
    SetupError,
    check_loss_is_reported,
    load_concurrent_tests,
    poll_result,
    repeat_test,
    require_result,
)
from expected_failure import check_promise
from released_pools import (
    SETTLE_SECONDS,
    PoolTestCase,
    accept_repair,
    check_caches_prove_a_lost_end,
    join_pool,
    list_segments,
    read_manifests,
    write_into_drained_pool,
    write_single_rows,
)

load_tests = load_concurrent_tests


class PoolTest(PoolTestCase):
    @repeat_test
    def test_write_into_a_drained_pool_is_kept_and_reported(self) -> None:
        cluster = self.start_release(node_count=3)
        names, directory, paths = write_into_drained_pool(cluster)
        for name in names:
            if cluster.read_row_ids(name) != {0, 1}:
                cluster.wait_for_reason(rf"\[{name}\].*{directory.removeprefix(f'{cluster.directory}/')}")
                check_promise(paths - list_segments(cluster), set())

    @repeat_test
    def test_documented_repair_of_a_pool_recovers_its_writes(self) -> None:
        cluster = self.start_release()
        store = cluster.store
        join_pool(cluster, "other-0")
        time.sleep(SETTLE_SECONDS)
        cluster.write_rows("other-0", [1])
        earlier_paths = write_single_rows(cluster, range(1, 11))
        cluster.kill_nodes(removes_caches=False)
        lost_objects = store.remove_objects(list_segments(cluster) - earlier_paths)
        cluster.restart_nodes()
        require_result(lambda: store.list_objects(self.directory, "/repair-pending"), "a repair marker")
        # Release 0.3.0 would have drained the pool within a minute.
        poll_result(lambda: store.list_objects(f"{cluster.directory}/pools/", "/drained"), 70)
        store.put_objects(reversed(lost_objects))
        accept_repair(cluster)
        check_promise(cluster.read_row_ids("shop", 60), set(range(11)))

    @repeat_test
    def test_pool_that_is_restored_in_name_order_keeps_its_writes(self) -> None:
        cluster = self.start_release()
        write_single_rows(cluster, range(1, 11))
        cluster.kill_nodes()
        lost_objects = cluster.store.remove_objects(path for path in list_segments(cluster) if "/pools/" in path)
        cluster.restart_nodes()
        cluster.wait_for_reason("pools/|/wal/")
        cluster.store.put_objects(lost_objects[:5])
        cluster.read_row_ids("shop", 30)
        cluster.store.put_objects(lost_objects[5:])
        accept_repair(cluster)
        check_promise(cluster.read_row_ids("shop", 60), set(range(11)))

    @repeat_test
    def test_pool_objects_that_return_after_the_seal_are_reported(self) -> None:
        cluster = self.start_release()
        write_single_rows(cluster, range(1, 2))
        earlier_paths = write_single_rows(cluster, range(2, 11))
        cluster.kill_nodes()
        lost_objects = cluster.store.remove_objects(list_segments(cluster) - earlier_paths)
        cluster.restart_nodes()
        require_result(lambda: cluster.read_row_ids("shop") == {0, 1}, "rows 0 and 1 after the loss")
        time.sleep(10)
        cluster.store.put_objects(reversed(lost_objects))
        first_path = lost_objects[0][0]

        def is_reported() -> bool:
            return first_path.removeprefix(f"{cluster.directory}/") in cluster.get_reasons()

        poll_result(lambda: is_reported() or not cluster.store.get_object(first_path), 130, 1)
        check_promise(is_reported(), True)

    @repeat_test
    def test_intact_caches_prove_the_loss_of_an_end_without_a_pool(self) -> None:
        check_caches_prove_a_lost_end(self.start_with_indexes(os.environ["FRESHDEX_BINARY"]))

    @repeat_test
    def test_loss_of_a_pools_end_does_not_tear_a_bulk(self) -> None:
        cluster = self.start_release(node_count=2, shard_count=2)
        owner, other_owner = (manifest["owner"] for manifest in read_manifests(cluster, self.directory))
        if owner == other_owner:
            raise SetupError(f"expected two owners, found {owner} for both shards")
        time.sleep(SETTLE_SECONDS)
        cluster.write_rows("shop", range(1, 40))
        time.sleep(SETTLE_SECONDS)
        earlier_paths = list_segments(cluster)
        cluster.write_rows("shop", range(40, 80))
        time.sleep(SETTLE_SECONDS)
        cluster.kill_nodes()
        directories = f"{self.directory}0/", f"{cluster.directory}/pools/{owner:016x}/"
        new_paths = list_segments(cluster) - earlier_paths
        cluster.store.remove_objects(path for path in new_paths if path.startswith(directories))
        cluster.restart_nodes()
        check_loss_is_reported(cluster, set(range(80)))

    @repeat_test
    def test_loss_of_a_pools_empty_newest_object_names_no_collected_object(self) -> None:
        cluster = self.start_release()
        write_single_rows(cluster, range(1, 2))
        # The writer deletes the pool's first object once a later one has a higher start.
        poll_result(lambda: not cluster.store.list_objects(f"{cluster.directory}/pools/", "/000000000000"), 30)
        cluster.kill_nodes()
        [(lost_path, _)] = cluster.store.remove_objects([max(list_segments(cluster))])
        cluster.restart_nodes()
        require_result(lambda: "is missing" in cluster.get_reasons() or cluster.is_green(), "a result of the recovery")
        if lost_path.removeprefix(f"{cluster.directory}/") not in cluster.get_reasons():
            check_promise(cluster.read_row_ids("shop", 20), {0, 1})
