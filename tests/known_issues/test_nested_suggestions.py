"""Suggesters and `more_like_this` on the fields of children."""

from node_test_case import SharedNodeTestCase, list_ids
from servers import Json

CONTEXTS = [{"name": "color", "type": "category", "path": "variants.color"}]
PROPERTIES = {
    "color": {"type": "keyword"},
    "name": {"type": "completion"},
    "label": {"type": "completion", "contexts": CONTEXTS},
}
COLORS = ["purple", "yellow"]
ROW = {"variants": [{"color": color, "name": f"shirt {color}", "label": f"shirt {color}"} for color in COLORS]}


class NestedValueTest(SharedNodeTestCase):
    def setUp(self) -> None:
        self.create_index("shop", {"variants": {"type": "nested", "properties": PROPERTIES}}, [ROW])

    def list_suggestions(self, suggester: Json) -> list[str]:
        response = self.require_success("POST", "/shop/_search", {"suggest": {"names": suggester}})
        return [option["text"] for option in response["suggest"]["names"][0]["options"]]

    def test_completion_of_a_child_is_refused(self) -> None:
        """OpenSearch offers each matching child, which an entry does not record."""
        for completion in [{"field": "variants.name"}, {"field": "variants.label", "contexts": {"color": ["yellow"]}}]:
            body = {"suggest": {"names": {"prefix": "shi", "completion": completion}}}
            response = self.node.send_request("POST", "/shop/_search", body)
            self.assertEqual(response.status, 400)
            self.assertIn("within the nested field [variants]", response.body["error"]["reason"])

    def test_term_suggester_offers_a_keyword_of_a_child(self) -> None:
        self.assertEqual(self.list_suggestions({"text": "yelow", "term": {"field": "variants.color"}}), ["yellow"])

    def test_more_like_this_matches_a_keyword_of_a_child(self) -> None:
        options = {"fields": ["variants.color"], "like": "yellow", "min_term_freq": 1, "min_doc_freq": 1}
        query = {"nested": {"path": "variants", "query": {"more_like_this": options}}}
        self.assertEqual(list_ids(self.require_success("POST", "/shop/_search", {"query": query})), ["0"])
