"""Fixed requests in forms that only some clients send."""

import zlib
from collections.abc import Iterator

from catalog_cases import create_index, index_rows, search_rows
from servers import Json, Request


def list_update_requests() -> Iterator[Request]:
    """The options of an update, where Java's high-level client puts them."""
    yield create_index("updates", {})
    for number, flag in enumerate(["false", "true", "true"]):
        yield Request("POST", f"/updates/_update/1?doc_as_upsert={flag}", {"doc": {"stock": number}})
    yield Request("POST", "/updates/_update/2?doc_as_upsert=true", {"doc": {}, "doc_as_upsert": False})
    condition = {"if_seq_no": 99, "if_primary_term": 1}
    body = {"doc": {"stock": 9}, **condition}
    yield Request("POST", "/updates/_update/1", body)
    yield Request("POST", "/updates/_update/1", body | {"doc_as_upsert": True})
    yield Request("POST", "/updates/_update/1", {"doc": {"stock": 9}, "if_seq_no": 99})
    yield Request(
        "POST", "/updates/_bulk", [{"update": {"_id": "1"}}, body, {"update": {"_id": "1", **condition}}, body]
    )
    yield Request("POST", "/updates/_update/1", {"doc": condition})
    yield Request("GET", "/updates/_doc/1")


def list_unresolved_name_requests() -> Iterator[Request]:
    for name in ["blue", "green"]:
        yield create_index(name, {}, aliases={"both-colors": {}})
    yield index_rows("both-colors", [{}])
    for endpoint in ["_delete_by_query", "_update_by_query"]:
        for flag in ["true", "false", "true&allow_no_indices=false"]:
            yield Request("POST", f"/absent/{endpoint}?ignore_unavailable={flag}", {"query": {"match_all": {}}})


def list_value_requests() -> Iterator[Request]:
    properties: Json = {name: {"type": name, "null_value": 7} for name in ["integer", "long", "float", "double"]}
    properties["scaled"] = {"type": "scaled_float", "scaling_factor": 100, "null_value": 7}
    properties["keyword"] = {"type": "keyword", "null_value": "7", "ignore_above": 1}
    yield create_index("blanks", {"dynamic": False, "properties": properties})
    yield index_rows("blanks", [dict.fromkeys(properties, value) for value in ["", ["", 1], "10"]])
    for patch in [{}, {"integer": "", "long": ""}, {"integer": 7}]:
        yield Request("POST", "/blanks/_update/2?refresh=true", {"doc": patch})
        yield from (Request("POST", f"/blanks/{endpoint}") for endpoint in ["_flush", "_forcemerge"])
        yield from (search_rows("blanks", {"term": {name: 7}}) for name in properties)
        yield Request("POST", "/blanks/_mget", {"ids": [0, 1, 2]})
    # JavaScript's `slice` can leave half of a surrogate pair.
    yield Request("PUT", "/blanks/_doc/cut", rb'{"seller":{"name":"cut\ud83d","rank":1}}')
    for parameter in ["_source=seller.name", "_source_excludes=seller.rank", "pretty", "filter_path=_source"]:
        yield Request("GET", f"/blanks/_doc/cut?{parameter}")
    yield Request("POST", "/blanks/_update/cut?_source=seller.name", {"doc": {"seller": {"rank": 2}}})


def list_template_requests() -> Iterator[Request]:
    def create_mappings(type_name: str, names: str) -> Json:
        return {"dynamic_templates": [{name: {"match": f"*{name}*", "mapping": {"type": type_name}}} for name in names]}

    template = {"index_patterns": ["ordered-rules"], "template": {"mappings": create_mappings("keyword", "abc")}}
    yield Request("PUT", "/_index_template/ordered-rules", template)
    yield create_index("ordered-rules", create_mappings("text", "zb"))
    yield index_rows("ordered-rules", [dict.fromkeys(["az", "bc", "cz", "z"], "value")])
    yield Request("GET", "/ordered-rules/_mapping")


def list_template_override_requests() -> Iterator[Request]:
    def create_mappings(name: str) -> Json:
        leaf = {"type": "keyword"}
        return {
            "_meta": {name: 1, "shared": {name: 1, "owner": name}},
            "dynamic_templates": [{name: {"match": f"{name}*", "mapping": leaf}}],
            "properties": {name: leaf, "object": {"properties": {name: leaf}}, f"dotted.{name}": leaf},
        }

    for order, name in enumerate(["lower", "higher"]):
        template = {"index_patterns": ["overridden-*"], "order": order, "mappings": create_mappings(name)}
        yield Request("PUT", f"/_template/overridden-{name}", template)
    template = {"index_patterns": ["overridden-composable-*"], "template": {"mappings": create_mappings("composable")}}
    yield Request("PUT", "/_index_template/overridden", template)
    for kind in ["legacy", "composable"]:
        for number, mappings in enumerate(
            [{}, create_mappings("body"), {"properties": {"object.a": {"type": "long"}}}]
        ):
            yield create_index(f"overridden-{kind}-{number}", mappings)
            yield Request("GET", f"/overridden-{kind}-{number}/_mapping")


def list_object_requests() -> Iterator[Request]:
    empty = {"type": "object"}
    size = {"properties": {"width": {"type": "long"}, "empty": empty}}
    yield create_index("objects", {"dynamic": False, "properties": {"empty": empty, "size": size}})
    yield Request("GET", "/objects/_settings?filter_path=**.gc_deletes")
    for parameters in ["version=-4&op_type=create", "op_type=create&version=-4"]:
        yield Request("PUT", f"/objects/_doc/1?{parameters}", {})
    values: list[Json] = [1, "", [None, 1], None, [], {"color": 1}]
    for value in values:
        for source in [{"empty": value}, {"size": {"empty": value}}, {"size.empty": value}, {"empty.color": value}]:
            yield Request("PUT", "/objects/_doc/1", source)
    yield Request("POST", "/objects/_update/1", {"doc": {"empty": 1}})
    yield index_rows("objects", [{"size": None, "size.width": 2}, {"size.width": 2, "size": None}])
    yield Request("POST", "/objects/_count", {"query": {"term": {"size.width": 2}}})


def list_copy_target_requests() -> Iterator[Request]:
    """The target of a dynamic template's `copy_to` is mapped by the first copied value."""
    for number, (pattern, target) in enumerate([("*", "all"), ("c*", "all"), ("c*", "all.words")]):
        rule = {"match": pattern, "match_mapping_type": "string", "mapping": {"type": "keyword", "copy_to": target}}
        yield create_index(f"copies-{number}", {"dynamic_templates": [{"strings": rule}]})
        for rows in [[{"color": "red"}, {"category": "red"}], [{"city": "red"}, {target: "red"}]]:
            yield index_rows(f"copies-{number}", rows)
            yield Request("POST", f"/copies-{number}/_count", {"query": {"term": {target: "red"}}})


def list_limit_requests() -> Iterator[Request]:
    yield create_index("limits", {})
    yield index_rows("limits", [{"title": f"w{number}", "stock": number} for number in [1, 599, 1099, 65_535, 70_000]])
    for count in [1100, 65_536]:
        yield search_rows("limits", {"terms": {"title": [f"w{number}" for number in range(count)]}})
    yield search_rows("limits", {"bool": {"should": [{"match": {"title": f"w{number}"}} for number in range(600)]}})
    yield search_rows("limits", {"match": {"title": " ".join(f"w{number}" for number in range(1100))}})
    for field_name in ["stock", "title.keyword"]:
        options: list[Json] = [{"size": 2**31 - 1}, {"include": []}]
        for option in options:
            body = {"size": 0, "aggs": {"values": {"terms": {"field": field_name, **option}}}}
            yield Request("POST", "/limits/_search", body)
    yield Request("POST", "/limits/_search", {"_source": ""})
    yield Request("POST", "/limits/_search?_source=")
    yield Request("POST", "/limits/_count", zlib.compress(b'{"query":{"term":{"stock":1}}}', wbits=-15), "deflate")
    yield Request("POST", "/limits/_bulk", [{"index": {"_id": "new", "pipeline": "_none", "routing": ""}}, {}])


def list_alias_removal_requests() -> Iterator[Request]:
    yield create_index("removal-1", {}, aliases={"removed": {}})
    yield create_index("removal-2", {})
    target = {"index": "removal-2", "alias": "removed"}
    for actions in [
        [{"remove": {"index": "removal-*", "alias": "removed", "must_exist": True}}],
        [{"add": target}, {"remove": {**target, "must_exist": False}}],
    ]:
        yield Request("POST", "/_aliases", {"actions": actions})
        yield Request("GET", "/_alias/removed")


def list_dump_requests() -> Iterator[Request]:
    """elasticdump copies `replication.type`, which OpenSearch adds to the settings of every index."""
    yield Request("PUT", "/dumped", {"settings": {"index": {"replication": {"type": "DOCUMENT"}}}})
    yield Request("PUT", "/dumped/_doc/1?refresh=true", {"size": {"width": 1}})
    yield Request(
        "POST", "/dumped/_search?filter_path=hits.hits._*,**.fields.size%5C.width", {"docvalue_fields": ["size.*"]}
    )


def list_client_cases() -> Iterator[Request]:
    yield from list_update_requests()
    yield from list_unresolved_name_requests()
    yield from list_value_requests()
    yield from list_template_requests()
    yield from list_template_override_requests()
    yield from list_object_requests()
    yield from list_copy_target_requests()
    yield from list_limit_requests()
    yield from list_alias_removal_requests()
    yield from list_dump_requests()
