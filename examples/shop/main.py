"""Loads a shop's catalog, patches its stock, searches with facets and synonyms, and undoes a bad repricing."""

import argparse
import random
import sys
import time
from collections import Counter
from dataclasses import asdict, dataclass
from datetime import UTC, datetime
from typing import Any

from opensearchpy import OpenSearch, helpers
from opensearchpy.exceptions import ConnectionError as ClientConnectionError

INDEX_NAME = "example-shop"
RESTORED_INDEX_NAME = "example-shop-restored"
PRODUCT_COUNT = 5000
STOCK_PATCH_COUNT = 1000
REQUEST_TIMEOUT_SECONDS = 120
# A restore includes the writes acknowledged 1 s before its time, and excludes those sent 1 s after it.
RESTORE_MARGIN_SECONDS = 1.5

BRANDS = ["alder", "birch", "cedar", "maple"]
COLORS = ["blue", "green", "grey", "red"]
CATEGORIES = ["chair", "couch", "desk", "settee", "sofa", "table"]

INDEX_DEFINITION = {
    "settings": {
        "index.history_retention": "1h",
        "analysis": {
            "filter": {"synonyms": {"type": "synonym_graph", "synonyms": ["sofa, couch"]}},
            "analyzer": {"title_search": {"tokenizer": "standard", "filter": ["lowercase", "synonyms"]}},
        },
    },
    "mappings": {
        "properties": {
            "title": {"type": "text", "analyzer": "standard", "search_analyzer": "title_search"},
            "category": {"type": "keyword"},
            "brand": {"type": "keyword"},
            "color": {"type": "keyword"},
            "price_cents": {"type": "integer"},
            "stock": {"type": "integer"},
        }
    },
}
SELL_ONE_UNIT_SCRIPT = "if (ctx._source.stock > 0) { ctx._source.stock -= 1 } else { ctx.op = 'noop' }"


@dataclass
class Product:
    title: str
    category: str
    brand: str
    color: str
    price_cents: int
    stock: int


# The expected content of the index, by `_id`. Each step updates it and compares the cluster's answers with it.
Catalog = dict[str, Product]


def assert_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        sys.exit(f"wrong answer: {description}: expected {expected}, got {actual}")


def read_catalog(client: OpenSearch, index_name: str) -> Catalog:
    return {hit["_id"]: Product(**hit["_source"]) for hit in helpers.scan(client, index=index_name)}


def assert_index_equals(client: OpenSearch, catalog: Catalog) -> None:
    stored = read_catalog(client, INDEX_NAME)
    differing_ids = [sku for sku in stored.keys() | catalog.keys() if stored.get(sku) != catalog.get(sku)]
    assert_equal("ids of the rows that differ from the catalog", sorted(differing_ids), [])


def patch_field(client: OpenSearch, field: str, values: dict[str, int]) -> None:
    actions = ({"_op_type": "update", "_id": sku, "doc": {field: value}} for sku, value in values.items())
    helpers.bulk(client, actions, index=INDEX_NAME, max_retries=5)


def generate_product(generator: random.Random) -> Product:
    brand, color, category = (generator.choice(values) for values in (BRANDS, COLORS, CATEGORIES))
    price_cents, stock = generator.randrange(5000, 200_000), generator.randrange(1, 20)
    return Product(f"{brand} {color} {category}".title(), category, brand, color, price_cents, stock)


def load_catalog(client: OpenSearch, generator: random.Random) -> Catalog:
    catalog = {f"sku-{number}": generate_product(generator) for number in range(PRODUCT_COUNT)}
    client.indices.delete(index=f"{INDEX_NAME},{RESTORED_INDEX_NAME}", ignore_unavailable=True)
    client.indices.create(index=INDEX_NAME, body=INDEX_DEFINITION)
    actions = ({"_id": sku, "_source": asdict(product)} for sku, product in catalog.items())
    helpers.bulk(client, actions, index=INDEX_NAME, max_retries=5)
    # An acknowledged write is searchable through every node, so no refresh is needed.
    assert_equal("row count", client.count(index=INDEX_NAME)["count"], PRODUCT_COUNT)
    print(f"loaded {PRODUCT_COUNT} products")
    return catalog


def patch_stock(client: OpenSearch, catalog: Catalog, generator: random.Random) -> None:
    stocks = {sku: generator.randrange(3) for sku in generator.sample(list(catalog), STOCK_PATCH_COUNT)}
    patch_field(client, "stock", stocks)
    for sku, stock in stocks.items():
        catalog[sku].stock = stock
    sold_out_count = client.count(index=INDEX_NAME, body={"query": {"term": {"stock": 0}}})["count"]
    assert_equal("sold-out products", sold_out_count, sum(product.stock == 0 for product in catalog.values()))
    print(f"patched the stock of {STOCK_PATCH_COUNT} products, of which {sold_out_count} are sold out")


def sell_out(client: OpenSearch, catalog: Catalog, sku: str) -> None:
    """Orders one unit more than `sku` has in stock. The script runs atomically, so the stock never falls below 0."""
    stock = catalog[sku].stock
    body = {"script": SELL_ONE_UNIT_SCRIPT}
    results = [client.update(index=INDEX_NAME, id=sku, body=body)["result"] for _ in range(stock + 1)]
    assert_equal(f"results of the orders of {sku}", results, ["updated"] * stock + ["noop"])
    catalog[sku].stock = 0
    print(f"sold the {stock} units of {sku}, and refused one more order")


def get_facet_counts(aggregation: dict[str, Any]) -> dict[str, int]:
    return {bucket["key"]: bucket["doc_count"] for bucket in aggregation["buckets"]}


def search_sofas(client: OpenSearch, catalog: Catalog, expected_categories: set[str]) -> None:
    """Searches for "sofa" with the color red selected. The color facet still counts the other colors."""
    selection = {"term": {"color": "red"}}
    body = {
        "query": {"bool": {"must": {"match": {"title": "sofa"}}, "filter": {"range": {"stock": {"gt": 0}}}}},
        "post_filter": selection,
        "aggs": {
            "colors": {"terms": {"field": "color"}},
            "selected": {"filter": selection, "aggs": {"brands": {"terms": {"field": "brand"}}}},
        },
        "sort": ["price_cents", "_id"],
        "size": 5,
    }
    response = client.search(index=INDEX_NAME, body=body)
    colors = get_facet_counts(response["aggregations"]["colors"])
    brands = get_facet_counts(response["aggregations"]["selected"]["brands"])

    matches = {sku: row for sku, row in catalog.items() if row.category in expected_categories and row.stock > 0}
    selected = {sku: row for sku, row in matches.items() if row.color == "red"}
    cheapest = sorted(selected, key=lambda sku: (selected[sku].price_cents, sku))[:5]
    assert_equal("hits", [hit["_id"] for hit in response["hits"]["hits"]], cheapest)
    assert_equal("hit count", response["hits"]["total"]["value"], len(selected))
    assert_equal("color facet", colors, Counter(row.color for row in matches.values()))
    assert_equal("brand facet", brands, Counter(row.brand for row in selected.values()))
    print(f'"sofa" finds {len(selected)} red products in {sorted(expected_categories)}, by brand: {brands}')


def reprice_wrongly(client: OpenSearch, catalog: Catalog) -> datetime:
    """Takes 90% instead of 10% off every desk, and returns a time before that."""
    time.sleep(RESTORE_MARGIN_SECONDS)
    restore_time = datetime.now(UTC)
    time.sleep(RESTORE_MARGIN_SECONDS)
    body = {"query": {"term": {"category": "desk"}}, "script": "ctx._source.price_cents /= 10"}
    updated_count = client.update_by_query(index=INDEX_NAME, body=body)["updated"]
    assert_equal("repriced products", updated_count, sum(product.category == "desk" for product in catalog.values()))
    print(f"repriced {updated_count} desks to a tenth")
    return restore_time


def restore_prices(client: OpenSearch, restore_time: datetime) -> None:
    """Copies only the prices back from a restored index, which keeps the sales since `restore_time`."""
    # The restored index inherits the source's settings, and needs no history of its own.
    body = {"time": restore_time.isoformat(), "settings": {"index.history_retention": "0"}}
    client.transport.perform_request("POST", f"/_freshdex/restore/{INDEX_NAME}/{RESTORED_INDEX_NAME}", body=body)
    restored = read_catalog(client, RESTORED_INDEX_NAME)
    prices = {sku: product.price_cents for sku, product in restored.items() if product.category == "desk"}
    patch_field(client, "price_cents", prices)
    client.indices.delete(index=RESTORED_INDEX_NAME)
    print(f"restored {len(prices)} prices as of {restore_time:%H:%M:%S} UTC")


def run_example(client: OpenSearch) -> None:
    generator = random.Random(1)
    catalog = load_catalog(client, generator)
    patch_stock(client, catalog, generator)

    search_sofas(client, catalog, {"sofa", "couch"})
    # Synonyms of a search analyzer change on an open index, and apply to the next search.
    client.indices.put_settings(index=INDEX_NAME, body={"analysis.filter.synonyms.synonyms": ["sofa, couch, settee"]})
    search_sofas(client, catalog, {"sofa", "couch", "settee"})

    restore_time = reprice_wrongly(client, catalog)
    desk_sku = next(sku for sku, product in catalog.items() if product.category == "desk" and product.stock > 1)
    sell_out(client, catalog, desk_sku)
    restore_prices(client, restore_time)
    assert_index_equals(client, catalog)
    print("every product has its former price and its current stock")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--url", nargs="+", default=["http://127.0.0.1:9200"], help="node URLs, used in turn")
    # The scripts are not idempotent, so the client must not repeat a request whose outcome is unknown.
    client = OpenSearch(parser.parse_args().url, timeout=REQUEST_TIMEOUT_SECONDS, max_retries=0)
    try:
        run_example(client)
    except ClientConnectionError as error:
        sys.exit(f"error: cannot reach --url; start a cluster with `freshdex dev`: {error.error}")


if __name__ == "__main__":
    main()
