"""The whitespace class of a regular expression has the four characters of OpenSearch 3.5."""

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase


class WhitespaceClassTest(SharedNodeTestCase):
    def count_matches(self, code: str) -> int:
        self.create_index("shop", {"code": "keyword"}, [{"code": code}])
        return int(self.require_success("POST", "/shop/_count", {"query": {"regexp": {"code": r"a\sb"}}})["count"])

    def test_whitespace_class_has_tab(self) -> None:
        self.assertEqual(self.count_matches("a\tb"), 1)

    def test_whitespace_class_omits_form_feed(self) -> None:
        check_promise(self.count_matches("a\fb"), 0)
