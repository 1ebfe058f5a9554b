"""Damage to a watcher's notes."""

from hypersum.periods import start_s
from tests.support.client.live import Capture
from tests.support.client.watcher import MONDAY

LOST = Capture(start_s(MONDAY) + 300, seed=1).data()


def damage(path, kept_bytes):
    path.write_bytes(path.read_bytes()[:kept_bytes].ljust(path.stat().st_size, b"\xff"))
