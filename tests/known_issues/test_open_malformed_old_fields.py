"""`index.mapping.ignore_malformed` for a field that was mapped before cluster version 5."""

from cluster_harness import ClusterTest, get_release_binary, require_result
from expected_failure import check_promise, expect_failure


class ReleasedIndexTest(ClusterTest):
    @expect_failure
    def test_index_setting_ignores_an_object_in_an_old_keyword(self) -> None:
        cluster = self.create_cluster()
        cluster.binary = get_release_binary()
        cluster.start_nodes()
        mappings = {"properties": {"brand": {"type": "keyword"}}}
        cluster.fetch_json("PUT", "/shop", {"settings": {"mapping.ignore_malformed": True}, "mappings": mappings})
        cluster.kill_nodes()
        cluster.restart_nodes()
        cluster.wait_until_green()
        require_result(lambda: cluster.fetch_json("GET", "/_freshdex/shards")["cluster_version"] == 5, "version 5")
        cluster.fetch_json("PUT", "/shop/_mapping", mappings)
        check_promise(cluster.send_request("PUT", "/shop/_doc/1", {"brand": {"name": "acme"}}).status, 201)
