"""A patch rewrites a whole row whose children a script has patched, which the admission of its bulk counts."""

from expected_failure import check_promise
from node_test_case import NodeTestCase, run_node
from servers import Json

ROW_COUNT = 1500
STOCK_FIELDS = {"stock": {"type": "long"}, "note": {"type": "text"}}
VARIANTS = {"type": "nested", "properties": {"sku": {"type": "keyword"}, **STOCK_FIELDS}}


def create_row(child_count: int) -> Json:
    """Each child has about 90 bytes."""
    notes = (" ".join(f"w{(number * 10 + offset) % 5000}" for offset in range(10)) for number in range(child_count))
    return {"variants": [{"sku": f"s{number}", "stock": 0, "note": note} for number, note in enumerate(notes)]}


def create_child_update(key: int, child_number: int) -> list[Json]:
    source = "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.stock = params.stock } }"
    return [{"update": {"_id": key}}, {"script": {"source": source, "params": {"sku": f"s{child_number}", "stock": 1}}}]


class PatchedChildrenTest(NodeTestCase):
    def setUp(self) -> None:
        self.node = self.enterContext(run_node(["--memory-mib=1024"]))

    def check_title_patches(self, has_child_updates: bool) -> None:
        self.create_index("shop", {"variants": VARIANTS, "title": "text"})
        for first_id in range(0, ROW_COUNT, 50):
            self.write_rows("shop", [create_row(1000)] * 50, first_id)
        self.require_success("POST", "/shop/_flush")
        if has_child_updates:
            updates = [line for key in range(ROW_COUNT) for line in create_child_update(key, 0)]
            self.assertFalse(self.require_success("POST", "/shop/_bulk", updates)["errors"])
        patches = [line for key in range(ROW_COUNT) for line in ({"update": {"_id": key}}, {"doc": {"title": "lamp"}})]
        self.node.send_request("POST", "/shop/_bulk", patches)
        count = self.require_success("POST", "/shop/_count", {"query": {"match": {"title": "lamp"}}})["count"]
        check_promise(count in (0, ROW_COUNT), True)

    def test_title_patches_are_atomic(self) -> None:
        self.check_title_patches(has_child_updates=False)

    def test_title_patches_after_child_updates_are_atomic(self) -> None:
        self.check_title_patches(has_child_updates=True)

    def test_child_updates_between_patches_are_atomic(self) -> None:
        self.create_index("shop", {"variants": VARIANTS, "totals": {"properties": STOCK_FIELDS}}, [create_row(3000)])
        lines: list[Json] = []
        for number in range(1000):
            lines += [*create_child_update(0, number), {"update": {"_id": 0}}, {"doc": {"totals": {"stock": number}}}]
        self.node.send_request("POST", "/shop/_bulk", lines)
        variants = self.require_success("GET", "/shop/_source/0")["variants"]
        check_promise(sum(variant["stock"] for variant in variants) in (0, 1000), True)
