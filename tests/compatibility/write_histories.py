"""Runs seeded histories of writes with dotted keys against Freshdex and OpenSearch 3.5, and fails if an item differs.

A history is the writes of one `_id`, in rounds. A round is a single request, an `_update_by_query`, or several items of
a bulk that all histories of the index share. Each item's status, result and source are compared, and after each round
the rows and the hits of `term` and `exists` queries. A history ends at its first difference.

Freshdex may refuse a script that mixes spellings, and very few items with 429. OpenSearch does not receive
those, so the comparison of the rows shows that they have changed nothing. An item that fails on both
servers may have different errors. These documented rules are applied:

1. A row does not record its spelling. Sources are compared in their nested form, and before each round OpenSearch's row
   is given the spelling of the round. If that is the nested one, so are the documents that OpenSearch receives.
2. On a row with both spellings, an assignment replaces both.
3. An older row enters an added field when it next changes. Its dotted keys then move into their objects.
4. `dynamic: strict` refuses an unmapped `null`, which OpenSearch stores if it is within an object.

One history of seed 86 differs. Its script changes its `params`, and OpenSearch's result for it depends on whether it
adds a field. Freshdex has the result that OpenSearch has once the field is mapped (docs/scripts.md).
"""

import argparse
import json
import random
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

from history_items import (
    FIELD_SUFFIXES,
    OTHER_MEMBERS,
    VALUE_COUNT,
    Item,
    ItemGenerator,
    Spelling,
    flatten_source,
    list_values,
    move_dotted_keys,
    nest_source,
    remove_dotted_keys,
)
from servers import REPOSITORY_ROOT, Connection, Json, Request, run_freshdex, run_opensearch

HISTORIES_PER_INDEX = 100
ROUND_COUNT = 4
OBJECT_NAMES = "abcdf"
ALL_FIELDS = [f"{name}.{suffix}" for name in OBJECT_NAMES for suffix in FIELD_SUFFIXES]
MAX_PRINTED_MISMATCHES = 20
# An index gets about 650 items, from one client.
MAX_OVERLOADED_ITEMS_PER_INDEX = 2


@dataclass(frozen=True)
class Outcome:
    status: int
    result: Json
    source: Json
    error: Json


@dataclass
class History:
    key: str
    generator: ItemGenerator
    freshdex_source: Json = None
    opensearch_source: Json = None
    # Whether the row has been written since the last change of the mapping.
    is_indexed: bool = True
    log: list[str] = field(default_factory=list)
    mismatch: str | None = None


@dataclass(frozen=True)
class Write:
    history: History
    # `bulk`, `single` or `by_query`.
    interface: str
    item: Item
    opensearch_body: Json


def parse_outcome(status: int, body: Json) -> Outcome:
    result = [body[name] for name in ("updated", "deleted", "noops")] if "noops" in body else body.get("result")
    error = body.get("error") or body.get("failures") or None
    return Outcome(status, None if error else result, body.get("get", {}).get("_source"), error)


class IndexClient:
    """The requests to one index of one server."""

    def __init__(self, connection: Connection, index_name: str) -> None:
        self.connection = connection
        self.index_name = index_name

    def require_success(self, method: str, path: str, body: Json = None) -> Json:
        response = self.connection.send_request(Request(method, f"/{self.index_name}{path}", body))
        if response.status != 200:
            raise RuntimeError(f"{method} /{self.index_name}{path} returned {response}")
        return response.body

    def send_single_write(self, write: Write) -> Outcome:
        key, body = write.history.key, write.item.body
        if write.interface == "by_query":
            method, path, body = "POST", "_update_by_query", {"query": {"ids": {"values": [key]}}, **body}
        else:
            method, path = {
                "index": ("PUT", f"_doc/{key}"),
                "create": ("PUT", f"_create/{key}"),
                "delete": ("DELETE", f"_doc/{key}"),
                "update": ("POST", f"_update/{key}"),
            }[write.item.action]
        response = self.connection.send_request(Request(method, f"/{self.index_name}/{path}", body))
        return parse_outcome(response.status, response.body)

    def send_writes(self, writes: list[Write]) -> list[Outcome]:
        """The bulk is sent at the position of its first item."""
        lines = []
        for write in writes:
            if write.interface == "bulk":
                lines.append({write.item.action: {"_id": write.history.key}})
                lines += [] if write.item.body is None else [write.item.body]
        bulk_items, outcomes = None, []
        for write in writes:
            if write.interface == "bulk":
                bulk_items = bulk_items or iter(self.require_success("POST", "/_bulk", lines)["items"])
                body = next(bulk_items)[write.item.action]
                outcomes.append(parse_outcome(body["status"], body))
            else:
                outcomes.append(self.send_single_write(write))
        return outcomes

    def get_sources(self, histories: list[History]) -> list[Json]:
        body = {"ids": [history.key for history in histories]}
        return [document.get("_source") for document in self.require_success("POST", "/_mget", body)["docs"]]

    def list_mapped_paths(self) -> set[str]:
        mappings = self.require_success("GET", "/_mapping")[self.index_name]["mappings"]
        return {".".join(keys[1::2]) for keys in list_values(mappings, lambda _: False)}

    def search_keys(self, queries: list[Json]) -> list[set[str]]:
        bodies = [{"query": query, "size": HISTORIES_PER_INDEX, "_source": False} for query in queries]
        lines: list[Json] = [line for body in bodies for line in ({"index": self.index_name}, body)]
        path = "/_msearch?filter_path=responses.hits.total,responses.hits.hits._id"
        responses = self.require_success("POST", path, lines)["responses"]
        return [{hit["_id"] for hit in response["hits"].get("hits", [])} for response in responses]


class IndexTest:
    """The histories of one index, which share its mapping."""

    def __init__(self, generator: random.Random, freshdex: IndexClient, opensearch: IndexClient) -> None:
        self.random = generator
        self.freshdex, self.opensearch = freshdex, opensearch
        self.dynamic = generator.choice(["true", "true", "false", "false", "false", "strict"])
        self.has_changed_dynamic = False
        self.declared_fields: set[str] = set()
        self.counts: Counter[str] = Counter()
        self.histories = [
            History(str(key), ItemGenerator(generator, generator.choice(OBJECT_NAMES)))
            for key in range(HISTORIES_PER_INDEX)
        ]

    def is_nested(self, path: str) -> bool:
        if path.partition(".")[0] in OTHER_MEMBERS:
            return False
        return self.dynamic != "false" or any(name.startswith(f"{path}.") for name in self.declared_fields)

    def declare_fields(self, probability: float) -> Json:
        """Returns the properties of all or some fields of each object, which is chosen with `probability`."""
        for name in OBJECT_NAMES:
            if self.random.random() < probability:
                suffixes = self.random.sample(FIELD_SUFFIXES, self.random.choice([1, 2, 4, 4]))
                self.declared_fields |= {f"{name}.{suffix}" for suffix in suffixes}
        return {path: {"type": "long"} for path in sorted(self.declared_fields)}

    def send_to_both(self, method: str, path: str, body: Json = None) -> None:
        self.freshdex.require_success(method, path, body)
        self.opensearch.require_success(method, path, body)

    def change_mapping(self) -> None:
        if self.dynamic == "false" and self.random.random() < 0.3:
            self.dynamic, self.has_changed_dynamic = "true", True
        self.send_to_both("PUT", "/_mapping", {"dynamic": self.dynamic, "properties": self.declare_fields(0.4)})
        for history in self.histories:
            history.is_indexed &= self.dynamic != "false"

    def stores_dotted_key(self, source: Json) -> bool:
        if "." not in str(source):
            return False
        values = list_values(source, self.is_nested)
        return any(list(spellings) != [location] for location, spellings in values.items())

    def prepare_patched_row(self, source: Json, write: Write) -> Json:
        """Applies rules 2 and 3 to a `source` that stores a dotted key, before the nested patch of `write`."""
        if write.item.body["doc"].get("n") == "invalid":
            return source
        source = move_dotted_keys(source, self.is_nested)
        if self.stores_dotted_key(source):
            # The removal of the other spelling is a change that OpenSearch does not see.
            write.item.body["detect_noop"] = write.opensearch_body["detect_noop"] = False
        for location, spellings in list_values(write.opensearch_body["doc"], self.is_nested).items():
            if "{}" not in spellings.values():
                source = remove_dotted_keys(source, location, self.is_nested)
        return source

    def plan_round(self, history: History) -> tuple[Json, list[Write]]:
        """Returns the source that OpenSearch must have before the round, and the writes of the round."""
        source, generator = history.freshdex_source, history.generator
        dotted_source = flatten_source(source or {}, generator.name, self.is_nested)
        is_dotted = dotted_source is not None and self.random.random() < 0.55
        spelling = Spelling.DOTTED if is_dotted else Spelling.NESTED
        stores_dotted_key = self.stores_dotted_key(source)
        [interface] = self.random.choices(["bulk", "single", "by_query"], [86, 8, 0 if source is None else 6])
        # A write can nest a stored dotted key, which a later script of the round would see in the nested form.
        is_single_item = interface != "bulk" or (stores_dotted_key and not is_dotted)
        writes: list[Write] = []
        for _ in range(1 if is_single_item else self.random.choice([1, 1, 2, 3])):
            is_mixed = self.random.random() < 0.25 and not (stores_dotted_key and is_dotted)
            script_spelling = Spelling.MIXED if is_mixed else spelling
            # A dotted patch sets its field in each object of an array, which no nested patch expresses.
            may_have_array = bool(writes) or "[{" in json.dumps(source)
            document_spelling = spelling if may_have_array else self.random.choice([spelling, Spelling.DOTTED])
            if interface == "by_query":
                item = Item("update", {"script": generator.create_script(script_spelling)}, script_spelling)
            elif source is None and not writes and self.random.random() < 0.6:
                item = Item("index", generator.create_document(document_spelling), document_spelling)
            else:
                item = generator.create_item(document_spelling, script_spelling)
                if item.action == "update" and self.random.random() < 0.5:
                    item.body["_source"] = True
            writes.append(Write(history, interface, item, item.body if is_dotted else self.nest_documents(item)))
        fields = sorted(path for path in self.declared_fields if path.startswith(generator.name))
        history.log.append(f"dynamic: {self.dynamic}, declared fields: {fields}, row: {json.dumps(source)}")
        if stores_dotted_key and not is_dotted and writes[0].item.action == "update" and "doc" in writes[0].item.body:
            source = self.prepare_patched_row(source, writes[0])
        return dotted_source if is_dotted and source else source, writes

    def nest_documents(self, item: Item) -> Json:
        if item.action != "update":
            return nest_source(item.body, self.is_nested)
        names = item.body.keys() & {"doc", "upsert"}
        return item.body | {name: nest_source(item.body[name], self.is_nested) for name in names}

    def are_sources_equal(self, history: History, actual: Json, expected: Json) -> bool:
        if actual == expected:
            return True
        only_leaves = self.stores_dotted_key(history.freshdex_source)
        actual_values, expected_values, old_values = (
            list_values(source, self.is_nested, only_leaves=only_leaves)
            for source in (actual, expected, history.opensearch_source)
        )
        for location, spellings in expected_values.items():
            texts = sorted(actual_values.get(location, {}).values())
            # An assignment of the old value does not show which spelling it has named.
            assigned = (spellings.items() - old_values.get(location, {}).items()) or spellings.items()
            if texts != sorted(spellings.values()) and not any(texts == [text] for _, text in assigned):
                return False
        return actual_values.keys() == expected_values.keys()

    def is_allowed_refusal(self, write: Write, outcome: Outcome) -> bool:
        error = json.dumps(outcome.error)
        if outcome.status == 429 and self.counts["items with 429"] < MAX_OVERLOADED_ITEMS_PER_INDEX:
            self.counts["items with 429"] += 1
        elif outcome.status == 400 and write.item.spelling == Spelling.MIXED:
            self.counts["refused mixed scripts"] += 1
        elif "strict_dynamic_mapping_exception" in error and self.has_undeclared_null(write):
            self.counts["refused nulls of undeclared fields"] += 1
        else:
            return False
        return True

    def has_undeclared_null(self, write: Write) -> bool:
        paths = {f"{write.history.generator.name}.{suffix}" for suffix in FIELD_SUFFIXES}
        return not paths <= self.declared_fields and ": null" in json.dumps(write.item.body)

    def compare_writes(self, writes: list[Write]) -> None:
        accepted = []
        for write, actual in zip(writes, self.freshdex.send_writes(writes), strict=True):
            write.history.log.append(f"  {write.interface} {write.item.action} {json.dumps(write.item.body)}")
            write.history.log.append(f"    {actual}")
            if not self.is_allowed_refusal(write, actual):
                accepted.append((replace(write, item=replace(write.item, body=write.opensearch_body)), actual))
        outcomes = self.opensearch.send_writes([write for write, _ in accepted])
        for (write, actual), expected in zip(accepted, outcomes, strict=True):
            history = write.history
            self.counts[f"{write.interface} items with status {expected.status}"] += 1
            history.is_indexed |= actual.result in ("created", "updated", [1, 0, 0])
            is_equal = (actual.status, actual.result) == (expected.status, expected.result)
            is_equal |= actual.status == 400 and expected.error is not None
            if not is_equal or not self.are_sources_equal(history, actual.source, expected.source):
                history.mismatch = history.mismatch or f"item: actual {actual}, expected {expected}"

    def compare_rows(self, histories: list[History], fields: list[str]) -> None:
        self.opensearch.require_success("POST", "/_refresh")
        sources = zip(self.freshdex.get_sources(histories), self.opensearch.get_sources(histories), strict=True)
        rewrites = []
        for history, (actual, expected) in zip(histories, sources, strict=True):
            if not self.are_sources_equal(history, actual, expected):
                history.mismatch = history.mismatch or f"row: actual {actual}, expected {expected}"
            history.freshdex_source, history.opensearch_source = actual, expected
            values = {} if actual == expected else list_values(expected, self.is_nested, only_leaves=True)
            if any(len(spellings) > 1 for spellings in values.values()):
                rewrites.append((history, actual))
        self.rewrite_opensearch_rows(rewrites)
        queries: list[Json] = [{"exists": {"field": path}} for path in fields]
        queries += [{"term": {path: value}} for path in fields for value in range(VALUE_COUNT)]
        hits = zip(queries, self.freshdex.search_keys(queries), self.opensearch.search_keys(queries), strict=True)
        for query, actual_keys, expected_keys in hits:
            for key in actual_keys ^ expected_keys:
                if (history := self.histories[int(key)]).is_indexed:
                    history.mismatch = history.mismatch or f"search: {query} finds the row: {key in actual_keys}"

    def rewrite_opensearch_rows(self, sources: list[tuple[History, Json]]) -> None:
        lines = []
        for history, source in sources:
            if source != history.opensearch_source:
                lines += [{"index": {"_id": history.key}}, source] if source is not None else []
                history.opensearch_source = source
        if lines and (response := self.opensearch.require_success("POST", "/_bulk?refresh", lines))["errors"]:
            raise RuntimeError(f"OpenSearch has refused a row of {self.freshdex.index_name}: {response}")

    def run_round(self) -> None:
        histories = [history for history in self.histories if not history.mismatch]
        if not histories:
            return
        self.random.shuffle(histories)
        fields = ALL_FIELDS if self.dynamic == "true" else sorted(self.declared_fields)
        if self.has_changed_dynamic:
            # Any write can now add a field in which older rows have a value.
            mapped_fields = self.freshdex.list_mapped_paths()
            fields = [path for path in fields if path in mapped_fields]
            for history in histories:
                history.is_indexed = False
        plans = [(history, *self.plan_round(history)) for history in histories]
        self.rewrite_opensearch_rows([(history, source) for history, source, _ in plans])
        # The items of all histories are interleaved, so that other rows add fields between the items of one.
        writes = [
            pair
            for *_, writes in plans
            for pair in zip(sorted(self.random.random() for _ in writes), writes, strict=True)
        ]
        is_bulk_last = self.random.random() < 0.5
        writes.sort(key=lambda pair: (is_bulk_last and pair[1].interface == "bulk", pair[0]))
        self.compare_writes([write for _, write in writes])
        self.compare_rows(histories, ["n", *fields])

    def run_histories(self) -> None:
        disabled = {"type": "object", "enabled": False}
        properties = {"n": {"type": "long"}, "raw": disabled, "versions": disabled}
        properties |= self.declare_fields(0.8 if self.dynamic == "strict" else 0.3)
        mappings = {"dynamic": self.dynamic, "properties": properties}
        self.send_to_both("PUT", "", {"settings": {"number_of_shards": 1}, "mappings": mappings})
        for round_index in range(ROUND_COUNT):
            if round_index > 0 and self.random.random() < 0.1:
                self.freshdex.require_success("POST", "/_flush")
            if round_index > 0 and self.random.random() < 0.5:
                self.change_mapping()
            self.run_round()
        self.send_to_both("DELETE", "")


def check_index(freshdex_url: str, opensearch_url: str, seed: int) -> tuple[Counter[str], list[str]]:
    """Returns the counts of the outcomes, and a report of each history that differs."""
    with closing(Connection(freshdex_url)) as freshdex, closing(Connection(opensearch_url)) as opensearch:
        name = f"histories-{seed}"
        test = IndexTest(random.Random(seed), IndexClient(freshdex, name), IndexClient(opensearch, name))
        test.run_histories()
    return test.counts, [
        "\n".join([f"seed {seed}, _id {history.key}: {history.mismatch}", *history.log])
        for history in test.histories
        if history.mismatch
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--freshdex", type=Path, default=REPOSITORY_ROOT / "target/debug/freshdex")
    parser.add_argument("--seed", type=int, default=0, help="the seed of the first index; each further one adds 1")
    parser.add_argument("--histories", type=int, default=1000, help=f"an index has {HISTORIES_PER_INDEX} of them")
    parser.add_argument("--jobs", type=int, default=6, help="the number of indexes that are written concurrently")
    parser.add_argument("--report", type=Path, help="a file that receives every history that differs")
    arguments = parser.parse_args()
    seeds = range(arguments.seed, arguments.seed - (-arguments.histories // HISTORIES_PER_INDEX))
    with (
        run_freshdex(arguments.freshdex, ["--nodes", "1"]) as [freshdex],
        run_opensearch("-Xms1g -Xmx2g") as opensearch,
        ProcessPoolExecutor(arguments.jobs) as executor,
    ):
        results = list(executor.map(partial(check_index, freshdex.url, opensearch.url), seeds))
    reports = sorted((report for _, reports in results for report in reports), key=len)
    if arguments.report:
        arguments.report.write_text("\n\n".join(reports))
    for report in reports[:MAX_PRINTED_MISMATCHES]:
        print(report, end="\n\n")
    for name, count in sorted(sum((counts for counts, _ in results), Counter[str]()).items()):
        print(f"{name}: {count}")
    print(f"{len(reports)} of {len(seeds) * HISTORIES_PER_INDEX} histories differ")
    return 1 if reports else 0


if __name__ == "__main__":
    sys.exit(main())
