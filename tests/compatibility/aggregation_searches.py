"""One search per aggregation type, on the catalog of `freshdex bench` and on an index of shops with nested offers."""

import random
from collections.abc import Callable

from generated_indexes import GeneratedIndex
from query_features import PRICE_RANGES, create_search
from servers import Json, Request

CHAIN_COUNT = 20
SHOP_PROPERTIES = {
    "chain": {"type": "keyword"},
    "location": {"type": "geo_point"},
    "offers": {"type": "nested", "properties": {"color": {"type": "keyword"}, "price": {"type": "integer"}}},
}


def draw_location(generator: random.Random) -> list[float]:
    return [round(generator.gauss(10, 5), 5), round(generator.gauss(50, 3), 5)]


def create_shop(generator: random.Random, _: int) -> Json:
    offers = [
        {"color": f"color-{int(generator.expovariate(0.1))}", "price": generator.randrange(20_000)}
        for _ in range(generator.randint(1, 5))
    ]
    return {
        "chain": f"chain-{generator.randrange(CHAIN_COUNT)}",
        "location": draw_location(generator),
        "offers": offers,
    }


SHOPS = GeneratedIndex("shops", SHOP_PROPERTIES, create_shop)


def list_aggregation_searches(rows: list[Json], generator: random.Random) -> dict[str, Callable[[], Request]]:
    """Returns a request generator per kind. Each aggregates a category or a chain, unless it names all rows."""

    def draw_term(field: str) -> Json:
        return {"term": {field: generator.choice(rows)[field]}}

    def aggregate_category(**aggregations: Json) -> Request:
        return create_search(draw_term("category"), size=0, aggs=aggregations)

    def aggregate_all(**aggregations: Json) -> Request:
        return create_search({"match_all": {}}, size=0, aggs=aggregations)

    def aggregate_chain(aggregation: Json) -> Request:
        query = {"term": {"chain": f"chain-{generator.randrange(CHAIN_COUNT)}"}}
        return Request("POST", f"/{SHOPS.name}/_search", {"size": 0, "query": query, "aggs": {"a": aggregation}})

    def aggregate_offers(aggregation: Json) -> Request:
        return aggregate_chain({"nested": {"path": "offers"}, "aggs": {"b": aggregation}})

    def create_brands(children: Json, **options: Json) -> Json:
        # With this `shard_size`, OpenSearch is exact too.
        return {
            "terms": {"field": "brand", "shard_size": 100_000 if "order" in options else 25, **options},
            "aggs": children,
        }

    def draw_page(*fields: str) -> Json:
        sources = [{field: {"terms": {"field": field}}} for field in fields]
        row = generator.choice(rows)
        return {"composite": {"size": 100, "sources": sources, "after": {field: row[field] for field in fields}}}

    price = {"field": "price"}
    by_price = create_brands({"price": {"avg": price}}, order={"price": "desc"})
    cheapest = {"top_hits": {"size": 1, "sort": ["price", "sku"], "_source": ["title", "price"]}}
    date_ranges = [{"to": "2026-01-01"}, {"from": "2026-01-01", "to": "2026-07-01"}, {"from": "2026-07-01"}]
    distance_ranges = [{"to": 50}, {"from": 50, "to": 200}, {"from": 200}]
    pipelines = {
        "stock": {"sum": {"field": "stock"}},
        "total": {"cumulative_sum": {"buckets_path": "stock"}},
        "change": {"derivative": {"buckets_path": "_count"}},
        "mean": {
            "bucket_script": {
                "buckets_path": {"sum": "stock", "count": "_count"},
                "script": "params.sum / params.count",
            }
        },
    }
    colors = {"terms": {"field": "offers.color"}}
    return {
        "`global` with `terms`": lambda: aggregate_category(all={"global": {}, "aggs": {"brands": create_brands({})}}),
        "`filters`": lambda: aggregate_category(
            a={"filters": {"filters": [draw_term("brand"), draw_term("condition"), {"range": {"stock": {"gt": 5}}}]}}
        ),
        "`missing`": lambda: aggregate_category(a={"missing": {"field": "brand"}}),
        "`value_count` of an array": lambda: aggregate_category(a={"value_count": {"field": "colors"}}),
        "`extended_stats`": lambda: aggregate_category(a={"extended_stats": price}),
        "`percentiles`": lambda: aggregate_category(a={"percentiles": price}),
        "`date_range`": lambda: aggregate_category(a={"date_range": {"field": "updated_at", "ranges": date_ranges}}),
        "`top_hits` per brand": lambda: aggregate_category(a=create_brands({"cheapest": cheapest})),
        "`terms` by a metric": lambda: aggregate_category(a=by_price),
        "`terms` by a metric, all rows": lambda: aggregate_all(a=by_price),
        "`min_doc_count: 0`": lambda: aggregate_category(a=create_brands({}, min_doc_count=0)),
        "`composite`": lambda: aggregate_category(a=draw_page("brand", "condition")),
        "`composite`, all rows": lambda: aggregate_all(a=draw_page("category", "brand")),
        "`histogram` with pipelines": lambda: aggregate_category(
            a={"histogram": price | {"interval": 5000, "extended_bounds": {"min": 0, "max": 10**5}}, "aggs": pipelines}
        ),
        "`sum` of a script": lambda: aggregate_category(
            a={"sum": {"script": "doc['price'].value * doc['stock'].value"}}
        ),
        "`terms` of a script": lambda: aggregate_category(
            a={"terms": {"script": "doc['stock'].value > 5 ? 'high' : 'low'"}}
        ),
        "`geo_distance`": lambda: aggregate_chain(
            {
                "geo_distance": {
                    "field": "location",
                    "origin": draw_location(generator),
                    "unit": "km",
                    "ranges": distance_ranges,
                }
            }
        ),
        "`geotile_grid`": lambda: aggregate_chain({"geotile_grid": {"field": "location", "precision": 7}}),
        "`nested` with `terms`": lambda: aggregate_offers(colors),
        "`nested` with `range`": lambda: aggregate_offers({"range": {"field": "offers.price", "ranges": PRICE_RANGES}}),
        "`nested` with `filter` and `reverse_nested`": lambda: aggregate_offers(
            {
                "filter": {"range": {"offers.price": {"lt": 10_000}}},
                "aggs": {"c": colors | {"aggs": {"d": {"reverse_nested": {}}}}},
            }
        ),
    }
