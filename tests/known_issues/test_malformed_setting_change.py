"""A change of `index.mapping.ignore_malformed`. The expected statuses are those of OpenSearch 3.5."""

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase

SETTING = "index.mapping.ignore_malformed"


class ChangedSettingTest(SharedNodeTestCase):
    def check_change(self, old_value: bool, new_value: bool) -> None:
        """The change must apply to the field, or be refused."""
        mappings = {"properties": {"sold": {"type": "boolean"}}}
        self.require_success("PUT", "/shop", {"settings": {SETTING: old_value}, "mappings": mappings})
        self.require_success("POST", "/shop/_close")
        is_changed = self.node.send_request("PUT", "/shop/_settings", {SETTING: new_value}).status == 200
        self.require_success("POST", "/shop/_open")
        expected_status = 201 if (new_value if is_changed else old_value) else 400
        check_promise(self.node.send_request("PUT", "/shop/_doc/1", {"sold": "many"}).status, expected_status)

    def test_unchanged_setting_refuses_a_malformed_value(self) -> None:
        self.check_change(False, False)

    def test_disabled_setting_refuses_a_malformed_value(self) -> None:
        self.check_change(True, False)

    def test_field_of_a_rebuild_has_its_setting(self) -> None:
        self.require_success("PUT", "/shop", {"settings": {SETTING: True}})
        body = {"settings": {SETTING: False}, "mappings": {"properties": {"sold": {"type": "boolean"}}}}
        self.require_success("POST", "/_freshdex/rebuild/shop", body)
        check_promise(self.node.send_request("PUT", "/shop/_doc/1", {"sold": "many"}).status, 400)
