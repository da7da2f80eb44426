"""Seeded write requests: every action with every condition, alone and in bulks, valid and invalid."""

from collections.abc import Callable
from dataclasses import dataclass
from urllib.parse import quote, urlencode

from documents import INVALID_MEMBERS, DocumentGenerator
from servers import Json, Request

# Returns a key's current `_seq_no` on the system that receives the request, or None if the key is absent.
SequenceLookup = Callable[[str], int | None]

UNUSED_SEQUENCE_NUMBER = 10**9
# Each fails its whole bulk, including the valid items before it.
INVALID_BULK_LINES: list[list[Json]] = [
    [{"replace": {"_id": "1"}}, {}],
    [{"index": {"_id": "1", "_type": "_doc"}}, {}],
    [{"index": {"_id": "k" * 513}}, {}],
    [{"index": {"_id": "1", "if_seq_no": 1}}, {}],
    [{"index": {"_id": "1", "version": 3}}, {}],
    [{"create": {"_id": "1", "version": 3, "version_type": "external"}}, {}],
    [{"update": {}}, {"doc": {}}],
    [{"update": {"_id": "1"}}, {"price": 1}],
    [{"update": {"_id": "1"}}, '{"doc": {'],
    [{"update": {"_id": "1", "if_seq_no": 1, "if_primary_term": 1}}, {"doc": {}, "doc_as_upsert": True}],
    ['{"index": '],
]


@dataclass(frozen=True)
class Write:
    action: str
    key: str
    parameters: Json
    body: Json
    # `if_seq_no` is the row's sequence number before the request.
    expects_current_row: bool = False

    def resolve_parameters(self, find_sequence_number: SequenceLookup) -> Json:
        if not self.expects_current_row:
            return self.parameters
        sequence_number = find_sequence_number(self.key)
        return {
            "if_seq_no": UNUSED_SEQUENCE_NUMBER if sequence_number is None else sequence_number,
            "if_primary_term": 1,
        }

    def create_request(self, index_name: str, find_sequence_number: SequenceLookup) -> Request:
        endpoints = {"index": "PUT _doc", "create": "PUT _create", "update": "POST _update", "delete": "DELETE _doc"}
        method, endpoint = endpoints[self.action].split()
        query = urlencode(self.resolve_parameters(find_sequence_number))
        return Request(method, f"/{index_name}/{endpoint}/{quote(self.key, safe='')}?{query}", self.body)

    def list_bulk_lines(self, find_sequence_number: SequenceLookup) -> list[Json]:
        action = {self.action: {"_id": self.key, **self.resolve_parameters(find_sequence_number)}}
        return [action] if self.body is None else [action, self.body]


class WriteGenerator(DocumentGenerator):
    last_document: tuple[str, Json] = ("1", {})

    def draw_repeated_patch(self) -> tuple[str, Json]:
        """Returns the key and some members of the last indexed document: a patch that usually changes nothing."""
        key, document = self.last_document
        return key, {name: value for name, value in document.items() if self.draw_flag()}

    def draw_write(self) -> Write:
        action = self.random.choices(["index", "create", "update", "delete"], [35, 10, 40, 15])[0]
        is_invalid = self.draw_flag(0.1)
        body = self.draw_document(0.2 if action == "update" else 0.8)
        key = self.draw_key()
        if action == "index" and not is_invalid:
            self.last_document = (key, body)
        if is_invalid:
            body |= self.random.choice(INVALID_MEMBERS)
        conditions = ["none", "none", "current", "stale", "external", "external_gte"]
        if action == "create":
            conditions = ["none"]
        elif action == "update":
            if not is_invalid and self.draw_flag(0.3):
                key, body = self.draw_repeated_patch()
            body = {"doc": body} | ({"detect_noop": self.draw_flag()} if self.draw_flag(0.2) else {})
            # Difference "Invalid value in a patch of a missing document": an invalid patch is an upsert.
            if is_invalid or self.draw_flag(0.3):
                has_document = not is_invalid and self.draw_flag()
                body |= {"upsert": self.draw_document()} if has_document else {"doc_as_upsert": True}
                conditions = ["none"]
            else:
                # Difference "External version on `update`": OpenSearch refuses it.
                conditions = conditions[:4]
        elif action == "delete":
            body = None
        elif is_invalid and self.draw_flag(0.3):
            body = self.draw_choice('{"price": ', '{"price": 1, "price": 2}', '{"_id": "1"}', "[1]")
        # Difference "Invalid value and failed condition": an invalid write has no condition.
        condition = "none" if is_invalid else self.random.choice(conditions)
        parameters: Json = {}
        if condition == "stale":
            parameters = {"if_seq_no": UNUSED_SEQUENCE_NUMBER, "if_primary_term": 1}
        elif condition.startswith("external"):
            parameters = {"version": self.random.randint(0, 25), "version_type": condition}
        return Write(action, key, parameters, body, expects_current_row=condition == "current")

    def draw_request(self, index_name: str) -> Callable[[SequenceLookup], Request]:
        """Returns a request as a function of the receiving system's sequence numbers."""
        if self.draw_flag(0.6):
            write = self.draw_write()
            return lambda lookup: write.create_request(index_name, lookup)
        writes = [self.draw_write() for _ in range(self.random.randint(1, 25))]
        last_lines = self.random.choice(INVALID_BULK_LINES) if self.draw_flag(0.15) else []
        return lambda lookup: Request(
            "POST",
            f"/{index_name}/_bulk",
            [line for write in writes for line in write.list_bulk_lines(lookup)] + last_lines,
        )
