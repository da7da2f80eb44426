"""The threshold of `FreshdexSearchLatencyHigh` exceeds the GET of the store that each read waits for."""

import re
import time
from pathlib import Path

from cluster_harness import ClusterTest
from expected_failure import check_promise

ALERTS_PATH = Path(__file__).parents[2] / "docs" / "alerts.yml"
REQUEST_COUNT = 21


class SearchAlertTest(ClusterTest):
    def test_get_of_idle_cluster_is_below_threshold(self) -> None:
        rule = ALERTS_PATH.read_text().partition("alert: FreshdexSearchLatencyHigh")[2]
        threshold_seconds = float(re.findall(r"\) > ([\d.]+)", rule)[0])
        # The median of the store's `s3` latency.
        cluster = self.create_cluster(store_flags=["--get-latency=30ms..30ms"])
        cluster.start_nodes(2)
        cluster.create_index("shop")
        cluster.write_rows("shop", [1])
        durations = []
        for _ in range(REQUEST_COUNT):
            start_time = time.monotonic()
            cluster.fetch_json("GET", "/shop/_doc/1")
            durations.append(time.monotonic() - start_time)
        check_promise(sorted(durations)[REQUEST_COUNT // 2] <= threshold_seconds, True)
