"""Fixed requests for filtered aliases and for searches of several indexes. Each index has one shard."""

from collections.abc import Iterator

from catalog_cases import KEYWORD, LONG, TEXT, create_index, index_rows, update_aliases
from servers import Json, Request

COLORS = ["red", "blue", "green"]
COMMON_FIELDS: Json = {"color": KEYWORD, "title": TEXT, "number": LONG}


def create_rows(first_number: int, extra_field: str) -> list[Json]:
    """`number` and `price` are unique across the indexes, and some rows lack the price."""
    return [
        {"color": COLORS[number // 3 % 3], "title": "desk " + "oak " * (number % 7), "number": number, extra_field: "x"}
        | ({"price": number * 37 % 101} if number % 5 else {})
        for number in range(first_number, 60, 3)
    ]


def list_setup_requests() -> Iterator[Request]:
    for number, (name, dynamic) in enumerate([("set-a", True), ("set-b", False), ("set-c", "strict")]):
        properties = COMMON_FIELDS | {"price": LONG, f"only_{name[-1]}": KEYWORD}
        aliases = {"set_all": {}, f"set_low_{number}": {"filter": {"range": {"number": {"lt": 20}}}}}
        yield create_index(name, {"dynamic": dynamic, "properties": properties}, aliases=aliases)
        yield index_rows(name, create_rows(number, f"only_{name[-1]}"), 100 * number)
    red: Json = {"alias": "set_red", "filter": {"term": {"color": "red"}}}
    blue: Json = {"alias": "set_blue", "filter": {"term": {"color": "blue"}}}
    yield update_aliases(("add", "set-a", red), ("add", "set-b", red), ("add", "set-a", blue))
    yield Request("PUT", "/set-a/_alias/set_invalid", {"filter": {"range": {"number": {"lt": "many"}}}})
    yield Request("PUT", "/set-a/_alias/set_invalid", {"filter": {"unknown": {}}})
    yield Request("GET", "/set-*/_alias")
    yield Request("GET", "/_cat/aliases/set_blue?format=json")


def list_search_bodies() -> Iterator[Json]:
    yield {"sort": "number", "size": 100}
    yield {"sort": [{"number": "desc"}], "from": 7, "size": 9, "track_total_hits": 12}
    yield {"sort": [{"price": "desc"}, "number"], "size": 100, "_source": ["price"], "version": True}
    yield {"sort": [{"price": {"missing": "_first"}}, "number"], "from": 3, "docvalue_fields": ["color"]}
    yield {"sort": ["color", "number"], "search_after": ["green", 30], "track_total_hits": True}
    yield {"sort": "number", "collapse": {"field": "color"}, "from": 1}
    yield {"sort": "number", "query": {"match": {"title": {"query": "oak", "_name": "wood"}}}}
    yield {"sort": "number", "post_filter": {"term": {"color": "green"}}, "size": 3}
    yield {"size": 0}
    price: Json = {"field": "price"}
    aggregations: Json = {
        "colors": {"terms": {"field": "color", "size": 2}, "aggs": {"prices": {"stats": price}}},
        "indexes": {"terms": {"field": "_index"}},
        "steps": {
            "histogram": price | {"interval": 20},
            "aggs": {"sum": {"cumulative_sum": {"buckets_path": "_count"}}},
        },
        "distinct": {"cardinality": {"field": "color"}},
        "all": {"global": {}, "aggs": {"highest": {"max": price}}},
        "pages": {"composite": {"size": 2, "sources": [{"color": {"terms": {"field": "color"}}}]}},
    }
    for query in [{"match": {"title": "oak"}}, {"range": {"number": {"gt": 9, "_name": "late"}}}]:
        yield {"sort": "number", "size": 2, "query": query, "aggs": aggregations}
    for query in [
        {"term": {"_index": "set-b"}},
        {"terms": {"_index": ["set_blue", "set-c"]}},
        {"prefix": {"_index": "set-"}},
        {"bool": {"must_not": {"wildcard": {"_index": "*-a"}}}},
    ]:
        yield {"sort": "number", "query": query}
    by_number = {"function_score": {"field_value_factor": {"field": "number"}, "boost_mode": "multiply"}}
    red_first = {"functions": [{"filter": [{"term": {"color": "red"}}], "weight": 2}]}
    yield {"query": {"function_score": red_first}, "sort": ["_score", "number"]}
    yield {"query": by_number, "size": 15, "indices_boost": [{"set-b": 1.13}, {"set-*": 0.71}]}


def list_closed_index_requests() -> Iterator[Request]:
    for name in ["state-open", "state-closed"]:
        yield create_index(name, {"properties": COMMON_FIELDS})
        yield index_rows(name, [{"number": 1}])
    yield Request("POST", "/state-closed/_close")
    yield update_aliases(("add", "state-*", {"alias": "state_any"}))
    yield update_aliases(("remove_index", "state-c*", {}))
    yield Request("GET", "/_alias/state_any")
    yield Request("PUT", "/state-*/_settings?expand_wildcards=open", {"refresh_interval": "7s"})
    yield Request("POST", "/state-*/_open?expand_wildcards=open")
    yield Request("GET", "/state-*/_count?expand_wildcards=all&ignore_unavailable=true")
    for options in ["", "expand_wildcards=open", "expand_wildcards=all"]:
        yield Request("GET", f"/state-*/_count?{options}")
        yield Request("GET", f"/state-*/_mapping?{options}")
        yield Request("GET", f"/state-*/_alias?{options}")
        yield Request("GET", f"/state-*/_settings?filter_path=*.settings.index.refresh_interval&{options}")
        yield Request("GET", f"/state-c*/_mapping?allow_no_indices=false&{options}")
    documents = [{"_index": name, "_id": "0"} for name in ["state-closed", "state-open"]]
    yield Request("POST", "/_mget?filter_path=docs.found,docs.error.type", {"docs": documents})
    yield Request("POST", "/state-closed/_delete_by_query?ignore_unavailable=true", {"query": {"match_all": {}}})
    yield Request("POST", "/state-*/_open")
    yield Request("GET", "/state-*/_count")
    yield Request("DELETE", "/state-open,state-closed")


def list_index_set_cases() -> Iterator[Request]:
    yield from list_closed_index_requests()
    yield from list_setup_requests()
    expressions = ["set-*", "set_all", "set-a,set-c", "set-*,-set-b", "set_red", "set_blue", "set_red,set_blue"]
    expressions += ["set_blue,set-a", "set_low_*", "set_low_0,set_red"]
    expressions += ["set*,-set-b", "set*,-set_all", "set*,-set_low_1*", "set_low_*,-set-a"]
    for expression in expressions:
        for body in list_search_bodies():
            yield Request("POST", f"/{expression}/_search", body)
        yield Request("POST", f"/{expression}/_count", {"query": {"match": {"title": "oak"}}})
    in_one_index = [{"term": {f"only_{suffix}": "x"}} for suffix in "ac"]
    yield Request("POST", "/set-*/_search", {"sort": "number", "query": {"bool": {"should": in_one_index}}})
    for kind in ["terms", "value_count", "cardinality"]:
        yield Request("POST", "/set-*/_search", {"size": 0, "aggs": {"only": {kind: {"field": "only_b"}}}})
    for expression in ["set-a,absent", "absent", "absent*", "set-a,absent*"]:
        for options in ["", "ignore_unavailable=true", "allow_no_indices=false"]:
            yield Request("POST", f"/{expression}/_count?{options}")
            yield Request("POST", f"/{expression}/_search?filter_path=hits.total,hits.hits,error&sort=number&{options}")
    headers = [{"index": ["set-a", "set-c"]}, {"index": "set_red,absent", "ignore_unavailable": True}]
    yield Request("POST", "/_msearch", [line for header in headers for line in (header, {"sort": "number"})])
    yield Request("GET", "/set_blue/_doc/0")
    yield Request("POST", "/set_blue/_delete_by_query?refresh=true", {"query": {"range": {"number": {"gt": 20}}}})
    yield Request("POST", "/set-a/_search", {"sort": "number", "size": 100})
