"""Dotted keys in copies of the source, in assigned objects, and in unmapped objects."""

import os
import time
import unittest
from contextlib import closing
from pathlib import Path

from expected_failure import check_promise, expect_failure
from servers import Connection, Json, Request, run_freshdex


class DottedKeyEdgeCaseTest(unittest.TestCase):
    def setUp(self) -> None:
        [node] = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"]), ["--nodes", "1"]))
        self.connection = self.enterContext(closing(Connection(node.url)))

    def require_success(self, method: str, path: str, body: Json = None) -> Json:
        response = self.connection.send_request(Request(method, f"/shop{path}", body))
        self.assertLess(response.status, 300, response.body)
        return response.body

    def test_earlier_copy_of_the_source_restores_a_removed_dotted_key(self) -> None:
        self.require_success("PUT", "", {"mappings": {"properties": {"size.width": {"type": "long"}}}})
        self.require_success("PUT", "/_doc/1", {"size": {"width": 1}, "stock": 3})
        script = "def copy = [:]; copy.putAll(ctx._source); ctx._source.remove('size.width'); ctx._source = copy"
        status = self.connection.send_request(Request("POST", "/shop/_update/1", {"script": script})).status
        actual = (status, self.require_success("GET", "/_source/1"))
        expected = (200, {"size": {"width": 1}, "stock": 3})
        check_promise(actual, expected)

    def test_increments_through_two_dotted_spellings_add_up_or_fail(self) -> None:
        self.require_success("PUT", "", {"mappings": {"properties": {"page.stats.views": {"type": "long"}}}})
        self.require_success("PUT", "/_doc/1", {"page": {"stats": {"views": 2}}})
        script = "ctx._source['page.stats.views'] += 1; ctx._source.page['stats.views'] += 1"
        status = self.connection.send_request(Request("POST", "/shop/_update/1", {"script": script})).status
        actual = (status, self.require_success("GET", "/_source/1")["page"]["stats"]["views"])
        expected = (400, 2) if status == 400 else (200, 4)
        check_promise(actual, expected)

    def test_dotted_key_of_a_copied_source_replaces_the_old_value(self) -> None:
        self.require_success("PUT", "", {"mappings": {"properties": {"size.width": {"type": "long"}}}})
        self.require_success("PUT", "/_doc/1", {"size.width": 1})
        script = "def copy = [:]; copy.putAll(ctx._source); copy['size.width'] = 5; ctx._source = copy"
        self.require_success("POST", "/_update/1", {"script": script})
        actual = self.require_success("POST", "/_count", {"query": {"term": {"size.width": 1}}})["count"]
        expected = 0
        check_promise(actual, expected)

    def test_put_if_absent_sees_a_descendant_of_the_assigned_object(self) -> None:
        self.require_success("PUT", "", {"mappings": {"properties": {"user.address.zip": {"type": "long"}}}})
        self.require_success("PUT", "/_doc/1", {"user": {"address": {"zip": 1}}})
        script = "ctx._source.user = params.user; ctx._source.putIfAbsent('user.address.zip', 0)"
        status = self.connection.send_request(
            Request(
                "POST", "/shop/_update/1", {"script": {"source": script, "params": {"user": {"address": {"zip": 7}}}}}
            )
        ).status
        actual = (status, self.require_success("GET", "/_source/1"))
        expected = (200, {"user": {"address": {"zip": 7}}})
        check_promise(actual, expected)

    @expect_failure
    def test_stored_value_is_a_default_for_the_assigned_object(self) -> None:
        self.require_success("PUT", "", {"mappings": {"properties": {"size.width": {"type": "long"}}}})
        self.require_success("PUT", "/_doc/1", {"size": {"width": 1}})
        script = "ctx._source.size = params.size; ctx._source.size.putIfAbsent('width', ctx._source['size.width'])"
        status = self.connection.send_request(
            Request("POST", "/shop/_update/1", {"script": {"source": script, "params": {"size": {"width": 6}}}})
        ).status
        actual = (status, self.require_success("GET", "/_source/1"))
        expected = (200, {"size": {"width": 6}})
        check_promise(actual, expected)

    @expect_failure
    def test_update_by_query_sets_a_dotted_key_beside_values_of_several_types(self) -> None:
        self.require_success("PUT", "", {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}})
        self.require_success("PUT", "/_doc/1", {"user": {"zip": 1}})
        self.require_success("PUT", "/_doc/2", {"user": {"zip": "n/a"}})
        self.require_success("PUT", "/_mapping", {"dynamic": True})
        status = self.connection.send_request(
            Request("POST", "/shop/_update_by_query", {"script": "ctx._source['user.active'] = true"})
        ).status
        actual = (status, self.require_success("POST", "/_count", {"query": {"term": {"user.active": True}}})["count"])
        expected = (200, 2)
        check_promise(actual, expected)

    @expect_failure
    def test_added_field_does_not_fail_an_update_by_query_with_a_dotted_key(self) -> None:
        self.require_success("PUT", "", {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}})
        source = {"user": {"id": 1}, "code": "n/a"}
        self.require_success(
            "POST", "/_bulk", [line for key in range(500) for line in ({"index": {"_id": str(key)}}, source)]
        )
        path = "/_update_by_query?wait_for_completion=false&scroll_size=1&requests_per_second=2"
        task_id = self.require_success("POST", path, {"script": "ctx._source['user.active'] = true"})["task"]
        self.wait_for_updates(task_id, 1)
        self.require_success("PUT", "/_mapping", {"properties": {"code": {"type": "long"}}})
        updated_count = self.wait_for_updates(task_id, 0)["task"]["status"]["updated"]
        task = self.wait_for_updates(task_id, updated_count + 3)
        self.connection.send_request(Request("POST", f"/_tasks/{task_id}/_cancel"))
        check_promise(task["completed"], False)

    def wait_for_updates(self, task_id: str, row_count: int) -> Json:
        """Returns the task once it has updated `row_count` rows or has completed."""
        while True:
            task = self.connection.send_request(Request("GET", f"/_tasks/{task_id}")).body
            if task["completed"] or task["task"]["status"]["updated"] >= row_count:
                return task
            time.sleep(0.05)
