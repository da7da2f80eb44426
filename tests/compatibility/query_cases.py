"""Fixed searches with unusual spellings: time zones, empty operands and names, and options that override each other."""

import itertools
from collections.abc import Iterator

from servers import Json, Request

INDEX_NAME = "spellings"
PROPERTIES: Json = {
    "title": {"type": "text"},
    "brand": {"type": "keyword"},
    "size": {"type": "integer"},
    "weight": {"type": "double"},
    "price": {"type": "scaled_float", "scaling_factor": 100},
    "on_sale": {"type": "boolean"},
    "sold": {"type": "date"},
    "listed": {"type": "date", "format": "epoch_second"},
}
ROWS: list[Json] = [
    dict(zip(PROPERTIES, values, strict=False))
    for values in [
        ("shoes", "acme", 42, 0.5, 10, True, "2026-01-02T20:00:00Z", 1767323045),
        ("red shoes", "puma", 41, 1.5, 33.33, False, "2026-01-03T02:00:00Z"),
        ("hat", ["", "zeta"], 7, 0.5),
    ]
]
TIME_ZONES = [
    *(prefix + offset for prefix in ["", "GMT", "UTC", "UT"] for offset in ["+8", "-05", "+0530", "-03:30", "+00:00"]),
    *["GMT", "UT", "GMT0", "Etc/GMT+8", "EST5EDT", "CET", "+18:00", "+050000", "GMT-05:00:00"],
    *["", "+19:00", "GMT+8:00", "+530", "+05:60", "+05:3000", "gmt+8", "CST-8", "<+08>-8", "UTC8", "GMTZ", "GMT+"],
    "CET-1CEST,M3.5.0,M10.5.0/3",
]
# Each format with dates in it.
DATES: dict[str, list[Json]] = {
    "HH:mm dd-MM-yyyy": ["00:00 29-12-2025"],
    "dd.MM.yyyy X": ["29.12.2025 Z", "29.12.2025 -08"],
    "yyyy-MM-dd'T'HH:mm:ss": ["2025-12-29T00:00:00", "2026-03-07T23:30:00||+24h", "2026-03-07T23:30:00||+1d"],
    "yyyy-MM-dd'T'HH:mm:ssXXX": ["2025-12-29T00:00:00+05:00||/M", "2026-03-08T04:30:00Z||+1d"],
    "strict_date_optional_time||epoch_millis": [
        "2025-12",
        "2025-12-29T01:00-01:00",
        "1766966400000||/M",
        1766966400000,
    ],
    "epoch_second": ["1766966400", "1766966400.5", "1766966400||+1d"],
    "basic_date": ["20251229"],
    "yyyyMMdd": ["20251229"],
    "date": ["2025-12-29", "2026-03-09||-1d/d"],
    "year_month": ["2025-12"],
    "date_hour_minute_second": ["2025-12-29T00:00:00"],
}


def create_date_histogram(field_name: str, **options: Json) -> Json:
    histogram = {"field": field_name, "calendar_interval": "day"} | options
    return {"size": 0, "aggs": {"days": {"date_histogram": histogram}}}


def list_date_searches() -> Iterator[Json]:
    for time_zone in TIME_ZONES:
        yield create_date_histogram("sold", time_zone=time_zone)
        yield create_date_histogram("sold", time_zone=time_zone, format="date_time_no_millis")
    for date_format in ["date_time_no_millis||date", "strict_date_time_no_millis"]:
        yield create_date_histogram("sold", format=date_format)
        for time_zone in ["Z", "UTC", "GMT-05:00", "America/New_York"]:
            date = f"2026-01-02T20:00:00{time_zone}"
            yield create_date_histogram("sold", format=date_format, time_zone=time_zone, missing=date)
            yield {"query": {"range": {"sold": {"format": date_format, "gte": date, "lt": f"{date}||+2h"}}}}
    # This zone's clocks advance by half an hour on the first date, and go back on the others.
    for date in ["2026-10-04T02:45", "2026-04-05T01:45", "2026-04-05T01:45+10:30"]:
        yield create_date_histogram(
            "sold", calendar_interval="minute", time_zone="Australia/Lord_Howe", missing=f"{date}||/h", min_doc_count=1
        )
    for date_format, dates in DATES.items():
        options = {"format": date_format, "time_zone": "America/New_York"}
        for date in dates:
            yield create_date_histogram("sold", extended_bounds={"min": date, "max": date}, **options)
            yield create_date_histogram("sold", missing=date, min_doc_count=1, **options)
    yield create_date_histogram("listed", missing=1767323045, min_doc_count=1)
    yield create_date_histogram("listed", missing=1767323045, min_doc_count=1, format="epoch_millis")
    yield create_date_histogram("sold", missing=20251229, min_doc_count=1, format="basic_date", time_zone="-05:00")
    for duration in ["1M", "1m", "1H", "1D", "1MS"]:
        yield create_date_histogram("sold", offset=duration)
        yield {"aggs": {"times": {"date_histogram": {"field": "sold", "fixed_interval": duration, "min_doc_count": 1}}}}
        yield {"query": {"function_score": {"gauss": {"sold": {"origin": "2026-01-03", "scale": duration}}}}}


def list_empty_operand_queries() -> Iterator[Json]:
    for name, text in itertools.product(PROPERTIES, ["", " "]):
        yield {"term": {name: text}}
        yield {"terms": {name: [text]}}
        yield {"match": {name: text}}
        yield {"match": {name: {"query": text, "lenient": True}}}
        yield {"match": {name: {"query": text, "lenient": True, "zero_terms_query": "all"}}}
        yield {"match_phrase": {name: text}}
        yield {"match_bool_prefix": {name: text}}
        yield {"range": {name: {"gte": text}}}
    for query_type in ["term", "prefix", "match", "match_phrase", "match_phrase_prefix", "match_bool_prefix"]:
        yield from ({query_type: {name: "a"}} for name in ["", "unmapped"])
    for name in ["", " "]:
        yield from [{"exists": {"field": name}}, {"terms": {name: ["a"]}}, {"range": {name: {"gte": 1}}}]
    yield from ({"ids": {"values": values}} for values in [None, [""], ["0", ""]])
    yield from [{"ids": {}}, {"terms": {"_id": [""]}}, {"term": {"_id": ""}}, {"dis_max": {"queries": []}}]
    for is_lenient in [True, False]:
        yield {"match": {"_id": {"query": "", "lenient": is_lenient}}}
        yield {"multi_match": {"query": "", "fields": ["_id", "title"], "lenient": is_lenient}}


def list_multi_match_queries() -> Iterator[Json]:
    types = ["best_fields", "most_fields", "cross_fields", "phrase", "phrase_prefix", "bool_prefix"]
    for match_type, text in itertools.product(
        types, ["", " ", "42", "false", "False", "false ", "pum", "puma", "2026-01-02"]
    ):
        yield {"multi_match": {"query": text, "type": match_type}}
        yield {"multi_match": {"query": text, "type": match_type, "fields": ["*"]}}
    yield {"multi_match": {"query": "", "zero_terms_query": "all"}}
    yield {"multi_match": {"query": "42", "type": "bool_prefix", "fuzziness": 1}}
    yield {"match_bool_prefix": {"size": "42"}}
    yield {"match_phrase_prefix": {"brand": "pum"}}


def list_option_queries() -> Iterator[Json]:
    for flag_name, operators in [("include_lower", ["gt", "gte", "from"]), ("include_upper", ["lt", "lte", "to"])]:
        for operator, flag in itertools.product(operators, [False, True]):
            yield {"range": {"size": {operator: 41, flag_name: flag}}}
            yield {"range": {"size": {flag_name: flag, operator: 41}}}
        for keys in itertools.permutations(operators, 2):
            for values in itertools.permutations([41, 42, None], 2):
                yield {"range": {"size": dict(zip(keys, values, strict=True))}}
    for text in ["True", "FALSE", " true", "true"]:
        yield from ({query_type: {"on_sale": text}} for query_type in ["term", "match", "match_bool_prefix"])
        yield {"range": {"on_sale": {"gte": text}}}
    # Bounds are rounded to the field's precision, so only the second range has the price 10.
    for lower, upper in [(10, 10.0025), (10.004, 10.0065)]:
        yield {"range": {"price": {"gte": lower, "lt": upper}}}
    clauses = [{"term": {"size": 41}}, {"term": {"size": 42}}]
    for minimum in ["-0%", "-0", "-1%", "0%", "1<-0%"]:
        yield {"bool": {"should": clauses, "minimum_should_match": minimum}}


def list_fetch_searches() -> Iterator[Json]:
    for bounds in [{"gte": "puma"}, {"gt": "puma"}, {"gt": "a", "lt": "puma"}, {"gt": "a", "lte": "puma"}]:
        yield {"query": {"range": {"brand": bounds}}, "highlight": {"fields": {"brand": {}}}}
    for names in [["_id"], ["_id", "brand", "_id"], ["_index"], ["_version"], ["_i*d"], ["_routing"], ["_source"]]:
        yield {"docvalue_fields": names}
        yield {"docvalue_fields": names, "stored_fields": "_none_", "sort": "size"}
    yield {"docvalue_fields": ["_id"], "collapse": {"field": "size"}}
    yield {"docvalue_fields": ["_seq_no"]}
    yield {"docvalue_fields": ["_primary_term"]}
    yield {"docvalue_fields": [{"field": "_id", "format": "epoch_millis"}]}


def list_score_page_requests() -> Iterator[Request]:
    """`max_score` is that of the page, and null after the last row."""
    for cursor in [[1.0, "0"], [1.0, "2"]]:
        yield Request("POST", f"/{INDEX_NAME}/_search", {"sort": ["_score", "_id"], "search_after": cursor})


def list_parameter_requests() -> Iterator[Request]:
    path = f"/{INDEX_NAME}/_search"
    for parameters in ["sort=_id", "sort=size:desc,_id"]:
        yield Request("POST", f"{path}?{parameters}", {"sort": ["weight"]})
    for body in ["\n{}\n", "\n\n{}\n", "\n{}\n{}\n", '\n{}\n{}\n{"size":0}\n']:
        yield Request("POST", f"/{INDEX_NAME}/_msearch?filter_path=responses.status", body)
    yield Request("POST", f"{path}?docvalue_fields=brand", {"docvalue_fields": ["size"]})
    sources: list[Json] = [False, ["size"], {"excludes": ["title"]}]
    for parameters, source in itertools.product(
        ["_source=title", "_source=true", "_source=false", "_source_includes=title", "_source_excludes=size"], sources
    ):
        yield Request("POST", f"{path}?{parameters}", {"_source": source})


def list_expansion_requests() -> Iterator[Request]:
    """Each shard expands a word to its own terms, and scores with its own statistics, so this index has one."""
    path = f"/{INDEX_NAME}-single"
    yield Request("PUT", path, {"settings": {"number_of_shards": 1}, "mappings": {"properties": PROPERTIES}})
    rows = [{"brand": [f"sku{key:03}", f"alt{key:03}"], "title": "shoes" if key < 50 else "hat"} for key in range(100)]
    lines = [line for key, row in enumerate(reversed(rows)) for line in ({"index": {"_id": key}}, row)]
    yield Request("POST", f"{path}/_bulk?refresh=true", lines)
    for max_expansions in [1, 5, 50, 200]:
        query = {"match": {"brand": {"query": "sku055", "fuzziness": 2, "max_expansions": max_expansions}}}
        yield Request("POST", f"{path}/_search", {"query": query, "sort": "brand", "size": 100, "_source": False})
    # Without a boost, the score is about 0.3.
    for other_field, min_score in itertools.product(["title^3", "title", "tit*^3"], [0.5, 2]):
        multi_match = {"multi_match": {"query": "shoes", "fields": ["title^3", other_field]}}
        yield Request("POST", f"{path}/_search", {"query": multi_match, "min_score": min_score, "size": 0})
    yield Request("DELETE", path)
    for is_indexed in [True, False]:
        mappings = {"properties": {"brand": {"type": "keyword", "index": is_indexed}}}
        yield Request("PUT", path, {"settings": {"number_of_shards": 1}, "mappings": mappings})
        for key, brand in enumerate(["a", "b", "", "c"]):
            yield Request("PUT", f"{path}/_doc/{key}?refresh=true", {"brand": brand})
        query = {"match": {"brand": {"query": "a", "fuzziness": 1, "max_expansions": 2}}}
        yield Request("POST", f"{path}/_search", {"query": query, "sort": "brand"})
        yield Request("DELETE", path)


def list_token_requests() -> Iterator[Request]:
    """Texts without tokens, and words that are split at 255 UTF-16 code units."""
    path = f"/{INDEX_NAME}-tokens"
    properties = {"title": {"type": "text"}, "label": {"type": "text"}, "body": {"type": "text", "analyzer": "english"}}
    yield Request("PUT", path, {"settings": {"number_of_shards": 1}, "mappings": {"properties": properties}})
    prefix = "x" * 255
    words = [f"{prefix}Shoes", f"{prefix}.shoes", f"{prefix}the", f"{prefix * 2}shoes", f"{'_' * 300}shoes"]
    # The first two characters change their size in UTF-8 when lowercased. The others are Thai and a surrogate pair.
    words += [character * 260 for character in "\u0130\u023a\u0e01\U00010400"]
    for key, word in enumerate(words):
        yield Request("PUT", f"{path}/_doc/{key}?refresh=true", dict.fromkeys(properties, f"red {word} hat"))
    for name, text in itertools.product(["title", "body"], ["shoes", prefix, *words]):
        highlight = {"fields": {name: {}}, "number_of_fragments": 0}
        yield Request("POST", f"{path}/_search?sort=_id", {"query": {"match": {name: text}}, "highlight": highlight})
    for fields, min_score in itertools.product([["title^3"], ["title^3", "label^3"], ["title", "body^3"]], [2, 4]):
        options = {"query": "-", "type": "cross_fields", "fields": fields, "zero_terms_query": "all"}
        yield Request("POST", f"{path}/_search", {"query": {"multi_match": options}, "min_score": min_score})
    yield Request("DELETE", path)


def list_empty_prefix_requests() -> Iterator[Request]:
    """The analyzer of `stemmed` removes `The`, and that of `plain` keeps it."""
    path = "/empty-prefixes"
    properties = {"stemmed": {"type": "text", "analyzer": "english"}, "plain": {"type": "text"}}
    yield Request("PUT", path, {"settings": {"number_of_shards": 1}, "mappings": {"properties": properties}})
    for key, text in enumerate(["The North Face", "Acme", "North Face Outlet"]):
        yield Request("POST", f"{path}/_bulk?refresh=true", [{"index": {"_id": key}}, dict.fromkeys(properties, text)])
    for kind, text, fields in itertools.product(
        ["query_string", "simple_query_string"],
        ["The*", "-The*", "The* North*", "(The*) North*", "North* -The*", "-(The* North*)", r"north \-*", "the north"],
        [["stemmed"], ["plain"], ["stemmed", "plain"], ["stemmed", "absent"], ["absent"]],
    ):
        query = {kind: {"query": text, "fields": fields, "analyze_wildcard": True, "default_operator": "and"}}
        yield Request("POST", f"{path}/_search", {"query": query, "sort": "_id"})
    yield Request("DELETE", path)


def list_query_cases() -> Iterator[Request]:
    yield Request(
        "PUT", f"/{INDEX_NAME}", {"settings": {"number_of_shards": 2}, "mappings": {"properties": PROPERTIES}}
    )
    lines = [line for key, row in enumerate(ROWS) for line in ({"index": {"_id": key}}, row)]
    yield Request("POST", f"/{INDEX_NAME}/_bulk?refresh=true", lines)
    queries = [*list_empty_operand_queries(), *list_multi_match_queries(), *list_option_queries()]
    for search in [*list_date_searches(), *({"query": query} for query in queries), *list_fetch_searches()]:
        yield Request("POST", f"/{INDEX_NAME}/_search", search)
    yield from list_score_page_requests()
    yield from list_parameter_requests()
    yield from list_expansion_requests()
    yield from list_token_requests()
    yield from list_empty_prefix_requests()
    yield Request("POST", f"/{INDEX_NAME}/_delete_by_query?refresh=true", {"query": {"match_all": {}}, "slice": None})
    for query in [{"term": {"on_sale": ""}}, {"bool": {"must_not": {"exists": {"field": ""}}}}]:
        yield Request("POST", f"/{INDEX_NAME}/_delete_by_query?refresh=true", {"query": query})
    yield Request("GET", f"/{INDEX_NAME}/_count")
    yield Request("DELETE", f"/{INDEX_NAME}")
