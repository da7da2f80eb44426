"""Open bugs that comparisons of clients with OpenSearch 3.5 have shown."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase


class ClientRequestTest(SharedNodeTestCase):
    @expect_failure
    def test_scroll_accepts_an_alias_of_two_indexes(self) -> None:
        """Wagtail's `ATOMIC_REBUILD` adds the alias to the new index before it deletes the old one."""
        for name in ["old", "new"]:
            self.create_index(name, {"title": "text"}, [{"title": "shoe"}])
            self.require_success("PUT", f"/{name}/_alias/pages")
        check_promise(self.node.send_request("POST", "/pages/_search?scroll=2m", {}).status, 200)

    @expect_failure
    def test_lenient_date_format_accepts_single_digits(self) -> None:
        self.create_index("shop", {"time": {"type": "date", "format": "date_optional_time"}})
        check_promise(self.node.send_request("PUT", "/shop/_doc/1", {"time": "2024-2-9"}).status, 201)

    @expect_failure
    def test_date_format_accepts_a_month(self) -> None:
        self.create_index("shop", {"time": {"type": "date", "format": "date"}})
        check_promise(self.node.send_request("PUT", "/shop/_doc/1", {"time": "2024-02"}).status, 201)

    @expect_failure
    def test_date_format_reads_a_year_before_milliseconds(self) -> None:
        self.create_index("shop", {"time": {"type": "date", "format": "date||epoch_millis"}}, [{"time": "2024"}])
        query = {"range": {"time": {"gte": "2024-01-01"}}}
        check_promise(self.node.send_request("POST", "/shop/_count", {"query": query}).body["count"], 1)

    @expect_failure
    def test_index_setting_ignores_an_object_in_a_keyword(self) -> None:
        mappings = {"properties": {"brand": {"type": "keyword"}}}
        self.require_success("PUT", "/shop", {"settings": {"mapping.ignore_malformed": True}, "mappings": mappings})
        check_promise(self.node.send_request("PUT", "/shop/_doc/1", {"brand": {"name": "acme"}}).status, 201)

    @expect_failure
    def test_index_setting_ignores_a_word_in_a_boolean(self) -> None:
        mappings = {"properties": {"sold": {"type": "boolean"}}}
        self.require_success("PUT", "/shop", {"settings": {"mapping.ignore_malformed": True}, "mappings": mappings})
        check_promise(self.node.send_request("PUT", "/shop/_doc/1", {"sold": "many"}).status, 201)
