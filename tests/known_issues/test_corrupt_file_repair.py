"""A table file that is corrupt in the store, while its owner has the intact file in its cache."""

from cluster_harness import MANUAL_FLUSH, ClusterTest, poll_result


class CorruptFileRepairTest(ClusterTest):
    def test_owner_uploads_a_corrupt_table_file_again(self) -> None:
        cluster = self.start_cluster(MANUAL_FLUSH)
        directory = cluster.create_index("shop")
        cluster.write_rows("shop", range(100))
        cluster.fetch_json("POST", "/shop/_forcemerge")
        manifest = cluster.store.get_object(f"{directory}0/manifest")
        paths = cluster.store.list_objects(directory, "/files/")
        contents = {path: cluster.store.get_object(path) for path in paths if path.split("/")[-2].encode() in manifest}
        self.assertTrue(contents)
        cluster.store.corrupt_objects(contents)
        cluster.start_node(1)
        cluster.fetch_json("PUT", "/shop/_settings", {"number_of_replicas": 1})
        self.assertTrue(
            poll_result(lambda: all(cluster.store.get_object(path) == contents[path] for path in contents), 60)
        )
        cluster.wait_until_green()
        cluster.kill_nodes()
        cluster.restart_nodes()
        self.assertEqual(cluster.read_row_ids("shop"), set(range(100)))
