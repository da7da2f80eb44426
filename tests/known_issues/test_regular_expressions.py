"""Regular expressions match the rows of OpenSearch 3.5."""

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase

CODES = ["a", "b", "|a", "a b", "a\vb"]


class RegularExpressionTest(SharedNodeTestCase):
    def check_matches(self, pattern: str, expected_codes: list[str]) -> None:
        self.create_index("shop", {"code": "keyword"}, [{"code": code} for code in CODES])
        response = self.require_success("POST", "/shop/_search", {"query": {"regexp": {"code": pattern}}})
        check_promise(sorted(hit["_source"]["code"] for hit in response["hits"]["hits"]), expected_codes)

    def test_alternation_matches_both_operands(self) -> None:
        self.check_matches("a|b", ["a", "b"])

    def test_alternation_without_left_operand_is_literal(self) -> None:
        self.check_matches("|a", ["|a"])

    def test_whitespace_class_omits_vertical_tab(self) -> None:
        self.check_matches(r"a\sb", ["a b"])
