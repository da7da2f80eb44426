"""Scripts, scrolls and changes by query with opensearch-py against three nodes. FRESHDEX_BINARY names the binary."""

import itertools
import logging
import os
import random
import re
import signal
import socket
import time
import unittest
from pathlib import Path
from urllib.parse import urlsplit

from opensearchpy import NotFoundError, OpenSearch, Search, UpdateByQuery, helpers

from servers import REPOSITORY_ROOT, Json, run_freshdex

INDEX_NAME = "shop"
ROW_COUNT = 1200
PATCH_COUNT = int(os.environ.get("FRESHDEX_PATCH_COUNT", "6000"))
PROPERTIES = {
    "title": {"type": "text"},
    "price": {"type": "integer"},
    "stock": {"type": "integer"},
    "deleted": {"type": "boolean"},
    "versions": {"type": "object", "enabled": False},
}

# The client logs each expected error and retry.
logging.getLogger("opensearch").setLevel(logging.CRITICAL)


def read_documented_recipe() -> str:
    section = (REPOSITORY_ROOT / "docs/scripts.md").read_text().split("## Patches that arrive out of order")[1]
    (source,) = re.findall(r"```java\n(.*?)```", section.split("\n## ")[0], re.DOTALL)
    return str(source)


class PipelineTest(unittest.TestCase):
    def setUp(self) -> None:
        binary = Path(os.environ.get("FRESHDEX_BINARY", REPOSITORY_ROOT / "target/debug/freshdex"))
        self.nodes = self.enterContext(run_freshdex(binary, ["--put-latency", "0ms..5ms", "--get-latency", "0ms..1ms"]))
        self.client = self.enterContext(OpenSearch([node.url for node in self.nodes], timeout=60))
        self.node_clients = [self.enterContext(OpenSearch(node.url, timeout=60)) for node in self.nodes]
        self.create_index()
        self.client.cluster.health(wait_for_status="green")

    def create_index(self) -> None:
        body = {"settings": {"number_of_shards": 6}, "mappings": {"properties": PROPERTIES}}
        self.client.indices.create(index=INDEX_NAME, body=body)

    def load_rows(self, title: str = "shoe") -> None:
        rows = [
            {"_id": price, "price": price, "title": f"{title} {'red ' * (price % 7)}"} for price in range(ROW_COUNT)
        ]
        helpers.bulk(self.client, rows, index=INDEX_NAME)

    def count_rows(self, query: Json) -> int:
        return int(self.client.count(index=INDEX_NAME, body={"query": query})["count"])

    def wait_until_snapshots_are_released(self) -> None:
        deadline = time.monotonic() + 60
        for client in self.node_clients:
            while "freshdex_open_exports 0" not in client.transport.perform_request("GET", "/metrics"):
                self.assertLess(time.monotonic(), deadline)
                time.sleep(0.1)

    def test_documented_recipe_orders_shuffled_and_repeated_patches_during_the_load(self) -> None:
        generator = random.Random(1)
        key_count = PATCH_COUNT // 3
        expected = {key: {"title": "new", "price": 0, "stock": 0, "deleted": False} for key in range(key_count)}
        changes: list[tuple[int, int, Json]] = []
        for version in range(1, PATCH_COUNT + 1):
            values = {"title": str(version), "price": version, "stock": -version, "deleted": version % 5 == 0}
            patch = dict(generator.sample(sorted(values.items()), generator.randint(1, 2)))
            key = generator.randrange(key_count)
            expected[key] |= patch
            changes.append((key, version, patch))
            if version == PATCH_COUNT // 4:
                changes += [(key, version, dict(row)) for key, row in expected.items()]
        changes += generator.sample(changes, PATCH_COUNT // 5)
        generator.shuffle(changes)
        source = read_documented_recipe()
        actions = (
            {"_op_type": "update", "_id": key, "scripted_upsert": True, "upsert": {}}
            | {"script": {"source": source, "params": {"version": version, "doc": patch}}}
            for key, version, patch in changes
        )
        self.assertEqual(len(list(helpers.parallel_bulk(self.client, actions, 5, index=INDEX_NAME))), len(changes))
        hits = helpers.scan(self.client, index=INDEX_NAME, _source_excludes="versions")
        self.assertEqual({int(hit["_id"]): hit["_source"] for hit in hits}, expected)
        self.assertEqual(
            self.count_rows({"term": {"deleted": True}}), sum(bool(row["deleted"]) for row in expected.values())
        )

    def test_scan_returns_its_snapshot_while_rows_change(self) -> None:
        self.load_rows()
        search = Search(using=self.client, index=INDEX_NAME).params(size=70)
        ranked = search.query("match", title="red shoe")
        expected_scores = [hit.meta.score for hit in ranked.params(size=ROW_COUNT).execute()]
        ordered_searches = [ranked, search.sort("-price")]
        scans = [search.scan(), *(search.params(preserve_order=True).scan() for search in ordered_searches)]
        first_hits = [next(scan) for scan in scans]
        self.load_rows("boot")
        self.client.delete_by_query(index=INDEX_NAME, body={"query": {"range": {"price": {"lt": 500}}}})
        # After this many writes, a node detaches its snapshots from their shards within a second.
        self.client.bulk(index=INDEX_NAME, body='{"delete":{"_id":"0"}}\n' * 70_000, filter_path="errors")
        time.sleep(1.2)
        self.client.indices.forcemerge(index=INDEX_NAME)
        unordered, by_score, by_price = ([first, *scan] for first, scan in zip(first_hits, scans, strict=True))
        for hits in (unordered, by_score):
            self.assertEqual(sorted(hit.price for hit in hits if "shoe" in hit.title), list(range(ROW_COUNT)))
        for hit, score in zip(by_score, expected_scores, strict=True):
            self.assertAlmostEqual(hit.meta.score, score, places=5)
        self.assertEqual([hit.price for hit in by_price], list(reversed(range(ROW_COUNT))))
        self.wait_until_snapshots_are_released()

    def test_scroll_never_skips_a_page_silently(self) -> None:
        self.load_rows()

        def open_scroll(client: OpenSearch, keep_alive: str = "5m") -> str:
            return str(client.search(index=INDEX_NAME, scroll=keep_alive, size=1, sort="price")["_scroll_id"])

        def read_page(scroll_id: str) -> tuple[int, str]:
            page = self.client.scroll(scroll_id=scroll_id)
            return int(page["hits"]["hits"][0]["_id"]), page["_scroll_id"]

        _, later_id = read_page(open_scroll(self.client))
        self.assertEqual([read_page(later_id)[0] for _ in range(3)], [2, 2, 2])
        first_id = open_scroll(self.client)
        pages = [read_page(first_id) for _ in range(3)]
        self.assertEqual([key for key, _ in pages], [1, 2, 3])
        self.assertRaises(NotFoundError, read_page, pages[-1][1])
        self.client.clear_scroll(scroll_id="_all")
        expiring_id = open_scroll(self.client, "1ms")
        self.wait_until_snapshots_are_released()
        self.assertRaises(NotFoundError, read_page, expiring_id)

        # No node has all shards, so each scan is held by the killed node, or may read from it.
        scans = [helpers.scan(client, index=INDEX_NAME, size=100) for client in self.node_clients[1:]]
        first_hits = [next(scan) for scan in scans]
        lost_id = open_scroll(self.node_clients[0])
        os.kill(self.nodes[0].pid, signal.SIGKILL)
        self.assertRaisesRegex(NotFoundError, "search_context_missing_exception", read_page, lost_id)
        for first_hit, scan in zip(first_hits, scans, strict=True):
            try:
                self.assertEqual(len({hit["_id"] for hit in itertools.chain([first_hit], scan)}), ROW_COUNT)
            except NotFoundError as error:
                self.assertEqual(error.error, "search_context_missing_exception")

    def test_scroll_fails_after_a_page_for_its_first_id_could_not_be_sent(self) -> None:
        # A page is larger than the socket buffers.
        page_size, padding = 24, {"padding": "x" * (1 << 20)}
        helpers.bulk(self.client, [{"versions": padding}] * (3 * page_size), index=INDEX_NAME, chunk_size=2)
        for node in self.nodes[:2]:
            options = {"scroll": "1h", "size": page_size, "filter_path": "_scroll_id"}
            first_id = self.node_clients[0].search(index=INDEX_NAME, **options)["_scroll_id"]
            address = urlsplit(node.url)
            with socket.socket() as connection:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                connection.connect((address.hostname, address.port))
                connection.sendall(f"GET /_search/scroll/{first_id} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
                self.assertEqual(connection.recv(12, socket.MSG_WAITALL), b"HTTP/1.1 200")
            self.wait_until_snapshots_are_released()
            self.assertRaises(NotFoundError, self.client.scroll, scroll_id=first_id)

    def test_update_by_query_reprices_and_indexes_added_fields(self) -> None:
        self.load_rows()
        update = UpdateByQuery(using=self.client, index=INDEX_NAME).filter("range", price={"gte": 100})
        source = "ctx._source.price += params.step; ctx._source.on_sale = true"
        response = update.script(source=source, params={"step": ROW_COUNT}).execute()
        self.assertTrue(response.success())
        self.assertEqual((response.total, response.updated, response.batches), (ROW_COUNT - 100, ROW_COUNT - 100, 2))
        for query in [{"range": {"price": {"gte": ROW_COUNT}}}, {"term": {"on_sale": True}}]:
            self.assertEqual(self.count_rows(query), ROW_COUNT - 100)
        self.client.update(index=INDEX_NAME, id=3, body={"script": "ctx._source.half = ctx._source.price / 2.0"})
        self.assertEqual(self.count_rows({"term": {"half": 1.5}}), 1)

        self.client.indices.put_mapping(index=INDEX_NAME, body={"dynamic": False})
        self.client.update_by_query(index=INDEX_NAME, body={"script": "ctx._source.color = 'red'"})
        self.client.indices.put_mapping(index=INDEX_NAME, body={"properties": {"color": {"type": "keyword"}}})
        self.client.update(index=INDEX_NAME, id=3, body={"script": "ctx._source.color += 'dish'"})
        self.assertEqual([self.count_rows({"term": {"color": color}}) for color in ["red", "reddish"]], [0, 1])
        self.assertEqual(UpdateByQuery(using=self.client, index=INDEX_NAME).execute().updated, ROW_COUNT)
        self.assertEqual(self.count_rows({"term": {"color": "red"}}), ROW_COUNT - 1)

    def test_task_is_listed_and_cancelled_through_any_node_and_spares_a_recreated_index(self) -> None:
        self.load_rows()

        def start_task(rate: float) -> str:
            options = {"wait_for_completion": False, "scroll_size": 10, "requests_per_second": rate}
            body: Json = {"query": {"match_all": {}}}
            return str(self.node_clients[0].delete_by_query(index=INDEX_NAME, body=body, **options)["task"])

        task_id = start_task(0.01)
        for client in self.node_clients:
            self.assertFalse(client.tasks.get(task_id=task_id)["completed"])
            (node,) = client.tasks.list(actions="*byquery", detailed=True)["nodes"].values()
            self.assertEqual(list(node["tasks"]), [task_id])
        self.node_clients[1].tasks.cancel(task_id=task_id)
        response = self.node_clients[2].tasks.get(task_id=task_id, wait_for_completion=True)["response"]
        self.assertEqual(response["canceled"], "by user request")
        self.assertEqual(self.count_rows({"match_all": {}}), ROW_COUNT - response["deleted"])
        self.assertEqual(self.client.tasks.list(), {"nodes": {}})

        task_id = start_task(10)
        self.client.indices.delete(index=INDEX_NAME)
        self.create_index()
        self.load_rows()
        error = self.client.tasks.get(task_id=task_id, wait_for_completion=True)["error"]
        self.assertEqual(error["type"], "index_not_found_exception")
        self.assertEqual(self.count_rows({"match_all": {}}), ROW_COUNT)
        self.wait_until_snapshots_are_released()


if __name__ == "__main__":
    unittest.main()
