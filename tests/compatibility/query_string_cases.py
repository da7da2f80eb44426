"""Fixed query strings whose rows depend on the shape of Lucene's query, and small cases of other queries."""

import itertools
from collections.abc import Iterator

from combination_cases import PATH, list_index_requests
from servers import Json, Request

ANALYSIS = {
    "filter": {
        "words": {"type": "synonym", "synonyms": ["tv, television"]},
        "phrases": {"type": "synonym_graph", "synonyms": ["ny, new york"]},
    },
    "analyzer": {
        "words": {"tokenizer": "standard", "filter": ["words", "stop"]},
        "phrases": {"tokenizer": "standard", "filter": ["phrases"]},
    },
}
PROPERTIES = {
    "title": {"type": "text", "analyzer": "words"},
    "summary": {"type": "text", "analyzer": "words"},
    "city": {"type": "text", "analyzer": "standard", "search_analyzer": "phrases"},
    "stock": {"type": "long"},
}
TEXTS = ["red running shoe", "blue tv", "red television shoe", "the", "wi fi", "fi", "new york ny", "red ny", "shoe"]
QUERIES = ["tv", "red tv shoe", "red shoe", "wi-fi", "the-tv", "(red shoe)^2", "new york", "ny", "*", "tv*"]
FIELD_LISTS = [["title"], ["title^2"], ["title", "summary"], ["title", "stock"], ["city"], ["*"]]
OPTIONS: list[Json] = [
    {"minimum_should_match": 2, "analyze_wildcard": True},
    {"minimum_should_match": 2, "default_operator": "and"},
]
LUCENE_OPTIONS: list[Json] = [
    {"type": "cross_fields", "minimum_should_match": 2},
    {"type": "phrase", "phrase_slop": 1, "quote_analyzer": "keyword"},
]


def list_option_requests() -> Iterator[Request]:
    settings = {"number_of_shards": 1, "analysis": ANALYSIS}
    yield Request("PUT", PATH, {"settings": settings, "mappings": {"properties": PROPERTIES}})
    rows: list[Json] = [*({"title": text, "city": text} for text in TEXTS), {"summary": "red shoe"}, {"stock": 1}, {}]
    lines = [line for key, row in enumerate(rows) for line in ({"index": {"_id": key}}, row)]
    yield Request("POST", f"{PATH}/_bulk?refresh=true", lines)
    for kind, option_sets in [("query_string", OPTIONS + LUCENE_OPTIONS), ("simple_query_string", OPTIONS)]:
        for text, fields, options in itertools.product(QUERIES, FIELD_LISTS, option_sets):
            query = {kind: {"query": text, "fields": fields, "lenient": True, **options}}
            # Difference "Count of `exists` on a `text`": the hits show all matches.
            body = {"query": query, "sort": "_id", "size": len(rows), "track_total_hits": False}
            yield Request("POST", f"{PATH}/_search", body)
    yield Request("DELETE", PATH)


def list_small_requests() -> Iterator[Request]:
    rows = [
        {"code": "Ab", "rating": 1, "time": "2024-10-27T00:45:00Z"},
        {"code": "ab", "rating": 2, "time": "2024-10-27T01:45:00Z"},
        {"code": "aB", "rating": 2},
        {"rating": 3},
    ]
    searches: list[Json] = [
        {"query": {"wildcard": {"code": {"value": pattern, "case_insensitive": True}}}, "sort": "_id"}
        for pattern in [r"\A*", r"\a\b", r"A\B", r"*\b"]
    ]
    for zone, anchor in itertools.product(["Europe/London", "Europe/Berlin"], ["01:30", "02:30"]):
        ranges = [{"from": f"2024-10-27T{anchor}:00{suffix}"} for suffix in ["", "||+1m"]]
        searches.append(
            {"size": 0, "aggs": {"times": {"date_range": {"field": "time", "time_zone": zone, "ranges": ranges}}}}
        )
    for order in ["asc", "desc"]:
        pipelines = {
            "change": {"derivative": {"buckets_path": "_count"}},
            "order": {"bucket_sort": {"sort": [{"change": {"order": order}}], "gap_policy": "insert_zeros"}},
        }
        histogram = {"histogram": {"field": "rating", "interval": 1}, "aggs": pipelines}
        searches.append({"size": 0, "aggs": {"ratings": histogram}})
    yield from list_index_requests({"code": "keyword", "rating": "long", "time": "date"}, rows, searches)


def list_query_string_cases() -> Iterator[Request]:
    yield from list_option_requests()
    yield from list_small_requests()
