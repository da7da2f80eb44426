"""Fixed searches in which two features meet. Each index has one shard and no update, so that scores are equal."""

import itertools
from collections.abc import Iterable, Iterator, Sequence

from servers import Json, Request

PATH = "/combinations"


def list_index_requests(properties: Json, rows: Sequence[Json], searches: Iterable[Json]) -> Iterator[Request]:
    """`properties` maps each field to its type or its mapping."""
    fields = {name: {"type": value} if isinstance(value, str) else value for name, value in properties.items()}
    yield Request("PUT", PATH, {"settings": {"number_of_shards": 1}, "mappings": {"properties": fields}})
    lines = [line for key, row in enumerate(rows) for line in ({"index": {"_id": key}}, row)]
    yield Request("POST", f"{PATH}/_bulk?refresh=true", lines)
    yield from (Request("POST", f"{PATH}/_search", search) for search in searches)
    yield Request("DELETE", PATH)


def create_nested(path: str, query: Json, **options: Json) -> Json:
    return {"nested": {"path": path, "query": query, **options}}


def list_nested_requests() -> Iterator[Request]:
    field = "variants.options.label"
    options = {"type": "nested", "include_in_parent": True, "properties": {"label": {"type": "text"}}}
    variants = {"type": "nested", "properties": {"color": {"type": "keyword"}, "options": options}}
    labels = [[["red", "leather"]], [["red"], ["leather"]], [["red leather"], []], [["soft", "red wool", "leather"]]]
    rows = [
        {"variants": [{"color": key, "options": [{"label": text} for text in texts]} for key, texts in enumerate(row)]}
        for row in labels
    ]
    queries: list[Json] = [
        {"match": {field: {"query": "red leather", "operator": "and"}}},
        {"match": {field: {"query": "soft red leather", "minimum_should_match": 2}}},
        {"query_string": {"query": "red AND leather", "default_field": field}},
        {"range": {field: {"gt": "red"}}},
        *({"match_phrase": {field: {"query": "red leather", "slop": slop}}} for slop in [0, 99, 100, 101]),
    ]
    searches: list[Json] = []
    for query in queries:
        nested = create_nested("variants", query)
        searches += [{"query": {"bool": {occurrence: nested}}, "sort": "_id"} for occurrence in ["must", "must_not"]]
        searches.append({"aggs": {"all": {"nested": {"path": "variants"}, "aggs": {"some": {"filter": query}}}}})
    leather = create_nested("variants.options", {"match": {field: "leather"}}, _name="leather", score_mode="none")
    for clause in [leather, {"bool": {"filter": leather, "_name": "wrapper"}}]:
        query = {"bool": {"must": {"term": {"variants.color": 0}}, "should": clause}}
        inner_hits = {"_source": False}
        searches.append({"query": create_nested("variants", query, inner_hits=inner_hits), "sort": "_id"})
    inner = create_nested("variants", {"term": {"variants.color": 1}}, inner_hits={})
    searches.append({"query": {"function_score": {"functions": [{"filter": inner, "weight": 2}]}}})
    searches.append({"rescore": {"query": {"rescore_query": inner}}})
    yield from list_index_requests({"variants": variants}, rows, searches)


def list_term_requests() -> Iterator[Request]:
    properties = {
        "code": "keyword",
        "tags": "keyword",
        "title": "text",
        "path": {"type": "text", "analyzer": "whitespace"},
        "brand": {"type": "text", "analyzer": "snowball"},
        "model": {"type": "text", "analyzer": "danish"},
    }
    values: list[Json] = [
        ("abc", ["abc", "H&M"], "South", "a\0b", "thermos", "a10"),
        ("abd", ["abd", "abe", "H"], "4 north", "a", "acme", "a100"),
        ("abd", ["C#", "&a", "a~b"], "5", "a!", "The Acne", "iphone11 bestemmelse"),
        ("b", "abd", "19.99"),
        (),
    ]
    rows = [dict(zip(properties, row, strict=False)) for row in values]
    queries: list[Json] = [{"match": {"model": text}} for text in ["a10", "a100", "iphone1", "bestem"]]
    for field, text in itertools.product(["code", "tags"], ["abc", "ab", "x"]):
        queries.append({"match": {field: {"query": text, "fuzziness": 1}}})
        queries.append({"multi_match": {"query": text, "fields": [field, "title"], "fuzziness": 2}})
    queries += [{"prefix": {"path": "a\0"}}, {"wildcard": {"path": "*\0?"}}, {"fuzzy": {"path": "a\0bc"}}]
    queries += [{"range": {"path": {"gt": "a", "lt": "a!"}}}, {"regexp": {"tags": "C#.*|&a"}}]
    for lower, upper in itertools.product(["gt", "gte"], ["lt", "lte"]):
        for first, last in [("4", "5"), ("5", "5"), ("nort", "north"), (None, 29), ("z", "a"), (None, None)]:
            queries.append({"range": {"title": {lower: first, upper: last}}})
    for field, text in [
        *(("title", text) for text in [">5 north", "<=5 north", "north >5", ">SOUTG", "{5 TO SOUTH]", ">5 AND north"]),
        *(("brand", text) for text in ["The*", "the*", "Acme~1", "ACME~1"]),
        ("path", "a\0*"),
    ]:
        queries.append({"query_string": {"query": text, "default_field": field}})
    for fields, text in itertools.product([["title"], ["t*e"], ["code"]], ["> north", ">5 north", "<b", "title:>5"]):
        queries.append({"query_string": {"query": text, "fields": fields}})
    for field, terms in [("tags", ["abd", "abe"]), ("tags", ["abd"]), ("tags", []), ("title", ["4", "north"])]:
        terms_set = {"terms": terms, "minimum_should_match_script": {"source": "params.num_terms"}}
        queries.append({"terms_set": {field: terms_set}})
    searches: list[Json] = [{"query": query} for query in queries]
    patterns = ["H&.*", "H&M.*", "&.*", "C#.*", "a~.*", "ab.&.*d|H", "H&", "a|&a", "H&&.*", "(H|C.)&.|ab[ce]"]
    for key, pattern in itertools.product(["include", "exclude"], patterns):
        searches.append({"size": 0, "aggs": {"tags": {"terms": {"field": "tags", key: pattern}}}})
    yield from list_index_requests(properties, rows, searches)


def list_indexed_prefix_requests() -> Iterator[Request]:
    """There are more completions than the default `max_expansions`."""
    words = {"type": "text", "index_prefixes": {}}
    properties = {"product.title": {"type": "text", "index_prefixes": {"min_chars": 1}, "fields": {"words": words}}}
    rows = [{"product": {"title": f"red sh{first}{second}"}} for first in "abcdefgh" for second in "abcdefghij"]
    searches = [
        {"query": {"match_phrase_prefix": {field: {"query": text, "slop": slop}}}, "size": 0}
        for field in ["product.title", "product.title.words"]
        for text in ["red s", "red sh", "sh"]
        for slop in [0, 1]
    ]
    yield from list_index_requests(properties, rows, searches)
    titles = ["red shoe", "red shirt red", "shoe", "shoe shirt sh big red hat", "blue hat", "red shoe red shirt"]
    searches = [{"query": {"match_phrase_prefix": {"title": text}}} for text in ["red sh", "big red ha", "red xy"]]
    yield from list_index_requests({"title": words}, [{"title": title} for title in titles], searches)


def list_boolean_requests() -> Iterator[Request]:
    rows: list[Json] = [
        {"sale": value, "code": "a"} for value in [True, False, False, [True, False], [True, True], None]
    ]
    rows = [row | {"new": key == 1, "hidden": True} for key, row in enumerate(rows)]
    leaves: list[Json] = [{"term": {field: True}} for field in ["sale", "new", "hidden"]]
    leaves += [{"terms": {"sale": values}} for values in [[False], [True, False]]]
    leaves += [{"range": {"sale": bounds}} for bounds in [{"gt": False}, {"gte": False}, {"lte": False}]]
    leaves += [{"match": {"new": "false"}}, {"query_string": {"query": "sale:true^3 code:a"}}]
    leaves += [
        {"multi_match": {"query": value, "type": "cross_fields", "fields": fields, "tie_breaker": 0.5}}
        for value in [True, False]
        for fields in [["sale", "new"], ["sale^2", "new", "code"]]
    ]
    searches: list[Json] = []
    for leaf in leaves:
        searches += [{"query": leaf}, {"query": leaf, "min_score": 0.6, "sort": "_id"}]
        searches.append({"query": {"bool": {"should": [leaf, {"term": {"new": True}}]}}})
        searches.append({"rescore": {"query": {"rescore_query": leaf}}})
    for leaf in [{"term": {"sale": True}}, {"term": {"new": True}}]:
        clause = {"function_score": {"query": leaf, "min_score": 0.6}}
        searches += [{"query": {"constant_score": {"filter": clause}}}, {"post_filter": clause}]
        searches.append({"size": 0, "aggs": {"some": {"filters": {"filters": [clause]}}}})
        searches.append({"query": {"function_score": {"functions": [{"filter": clause, "weight": 2}]}}})
        searches.append(
            {"query": {"bool": {"must": {"match_all": {}}, "should": {"bool": {"filter": clause, "_name": "a"}}}}}
        )
    properties = {"sale": "boolean", "new": "boolean", "hidden": {"type": "boolean", "index": False}, "code": "keyword"}
    yield from list_index_requests(properties, rows, searches)


def list_cross_field_requests() -> Iterator[Request]:
    """A word is in more titles than `brand` has words."""
    rows: list[Json] = [{"title": "red shoe"}] * 5 + [{"title": "hat"}] * 3 + [{"brand": "red"}, {"brand": "acme"}]
    query = {"multi_match": {"query": "red hat", "type": "cross_fields", "fields": ["title", "brand"]}}
    yield from list_index_requests({"title": "text", "brand": "text"}, rows, [{"query": query}])


def list_query_analyzer_requests() -> Iterator[Request]:
    """The `analyzer` of a query applies to every type, and `cross_fields` groups fields by the names of analyzers."""
    properties = {
        "title": {"type": "text", "analyzer": "whitespace", "search_analyzer": "standard"},
        "brand": {"type": "text", "analyzer": "standard"},
        "summary": "text",
        "color": "keyword",
        "size": "integer",
        "sale": "boolean",
        "address": "ip",
    }
    values: list[Json] = [
        ("shoe", "acme", "warm", "red", 42, True, "10.0.0.1"),
        ("red shoe", "best", "acme", "blue", 40, False, "10.0.0.2"),
        ("salt & pepper", "acme", "shoe", "42", 7, False),
        ("hat", "shoe acme"),
    ]
    rows = [dict(zip(properties, row, strict=False)) for row in values]
    queries: list[Json] = []
    for fields in itertools.combinations(["title", "brand", "summary"], 2):
        queries.append({"multi_match": {"query": "acme shoe", "fields": fields, "type": "cross_fields"}})
        queries.append({"multi_match": queries[-1]["multi_match"] | {"operator": "and"}})
    for field, text in [("size", "40 #42"), ("size", "x"), ("sale", "TRUE"), ("address", "10.0.0.1"), ("_id", "1, 2")]:
        queries.append({"match": {field: {"query": text, "analyzer": "standard"}}})
    for text, other_field, operator in itertools.product(
        ["red shoe", "the shoe 42", "salt & pepper", "TRUE hat", "3"], ["color^2", "size", "sale", "_id"], ["and", "or"]
    ):
        options = {"query": text, "fields": ["title", other_field], "analyzer": "stop" if "the" in text else "standard"}
        options |= {"lenient": "true"}
        for kind in ["cross_fields", "best_fields"]:
            queries.append({"multi_match": options | {"type": kind, "operator": operator}})
        queries += [
            {kind: options | {"default_operator": operator}} for kind in ["query_string", "simple_query_string"]
        ]
    for kind, text in itertools.product(["query_string", "simple_query_string"], ["RE*", "#4*"]):
        for analyzes in [False, True]:
            options = {"query": text, "fields": ["color"], "analyzer": "standard"}
            queries.append({kind: {"analyze_wildcard": analyzes, **options}})
    queries.append({"simple_query_string": {"query": "3 red", "fields": ["title", "_id"]}})
    yield from list_index_requests(properties, rows, [{"query": query} for query in queries])


def list_similar_row_requests() -> Iterator[Request]:
    """A liked word is searched in its commonest field, and a keyword has its BM25 score."""
    values: list[Json] = [
        ("leather boot", "warm", ["waterproof", "sale", "hp"]),
        ("boot", "leather", ["waterproof"]),
        ("leather hat", "nice", ["sale", "boot"]),
        ("sandal", "leather boot", ["sale", "hp"]),
        ("boot", "warm", ["sale"]),
        ("sock", "boot"),
    ]
    properties = {"title": "text", "summary": "text", "tags": "keyword"}
    rows = [dict(zip(properties, row, strict=False)) for row in values]
    limits = {"min_term_freq": 1, "min_doc_freq": 1}
    queries: list[Json] = []
    examples: list[Json] = ["leather boot warm", "sale", {"_id": "0"}]
    extra_options: list[Json] = [{}, {"minimum_should_match": "100%"}, {"max_doc_freq": 2}, {"unlike": "boot"}]
    extra_options.append({"boost_terms": 2})
    for fields, like, options in itertools.product(
        itertools.permutations(["title", "summary", "tags"], 2), examples, extra_options
    ):
        queries.append({"more_like_this": {"fields": fields, "like": like} | limits | options})
    for text, fuzziness in [("hp", "AUTO"), ("sale", "0")]:
        queries.append({"match": {"tags": {"query": text, "fuzziness": fuzziness}}})
        queries.append({"fuzzy": {"tags": {"value": text, "fuzziness": fuzziness}}})
    # No two terms tie for the last of the `max_query_terms`.
    options = {"fields": ["title", "summary", "tags"], "like": {"_id": "0"}, "max_query_terms": 2}
    queries.append({"more_like_this": options | limits})
    yield from list_index_requests(properties, rows, [{"query": query} for query in queries])
    variants = {"type": "nested", "properties": {"color": {"type": "keyword"}}}
    rows = [{"variants": [{"color": color} for color in colors]} for colors in [["purple", "yellow"], ["yellow"]]]
    searches: list[Json] = [
        {
            "query": create_nested(
                "variants", {"more_like_this": {"fields": ["variants.color"], "like": "yellow"} | limits}
            )
        },
        {"suggest": {"colors": {"text": "yelow", "term": {"field": "variants.color"}}}, "size": 0},
    ]
    yield from list_index_requests({"variants": variants}, rows, searches)


def list_child_score_requests() -> Iterator[Request]:
    """The statistics of a `boolean` and of a fuzzy `keyword` count children."""
    fields = {"sale": {"type": "boolean"}, "new": {"type": "boolean"}, "code": {"type": "keyword"}}
    rows: list[Json] = [
        {"variants": [{"sale": True, "code": "abc"}] * 3 + [{"new": True}]},
        {"variants": [{"sale": [True, False, True], "code": ["abc", "abd", "abc"]}, {"sale": False, "new": False}]},
        {"variants": {"sale": True, "new": False, "code": "xbd"}},
        {},
    ]
    leaves: list[Json] = [{"term": {f"variants.{name}": value}} for name in ["sale", "new"] for value in [True, False]]
    leaves += [{"bool": {"should": leaves[:]}}, {"fuzzy": {"variants.code": "abd"}}]
    leaves.append({"multi_match": {"query": True, "type": "cross_fields", "fields": ["variants.sale", "variants.new"]}})
    searches = [
        {"query": create_nested("variants", leaf, score_mode=mode, inner_hits={"_source": False})}
        for leaf in leaves
        for mode in ["sum", "none"]
    ]
    yield from list_index_requests({"variants": {"type": "nested", "properties": fields}}, rows, searches)


def list_option_requests() -> Iterator[Request]:
    name = {"type": "completion", "contexts": [{"name": "kind", "type": "category"}]}
    rows = [{"name": {"input": "red", "weight": 3, "contexts": {"kind": "a"}}, "title": ["red shoe", "blue hat"]}]
    searches: list[Json] = [{"suggest": {}}, {"query": {"match": {"_index": PATH[1:]}}}]
    for boost in [0.5, 1.5, 2]:
        completion = {"field": "name", "contexts": {"kind": [{"context": "a", "boost": boost}]}}
        searches.append({"suggest": {"names": {"prefix": "r", "completion": completion}}})
    for slop in [99, 100, 200]:
        query = {"match_phrase": {"title": {"query": "shoe blue", "slop": slop}}}
        searches.append({"query": query, "highlight": {"fields": {"title": {}}}})
    yield from list_index_requests({"name": name, "title": "text"}, rows, searches)


def list_character_class_requests() -> Iterator[Request]:
    patterns = [
        r"[1-\w]",
        r"[\--1]",
        r"[^\--1]",
        r"[\w-1]",
        r"[.-\a]",
        r"[.-\~]",
        r"[\d-a]",
        r"[+-\1]",
        "[--1]",
        "[a-c-x]",
    ]
    searches = [{"query": {"regexp": {"code": pattern}}} for pattern in patterns]
    yield from list_index_requests({"code": "keyword"}, [{"code": code} for code in "-.1adx"], searches)


def list_completion_gap_requests() -> Iterator[Request]:
    texts = ["The Beatles", "Beat the drum", "the the end"]
    rows = [{"name": {"input": text, "weight": weight}} for weight, text in enumerate(texts, 1)]
    searches: list[Json] = [
        {"suggest": {"names": {"prefix": prefix, "completion": {"field": "name"}}}}
        for prefix in ["b", "the b", "beat d", "beat the d", "e", "a e", "a a e"]
    ]
    searches.append({"suggest": {"text": {"prefix": "beat", "regex": "e.*", "completion": {"field": "name"}}}})
    for options in [{}, {"preserve_position_increments": False}, {"preserve_separators": False}]:
        yield from list_index_requests({"name": {"type": "completion", "analyzer": "stop", **options}}, rows, searches)


def list_catch_all_template_requests() -> Iterator[Request]:
    mappings: list[Json] = [{"type": "{dynamic_type}", "doc_values": False}, {"store": True}, {"type": "keyword"}]
    for mapping in [*mappings, {"copy_to": "all"}]:
        yield Request("PUT", PATH, {"mappings": {"dynamic_templates": [{"all": {"match": "*", "mapping": mapping}}]}})
        yield Request("POST", f"{PATH}/_bulk?refresh=true", [{"index": {"_id": 1}}, {"size": {"name": "large"}}])
        for field in ["size.name", "all"]:
            yield Request("POST", f"{PATH}/_count", {"query": {"match": {field: "large"}}})
        yield Request("DELETE", PATH)


def list_rescore_requests() -> Iterator[Request]:
    rows = [{"rating": rating, "tags": [rating % 2, 2]} for rating in range(1, 13)]
    second_query = {"constant_score": {"filter": {"terms": {"rating": [1, 7, 10]}}, "boost": 20}}
    searches = []
    for size, window_size, top_hits in itertools.product(
        [0, 2], [2, 4, 12], [{}, {"from": 1, "size": 1}, {"sort": "rating"}, {"sort": "_score"}]
    ):
        hits = {"hits": {"top_hits": top_hits}}
        searches.append(
            {
                "size": size,
                "query": {"function_score": {"field_value_factor": {"field": "rating"}}},
                "rescore": {"window_size": window_size, "query": {"rescore_query": second_query, "query_weight": 0.5}},
                "aggs": {"tags": {"terms": {"field": "tags"}, "aggs": hits}, **hits},
            }
        )
    yield from list_index_requests({"rating": "integer", "tags": "integer"}, rows, searches)


def list_value_requests() -> Iterator[Request]:
    properties = {
        "price": {"type": "scaled_float", "scaling_factor": 10},
        "weight": "half_float",
        "time": "date",
        "location": {"type": "geo_point", "ignore_malformed": True},
    }
    # At 00:01 on 7 November 2010, America/St_Johns returned to 23:01 on 6 November.
    times = [f"2010-11-07T{time}:00Z" for time in ["01:00", "02:30", "02:45", "03:30"]]
    points: list[Json] = [{"lat": 10, "lon": 350}, [-370, 10], "170,170", "370,-10"]
    rows: list[Json] = [{"time": time, "location": point} for time, point in zip(times, points, strict=True)]
    rows += [{"price": [1.2, 3], "weight": 1.5, "location": [-10, -100]}, {"location": "POINT (350 10)"}]
    searches: list[Json] = [
        {"query": {"geo_distance": {"distance": "10km", "location": origin}}} for origin in ["10,-10", "-80,170"]
    ]
    for field, kind in itertools.product(
        ["price", "weight"], ["stats", "terms", "value_count", "cardinality", "missing"]
    ):
        searches.append({"size": 0, "aggs": {"result": {kind: {"field": field, "missing": 0.04}}}})
    for is_keyed in [True, False]:
        ranks = {"field": "price", "values": [100, 100], "keyed": is_keyed}
        searches.append({"size": 0, "aggs": {"ranks": {"percentile_ranks": ranks}}})
    for offset in ["0h", "-1h"]:
        histogram = {"field": "time", "calendar_interval": "day", "time_zone": "America/St_Johns", "offset": offset}
        searches.append({"size": 0, "aggs": {"days": {"date_histogram": histogram}}})
    yield from list_index_requests(properties, rows, searches)


def list_combination_cases() -> Iterator[Request]:
    yield from list_nested_requests()
    yield from list_term_requests()
    yield from list_indexed_prefix_requests()
    yield from list_boolean_requests()
    yield from list_cross_field_requests()
    yield from list_query_analyzer_requests()
    yield from list_similar_row_requests()
    yield from list_child_score_requests()
    yield from list_option_requests()
    yield from list_character_class_requests()
    yield from list_completion_gap_requests()
    yield from list_catch_all_template_requests()
    yield from list_rescore_requests()
    yield from list_value_requests()
