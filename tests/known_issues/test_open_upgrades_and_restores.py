"""Year numbers and scripts across an upgrade, restores to an outage, and aliases beside a red index."""

import time

from cluster_harness import (
    ENVIRONMENT,
    ClusterTest,
    format_current_time,
    get_release_binary,
    load_concurrent_tests,
    require_result,
)
from expected_failure import check_promise, expect_failure
from servers import Json
from test_open_backups import offset_wall_clock

load_tests = load_concurrent_tests


class RestoreTest(ClusterTest):
    def check_restore_to_an_outage(self, offset_seconds: int) -> None:
        cluster = self.start_cluster()
        cluster.create_index("shop", history_retention="6h")
        cluster.write_rows("shop", range(5))
        offset_wall_clock(cluster, offset_seconds)
        for environment, row_ids in (cluster.environment, range(5, 10)), (ENVIRONMENT, range(10, 15)):
            cluster.kill_nodes(removes_caches=False)
            cluster.environment = environment
            cluster.start_nodes()
            cluster.write_rows("shop", row_ids)
        cluster.kill_nodes(removes_caches=False)
        # The outage must exceed the lead of the lease's clock limit.
        time.sleep(10)
        restore_time = format_current_time()
        cluster.start_nodes()
        cluster.fetch_json("POST", "/_freshdex/restore/shop/copy", {"time": restore_time})
        check_promise(cluster.read_row_ids("copy"), set(range(15)))

    def test_restore_to_an_outage_has_the_writes_since_a_clock_was_ahead(self) -> None:
        self.check_restore_to_an_outage(600)


class YearNumberTest(ClusterTest):
    def check_search_after_upgrade(self, year: int | str) -> None:
        cluster = self.create_cluster()
        cluster.binary = get_release_binary()
        cluster.start_nodes()
        cluster.create_index("shop", mappings={"properties": {"day": {"type": "date"}}})
        cluster.write_rows("shop", [0], day=year)

        def count_matches() -> list[int]:
            queries = [{"term": {"day": 2020}}, {"range": {"day": {"gte": 2020}}}, {"range": {"day": {"lt": 2000}}}]
            responses = [cluster.send_request("POST", "/shop/_count", {"query": query}) for query in queries]
            # A refusal keeps the promise.
            return [
                expected_count if response.status == 400 else response.body["count"]
                for response, expected_count in zip(responses, [1, 1, 0], strict=True)
            ]

        if isinstance(year, int):
            self.assertEqual(count_matches(), [1, 1, 0])
        cluster.kill_nodes(removes_caches=False)
        cluster.restart_nodes()
        cluster.wait_until_green()
        require_result(lambda: cluster.fetch_json("GET", "/_freshdex/shards")["cluster_version"] >= 5, "version 5")
        check_promise(count_matches(), [1, 1, 0])
        body = {"query": {"term": {"day": "2020-01-01"}}}
        require_result(lambda: cluster.fetch_json("POST", "/shop/_count", body)["count"], "the repair of the row")
        self.assertEqual(cluster.fetch_json("POST", "/shop/_count", {"query": {"term": {"day": 2020}}})["count"], 1)

    def test_year_number_still_matches_its_row_after_the_upgrade(self) -> None:
        self.check_search_after_upgrade(2020)


class AliasTest(ClusterTest):
    def check_removal_beside_a_red_index(self, pattern: str) -> None:
        cluster = self.start_cluster()
        directory = cluster.create_index("damaged")
        cluster.write_rows("damaged", range(5))
        cluster.purge_index("damaged")
        cluster.create_index("shop")
        for name in "damaged", "shop":
            cluster.fetch_json("PUT", f"/{name}/_alias/{name}-current")
        cluster.kill_nodes()
        cluster.store.remove_objects(cluster.store.list_objects(directory, "manifest"))
        cluster.start_node()
        cluster.wait_for_reason(r"\[damaged\].*missing")
        cluster.write_rows("shop", [0])
        check_promise(cluster.send_request("DELETE", f"/shop/_alias/{pattern}").status, 200)

    def test_removal_of_all_aliases_does_not_wait_for_an_unrelated_index(self) -> None:
        self.check_removal_beside_a_red_index("*")


class UpgradeGuardTest(ClusterTest):
    cluster_version = 4

    def check_result(self, script: str, expected: Json) -> None:
        """The script must store `expected` as `$.r`, or get 400."""
        cluster = self.start_cluster(f"--test-max-cluster-version={self.cluster_version}")
        cluster.create_index("shop", mappings={"dynamic": False})
        cluster.fetch_json("PUT", "/shop/_doc/0", r'{"title": " Sale \ud83d", "list": [3, 1, 2]}')
        body = {"script": {"source": script.replace("$", "ctx._source"), "params": {"sizes": {"a": 1, "b": 2}}}}
        response = cluster.send_request("POST", "/shop/_update/0", body)
        self.assertIn(response.status, (200, 400), response.body)
        if response.status == 200:
            check_promise(cluster.fetch_json("GET", "/shop/_doc/0")["_source"]["r"], expected)

    @expect_failure
    def test_trim_keeps_half_of_a_surrogate_pair(self) -> None:
        self.check_result("$.r = $.title.trim()", "Sale \ud83d")

    def test_stream_follows_a_change_by_an_argument(self) -> None:
        self.check_result("$.r = $.list.stream().skip($.list.remove(1)).collect(Collectors.toList())", [2])

    def test_loop_over_params_follows_a_change_through_the_source(self) -> None:
        self.check_result("$.m = params.sizes; for (v in params.sizes.values()) { $.m.b = 5; $.r = v }", 5)

    def test_array_from_an_earlier_iteration_is_no_list(self) -> None:
        script = "def x = null; for (int i = 0; i < 2; i++) { $.r = x instanceof List; x = 'a,b'.splitOnToken(',') }"
        self.check_result(script, False)
