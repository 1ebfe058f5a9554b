"""Reaches nodes through stock HTTP proxies, by CONNECT. TLS ends at the node, so a proxy sees no token."""

import random
import socket
import ssl
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from http.client import HTTPException, HTTPResponse, HTTPSConnection
from time import monotonic

from hypersum.errors import HypersumError
from hypersum.protocol.config import host_of

FAILOVER_S = 5.0  # The longest wait for one proxy while there is another to try.
SUSPECT_S = 60.0  # One that has failed is tried last for so long.


class _Tunnel(HTTPSConnection):
    """Python 3.11's `set_tunnel` drops the brackets of an IPv6 address."""

    def __init__(self, address: str, proxy: str, timeout_s: float, context: ssl.SSLContext) -> None:
        super().__init__(address, timeout=timeout_s, context=context)
        self._request, self._tls = f"CONNECT {address} HTTP/1.0\r\n\r\n".encode(), context
        self.proxy = proxy

    def connect(self) -> None:
        host, port = host_of(self.proxy).strip("[]"), int(self.proxy.rpartition(":")[2])
        self.sock = socket.create_connection((host, port), self.timeout)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sock.sendall(self._request)
        with HTTPResponse(self.sock, method="CONNECT") as reply:
            reply.begin()
        if reply.status != 200:
            raise OSError(f"Tunnel connection failed: {reply.status} {reply.reason}")
        self.sock = self._tls.wrap_socket(self.sock, server_hostname=self.host)


def addresses_of(named: str | Sequence[str]) -> list[str]:
    """Return the HOST:PORT of each proxy that a client file names, in any order."""
    names = [named] if isinstance(named, str) else random.sample(named, len(named))
    addresses = [name.removeprefix("http://").removesuffix("/") for name in names]
    try:
        list(map(host_of, addresses))
    except HypersumError:
        raise HypersumError("each `proxy` must be HOST:PORT, of a proxy that speaks plain HTTP") from None
    return addresses


class Proxies:
    def __init__(self, named: str | Sequence[str]) -> None:
        self._addresses = addresses_of(named)
        self._suspect_until_s: dict[str, float] = {}
        self._waited_for: list[str] = []  # A silent proxy gathers entries here, so later tries avoid it.

    def suspect(self, failed: HTTPSConnection) -> None:
        """Its node may be at fault instead, but then another proxy is no worse."""
        assert isinstance(failed, _Tunnel)
        self._suspect_until_s[failed.proxy] = monotonic() + SUSPECT_S

    @contextmanager
    def waiting_for(self, connection: HTTPSConnection) -> Iterator[None]:
        assert isinstance(connection, _Tunnel)
        self._waited_for.append(connection.proxy)
        try:
            yield
        finally:
            self._waited_for.remove(connection.proxy)

    def connect(self, address: str, timeout_s: float, context: ssl.SSLContext) -> HTTPSConnection:
        """Return a connection to a node, through the first proxy that gives one."""
        now_s, causes, untrusted = monotonic(), [], []

        def rank(proxy: str) -> tuple[float, int]:
            return max(self._suspect_until_s.get(proxy, 0), now_s), self._waited_for.count(proxy)

        for proxy in (order := sorted(self._addresses, key=rank)):
            wait_s = timeout_s if proxy == order[-1] else min(timeout_s, FAILOVER_S)
            connection = _Tunnel(address, proxy, wait_s, context)
            try:
                with self.waiting_for(connection):
                    connection.connect()
            except (OSError, HTTPException) as error:
                connection.close()
                self.suspect(connection)
                cause = getattr(error, "verify_message", None) or getattr(error, "strerror", None) or error
                causes.append(f"through the proxy {proxy}: {cause}")
                if isinstance(error, ssl.SSLCertVerificationError):
                    untrusted.append(error)
            else:
                if self._suspect_until_s.get(proxy, 0) < now_s + SUSPECT_S:  # Or it has failed meanwhile.
                    self._suspect_until_s.pop(proxy, None)
                connection.sock.settimeout(timeout_s)
                return connection
        message = ", and ".join(sorted(causes))
        if len(untrusted) < len(order):  # One that inspects TLS says nothing of those that may come back.
            raise OSError(message)
        untrusted[0].verify_message = message
        raise untrusted[0]
