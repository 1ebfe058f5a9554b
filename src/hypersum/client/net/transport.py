"""Pooled TLS connections to nodes. Every failure comes out as one of the classes in `errors`."""

import encodings.idna  # noqa: F401  # Or else a thread would import it, perhaps during a fork.
import os
import re
import socket
import ssl
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from http.client import HTTPException, HTTPResponse, HTTPSConnection, IncompleteRead
from typing import Any

import msgspec
import zstandard

from hypersum.client.net.link import Link
from hypersum.client.net.proxies import Proxies
from hypersum.errors import Denied, HypersumError, Unavailable, from_status
from hypersum.forks import await_this_thread, per_process
from hypersum.protocol.api import needs_whole_token
from hypersum.protocol.config import ClientConfig, host_of
from hypersum.protocol.tokens import limited_form

READ_BYTES = 1 << 20
MAX_IDLE = 128  # Connections. Each takes 0.3 to 1 MiB of its node, and a thousand senders may use that node.
_RTT_AT = 148  # Of `tcpi_min_rtt` in Linux's `struct tcp_info`.
_HAS_EXPIRED = 10  # Among the results of OpenSSL's checks of a certificate.


class Unreachable(Unavailable):
    """No reply came, as opposed to a reply that says to wait."""


class Untrusted(HypersumError):
    """A node's certificate has expired, or is another cluster's."""


class Failure(msgspec.Struct):
    error: str
    status: int = 400
    code: str = ""


@contextmanager
def network_errors(address: str) -> Iterator[None]:
    try:
        yield
    except ssl.SSLCertVerificationError as error:
        advice = "check that the client file is this cluster's"
        if error.verify_code == _HAS_EXPIRED:
            advice = "unless this machine's clock is wrong, that one needs `hypersum cluster enroll` again"
        raise Untrusted(f"{address}: {error.verify_message}: {advice}") from error
    except (OSError, HTTPException) as error:
        raise Unreachable(f"{address}: {getattr(error, 'strerror', None) or error}") from error


def least_round_trip_s(link: socket.socket) -> float:
    info = link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _RTT_AT + 4)
    return int.from_bytes(info[_RTT_AT:], sys.byteorder) / 1e6


def check(response: HTTPResponse) -> None:
    """Raise the error that a reply reports."""
    if response.status == 200:
        return
    try:
        failure = msgspec.json.decode(response.read(), type=Failure)
    except msgspec.DecodeError:
        failure = Failure(f"HTTP {response.status} {response.reason}")
    raise from_status(
        Denied.status if response.status == 401 else response.status, failure.error, failure.code
    )


def read_body(response: HTTPResponse) -> Iterator[bytes]:
    """Yield the body as it arrives."""
    is_packed = response.getheader("Content-Encoding") == "zstd"
    unpack = zstandard.ZstdDecompressor().decompressobj().decompress if is_packed else bytes
    while chunk := response.read1(READ_BYTES):
        yield unpack(chunk)
    # http.client reports a missing chunk, but not a body shorter than its Content-Length.
    if response.length:
        raise IncompleteRead(b"", response.length)
    response.close()


class Transport:
    """Thread-safe: a connection belongs to one thread from `take` until `give_back`."""

    def __init__(self, config: ClientConfig) -> None:
        if not [host_of(address) for address in config.addresses]:
            raise ValueError("`addresses` must list at least one node")
        if not re.fullmatch(r"[!-~]+", config.token):
            raise Denied("the token is malformed: give it as `hypersum token create` printed it")
        self.cluster = config.ca_certificate  # No two clusters have the same.
        self.headers = {"Authorization": f"Bearer {limited_form(config.token)}", "Accept-Encoding": "zstd"}
        self._admin_headers = {"Authorization": f"Bearer {config.token}"}
        self._proxies = Proxies(config.proxy) if config.proxy else None
        await_this_thread()
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        # Some systems prefer P-384, which makes a handshake five times dearer at both ends.
        self._context.set_ecdh_curve("prime256v1")
        try:
            self._context.load_verify_locations(cadata=config.ca_certificate)
        except (ssl.SSLError, TypeError, ValueError) as error:
            raise ValueError("`ca_certificate` must be the text of the cluster's ca.pem") from error
        per_process(self, Transport._start_pool)

    def _start_pool(self) -> None:
        self.link = Link(len(os.sched_getaffinity(0)))
        self.leasing, self.renewing = threading.Lock(), threading.Lock()
        self.unanswered: Unreachable | None = None  # The latest call for a lease that no node answered.
        self._idle: dict[HTTPSConnection, str] = {}  # With their addresses, the longest unused first.

    def connect(self, address: str, timeout_s: float) -> HTTPSConnection:
        """Return a new connection. A paused node accepts one, but never ends the handshake."""
        await_this_thread()
        with network_errors(address):
            if self._proxies:
                connection = self._proxies.connect(address, timeout_s, self._context)
            else:
                connection = HTTPSConnection(address, timeout=timeout_s, context=self._context)
                connection.connect()
            round_trip_s = least_round_trip_s(connection.sock)
        self.link.round_trip_s = min(self.link.round_trip_s or round_trip_s, round_trip_s)
        return connection

    def take(self, address: str, timeout_s: float) -> HTTPSConnection:
        await_this_thread()
        for connection, own in reversed(self._idle.copy().items()):
            if own == address and self._idle.pop(connection, ""):  # Unless another thread has taken it.
                if _still_open(connection):
                    connection.sock.settimeout(timeout_s)
                    return connection
                connection.close()
        return self.connect(address, timeout_s)

    def give_back(self, address: str, connection: HTTPSConnection) -> None:
        if connection.sock is not None:
            self._idle[connection] = address
            self.close(keep=MAX_IDLE)

    def note_broken(self, connection: HTTPSConnection) -> None:
        if self._proxies:
            self._proxies.suspect(connection)

    def stream(
        self,
        address: str,
        path: str,
        body: bytes | None,
        timeout_s: float,
        on_connect: Callable[[], None],
        read: Callable[[Any, HTTPResponse], Iterator[Any]] = lambda _, response: read_body(response),
    ) -> Iterator[bytes]:
        """POST `body`, or GET if there is none, and yield the reply's body."""
        connection = self.take(address, timeout_s)
        waiting = self._proxies.waiting_for(connection) if self._proxies else nullcontext()
        try:
            with network_errors(address), waiting:
                on_connect()
                method = "GET" if body is None else "POST"
                headers = self._admin_headers if needs_whole_token(method, path) else self.headers
                connection.request(method, path, body, headers)
                link, response = connection.sock, connection.getresponse()
                check(response)
                yield from read(link, response)
        except BaseException as error:
            if isinstance(error, Unreachable):
                self.note_broken(connection)
            # Senders that are told to wait would otherwise cost a handshake each time they ask.
            if isinstance(error, Unreachable) or not isinstance(error, Unavailable):
                connection.close()
            raise
        finally:
            self.give_back(address, connection)

    def close(self, keep: int = 0) -> None:
        """Close the idle connections, but for so many of the latest."""
        for connection in list(self._idle)[: -keep or None]:
            if self._idle.pop(connection, None):
                connection.close()


def _still_open(connection: HTTPSConnection) -> bool:
    connection.sock.setblocking(False)
    try:
        connection.sock.recv(1)
    except OSError as error:
        return isinstance(error, ssl.SSLWantReadError)
    return False
