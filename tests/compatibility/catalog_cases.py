"""Fixed requests for mappings that grow, aliases and index templates. Every written index has one shard."""

from collections.abc import Iterator

from servers import Json, Request

SETTINGS = {"number_of_shards": 1, "number_of_replicas": 0}
KEYWORD = {"type": "keyword"}
LONG = {"type": "long"}
TEXT = {"type": "text"}
DETECTED_VALUES: list[Json] = [
    *["word", "", "12", "1.5", "true", "x" * 300, 7, -(2**63), 1.5, 1e30, True, None, [], [None], {}],
    *["2026", "2026-01", "2026-01-02", "2026-01-02T03:04", "2026-01-02T03:04:05.678+01:00", "2026-01-02 03:04:05"],
    *["2026/01/02", "2026/01/02 03:04:05", "2026-13-01", "1234-5678", "2026-1-2"],
    *[[None, 1, 2.5], [[1.5], 2], ["a", 1], [1, "a"], [{"a": 1}, {"b": "x"}], [{"a": 1}, 2], 2**63],
    *[{"a": {"b": None}}, {"a.b": 1, "a": {"c": True}}],
    *["42 ", " 1.5", "2026-01-02 ", [{"a": 10}, {"a": 9.99}]],
]


def create_index(name: str, mappings: Json, **members: Json) -> Request:
    return Request("PUT", f"/{name}", {"settings": SETTINGS, "mappings": mappings} | members)


def index_rows(name: str, sources: list[Json], first_key: int = 0) -> Request:
    lines = [line for key, source in enumerate(sources, first_key) for line in ({"index": {"_id": key}}, source)]
    return Request("POST", f"/{name}/_bulk?refresh=true", lines)


def search_rows(name: str, query: Json) -> Request:
    return Request("POST", f"/{name}/_search", {"query": query, "sort": "_id", "size": 100, "_source": False})


def list_detection_requests() -> Iterator[Request]:
    formats = {"dynamic_date_formats": ["yyyy-MM-dd HH:mm:ss"]}
    for number, mappings in enumerate([{}, {"date_detection": False}, {"numeric_detection": True}, formats]):
        name = f"detection-{number}"
        yield create_index(name, mappings)
        yield index_rows(name, [{f"field{index}": value} for index, value in enumerate(DETECTED_VALUES)])
        yield Request("GET", f"/{name}/_mapping")
        yield search_rows(name, {"exists": {"field": "field*"}})
        yield search_rows(name, {"term": {"field0.keyword": "word"}})
    yield create_index("first-value", {})
    yield index_rows("first-value", [{"a": 1}, {"a": "x", "b": 1}, {"b": "x", "a": "2"}, {"a": {"c": 1}}, {"d.e": 1}])
    yield Request("POST", "/first-value/_update/0?refresh=true", {"doc": {"patched": 1.5, "d": {"f": "x"}}})
    yield Request("POST", "/first-value/_update/9?refresh=true", {"doc": {"a": 1}, "upsert": {"upserted": True}})
    yield Request("POST", "/first-value/_update/11", {"doc": {"unwritten": 1}})
    yield Request("POST", "/first-value/_update/12?refresh=true", {"doc": {"unwritten": 1}, "upsert": {"a": 1}})
    script = "if (ctx._source.a > 1) ctx._source.unwritten = 1; ctx._source.rate = ctx._source.a == 1 ? 0.25 : 0"
    yield Request("POST", "/first-value/_update/12?refresh=true", {"script": script, "upsert": {"rate": 0, "z": 1}})
    yield Request("PUT", "/first-value/_doc/10", {"d": 1})
    yield Request("GET", "/first-value/_mapping")
    yield search_rows("first-value", {"match": {"d.f": "x"}})


def list_wide_mapping_requests() -> Iterator[Request]:
    values = [7, "text", 0.5, {"a": 1, "b": [True]}, [1, 2]]
    yield create_index("wide", {})
    yield index_rows("wide", [{f"f{i}": values[i % 5] for i in range(0, 200, step)} for step in [1, 7]])
    for options in ["", "_source_includes=f7*,f133.a", "_source_excludes=f1*,f98.b"]:
        for key in range(2):
            yield Request("GET", f"/wide/_doc/{key}?{options}")


def list_unmapped_searches() -> Iterator[Request]:
    queries: list[Json] = [{kind: {"absent": "x"}} for kind in ["term", "match", "match_phrase", "prefix"]]
    queries += [{"terms": {"absent": [1]}}, {"range": {"d.absent": {"gt": 1}}}, {"exists": {"field": "absent"}}]
    queries += [{"multi_match": {"query": "x", "fields": fields}} for fields in (["absent", "b"], ["absent*"])]
    for query in queries:
        yield search_rows("first-value", query)
        yield search_rows("first-value", {"bool": {"must_not": query}})
    aggregations: Json = {kind: {kind: {"field": "absent"}} for kind in ["terms", "min", "sum", "avg", "stats"]}
    aggregations["range"] = {"range": {"field": "absent", "ranges": [{"to": 1}, {"from": 1}]}}
    aggregations["histogram"] = {"histogram": {"field": "absent", "interval": 1}}
    aggregations["tiles"] = {"geotile_grid": {"field": "absent"}}
    aggregations["rings"] = {"geo_distance": {"field": "absent", "origin": [0, 0], "ranges": [{"to": 5}]}}
    aggregations["pages"] = {"composite": {"sources": [{"tile": aggregations["tiles"]}]}}
    yield Request("POST", "/first-value/_search", {"size": 0, "aggs": aggregations})
    yield Request("POST", "/first-value/_search", {"sort": "absent"})
    for type_name in ["keyword", "long", "double", "date", "ip", "half_float", "short", "byte", "geo_point"]:
        sort = [{"absent": {"unmapped_type": type_name}}, "_id"]
        yield Request("POST", "/first-value/_search", {"sort": sort, "_source": False})


def list_dynamic_template_requests() -> Iterator[Request]:
    templates = {
        "counts": {"match": "*_count", "unmatch": "raw_*", "mapping": {"type": "integer"}},
        "dates": {"match": "*_date", "mapping": {"type": "date", "format": "yyyy/MM/dd"}},
        "codes": {"match_pattern": "regex", "match": r"code\d+", "mapping": KEYWORD},
        "names": {"path_match": "name.*", "path_unmatch": "*.middle", "mapping": TEXT | {"copy_to": ["full_name"]}},
        "fractions": {"match_mapping_type": "double", "mapping": {"type": "{dynamic_type}", "index": False}},
        "strings": {"match_mapping_type": "string", "mapping": KEYWORD | {"fields": {"{name}_text": TEXT}}},
    }
    objects = {mode: {"type": "object", "dynamic": mode} for mode in ["false", "strict", "strict_allow_templates"]}
    properties = objects | {"full_name": TEXT, "disabled": {"type": "object", "enabled": False}}
    entries = [{name: template} for name, template in templates.items()]
    yield create_index("templated", {"dynamic_templates": entries, "properties": properties})
    sources: list[Json] = [{"view_count": "7", "raw_count": 1, "code12": 5, "code": 5, "ratio": 0.5, "color": "Red"}]
    sources += [{"name": {"first": "Ada", "middle": "King"}}, {"like_count": "many"}, {"strict": {"a": None}}]
    sources += [{name: {key: 1}} for name in [*objects, "disabled"] for key in ["a", "a_count"]]
    yield index_rows("templated", sources)
    yield Request("GET", "/templated/_mapping?filter_path=*.mappings.properties")
    for name, text in [("full_name", "ada"), ("full_name", "king"), ("color.color_text", "red"), ("code12", "5")]:
        yield search_rows("templated", {"match": {name: text}})
    yield index_rows("templated", [{"ship_date": "2026/01/02"}], first_key=100)
    yield search_rows("templated", {"range": {"ship_date": {"gt": "2026/01/01"}}})


def list_mapping_updates() -> Iterator[Request]:
    properties = {"title": TEXT, "brand": KEYWORD, "all": TEXT, "size": {"properties": {"width": LONG}}}
    yield create_index("growing", {"dynamic": "false", "properties": properties})
    source = {"title": "Red Shoe", "brand": "Fast Feet", "stock": 5, "note": "on sale", "size": {"depth": 2}}
    yield index_rows("growing", [source] * 4)
    updates: list[Json] = [
        {"stock": LONG, "note": TEXT | {"copy_to": ["all"]}, "size.depth": LONG},
        {"title": TEXT | {"fields": {"raw": KEYWORD}}, "brand": KEYWORD | {"fields": {"words": TEXT}}},
        {"title": TEXT, "brand": KEYWORD | {"ignore_above": 20}, "stock": LONG | {"index": True}},
        *[{"title": mapping} for mapping in [KEYWORD, TEXT | {"analyzer": "english"}, {"properties": {"a": LONG}}]],
        *[{"size": mapping} for mapping in [LONG, {"properties": {"width": {"type": "integer"}}}]],
        {"added": LONG, "stock": LONG | {"doc_values": False}},
        {"title": TEXT | {"fields": {"raw": LONG}}},
        {"added": {"type": "unknown"}},
    ]
    for update in updates:
        yield Request("PUT", "/growing/_mapping", {"properties": update})
    yield Request("PUT", "/absent/_mapping", {"properties": {}})
    yield Request("PUT", "/growing/_mapping", {"dynamic": "strict", "_meta": {"revision": 2}})
    yield Request("GET", "/growing/_mapping")
    yield Request("POST", "/growing/_update/0", {"doc": {"size": {"width": 1}}})
    yield Request("POST", "/growing/_update/1", {"doc": {"stock": 5}})
    yield Request("POST", "/growing/_update/2", {"doc": {"unknown": 5}})
    yield index_rows("growing", [source], first_key=3)
    matches = {"stock": 5, "note": "sale", "all": "sale", "size.depth": 2, "title.raw": "Red Shoe"}
    for name, value in (matches | {"brand.words": "feet"}).items():
        yield search_rows("growing", {"match": {name: value}})
    yield Request("POST", "/growing/_search", {"sort": "_id"})


def list_limit_requests() -> Iterator[Request]:
    yield create_index("limited", {}, settings=SETTINGS | {"mapping.total_fields.limit": 4, "max_result_window": 5})
    for limit in [4, 6]:
        yield Request("PUT", "/limited/_settings", {"index.mapping.total_fields.limit": limit})
        yield index_rows("limited", [{"a": "x"}, {"b": {"c": "x"}}, {"d": 1}, {"e": "x"}, {"f": 1}, {"g": 1}])
        yield Request("PUT", "/limited/_mapping", {"properties": {"h": LONG}})
        yield Request("GET", "/limited/_mapping")
    for window in [5, 20000]:
        yield Request("PUT", "/limited/_settings", {"max_result_window": window})
        for size in [window - 1, window]:
            yield Request("POST", "/limited/_search", {"from": 1, "size": size, "sort": "_id"})
    yield Request("GET", "/limited/_settings?filter_path=**.mapping,**.max_result_window")
    yield Request("GET", "/limited/_stats/docs?filter_path=**.docs.count")


def update_aliases(*actions: tuple[str, str, Json]) -> Request:
    return Request("POST", "/_aliases", {"actions": [{name: {"index": index} | rest} for name, index, rest in actions]})


def list_alias_requests() -> Iterator[Request]:
    live: Json = {"alias": "live"}
    yield create_index("shop-1", {}, aliases={"live": {}})
    yield create_index("shop-2", {})
    changes = [
        update_aliases(("remove", "shop-1", live), ("add", "absent", live)),
        update_aliases(("remove", "shop-*", live), ("add", "shop-2", live)),
        Request("PUT", "/shop-2/_alias/live", {"is_write_index": False}),
        update_aliases(("remove", "shop-1", live)),
        update_aliases(("add", "shop-1", {"alias": "shop-2"})),
        Request("PUT", "/live"),
        Request("DELETE", "/live"),
    ]
    for number, change in enumerate(changes):
        yield change
        yield Request("PUT", f"/live/_doc/{number}?refresh=true&require_alias=true", {"number": number})
        yield search_rows("live", {"match_all": {}})
        yield Request("POST", "/_mget", {"docs": [{"_index": "live", "_id": number}]})
    for flag in [None, True]:
        yield update_aliases(("add", "shop-1", {"aliases": ["live", "old"], "is_write_index": flag} if flag else live))
        actions = [{"index": {"_index": name, "_id": "both"}} for name in ["shop-1", "live", "shop-2"]]
        actions.append({"index": {"_index": "shop-2", "_id": "both", "require_alias": "true"}})
        yield Request("POST", "/_bulk", [line for action in actions for line in (action, {})])
        yield Request("GET", "/live/_doc/both")
    yield Request("PUT", "/live/_mapping", {"properties": {"added": LONG}})
    paths = ["/live/_mapping", "/shop-*/_alias", "/_alias/l*", "/shop-2/_alias/old", "/_alias/live,absent"]
    for path in [*paths, "/live?filter_path=*.aliases", "/_cat/aliases/old?format=json"]:
        yield Request("GET", path)
    yield Request("PUT", "/shop-*,-shop-2/_mapping?ignore_unavailable=true", {"properties": {"first": LONG}})
    for names in ["shop-*", "shop-*,-shop-2", "shop-*,-shop-*,shop-2", "shop-*,-ol*", "shop-*,-absent"]:
        for query in ["", "?ignore_unavailable=true"]:
            yield Request("GET", f"/{names}/_mapping{query}")
    yield Request("GET", "/shop-1,-shop-1/_mapping")
    yield Request("PUT", "/shop-*,-shop-1/_alias/only-a")
    yield Request("PUT", "/shop-*/_alias/only-b")
    yield Request("GET", "/shop-*/_alias/only-*,-only-b")
    yield Request("DELETE", "/shop-*/_alias/only-*,-only-a")
    yield Request("GET", "/shop-*/_alias")
    yield Request("GET", "/_cluster/health/old?filter_path=status,active_primary_shards")
    for path in ["/live", "/_alias/live", "/shop-2/_alias/old"]:
        yield Request("HEAD", path)
    for _ in range(2):
        yield Request("DELETE", "/shop-1/_alias/old")
    yield update_aliases(("add", "shop-2", {"alias": "shop-1"}), ("remove_index", "shop-1", {}))
    yield Request("GET", "/shop-1/_alias")


def list_index_template_requests() -> Iterator[Request]:
    settings = {"index": {name: str(value) for name, value in SETTINGS.items()}}
    low = {"index_patterns": ["log-*"], "settings": SETTINGS, "mappings": {"properties": {"a": LONG, "b": LONG}}}
    high = {"index_patterns": ["log-a*"], "order": 1, "version": 3, "mappings": {"properties": {"b": KEYWORD}}}
    template = {"settings": settings, "mappings": {"properties": {"c": KEYWORD}}, "aliases": {"{index}-alias": {}}}
    composable = {"index_patterns": ["log-b*"], "priority": 5, "template": template, "_meta": {"owner": "shop"}}
    bodies = {"/_template/low": low, "/_template/high": high, "/_index_template/new": composable}
    for path, body in bodies.items():
        yield Request("HEAD", path)
        yield Request("GET", path)
        for _ in range(2):
            yield Request("PUT", f"{path}?create=true", body)
        yield Request("GET", path)
    yield Request("PUT", "/_index_template/rival", composable | {"index_patterns": ["log-*"]})
    yield Request(
        "PUT", "/_template/invalid", {"index_patterns": "x", "mappings": {"properties": {"a": {"type": "x"}}}}
    )
    yield Request("DELETE", "/log-deleted/_doc/1")
    for version_type in ["external", "external_gte"]:
        path = f"/log-{version_type}/_doc/1?version_type={version_type}"
        yield Request("DELETE", f"{path}&version=10")
        yield Request("PUT", f"{path}&version=5", {"a": 1})
    yield Request("POST", "/log-malformed/_bulk", [{"update": {"_id": 1}}, {"doc": {}, "unknown": 1}])
    yield Request("HEAD", "/log-malformed")
    yield Request("PUT", "/log-a1/_doc/1", {"b": 1})
    yield index_rows("log-b1", [{"b": 1}])
    yield create_index("log-c1", {"properties": {"a": TEXT}})
    yield Request("GET", "/log-*?filter_path=*.mappings,*.aliases,**.number_of_shards")
    for path in [*bodies, *bodies]:
        yield Request("DELETE", path)


def list_catalog_cases() -> Iterator[Request]:
    yield from list_detection_requests()
    yield from list_wide_mapping_requests()
    yield from list_unmapped_searches()
    yield from list_dynamic_template_requests()
    yield from list_mapping_updates()
    yield from list_limit_requests()
    yield from list_alias_requests()
    yield from list_index_template_requests()
