"""A restore to a time does not use a deleted index once an alias has got its name."""

import time

from cluster_harness import ClusterTest, format_current_time
from expected_failure import check_promise

# A restore is exact to within a second.
MARGIN_SECONDS = 1.5


class RestoreOfAliasNameTest(ClusterTest):
    def test_deleted_index_is_restored_only_to_times_before_the_alias(self) -> None:
        cluster = self.start_cluster()
        cluster.create_index("shop-2")
        for name in ("swapped", "deleted"):
            cluster.create_index(name, history_retention="1h")
            cluster.write_rows(name, [1])
        cluster.fetch_json("DELETE", "/deleted")
        time.sleep(MARGIN_SECONDS)
        earlier_time = format_current_time()
        time.sleep(MARGIN_SECONDS)
        aliases = [{"index": "shop-2", "alias": name} for name in ("swapped", "deleted")]
        actions = [{"remove_index": {"index": "swapped"}}, *({"add": alias} for alias in aliases)]
        cluster.fetch_json("POST", "/_aliases", {"actions": actions})
        time.sleep(MARGIN_SECONDS)
        later_time = format_current_time()

        for phase in ("with-alias", "without-alias"):
            if phase == "without-alias":
                cluster.fetch_json("POST", "/_aliases", {"actions": [{"remove": alias} for alias in aliases]})
            for name in ("swapped", "deleted"):
                path = f"/_freshdex/restore/{name}/{name}-{phase}"
                check_promise(cluster.send_request("POST", path, {"time": later_time}).status, 400)
                cluster.fetch_json("POST", path, {"time": earlier_time})
                check_promise(cluster.read_row_ids(f"{name}-{phase}"), {1})
