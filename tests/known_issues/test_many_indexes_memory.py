"""One search of many indexes, whose sort keys or clause names are large."""

from test_read_memory import MemoryTestCase, run_concurrently

INDEX_COUNT = 300
USER_IDS = [f"{number:036}" for number in range(65_000)]


class ManyIndexesTest(MemoryTestCase):
    def setUp(self) -> None:
        super().setUp()
        offers = {"type": "nested", "properties": {"user": {"type": "keyword"}, "price": {"type": "long"}}}
        run_concurrently(lambda number: self.create_index(f"shop-{number}", {"offers": offers}), INDEX_COUNT)

    def test_large_query_fits_memory(self) -> None:
        self.check_search(
            {"query": {"nested": {"path": "offers", "query": {"terms": {"offers.user": USER_IDS}}}}}, "shop-*"
        )

    def test_filter_of_nested_sort_fits_memory(self) -> None:
        nested = {"path": "offers", "filter": {"terms": {"offers.user": USER_IDS}}}
        self.check_search({"sort": {"offers.price": {"nested": nested}}}, "shop-*")

    def test_parameters_of_script_sort_fit_memory(self) -> None:
        script = {"source": "params.users.size()", "params": {"users": USER_IDS}}
        self.check_search({"sort": {"_script": {"type": "number", "script": script}}}, "shop-*")

    def test_names_of_clauses_fit_memory(self) -> None:
        clauses = [{"match_all": {"_name": f"{number:03000}"}} for number in range(1000)]
        self.check_search({"query": {"bool": {"should": clauses}}}, "shop-*")
