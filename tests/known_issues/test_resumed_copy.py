"""A copy into or from a repository that resumes after one of its attempts has read a corrupt chunk."""

import time
from collections.abc import Callable

from cluster_harness import MANUAL_FLUSH, Cluster, ClusterTest, SetupError, load_concurrent_tests, require_result
from expected_failure import check_promise

load_tests = load_concurrent_tests

SNAPSHOT_PATH = "/_snapshot/backups/monday"
ROW_IDS = range(200)


def write_large_file(cluster: Cluster) -> str:
    """Creates the index `shop`, and returns the directory of its only table file with several chunks."""
    mappings = {"properties": {"blob": {"type": "keyword", "index": False, "doc_values": False}}}
    directory = cluster.create_index("shop", 1, mappings)
    for start in ROW_IDS[::50]:
        cluster.write_rows("shop", range(start, start + 50), blob_bytes=100_000)
    cluster.fetch_json("POST", "/shop/_forcemerge")
    manifest = cluster.store.get_object(f"{directory}0/manifest")
    paths = [path for path in cluster.store.list_objects(directory, "/files/") if path.endswith("/1")]
    paths = [path for path in paths if path.split("/")[-2].encode() in manifest]
    if len(paths) != 1:
        raise SetupError(f"expected one table file with several chunks, found {paths}")
    return paths[0].removesuffix("/1")


def wait_for_success(cluster: Cluster) -> None:
    def is_complete() -> bool:
        return bool(cluster.fetch_json("GET", SNAPSHOT_PATH)["snapshots"][0]["state"] == "SUCCESS")

    require_result(is_complete, "the state SUCCESS")


def check_restore(cluster: Cluster) -> None:
    body = {"rename_pattern": ".+", "rename_replacement": "copy"}
    response = cluster.send_request("POST", f"{SNAPSHOT_PATH}/_restore?wait_for_completion=true", body)
    check_promise(response.status, 200)
    check_promise(cluster.read_row_ids("copy"), set(ROW_IDS))


class ResumedCopyTest(ClusterTest):
    def check_late_puts(self, intact_read_count: int) -> None:
        """The first chunk is corrupt after `intact_read_count` passes over its file, until the node is killed.

        The store applies each PUT of that chunk from before its repair only after the snapshot has succeeded.
        """
        cluster = self.create_cluster(MANUAL_FLUSH)
        is_copying, is_repaired, is_complete = (self.create_event() for _ in range(3))
        late_puts: list[Callable[[], bytes]] = []
        read_times: list[float] = []

        def alter_chunks(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if not is_copying.is_set() or is_repaired.is_set() or file_directory.rsplit("/", 1)[1] not in path:
                return forward_request()
            if method == "PUT" and path.endswith("/0"):
                late_puts.append(forward_request)
                is_complete.wait()
                raise ConnectionResetError
            response = forward_request()
            if method == "GET" and path == f"/{file_directory}/0":
                read_times.append(time.monotonic())
                if len(read_times) > intact_read_count:
                    return response[:-1] + bytes([response[-1] ^ 1])
            if method == "GET" and path == f"/{file_directory}/1":
                # A PUT of the first chunk can start meanwhile.
                time.sleep(0.3)
            return response

        cluster.intercept_requests(alter_chunks)
        cluster.start_nodes()
        file_directory = write_large_file(cluster)
        cluster.register_repository()
        is_copying.set()
        cluster.fetch_json("PUT", SNAPSHOT_PATH)
        require_result(lambda: len(read_times) >= intact_read_count + 3 or bool(late_puts), "a repeated attempt")
        cluster.kill_nodes(removes_caches=False)
        is_repaired.set()
        cluster.start_nodes()
        wait_for_success(cluster)
        for forward_request in late_puts:
            forward_request()
        is_complete.set()
        check_restore(cluster)

    def test_late_put_stores_no_corrupt_chunk(self) -> None:
        self.check_late_puts(intact_read_count=0)

    def test_late_put_stores_no_chunk_that_is_corrupt_only_after_its_verification(self) -> None:
        self.check_late_puts(intact_read_count=1)

    def test_resumed_snapshot_keeps_no_corrupt_chunk(self) -> None:
        """The node is killed before it stores the descriptor, and the first chunk keeps only its size."""
        cluster = self.create_cluster(MANUAL_FLUSH)
        is_copied, is_killed = self.create_event(), self.create_event()

        def delay_descriptor(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and "/descriptor-" in path and not is_killed.is_set():
                is_copied.set()
                is_killed.wait()
                raise ConnectionResetError
            return forward_request()

        cluster.intercept_requests(delay_descriptor)
        cluster.start_nodes()
        file_name = write_large_file(cluster).rsplit("/", 1)[1]
        cluster.register_repository()
        cluster.fetch_json("PUT", SNAPSHOT_PATH)
        require_result(is_copied.is_set, "a PUT of the descriptor")
        cluster.kill_nodes(removes_caches=False)
        is_killed.set()
        cluster.store.corrupt_objects([min(cluster.store.list_objects("backups/", file_name))])
        cluster.start_nodes()
        wait_for_success(cluster)
        check_restore(cluster)

    def test_resumed_restore_keeps_no_corrupt_chunk(self) -> None:
        """The node is killed between the copy of the files and the manifest, and the chunks keep only their sizes."""
        cluster = self.create_cluster(MANUAL_FLUSH)
        store = cluster.store
        is_restoring, is_copied, is_killed = (self.create_event() for _ in range(3))
        chunk_paths: list[str] = []

        def delay_manifest(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and is_restoring.is_set() and not is_killed.is_set() and directory not in path:
                if "/files/" in path:
                    chunk_paths.append(path.removeprefix("/"))
                elif chunk_paths and path.endswith("/manifest"):
                    is_copied.set()
                    is_killed.wait()
                    raise ConnectionResetError
            return forward_request()

        cluster.intercept_requests(delay_manifest)
        cluster.start_nodes()
        directory = cluster.create_index("shop", 1)
        cluster.write_rows("shop", ROW_IDS)
        cluster.fetch_json("POST", "/shop/_forcemerge")
        cluster.register_repository()
        cluster.create_snapshot(SNAPSHOT_PATH)

        is_restoring.set()
        body = {"rename_pattern": ".+", "rename_replacement": "copy"}
        cluster.fetch_json("POST", f"{SNAPSHOT_PATH}/_restore", body)
        require_result(is_copied.is_set, "a PUT of the manifest after the files")
        cluster.kill_nodes(removes_caches=True)
        is_killed.set()
        contents = {path: store.get_object(path) for path in chunk_paths}
        store.put_objects((path, bytes(byte ^ 1 for byte in content)) for path, content in contents.items())
        cluster.start_nodes()
        cluster.wait_until_green()
        check_promise(cluster.read_row_ids("copy"), set(ROW_IDS))
