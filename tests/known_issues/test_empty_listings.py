"""Collectors that trust a wrongly empty listing of the store."""

import re
import time
from collections.abc import Callable

from cluster_harness import (
    MANUAL_FLUSH,
    ClusterTest,
    encode_store_error,
    format_current_time,
    load_concurrent_tests,
    poll_result,
)
from expected_failure import check_promise
from servers import Json

load_tests = load_concurrent_tests

EMPTY_LISTING = b"<ListBucketResult><KeyCount>0</KeyCount><IsTruncated>false</IsTruncated></ListBucketResult>"
COLLECTION_SECONDS = 10


def remove_listed_objects(response: bytes) -> bytes:
    """Keeps the store's headers, because a node repeats a request whose response has no request id."""
    headers = re.sub(rb"(?i)content-length: \d+", b"content-length: %d" % len(EMPTY_LISTING), response)
    return headers.partition(b"\r\n\r\n")[0] + b"\r\n\r\n" + EMPTY_LISTING


class EmptyListingTest(ClusterTest):
    def check_history(self, method: str, path: str, body: Json, has_fault: bool) -> None:
        """The request of `method`, `path` and `body` retires the index `shop`."""
        is_armed, has_failed = self.create_event(), self.create_event()
        is_collecting = self.create_event()

        def empty_one_listing(_method: str, request_path: str, forward_request: Callable[[], bytes]) -> bytes:
            if is_armed.is_set() and "list-type=2" in request_path:
                if request_path.endswith(directory.removeprefix("freshdex/")):
                    is_collecting.set()
                elif is_collecting.is_set() and request_path.endswith("/history/") and has_fault:
                    is_armed.clear()
                    has_failed.set()
                    return remove_listed_objects(forward_request())
            return forward_request()

        cluster = self.create_cluster(MANUAL_FLUSH)
        cluster.intercept_requests(empty_one_listing)
        cluster.start_nodes()
        directory = cluster.create_index("shop", history_retention="1h")
        cluster.write_rows("shop", range(20))
        time.sleep(1.1)
        restore_time = format_current_time()
        time.sleep(1.1)
        is_armed.set()
        cluster.fetch_json(method, path, body)
        poll_result(has_failed.is_set, COLLECTION_SECONDS)
        time.sleep(COLLECTION_SECONDS)
        is_armed.clear()

        response = cluster.send_request("POST", "/_freshdex/restore/shop/copy", {"time": restore_time}, 0, 60)
        check_promise(response.status == 200 or response.body, True)
        check_promise(cluster.read_row_ids("copy"), set(range(20)))

    def test_empty_listing_keeps_the_history_of_a_deleted_index(self) -> None:
        self.check_history("DELETE", "/shop", None, has_fault=True)

    def test_empty_listing_keeps_the_history_before_a_split(self) -> None:
        self.check_history("PUT", "/shop/_settings", {"number_of_shards": 2}, has_fault=True)

    def test_collection_keeps_the_history_of_a_deleted_index(self) -> None:
        self.check_history("DELETE", "/shop", None, has_fault=False)

    def test_collection_keeps_the_history_before_a_split(self) -> None:
        self.check_history("PUT", "/shop/_settings", {"number_of_shards": 2}, has_fault=False)

    def check_repository(self, has_fault: bool) -> None:
        is_armed, looks_empty = self.create_event(), self.create_event()

        def hide_bucket(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            """After one correct listing, the bucket looks empty until the end of the next one."""
            if is_armed.is_set() and method == "GET" and path.startswith("/backups"):
                is_listing = "list-type=2" in path
                if looks_empty.is_set() and not is_listing:
                    return encode_store_error(404, "NoSuchKey")
                if looks_empty.is_set():
                    is_armed.clear()
                    return remove_listed_objects(forward_request())
                if is_listing and has_fault:
                    response = forward_request()
                    looks_empty.set()
                    return response
            return forward_request()

        cluster = self.create_cluster()
        cluster.intercept_requests(hide_bucket)
        cluster.start_nodes()
        cluster.register_repository()
        cluster.create_index("shop")
        cluster.create_snapshot("/_snapshot/backups/sunday")
        cluster.write_rows("shop", range(20))
        cluster.create_snapshot()
        is_armed.set()
        cluster.send_request("DELETE", "/_snapshot/backups/sunday")
        is_armed.clear()

        response = cluster.restore_snapshot()
        check_promise(response.status == 200 or response.body, True)
        check_promise(cluster.read_row_ids("copy"), set(range(20)))

    def test_bucket_that_briefly_looks_empty_keeps_its_other_snapshots(self) -> None:
        self.check_repository(has_fault=True)

    def test_deletion_keeps_the_other_snapshots(self) -> None:
        self.check_repository(has_fault=False)
