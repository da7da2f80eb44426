"""One request per query feature, built from a row of the catalog that `freshdex bench` loads."""

import random
from collections.abc import Callable

from servers import Json, Request

INDEX_NAME = "listings"
ALIAS_NAME = "available"
IN_STOCK = {"range": {"stock": {"gte": 1}}}
PRICE_RANGES = [{"to": 1000}, {"from": 1000, "to": 10000}, {"from": 10000}]
BRAND_SCRIPT = "(doc['brand'].value == params.brand ? 2 : 1) * saturation(doc['price'].value, params.factor)"
PRICE_SCRIPT = """double getPrice(def fields, def doc, def factor) {
    for (field in fields) {
        if (!doc.containsKey(field) || doc[field].empty) { continue; }
        return Math.round(doc[field].value * factor * 100) / 100.0;
    }
    return 0;
}
return getPrice(params.fields, doc, params.factor);"""


def create_search(query: Json, **options: Json) -> Request:
    """Leaves `size` (10) and `track_total_hits` (10,000) at their defaults, as most applications do."""
    return Request("POST", f"/{INDEX_NAME}/_search", {"query": query, **options})


def create_filter(*clauses: Json) -> Json:
    return {"bool": {"filter": list(clauses)}}


def create_ranking(query: Json, *functions: Json) -> Request:
    return create_search({"function_score": {"query": query, "functions": list(functions)}})


def create_search_box(text: str, **options: Json) -> Request:
    return create_search({"multi_match": {"query": text, "fields": ["title"], **options}})


def create_suggestion(text: str, suggester: str) -> Request:
    return Request(
        "POST", f"/{INDEX_NAME}/_search", {"suggest": {"spelling": {"text": text, suggester: {"field": "title"}}}}
    )


def list_features(rows: list[Json], generator: random.Random) -> dict[str, Callable[[], Request]]:
    """Returns a request generator per feature. Operands come from `rows`, so common values are queried more often."""

    def draw_value(field: str) -> Json:
        return generator.choice(rows)[field]

    def draw_values(field: str, count: int) -> list[Json]:
        return [draw_value(field) for _ in range(count)]

    def draw_words(count: int) -> str:
        return " ".join(generator.sample(draw_value("title").split(), count))

    def draw_phrase() -> str:
        return " ".join(draw_value("title").split()[1:3])

    def draw_term(field: str) -> Json:
        return {"term": {field: draw_value(field)}}

    def draw_prices() -> Json:
        price = draw_value("price")
        return {"range": {"price": {"gte": price, "lte": 2 * price}}}

    def draw_match(operator: str = "and", word_count: int = 2) -> Json:
        match = {"match": {"title": {"query": draw_words(word_count), "operator": operator}}}
        return {"bool": {"must": match, "filter": IN_STOCK}}

    def draw_aggregation(query: Json, **aggregations: Json) -> Request:
        return create_search(query, size=0, aggs=aggregations)

    def draw_multi_match() -> Json:
        return {"multi_match": {"query": draw_words(2), "fields": ["title^2", "description"]}}

    def draw_price_decay() -> Json:
        price = draw_value("price")
        return {"gauss": {"price": {"origin": price, "scale": price}}}

    def draw_multi_select(query: Json) -> Request:
        brand_filter = {"terms": {"brand": draw_values("brand", 3)}}
        price_filter = draw_prices()
        aggregations = {
            "brands": {"filter": price_filter, "aggs": {"values": brands}},
            "prices": {"filter": brand_filter, "aggs": {"values": price_ranges}},
        }
        return create_search(query, post_filter=create_filter(brand_filter, price_filter), aggs=aggregations)

    def search_alias(query: Json, **options: Json) -> Request:
        return Request("POST", f"/{ALIAS_NAME}/_search", {"query": query, **options})

    def draw_script(source: str, **params: Json) -> Json:
        return {"script": {"source": source, "params": params | {"factor": 1 + generator.random()}}}

    def draw_script_sort(source: str, **params: Json) -> Request:
        # Without an exact count, OpenSearch sorts only some of the matches of a `range`.
        sort = {"_script": draw_script(source, **params) | {"type": "number"}}
        return create_search(IN_STOCK, sort=sort, track_total_hits=True)

    brands = {"terms": {"field": "brand"}}
    price_ranges = {"range": {"field": "price", "ranges": PRICE_RANGES}}
    weeks = {"date_histogram": {"field": "updated_at", "calendar_interval": "week", "time_zone": "Europe/Berlin"}}
    stock_factor = {"field_value_factor": {"field": "stock", "modifier": "log2p"}}
    by_price = [{"price": "asc"}]
    return {
        "get": lambda: Request("GET", f"/{INDEX_NAME}/_doc/{draw_value('_id')}"),
        "`_mget`, 20 keys": lambda: Request("POST", f"/{INDEX_NAME}/_mget", {"ids": draw_values("_id", 20)}),
        "`ids`, 10 keys": lambda: create_search({"ids": {"values": draw_values("_id", 10)}}),
        "`term`": lambda: create_search(draw_term("brand")),
        "`terms`, 20 sellers": lambda: create_search({"terms": {"seller_id": draw_values("seller_id", 20)}}),
        "`range`": lambda: create_search(draw_prices()),
        "`exists` and `term`": lambda: create_search(create_filter({"exists": {"field": "price"}}, draw_term("brand"))),
        "`prefix` of a keyword": lambda: create_search({"prefix": {"seller_id": draw_value("seller_id")[:-2]}}),
        "`prefix` of a word": lambda: create_search({"prefix": {"title": draw_words(1)[:4]}}),
        "`must_not`": lambda: create_search(
            {"bool": {"filter": draw_term("category"), "must_not": draw_term("brand")}}
        ),
        "category and price range, by price": lambda: create_search(
            create_filter(draw_term("category"), draw_prices(), IN_STOCK), sort=by_price
        ),
        "brand, by date": lambda: create_search(create_filter(draw_term("brand")), sort=[{"updated_at": "desc"}]),
        "all rows, by price": lambda: create_search(create_filter(IN_STOCK), sort=by_price),
        "`search_after`": lambda: create_search(
            create_filter(draw_term("category")), sort=by_price, search_after=[draw_value("price")]
        ),
        "`match`, 2 words, `and`": lambda: create_search(draw_match()),
        "`match`, 3 words, `or`": lambda: create_search(draw_match("or", 3)),
        "`match_phrase`": lambda: create_search({"match_phrase": {"title": draw_phrase()}}),
        "`multi_match`": lambda: create_search(draw_multi_match()),
        "`match` and `should`": lambda: create_search({"bool": {"must": draw_match(), "should": draw_term("brand")}}),
        "`match`, by price": lambda: create_search(draw_match(), sort=by_price),
        "`_count` of a `match`": lambda: Request("POST", f"/{INDEX_NAME}/_count", {"query": draw_match()}),
        "`match` with facets": lambda: create_search(draw_match(), aggs={"brands": brands, "prices": price_ranges}),
        "`terms` aggregation of a category": lambda: draw_aggregation(draw_term("category"), brands=brands),
        "`terms` aggregation of all rows": lambda: draw_aggregation({"match_all": {}}, brands=brands),
        "`range` aggregation of a category": lambda: draw_aggregation(draw_term("category"), prices=price_ranges),
        "`histogram` of a category": lambda: draw_aggregation(
            draw_term("category"), prices={"histogram": {"field": "price", "interval": 5000}}
        ),
        "`stats` of a category": lambda: draw_aggregation(draw_term("category"), prices={"stats": {"field": "price"}}),
        "`match` with multi-select facets": lambda: draw_multi_select(draw_match()),
        "category with multi-select facets": lambda: draw_multi_select(draw_term("category")),
        "`cardinality` of a category": lambda: draw_aggregation(
            draw_term("category"), sellers={"cardinality": {"field": "seller_id"}}
        ),
        "`date_histogram` of a category": lambda: draw_aggregation(draw_term("category"), weeks=weeks),
        "`include` and `missing` of a category": lambda: draw_aggregation(
            draw_term("category"),
            brands={"terms": {"field": "brand", "include": draw_value("brand")[:-1] + ".*", "missing": "N/A"}},
        ),
        "`match` with `collapse`": lambda: create_search(draw_match(), collapse={"field": "seller_id"}),
        "category with `collapse`, by price": lambda: create_search(
            create_filter(draw_term("category")), sort=by_price, collapse={"field": "brand"}
        ),
        "category, sort `mode`": lambda: create_search(
            create_filter(draw_term("category")), sort=[{"price": {"mode": "avg"}}]
        ),
        "`match` with `min_score`": lambda: create_search(draw_match("or", 3), min_score=3),
        "`match` with `weight`": lambda: create_ranking(draw_match(), {"filter": draw_term("brand"), "weight": 2}),
        "`match` with `field_value_factor`": lambda: create_ranking(draw_match(), stock_factor),
        "`multi_match` with `field_value_factor`": lambda: create_ranking(draw_multi_match(), stock_factor),
        "`multi_match` with `gauss`": lambda: create_ranking(draw_multi_match(), draw_price_decay()),
        "category with `gauss`": lambda: create_ranking(draw_term("category"), draw_price_decay()),
        "`match` with `fuzziness`": lambda: create_search_box(draw_words(2)[1:], fuzziness="AUTO"),
        "`bool_prefix`": lambda: create_search_box(draw_words(2)[:-2], type="bool_prefix"),
        "`phrase_prefix`": lambda: create_search_box(draw_phrase()[:-2], type="phrase_prefix"),
        "`cross_fields`": lambda: create_search(
            {"multi_match": draw_multi_match()["multi_match"] | {"type": "cross_fields"}}
        ),
        "`query_string`": lambda: create_search({"query_string": {"query": f"title:({draw_words(2)}) AND stock:>0"}}),
        "`simple_query_string`": lambda: create_search(
            {"simple_query_string": {"query": draw_words(2), "fields": ["title"], "default_operator": "and"}}
        ),
        "`wildcard`": lambda: create_search({"wildcard": {"title": f"{draw_words(1)[:3]}?*"}}),
        "`wildcard`, leading": lambda: create_search({"wildcard": {"title": f"*{draw_words(1)[1:]}"}}),
        "`regexp`": lambda: create_search({"regexp": {"title": f"{draw_words(1)[:3]}[a-m].*"}}),
        "`fuzzy`": lambda: create_search({"fuzzy": {"title": draw_words(1) + "x"}}),
        "`slop`": lambda: create_search({"match_phrase": {"title": {"query": draw_phrase(), "slop": 2}}}),
        "`case_insensitive`": lambda: create_search(
            {"term": {"brand": {"value": draw_value("brand").upper(), "case_insensitive": True}}}
        ),
        "`boosting`": lambda: create_search(
            {"boosting": {"positive": draw_match(), "negative": draw_term("brand"), "negative_boost": 0.5}}
        ),
        "`_name`": lambda: create_search({"bool": {"must": draw_match(), "_name": "text"}}),
        "`more_like_this`": lambda: create_search(
            {"more_like_this": {"fields": ["title"], "like": {"_id": draw_value("_id")}, "min_term_freq": 1}}
        ),
        "`rescore`": lambda: create_search(
            draw_match(), rescore={"window_size": 50, "query": {"rescore_query": draw_term("brand")}}
        ),
        "`hybrid`": lambda: create_search({"hybrid": {"queries": [draw_match(), draw_multi_match()]}}),
        "alias filter, `match`": lambda: search_alias(draw_multi_match()),
        "alias filter, category by price": lambda: search_alias(draw_term("category"), sort=by_price),
        "`term` suggester": lambda: create_suggestion(draw_words(2) + "x", "term"),
        "`phrase` suggester": lambda: create_suggestion(draw_phrase() + "x", "phrase"),
        "`_script` sort, arithmetic": lambda: draw_script_sort("doc['price'].value * params.factor"),
        "`_script` sort, function and loop": lambda: draw_script_sort(PRICE_SCRIPT, fields=["absent", "price"]),
        "`_script` sort, lookup of `_id`": lambda: draw_script_sort(
            "params.ranks.getOrDefault(doc['_id'].value, 99)", ranks=dict.fromkeys(draw_values("_id", 20), 1)
        ),
        "`script` query": lambda: create_search(
            {"script": draw_script("doc['price'].value * params.factor < doc['stock'].value")}, track_total_hits=True
        ),
        "`script_score` of `match`": lambda: create_search(
            {"script_score": {"query": draw_match("or", 3)} | draw_script("_score * Math.log(2 + doc['stock'].value)")}
        ),
        "`script_score` by keyword": lambda: create_search(
            {"script_score": {"query": IN_STOCK} | draw_script(BRAND_SCRIPT, brand=draw_value("brand"))}
        ),
        "`script_fields`": lambda: create_search(
            draw_term("brand"), script_fields={"net": draw_script("doc['price'].value / params.factor")}
        ),
        "`match` with `highlight`": lambda: create_search(draw_match(), highlight={"fields": {"title": {}}}),
    }
