"""Seeded parameters of the facets and the ranking of a shop's search page."""

from collections.abc import Callable

from documents import ATTRIBUTE_FIELDS, KEYWORD_FIELDS, KEYWORDS, NUMERIC_FIELDS, DocumentGenerator
from servers import Json

TERM_PATTERNS = ["s.*", "([a-zA-Z]+ )+?[sS][hH].*", ".{2,4}", r"[^a-s]@|\d", '"a b"|café', r".*\W.*", "^sh$"]
TIME_ZONES = ["UTC", "+05:30", "-08:00", "Europe/Berlin", "America/Sao_Paulo", "Australia/Lord_Howe"]
VALUE_MODES = ["min", "max", "sum", "avg", "median"]
INVALID_STOREFRONT_SEARCHES: list[Json] = [
    {"min_score": "high"},
    {"post_filter": {}},
    {"collapse": {"field": "created"}},
    {"collapse": {"field": "title"}},
    {"sort": [{"category": {"mode": "avg"}}]},
    {"sort": [{"unmapped": {"unmapped_type": "text"}}]},
    {"query": {"function_score": {"weight": -1}}},
    {"query": {"function_score": {"functions": [{"filter": {"match_all": {}}}]}}},
    {"query": {"function_score": {"gauss": {"price": {"origin": 1, "scale": 1, "decay": 1}}}}},
    {"query": {"function_score": {"field_value_factor": {"field": "price", "factor": -1, "missing": 1}}}},
    {"aggs": {"a": {"filter": {}}}},
    {"aggs": {"a": {"terms": {"field": "category", "include": "(s"}}}},
    {"aggs": {"a": {"date_histogram": {"field": "created", "calendar_interval": "2d"}}}},
    {"aggs": {"a": {"date_histogram": {"field": "created", "calendar_interval": "1y", "time_zone": "Mars"}}}},
]


class StorefrontGenerator(DocumentGenerator):
    def draw_term(self, field: str) -> Json:
        # Difference "`missing`, `include` and `exclude`": the value is exact in the field's type.
        if field in KEYWORD_FIELDS:
            return self.random.choice([*KEYWORDS, "N/A"])
        if field == "created":
            return self.draw_choice("2026-01-02", "2024-02-29", "2020-01-01")
        return self.draw_choice("true", "false") if field == "active" else self.random.randint(-5, 30)

    def draw_value_source(self, field: str) -> Json:
        return {"field": field} | self.draw_options(0.3, missing=self.draw_term(field))

    def draw_terms_source(self) -> Json:
        field = self.random.choice(ATTRIBUTE_FIELDS)
        include: Json = [self.draw_term(field) for _ in range(10)]
        exclude: Json = [self.draw_term(field) for _ in range(2)]
        if field in KEYWORD_FIELDS and self.draw_flag():
            include, exclude = self.random.sample(TERM_PATTERNS, 2)
        return self.draw_value_source(field) | self.draw_options(0.3, include=include, exclude=exclude)

    def draw_date_histogram(self) -> Json:
        options = self.draw_options(
            0.4,
            time_zone=self.random.choice(TIME_ZONES),
            offset=self.draw_choice("+6h", "-1d"),
            format=self.draw_choice("yyyy-MM-dd", "yyyy-MM-dd HH:mmZ||date", "epoch_millis||date"),
            order={"_key": self.draw_choice("asc", "desc")},
            extended_bounds=self.draw_options(0.7, min="1960-07-01", max="2026-01-01||+20M/M"),
        )
        # The dates span 56 years, so only long intervals have their empty buckets.
        interval = self.draw_choice(
            {"calendar_interval": self.draw_choice("year", "1y")},
            {"fixed_interval": "500d"},
            {"calendar_interval": self.draw_choice("1m", "hour", "day", "1w", "month", "1q"), "min_doc_count": 1},
            {"fixed_interval": self.draw_choice("90m", "12h", "7d"), "min_doc_count": self.draw_choice(1, 3)},
        )
        return self.draw_value_source("created") | options | interval

    def draw_sort_options(self, field: str) -> Json:
        modes = VALUE_MODES[:2] if field in [*KEYWORD_FIELDS, "active"] else VALUE_MODES
        return self.draw_options(0.6, mode=self.random.choice(modes), unmapped_type="long")

    def draw_score_function(self) -> Json:
        field = self.random.choice(NUMERIC_FIELDS)
        # Difference "`function_score`": no decay on a `scaled_float`.
        decay: Json = {
            "rating" if field == "cost" else field: {"origin": 10, "scale": 7.5}
            | self.draw_options(0.5, offset=2, decay=0.2)
        }
        if self.draw_flag(0.3):
            decay = {"created": {"origin": "2026-01-10", "scale": "30d"} | self.draw_options(0.5, offset="36h")}
        # No score may be negative, and the values start at -5.
        factor = self.draw_choice(
            {"field": field, "modifier": self.draw_choice("square", "log2p", "ln2p"), "factor": 0.1},
            {"field": "active", "modifier": self.draw_choice("none", "log1p", "ln1p", "sqrt")},
        )
        return self.draw_choice(
            {"weight": 2},
            {"field_value_factor": factor | {"missing": 3}},
            {
                self.draw_choice("gauss", "exp", "linear"): decay
                | self.draw_options(0.5, multi_value_mode=self.random.choice(VALUE_MODES))
            },
        )

    def draw_function_score(self, draw_query: Callable[[], Json]) -> Json:
        functions = [
            self.draw_score_function() | self.draw_options(0.6, filter=draw_query(), weight=self.draw_choice(0, 0.5, 3))
            for _ in range(self.random.randint(0, 3))
        ]
        modes = ["multiply", "sum", "avg", "min", "max"]
        options = self.draw_options(
            0.4,
            score_mode=self.draw_choice(*modes, "first"),
            boost_mode=self.draw_choice(*modes, "replace"),
            max_boost=2.5,
            boost=1.5,
        )
        options |= self.draw_options(0.8, query=draw_query())
        return options | ({"functions": functions} if self.draw_flag(0.7) else self.draw_score_function())
