"""Seeded requests on products with nested variants, whose offers are nested again."""

import random
from collections.abc import Iterator

from servers import Json, Request

INDEX_NAME = "products"
ROW_COUNT = 60
COLORS = ["red", "rose", "green", "blue"]
SELLERS = ["ada", "bob", "cy"]
WORDS = ["soft", "warm", "wool", "cotton", "shirt", "short", "long", "sleeve"]
SCORE_MODES = ["avg", "min", "max", "sum", "none"]
OFFERS: Json = {
    "type": "nested",
    "properties": {
        "seller": {"type": "keyword", "copy_to": "variants.sellers"},
        "days": {"type": "integer"},
        "note": {"type": "text"},
    },
}
VARIANTS: Json = {
    "type": "nested",
    "properties": {
        "sku": {"type": "keyword"},
        "color": {"type": "keyword", "copy_to": "colors"},
        "tags": {"type": "keyword"},
        "sellers": {"type": "keyword"},
        "state": {"type": "keyword"},
        "stock": {"type": "integer"},
        "price": {"type": "float"},
        "is_active": {"type": "boolean"},
        "store": {"type": "geo_point"},
        "size": {"properties": {"width": {"type": "long"}}},
        "name": {"type": "text", "fields": {"raw": {"type": "keyword"}}},
        "offers": OFFERS,
    },
}
REVIEWS: Json = {
    "type": "nested",
    "include_in_root": True,
    "properties": {"stars": {"type": "integer"}, "author": {"type": "keyword"}},
}
MAPPING: Json = {
    "properties": {
        "key": {"type": "keyword"},
        "brand": {"type": "keyword"},
        "title": {"type": "text"},
        "total": {"type": "integer"},
        "colors": {"type": "keyword"},
        "variants": VARIANTS,
        "reviews": REVIEWS,
    }
}


def list_scope_requests() -> Iterator[Request]:
    """Covers which options of a search reach the rows of a collapsed group, and which fields a row has."""
    yield Request("PUT", f"/{INDEX_NAME}/_alias/red_products", {"filter": {"term": {"colors": "red"}}})
    inner_hits = {"name": "group", "size": ROW_COUNT, "_source": False}
    collapsed = {"sort": ["key"], "_source": False, "collapse": {"field": "brand", "inner_hits": inner_hits}}
    query = {"match": {"title": "soft wool"}}
    for name in (INDEX_NAME, "red_products"):
        for options in (
            {},
            {"query": query},
            {"query": query, "min_score": 0.7},
            {"query": query, "indices_boost": [{INDEX_NAME: 3}]},
        ):
            yield Request("POST", f"/{name}/_search", collapsed | options)
    for fields in (["variants.stock"], ["brand", "colors", "variants.offers.days", "reviews.author"]):
        yield Request("POST", f"/{INDEX_NAME}/_search", {"sort": ["key"], "docvalue_fields": fields})
    nested = {"nested": {"path": "variants", "query": {"match": {"variants.name": "wool"}}}}
    path = f"/{INDEX_NAME}/_search?search_type=dfs_query_then_fetch"
    yield Request("POST", path, {"query": nested, "size": ROW_COUNT})


def create_named_search() -> Request:
    """Covers `matched_queries` in each kind of hit."""
    colors = [{"term": {"variants.color": {"value": color, "_name": color}}} for color in COLORS[:3]]
    nested = {"path": "variants", "query": {"bool": {"should": colors}}, "inner_hits": {"size": 9}, "_name": "variant"}
    should = [{"match": {"title": {"query": word, "_name": word}}} for word in WORDS[:3]]
    hits = {"top_hits": {"sort": ["key"], "_source": False}}
    body = {
        "query": {"bool": {"must": {"nested": nested}, "should": should}},
        "post_filter": {"exists": {"field": "reviews.stars", "_name": "reviewed"}},
        "sort": ["key"],
        "collapse": {"field": "brand", "inner_hits": {"name": "group", "sort": ["key"]}},
        "aggs": {"colors": {"terms": {"field": "colors"}, "aggs": {"hits": hits}}},
    }
    return Request("POST", f"/{INDEX_NAME}/_search", body)


def create_factor_search() -> Request:
    """The children without the value of the factor do not fail the search, because the filter rejects them."""
    factor = {"function_score": {"field_value_factor": {"field": "variants.price"}}}
    query = {"bool": {"must": factor, "filter": {"exists": {"field": "variants.price"}}}}
    nested = {"path": "variants", "query": query, "inner_hits": {"size": 9}}
    return Request("POST", f"/{INDEX_NAME}/_search", {"query": {"nested": nested}, "size": ROW_COUNT})


class NestedGenerator:
    def __init__(self, generator: random.Random) -> None:
        self.random = generator

    def draw_flag(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_text(self, max_word_count: int = 5) -> str:
        return " ".join(self.random.choices(WORDS, k=self.random.randint(1, max_word_count)))

    def draw_key(self) -> str:
        return f"p{self.random.randrange(ROW_COUNT)}"

    def draw_offer(self) -> Json:
        return {"seller": self.random.choice(SELLERS), "days": self.random.randrange(5), "note": self.draw_text()}

    def draw_variant(self, index: int, is_regular: bool) -> Json:
        variant: Json = {
            "sku": f"s{index}",
            "color": self.random.choice(COLORS),
            "state": "new",
            "stock": self.random.randrange(4),
            "price": self.random.randrange(400) / 4,
            "is_active": self.draw_flag(0.7),
            "store": [self.random.randrange(3), self.random.randrange(2)],
            "tags": self.random.choices(WORDS, k=self.random.randrange(3)),
            "size": {"width": self.random.randrange(4)},
            "name": self.draw_text(),
            "offers": [self.draw_offer() for _ in range(self.random.randrange(3))],
        }
        if is_regular:
            return variant
        variant |= self.random.choice(
            [{"stock": "2"}, {"stock": [3, 0]}, {"color": None}, {"name": ["", self.draw_text(), self.draw_text()]}]
        )
        return {name: value for name, value in variant.items() if self.draw_flag(0.8)}

    def draw_variants(self) -> Json:
        is_regular = self.draw_flag(0.6)
        variants = [self.draw_variant(index, is_regular) for index in range(self.random.randrange(6))]
        return variants[0] if len(variants) == 1 and not is_regular else variants

    def draw_document(self, key: str) -> Json:
        reviews = [
            {"stars": self.random.randint(1, 5), "author": self.random.choice(SELLERS)}
            for _ in range(self.random.randrange(3))
        ]
        return {
            "key": key,
            "brand": self.random.choice(SELLERS),
            "title": self.draw_text(),
            "total": 0,
            "variants": self.draw_variants(),
            "reviews": reviews,
        }

    def draw_text_leaf(self, field: str) -> Json:
        text = self.draw_text(3)
        return self.random.choice(
            [
                {"match": {field: text}},
                {"match": {field: {"query": text, "operator": "and", "boost": 2}}},
                {"match_phrase": {field: self.draw_text(2)}},
                {"match_phrase": {field: {"query": " ".join(self.random.sample(WORDS, 2)), "slop": 2}}},
                {"match_phrase_prefix": {field: "soft sh"}},
                {"match": {field: {"query": "shart", "fuzziness": 1}}},
                {"prefix": {field: "s"}},
                {"wildcard": {field: "*o?t"}},
                {"exists": {"field": field}},
            ]
        )

    def draw_leaf(self, path: str) -> Json:
        bound = self.random.randrange(4)
        leaves: dict[str, list[Json]] = {
            "variants": [
                {"term": {"variants.color": self.random.choice(COLORS)}},
                {"terms": {"variants.tags": self.random.sample(WORDS, 3)}},
                {"term": {"variants.sellers": self.random.choice(SELLERS)}},
                {"term": {"variants.state": "sold"}},
                {"range": {"variants.stock": {"gt": bound}}},
                {"range": {"variants.price": {"lt": 25 * bound}}},
                {"range": {"variants.size.width": {"gte": bound}}},
                {"range": {"variants.name.raw": {"gte": "sh"}}},
                {"prefix": {"variants.color": "r"}},
                {"exists": {"field": "variants.color"}},
                {"constant_score": {"filter": {"term": {"variants.is_active": True}}}},
                {"geo_distance": {"distance": "150km", "variants.store": [0, 0]}},
                {"term": {"brand": "ada"}},
                {"match_all": {}},
                *(self.draw_text_leaf("variants.name") for _ in range(4)),
            ],
            "variants.offers": [
                {"term": {"variants.offers.seller": self.random.choice(SELLERS)}},
                {"range": {"variants.offers.days": {"lte": bound}}},
                self.draw_text_leaf("variants.offers.note"),
            ],
            "reviews": [
                {"range": {"reviews.stars": {"gt": bound}}},
                {"term": {"reviews.author": self.random.choice(SELLERS)}},
            ],
        }
        return self.random.choice(leaves[path])

    def draw_child_query(self, path: str, depth: int = 0) -> Json:
        def draw_clauses(max_count: int) -> list[Json]:
            return [self.draw_child_query(path, depth + 1) for _ in range(self.random.randint(0, max_count))]

        kind = self.random.choice(
            ["leaf", "bool", "bool", "bool", "dis_max", "nested", "function_score"]
            if depth < 1
            else ["leaf"] * 4 + ["nested"]
        )
        if kind == "bool":
            return {
                "bool": {
                    name: draw_clauses(1 + (name in ("filter", "should")))
                    for name in ("must", "filter", "should", "must_not")
                }
            }
        if kind == "dis_max":
            return {"dis_max": {"queries": [self.draw_leaf(path), *draw_clauses(2)], "tie_breaker": 0.3}}
        if kind == "function_score" and path == "variants":
            functions = [
                {"field_value_factor": {"field": "variants.stock", "factor": 1.5, "missing": 2}},
                {"filter": self.draw_leaf(path), "weight": 3},
                {"gauss": {"variants.price": {"origin": 50, "scale": 30}}},
            ]
            options = {
                "functions": self.random.sample(functions, self.random.randint(1, 3)),
                "score_mode": self.random.choice(["multiply", "sum", "first"]),
                "boost_mode": self.random.choice(["multiply", "replace"]),
            }
            return {"function_score": {"query": self.draw_leaf(path), **options}}
        if kind == "nested" and path == "variants":
            return self.draw_nested("variants.offers")
        return self.draw_leaf(path)

    def draw_inner_hits(self, path: str) -> Json:
        options: Json = {"name": f"hits{self.random.randrange(10**6)}", "size": 20}
        if path == "variants" and self.draw_flag(0.5):
            # Sorted inner hits are compared in order.
            sort = [{"variants.price": self.random.choice(["asc", "desc"])}, "variants.sku"]
            options |= {"sort": sort, "size": 2, "from": self.random.randrange(2)}
        return options | {"_source": self.random.choice([True, False, [f"{path}.s*"], {"excludes": "*.name"}])}

    def draw_nested(self, path: str) -> Json:
        nested = {"path": path, "query": self.draw_child_query(path), "score_mode": self.random.choice(SCORE_MODES)}
        return {"nested": nested | ({"inner_hits": self.draw_inner_hits(path)} if self.draw_flag(0.4) else {})}

    def draw_sort(self) -> Json:
        field = self.random.choice(["variants.price", "variants.stock", "variants.color", "variants.offers.days"])
        nested: Json = {"path": "variants", "filter": self.draw_child_query("variants")}
        if "offers" in field:
            # OpenSearch answers 500 if the outer filter can match a document that is not a variant.
            nested["filter"] = {"range": {"variants.price": {"gte": self.random.randrange(50)}}}
            nested["nested"] = {"path": "variants.offers", "filter": self.draw_leaf("variants.offers")}
        modes = ["min", "max"] if field == "variants.color" else ["min", "max", "sum", "avg"]
        options = {"order": self.random.choice(["asc", "desc"]), "mode": self.random.choice(modes), "nested": nested}
        return [{field: options | {"missing": self.random.choice(["_last", "_last", "_first"])}}, "key"]

    def draw_query(self) -> Json:
        nested = self.draw_nested(self.random.choice(["variants"] * 4 + ["variants.offers", "reviews"]))
        root_leaf = self.random.choice(
            [
                {"match": {"title": self.draw_text(2)}},
                {"term": {"colors": "red"}},
                self.draw_leaf("variants"),
                self.draw_leaf("reviews"),
            ]
        )
        occurrence = self.random.choice(["must", "filter", "should", "must_not"])
        return self.random.choice([nested, {"bool": {occurrence: [nested, root_leaf]}}])

    def draw_search(self) -> Request:
        body: Json = {"query": self.draw_query(), "size": ROW_COUNT, "_source": self.draw_flag(0.2)}
        if self.draw_flag(0.3):
            body |= {"sort": self.draw_sort(), "size": self.random.choice([3, ROW_COUNT])}
        elif self.draw_flag(0.15):
            inner_hits = {"name": "group", "size": 2, "from": 1, "sort": [{"key": "desc"}], "_source": ["title"]}
            body |= {"sort": ["key"], "collapse": {"field": "brand", "inner_hits": inner_hits}}
        return Request("POST", f"/{INDEX_NAME}/_search", body)

    def draw_script(self) -> Json:
        statement, value = self.random.choice(
            [
                ("v.stock = params.value", self.random.choice([0, 1, 2, 3, "1", None])),
                ("v.price = params.value", self.random.randrange(400) / 4),
                ("v.state = params.value", "sold"),
                ("v.color = params.value", self.random.choice(COLORS)),
                ("v.is_active = params.value", self.draw_flag(0.5)),
                ("if (v.state == 'new') { v.stock = params.value; ctx._source.total++ } else { ctx.op = 'noop' }", 3),
            ]
        )
        loop = f"for (v in ctx._source.variants) {{ if (v.sku == params.sku) {{ {statement} }} }}"
        source = f"if (ctx._source.variants instanceof List) {{ {loop} }}"
        return {"source": source, "params": {"sku": f"s{self.random.randrange(3)}", "value": value}}

    def draw_write(self) -> Request:
        key = self.draw_key()
        path = f"/{INDEX_NAME}/_update/{key}"
        return self.random.choice(
            [
                Request("PUT", f"/{INDEX_NAME}/_doc/{key}", self.draw_document(key)),
                Request("POST", path, {"doc": {"variants": self.draw_variants()}}),
                Request("POST", path, {"doc": {"title": self.draw_text()}}),
                Request("DELETE", f"/{INDEX_NAME}/_doc/{key}"),
                *(Request("POST", path, {"script": self.draw_script()}) for _ in range(8)),
            ]
        )

    def list_load_requests(self, shard_count: int) -> Iterator[Request]:
        settings = {"number_of_shards": shard_count, "gc_deletes": "1h", "mapping.nested_objects.limit": 40}
        yield Request("PUT", f"/{INDEX_NAME}", {"settings": settings, "mappings": MAPPING})
        keys = [f"p{index}" for index in range(ROW_COUNT)]
        lines = [line for key in keys for line in ({"index": {"_id": key}}, self.draw_document(key))]
        for variants in ([{"sku": "a"}] * 41, 5, [{"stock": "many"}]):
            lines += [{"index": {"_id": "invalid"}}, {"variants": variants}]
        yield Request("POST", f"/{INDEX_NAME}/_bulk?refresh=true", lines)

    def list_scored_requests(self, search_count: int) -> Iterator[Request]:
        """The index has one shard and no replaced rows, so the scores of both systems are equal."""
        yield from self.list_load_requests(1)
        yield from (self.draw_search() for _ in range(search_count))
        yield from list_scope_requests()
        yield from (create_named_search(), create_factor_search())
        for options in (
            {"path": "brand"},
            {"path": "variants.size"},
            {"path": "none"},
            {"path": "none", "ignore_unmapped": True},
        ):
            yield Request(
                "POST", f"/{INDEX_NAME}/_search", {"query": {"nested": {"query": {"match_all": {}}, **options}}}
            )
        for properties in (
            {"variants": {"type": "object"}},
            {"variants": {"type": "nested", "properties": {"added": {"type": "long"}}}},
        ):
            yield Request("PUT", f"/{INDEX_NAME}/_mapping", {"properties": properties})
        yield Request("DELETE", f"/{INDEX_NAME}")

    def list_history_requests(self, round_count: int) -> Iterator[Request]:
        yield from self.list_load_requests(2)
        for _ in range(round_count):
            yield from (self.draw_write() for _ in range(20))
            if self.draw_flag(0.3):
                yield Request("POST", f"/{INDEX_NAME}/_flush")
            yield Request("POST", f"/{INDEX_NAME}/_refresh")
            yield from (self.draw_search() for _ in range(10))
            yield Request("POST", f"/{INDEX_NAME}/_search", {"size": ROW_COUNT})
        yield Request("DELETE", f"/{INDEX_NAME}")
