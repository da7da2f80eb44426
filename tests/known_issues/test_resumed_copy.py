"""A copy into or from a repository that resumes after one of its attempts has read a corrupt chunk."""

from collections.abc import Callable

from cluster_harness import MANUAL_FLUSH, ClusterTest, SetupError, require_result
from expected_failure import check_promise

SNAPSHOT_PATH = "/_snapshot/backups/monday"
ROW_IDS = range(200)


class ResumedCopyTest(ClusterTest):
    def test_resumed_snapshot_keeps_no_corrupt_chunk(self) -> None:
        """The node is killed while the PUT of the repaired first chunk is slower than that of the last chunk."""
        cluster = self.create_cluster(MANUAL_FLUSH)
        store = cluster.store
        is_copying, is_chunk_stored, is_killed = (self.create_event() for _ in range(3))

        def delay_chunks(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if not is_copying.is_set() or is_killed.is_set():
                return forward_request()
            if method == "GET" and path == f"/{file_directory}/1":
                is_chunk_stored.wait()
            if method != "PUT" or not path.startswith("/backups/") or not path.endswith("/0") or file_name not in path:
                return forward_request()
            if is_chunk_stored.is_set():
                is_killed.wait()
                raise ConnectionResetError
            response = forward_request()
            is_chunk_stored.set()
            return response

        cluster.intercept_requests(delay_chunks)
        cluster.start_nodes()
        mappings = {"properties": {"blob": {"type": "keyword", "index": False, "doc_values": False}}}
        directory = cluster.create_index("shop", 1, mappings)
        for start in ROW_IDS[::50]:
            cluster.write_rows("shop", range(start, start + 50), blob_bytes=100_000)
        cluster.fetch_json("POST", "/shop/_forcemerge")
        cluster.register_repository()
        manifest = store.get_object(f"{directory}0/manifest")
        paths = [path for path in store.list_objects(directory, "/files/") if path.endswith("/1")]
        paths = [path for path in paths if path.split("/")[-2].encode() in manifest]
        if len(paths) != 1:
            raise SetupError(f"expected one table file with several chunks, found {paths}")
        file_directory = paths[0].removesuffix("/1")
        file_name, first_path = file_directory.rsplit("/", 1)[1], f"{file_directory}/0"
        chunk_count, content = len(store.list_objects(f"{file_directory}/")), store.get_object(first_path)

        store.put_objects([(first_path, bytes([content[0] ^ 1]) + content[1:])])
        is_copying.set()
        cluster.fetch_json("PUT", SNAPSHOT_PATH)
        require_result(is_chunk_stored.is_set, "a PUT of the corrupt chunk")
        store.put_objects([(first_path, content)])
        require_result(lambda: len(store.list_objects("backups/", file_name)) == chunk_count, "the last chunk")
        cluster.kill_nodes(removes_caches=False)
        is_killed.set()
        cluster.start_nodes()

        def is_complete() -> bool:
            return bool(cluster.fetch_json("GET", SNAPSHOT_PATH)["snapshots"][0]["state"] == "SUCCESS")

        require_result(is_complete, "the state SUCCESS")
        body = {"rename_pattern": ".+", "rename_replacement": "copy"}
        response = cluster.send_request("POST", f"{SNAPSHOT_PATH}/_restore?wait_for_completion=true", body)
        check_promise(response.status, 200)
        check_promise(cluster.read_row_ids("copy"), set(ROW_IDS))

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
