"""Requests to any of an archive's nodes."""

import gzip
import http.client
import ipaddress
import itertools
import json
import math
import random
import ssl
import time
from collections.abc import Mapping, Sequence
from typing import Any
from urllib.parse import SplitResult, quote, urlencode, urlsplit

Document = dict[str, Any]

# A node that takes no connection in this many seconds is passed over.
_CONNECT_TIMEOUT = 3.0
_TEMPORARY = (429, 502, 503, 504)
# These replies come in pieces, and the timeout is for each.
_STREAMS = ("/v1/readings", "/v1/machines")


class LacunaError(Exception):
    """A request that failed. `code` is the API's, or "unavailable" with `status` 0 if no node replied."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(status, code, message)
        self.status, self.code, self.message = status, code, message

    def __str__(self) -> str:
        return f"{self.message} ({self.code})"


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _parse_address(url: str, has_token: bool) -> SplitResult:
    node = urlsplit(url.strip())
    if node.scheme not in ("http", "https") or not node.hostname or node.username or node.query:
        raise ValueError(f"{url!r} is not a node's address: write http://HOST:PORT or https://HOST:PORT")
    if has_token and node.scheme == "http" and not _is_loopback(node.hostname):
        raise ValueError(f"{url} would carry the token in the clear: use https")
    return node


def _refusal(status: int, body: bytes) -> LacunaError:
    try:
        error = json.loads(body)["error"]
        return LacunaError(status, error["code"], error["message"])
    except (ValueError, KeyError, TypeError):  # a proxy, or some other server
        code = "unavailable" if status in _TEMPORARY else "internal"
        return LacunaError(status, code, f"status {status}: {body[:200]!r}; check the address")


class Connection:
    """Takes each request from node to node until one answers. It follows no redirect, which could leak the token."""

    def __init__(
        self, urls: Sequence[str], token: str, ca: str | None, timeout: float, patience: float, user: str
    ) -> None:
        if not urls:
            raise ValueError("no node is named: give an address such as http://127.0.0.1:7700")
        if not all(" " < c <= "~" for c in token):
            raise ValueError("the token holds a space or an unprintable character: give it exactly as it was issued")
        self._nodes = [_parse_address(url, bool(token)) for url in urls]
        random.shuffle(self._nodes)
        self._tls = ssl.create_default_context(cafile=ca)
        # A node takes a client that names no protocol for a producer, whose handshake waits behind any crowd.
        self._tls.set_alpn_protocols(["http/1.1"])
        self._timeout, self._patience = timeout, patience
        self._headers = {"Accept-Encoding": "gzip", "Content-Type": "application/x-www-form-urlencoded"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        if user:
            self._headers["Lacuna-User"] = quote(user)

    def ask(self, method: str, path: str, parameters: Mapping[str, str]) -> Document:
        """Returns the reply to a request that changes nothing, and so may be repeated."""
        deadline = time.monotonic() + self._patience
        for attempt in itertools.count():
            untrusted = 0
            for node in self._nodes:
                try:
                    status, body = self._exchange(node, method, path, urlencode(parameters))
                except ssl.SSLCertVerificationError as error:
                    message = f"{node.geturl()}: {error.verify_message}: give the cluster's ca.pem as ca"
                    failure, untrusted = LacunaError(0, "unavailable", message), untrusted + 1
                    continue
                except (OSError, EOFError, http.client.HTTPException) as error:
                    failure = LacunaError(0, "unavailable", f"{node.geturl()}: {error}: check the address")
                    continue
                if status == 200:
                    self._nodes = [node, *(other for other in self._nodes if other != node)]
                    document: Document = json.loads(body)
                    return document
                failure = _refusal(status, body)
                if status not in _TEMPORARY:
                    raise failure
                if status == 429:  # the others are as busy, so the next is asked only after a pause
                    self._nodes = [*(other for other in self._nodes if other != node), node]
                    break
            pause = min(2**attempt, 8) * random.uniform(1, 1.25)  # the archive's Retry-After is a second
            if untrusted == len(self._nodes) or time.monotonic() + pause > deadline:
                break
            time.sleep(pause)
        raise failure

    def _exchange(self, node: SplitResult, method: str, path: str, form: str) -> tuple[int, bytes]:
        link: http.client.HTTPConnection
        if node.scheme == "https":
            link = http.client.HTTPSConnection(node.netloc, timeout=_CONNECT_TIMEOUT, context=self._tls)
        else:
            link = http.client.HTTPConnection(node.netloc, timeout=_CONNECT_TIMEOUT)
        headers = dict(self._headers)
        if self._timeout and path not in _STREAMS:
            headers["Lacuna-Timeout"] = str(math.ceil(self._timeout * 1000))
        try:
            link.connect()
            link.sock.settimeout(self._timeout)
            target = node.path.rstrip("/") + path
            if method == "GET":
                link.request(method, f"{target}?{form}", headers=headers)
            else:
                link.request(method, target, form, headers)
            reply = link.getresponse()
            body = reply.read()  # raises if the reply breaks off, so a part never passes for the whole
            return reply.status, gzip.decompress(body) if reply.getheader("Content-Encoding") == "gzip" else body
        finally:
            link.close()
