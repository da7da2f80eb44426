"""Searches of products with 1 to 9 nested variants."""

import random
from collections.abc import Callable
from functools import partial

from generated_indexes import GeneratedIndex, draw_words
from servers import Json, Request

COLORS = [f"color{index}" for index in range(20)]
SIZES = ["XS", "S", "M", "L", "XL", "XXL"]
CATEGORY_COUNT = 200
SEARCHED_KEY_COUNT = 100_000
KEYWORD, INTEGER = {"type": "keyword"}, {"type": "integer"}
VARIANT = {"sku": KEYWORD, "color": KEYWORD, "size": KEYWORD, "price": INTEGER, "stock": INTEGER}
PROPERTIES = {
    "category": KEYWORD,
    "title": {"type": "text"},
    "stock": INTEGER,
    "variants": {"type": "nested", "properties": VARIANT | {"name": {"type": "text"}}},
}


def create_product(generator: random.Random, key: int, variant_count: int) -> Json:
    price = generator.randrange(5, 200)
    variants = [
        {
            "sku": f"sku-{key}-{index}",
            "color": generator.choice(COLORS),
            "size": generator.choice(SIZES),
            "price": price + generator.randrange(20),
            "stock": max(0, generator.randrange(-10, 40)),
            "name": draw_words(generator, 3),
        }
        for index in range(variant_count)
    ]
    category = f"category{generator.randrange(CATEGORY_COUNT)}"
    return {"category": category, "title": draw_words(generator, 8), "stock": 0, "variants": variants}


PRODUCTS = GeneratedIndex(
    "products", PROPERTIES, lambda generator, key: create_product(generator, key, generator.randint(1, 9))
)


def list_nested_searches(_: list[Json], generator: random.Random) -> dict[str, Callable[[], Request]]:
    in_stock = {"range": {"variants.stock": {"gt": 0}}}

    def create_nested(query: Json, **options: Json) -> Json:
        return {"nested": {"path": "variants", "query": query, **options}}

    def draw_variant_filter(**options: Json) -> Json:
        color, size = {"variants.color": generator.choice(COLORS)}, {"variants.size": generator.choice(SIZES)}
        price = {"range": {"variants.price": {"lt": generator.randrange(40, 120)}}}
        return create_nested({"bool": {"filter": [{"term": color}, {"term": size}, in_stock, price]}}, **options)

    def draw_category_page(nested: Json) -> Json:
        category = {"term": {"category": f"category{generator.randrange(CATEGORY_COUNT)}"}}
        return {"bool": {"filter": [category, nested]}}

    def draw_match(field: str) -> Json:
        return {"match": {field: {"query": draw_words(generator, 2), "operator": "and"}}}

    lowest_price = [{"variants.price": {"mode": "min", "nested": {"path": "variants", "filter": in_stock}}}]
    colors = {"colors": {"terms": {"field": "variants.color"}, "aggs": {"products": {"reverse_nested": {}}}}}
    bodies: dict[str, Callable[[], Json]] = {
        "variant filter": lambda: {"query": draw_variant_filter()},
        "variant filter, counted": lambda: {"query": draw_variant_filter(), "track_total_hits": True},
        "variant filter in a category": lambda: {"query": draw_category_page(draw_variant_filter())},
        "variant filter with `inner_hits`": lambda: {"query": draw_category_page(draw_variant_filter(inner_hits={}))},
        "variant filter with a title": lambda: {
            "query": {"bool": {"must": draw_match("title"), "filter": draw_variant_filter()}}
        },
        "SKU of a variant": lambda: {
            "query": create_nested({"term": {"variants.sku": f"sku-{generator.randrange(SEARCHED_KEY_COUNT)}-0"}})
        },
        "text of a variant": lambda: {
            "query": create_nested({"bool": {"must": draw_match("variants.name"), "filter": in_stock}})
        },
        "text of a variant, `or`": lambda: {
            "query": create_nested({"match": {"variants.name": draw_words(generator, 2)}}, score_mode="max")
        },
        "category, by a variant's price": lambda: {
            "query": draw_category_page(create_nested(in_stock)),
            "sort": lowest_price,
        },
        "all rows, by a variant's price": lambda: {"query": {"match_all": {}}, "sort": lowest_price},
        "category with a facet of variants": lambda: {
            "query": draw_category_page(create_nested(in_stock)),
            "aggs": {"variants": {"nested": {"path": "variants"}, "aggs": colors}},
        },
        "`collapse` with `inner_hits`": lambda: {
            "query": draw_match("title"),
            "collapse": {"field": "category", "inner_hits": {"name": "group"}},
        },
    }

    def create_search(draw_body: Callable[[], Json]) -> Request:
        return Request("POST", f"/{PRODUCTS.name}/_search", draw_body())

    return {kind: partial(create_search, draw_body) for kind, draw_body in bodies.items()}
