"""One attempt to upload a capture to one node.

The socket never blocks, so the attempt notices a reply that comes before the body is sent, and
leaves a node that has stopped. Only a complete body can be acknowledged: any failure here closes
the connection short of its Content-Length or its last chunk.
"""

import select
import socket
import ssl
import threading
from collections.abc import Callable, Iterator
from http.client import HTTPResponse
from time import monotonic

from hypersum.client.bodies import Body
from hypersum.client.transport import Transport, Unreachable, check, network_errors
from hypersum.errors import HypersumError

HANDSHAKE_S = 3.0
STALL_S = 0.5  # Without progress, before the node is probed.
PROBE_S = 1.0
LEAVE_S = 2.5  # For a node that answers no probe, and that the cluster misses too.
CUT_OFF_S = 15.0  # For one that the cluster still hears.
BUSY_S = 600.0  # For a node that answers probes.
TICK_S = 0.1
KEEPALIVE_S = 2


class Transfer:
    def __init__(self, transport: Transport, address: str, is_missed: Callable[[str], bool]) -> None:
        self._transport, self._address, self._is_missed = transport, address, is_missed
        self._connection = transport.take(address, HANDSHAKE_S)
        self._socket = self._connection.sock
        # A machine that lost power has forgotten the connection, and says so only when sent something.
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
        for option in socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL:
            self._socket.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_S)
        self._poll = select.poll()
        self._response: HTTPResponse | None = None
        self._ended = threading.Event()
        self._waiting_since_s: float | None = None  # None while it is the body that we wait for.
        self._reason_to_leave = ""

    def run(self, path: str, body: Body, on_sent: Callable[[int], None]) -> bytes:
        """Return the reply's body. `on_sent` is told how many bytes have gone in all."""
        threading.Thread(target=self._watch_node, daemon=True).start()
        try:
            with network_errors(self._address):
                self._start(path, body.size)
            sent = 0
            # Outside `network_errors`, so that a failing disk isn't blamed on the node.
            for piece in _framed(body):
                with network_errors(self._address):
                    self._write(piece)
                if self._response:
                    break
                on_sent(sent := sent + len(piece))
            complete = self._response is None
            with network_errors(self._address):
                reply = self._finish()
            if not complete:
                self._connection.close()
            self._transport.give_back(self._address, self._connection)
            return reply
        except BaseException:
            self._connection.close()
            raise
        finally:
            self._ended.set()

    def _start(self, path: str, size: int | None) -> None:
        framing = {"Transfer-Encoding": "chunked"} if size is None else {"Content-Length": str(size)}
        self._connection.request("PUT", path, headers=self._transport.headers | framing)
        self._socket.setblocking(False)

    def _write(self, piece: bytes) -> None:
        view = memoryview(piece)
        self._wait(select.POLLOUT)
        while view and not self._response:
            try:
                view = view[self._socket.send(view) :]
            except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
                self._wait(select.POLLOUT)
            except OSError:
                # A node that refuses an upload may hang up, and its reason may have arrived first.
                if not self._look_for_reply():
                    raise

    def _finish(self) -> bytes:
        while not self._response:
            self._wait(0)
        self._socket.settimeout(CUT_OFF_S)
        check(self._response)
        return self._response.read()

    def _wait(self, events: int) -> None:
        """Return once the socket is ready for `events`, or the reply has begun."""
        self._poll.register(self._socket, select.POLLIN | events)
        self._waiting_since_s = monotonic()
        while not self._reason_to_leave:
            ready = sum(flags for _, flags in self._poll.poll(TICK_S * 1000))
            if (ready & ~select.POLLOUT and self._look_for_reply()) or ready & events:
                self._waiting_since_s = None
                return
        raise Unreachable(f"{self._address}: {self._reason_to_leave}")

    def _look_for_reply(self) -> bool:
        try:
            self._response = self._connection.getresponse()
        except ssl.SSLWantReadError:  # What had arrived was TLS's own, such as a session ticket.
            return False
        return True

    def _watch_node(self) -> None:
        """Tell a stopped node from a busy one, asking the coordinator only if the node won't say."""
        answered_s = 0.0
        while not self._reason_to_leave and not self._ended.wait(2 * TICK_S):
            since_s = self._waiting_since_s
            if since_s is None or monotonic() - max(since_s, answered_s) < STALL_S:
                continue
            if monotonic() - since_s > BUSY_S:
                self._reason_to_leave = f"it has taken nothing for {BUSY_S:.0f} s"
            elif self._answers():
                answered_s = monotonic()
            else:
                silent_s = monotonic() - max(since_s, answered_s)
                lost = silent_s > CUT_OFF_S or (silent_s > LEAVE_S and self._is_missed(self._address))
                if lost and self._waiting_since_s == since_s:
                    self._reason_to_leave = "it has stopped answering"

    def _answers(self) -> bool:
        try:
            self._transport.connect(self._address, PROBE_S).close()
        except HypersumError:
            return False
        return True


def _framed(body: Body) -> Iterator[bytes]:
    if body.size is not None:
        yield from body.chunks()
        return
    for chunk in body.chunks():
        if chunk:  # An empty one would end the body.
            yield b"%x\r\n%b\r\n" % (len(chunk), chunk)
    yield b"0\r\n\r\n"
