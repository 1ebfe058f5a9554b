"""The wire and the catalog, in memory. Messages are really encoded, and may be late, lost or doubled."""

import asyncio
import random
from collections import Counter
from itertools import accumulate
from types import SimpleNamespace

from aiohttp import ClientConnectionError

from hypersum.errors import Unavailable
from hypersum.node.transport import KEEPALIVE_S, Peers, as_error, peer_route
from hypersum.plan import records
from hypersum.store.catalog import HEAD, SEAL_BYTES, sealed_puts, unseal

CATALOG = "catalog"
CATALOG_TIMEOUT_S = 1.0
_END = object()


class Network:
    def __init__(self):
        self.hosts = {}  # By address: anything with a `process`, and `serve(method, route, body)`.
        self.cut = set()  # (sender, receiver) pairs between which nothing passes.
        self.late = self.lost = self.doubled = 0.0  # Chances, for each message.
        self.tally = Counter()

    def happens(self, kind):
        if happened := random.random() < getattr(self, kind):
            self.tally[kind] += 1
        return happened

    def delay_s(self):
        return random.uniform(0, 4) if self.happens("late") else random.uniform(0.0002, 0.003)

    def note(self, sender, receiver, route, size):
        """Called for each request and each reply."""

    def request(self, sender, address, method, route, body, disk=""):
        """Return a queue that gets the reply's chunks, and a function that hangs up."""
        loop, inbox, host = asyncio.get_running_loop(), asyncio.Queue(), self.hosts.get(address)
        if (sender, address) in self.cut or (host and host.process.dead and host.silent):
            return inbox, lambda: None
        if not host or host.process.dead:
            loop.call_later(self.delay_s(), inbox.put_nowait, ClientConnectionError("refused"))
            return inbox, lambda: None
        self.note(sender, address, route, len(body))

        def send(item):
            if (address, sender) not in self.cut:
                inbox.put_nowait(item)

        def pad():
            if not serving.done():
                send(b"")
                loop.call_later(KEEPALIVE_S, pad)

        async def serve(send):
            await asyncio.sleep(self.delay_s())
            try:
                if disk and host.disk not in (None, disk):
                    raise Unavailable("another disk answers here")
                reply = [await host.serve(method, route, body), _END]
                self.note(address, sender, route, len(reply[0]))
            except Exception as error:
                reply = [as_error(error)]
            await asyncio.sleep(self.delay_s())
            for item in [ClientConnectionError("reset")] if self.happens("lost") else reply:
                send(item)

        serving = host.process.spawn(serve(send))
        loop.call_later(KEEPALIVE_S, pad, context=host.process.context)
        if self.happens("doubled"):
            loop.call_later(random.uniform(0, 8), lambda: host.process.spawn(serve(lambda _: None)))
        host.inboxes[inbox] = None

        def hang_up():
            del host.inboxes[inbox]
            if not serving.done() and (sender, address) not in self.cut:
                loop.call_later(self.delay_s(), serving.cancel, context=host.process.context)

        return inbox, hang_up


class Host:
    """Answers the calls that it has handlers for, as a node's routes do."""

    def __init__(self, process, handlers, disk=None):
        self.process, self.handlers, self.disk = process, handlers, disk
        self.silent, self.inboxes = False, {}
        self._kinds = {peer_route(kind): kind for kind in handlers}

    async def serve(self, method, route, body):
        kind = self._kinds[route]
        return records.encode((200, await self.handlers[kind](records.decode(body, kind))))

    def kill(self, *, silent):
        """A killed program's connections are reset. A machine without power says nothing."""
        self.process.dead, self.silent = True, silent
        for inbox in () if silent else self.inboxes:
            inbox.put_nowait(ClientConnectionError("reset"))


class MemoryPeers(Peers):
    """The real timeouts and encoding, over a `Network`."""

    def __init__(self, network, address, handlers):
        super().__init__(address, "", None, handlers)
        self._network = network
        self._session = SimpleNamespace(close=lambda: asyncio.sleep(0))

    async def exchange(self, line, method, route, body=None):
        if hasattr(body, "__aiter__"):
            body = b"".join([bytes(chunk) async for chunk in body])
        inbox, hang_up = self._network.request(
            self._address, line.address, method, route, body or b"", line.disk
        )
        try:
            while (item := await inbox.get()) is not _END:
                if isinstance(item, Exception):
                    raise item
                line.heard()
                yield item
        finally:
            hang_up()


class Records:
    """What the catalog holds. `on_commit` sees each change at the moment that it counts."""

    def __init__(self, process):
        self.process, self.sealed = process, {}
        self.on_commit = lambda puts: None

    def get(self, key):
        return unseal(key.encode(), self.sealed[key.encode()])[1] if key.encode() in self.sealed else None

    def under(self, prefix):
        start = prefix.encode()
        return sorted(pair for pair in self.sealed.items() if pair[0].startswith(start))

    def commit(self, old_head, new_head, sealed, deletes):
        if self.get(HEAD) == old_head:
            # A key that ends in a slash starts no other, which saves a scan for each upload's lease.
            encoded = map(str.encode, deletes)
            prefixes = tuple(p for p in encoded if not (p.endswith(b"/") and self.sealed.pop(p, None)))
            for key in [key for key in self.sealed if key.startswith(prefixes)] if prefixes else ():
                del self.sealed[key]
            self.sealed.update(sealed)
            self.on_commit(dict(unseal(*pair) for pair in sealed))
        return self.get(HEAD) == new_head


class MemoryCatalog:
    """One node's connection to the `Records`. A commit may take effect after its caller has given up."""

    def __init__(self, network, address, stored):
        self._network, self._address, self._stored = network, address, stored

    async def _call(self, function):
        network = self._network

        async def serve():
            await asyncio.sleep(network.delay_s())
            result = function()
            await asyncio.sleep(network.delay_s())
            return result

        if (self._address, CATALOG) in network.cut:
            await asyncio.sleep(CATALOG_TIMEOUT_S)
        else:
            done, _ = await asyncio.wait([self._stored.process.spawn(serve())], timeout=CATALOG_TIMEOUT_S)
            if done and not network.happens("lost") and (CATALOG, self._address) not in network.cut:
                return done.pop().result()
        raise Unavailable("the catalog doesn't answer")

    async def read(self, prefix):
        pairs = await self._call(lambda: self._stored.under(prefix))
        self._network.note(self._address, CATALOG, "read", len(prefix))
        self._network.note(CATALOG, self._address, "read", sum(len(k) + len(v) for k, v in pairs))
        return dict(unseal(*pair) for pair in pairs)

    async def read_from(self, start, enough_bytes):
        def page():
            pairs = [pair for pair in self._stored.under("") if pair[0] >= start.encode()]
            before = accumulate((len(key) + len(value) - SEAL_BYTES for key, value in pairs), initial=0)
            return [pair for pair, size in zip(pairs, before, strict=False) if size < enough_bytes]

        pairs = await self._call(page)
        self._network.note(self._address, CATALOG, "read", len(start))
        self._network.note(CATALOG, self._address, "read", sum(len(k) + len(v) for k, v in pairs))
        return dict(unseal(*pair) for pair in pairs)

    async def commit(self, *, old_head, new_head, puts, deletes):
        sealed = sealed_puts(new_head, puts, deletes)
        self._network.note(self._address, CATALOG, "commit", sum(len(k) + len(v) for k, v in sealed))
        return await self._call(lambda: self._stored.commit(old_head, new_head, sealed, deletes))

    def pass_over(self):
        pass

    async def close(self):
        pass
