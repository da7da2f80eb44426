"""Runs unmodified search frameworks against three nodes. FRESHDEX_BINARY names the binary."""

import logging
import os
import unittest
from datetime import datetime
from pathlib import Path

from langchain_community.vectorstores import OpenSearchVectorSearch
from langchain_core.embeddings import FakeEmbeddings
from llama_index.core.schema import TextNode
from llama_index.core.vector_stores import MetadataFilter, MetadataFilters, VectorStoreQuery
from llama_index.vector_stores.opensearch import OpensearchVectorClient, OpensearchVectorStore
from opensearchpy import DateHistogramFacet, FacetedSearch, HistogramFacet, OpenSearch, RangeFacet, TermsFacet, helpers

from servers import REPOSITORY_ROOT, Json, run_freshdex

NUMBERS = range(60)
# The vector of product `n` is `[n, 0]`.
QUERY_VECTOR = [20.1, 0.0]

# The client logs each expected error.
logging.getLogger("opensearch").setLevel(logging.CRITICAL)


def create_title(number: int) -> str:
    return "running shoes" if number % 2 else "leather boots"


def create_metadata(number: int) -> Json:
    return {"brand": f"brand-{number % 3}", "price": number, "listed": f"2026-{1 + number // 20:02}-15"}


class FrameworkTest(unittest.TestCase):
    url: str
    client: OpenSearch

    @classmethod
    def setUpClass(cls) -> None:
        binary = Path(os.environ.get("FRESHDEX_BINARY", REPOSITORY_ROOT / "target/debug/freshdex"))
        cls.url = cls.enterClassContext(run_freshdex(binary))[0].url
        cls.client = cls.enterClassContext(OpenSearch(cls.url, timeout=60))

    def test_faceted_search_counts_each_facet_without_its_own_selection(self) -> None:
        class ShopSearch(FacetedSearch):
            index = "shop"
            fields = ("title",)
            using: Json = self.client
            facets = {  # noqa: RUF012
                "brand": TermsFacet(field="brand.keyword"),
                "price": RangeFacet(field="price", ranges=[("low", (None, 30)), ("high", (30, None))]),
                "step": HistogramFacet(field="price", interval=15),
                "month": DateHistogramFacet(field="listed", calendar_interval="month"),
            }

        self.client.indices.create(index="shop", body={"settings": {"number_of_shards": 4}})
        actions = [{"_id": number, "title": create_title(number), **create_metadata(number)} for number in NUMBERS]
        helpers.bulk(self.client, actions, index="shop")

        response = ShopSearch("shoes", {"brand": "brand-1", "price": "low"}, ["-price"]).execute()
        self.assertEqual([hit.price for hit in response], [25, 19, 13, 7, 1])
        self.assertEqual(response[0].meta.highlight.title, ["running <em>shoes</em>"])
        facets = response.facets
        self.assertEqual(facets.brand, [("brand-0", 5, False), ("brand-1", 5, True), ("brand-2", 5, False)])
        self.assertEqual(facets.price, [("low", 5, True), ("high", 5, False)])
        self.assertEqual(facets.step, [(0, 3, False), (15, 2, False)])
        self.assertEqual(facets.month, [(datetime(2026, 1, 1), 4, False), (datetime(2026, 2, 1), 1, False)])
        self.assertEqual(ShopSearch(filters={"month": datetime(2026, 3, 1)}).execute().hits.total.value, 20)

    def test_langchain_vector_store_filters_by_metadata_and_score(self) -> None:
        store = OpenSearchVectorSearch(self.url, "langchain", FakeEmbeddings(size=2), timeout=60)
        store.add_embeddings(
            [(create_title(number), [number, 0]) for number in NUMBERS],
            metadatas=[create_metadata(number) for number in NUMBERS],
            ids=[str(number) for number in NUMBERS],
        )

        def search_prices(**options: Json) -> list[int]:
            documents = store.similarity_search_by_vector(QUERY_VECTOR, **options)
            return [document.metadata["price"] for document in documents]

        brand_filter = {"term": {"metadata.brand.keyword": "brand-1"}}
        self.assertEqual(search_prices(), [20, 21, 19, 22])
        self.assertEqual(search_prices(score_threshold=0.5), [20, 21])
        self.assertEqual(search_prices(efficient_filter=brand_filter), [19, 22, 16, 25])
        self.assertEqual(search_prices(boolean_filter=brand_filter), [19, 22])
        self.assertEqual(
            search_prices(search_type="script_scoring", pre_filter=brand_filter, score_threshold=0.05), [19, 22, 16]
        )
        store.delete(["20"])
        self.assertEqual(search_prices(k=2), [21, 19])

    def test_llama_index_vector_store_filters_by_metadata(self) -> None:
        store = OpensearchVectorStore(OpensearchVectorClient(self.url, "llama-index", dim=2, timeout=60))
        self.addCleanup(store.close)
        store.add(
            [
                TextNode(
                    id_=str(number), text=create_title(number), metadata=create_metadata(number), embedding=[number, 0]
                )
                for number in NUMBERS
            ]
        )

        def search_prices(*conditions: tuple[str, str, Json], operator: str = "and") -> list[int]:
            filters = [MetadataFilter(key=key, operator=relation, value=value) for key, relation, value in conditions]
            query = VectorStoreQuery(QUERY_VECTOR, 3, filters=MetadataFilters(filters=filters, condition=operator))
            return [node.metadata["price"] for node in store.query(query).nodes]

        self.assertEqual(search_prices(), [20, 21, 19])
        self.assertEqual(search_prices(("brand", "==", "brand-1"), ("price", ">", 20)), [22, 25, 28])
        self.assertEqual(search_prices(("brand", "!=", "brand-2"), ("color", "is_empty", None)), [21, 19, 22])
        self.assertEqual(
            search_prices(("price", "in", [3, 5]), ("listed", ">=", "2026-03-01"), operator="or"), [5, 3, 40]
        )


if __name__ == "__main__":
    unittest.main()
