"""A watcher that takes a step at a time, on a clock that the test turns."""

import os

import pytest

from hypersum.periods import start_s
from hypersum.plan.receipt import Ack
from hypersum.tap import watch
from hypersum.tap.sender import Sender
from tests.capture import forms
from tests.client.commands import Traffic, write
from tests.client.spools import NotingCluster, entries_of

MONDAY, TUESDAY, WEDNESDAY = "2027-01-04", "2027-01-05", "2027-01-06"


class Tap(NotingCluster):
    """A folder, its watcher, and the cluster that it sends to."""

    def __init__(self, folder):
        super().__init__()
        self.folder, self.now_s, self.errors = folder, start_s(TUESDAY) + 10, []
        self.watcher, self.notes = None, []
        folder.mkdir()
        self.restart()

    def restart(self, tap=None, **options):
        if self.watcher:
            self.watcher.close()
        sender = Sender(
            self,
            tap,
            on_file=lambda result: isinstance(result, Ack) or self.errors.append(result),
            on_note=self.notes.append,
        )
        self.watcher = watch.Watcher(sender, [self.folder], clock=lambda: self.now_s, **options)

    def wait(self, seconds=5):
        for _ in range(5):
            self.watcher.step()
            self.now_s += seconds / 5
        self.watcher.step()

    def add(self, name, data):
        os.utime(write(self.folder / name, data), (self.now_s, self.now_s))
        self.now_s += 0.01

    def open(self, name, data):
        self.add(name, data)
        return (self.folder / name).open("ab", buffering=0)

    def names(self):
        return sorted(path.name for path in entries_of(self.folder))


@pytest.fixture
def tap(tmp_path):
    return Tap(tmp_path / "east")


def pcap(day, size=20):
    return Traffic(day, size).pcap()


def at_dawn(day):
    """Return a file that comes before those of `pcap`, so that they can be one writer's."""
    return forms.pcap([(second - 6 * 3600, frame) for second, frame in Traffic(day, 20).packets])
