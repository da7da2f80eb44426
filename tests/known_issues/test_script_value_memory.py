"""Aggregations over rows that have many values each."""

from servers import Json
from test_read_memory import MemoryTestCase


class ScriptValueTest(MemoryTestCase):
    memory_mib = 2048

    def aggregate_rows(self, aggregations: Json) -> Json:
        with self.check_memory():
            response = self.require_success("POST", "/shop/_search", {"size": 0, "aggs": aggregations})
        return response["aggregations"]

    def test_script_values_of_aggregation_fit_2_gib(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 1}] * 10_000)
        script = {"source": "params.values", "params": {"values": [1] * 65_536}}
        self.assertEqual(self.aggregate_rows({"total": {"sum": {"script": script}}})["total"]["value"], 655_360_000)

    def test_script_values_of_one_row_fit_2_gib(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": list(range(1024))}])
        script = {"source": "params.values", "params": {"values": [1] * 65_536}}
        self.check_search({"size": 0, "aggs": {"total": {"sum": {"field": "price", "script": script}}}})

    def test_divided_batches_have_each_row_once(self) -> None:
        """Every third row has no value, and each 1,024 rows have 680,000 of them."""
        rows = [{"key": key, "price": list(range(1000)) if key % 3 else []} for key in range(3000)]
        self.create_index("shop", {"key": "long", "price": "long"}, rows)
        list_script = {"source": "doc.key.value % 3 == 0 ? [] : params.values", "params": {"values": list(range(1000))}}
        sources: list[Json] = [
            {"script": list_script, "value_type": "long"},
            {"field": "price", "script": "_value + 0"},
            {"field": "price", "script": "_value < 500 ? [_value, _value + 500] : []"},
        ]
        for source in sources:
            terms = source | {"missing": -1, "size": 2, "order": {"_key": "asc"}}
            buckets = {"terms": terms, "aggs": {"keys": {"percentiles": {"field": "key", "percents": [0, 100]}}}}
            result = self.aggregate_rows({"total": {"sum": source | {"missing": -1}}, "prices": buckets})
            self.assertEqual(result["total"]["value"], 2000 * 499_500 - 1000, source)
            self.assertEqual(
                [(bucket["doc_count"], *bucket["keys"]["values"].values()) for bucket in result["prices"]["buckets"]],
                [(1000, 0, 2997), (2000, 1, 2999)],
                source,
            )
