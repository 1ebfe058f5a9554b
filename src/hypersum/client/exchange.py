"""One request of an upload to one node, on a blocking socket, which moves bytes at the cipher's speed.

A node that has a request sends a byte twice a second until it replies. So silence means a paused node or
a cut link, however slow the link is and however long the work takes.
"""

import fcntl
import socket
import termios
from collections.abc import Callable, Iterable
from contextlib import suppress
from http.client import HTTPSConnection

import msgspec

from hypersum.client.transport import Transport, Unreachable, check, network_errors, read_body
from hypersum.protocol.api import DISK_HEADER
from hypersum.protocol.stripes import Bytes
from hypersum.protocol.uploads import unwrap


class Exchange:
    def __init__(self, transport: Transport, endpoint: str, silence_s: float) -> None:
        self._transport, self._silence_s = transport, silence_s
        self._disk, _, self._address = endpoint.rpartition("@")
        self._connection: HTTPSConnection | None = None
        self._cancelled = False

    def cancel(self) -> None:
        """Make `run` fail soon. Any thread may call this."""
        self._cancelled = True
        if (connection := self._connection) and (link := connection.sock):
            with suppress(OSError):
                socket.socket.shutdown(link, socket.SHUT_RDWR)  # Beneath TLS, which is another thread's.

    def run(
        self, method: str, path: str, size: int, chunks: Iterable[Bytes], on_written: Callable[[], None]
    ) -> msgspec.Raw:
        connection = self._connection = self._transport.take(self._address, self._silence_s)
        try:
            if self._cancelled:
                raise Unreachable(f"{self._address}: no longer wanted")
            headers = {**self._transport.headers, "Content-Length": str(size), DISK_HEADER: self._disk}
            with network_errors(self._address):
                connection.request(method, path, headers=headers)
                # TLS writes 16 KiB at a time, and each packet costs both ends as much as a full one.
                connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
            for chunk in chunks:  # Outside `network_errors`, so that a failing disk isn't blamed on the node.
                with network_errors(self._address):
                    _write(connection.sock, chunk)
            with network_errors(self._address):
                connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)
                on_written()
                check(response := connection.getresponse())
                value = unwrap(b"".join(read_body(response)))
        except BaseException:
            connection.close()
            raise
        self._connection = None
        if self._cancelled:
            connection.close()
        self._transport.give_back(self._address, connection)
        return value


def _write(link: socket.socket, chunk: Bytes) -> None:
    view, heard = memoryview(chunk), bytes(4)
    while view:
        try:
            view = view[link.send(view) :]
        except TimeoutError:
            # The node's signs of life wait unread, so their amount shows whether more have come.
            if heard == (heard := fcntl.ioctl(link, termios.FIONREAD, heard)):
                raise
