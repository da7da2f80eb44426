"""A small bulk of one index, while the node forecasts a bulk of expensive scripts of another one."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import ClusterTest, SetupError
from expected_failure import check_promise
from servers import Json

SCRIPT_COUNT = 50


class ForecastIsolationTest(ClusterTest):
    def check_small_bulk(self, action: str, body: Json) -> None:
        """The small bulk must take less than a quarter of the expensive one's time."""
        cluster = self.create_cluster(store_flags=["--put-latency=0ms..0ms", "--get-latency=0ms..0ms"])
        cluster.start_nodes()
        for name in "reports", "shop":
            cluster.create_index(name)
            cluster.write_rows(name, range(SCRIPT_COUNT))
        script = {"script": "while (true) { ctx._source.price += 1 }"}
        scripts = [line for key in range(SCRIPT_COUNT) for line in ({"update": {"_id": key}}, script)]
        small_bulk = [line for key in range(2) for line in ({action: {"_id": key}}, body)]
        with ThreadPoolExecutor(1) as executor:
            expensive_response = executor.submit(cluster.send_request, "POST", "/reports/_bulk", scripts)
            time.sleep(0.5)
            if expensive_response.done():
                raise SetupError("expected the bulk of scripts to take over 0.5 s")
            start_time = time.monotonic()
            cluster.fetch_json("POST", "/shop/_bulk", small_bulk)
            small_seconds = time.monotonic() - start_time
        check_promise(small_seconds < (time.monotonic() - start_time) / 4, True)

    def test_documents_do_not_wait_for_other_forecast(self) -> None:
        self.check_small_bulk("index", {"price": 7})

    def test_patches_do_not_wait_for_other_forecast(self) -> None:
        self.check_small_bulk("update", {"doc": {"price": 7}})
