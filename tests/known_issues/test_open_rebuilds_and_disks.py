"""Rebuilds during a change of the mapping, full caches, and denied uploads."""

import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from cluster_harness import (
    SETUP_TIMEOUT_SECONDS,
    Cluster,
    ClusterTest,
    SetupError,
    create_bulk,
    encode_store_error,
    load_concurrent_tests,
    poll_result,
    repeat_test,
    require_result,
)
from expected_failure import check_promise
from servers import Json

load_tests = load_concurrent_tests

ROW_COUNT = 5000
TASK_PATH = "/_freshdex/rebuild/shop"


def create_mappings(ignore_above: int, **parameters: str) -> Json:
    fields = {"raw": {"type": "keyword", "ignore_above": ignore_above}}
    return {"properties": {"title": {"type": "text", "fields": fields, **parameters}}}


def start_rebuild(cluster: Cluster, mappings: Json) -> None:
    cluster.fetch_json("POST", f"{TASK_PATH}?wait_for_completion=false", {"mappings": mappings})


def send_bulk(cluster: Cluster, row_ids: range) -> bool:
    """Returns whether every row was acknowledged."""
    response = cluster.send_request("POST", "/shop/_bulk", create_bulk(row_ids, {"blob_bytes": 50_000}))
    return response.status == 200 and not response.body["errors"]


def fill_cache(cluster: Cluster, row_ids: range) -> None:
    """Writes rows until they are refused. Their bulks are too small for a reservation, so they fill the cache."""
    for start in range(0, len(row_ids), 40):
        if not poll_result(partial(send_bulk, cluster, row_ids[start : start + 40]), 3):
            return


def check_deletes_on_full_cache(cluster: Cluster) -> None:
    """Fills a cache of 40 MiB that has 24 MiB of rows, with bulks that reserve nothing and arrive at once."""
    bulks = [range(first_id, first_id + 40) for first_id in range(2000, 2640, 40)]
    with ThreadPoolExecutor(len(bulks)) as pool:
        list(pool.map(partial(send_bulk, cluster), bulks))
    fill_cache(cluster, range(3000, 3640))
    check_promise(send_bulk(cluster, range(4000, 4001)), False)
    for row_id in range(30):
        check_promise(cluster.send_request("DELETE", f"/shop/_doc/{row_id}").status, 200)
        time.sleep(1)


def get_visited_count(cluster: Cluster) -> int:
    return int(cluster.fetch_json("GET", TASK_PATH)["task"]["status"].get("visited", 0))


def check_writes_resume(cluster: Cluster) -> None:
    def accepts_writes() -> bool:
        return cluster.send_request("PUT", "/shop/_doc/1", {"title": "lamp"}, timeout_seconds=15).status == 200

    check_promise(poll_result(accepts_writes, 60, 1), True)


class RebuildTest(ClusterTest):
    def start_text_rebuild(self, row_count: int) -> Cluster:
        """The cache has 40 MiB, of which 1,000 rows take 2.7 MiB before the rebuild."""
        self.require_mounts()
        cluster = self.create_cluster()
        cluster.cache_mib = 40
        cluster.start_nodes()
        cluster.create_index("shop", 1, {"dynamic": False, "properties": {"title": {"type": "text"}}})
        for first_id in range(0, row_count, 500):
            lines: list[Json] = []
            for row_id in range(first_id, first_id + 500):
                lines += create_bulk([row_id], {"title": os.urandom(400).hex(" ", 5)})
            cluster.fetch_json("POST", "/shop/_bulk", lines)
        cluster.fetch_json("POST", "/shop/_flush")
        start_rebuild(cluster, {"properties": {"title": {"type": "text", "analyzer": "whitespace"}}})
        return cluster

    def test_repeated_parameter_of_a_rebuilt_field_keeps_its_later_value(self) -> None:
        cluster, title = self.start_cluster(), "a desk lamp of brass"
        cluster.create_index("shop", 1, create_mappings(10))
        cluster.write_rows("shop", [1], title="lamp")
        cluster.fetch_json("POST", "/_freshdex/merges/pause")
        start_rebuild(cluster, create_mappings(10, analyzer="english"))
        cluster.fetch_json("PUT", "/shop/_mapping", create_mappings(100))
        cluster.write_rows("shop", [2], title=title)
        cluster.fetch_json("POST", "/_freshdex/merges/resume")
        require_result(lambda: cluster.fetch_json("GET", TASK_PATH).get("response"), "a completed rebuild")
        check_promise(cluster.fetch_json("POST", "/shop/_count", {"query": {"term": {"title.raw": title}}})["count"], 1)

    @repeat_test
    def test_writes_resume_if_the_cache_fills_after_the_switch(self) -> None:
        """The old values take 12 MiB of the cache, and the further rows 10 MiB."""
        cluster = self.start_text_rebuild(ROW_COUNT)

        def has_switched() -> bool:
            return "whitespace" in str(cluster.fetch_json("GET", "/shop/_mapping"))

        def has_visited_all_rows() -> bool:
            return get_visited_count(cluster) == ROW_COUNT or has_switched()

        poll_result(has_visited_all_rows, SETUP_TIMEOUT_SECONDS, 0.005)
        # The pause only holds the task between its passes.
        cluster.fetch_json("POST", "/_freshdex/merges/pause")
        require_result(has_switched, "the new mapping")
        for first_id, row_count in (ROW_COUNT, 80), (2 * ROW_COUNT, 320):
            cluster.fetch_json("POST", "/shop/_flush")
            fill_cache(cluster, range(first_id, first_id + row_count))
        cluster.fetch_json("POST", "/shop/_flush")
        cluster.wait_for_reason("writes are refused")
        if cluster.fetch_json("GET", TASK_PATH)["completed"]:
            raise SetupError("expected a running task while merges are paused")
        cluster.fetch_json("POST", "/_freshdex/merges/resume")
        check_writes_resume(cluster)

    @repeat_test
    def test_writes_resume_after_the_cancellation_of_a_rebuild_on_a_full_cache(self) -> None:
        """The rows take 22 MiB of the cache, the further rows 6 MiB, and the pending field at least 7 MiB."""
        cluster = self.start_text_rebuild(8000)
        poll_result(lambda: get_visited_count(cluster) >= 3000, SETUP_TIMEOUT_SECONDS, 0.02)
        fill_cache(cluster, range(8000, 8260))
        cluster.wait_for_reason("no dead bytes")
        task_number = cluster.fetch_json("GET", TASK_PATH)["task"]["id"]
        cluster.fetch_json("POST", f"/_tasks/rebuild:{task_number}/_cancel")
        check_writes_resume(cluster)


class FullCacheTest(ClusterTest):
    def start_small_node(self) -> Cluster:
        """The cache has 40 MiB, of which 1,000 rows of `send_bulk` take 24 MiB."""
        self.require_mounts()
        cluster = self.create_cluster()
        cluster.cache_mib = 40
        cluster.start_nodes()
        cluster.create_index("shop", 1, {"dynamic": False})
        return cluster

    def send_oversized_bulk(self) -> Cluster:
        cluster = self.start_small_node()
        for first_id in range(0, 1000, 40):
            cluster.write_rows("shop", range(first_id, first_id + 40), blob_bytes=50_000)
        cluster.fetch_json("POST", "/shop/_flush")
        if poll_result(lambda: send_bulk(cluster, range(1000, 1700)), 10):
            poll_result(cluster.get_reasons, 15)
        return cluster

    @repeat_test
    def test_bulk_that_exceeds_the_free_space_blocks_no_later_write(self) -> None:
        check_writes_resume(self.send_oversized_bulk())

    @repeat_test
    def test_deletes_succeed_after_a_bulk_that_exceeds_the_free_space(self) -> None:
        check_deletes_on_full_cache(self.send_oversized_bulk())


class FailingJobTest(ClusterTest):
    def test_health_names_a_flush_whose_upload_is_denied(self) -> None:
        self.check_denied_flush("/files/")

    def test_health_names_a_flush_whose_manifest_is_denied(self) -> None:
        self.check_denied_flush("/manifest")

    def check_denied_flush(self, denied_path: str) -> None:
        has_rows = self.create_event()
        cluster, is_denied = self.create_cluster(), self.create_event()

        def deny_puts(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method != "PUT" or denied_path not in path or not has_rows.is_set():
                return forward_request()
            is_denied.set()
            return encode_store_error(403, "AccessDenied")

        cluster.intercept_requests(deny_puts)
        cluster.start_nodes()
        cluster.create_index("shop")
        cluster.write_rows("shop", range(100))
        has_rows.set()
        cluster.send_request("POST", "/shop/_flush", timeout_seconds=5)
        require_result(is_denied.is_set, "a denied upload")
        check_promise(poll_result(lambda: "maintenance is blocked" in cluster.get_reasons(), 45), True)
