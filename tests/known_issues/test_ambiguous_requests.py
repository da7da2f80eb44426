"""Requests that OpenSearch 3.5 refuses, or answers from a metadata field, change no row and find none silently."""

from node_test_case import SharedNodeTestCase


class AmbiguousRequestTest(SharedNodeTestCase):
    def setUp(self) -> None:
        self.create_index("shop", {"seller_id": "keyword"}, [{"seller_id": "a"}, {}])

    def check_row_count(self) -> None:
        self.assertEqual(self.require_success("GET", "/shop/_count")["count"], 2)

    def test_change_refuses_existence_of_metadata_fields(self) -> None:
        for field in ["_*", "*_id", "_field_names", "_ignored"]:
            body = {"query": {"bool": {"must_not": {"exists": {"field": field}}}}}
            self.assertEqual(self.node.send_request("POST", "/shop/_delete_by_query", body).status, 400, field)
        self.check_row_count()

    def test_change_accepts_a_pattern_of_mapped_fields(self) -> None:
        body = {"query": {"exists": {"field": "seller_*"}}}
        self.assertEqual(self.require_success("POST", "/shop/_delete_by_query", body)["deleted"], 1)

    def test_search_refuses_the_ignored_field(self) -> None:
        body = {"query": {"term": {"_ignored": "seller_id"}}}
        self.assertEqual(self.node.send_request("POST", "/shop/_search", body).status, 400)

    def test_bulk_refuses_a_duplicate_id_or_index(self) -> None:
        for members in ['"_id": "0", "_id": "1"', '"_index": "other", "_index": "shop", "_id": "1"']:
            self.assertEqual(
                self.node.send_request("POST", "/shop/_bulk", [f'{{"delete": {{{members}}}}}']).status, 400
            )
        self.check_row_count()
