"""Ordinary update scripts through a new node, while another node has release 0.3.0."""

from cluster_harness import ClusterTest, get_release_binary
from expected_failure import check_promise

OLD_NODE, NEW_NODE = 0, 1


class UpgradeGuardRefusalTest(ClusterTest):
    def check_script(self, source: str) -> None:
        cluster = self.create_cluster()
        new_binary, cluster.binary = cluster.binary, get_release_binary()
        cluster.start_nodes()
        cluster.binary = new_binary
        cluster.start_node(NEW_NODE)
        cluster.wait_until_green()
        cluster.create_index("shop")
        cluster.write_rows("shop", [0], stock={"north": 1}, sizes=[1, 2])
        body = {"script": {"source": source, "params": {"stock": {"north": 5}}}}
        cluster.fetch_json("POST", "/shop/_update/0", body, OLD_NODE)
        check_promise(cluster.send_request("POST", "/shop/_update/0", body, NEW_NODE).status, 200)

    def test_put_all_copies_parameters(self) -> None:
        self.check_script("ctx._source.stock.putAll(params.stock)")

    def test_for_each_copies_parameters(self) -> None:
        self.check_script("params.stock.forEach((key, count) -> ctx._source.stock.put(key, count))")

    def test_maximum_starts_at_the_smallest_double(self) -> None:
        self.check_script(
            "double highest = Double.MIN_VALUE; for (size in ctx._source.sizes) { highest = Math.max(highest, size) } "
            "ctx._source.highest = highest"
        )
