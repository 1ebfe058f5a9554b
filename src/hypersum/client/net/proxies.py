"""Reaches nodes through stock HTTP proxies, by CONNECT. TLS ends at the node, so a proxy sees no token."""

import random
import ssl
from collections.abc import Sequence
from http.client import HTTPException, HTTPSConnection
from time import monotonic

from hypersum.errors import HypersumError
from hypersum.protocol.config import host_of

FAILOVER_S = 5.0  # The longest wait for one proxy while there is another to try.
SUSPECT_S = 60.0  # One that has failed is tried last for so long.


class Proxies:
    def __init__(self, named: str | Sequence[str]) -> None:
        names = [named] if isinstance(named, str) else random.sample(named, len(named))
        self._addresses = [name.removeprefix("http://").removesuffix("/") for name in names]
        try:
            list(map(host_of, self._addresses))
        except HypersumError:
            raise HypersumError("each `proxy` must be HOST:PORT, of a proxy that speaks plain HTTP") from None
        self._suspect_until_s: dict[str, float] = {}
        self._waited_for: list[str] = []  # A silent proxy gathers entries here, so later tries avoid it.

    def connect(self, address: str, timeout_s: float, context: ssl.SSLContext) -> HTTPSConnection:
        """Return a connection to a node, through the first proxy that gives one."""
        now_s, causes = monotonic(), []

        def rank(proxy: str) -> tuple[float, int]:
            return max(self._suspect_until_s.get(proxy, 0), now_s), self._waited_for.count(proxy)

        for proxy in (order := sorted(self._addresses, key=rank)):
            wait_s = timeout_s if proxy == order[-1] else min(timeout_s, FAILOVER_S)
            connection = HTTPSConnection(proxy, timeout=wait_s, context=context)
            connection.set_tunnel(address)
            self._waited_for.append(proxy)
            try:
                connection.connect()
            except ssl.SSLCertVerificationError:
                raise
            except (OSError, HTTPException) as error:
                connection.close()
                self._suspect_until_s[proxy] = monotonic() + SUSPECT_S
                causes.append(f"through the proxy {proxy}: {getattr(error, 'strerror', None) or error}")
            else:
                self._suspect_until_s.pop(proxy, None)
                connection.sock.settimeout(timeout_s)
                return connection
            finally:
                self._waited_for.remove(proxy)
        raise OSError(", and ".join(sorted(causes)))
