"""While the store denies the PUTs of a manifest, requests that need one end, and health names the cause."""

from collections.abc import Callable

from cluster_harness import ClusterTest, encode_store_error, load_concurrent_tests, require_result

load_tests = load_concurrent_tests


class DeniedCommitTest(ClusterTest):
    def test_flush_and_merge_fail_until_the_denial_ends(self) -> None:
        cluster, is_denied = self.create_cluster(), self.create_event()

        def deny_commits(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and "/manifest" in path and is_denied.is_set():
                return encode_store_error(403, "AccessDenied")
            return forward_request()

        cluster.intercept_requests(deny_commits)
        cluster.start_nodes()
        cluster.create_index("shop")
        is_denied.set()
        cluster.write_rows("shop", range(100))
        for path in "/shop/_flush", "/shop/_forcemerge":
            response = cluster.send_request("POST", path, timeout_seconds=120)
            self.assertEqual(response.status, 429, response.body)
            self.assertIn("commit of the manifest keeps failing", str(response.body))
        cluster.wait_for_reason("commit of the manifest keeps failing")
        is_denied.clear()
        require_result(cluster.is_green, "green health")
        cluster.fetch_json("POST", "/shop/_flush")
        self.assertEqual(cluster.fetch_json("GET", "/shop/_count")["count"], 100)
