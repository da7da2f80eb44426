"""`GET /{index}` shows a key with index patterns only the aliases that it covers, also on a worker thread."""

import http.client
import json
from contextlib import closing

from expected_failure import check_promise
from node_test_case import NodeTestCase, run_node
from servers import REQUEST_TIMEOUT_SECONDS, Json

OPERATOR_SECRET = "operator-secret-0123456789"
TENANT_SECRET = "tenant-secret-0123456789"
MAPPINGS = {"properties": {f"attribute_{number}": {"type": "keyword"} for number in range(900)}}
FOREIGN_ALIASES = {"billing-review": {"filter": {"term": {"attribute_0": "suspected-fraud"}}}}


class LargeDefinitionTest(NodeTestCase):
    def setUp(self) -> None:
        keys = [f"--api-key=admin:{OPERATOR_SECRET}", f"--api-key=read[shop-1-*]:{TENANT_SECRET}"]
        self.node = self.enterContext(run_node(keys))

    def fetch_json(self, secret: str, method: str, path: str, body: Json = None) -> Json:
        address = self.node.url.removeprefix("http://")
        with closing(http.client.HTTPConnection(address, timeout=REQUEST_TIMEOUT_SECONDS)) as connection:
            headers = {"Authorization": f"Bearer {secret}", "Content-Type": "application/json"}
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            content = response.read()
        self.assertEqual(response.status, 200, content)
        return json.loads(content)

    def test_large_response_omits_foreign_aliases(self) -> None:
        """Together, the mappings of the five indexes exceed the 128 KiB that a request's own thread writes."""
        for number in range(5):
            definition = {"settings": {"number_of_shards": 1}, "mappings": MAPPINGS, "aliases": FOREIGN_ALIASES}
            self.fetch_json(OPERATOR_SECRET, "PUT", f"/shop-1-{number}", definition)
        self.assertEqual(self.fetch_json(TENANT_SECRET, "GET", "/shop-1-0/_alias"), {"shop-1-0": {"aliases": {}}})
        check_promise(self.fetch_json(TENANT_SECRET, "GET", "/shop-1-*")["shop-1-0"]["aliases"], {})
