"""Runs a store and the nodes of clusters as separate processes on loopback, and injects faults into them."""

import functools
import hashlib
import hmac
import http.client
import json
import os
import re
import shutil
import subprocess
import tempfile
import threading
import time
import unittest
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import TypeVar
from urllib.parse import quote, unquote, urlencode

from expected_failure import check_promise
from servers import Json, Request, Response, reserve_port, run_process

HOST = "127.0.0.1"
SECRET_KEY = "test-secret-0123456789abcdef"
ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
    "AWS_REGION": "us-east-1",
    "NO_COLOR": "1",
    "PATH": os.environ["PATH"],
}
SETUP_TIMEOUT_SECONDS = 120
ATTEMPT_COUNT = 3
NO_RESPONSE = 0
RETRYABLE_STATUSES = (NO_RESPONSE, 429, 503, 504)
# Only explicit requests flush a shard during a test.
MANUAL_FLUSH = "--flush-interval=30m"

Result = TypeVar("Result")
Test = TypeVar("Test", bound=unittest.TestCase)
# Takes a request's method, its path, and a function that forwards it. Returns the bytes of the response.
Interceptor = Callable[[str, str, Callable[[], bytes]], bytes]


class SetupError(Exception):
    """A test has not reached the state in which its bug shows."""


def poll_result(get_result: Callable[[], Result], timeout_seconds: float, interval_seconds: float = 0.25) -> Result:
    """Returns the first true result, or the last result after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := get_result()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result


def require_result(get_result: Callable[[], Result | None], description: str) -> Result:
    if result := poll_result(get_result, SETUP_TIMEOUT_SECONDS):
        return result
    raise SetupError(f"expected {description} within {SETUP_TIMEOUT_SECONDS} s")


def repeat_test(test: Callable[[Test], None]) -> Callable[[Test], None]:
    """For a trigger that a flush or a failover can preempt. A broken promise in any attempt fails the test."""

    @functools.wraps(test)
    def run_attempts(case: Test) -> None:
        for _ in range(ATTEMPT_COUNT - 1):
            with suppress(SetupError):
                test(case)
            case.doCleanups()
        test(case)

    return run_attempts


class ConcurrentSuite(unittest.TestSuite):
    def run(self, result: unittest.TestResult, debug: bool = False) -> unittest.TestResult:
        with ThreadPoolExecutor(max(1, self.countTestCases())) as executor:
            list(executor.map(lambda test: test(result), self))
        return result


def load_concurrent_tests(_loader: unittest.TestLoader, suites: Iterable[unittest.TestSuite], _pattern: str) -> object:
    """The `load_tests` of a module whose tests mostly wait for a deadline."""
    return ConcurrentSuite(test for suite in suites for test in suite)


def get_release_binary() -> str:
    """Returns the path of release 0.3.0, the last one that writes pools."""
    return f"{os.environ['FRESHDEX_RELEASE_DIRECTORY']}/freshdex-2236c5e1"


def format_current_time() -> str:
    return datetime.now(UTC).isoformat(timespec="milliseconds")


def encode_store_error(status: int, code: str) -> bytes:
    body = f"<Error><Code>{code}</Code></Error>"
    return f"HTTP/1.1 {status} Error\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def send_http_request(port: int, request: Request, timeout_seconds: float) -> Response:
    """The status is NO_RESPONSE after a timeout or a transport error. A body that is not JSON is returned as text."""
    with closing(http.client.HTTPConnection(HOST, port, timeout=timeout_seconds)) as connection:
        try:
            headers = {"Content-Type": "application/json"}
            connection.request(request.method, request.path, request.encode_body(), headers)
            response = connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return Response(NO_RESPONSE, repr(error))
    try:
        return Response(response.status, json.loads(text))
    except ValueError:
        return Response(response.status, text)


class LoopbackServer(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, handler: type[BaseHTTPRequestHandler]) -> None:
        super().__init__((HOST, 0), handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()


class LoopbackHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with suppress(OSError, http.client.HTTPException):
            super().handle()

    def read_body(self) -> bytes:
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))


class StoreProxy(LoopbackServer):
    def __init__(self, store_port: int, intercept_request: Interceptor) -> None:
        self.store_port, self.intercept_request = store_port, intercept_request
        super().__init__(StoreProxyHandler)


class StoreProxyHandler(LoopbackHandler):
    server: StoreProxy

    def answer_request(self) -> None:
        body = self.read_body()

        def forward_request() -> bytes:
            with closing(http.client.HTTPConnection(HOST, self.server.store_port)) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                headers = "".join(f"{name}: {value}\r\n" for name, value in response.getheaders())
                return f"HTTP/1.1 {response.status} {response.reason}\r\n{headers}\r\n".encode() + response.read()

        self.wfile.write(self.server.intercept_request(self.command, unquote(self.path), forward_request))

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer_request


class Store:
    """Serves the buckets `freshdex` and `backups`. A path starts with its bucket's name."""

    def __init__(self, resources: ExitStack, flags: Sequence[str]) -> None:
        self.resources = resources
        self.directory = Path(resources.enter_context(tempfile.TemporaryDirectory(prefix="freshdex-")))
        self.port = resources.enter_context(reserve_port())
        arguments = ["store", f"--listen={HOST}:{self.port}", f"--data-dir={self.directory}/store", *flags]
        self.start_process(
            "store", [os.environ["FRESHDEX_BINARY"], *arguments, "--bucket=freshdex", "--bucket=backups"]
        )
        require_result(lambda: self.get_statistics().status == 200, "a response of the store")

    def start_process(
        self, name: str, command: Sequence[str], environment: Mapping[str, str] = ENVIRONMENT
    ) -> subprocess.Popen[bytes]:
        """The process is killed at the end of the test, and by the kernel if the test's own process is killed."""
        command = ["setpriv", "--pdeathsig=KILL", *command]
        process = self.resources.enter_context(run_process(command, self.directory / f"{name}.log", env=environment))
        self.resources.callback(process.kill)
        return process

    def get_statistics(self) -> Response:
        return send_http_request(self.port, Request("GET", "/_store/stats"), SETUP_TIMEOUT_SECONDS)

    def send_request(self, method: str, path: str, query: str = "", body: bytes = b"") -> bytes | None:
        """Signs with AWS Signature Version 4, which needs a sorted `query`. Returns None for the status 404."""
        timestamp, body_hash = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
        headers = {"host": f"{HOST}:{self.port}", "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
        header_names, scope = ";".join(headers), f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        lines = [method, quote(f"/{path}"), query, *map(":".join, headers.items()), "", header_names, body_hash]
        request_hash = hashlib.sha256("\n".join(lines).encode()).hexdigest()
        signature = f"AWS4{SECRET_KEY}".encode()
        for text in *scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}":
            signature = hmac.digest(signature, text.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential=test/{scope}, SignedHeaders={header_names}, Signature={signature.hex()}"
        )
        with closing(http.client.HTTPConnection(HOST, self.port, timeout=SETUP_TIMEOUT_SECONDS)) as connection:
            connection.request(method, f"{lines[1]}?{query}".rstrip("?"), body, headers)
            response = connection.getresponse()
            content = response.read()
        if response.status not in (200, 204, 404):
            raise RuntimeError(f"{method} {path} returned {response.status}: {content!r}")
        return None if response.status == 404 else content

    def list_objects(self, directory: str, substring: str = "") -> dict[str, int]:
        """Returns the size of each object below `directory` whose path contains `substring`, in name order."""
        bucket, _, prefix = directory.partition("/")
        sizes, parameters = {}, {"list-type": "2", "prefix": prefix}
        while True:
            page = (self.send_request("GET", bucket, urlencode(parameters, quote_via=quote)) or b"").decode()
            for key, size in re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)</Size>", page, re.DOTALL):
                sizes[f"{bucket}/{key}"], parameters["start-after"] = int(size), key
            if "<IsTruncated>true" not in page:
                return {path: size for path, size in sizes.items() if substring in path}

    def get_object(self, path: str) -> bytes:
        """A missing object is empty."""
        return self.send_request("GET", path) or b""

    def put_objects(self, objects: Iterable[tuple[str, bytes]]) -> None:
        for path, content in objects:
            self.send_request("PUT", path, body=content)

    def remove_objects(self, paths: Iterable[str]) -> list[tuple[str, bytes]]:
        """Returns the paths with their contents, in name order."""
        objects = [(path, self.get_object(path)) for path in sorted(paths)]
        if not objects:
            raise SetupError("expected at least one object to remove")
        for path, _ in objects:
            self.send_request("DELETE", path)
        return objects

    def corrupt_objects(self, paths: Iterable[str]) -> None:
        """Inverts one bit in the middle of each object."""
        for path, content in self.remove_objects(paths):
            damaged_content = bytearray(content)
            damaged_content[len(content) // 2] ^= 1
            self.put_objects([(path, bytes(damaged_content))])

    def find_text(self, text: str, directory: str, substring: str = "") -> list[str]:
        """Returns those paths of `list_objects` whose objects contain `text`."""
        return [path for path in self.list_objects(directory, substring) if text.encode() in self.get_object(path)]


class Cluster:
    """Node `n` has the id `node-n`. A change of an attribute applies to the nodes that start afterward."""

    def __init__(self, store: Store, flags: Sequence[str] = (), name: str = "main") -> None:
        self.store, self.flags, self.name = store, flags, name
        self.directory = f"freshdex/{name}"
        self.store_url = f"s3://{self.directory}"
        self.store_port = store.port
        self.binary = os.environ["FRESHDEX_BINARY"]
        self.environment = ENVIRONMENT
        self.memory_mib = 2048
        self.cache_mib: int | None = None
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.ports: dict[int, list[int]] = {}

    def intercept_requests(self, intercept_request: Interceptor) -> None:
        proxy = self.store.resources.enter_context(StoreProxy(self.store.port, intercept_request))
        self.store_port = proxy.server_port

    def get_cache_directory(self, node: int) -> Path:
        return self.store.directory / f"{self.name}-{node}"

    def start_node(self, node: int = 0) -> None:
        if node not in self.ports:
            self.ports[node] = [self.store.resources.enter_context(reserve_port()) for _ in range(2)]
        cache_directory = self.get_cache_directory(node)
        cache_directory.mkdir(exist_ok=True)
        command = [self.binary, "node", f"--node-id=node-{node}", "--cores=2", f"--memory-mib={self.memory_mib}"]
        command += [f"--store={self.store_url}", f"--store-endpoint=http://{HOST}:{self.store_port}"]
        command += [f"--listen={HOST}:{self.ports[node][0]}", f"--peer-listen={HOST}:{self.ports[node][1]}"]
        command += [f"--cache-dir={cache_directory}", *self.flags]
        if self.store_url.startswith("s3:"):
            command.append("--repository-prefix=s3://backups")
        if self.cache_mib:
            # The mount is in the node's own namespace, and so ends with its process.
            script = f'mount -t tmpfs -o size={self.cache_mib}m tmpfs "$0" && exec "$@"'
            command = ["unshare", "--mount", "sh", "-c", script, str(cache_directory), *command]
        self.processes[node] = self.store.start_process(cache_directory.name, command, self.environment)

    def start_nodes(self, node_count: int = 1) -> None:
        for node in range(node_count):
            self.start_node(node)
        self.wait_until_green()

    def kill_nodes(self, removes_caches: bool = True) -> None:
        for process in self.processes.values():
            process.kill()
        for node, process in self.processes.items():
            process.wait()
            if removes_caches:
                shutil.rmtree(self.get_cache_directory(node))

    def restart_nodes(self) -> None:
        """Starts the killed nodes with the binary under test."""
        self.binary = os.environ["FRESHDEX_BINARY"]
        for node in self.ports:
            self.start_node(node)

    def limit_memory(self) -> threading.Event:
        """Kills node 0 once its anonymous memory exceeds `memory_mib`, as a cgroup does, and then sets the event."""
        process, limit_kib, is_killed = self.processes[0], self.memory_mib * 1024, threading.Event()

        def watch_memory() -> None:
            with suppress(OSError):
                while process.poll() is None:
                    size = re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())
                    if size and int(size[1]) > limit_kib:
                        is_killed.set()
                        process.kill()
                    time.sleep(0.01)

        threading.Thread(target=watch_memory, daemon=True).start()
        return is_killed

    def send_request(
        self, method: str, path: str, body: Json = None, node: int = 0, timeout_seconds: float = SETUP_TIMEOUT_SECONDS
    ) -> Response:
        return send_http_request(self.ports[node][0], Request(method, path, body), timeout_seconds)

    def fetch_json(self, method: str, path: str, body: Json = None, node: int = 0) -> Json:
        """Repeats the request while its failure is retryable, as after a failover on a busy machine."""
        deadline = time.monotonic() + SETUP_TIMEOUT_SECONDS
        while True:
            response = self.send_request(method, path, body, node)
            has_item_errors = isinstance(response.body, dict) and response.body.get("errors")
            if response.status in (200, 201) and not has_item_errors:
                return response.body
            if not (has_item_errors or response.status in RETRYABLE_STATUSES) or time.monotonic() > deadline:
                raise SetupError(f"{method} {path} returned {response.status}: {response.body!s:.1000}")
            time.sleep(0.25)

    def get_health(self, node: int = 0) -> dict[str, Json]:
        """The result is empty if the node does not answer."""
        response = self.send_request("GET", "/_cluster/health", node=node, timeout_seconds=10)
        return response.body if response.status == 200 else {}

    def get_reasons(self) -> str:
        return "\n".join(self.get_health().get("reasons", []))

    def is_green(self) -> bool:
        return all(
            health.get("status") == "green" and health["number_of_nodes"] == len(self.processes)
            for health in map(self.get_health, self.processes)
        )

    def wait_until_green(self) -> None:
        require_result(self.is_green, "green health")

    def wait_for_reason(self, pattern: str) -> None:
        require_result(lambda: re.search(pattern, self.get_reasons()), f"a reason in health that matches {pattern!r}")

    def get_coordinator(self) -> int:
        name = require_result(lambda: self.fetch_json("GET", "/_freshdex/shards")["coordinator"], "a coordinator")
        return int(name.removeprefix("node-"))

    def create_index(self, name: str, shard_count: int = 1, mappings: Json = None, **settings: Json) -> str:
        """Returns the directory of the index in the store."""
        settings = {"number_of_shards": shard_count, "number_of_replicas": 0} | settings
        try:
            self.fetch_json("PUT", f"/{name}", {"settings": settings, "mappings": mappings or {}})
        except SetupError as error:
            # An attempt without a definite result may have created the index.
            if "resource_already_exists_exception" not in str(error):
                raise
        index_id = self.fetch_json("GET", f"/{name}/_settings")[name]["settings"]["index"]["uuid"]
        return f"{self.directory}/indexes/{index_id}/"

    def write_rows(self, name: str, row_ids: Iterable[int], node: int = 0, **fields: Json) -> None:
        self.fetch_json("POST", f"/{name}/_bulk", create_bulk(row_ids, fields), node)

    def read_row_ids(self, name: str, timeout_seconds: float = SETUP_TIMEOUT_SECONDS) -> set[int] | None:
        """Returns None if no search succeeds within `timeout_seconds`."""

        def search_index() -> Json:
            response = self.send_request("POST", f"/{name}/_search", {"size": 10000, "_source": False}, 0, 15)
            return response.status == 200 and response.body["hits"]

        hits = poll_result(search_index, timeout_seconds)
        return {int(hit["_id"]) for hit in hits["hits"]} if hits else None

    def purge_index(self, name: str) -> None:
        self.fetch_json("POST", f"/{name}/_forcemerge?only_expunge_deletes=true")

    def register_repository(self) -> None:
        self.fetch_json("PUT", "/_snapshot/backups", {"type": "s3", "settings": {"bucket": "backups"}})

    def create_snapshot(self, path: str = "/_snapshot/backups/monday", indices: str = "*") -> None:
        snapshot = self.fetch_json("PUT", f"{path}?wait_for_completion=true", {"indices": indices})["snapshot"]
        if snapshot["state"] != "SUCCESS":
            raise SetupError(f"expected the state SUCCESS, found {snapshot}")

    def restore_snapshot(self, path: str = "/_snapshot/backups/monday") -> Response:
        """Starts to restore the snapshot's only index as `copy`."""
        return self.send_request("POST", f"{path}/_restore", {"rename_pattern": ".+", "rename_replacement": "copy"})

    def run_command(self, command: str, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        """Runs `freshdex inspect`, `export` or `import`."""
        if command == "inspect":
            flags = [f"--store={self.store_url}", f"--store-endpoint=http://{HOST}:{self.store.port}"]
        else:
            flags = [f"--url=http://{HOST}:{self.ports[0][0]}"]
        return subprocess.run(
            [self.binary, command, *flags, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=600
        )


def create_bulk(row_ids: Iterable[int], fields: Mapping[str, Json]) -> list[Json]:
    """The field `blob_bytes` is replaced by that many random hexadecimal digits."""
    lines: list[Json] = []
    for row_id in row_ids:
        row = {"price": row_id, **fields}
        if "blob_bytes" in row:
            row["blob"] = os.urandom(row.pop("blob_bytes") // 2).hex()
        lines += [{"index": {"_id": str(row_id)}}, row]
    return lines


def check_loss_is_reported(cluster: Cluster, expected_ids: set[int]) -> None:
    """The index `shop` must have all acknowledged rows, or be red."""
    if (row_ids := cluster.read_row_ids("shop")) is None:
        cluster.wait_for_reason(r"\[shop\]")
    else:
        check_promise(row_ids, expected_ids)


class ClusterTest(unittest.TestCase):
    def create_cluster(self, *flags: str, store_flags: Sequence[str] = ()) -> Cluster:
        """Starts a store, and no node."""
        return Cluster(Store(self.enterContext(ExitStack()), store_flags), flags)

    def start_cluster(self, *flags: str) -> Cluster:
        """Starts a store and one node."""
        cluster = self.create_cluster(*flags)
        cluster.start_nodes()
        return cluster

    def create_event(self) -> threading.Event:
        """The event is set at the end of the test, so that no thread waits for it afterward."""
        event = threading.Event()
        self.addCleanup(event.set)
        return event

    def require_mounts(self) -> None:
        if os.geteuid() != 0:
            self.skipTest("a cache of a fixed size is a tmpfs, which needs root")
