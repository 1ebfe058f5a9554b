"""A stand-in for the cluster, and for conditions of a spool that a test can't arrange for real."""

import errno
import fcntl
import io
import os
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from hypersum.capture.pieces import count_piece
from hypersum.errors import Unavailable
from hypersum.periods import day_of
from hypersum.plan.receipt import Ack
from hypersum.protocol import api
from hypersum.protocol.config import ClientConfig
from hypersum.tap.disk import writers
from hypersum.tap.disk.listing import POSTS
from hypersum.work.pieces import first_carry


class NotingCluster:
    """Notes what it is asked."""

    config = ClientConfig((), "", "one cluster")

    def __init__(self):
        self.up, self.sent, self.signed = True, [], []

    def upload(self, tap, name, body, parent=None, **_):
        if not self.up:
            raise Unavailable("down")
        data = body if isinstance(body, bytes) else bytearray(body.size)
        if data is not body:
            body.read_into(0, memoryview(data))
        census = count_piece(io.BytesIO(data), first_carry(parent), last=True, on_leaf=id, sample_stride=1)
        self.sent.append((name, census.end))
        days = tuple({day_of(hour.epoch_hour) for hour in census.hours})
        ack = Ack(name, census.identity.hex(), census.end, census.end, 1, False, census.cut_short, {}, days)
        return replace(ack, last_s=max((hour.last_s for hour in census.hours), default=0))

    def upload_tiny(self, tap, files, _):
        return [None] * len(files)

    def upload_appends(self, tap, appends, _, **__):
        return [None] * len(appends)

    def call(self, call, **_):
        assert call == api.GetStamp()
        return api.Stamp("term", 1, 0, b"id")

    def sign_off(self, call, _):
        self.signed.append((call.tap, call.day))


def entries_of(folder):
    """Return what is in a spool, but for the watchers' own folder."""
    return [path for path in folder.iterdir() if path.name != POSTS]


def forbid(monkeypatch, folder):
    """Make a folder unreadable, even for root."""

    def guarded(usual, path="."):
        if path == folder:
            raise PermissionError(errno.EACCES, "Permission denied")
        return usual(path)

    iterdir = Path.iterdir
    monkeypatch.setattr(Path, "iterdir", lambda path: guarded(iterdir, path))
    monkeypatch.setattr(os, "scandir", partial(guarded, os.scandir))


def pretend_mounted(monkeypatch, folder, kind):
    mounts = folder.with_name("mountinfo")
    lines = Path("/proc/self/mountinfo").read_text().splitlines()
    mounts.write_text("".join(f"{line.partition(' - ')[0]} - {kind} spool rw\n" for line in lines))
    monkeypatch.setattr(writers, "MOUNTS", mounts)


def pretend_hidden_writers(monkeypatch, folder):
    """As when they are another user's, or in another container."""
    (nobody := folder.with_name("proc")).mkdir()
    monkeypatch.setattr(writers, "PROCESSES", nobody)


def pretend_nfs(monkeypatch, folder):
    """As NFSv4 without delegations, which answers EAGAIN whether a file is open or not."""

    def refuse(file, command, argument, usual=fcntl.fcntl):
        if command == fcntl.F_SETLEASE:
            raise BlockingIOError(errno.EAGAIN, "Resource temporarily unavailable")
        return usual(file, command, argument)

    pretend_mounted(monkeypatch, folder, "nfs4")
    monkeypatch.setattr(fcntl, "fcntl", refuse)
