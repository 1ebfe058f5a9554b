"""The connections that a node keeps open to others. journal/thousand-machines.md has the figures."""

from functools import partial
from typing import Any

import aiohttp
from aiohttp.client_proto import ResponseHandler
from aiohttp.connector import Connection

from hypersum.node import memory

MOST_IDLE = 256  # Each takes about 400 KiB at both ends. A close on 1,000 nodes uses about half as many.


class Pool(aiohttp.TCPConnector):
    """Keeps only the most recently used idle connections. aiohttp keeps all that a burst has opened."""

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self._idle: dict[ResponseHandler, None] = {}  # The longest idle comes first.

    async def connect(self, *arguments: Any, **options: Any) -> Connection:
        connection = await super().connect(*arguments, **options)
        link = connection.protocol
        assert link is not None
        self._idle.pop(link, None)
        memory.connections.add(link)
        connection.add_callback(partial(self._on_released, link))
        return connection

    def _on_released(self, link: ResponseHandler) -> None:
        self._idle[link] = None
        if len(self._idle) > MOST_IDLE:
            self._idle = {kept: None for kept in self._idle if kept.is_connected()}
        if len(self._idle) > MOST_IDLE:
            del self._idle[oldest := next(iter(self._idle))]
            oldest.abort()
