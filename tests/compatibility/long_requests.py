"""Scrolls, points in time, changes by query, tasks, `stored_fields` and `docvalue_fields`.

Each system has its own ids, so a *dialogue* sends a series of requests to one system and returns what must agree.
"""

from collections.abc import Callable, Iterator
from functools import partial

from servers import Connection, Json, Request, Response

Dialogue = Callable[[Connection], list[Json]]

INDEX_NAME = "long"
ROW_COUNT = 60
PROPERTIES: Json = {
    "number": {"type": "integer"},
    "sizes": {"type": "long", "store": True},
    "tags": {"type": "keyword", "store": True},
    "weight": {"type": "float", "store": True},
    "price": {"type": "scaled_float", "scaling_factor": 100, "store": True},
    "day": {"type": "date", "store": True},
    "flag": {"type": "boolean", "store": True},
    "title": {"type": "text", "store": True, "fields": {"raw": {"type": "keyword"}}},
    "box": {"properties": {"width": {"type": "double", "store": True}}},
}
SEARCH_PATH = f"/{INDEX_NAME}/_search"
LOW_NUMBERS = {"range": {"number": {"lt": 25}}}
READ_ALL = Request("POST", SEARCH_PATH, {"size": 2 * ROW_COUNT, "sort": "_id", "version": True})


def create_row(number: int) -> Json:
    row = {"number": number, "sizes": ["3", number % 4, 3], "title": "red " * (number % 3) + "shoe"}
    optional = {"tags": ["b", "a", "b", 7], "weight": 19.99, "price": 1.239, "day": "2026-01-02", "flag": True}
    return row | optional | {"box": {"width": 0.5}} if number % 2 else row


def create_load_request() -> Request:
    lines = [line for number in range(ROW_COUNT) for line in ({"index": {"_id": number}}, create_row(number))]
    return Request("POST", f"/{INDEX_NAME}/_bulk?refresh=true", lines)


def list_field_requests() -> Iterator[Request]:
    doc_value_fields = ["sizes", "tags", "weight", "price", "day", "flag", "title.raw", "box.*", "absent"]
    options: list[Json] = [
        {"stored_fields": ["*"]},
        {"stored_fields": ["t*", "number", "_source"]},
        {"stored_fields": "tags", "_source": {"excludes": ["tags", "box"]}},
        {"stored_fields": []},
        {"docvalue_fields": ["sizes"], "collapse": {"field": "number"}},
        {"stored_fields": "_none_"},
        {"docvalue_fields": doc_value_fields, "_source": False},
        {"docvalue_fields": [{"field": "day", "format": "epoch_millis"}, "tags"], "_source": ["number"]},
    ]
    for option in options:
        yield Request("POST", SEARCH_PATH, {"size": 3, "sort": "number"} | option)
    yield Request("GET", f"{SEARCH_PATH}?size=2&sort=number&stored_fields=tags,day&docvalue_fields=sizes,flag")
    for query in ["stored_fields=sizes,number", "stored_fields=title&_source=flag", "stored_fields=number"]:
        yield Request("GET", f"/{INDEX_NAME}/_doc/1?{query}")
        yield Request("POST", f"/{INDEX_NAME}/_mget?{query}", {"ids": [1, 2, "absent"]})


def list_change_requests() -> Iterator[Request]:
    def create_body(source: str) -> Json:
        return {"query": LOW_NUMBERS, "script": {"source": source, "params": {"prices": {"3": 5, "4": 6.5}}}}

    ranked_clauses = [{"match_all": {}}, {"ids": {"values": [50]}}]
    changes: list[tuple[str, Json]] = [
        ("update_by_query?scroll_size=7", None),
        ("update_by_query?conflicts=proceed", create_body("ctx._source.number *= 0.9; ctx._source.sizes.add(1)")),
        ("update_by_query?", create_body("ctx._source.price = params.prices[ctx._id]")),
        ("update_by_query?", create_body("ctx._source.remove('tags'); ctx._source.box = ['depth': 2]")),
        ("update_by_query?", create_body("ctx.op = ['noop', 'index', 'delete'][ctx._source.number % 3]")),
        ("update_by_query?", create_body("ctx.op = 'none'")),
        ("update_by_query?", create_body("ctx._source.absent++")),
        ("update_by_query?", create_body("ctx._source.")),
        ("update_by_query?", create_body("ctx._source.number = 'x'") | {"query": {"ids": {"values": [50]}}}),
        ("update_by_query?conflicts=ignore", {}),
        ("delete_by_query?max_docs=5&scroll_size=2", {"query": {"match_all": {}}, "sort": {"number": "desc"}}),
        ("update_by_query?", {"size": 7}),
        ("update_by_query?scroll_size=9", {"size": 7}),
        ("delete_by_query?", {"query": {"match_all": {}}, "sort": "number", "max_docs": 2, "size": 9}),
        ("delete_by_query?max_docs=3", {"query": {"match_all": {}}, "max_docs": 2}),
        ("delete_by_query?max_docs=1", {"query": {"bool": {"should": ranked_clauses}}, "sort": "_score"}),
        ("delete_by_query?", {"query": {"match": {"title": "red"}}}),
        ("delete_by_query?", {"query": {"term": {"number": -1}}}),
        ("delete_by_query?", {}),
    ]
    for path, body in changes:
        yield Request("POST", f"/{INDEX_NAME}/_{path}&refresh=true", body)
        yield READ_ALL
    yield Request("POST", "/absent/_update_by_query")


def list_long_requests() -> Iterator[Request]:
    settings = {"number_of_shards": 3, "gc_deletes": "1h"}
    yield Request(
        "PUT", f"/{INDEX_NAME}", {"settings": settings, "mappings": {"dynamic": False, "properties": PROPERTIES}}
    )
    yield create_load_request()
    yield from list_field_requests()
    invalid_bodies: list[Json] = [{"size": 0}, {"from": 1}, {"track_total_hits": False}, {"slice": {"id": 2, "max": 2}}]
    for body in invalid_bodies:
        yield Request("POST", f"{SEARCH_PATH}?scroll=1m", body)
    yield Request("POST", f"{SEARCH_PATH}?scroll=25h")
    yield Request("POST", "/_search/scroll", {"scroll_id": "x"})
    yield Request("POST", f"{SEARCH_PATH}/point_in_time")
    yield from [Request("GET", "/_tasks/a:1"), Request("GET", "/_tasks/a")]
    yield from list_change_requests()


def send_request(connection: Connection, method: str, path: str, body: Json = None) -> Response:
    return connection.send_request(Request(method, path, body))


def change_rows(connection: Connection) -> None:
    lines = [{"delete": {"_id": 23}}, {"index": {"_id": 24}}, {"number": 999}]
    send_request(connection, "POST", f"/{INDEX_NAME}/_bulk?refresh=true", lines)


def read_pages(connection: Connection, first_page: Json) -> list[Json]:
    pages = [first_page]
    while pages[-1]["hits"]["hits"]:
        body = {"scroll_id": pages[-1].pop("_scroll_id"), "scroll": "1m"}
        pages.append(send_request(connection, "POST", "/_search/scroll", body).body)
    return pages


def run_sorted_scroll(body: Json, connection: Connection) -> list[Json]:
    first_page = send_request(connection, "POST", f"{SEARCH_PATH}?scroll=1m&size=7", body).body
    change_rows(connection)
    pages = read_pages(connection, first_page)
    path = f"/_search/scroll/{pages[-1].pop('_scroll_id')}"
    return [*pages, *(send_request(connection, method, path).status for method in ["DELETE", "DELETE", "GET"])]


def run_unsorted_scrolls(bodies: list[Json], connection: Connection) -> list[Json]:
    first_pages = [send_request(connection, "POST", f"{SEARCH_PATH}?scroll=1m&size=7", body).body for body in bodies]
    change_rows(connection)
    hits = [hit for first in first_pages for page in read_pages(connection, first) for hit in page["hits"]["hits"]]
    # Difference "Ties in a sort; `sort: _doc`".
    rows = sorted([hit["_id"], hit["_source"], hit["_score"] is None] for hit in hits)
    return [sum(page["hits"]["total"]["value"] for page in first_pages), *rows]


def page_through_point_in_time(connection: Connection) -> list[Json]:
    point_id = send_request(connection, "POST", f"{SEARCH_PATH}/point_in_time?keep_alive=1m").body["pit_id"]
    change_rows(connection)
    body: Json = {"pit": {"id": point_id, "keep_alive": "2m"}, "size": 25, "sort": "number", "track_total_hits": True}
    body["aggs"] = {"sum": {"sum": {"field": "number"}}}
    results: list[Json] = []
    while (page := send_request(connection, "POST", "/_search", body).body)["hits"]["hits"]:
        results += [page.pop("pit_id") == point_id, page]
        body["search_after"] = page["hits"]["hits"][-1]["sort"]
    (point,) = send_request(connection, "GET", "/_search/point_in_time/_all").body["pits"]
    (closed,) = send_request(connection, "DELETE", "/_search/point_in_time", {"pit_id": [point_id]}).body["pits"]
    statuses = [send_request(connection, "POST", path, body).status for path in [SEARCH_PATH, "/_search"]]
    return [*results, point["keep_alive"], closed["successful"], statuses]


def run_task_beside_writes(path: str, connection: Connection) -> list[Json]:
    """The rows of the second batch change while the task pauses after its first."""
    query = "wait_for_completion=false&scroll_size=20&requests_per_second=10&refresh=true"
    body = {"query": LOW_NUMBERS, "sort": "number"}
    task_id = send_request(connection, "POST", f"/{INDEX_NAME}/_{path}&{query}", body).body["task"]
    change_rows(connection)
    task = send_request(connection, "GET", f"/_tasks/{task_id}?wait_for_completion=true").body
    counters = [task["response"][name] for name in ["total", "updated", "deleted", "version_conflicts", "batches"]]
    failures = sorted([item["id"], item["status"], item["cause"]["type"]] for item in task["response"]["failures"])
    send_request(connection, "POST", f"/{INDEX_NAME}/_refresh")
    return [task["completed"], task["task"]["action"], counters, failures, connection.send_request(READ_ALL).body]


def list_dialogues() -> Iterator[Dialogue]:
    yield partial(run_sorted_scroll, {"sort": [{"sizes": "asc"}, {"number": "desc"}], "version": True})
    yield partial(
        run_sorted_scroll, {"sort": "number", "query": LOW_NUMBERS, "aggs": {"n": {"max": {"field": "number"}}}}
    )
    yield partial(
        run_sorted_scroll, {"sort": "number", "post_filter": LOW_NUMBERS, "aggs": {"n": {"max": {"field": "number"}}}}
    )
    bodies: list[Json] = [
        {},
        {"sort": "_doc", "query": LOW_NUMBERS},
        {"query": {"match": {"title": "red"}}},
        {"sort": "flag"},
    ]
    for body in bodies:
        yield partial(run_unsorted_scrolls, [body])
        yield partial(run_unsorted_scrolls, [body | {"slice": {"id": index, "max": 4}} for index in range(4)])
    yield page_through_point_in_time
    yield partial(run_task_beside_writes, "update_by_query?conflicts=abort")
    yield partial(run_task_beside_writes, "delete_by_query?conflicts=proceed")
