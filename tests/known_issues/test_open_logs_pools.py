"""Acknowledged writes that a pool of release 0.3.0 does not replay after the store has lost objects."""

from cluster_harness import load_concurrent_tests, repeat_test
from expected_failure import check_promise, expect_failure
from released_pools import PoolTestCase, check_caches_prove_a_lost_end, write_into_drained_pool

load_tests = load_concurrent_tests

RECOVERY_TIMEOUT_SECONDS = 30


class PoolTest(PoolTestCase):
    @expect_failure
    @repeat_test
    def test_intact_caches_prove_the_loss_of_a_pools_end(self) -> None:
        check_caches_prove_a_lost_end(self.start_release())

    @expect_failure
    @repeat_test
    def test_write_into_a_drained_pool_is_replayed(self) -> None:
        cluster = self.start_release(node_count=3)
        names, _, _ = write_into_drained_pool(cluster)
        for name in names:
            check_promise(cluster.read_row_ids(name, RECOVERY_TIMEOUT_SECONDS), {0, 1})
