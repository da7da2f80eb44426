"""The requests with which connectors start and write by default. Each runs twice, as it does after a restart."""

import gzip
import zlib
from collections.abc import Callable, Iterator

from servers import Json, Request

STRING = {"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}}
EVENT = {"@timestamp": "2026-01-02T03:04:05.678Z", "message": "order paid", "host": {"name": "shop-1"}, "total": 19.5}
JAVA_TIMEOUTS = "master_timeout=30s&timeout=30s"
JAVA_INDEX_OPTIONS = (
    "ignore_throttled=false&ignore_unavailable=false&expand_wildcards=open%2Cclosed&allow_no_indices=false"
)


def compress_bulk(path: str, lines: list[Json], encoding: str, compress: Callable[[bytes], bytes]) -> Request:
    return Request("POST", path, compress(Request("POST", path, lines).encode_body() or b""), encoding)


def list_aiven_requests() -> Iterator[Request]:
    properties = {
        "title": STRING,
        "stock": {"type": "short", "null_value": 0},
        "image": {"type": "binary"},
        "listed_at": {"type": "date"},
        "seller": {"properties": {"name": STRING}},
    }
    yield Request("HEAD", f"/aiven?{JAVA_INDEX_OPTIONS}")
    yield Request("PUT", f"/aiven?{JAVA_TIMEOUTS}", {"settings": {}, "aliases": {}})
    yield Request("GET", "/aiven/_mapping?master_timeout=30s&expand_wildcards=open&allow_no_indices=true")
    yield Request("PUT", f"/aiven/_mapping?{JAVA_TIMEOUTS}&{JAVA_INDEX_OPTIONS}", {"properties": properties})
    row = {"title": "lamp", "stock": None, "image": "AAEC", "listed_at": 1767323045678, "seller": {"name": "Ada"}}
    target = {"_index": "aiven", "version_type": "external"}
    lines = [{"index": target | {"_id": "1", "version": 0}}, row, {"delete": target | {"_id": "2", "version": 1}}]
    yield Request("POST", "/_bulk?timeout=1m", lines)


def list_data_prepper_requests() -> Iterator[Request]:
    yield Request("GET", "/_cluster/settings?include_defaults=true&filter_path=*.opendistro")
    yield Request("HEAD", "/_alias/prepper")
    yield Request("HEAD", "/prepper")
    yield Request("PUT", "/prepper", {})
    lines = [{"index": {"_index": "prepper", "_id": "1"}}, EVENT]
    yield compress_bulk("/_bulk?require_alias=false", lines, "gzip", gzip.compress)


def list_logstash_requests() -> Iterator[Request]:
    strings = {"match": "*", "match_mapping_type": "string", "mapping": STRING | {"norms": False}}
    location = {name: {"type": name} for name in ["ip", "geo_point", "half_float"]}
    properties = {"@timestamp": {"type": "date"}, "geoip": {"dynamic": True, "properties": location}}
    template = {
        "index_patterns": "logstash-*",
        "version": 1,
        "settings": {"index.refresh_interval": "5s", "index.mapping.total_fields.limit": 10000, "number_of_shards": 1},
        "mappings": {"dynamic_templates": [{"strings": strings}], "properties": properties},
    }
    yield Request("HEAD", "/")
    yield Request("HEAD", "/_template/logstash")
    yield Request("PUT", "/_template/logstash", template)
    action = {"index": {"_id": None, "_index": "logstash-2026.01.02", "routing": None}}
    event = EVENT | {"geoip": {"ip": "192.0.2.1", "geo_point": {"lat": 1.5, "lon": 2.5}, "half_float": 1.5}}
    yield Request("POST", "/_bulk?filter_path=errors,items.*.status", [action, event])


def list_flink_requests() -> Iterator[Request]:
    # Difference "Unknown index in a write".
    yield Request("PUT", "/_index_template/sinks", {"index_patterns": ["flink", "vector-*"]})
    upsert = [{"update": {"_index": "flink", "_id": "1"}}, {"doc": EVENT, "upsert": EVENT}]
    yield Request("POST", "/_bulk?timeout=1m", [*upsert, {"delete": {"_index": "flink", "_id": "2"}}])


def list_vector_requests() -> Iterator[Request]:
    yield Request("GET", "/_cluster/health?filter_path=timed_out")
    lines = [{"index": {"_index": "vector-2026.01.02"}}, EVENT]
    yield compress_bulk("/_bulk?timeout=60s&filter_path=errors,items.*.status", lines, "deflate", zlib.compress)


def list_connector_cases() -> Iterator[Request]:
    connectors = {
        "aiven": list_aiven_requests,
        "prepper": list_data_prepper_requests,
        "logstash-2026.01.02": list_logstash_requests,
        "flink": list_flink_requests,
        "vector-2026.01.02": list_vector_requests,
    }
    query = {"multi_match": {"query": "lamp paid", "fields": ["title", "message"]}}
    for index_name, list_requests in connectors.items():
        yield from [*list_requests(), *list_requests()]
        yield Request("POST", f"/{index_name}/_refresh")
        yield Request("POST", f"/{index_name}/_count", {"query": query})
