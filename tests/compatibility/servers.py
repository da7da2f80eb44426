"""Starts Freshdex and OpenSearch on free loopback ports, with temporary data, and sends JSON requests to them."""

import http.client
import json
import os
import pwd
import re
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
START_TIMEOUT_SECONDS = 180
REQUEST_TIMEOUT_SECONDS = 300

Json = Any


@dataclass(frozen=True)
class Node:
    url: str
    pid: int


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    # A list is sent as JSON Lines, and a string or bytes as they are.
    body: Json = None
    content_encoding: str | None = None

    def encode_body(self) -> bytes | None:
        if self.body is None or isinstance(self.body, bytes):
            return self.body
        if isinstance(self.body, list):
            return "".join(f"{encode_json(line)}\n" for line in self.body).encode()
        return encode_json(self.body).encode()


@dataclass(frozen=True)
class Response:
    status: int
    body: Json


def encode_json(value: Json) -> str:
    return value if isinstance(value, str) else json.dumps(value, ensure_ascii=False)


class Connection:
    """One persistent HTTP connection. It never retries."""

    def __init__(self, url: str) -> None:
        self._connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=REQUEST_TIMEOUT_SECONDS)

    def exchange_bytes(
        self, method: str, path: str, body: bytes | None, encoding: str | None = None
    ) -> tuple[int, bytes]:
        headers = {"Content-Type": "application/json"} | ({"Content-Encoding": encoding} if encoding else {})
        self._connection.request(method, path, body, headers)
        response = self._connection.getresponse()
        return response.status, response.read()

    def send_request(self, request: Request) -> Response:
        status, body = self.exchange_bytes(
            request.method, request.path, request.encode_body(), request.content_encoding
        )
        return Response(status, json.loads(body) if body else None)

    def close(self) -> None:
        self._connection.close()


def wait_until(is_ready: Callable[[], bool], process: subprocess.Popen[bytes], log_path: Path) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not is_ready():
        if process.poll() is not None or time.monotonic() > deadline:
            log = log_path.read_text()[-4000:]
            raise RuntimeError(f"{process.args!r} exited, or was not ready within {START_TIMEOUT_SECONDS} s:\n{log}")
        time.sleep(0.1)


@contextmanager
def reserve_port() -> Iterator[int]:
    """Yields a loopback port for a server that sets SO_REUSEADDR. The kernel assigns it to no other socket."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield reservation.getsockname()[1]


@contextmanager
def run_process(command: Sequence[str | Path], log_path: Path, **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    with log_path.open("wb") as log, subprocess.Popen(command, stdout=log, stderr=log, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def run_freshdex(binary: Path, arguments: Sequence[str] = ()) -> Iterator[list[Node]]:
    """Runs `freshdex dev`, and yields its nodes in the order of their ids."""
    with tempfile.TemporaryDirectory(prefix="freshdex-") as directory:
        log_path = Path(directory, "output.log")
        command: list[str | Path] = [binary, "dev", "--port", "0", "--data-dir", Path(directory, "data"), *arguments]
        with run_process(command, log_path) as process:
            wait_until(lambda: "is ready" in log_path.read_text(), process, log_path)
            lines = re.findall(r"^node-\d+ +(\S+) +\(pid (\d+)\)", log_path.read_text(), re.MULTILINE)
            yield [Node(url, int(pid)) for url, pid in lines]


def get_opensearch_prefix() -> Path:
    # The default is outside the home directory, which the user `nobody` may be unable to read.
    return Path(os.environ.get("FRESHDEX_OPENSEARCH_PREFIX", Path(tempfile.gettempdir(), "freshdex-peers/opensearch")))


def install_opensearch(prefix: Path) -> None:
    if not (prefix / "libexec/opensearch").is_dir():
        command = ["micromamba", "create", "--yes", "--quiet", "--prefix", str(prefix), "--channel", "conda-forge"]
        subprocess.run([*command, "opensearch=3.5"], check=True)
    (prefix / "libexec/opensearch/plugins").mkdir(exist_ok=True)


@contextmanager
def run_opensearch(java_options: str) -> Iterator[Node]:
    """Runs one OpenSearch node, after installing it from conda-forge if necessary."""
    prefix = get_opensearch_prefix()
    install_opensearch(prefix)
    home = prefix / "libexec/opensearch"
    with tempfile.TemporaryDirectory(prefix="opensearch-") as directory:
        config_directory, log_path = Path(directory, "config"), Path(directory, "output.log")
        shutil.copytree(home / "config", config_directory)
        jvm_options = config_directory / "jvm.options"
        jvm_options.write_text(jvm_options.read_text().replace("logs/", f"{directory}/"))
        settings = {
            "discovery.type": "single-node",
            # Short, so that the 15 bytes of a thread's name include the first letter of its pool.
            "node.name": "n",
            "network.host": "127.0.0.1",
            "http.port": 0,
            "transport.port": 0,
            "node.portsfile": True,
            "path.data": f"{directory}/data",
            "path.logs": directory,
            "indices.memory.index_buffer_size": "25%",
            "script.disable_max_compilations_rate": True,
            "cluster.routing.allocation.disk.threshold_enabled": False,
        }
        (config_directory / "opensearch.yml").write_text(json.dumps(settings))
        options: dict[str, Any] = {"cwd": directory}
        options["env"] = os.environ | {
            "OPENSEARCH_JAVA_HOME": str(prefix / "lib/jvm"),
            "OPENSEARCH_PATH_CONF": str(config_directory),
            "OPENSEARCH_JAVA_OPTS": java_options,
            "OPENSEARCH_TMPDIR": directory,
        }
        if os.geteuid() == 0:
            # OpenSearch refuses to run as root.
            user = pwd.getpwnam("nobody")
            options |= {"user": user.pw_uid, "group": user.pw_gid, "extra_groups": []}
            for path in [Path(directory), *Path(directory).rglob("*")]:
                os.chown(path, user.pw_uid, user.pw_gid)
        with run_process([home / "bin/opensearch"], log_path, **options) as process:
            wait_until(lambda: "] started" in log_path.read_text(), process, log_path)
            yield Node(f"http://{Path(directory, 'http.ports').read_text().split()[0]}", process.pid)
