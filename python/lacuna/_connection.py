"""Requests to any of an archive's nodes."""

import contextlib
import gzip
import http.client
import ipaddress
import itertools
import json
import math
import random
import re
import socket
import ssl
import threading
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
_UNITS = {"ms": 1, "s": 1000, "m": 60_000, "h": 3_600_000, "d": 86_400_000}
_DURATION = re.compile(r"(\d+)(ms|s|m|h|d)")
# While a node holds a question that waits, it is asked this often, in seconds, whether it still answers.
_PROBE_EVERY = 5.0
# What a node says that is yet to be upgraded, so that another may serve the request.
_PREDATES = re.compile(r'unknown parameter "(tolerance|wait)"|there is nothing at "/v1/top"|\w+: "settled.*write Unix')


def milliseconds(duration: str) -> int:
    return sum(int(n) * _UNITS[unit] for n, unit in _DURATION.findall(duration))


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
    if node.scheme not in ("http", "https") or not node.hostname or "@" in node.netloc or node.query:
        raise ValueError(  # any part of the URL may be a secret
            "a URL is not a node's address: write http://HOST:PORT or https://HOST:PORT, "
            "without a user, password or query"
        )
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

    def ask(self, method: str, path: str, parameters: Mapping[str, str], sent: Document | None = None) -> Document:
        """Returns the reply to a request that may be repeated. It has parameters, or else a document to be sent."""
        deadline = time.monotonic() + self._patience
        waited_out = time.monotonic() + milliseconds(parameters.get("wait", "")) / 1000
        for attempt in itertools.count():
            hopeless = 0
            for node in self._nodes:
                began = time.monotonic()
                wait = max(waited_out - began, 0)
                try:
                    status, body = self._exchange(node, method, path, urlencode(parameters), wait, sent)
                except ssl.SSLCertVerificationError as error:
                    message = f"{node.geturl()}: {error.verify_message}: give the cluster's ca.pem as ca"
                    failure, hopeless = LacunaError(0, "unavailable", message), hopeless + 1
                    continue
                except (OSError, EOFError, http.client.HTTPException) as error:
                    failure = LacunaError(0, "unavailable", f"{node.geturl()}: {error}: check the address")
                    continue
                finally:
                    if wait and time.monotonic() - began > 1:  # it was held: the next node gets what is left
                        left = max(waited_out - time.monotonic(), 0)
                        parameters = {**parameters, "wait": f"{round(left * 1000)}ms"}
                        deadline = time.monotonic() + self._patience
                if status == 200:
                    self._nodes = [node, *(other for other in self._nodes if other != node)]
                    document: Document = json.loads(body)
                    return document
                failure = _refusal(status, body)
                if _PREDATES.match(failure.message):
                    hopeless += 1
                elif status not in _TEMPORARY:
                    raise failure
                if status == 429:  # the others are as busy, so the next is asked only after a pause
                    self._nodes = [*(other for other in self._nodes if other != node), node]
                    break
            pause = min(2**attempt, 8) * random.uniform(1, 1.25)  # the archive's Retry-After is a second
            if hopeless == len(self._nodes) or time.monotonic() + pause > deadline:
                break
            time.sleep(pause)
        raise failure

    def _link(self, node: SplitResult) -> http.client.HTTPConnection:
        if node.scheme == "https":
            return http.client.HTTPSConnection(node.netloc, timeout=_CONNECT_TIMEOUT, context=self._tls)
        return http.client.HTTPConnection(node.netloc, timeout=_CONNECT_TIMEOUT)

    def _hang_up_if_silent(self, node: SplitResult, waiting: socket.socket, done: threading.Event) -> None:
        """Tells a node that holds a question from one that is frozen or gone."""
        while not done.wait(_PROBE_EVERY):
            try:
                with contextlib.closing(self._link(node)) as probe:
                    probe.request("GET", node.path.rstrip("/") + "/v1/ready")
                    probe.getresponse().read()
            except (OSError, http.client.HTTPException):
                with contextlib.suppress(OSError):  # it may just have been closed
                    socket.socket.shutdown(waiting, socket.SHUT_RDWR)  # beneath TLS, which the other thread is in
                return

    def _exchange(
        self, node: SplitResult, method: str, path: str, form: str, wait: float, sent: Document | None
    ) -> tuple[int, bytes]:
        link, headers, done = self._link(node), dict(self._headers), threading.Event()
        timeout = self._timeout and self._timeout + wait
        if timeout and path not in _STREAMS:
            headers["Lacuna-Timeout"] = str(math.ceil(timeout * 1000))
        try:
            link.connect()
            link.sock.settimeout(timeout)
            if wait:
                threading.Thread(target=self._hang_up_if_silent, args=(node, link.sock, done), daemon=True).start()
            target = node.path.rstrip("/") + path
            if method == "GET":
                link.request(method, f"{target}?{form}", headers=headers)
            elif sent is not None:
                link.request(method, target, json.dumps(sent), {**headers, "Content-Type": "application/json"})
            else:
                link.request(method, target, form, headers)
            reply = link.getresponse()
            body = reply.read()  # raises if the reply breaks off, so a part never passes for the whole
            return reply.status, gzip.decompress(body) if reply.getheader("Content-Encoding") == "gzip" else body
        finally:
            done.set()
            link.close()
