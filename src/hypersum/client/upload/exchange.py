"""One request of an upload to one node, on a thread of its own, so that bytes move at the cipher's speed.

A node that has a request sends a byte twice a second until it replies. So silence means a paused node or
a cut link, however slow the link is and however long the work takes.
"""

import fcntl
import select
import socket
import ssl
import termios
from collections.abc import Iterable
from contextlib import suppress
from http.client import HTTPSConnection
from math import inf
from time import monotonic, sleep

import msgspec

from hypersum.client.net.transport import Transport, Unreachable, check, network_errors, read_body
from hypersum.client.upload.turns import Turn
from hypersum.protocol.api import DISK_HEADER
from hypersum.protocol.stripes import Bytes
from hypersum.protocol.uploads import ENDING_GAP_S, GAP_SHARE, PAD, STEP, EndUpload, unwrap

LISTEN_S = 0.25


class Exchange:
    def __init__(
        self, transport: Transport, endpoint: str, silence_s: float, turn: Turn | None = None
    ) -> None:
        self._transport, self._silence_s, self._turn = transport, silence_s, turn or Turn()
        self._disk, _, self._address = endpoint.rpartition("@")
        self._connection: HTTPSConnection | None = None
        self._cancelled = False
        self.steps = 0  # That its node has told of.

    def cancel(self) -> None:
        """Make `run` fail soon. Any thread may call this."""
        self._cancelled = True
        if (connection := self._connection) and (link := connection.sock):
            with suppress(OSError):
                socket.socket.shutdown(link, socket.SHUT_RDWR)  # Beneath TLS, which is another thread's.

    def run(self, method: str, path: str, size: int, chunks: Iterable[Bytes]) -> msgspec.Raw:
        link, heard_s = self._transport.link, monotonic()
        try:
            connection = self._connection = self._transport.take(self._address, self._silence_s)
            link.note_gap(monotonic() - heard_s, monotonic())
            if self._cancelled:
                raise Unreachable(f"{self._address}: no longer wanted")
            headers = {**self._transport.headers, "Content-Length": str(size), DISK_HEADER: self._disk}
            with network_errors(self._address):
                connection.request(method, path, headers=headers)
                # TLS writes 16 KiB at a time, and each packet costs both ends as much as a full one.
                connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
                connection.sock.setblocking(False)
            if link.is_far:  # Linux's usual choice takes each lost packet for a full link.
                with suppress(OSError):  # Its module isn't loaded.
                    connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
            try:
                for chunk in chunks:  # Outside `network_errors`, so a failing disk isn't blamed on the node.
                    with network_errors(self._address):
                        self._write(connection.sock, chunk)
            finally:
                self._turn.stand_aside()
            with network_errors(self._address):
                (sock := connection.sock).settimeout(self._silence_s)
                connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)
                heard_s, parts = monotonic(), list[bytes]()
                began_s, gap_s = heard_s, 0.0  # A silence that the node may keep on purpose.
                check(response := connection.getresponse())
                for part in read_body(response):
                    link.note_gap(monotonic() - heard_s - gap_s, heard_s := monotonic())
                    link.heard_s = heard_s
                    reply = part if parts else part.lstrip(PAD + STEP)
                    self.steps += part.count(STEP, 0, len(part) - len(reply))
                    if reply:
                        parts.append(reply)
                    elif path == EndUpload.route():
                        gap_s = min(ENDING_GAP_S, GAP_SHARE * (heard_s - began_s))
                        sock.settimeout(self._silence_s + gap_s)
                value = unwrap(b"".join(parts))
        except BaseException as error:
            if isinstance(error.__cause__, TimeoutError):  # The next to fall silent gets a little longer.
                link.note_gap(0.7 * self._silence_s, monotonic())
            if self._connection:
                self._connection.close()
                if isinstance(error, Unreachable) and not self._cancelled:
                    self._transport.note_broken(self._connection)
            raise
        self._connection = None
        if self._cancelled:
            connection.close()
        self._transport.give_back(self._address, connection)
        return value

    def _write(self, link: socket.socket, chunk: Bytes) -> None:
        view, shared = memoryview(chunk), self._transport.link
        self._turn.wait()
        while view:
            try:
                view = view[(sent := link.send(view)) :]
                if shared.max_bytes_per_s < inf and (pause_s := shared.pause_s(sent, monotonic())):
                    sleep(pause_s)
            except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
                self._turn.stand_aside()
                self._await_room(link)
                self._turn.wait()

    def _await_room(self, link: socket.socket) -> None:
        """The node's signs of life wait unread, so their amount shows whether more have come."""
        (poll := select.poll()).register(link, select.POLLOUT)
        heard, heard_s = b"", 0.0
        while not poll.poll(1000 * LISTEN_S):
            if heard != (heard := fcntl.ioctl(link, termios.FIONREAD, bytes(4))):
                heard_s = monotonic() - LISTEN_S * (not heard_s)
            if monotonic() - heard_s >= self._silence_s:
                raise TimeoutError("timed out")
