"""Searches of points, addresses and completions in an index of places, and searches of several indexes."""

import random
from collections.abc import Callable

from generated_indexes import GeneratedIndex, draw_words
from servers import Json, Request

CITIES = [
    (random.Random(number).uniform(36, 60), random.Random(-number - 999).uniform(-9, 30)) for number in range(200)
]
CITY_WEIGHTS = [1 / rank for rank in range(1, len(CITIES) + 1)]
CATEGORY_COUNT = 20


def draw_point(generator: random.Random) -> Json:
    [(latitude, longitude)] = generator.choices(CITIES, CITY_WEIGHTS)
    return {"lat": round(generator.gauss(latitude, 0.2), 6), "lon": round(generator.gauss(longitude, 0.3), 6)}


def draw_name(generator: random.Random) -> str:
    syllables = (generator.choice("bdfgklmnprst") + generator.choice("aeiou") for _ in range(5))
    return "".join(syllables)


def create_place(generator: random.Random, key: int) -> Json:
    return {
        "location": draw_point(generator),
        "address": ".".join(map(str, [10, *generator.randbytes(3)])),
        "category": f"category{key % CATEGORY_COUNT}",
        "title": draw_words(generator, 4),
        "name": {"input": draw_name(generator), "weight": generator.randrange(1 << 24)},
    }


PLACES = GeneratedIndex(
    "places",
    {
        "location": {"type": "geo_point"},
        "address": {"type": "ip"},
        "category": {"type": "keyword"},
        "title": {"type": "text"},
        "name": {"type": "completion"},
    },
    create_place,
)


def list_place_searches(_: list[Json], generator: random.Random) -> dict[str, Callable[[], Request]]:
    def create_search(query: Json, index_names: str = PLACES.name, **options: Json) -> Request:
        return Request("POST", f"/{index_names}/_search", {"query": query, **options})

    def search_circle(distance: str, *filters: Json, is_sorted: bool = False) -> Request:
        point = draw_point(generator)
        query = {"bool": {"filter": [{"geo_distance": {"distance": distance, "location": point}}, *filters]}}
        options: Json = {"sort": {"_geo_distance": {"location": point}}} if is_sorted else {}
        return create_search(query, **options)

    def search_box() -> Request:
        latitude, longitude = draw_point(generator).values()
        box = {"top": latitude + 0.1, "bottom": latitude - 0.1, "left": longitude - 0.15, "right": longitude + 0.15}
        return create_search({"geo_bounding_box": {"location": box}})

    def draw_category() -> Json:
        return {"term": {"category": f"category{generator.randrange(CATEGORY_COUNT)}"}}

    def search_decay() -> Request:
        decay = {"location": {"origin": draw_point(generator), "scale": "20km"}}
        return create_search({"function_score": {"query": draw_category(), "gauss": decay, "boost_mode": "replace"}})

    def sort_by_distance(query: Json) -> Request:
        return create_search(query, sort={"_geo_distance": {"location": draw_point(generator)}})

    def complete_prefix(prefix_length: int, **options: Json) -> Request:
        suggestion = {"prefix": draw_name(generator)[:prefix_length], "completion": {"field": "name", **options}}
        return Request("POST", f"/{PLACES.name}/_search", {"suggest": {"names": suggestion}})

    both_indexes = "places,products"
    return {
        "`geo_distance`, 5 km": lambda: search_circle("5km"),
        "`geo_distance`, 50 km, and a term": lambda: search_circle("50km", draw_category()),
        "`geo_distance`, 25 km, sorted by distance": lambda: search_circle("25km", is_sorted=True),
        "`geo_bounding_box`": search_box,
        "nearest 10 of all rows": lambda: sort_by_distance({"match_all": {}}),
        "nearest 10 of a term": lambda: sort_by_distance(draw_category()),
        "`gauss` of a point": search_decay,
        "CIDR term": lambda: create_search({"term": {"address": f"10.{generator.randrange(256)}.0.0/16"}}),
        "`completion`": lambda: complete_prefix(generator.randint(1, 5)),
        "`completion`, fuzzy": lambda: complete_prefix(generator.randint(3, 7), fuzzy={}),
        "2 indexes, `match`": lambda: create_search(
            {"match": {"title": draw_words(generator, 2)}}, both_indexes, indices_boost=[{PLACES.name: 2}]
        ),
        "2 indexes, facets": lambda: create_search(
            {"match": {"title": draw_words(generator, 1)}},
            both_indexes,
            aggs={"a": {"terms": {"field": "category", "shard_size": 1000}}},
        ),
    }
