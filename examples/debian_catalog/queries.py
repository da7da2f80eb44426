"""Reads a row through each of the four indexes, and compares the answers with what was written."""

from dataclasses import asdict, dataclass
from typing import Any

from opensearchpy import NotFoundError, OpenSearch

from catalog import Package
from embedding import Vectors

Json = dict[str, Any]

NEIGHBOR_COUNT = 10
MAX_RESULT_WINDOW = 10_000
# The knn_score script returns (1 + cosine similarity) / 2, so an identical vector scores 1 apart from rounding.
IDENTICAL_VECTOR_SCORE = 0.99995


class WrongAnswerError(Exception):
    """A query did not reflect an acknowledged write."""


@dataclass(frozen=True)
class Row:
    """One version of a row."""

    package: Package
    vector: Vectors


def check_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise WrongAnswerError(f"{description}: expected {expected!r}, got {actual!r}")


@dataclass(frozen=True)
class CatalogReader:
    """Queries one index."""

    client: OpenSearch
    index: str

    def search_hits(self, query: Json, size: int) -> list[Json]:
        body = {"query": query, "size": size, "_source": {"excludes": ["embedding"]}}
        return list(self.client.search(index=self.index, body=body)["hits"]["hits"])

    def search_exact_neighbors(self, vector: Vectors, row_filter: Json | None = None) -> list[Json]:
        parameters = {"field": "embedding", "query_value": vector.tolist(), "space_type": "cosinesimil"}
        script = {"source": "knn_score", "lang": "knn", "params": parameters}
        rows = {"bool": {"filter": row_filter}} if row_filter else {"match_all": {}}
        return self.search_hits({"script_score": {"query": rows, "script": script}}, NEIGHBOR_COUNT)

    def search_approximate_neighbors(self, vector: Vectors, row_filter: Json | None) -> list[Json]:
        parameters = {"vector": vector.tolist(), "k": NEIGHBOR_COUNT} | ({"filter": row_filter} if row_filter else {})
        return self.search_hits({"knn": {"embedding": parameters}}, NEIGHBOR_COUNT)

    # Each find_* method returns the sources with the row's key that one index yields for the row's values.

    def find_by_key(self, row: Row) -> list[Json]:
        try:
            return [self.client.get(index=self.index, id=row.package.name, _source_excludes="embedding")["_source"]]
        except NotFoundError:
            return []

    def find_by_filter(self, row: Row) -> list[Json]:
        section, size = row.package.section, row.package.size
        filters = [{"term": {"section": section}}, {"range": {"size": {"gte": size, "lte": size}}}]
        return select_sources(self.search_hits({"bool": {"filter": filters}}, MAX_RESULT_WINDOW), row)

    def find_by_keyword(self, row: Row) -> list[Json]:
        query = {"match": {"description": {"query": row.package.description, "operator": "and"}}}
        return select_sources(self.search_hits(query, MAX_RESULT_WINDOW), row)

    def find_by_vector(self, row: Row) -> list[Json]:
        hits = self.search_exact_neighbors(row.vector)
        return select_sources([hit for hit in hits if hit["_score"] >= IDENTICAL_VECTOR_SCORE], row)

    def check_every_index(self, row: Row, expected_sources: list[Json]) -> None:
        for find_sources in (self.find_by_key, self.find_by_filter, self.find_by_keyword, self.find_by_vector):
            check_equal(f"{find_sources.__name__} of {row.package.name}", find_sources(row), expected_sources)

    def check_current_version(self, row: Row) -> None:
        """Checks that every index returns exactly this version, exactly once."""
        self.check_every_index(row, [asdict(row.package)])

    def check_row_is_deleted(self, row: Row) -> None:
        self.check_every_index(row, [])

    def check_attributes_are_gone(self, old_row: Row) -> None:
        check_equal(f"old section and size of {old_row.package.name}", self.find_by_filter(old_row), [])

    def check_content_is_gone(self, old_row: Row) -> None:
        check_equal(f"old description of {old_row.package.name}", self.find_by_keyword(old_row), [])
        check_equal(f"old vector of {old_row.package.name}", self.find_by_vector(old_row), [])

    def check_row_count(self, expected_count: int) -> None:
        check_equal("row count", self.client.count(index=self.index)["count"], expected_count)

    def measure_recall(self, query_vectors: Vectors, row_filter: Json | None) -> float | None:
        """Returns the fraction of the exact neighbors that `knn` finds, or None if no row passes `row_filter`."""
        found_count = exact_count = 0
        for vector in query_vectors:
            exact_keys = {hit["_id"] for hit in self.search_exact_neighbors(vector, row_filter)}
            approximate_keys = {hit["_id"] for hit in self.search_approximate_neighbors(vector, row_filter)}
            found_count += len(exact_keys & approximate_keys)
            exact_count += len(exact_keys)
        return found_count / exact_count if exact_count else None


def select_sources(hits: list[Json], row: Row) -> list[Json]:
    return [hit["_source"] for hit in hits if hit["_id"] == row.package.name]
