"""`more_like_this` on a keyword with several values per row."""

from expected_failure import check_promise, expect_failure
from test_read_deadlines import CpuTimeTestCase

ROW_COUNT = 100_000
BULK_SIZE = 10_000
TAG_COUNT = 25
SEARCH_COUNT = 20


class SimilarTagsCostTest(CpuTimeTestCase):
    def measure_searches(self, term_count: int) -> float:
        """Returns the CPU time of searches for `term_count` tags, each of which 25 rows have."""
        query = {"fields": ["tags"], "like": [{"_id": "0"}], "min_term_freq": 1, "max_query_terms": term_count}
        start_seconds = self.wait_until_idle()
        for _ in range(SEARCH_COUNT):
            self.require_success("POST", "/shop/_search", {"query": {"more_like_this": query}})
        return self.measure_cpu_seconds() - start_seconds

    @expect_failure
    def test_rare_tags_need_no_scan_per_tag(self) -> None:
        self.create_index("shop", {"tags": "keyword"})
        for first_id in range(0, ROW_COUNT, BULK_SIZE):
            keys = range(first_id, first_id + BULK_SIZE)
            rows = [{"tags": [str((key + step) % ROW_COUNT) for step in range(TAG_COUNT)]} for key in keys]
            self.write_rows("shop", rows, first_id)
        self.require_success("POST", "/shop/_flush")
        # The constant allows for the lookups of the terms, and for the resolution of the CPU clock.
        check_promise(self.measure_searches(TAG_COUNT) < 3 * self.measure_searches(1) + 0.2, True)
