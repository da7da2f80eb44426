"""Fixed requests for `_reindex` and `index.blocks.write`."""

from collections.abc import Iterator

from catalog_cases import KEYWORD, LONG, create_index, index_rows
from servers import Json, Request

SOURCE = "reindex-source"
MAPPINGS = {"properties": {"number": LONG, "sku": KEYWORD}}
ROWS = [{"number": number, "sku": f"sku-{number % 7}", "seller": {"name": "x", "rank": 1}} for number in range(20)]


def read_rows(name: str) -> Request:
    return Request("POST", f"/{name}/_search", {"sort": "_id", "size": 100, "version": True})


def list_copy_requests() -> Iterator[Request]:
    scripts = [
        "ctx._id = ctx._source.sku",
        "ctx._id = 'new-' + ctx._id; ctx._source.code = ctx._source.remove('sku')",
        "ctx._id = ctx._source.number + 100",
        "if (ctx._source.number < 3) { ctx.op = 'delete' } else if (ctx._source.number > 9) { ctx.op = 'noop' }",
    ]
    bodies: list[Json] = [
        {},
        {"source": {"query": {"range": {"number": {"gte": 12}}}, "_source": ["number", "seller.name"]}},
        {"source": {"sort": {"number": "desc"}, "_source": {"excludes": ["seller"]}}, "max_docs": 4},
        {"source": {"size": 6}},
        {"dest": {"op_type": "create"}, "conflicts": "proceed"},
        {"dest": {"version_type": "external"}, "conflicts": "proceed"},
        {"dest": {"version_type": "external_gte"}},
        *[{"source": {"sort": "number", "size": 5}, "script": {"source": script}} for script in scripts],
        {"dest": {"op_type": "create"}, "conflicts": "proceed", "script": {"source": scripts[-1]}},
    ]
    for number, body in enumerate(bodies):
        name = f"reindex-{number}"
        yield create_index(name, MAPPINGS)
        yield index_rows(name, [{"number": -1}] * 2)
        source, destination = {"index": SOURCE} | body.get("source", {}), {"index": name} | body.get("dest", {})
        yield Request("POST", "/_reindex?refresh=true", body | {"source": source, "dest": destination})
        yield read_rows(name)
    for source, destination in [({"index": SOURCE}, {"index": SOURCE}), ({"index": "absent"}, {"index": SOURCE})]:
        yield Request("POST", "/_reindex", {"source": source, "dest": destination})
    yield Request("POST", "/_reindex", {"source": {"index": SOURCE, "_source": False}, "dest": {"index": "reindex-0"}})


def list_reindex_cases() -> Iterator[Request]:
    yield create_index(SOURCE, MAPPINGS)
    yield index_rows(SOURCE, ROWS)
    yield index_rows(SOURCE, ROWS[:1])
    yield Request("PUT", f"/{SOURCE}/_settings", {"index.blocks.write": True})
    yield Request("PUT", f"/{SOURCE}/_doc/1", {"unmapped": 1})
    yield Request("DELETE", f"/{SOURCE}/_doc/1")
    # A bulk with only blocked items gets their status in Freshdex.
    yield create_index("reindex-unblocked", MAPPINGS)
    unblocked_action = {"delete": {"_index": "reindex-unblocked", "_id": "1"}}
    blocked_lines = [{"delete": {"_id": "1"}}, {"update": {"_id": "2"}}, {"doc": {}}]
    yield Request("POST", f"/{SOURCE}/_bulk", [*blocked_lines, unblocked_action])
    yield Request("GET", f"/{SOURCE}/_settings?filter_path=*.settings.index.blocks")
    yield Request("GET", f"/{SOURCE}/_mapping")
    yield from list_copy_requests()
    yield Request("PUT", f"/{SOURCE}/_settings", {"index": {"blocks": {"write": None}}})
    yield Request("DELETE", f"/{SOURCE}/_doc/1?refresh=true")
    yield read_rows(SOURCE)
