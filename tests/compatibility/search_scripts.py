"""Read-only scripts in each part of a search, including those that Magento and Shopware send."""

import random
from collections.abc import Iterator

from servers import Json, Request

INDEX_NAME = "search-scripts"
SEARCH_PATH = f"/{INDEX_NAME}/_search"
ROW_COUNT = 60
FIELD_TYPES = {
    "title": "text",
    "brand": "keyword",
    "tags": "keyword",
    "stock": "integer",
    "sizes": "long",
    "price": "double",
    "sale": "float",
    "is_new": "boolean",
    "created": "date",
    "location": "geo_point",
    "address": "ip",
}
MAPPING = {
    "dynamic": False,
    "properties": {name: {"type": field_type} for name, field_type in FIELD_TYPES.items()}
    | {"cost": {"type": "scaled_float", "scaling_factor": 100}},
}
PARAMS = {
    "factor": 0.5,
    "count": 3,
    "weights": {"acme": 2, "zenith": 0.5},
    "fields": ["absent", "sale", "price"],
    "now": 1_780_000_000_000,
    "origin": "2026-03-01T00:00:00Z",
}
# Each has a result that is not negative.
NUMBER_SCRIPTS = r"""
Long.parseLong(doc['_id'].value)
doc['price'].value * params.factor + doc.stock.value / params.count
doc['sale'].size() == 0 ? doc['price'].value : doc['sale'].value
if (doc['sale'].empty) { 1 } else if (doc['is_new'].value) { return 2.5f } else { doc['cost'].value }
long sum = 0; for (size in doc['sizes']) { if (size == 3) continue; sum += size } return sum
def sizes = doc['sizes']; int n = 0; for (int i = 0; i < sizes.length; ++i) { n += sizes[i] * i } n
params.weights.getOrDefault(doc['brand'].value, 1) * doc['price'].value
doc['tags'].contains('b') ? doc['tags'].length : doc['brand'].value.length()
(params.now - doc['created'].value.toInstant().toEpochMilli()) / 86400000
doc['created'].value.toEpochSecond() % 1000 + doc['created'].value.year + doc['created'].value.getMonthValue()
ChronoUnit.DAYS.between(doc['created'].value.toInstant(), Instant.ofEpochMilli(params.now))
Math.log(2 + doc['stock'].value) * Math.pow(doc['price'].value, 0.3) + Math.sqrt(Math.max(doc['stock'].value, 4))
(int) doc['price'].value * 1000000000 % 7 + 7 + (float) doc['stock'].value / 3f
def n = 0; for (size in params._source.sizes) { n += size } n + params['_source']['title'].length()
def seen = []; seen.addAll(doc['sizes']); seen.removeIf(size -> size > 4); seen.size()
doc['sizes'].stream().mapToLong(size -> size * 2).sum()
Math.round(doc['location'].arcDistance(48.1, 11.5) / 1000) + Math.round(doc['location'].lat + doc['location'].value.lon)
doc['sale'].value
doc['absent'].size()
doc['title'].size()
doc['brand'].value
100 / doc['stock'].value
ctx._source.stock
""".strip().splitlines()
SHOPWARE_PRICE = """double getPrice(def fields, def doc, def factor) {
    for (field in fields) {
        if (!doc.containsKey(field) || doc[field].empty) { continue; }
        def value = Math.round(doc[field].value * factor * 100);
        return (double) value / 100;
    }
    return 0;
}
"""
MAGENTO_POSITION = """long position = Long.MAX_VALUE;
for (String field : ['absent', 'sizes', 'stock']) {
    if (doc.containsKey(field) && doc[field].size() > 0 && doc[field].value < position) { position = doc[field].value; }
}
return position;"""
NUMBER_SCRIPTS += [SHOPWARE_PRICE + "return getPrice(params['fields'], doc, params['factor']);", MAGENTO_POSITION]
SCORE_SCRIPTS = [
    "_score * (1 + doc['stock'].value)",
    "saturation(doc['stock'].value, 2) + sigmoid(doc['price'].value, 20, 2)",
    "decayNumericGauss(20, 10, 1, 0.5, doc['price'].value) + decayNumericLinear(20, 30, 0, 0.25, doc['price'].value)",
    "decayDateExp(params.origin, '30d', '1d', 0.5, doc['created'].value)",
    "doc['price'].value - 20",
]
STRING_SCRIPTS = [
    "doc['brand'].value.toUpperCase().substring(1) + doc['stock'].value",
    "doc['tags'].empty ? 'none' : doc['tags'][doc['tags'].size() - 1]",
    "doc['address'].value",
    "'' + doc['tags'] + [doc['stock'].value, 1.5, null, ['k': doc['sizes']]] + doc['sizes'].toString()",
]
FILTER_SCRIPTS = [
    "doc['price'].value * params.factor > doc['stock'].value",
    "doc['brand'].value == 'acme' || !doc['sale'].empty && doc['sale'].value < 10",
    "doc['created'].value.isAfter(ZonedDateTime.parse(params.origin))",
    SHOPWARE_PRICE + "def price = getPrice(params.fields, doc, 1); def match = true; match = match && price > 9; match",
    "doc['sale'].value < 10",
    "doc['stock'].value",
]
FIELD_SCRIPTS = [
    "doc['tags']",
    "doc['sizes']",
    "doc['created'].value",
    "doc['is_new'].value",
    "params._source.offer",
    "['key': doc['_id'].value, 'sizes': [doc['sizes'].size()], 'none': null]",
    "null",
]


def create_script(source: str) -> Json:
    return {"script": {"source": source, "params": PARAMS}}


def draw_row(generator: random.Random) -> Json:
    row = {
        "title": " ".join(generator.choices(["red", "blue", "shoe", "sock"], k=generator.randint(1, 4))),
        "brand": generator.choice(["acme", "zenith", "östra"]),
        "tags": generator.choices("abcd", k=generator.randrange(4)),
        "stock": generator.randrange(6),
        "sizes": generator.choices(range(8), k=generator.randrange(4)),
        "price": generator.randrange(100, 5000) / 100,
        "cost": generator.randrange(100, 5000) / 100,
        "is_new": generator.random() < 0.5,
        "created": generator.randrange(1_760_000_000_000, 1_780_000_000_000),
        "location": {"lat": generator.uniform(45, 55), "lon": generator.uniform(5, 15)},
        "address": f"10.0.0.{generator.randrange(20)}",
        "offer": {"seller": generator.randrange(3)},
    }
    return row | ({"sale": generator.randrange(100, 2000) / 100} if generator.random() < 0.5 else {})


def create_search(**body: Json) -> Request:
    return Request("POST", SEARCH_PATH, {"size": ROW_COUNT, "_source": False, "track_total_hits": True} | body)


def list_search_script_requests(generator: random.Random) -> Iterator[Request]:
    yield Request("PUT", f"/{INDEX_NAME}", {"settings": {"number_of_shards": 1}, "mappings": MAPPING})
    lines = [line for key in range(ROW_COUNT) for line in ({"index": {"_id": key}}, draw_row(generator))]
    yield Request("POST", f"/{INDEX_NAME}/_bulk?refresh=wait_for", lines)
    match, has_sale = {"match": {"title": "red shoe"}}, {"exists": {"field": "sale"}}
    for sources, value_type, cursor in [(NUMBER_SCRIPTS, "number", 3), (STRING_SCRIPTS, "string", "c")]:
        for source in sources:
            order = generator.choice(["asc", "desc"])
            key = {"_script": create_script(source) | {"type": value_type, "order": order}}
            yield create_search(sort=[key, "_id"], size=7)
            yield create_search(sort=[key, "_id"], size=7, query=has_sale, search_after=[cursor, "3"])
            yield create_search(sort=["brand", key, "_id"], size=25, query=match)
    # Difference "`_score` in a `_script` sort": another key is the score.
    key = {"_script": create_script("Math.round(_score * 10)") | {"type": "number"}}
    yield create_search(query=match, sort=[key, "_id", "_score"])
    for source in NUMBER_SCRIPTS + SCORE_SCRIPTS:
        script = create_script(source)
        yield create_search(query={"script_score": script | {"query": match}})
        yield create_search(query={"script_score": script | {"query": has_sale, "boost": 2, "min_score": 3.01}})
        functions = [{"filter": has_sale, "script_score": script, "weight": 2}, {"weight": 3}]
        yield create_search(query={"function_score": {"query": match, "functions": functions, "score_mode": "sum"}})
    for source in FILTER_SCRIPTS:
        query = {"script": create_script(source)}
        yield create_search(query=query)
        yield create_search(query={"bool": {"must": [query, match], "filter": has_sale}})
        yield create_search(query=has_sale, post_filter={"bool": {"must_not": query}}, sort="_id")
        yield Request("POST", f"/{INDEX_NAME}/_count", {"query": {"bool": {"filter": [query, has_sale]}}})
    for source in NUMBER_SCRIPTS + STRING_SCRIPTS + FIELD_SCRIPTS:
        yield Request("POST", SEARCH_PATH, {"sort": "_id", "script_fields": {"value": create_script(source)}})
    fields = {"sale": create_script("doc['sale'].value") | {"ignore_failure": True}, "one": {"script": "1"}}
    yield create_search(sort="_id", script_fields=fields, _source=["offer"], docvalue_fields=["stock"])
    yield create_search(query={"script": {"script": "long n = 0; while (n >= 0) { n = 1 } true"}})
    yield Request("DELETE", f"/{INDEX_NAME}")
