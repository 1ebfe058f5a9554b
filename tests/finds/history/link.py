"""A command's link to one node, which fails at a chosen moment. It passes TLS on unread."""

import contextlib
import ctypes
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib import PORT

CLONE_NEWNET, APPLICATION_DATA = 0x40000000, 23
CALL_RECORD = 4  # The handshake's end, and the head and body of `get-stamp`, come before the call.


class Link:
    """It fails just before the first call that follows a stamp, or with `passes_call`, just after it.

    As in a partition, what was sent meanwhile arrives when it heals.
    Only the reply to a call that passed is lost.
    """

    def __init__(self, node, *, passes_call=False):
        self.id, self.failed, self._healed = f"{node.ip}:{PORT + 10}", threading.Event(), threading.Event()
        self._node, self._passes_call, self._caller = node, passes_call, None
        with ThreadPoolExecutor(1) as pool:
            self._listener = pool.submit(self._listen).result()
        _start(self._accept)

    def heal(self):
        self._healed.set()

    def _listen(self):
        """On the node's own address, which its certificate names."""
        with Path(self._node.enter[1].removeprefix("--net=")).open() as net:
            assert not ctypes.CDLL(None).setns(net.fileno(), CLONE_NEWNET)
        return socket.create_server((self._node.ip, PORT + 10))

    def _accept(self):
        while True:
            near, far = self._listener.accept()[0], socket.socket()
            if far.connect_ex((self._node.ip, PORT)):
                near.close()
                continue
            _start(self._up, near, far)
            _start(self._down, far, near)

    def _up(self, near, far):
        stream, count = near.makefile("rb"), 0
        while head := stream.read(5):
            record = head + stream.read(int.from_bytes(head[3:], "big"))
            count += head[0] == APPLICATION_DATA
            if count == CALL_RECORD and not self.failed.is_set():
                self._caller = near
                self.failed.set()
            if self.failed.is_set() and not (self._passes_call and count >= CALL_RECORD):
                self._healed.wait()
            far.sendall(record)

    def _down(self, far, near):
        with contextlib.closing(near):
            while chunk := far.recv(65536):
                if self.failed.is_set():
                    is_reply = self._passes_call and near is self._caller
                    self._healed.wait()
                    if is_reply:
                        break
                near.sendall(chunk)
            near.shutdown(socket.SHUT_RDWR)


def _start(work, *arguments):
    def run():
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=run, daemon=True).start()
