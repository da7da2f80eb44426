"""A loss in a pool of release 0.3.0 that neither the store nor that release's caches show."""

from cluster_harness import repeat_test
from expected_failure import expect_failure
from released_pools import PoolTestCase, check_caches_prove_a_lost_end


class PoolTest(PoolTestCase):
    @expect_failure
    @repeat_test
    def test_intact_caches_prove_the_loss_of_a_pools_end(self) -> None:
        check_caches_prove_a_lost_end(self.start_release())
