"""A failed `if_seq_no` does not hide the cost of the later items of its row from the forecast."""

from expected_failure import check_promise
from servers import Json
from test_read_memory import MemoryTestCase

SCRIPT_COUNT = 600


class FailedConditionTest(MemoryTestCase):
    memory_mib = 1024

    def create_bulk(self, index_name: str, has_failed_condition: bool) -> list[Json]:
        """Creates the index, with one row of 1 MiB."""
        history = {"type": "keyword", "index": False, "doc_values": False}
        self.create_index(index_name, {"history": history}, [{"history": "h" * (1 << 20)}])
        key = {"_index": index_name, "_id": "0"}
        deletes: list[Json] = [{"delete": {**key, "if_seq_no": 99, "if_primary_term": 1}}]
        scripts: list[Json] = [{"update": key}, {"script": "ctx._source.history += 'e'"}] * SCRIPT_COUNT
        return deletes + scripts if has_failed_condition else scripts

    def check_atomicity(self, lines: list[Json]) -> None:
        self.send_large_request("POST", "/_bulk", lines)
        history = self.require_success("GET", "/shop/_source/0")["history"]
        check_promise(history.count("e") in (0, SCRIPT_COUNT), True)

    def test_scripts_are_atomic(self) -> None:
        self.check_atomicity(self.create_bulk("shop", has_failed_condition=False))

    def test_scripts_after_a_failed_condition_are_atomic(self) -> None:
        self.check_atomicity(self.create_bulk("shop", has_failed_condition=True))

    def test_scripts_after_failed_conditions_fit_memory(self) -> None:
        lines = [line for number in range(16) for line in self.create_bulk(f"shop-{number}", has_failed_condition=True)]
        with self.check_memory():
            self.assertEqual(self.node.send_request("POST", "/_bulk", lines).status, 413)

    def test_scripts_after_an_oversized_patch_are_atomic(self) -> None:
        """The patch would shorten the history, but fails because the row would exceed 8 MiB."""
        scripts = self.create_bulk("shop", has_failed_condition=False)
        self.require_success("PUT", "/shop/_mapping", {"dynamic": False})
        self.require_success("POST", "/shop/_update/0", {"doc": {"first": "f" * (5 << 20)}})
        patch = [{"update": {"_index": "shop", "_id": "0"}}, {"doc": {"history": "", "second": "s" * (5 << 20)}}]
        self.check_atomicity(patch + scripts)

    def test_scripts_after_a_delete_are_applied(self) -> None:
        """Without a condition, the delete leaves no large row to the scripts."""
        self.create_bulk("shop", has_failed_condition=False)
        upsert = [{"update": {"_id": "0"}}, {"script": "ctx._source.history += 'e'", "upsert": {"history": "e"}}]
        self.require_success("POST", "/shop/_bulk", [{"delete": {"_id": "0"}}, *upsert * SCRIPT_COUNT])
        self.assertEqual(self.require_success("GET", "/shop/_source/0")["history"], "e" * SCRIPT_COUNT)
