"""Serves the part of Azure Blob Storage that a node uses, and a token endpoint."""

import json
import re
import secrets
import threading
from email.utils import formatdate
from urllib.parse import parse_qsl, unquote, urlsplit

from cluster_harness import LoopbackHandler, LoopbackServer

SAS_SIGNATURE = "test-signature"
Headers = dict[str, str]


class AzureMock(LoopbackServer):
    """Has the container `freshdex`. It accepts the tokens in `authorizations`, and SAS_SIGNATURE."""

    def __init__(self) -> None:
        self.blobs: dict[str, tuple[Headers, bytes]] = {}
        self.authorizations: set[str] = set()
        self.lock = threading.Lock()
        super().__init__(AzureHandler)

    def list_blobs(self, prefix: str, has_delimiter: bool) -> bytes:
        entries = set()
        for name, (headers, content) in self.blobs.items():
            directory, separator, _ = name.removeprefix(prefix).partition("/")
            if name.startswith(prefix) and has_delimiter and separator:
                entries.add(f"<BlobPrefix><Name>{prefix}{directory}/</Name></BlobPrefix>")
            elif name.startswith(prefix):
                entries.add(
                    f"<Blob><Name>{name}</Name><Properties><Last-Modified>{headers['Last-Modified']}</Last-Modified>"
                    f"<Content-Length>{len(content)}</Content-Length><Content-Type /></Properties></Blob>"
                )
        return f"<EnumerationResults><Blobs>{''.join(sorted(entries))}</Blobs></EnumerationResults>".encode()


def create_error(status: int, code: str) -> tuple[int, Headers, bytes]:
    return status, {}, f"<Error><Code>{code}</Code></Error>".encode()


class AzureHandler(LoopbackHandler):
    server: AzureMock

    def create_response(self, body: bytes) -> tuple[int, Headers, bytes]:
        server, url = self.server, urlsplit(self.path)
        name, parameters = unquote(url.path).removeprefix("/freshdex/"), dict(parse_qsl(url.query))
        if url.path.endswith("/oauth2/v2.0/token"):
            token = secrets.token_hex(8)
            server.authorizations.add(f"Bearer {token}")
            return 200, {}, json.dumps({"access_token": token, "expires_in": 3600}).encode()
        if self.headers["Authorization"] not in server.authorizations and parameters.get("sig") != SAS_SIGNATURE:
            return create_error(401, "InvalidAuthenticationInfo")
        if parameters.get("comp") == "list":
            return 200, {}, server.list_blobs(parameters.get("prefix", ""), "delimiter" in parameters)
        if parameters.get("comp") == "batch":
            for deleted_name in re.findall(r"DELETE /freshdex/([^\s?]+)", body.decode()):
                server.blobs.pop(deleted_name, None)
            content = b"--batch\r\nContent-ID: 0\r\n\r\nHTTP/1.1 202 Accepted\r\n\r\n\r\n--batch--\r\n"
            return 202, {"Content-Type": "multipart/mixed; boundary=batch"}, content
        headers, content = server.blobs.get(name, ({}, b""))
        if self.command == "GET":
            return (200, headers, content) if headers else create_error(404, "BlobNotFound")
        if self.headers["If-None-Match"] and headers:
            return create_error(409, "BlobAlreadyExists")
        if self.headers["If-Match"] not in (None, headers.get("ETag")):
            return create_error(412, "ConditionNotMet")
        headers = {"ETag": f'"{secrets.token_hex(8)}"', "Last-Modified": formatdate(usegmt=True)}
        server.blobs[name] = headers, body
        return 201, headers, b""

    def answer_request(self) -> None:
        body = self.read_body()
        with self.server.lock:
            status, headers, content = self.create_response(body)
        self.send_response_only(status)
        for name, value in (headers | {"Content-Length": str(len(content))}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = answer_request
