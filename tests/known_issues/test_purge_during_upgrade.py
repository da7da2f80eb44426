"""A purge during a rebuild that has followed a cancelled one, while a node of release 0.3.0 is in the cluster."""

import os
import time

from cluster_harness import ClusterTest, get_release_binary, poll_result
from expected_failure import check_promise
from test_consecutive_retired_values import COLLECTION_TIMEOUT_SECONDS, SECRET, start_rebuild


class UpgradePurgeTest(ClusterTest):
    def test_purge_is_refused_until_it_can_remove_the_replaced_value(self) -> None:
        cluster = self.create_cluster()
        cluster.binary = get_release_binary()
        cluster.start_node(1)
        cluster.wait_until_green()
        cluster.binary = os.environ["FRESHDEX_BINARY"]
        cluster.start_nodes()
        properties = {"email": {"type": "keyword"}, "price": {"type": "long"}}
        directory = cluster.create_index("shop", 1, {"properties": properties})
        cluster.write_rows("shop", [0], email="other")
        cluster.fetch_json("POST", "/_freshdex/merges/pause")
        # The shard must know of the pause before the rebuild starts.
        time.sleep(1)
        task_id = start_rebuild(cluster, {"email": {"type": "keyword", "normalizer": "lowercase"}})
        cluster.purge_index("shop")
        cluster.write_rows("shop", [1], email=SECRET)
        cluster.fetch_json("POST", f"/_tasks/{task_id}/_cancel")
        cluster.fetch_json("POST", "/shop/_update/1", {"doc": {"email": "erased"}})
        task_id = start_rebuild(cluster, {"price": {"type": "double"}})
        cluster.write_rows("shop", [0], email="another")
        response = cluster.send_request("POST", "/shop/_forcemerge?only_expunge_deletes=true")
        self.assertEqual(response.status, 400)
        self.assertIn("needs cluster version 5", str(response.body))
        cluster.fetch_json("POST", f"/_tasks/{task_id}/_cancel")
        cluster.write_rows("shop", [0], email="other")
        cluster.purge_index("shop")
        poll_result(lambda: not cluster.store.find_text(SECRET, directory), COLLECTION_TIMEOUT_SECONDS, 2)
        check_promise(cluster.store.find_text(SECRET, directory), [])
