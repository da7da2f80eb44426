"""The header of a search in `_msearch` overrides the URL, as in OpenSearch 3.5."""

from node_test_case import SharedNodeTestCase
from servers import Json


class HeaderTest(SharedNodeTestCase):
    def test_empty_list_of_indexes_selects_all(self) -> None:
        for name in ["shop", "archive"]:
            self.create_index(name, {"stock": "long"}, [{"stock": 1}])
        lines: list[Json] = [{"index": []}, {}, {}, {}]
        responses = self.require_success("POST", "/shop/_msearch", lines)["responses"]
        self.assertEqual([response["hits"]["total"]["value"] for response in responses], [2, 1])
