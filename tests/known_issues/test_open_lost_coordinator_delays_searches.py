"""Searches after the loss of the coordinator's machine. A stopped process neither answers nor refuses a connection."""

import signal
import time

from cluster_harness import ClusterTest
from expected_failure import check_promise, expect_failure

FAILOVER_COUNT = 7
MAX_DELAY_SECONDS = 1.5


class LostCoordinatorTest(ClusterTest):
    @expect_failure
    def test_searches_resume_within_one_and_a_half_seconds(self) -> None:
        cluster = self.create_cluster(store_flags=["--put-latency=40ms..40ms", "--get-latency=40ms..40ms"])
        cluster.start_nodes(3)
        cluster.create_index("shop", 6, number_of_replicas=1)
        delays = []
        for _ in range(FAILOVER_COUNT):
            cluster.wait_until_green()
            time.sleep(2)
            victim = cluster.get_coordinator()
            gateway = (victim + 1) % 3
            for _ in range(12):
                cluster.write_rows("shop", range(60), gateway)
            cluster.processes[victim].send_signal(signal.SIGSTOP)
            start_time = time.monotonic()
            cluster.fetch_json("GET", "/shop/_count", node=gateway)
            delays.append(time.monotonic() - start_time)
            cluster.processes[victim].kill()
            cluster.processes[victim].wait()
            cluster.start_node(victim)
        check_promise([delay for delay in delays if delay > MAX_DELAY_SECONDS], [])
