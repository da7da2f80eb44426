"""Seeded read requests: gets, and searches over every supported query, sort, source filter and aggregation."""

from urllib.parse import quote

from documents import ATTRIBUTE_FIELDS, KEYS, KEYWORD_FIELDS, NUMERIC_FIELDS, TEXT_FIELDS
from search_box import SearchBoxGenerator
from servers import Json, Request
from storefront import INVALID_STOREFRONT_SEARCHES, StorefrontGenerator

SOURCE_PATTERNS = [
    "price",
    "title",
    "size",
    "size.*",
    "size.unit.name",
    "variants.color",
    "*.stock",
    "c*",
    "payload.a.b",
]
DATE_EXPRESSIONS = ["2026-01-02||/d", "2026-01-01||+1M", "2026-01-15||-2w/M", "2024-02-29||+1y/y", "now+100y"]
INVALID_SEARCHES: list[Json] = [
    '{"query": ',
    {"unknown": 1},
    {"query": {"unknown": {}}},
    {"query": {"term": {}}},
    {"query": {"term": {"price": "many"}}},
    {"query": {"term": {"price": 1, "serial": 2}}},
    {"query": {"term": {"category": ["a", "b"]}}},
    {"query": {"term": {"active": "maybe"}}},
    {"query": {"terms": {"category": "shoes"}}},
    {"query": {"range": {"created": {"gte": "yesterday"}}}},
    {"query": {"range": {"price": {"above": 1}}}},
    {"query": {"prefix": {"price": "1"}}},
    {"query": {"exists": {}}},
    {"query": {"match": {"price": "many"}}},
    {"query": {"match": {"title": {"query": "red", "operator": "xor"}}}},
    {"query": {"match": {"title": {"operator": "and"}}}},
    {"query": {"match_all": {"boost": -1}}},
    {"query": {"bool": {"maybe": []}}},
    {"query": {"constant_score": {}}},
    {"size": 10_001},
    {"size": "many"},
    {"from": 9_999, "size": 2},
    {"sort": ["title"]},
    {"sort": ["unmapped"]},
    {"sort": [{"price": "upward"}]},
    {"sort": ["price"], "search_after": [1, 2]},
    {"aggs": {"a": {"unknown": {"field": "price"}}}},
    {"aggs": {"a": {"terms": {"field": "title"}}}},
    {"aggs": {"a": {"terms": {"field": "category", "size": 0}}}},
    {"aggs": {"a": {"avg": {"field": "category"}}}},
    {"aggs": {"a": {"histogram": {"field": "price", "interval": 0}}}},
    *INVALID_STOREFRONT_SEARCHES,
]


def remove_unstable_boost(parameters: Json) -> Json:
    # Difference "`function_score`": no `boost` above a `min_score`.
    return {name: value for name, value in parameters.items() if name != "boost" or "min_score" not in str(parameters)}


class ReadGenerator(StorefrontGenerator, SearchBoxGenerator):
    compares_scores = False

    def draw_source_filter(self) -> Json:
        includes, excludes = (self.random.sample(SOURCE_PATTERNS, self.random.randint(1, 3)) for _ in range(2))
        return self.draw_choice(
            True, False, includes[0], includes, self.draw_options(0.7, includes=includes, excludes=excludes)
        )

    def draw_query_attribute(self) -> str:
        field = self.random.choice(ATTRIBUTE_FIELDS)
        # combination_cases.py compares the scores of a `boolean`.
        return "price" if field == "active" and self.compares_scores else field

    def draw_range(self) -> Json:
        field = self.draw_query_attribute()

        def draw_bound() -> Json:
            if field == "created" and self.draw_flag(0.4):
                return self.random.choice(DATE_EXPRESSIONS)
            return None if self.draw_flag(0.05) else self.draw_value(field)

        if self.draw_flag(0.15):
            flags = self.draw_options(0.5, include_lower=self.draw_flag(), include_upper=self.draw_flag())
            return {field: {"from": draw_bound(), "to": draw_bound(), **flags}}
        names = [self.draw_choice("gt", "gte"), self.draw_choice("lt", "lte")]
        return {field: {name: draw_bound() for name in self.random.sample(names, self.random.randint(1, 2))}}

    def draw_match_options(self) -> Json:
        options = self.draw_options(
            0.25,
            operator=self.draw_choice("and", "or", "AND"),
            minimum_should_match=self.draw_choice(1, 2, -1, "50%", "-25%"),
            zero_terms_query=self.draw_choice("all", "none"),
            boost=2.5,
        )
        if options.get("operator", "or") != "or":
            # Difference "`minimum_should_match` with `operator: and`".
            options.pop("minimum_should_match", None)
        return {"query": self.draw_text(3), **options}

    def draw_leaf_query(self) -> Json:
        attribute, text = self.draw_query_attribute(), self.random.choice(TEXT_FIELDS)
        value, word = self.draw_value(attribute), self.draw_text(1).lower()
        fields = self.draw_choice(["title^2", "body"], ["title", "category"], ["all_*"], ["body^0.5", "title*"])
        multi_match = self.draw_options(0.5, type=self.draw_choice("best_fields", "most_fields"), tie_breaker=0.3)
        return self.draw_choice(
            {self.draw_choice("match_all", "match_all", "match_none"): {}},
            {"ids": {"values": self.random.sample(KEYS, 20)}},
            {"term": {attribute: self.draw_choice(value, {"value": value, "boost": 3})}},
            {"term": {text: word}},
            {"terms": {attribute: [self.draw_value(attribute) for _ in range(self.random.randint(0, 4))]}},
            {"terms": {text: self.draw_text(3).split()}},
            {"range": self.draw_range()},
            {"range": self.draw_range()},
            {"exists": {"field": self.draw_choice(attribute, "size", "size.unit", "variants.*")}},
            # Difference "Count of `exists` on a `text`": with a second clause, OpenSearch counts its hits.
            {"bool": {"should": [{"exists": {"field": text}}, {"ids": {"values": KEYS[:3]}}]}},
            {"prefix": {self.random.choice(KEYWORD_FIELDS): self.draw_choice("s", "sh", "caf", "東", "r", "")}},
            {"prefix": {text: word[:2]}},
            {"match": {attribute: value}},
            {"match": {text: self.draw_text(2)}},
            {"match": {text: self.draw_match_options()}},
            {"match_phrase": {text: self.draw_text(2)}},
            {"multi_match": {**self.draw_match_options(), "fields": fields, **multi_match}},
            {"multi_match": {"query": self.draw_text(2), "fields": fields, "type": "phrase"}},
            {"multi_match": {"query": word, "fields": ["title", "price"], "lenient": True}},
        )

    def draw_min_score(self) -> Json:
        if not self.compares_scores:
            return self.draw_options(0.1, min_score=0.0)
        return self.draw_options(0.3, min_score=self.draw_choice(0.37, 1, 1.31, 2.77))

    def draw_query(self, depth: int = 2) -> Json:
        def draw_clauses() -> list[Json]:
            return [self.draw_query(depth - 1) for _ in range(self.draw_choice(1, 1, 2, 3))]

        if depth == 0 or self.draw_flag(0.6):
            return self.draw_leaf_query()
        if self.draw_flag(0.3):
            parameters = self.draw_function_score(lambda: self.draw_query(depth - 1))
            return {"function_score": remove_unstable_boost(parameters | self.draw_min_score())}
        if self.draw_flag(0.15):
            return {"constant_score": {"filter": self.draw_query(depth - 1), "boost": 1.5}}
        if self.draw_flag(0.15):
            return {"dis_max": {"queries": draw_clauses(), **self.draw_options(0.5, tie_breaker=0.4)}}
        names = self.random.sample(["must", "filter", "should", "must_not"], self.draw_choice(0, 1, 1, 1, 2, 2, 2, 3))
        options = self.draw_options(0.2, minimum_should_match=self.draw_choice(0, 1, 2, "50%"), boost=2)
        return {"bool": remove_unstable_boost({name: draw_clauses() for name in names} | options)}

    def draw_aggregation(self, depth: int = 2) -> Json:
        field = self.random.choice(NUMERIC_FIELDS)
        if self.draw_flag(0.15):
            return {"cardinality": self.draw_value_source(self.random.choice(ATTRIBUTE_FIELDS))}
        if depth == 0 or self.draw_flag(0.3):
            field = self.draw_choice(field, field, field, "created", "active")
            return {self.draw_choice("min", "max", "sum", "avg", "stats"): self.draw_value_source(field)}
        order = self.draw_choice({"_count": "desc"}, {"_key": "asc"}, {"_key": "desc"})
        terms = self.draw_options(
            0.4, size=self.random.randint(1, 12), min_doc_count=self.draw_choice(1, 3), order=order
        )
        # A `shard_size` above the number of values makes OpenSearch's counts exact.
        terms |= self.draw_terms_source() | {"shard_size": 1000}
        ranges: Json = [{"to": 5}, {"from": 5, "to": 12.5, "key": "middle"}, {"from": 10.1}, {"from": -2, "to": 20}]
        histogram = {"field": "price" if field == "serial" else field, "interval": self.draw_choice(2.5, 7, 10)}
        aggregation = self.draw_choice(
            {"terms": terms},
            {"terms": terms},
            {"filter": self.draw_query(1)},
            {"date_histogram": self.draw_date_histogram()},
            {"range": {"field": field, "ranges": self.random.sample(ranges, self.random.randint(1, 4))}},
            {"histogram": histogram | self.draw_options(0.4, offset=1, min_doc_count=self.draw_choice(0, 1, 4))},
        )
        # Difference "Edges of buckets".
        if depth == 2 and "range" in aggregation and field not in ("weight", "rating", "cost"):
            ranges[1]["to"], ranges[2]["from"] = 13, 11
        # Difference "`date_histogram` in an empty bucket".
        if depth < 2 and "extended_bounds" in aggregation.get("date_histogram", {}):
            aggregation["date_histogram"].pop("offset", None)
        return aggregation | self.draw_options(0.4, aggs={"inner": self.draw_aggregation(depth - 1)})

    def draw_search(self) -> Json:
        """Returns a search whose hits are either totally ordered, or all returned."""
        if self.draw_flag(0.15):
            return self.draw_search_box()
        search = {"query": self.draw_query()} | self.draw_options(
            0.2,
            track_total_hits=self.draw_choice(True, False, 5, 50),
            version=True,
            _source=self.draw_source_filter(),
            post_filter=self.draw_query(1),
        )
        if self.draw_flag(0.4):
            search["aggs"] = {name: self.draw_aggregation() for name in ["first", "second"][: self.draw_choice(1, 2)]}
        if "cardinality" not in str(search):
            # Difference "`cardinality`".
            search |= self.draw_min_score()
        if self.draw_flag(0.4):
            return search | {"size": self.draw_choice(0, 1000, 1000, 1000)}
        sort = []
        for field in self.random.sample(ATTRIBUTE_FIELDS, self.random.randint(0, 2)):
            order, missing = self.draw_choice("asc", "desc"), self.draw_choice("_first", "_last")
            options = {"order": order, "missing": missing} | self.draw_sort_options(field)
            sort.append(self.draw_choice(field, {field: order}, {field: options}, {field: options}))
        if self.draw_flag(0.1):
            sort.append(
                {"unmapped": {"unmapped_type": self.draw_choice("keyword", "long", "integer", "float", "date")}}
            )
        if sort and any(word in str(sort[0]) for word in ("cost", "sum", "avg", "median")):
            # Differences "Sort by a `scaled_float`" and "Sort `mode`": neither is the first sort key.
            sort.insert(0, "active")
        sort.append({"_id": self.draw_choice("asc", "desc")})
        paging = {"size": self.random.randint(1, 30), "from": self.random.randint(0, 12)}
        search |= self.draw_options(0.25, collapse={"field": self.draw_choice("family", "model")})
        return search | {"sort": sort} | self.draw_options(0.4, **paging)

    def draw_get(self, index_name: str) -> Request:
        keys = [self.draw_key() for _ in range(self.random.randint(1, 6))]
        patterns = ",".join(self.random.sample(SOURCE_PATTERNS, 2))
        query = self.draw_choice("", "", f"?_source_includes={patterns}", f"?_source_excludes={patterns}")
        entries = [{"_id": key} | self.draw_options(0.5, _source=self.draw_source_filter()) for key in keys]
        key = quote(keys[0], safe="")
        request: Request = self.draw_choice(
            Request("GET", f"/{index_name}/_doc/{key}{self.draw_choice(query, '?_source=false')}"),
            Request("GET", f"/{index_name}/_source/{key}{query}"),
            Request("HEAD", f"/{index_name}/_doc/{key}"),
            Request("POST", f"/{index_name}/_mget{query}", {"ids": keys}),
            Request("POST", f"/{index_name}/_mget", {"docs": [*entries, {"_index": "absent", "_id": "1"}]}),
        )
        return request

    def draw_invalid_read(self, index_name: str) -> Request:
        if self.draw_flag(0.85):
            return Request("POST", f"/{index_name}/_search", self.random.choice(INVALID_SEARCHES))
        request: Request = self.draw_choice(
            Request("GET", "/absent/_search"),
            Request("GET", "/absent/_doc/1"),
            Request("GET", f"/{index_name}/_search?unknown=1"),
            Request("POST", f"/{index_name}/_count", {"size": 1}),
            Request("POST", f"/{index_name}/_mget", {"ids": []}),
            Request("PUT", f"/{index_name}", {}),
            Request("PUT", "/UPPER", {}),
            Request("PUT", "/invalid", {"mappings": {"properties": {"a": {"type": "unknown"}}}}),
        )
        return request

    def draw_read(self, index_name: str) -> Request:
        match self.random.choices(["search", "get", "count", "msearch", "invalid"], [68, 14, 5, 4, 9])[0]:
            case "search":
                parameters = "?typed_keys=true" if self.draw_flag(0.1) else ""
                return Request("POST", f"/{index_name}/_search{parameters}", self.draw_search())
            case "get":
                return self.draw_get(index_name)
            case "count":
                return Request("POST", f"/{index_name}/_count", {"query": self.draw_query()})
            case "msearch":
                lines = [{}, self.draw_search(), {"index": "absent"}, {}, {"index": index_name}, self.draw_search()]
                return Request("POST", f"/{index_name}/_msearch", lines)
            case _:
                return self.draw_invalid_read(index_name)
