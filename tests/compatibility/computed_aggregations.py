"""Seeded aggregations of nested children, points and scripts."""

from collections.abc import Iterator

from aggregation_cases import EXACT_PERCENTILES, EXACT_TERMS
from nested_cases import MAPPING, NestedGenerator
from servers import Json, Request

INDEX_NAME = "computed-aggregations"
ROW_COUNT = 150
# By nested path.
KEYWORD_FIELDS = {
    "": ["brand", "colors", "reviews.author", "variants.color"],
    "variants": ["variants.color", "variants.tags", "variants.sellers", "variants.is_active", "brand"],
    "variants.offers": ["variants.offers.seller"],
    "reviews": ["reviews.author"],
}
NUMERIC_FIELDS = {
    "": ["total", "reviews.stars"],
    "variants": ["variants.stock", "variants.price", "variants.size.width"],
    "variants.offers": ["variants.offers.days"],
    "reviews": ["reviews.stars"],
}
INNER_PATHS = {"": ["variants", "variants", "variants.offers", "reviews"], "variants": ["variants.offers"]}
SCRIPTS: list[Json] = [
    {"script": "doc['total'].value % 4"},
    {"script": {"source": "doc['total'].value * params.factor", "params": {"factor": 0.5}}},
    {"script": "doc['reviews.stars']"},
    {"script": "doc['total'].value > 10 ? [1, 2, 1] : []"},
    {"field": "reviews.stars", "script": "_value * 2"},
]


class ComputedGenerator(NestedGenerator):
    def draw_choice(self, *choices: Json) -> Json:
        return self.random.choice(choices)

    def draw_point(self) -> Json:
        latitude, longitude = self.draw_choice((48, 2), (-17, 178), (86, 0))
        return {"lat": latitude + self.random.uniform(-2, 2), "lon": longitude + self.random.uniform(-2, 2)}

    def draw_geo_aggregation(self, field: str) -> Json:
        ranges = [{"to": 100}, {"from": 0, "to": 150.5}, {"from": 100, "to": 6000, "key": "far"}, {"from": 6000}]
        distances = {
            "field": field,
            "origin": self.draw_point(),
            "ranges": ranges,
            "unit": self.draw_choice("km", "mi"),
        }
        tiles = {"field": field, "precision": self.draw_choice(0, 3, 7, 20), "size": self.draw_choice(3, 500)}
        return self.draw_choice(
            {"geo_distance": distances | self.draw_choice({}, {"distance_type": "plane"}, {"keyed": True})},
            {"geotile_grid": tiles | EXACT_TERMS},
        )

    def draw_script_aggregation(self) -> Json:
        source = self.random.choice(SCRIPTS)
        keywords = self.draw_choice(
            {"script": "doc['brand'].value + '!'"}, {"script": "doc['colors']", "missing": "red"}
        )
        return self.draw_choice(
            {"terms": source | EXACT_TERMS | self.draw_choice({}, {"value_type": "double"})},
            {
                "terms": keywords
                | EXACT_TERMS
                | self.draw_choice({}, {"exclude": ["blue", "cy!"]}, {"include": "[rb].*"})
            },
            {"histogram": source | {"interval": 3}},
            {"range": source | {"ranges": [{"to": 2}, {"from": 2}]}},
        )

    def draw_metric(self, path: str) -> Json:
        source: Json = {"field": self.random.choice(NUMERIC_FIELDS[path])} | self.draw_choice({}, {}, {"missing": 2})
        if not path and self.draw_flag(0.4):
            source = self.random.choice(SCRIPTS)
        return self.draw_choice(
            {self.draw_choice("stats", "value_count", "cardinality"): source},
            {self.draw_choice("value_count", "cardinality"): {"field": self.random.choice(KEYWORD_FIELDS[path])}},
        )

    def draw_aggregation(self, path: str, depth: int) -> Json:
        """Returns an aggregation of the children of `path`, or of the rows if that is empty."""
        if depth == 0:
            return self.draw_metric(path)
        keywords = {"field": self.random.choice(KEYWORD_FIELDS[path])}
        numbers = {"field": self.random.choice(NUMERIC_FIELDS[path])}
        query = self.draw_child_query(path) if path else {"term": {"brand": "ada"}}
        choices: list[tuple[Json, str]] = [
            ({"terms": keywords | EXACT_TERMS | self.draw_choice({}, {"size": 2}, {"order": {"_count": "asc"}})}, path),
            ({"histogram": numbers | {"interval": 20}}, path),
            ({"range": numbers | {"ranges": [{"to": 2}, {"from": 1}]}}, path),
            (self.draw_choice({"filter": query}, {"filters": {"filters": [query], "other_bucket": True}}), path),
            ({"missing": keywords}, path),
            *(({"nested": {"path": inner_path}}, inner_path) for inner_path in INNER_PATHS.get(path, [])),
        ]
        if path in ("", "variants"):
            choices.append((self.draw_geo_aggregation("variants.store" if path else "location"), path))
        if not path:
            choices += [(self.draw_script_aggregation(), path) for _ in range(2)]
        if path:
            choices.append(({"reverse_nested": {}}, ""))
        if path == "variants.offers":
            choices.append(({"reverse_nested": {"path": "variants"}}, "variants"))
        aggregation, child_path = self.random.choice(choices)
        return aggregation | {"aggs": {"inner": self.draw_aggregation(child_path, depth - 1)}}

    def draw_fixed_shape(self) -> Json:
        colors = {"field": "variants.color", **EXACT_TERMS}
        hits = {"top_hits": {"sort": ["_id"], "size": 2, "_source": ["brand"]}}
        facet = {
            "terms": colors | self.draw_choice({"order": {"products": "desc"}}, {"min_doc_count": 0}),
            "aggs": {"products": {"reverse_nested": {}, "aggs": {"hits": hits}}},
        }
        tiles = {"geotile_grid": {"field": "center", "precision": 6, "order": self.draw_choice("asc", "desc")}}
        sources = [{"tile": tiles}, {"parity": {"terms": {"script": "doc['total'].value % 2"}}}]
        after = self.draw_choice({}, {"after": {"tile": "6/32/22", "parity": "0"}})
        paths = {"sum": "total", "count": "_count"}
        pipelines = {
            "total": {"sum": {"field": "total"}},
            "mean": {"bucket_script": {"buckets_path": paths, "script": "params.sum / params.count"}},
            "high": {"bucket_selector": {"buckets_path": {"mean": "mean"}, "script": "params.mean > 9.5"}},
        }
        return self.draw_choice(
            {"nested": {"path": "variants"}, "aggs": {"colors": facet}},
            {
                "nested": {"path": "variants"},
                "aggs": {
                    "page": {
                        "composite": {
                            "sources": [{"color": {"terms": {"field": "variants.color", "missing_bucket": True}}}]
                        }
                    }
                },
            },
            {
                "nested": {"path": "reviews"},
                "aggs": {"stars": {"percentiles": {"field": "reviews.stars", **EXACT_PERCENTILES}}},
            },
            {"percentiles": self.random.choice(SCRIPTS) | EXACT_PERCENTILES},
            {"composite": {"sources": sources, **after}, "aggs": pipelines},
            {"terms": {"field": "colors", **EXACT_TERMS}, "aggs": pipelines},
            {"terms": {"field": "brand", "order": {"best": "desc"}}, "aggs": {"best": {"max": {"script": "_score"}}}},
        )

    def list_requests(self, search_count: int) -> Iterator[Request]:
        properties = MAPPING["properties"] | {name: {"type": "geo_point"} for name in ("location", "center")}
        yield Request(
            "PUT", f"/{INDEX_NAME}", {"settings": {"number_of_shards": 2}, "mappings": {"properties": properties}}
        )
        lines = []
        for key in map(str, range(ROW_COUNT)):
            points = [self.draw_point() for _ in range(self.draw_choice(0, 1, 1, 2))]
            members = {"total": self.random.randrange(20), "location": points, "center": self.draw_point()}
            lines += [{"index": {"_id": key}}, self.draw_document(key) | members]
        yield Request("POST", f"/{INDEX_NAME}/_bulk?refresh=true&filter_path=errors", lines)
        by_total = {"function_score": {"field_value_factor": {"field": "total"}}}
        for _ in range(search_count):
            query = self.draw_choice(by_total, {"constant_score": {"filter": self.draw_nested("variants")}})
            tree = (
                self.draw_fixed_shape()
                if self.draw_flag(0.15)
                else self.draw_aggregation("", self.random.randint(1, 4))
            )
            yield Request(
                "POST", f"/{INDEX_NAME}/_search?typed_keys", {"size": 0, "query": query, "aggs": {"tree": tree}}
            )
        yield Request("DELETE", f"/{INDEX_NAME}")
