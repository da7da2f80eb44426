"""Compares two responses. Whatever is ignored names its row in docs/compatibility.md or in README.md."""

import math
from collections.abc import Iterator

from servers import Json, Request, Response

# Timings, and details of the implementation.
DIAGNOSTIC_MEMBERS = {"took", "_shards", "terminated_early"}
SCORE_TOLERANCE = 1e-4
# Sums depend on the order of their terms.
NUMBER_TOLERANCE = 1e-9


def normalize_error(error: Json, is_search: bool) -> Json:
    if isinstance(error, str):
        return error
    # Difference "Error type of an invalid request": only the types that clients act on are compared.
    significant_types = {
        "version_conflict_engine_exception",
        "document_missing_exception",
        "index_not_found_exception",
        "resource_already_exists_exception",
        "resource_not_found_exception",
        "mapper_parsing_exception",
        "strict_dynamic_mapping_exception",
        "aliases_not_found_exception",
        "index_template_missing_exception",
        "action_request_validation_exception",
    }
    # The exception within a `script_exception`, which an update wraps once more.
    for wrapper in (error, error.get("caused_by", {})):
        if wrapper.get("type") == "script_exception" and not is_search:
            return [error["type"], wrapper["caused_by"]["type"]]
    return error["type"] if error["type"] in significant_types and not is_search else "other"


def sort_tied_options(options: list[Json]) -> list[Json]:
    """Keeps the order of a suggester's options, except among equal scores, which rounding errors order."""
    ties: list[list[Json]] = []
    for option in options:
        if not ties or not math.isclose(ties[-1][-1]["score"], option["score"], rel_tol=SCORE_TOLERANCE):
            ties.append([])
        ties[-1].append(option)
    return [option for tie in ties for option in sorted(tie, key=lambda option: option["text"])]


def normalize_value(value: Json, is_search: bool, compares_scores: bool) -> Json:
    if isinstance(value, list):
        return [normalize_value(element, is_search, compares_scores) for element in value]
    if not isinstance(value, dict):
        return value
    result = {}
    for name, member in value.items():
        # Difference "`filter` aggregation".
        if name in DIAGNOSTIC_MEMBERS or (name, member) == ("meta", {}):
            continue
        if name == "_source":
            # Difference "`_source`": parsed values are compared, not bytes.
            result[name] = member
        elif name in ("error", "cause"):
            result[name] = normalize_error(member, is_search)
        elif name == "matched_queries":
            # OpenSearch lists them in the order of a hash table.
            result[name] = sorted(member)
        elif name == "options" and member and "score" in member[0] and "freq" not in member[0]:
            result[name] = sort_tied_options(member)
        elif name == "_seq_no":
            # Difference "`_seq_no`, `_primary_term`": conditional writes test the values.
            result[name] = "present"
        elif name in ("_score", "max_score") and not compares_scores:
            # Difference "Scores after updates, or on several shards".
            result[name] = member is not None
        elif name.endswith("_as_string") and isinstance(member, bool):
            # Difference "`stats` on a `boolean`".
            result[name] = str(member).lower()
        else:
            result[name] = normalize_value(member, is_search, compares_scores)
    hits = result.get("hits")
    if isinstance(hits, list) and hits and "sort" not in hits[0]:
        # Difference "Ties in a sort": all hits are returned, and each has its score.
        hits.sort(key=lambda hit: (hit["_id"], str(hit.get("_nested"))))
    return result


def copy_close_distances(actual: Json, expected: Json) -> None:
    """Difference "Sort by `_geo_distance`": OpenSearch approximates the cosine and the arcsine."""
    for hit, other in zip(actual["hits"]["hits"], expected["hits"]["hits"], strict=False):
        distances = hit["sort"][0], other["sort"][0]
        if all(isinstance(value, float) for value in distances) and math.isclose(*distances, rel_tol=1e-4):
            hit["sort"][0] = other["sort"][0]


def find_mismatches(actual: Json, expected: Json, path: str) -> Iterator[str]:
    if isinstance(actual, dict) and isinstance(expected, dict):
        for name in sorted(actual.keys() | expected.keys()):
            yield from find_mismatches(actual.get(name, "<absent>"), expected.get(name, "<absent>"), f"{path}.{name}")
    elif isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        for index, pair in enumerate(zip(actual, expected, strict=True)):
            yield from find_mismatches(pair[0], pair[1], f"{path}[{index}]")
    else:
        if isinstance(actual, float) and isinstance(expected, float) and "._source" not in path:
            tolerance = SCORE_TOLERANCE if path.endswith("score") else NUMBER_TOLERANCE
            is_equal = math.isclose(actual, expected, rel_tol=tolerance, abs_tol=NUMBER_TOLERANCE)
        else:
            is_equal = type(actual) is type(expected) and actual == expected
        if not is_equal and isinstance(actual, list) and isinstance(expected, list) and path.endswith(".hits"):
            actual_keys, expected_keys = ({hit["_id"] for hit in hits} for hits in (actual, expected))
            yield f"{path}: only Freshdex {actual_keys - expected_keys}, only OpenSearch {expected_keys - actual_keys}"
        elif not is_equal:
            yield f"{path}: Freshdex {actual!r:.300}, OpenSearch {expected!r:.300}"


def check_score_order(body: Json) -> Iterator[str]:
    """Checks what `normalize_value` discards: hits without a sort are in descending order of score."""
    for search in body.get("responses", [body]) if isinstance(body, dict) else []:
        scores = [hit["_score"] for hit in search.get("hits", {}).get("hits", []) if "sort" not in hit]
        if scores != sorted(scores, reverse=True):
            yield f"Freshdex's scores are not in descending order: {scores}"


def compare_responses(request: Request, actual: Response, expected: Response, compares_scores: bool) -> list[str]:
    """Returns the undocumented differences between Freshdex's response and OpenSearch's."""
    if actual.status != expected.status:
        return [f"status: Freshdex {actual!r:.400}, OpenSearch {expected!r:.400}"]
    is_search = actual.status == 400 and any(name in request.path for name in ("_search", "_count"))
    bodies = [normalize_value(response.body, is_search, compares_scores) for response in (actual, expected)]
    if actual.status == 200 and isinstance(request.body, dict) and "_geo_distance" in str(request.body.get("sort")):
        copy_close_distances(*bodies)
    return [*find_mismatches(bodies[0], bodies[1], "body"), *check_score_order(actual.body)]
