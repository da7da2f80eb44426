"""Indexes of earlier releases."""

import gzip
import subprocess
import tempfile
import zlib
from pathlib import Path

from cluster_harness import Cluster, ClusterTest, get_release_binary, require_result
from expected_failure import check_promise, expect_failure
from node_test_case import ENVIRONMENT, NodeTestCase, list_ids, run_node, run_store
from servers import REPOSITORY_ROOT, Json, wait_until

RELEASED_STORES = REPOSITORY_ROOT / "crates/freshdex/tests/released_stores"
# A cluster object starts with its magic number, its version and the CRC-32 of its JSON.
CHECKSUM_OFFSET, HEADER_BYTES = 8, 12


def replace_json_text(content: bytes, old_text: bytes, new_text: bytes) -> bytes:
    if old_text not in content:
        raise ValueError(f"the object lacks {old_text!r}")
    text = content[HEADER_BYTES:].replace(old_text, new_text)
    return content[:CHECKSUM_OFFSET] + zlib.crc32(text).to_bytes(4, "little") + text


class OldIndexTest(NodeTestCase):
    def start_on_released_store(self, name: str, object_pattern: str, old_text: bytes, new_text: bytes) -> None:
        """Starts a node on a copy of the store `name`, with a replacement in the object that matches the pattern."""
        store, source_directory = self.enterContext(run_store()), RELEASED_STORES / name
        upload_directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        [edited_path] = source_directory.glob(object_pattern)
        credentials = f"{ENVIRONMENT['AWS_ACCESS_KEY_ID']}:{ENVIRONMENT['AWS_SECRET_ACCESS_KEY']}"
        command = ["curl", "--silent", "--show-error", "--fail", "--fail-early", "--noproxy", "*"]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", credentials]
        command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        for number, path in enumerate(path for path in source_directory.glob("*/**/*") if path.is_file()):
            content = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
            upload_path = upload_directory / str(number)
            upload_path.write_bytes(replace_json_text(content, old_text, new_text) if path == edited_path else content)
            key = str(path.relative_to(source_directory)).removesuffix(".gz")
            command += ["--upload-file", str(upload_path), f"{store.url}/freshdex/test/{key}"]
        subprocess.run(command, check=True)
        self.node = self.enterContext(run_node(store=store))
        self.require_success("GET", "/_cluster/health?wait_for_status=green&timeout=120s")

    def list_matches(self, field: str, word: str) -> list[str]:
        body = {"size": 1000, "sort": "_id", "_source": False, "query": {"match": {field: word}}}
        return list_ids(self.require_success("POST", "/changes/_search", body))

    def test_index_with_index_phrases_accepts_write_block(self) -> None:
        # Release 0.1.0 kept `index_phrases` in the mapping's text, and ignored it.
        mapping = rb"\"text\":{\"type\":\"text\""
        self.start_on_released_store("version-1", "cluster/state", mapping, mapping + rb",\"index_phrases\":true")
        for settings in ({"index.blocks.write": True}, {"index.blocks.write": False}):
            self.require_success("PUT", "/products/_settings", settings)
        self.require_success("PUT", "/products/_settings", {"analysis": {"analyzer": {"words": {"type": "simple"}}}})
        field: Json = {"type": "text", "analyzer": "words"}
        for added_field, status in [(field | {"index_phrases": True}, 400), (field, 200)]:
            body = {"mappings": {"properties": {"added": added_field}}}
            self.assertEqual(self.node.send_request("POST", "/_freshdex/rebuild/products", body).status, status)

    def test_text_repair_ignores_later_copy_to(self) -> None:
        self.assertEqual(self.list_matches_after_repair(["description"], "title"), ["new"])

    def test_text_repair_of_a_removed_value_ignores_later_copy_to(self) -> None:
        self.assertEqual(self.list_matches_after_repair(["description"], "promotion"), ["new"])

    @expect_failure
    def test_text_repair_ignores_two_later_copy_to_rules(self) -> None:
        check_promise(self.list_matches_after_repair(["description", "subtitle"], "promotion"), ["new"])

    def list_matches_after_repair(self, copied_fields: list[str], target: str) -> list[str]:
        """Copies each field in turn to `target`, and returns the rows that then match the word of `description`."""
        # Paused merges delay the repair until the mapping has changed.
        paused = (b'"merges_paused":false', b'"merges_paused":true')
        self.start_on_released_store("version-2-killed", "cluster/*/states/*", *paused)
        for name in copied_fields:
            self.require_success(
                "PUT", "/changes/_mapping", {"properties": {name: {"type": "text", "copy_to": target}}}
            )
        self.require_success("PUT", "/changes/_doc/new", {"description": "leather"})
        self.assertEqual(self.list_matches(target, "leather"), ["new"])
        self.assertNotEqual(self.list_matches("title", "blue"), [])
        self.require_success("POST", "/_freshdex/merges/resume")
        # Only the stale entries have this word.
        wait_until(lambda: not self.list_matches("title", "blue"), self.node.process, self.node.log_path)
        return self.list_matches(target, "leather")


class AnalysisVersionTest(ClusterTest):
    def upgrade_cluster(self, cluster: Cluster) -> None:
        cluster.kill_nodes()
        cluster.restart_nodes()
        cluster.wait_until_green()
        require_result(lambda: cluster.fetch_json("GET", "/_freshdex/shards")["cluster_version"] == 5, "version 5")

    def test_completion_drops_leading_gap_until_a_rebuild(self) -> None:
        def count_options(prefix: str) -> int:
            body = {"suggest": {"names": {"prefix": prefix, "completion": {"field": "band"}}}}
            return len(cluster.fetch_json("POST", "/bands/_search", body)["suggest"]["names"][0]["options"])

        cluster = self.create_cluster()
        cluster.binary = get_release_binary()
        cluster.start_nodes()
        cluster.create_index("bands", mappings={"properties": {"band": {"type": "completion", "analyzer": "stop"}}})
        cluster.write_rows("bands", [0], band="The Beatles")
        self.upgrade_cluster(cluster)
        cluster.write_rows("bands", [1], band="The Byrds")
        self.assertEqual([count_options("b"), count_options("the b")], [2, 2])
        cluster.fetch_json("POST", "/_freshdex/rebuild/bands", {})
        self.assertEqual([count_options("b"), count_options("the b")], [0, 2])

    def test_danish_field_keeps_its_tokens_until_a_rebuild(self) -> None:
        def list_matches(index_name: str, field: str, word: str) -> list[str]:
            body = {"query": {"match": {field: word}}, "sort": "_id"}
            return list_ids(cluster.fetch_json("POST", f"/{index_name}/_search", body))

        danish = {"type": "text", "analyzer": "danish"}
        cluster = self.create_cluster()
        cluster.binary = get_release_binary()
        cluster.start_nodes()
        cluster.create_index("flat", mappings={"properties": {"title": danish}})
        children = {"type": "nested", "properties": {"title": danish}}
        cluster.create_index("nested", mappings={"properties": {"title": danish, "variants": children}})
        for name in ("flat", "nested"):
            cluster.write_rows(name, [0], title="a10")
            cluster.write_rows(name, [1], title="a100")
        self.upgrade_cluster(cluster)
        for name in ("flat", "nested"):
            cluster.fetch_json("PUT", f"/{name}/_mapping", {"properties": {"brand": danish}})
            cluster.write_rows(name, [2], title="a100", brand="b100")
            self.assertEqual(list_matches(name, "title", "a100"), ["0", "1", "2"])
            cluster.fetch_json("POST", f"/_freshdex/rebuild/{name}", {})
        cluster.write_rows("flat", [3], title="a100")
        for _ in range(2):
            self.assertEqual(list_matches("flat", "title", "a100"), ["1", "2", "3"])
            self.assertEqual([list_matches("flat", "brand", word) for word in ("b10", "b100")], [[], ["2"]])
            # A rebuild cannot replace a field of nested children.
            self.assertEqual(list_matches("nested", "title", "a100"), ["0", "1", "2"])
            cluster.kill_nodes()
            cluster.restart_nodes()
            cluster.wait_until_green()
