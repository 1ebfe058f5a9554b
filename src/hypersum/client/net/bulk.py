"""Reads a large reply straight into one buffer, at half the usual cost (journal/reading-through.md).

TLS gives 16 KiB at a time, and each read lets go of the interpreter's lock. Threads that read side by side
spend most of their time passing that on. So they take turns here, and each waits for the network out of turn.
"""

import select
import ssl
from collections.abc import Iterator
from contextlib import suppress
from http.client import HTTPResponse, IncompleteRead

from hypersum.forks import Lock
from hypersum.store.direct import aligned

_turn = Lock()


def read_whole(link: ssl.SSLSocket, response: HTTPResponse) -> Iterator[memoryview]:
    """Yield all that has come so far, whenever there is more. The reply must state its length."""
    size, timeout_s = response.length or 0, link.gettimeout() or 0
    body, at = aligned(size)[:size], len(first := response.read1(size))  # That empties the response's buffer.
    body[:at] = first
    (waiting := select.poll()).register(link, select.POLLIN)
    link.setblocking(False)
    while at < size:
        if not (link.pending() or waiting.poll(1000 * timeout_s)):
            raise TimeoutError("timed out")
        with _turn, suppress(ssl.SSLWantReadError):
            while at < size:
                if not (count := link.recv_into(body[at:])):
                    raise IncompleteRead(b"", size - at)
                at += count
        yield body[:at]
    response.close()
    yield body
