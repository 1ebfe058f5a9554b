"""Growing captures, and a tap whose watcher sends them to a real cluster."""

import shutil
from collections import Counter

import pytest

from hypersum.client.cluster import Cluster
from hypersum.periods import DAY_S, day_of, start_s
from hypersum.protocol import api
from hypersum.tap import confirming, follow
from hypersum.tap.sender import Sender
from hypersum.tap.state import state_folder
from hypersum.tap.watch import Watcher
from tests.capture import forms
from tests.client.commands import cells_of
from tests.client.spools import entries_of


class Killed(Exception):
    pass


class Link(Cluster):
    """Notes what is sent, and fails before or after an upload as the test says."""

    def __init__(self, client_file):
        super().__init__(client_file)
        self.sent, self.signed, self.before, self.after = [], [], None, None

    def upload(self, tap, name, body, **options):
        if self.before:
            raise self.before
        ack = super().upload(tap, name, body, **options)
        if body != confirming.NO_RECORDS:  # That only asks for a confirmation.
            self.sent.append((name, options["parent"].packets if options.get("parent") else 0, ack.packets))
        if failure := self.after:
            self.after = None
            raise failure
        return ack

    def upload_appends(self, tap, appends, *others, **options):
        if self.before:
            raise self.before
        acks = super().upload_appends(tap, appends, *others, **options)
        pairs = (
            (one, ack)
            for one, ack in zip(appends, acks, strict=True)
            if ack and one.data != confirming.NO_RECORDS
        )
        self.sent += ((one.name, one.parent.packets if one.parent else 0, ack.packets) for one, ack in pairs)
        if failure := self.after:
            self.after = None
            raise failure
        return acks

    def call(self, call, **options):
        if isinstance(call, api.SignOff):
            self.signed.append(call.day)
        return super().call(call, **options)


class Capture:
    """Packets in order, `step_s` apart."""

    def __init__(self, first_s, size=600, seed=0, form="pcap", step_s=0.1):
        packets, keys = forms.traffic(size, seed)
        seconds = [int(first_s + at * step_s) for at in range(size)]
        self.packets = [(second, frame) for second, (_, frame) in zip(seconds, packets, strict=True)]
        self.keys = [(second // 3600, *pair) for second, (_, *pair) in zip(seconds, keys, strict=True)]
        self.form = forms.FORMATS[form]

    def data(self, count=None):
        return self.form(self.packets[:count])

    def cells(self, count=None):
        return Counter(self.keys[:count])


class Tap:
    def __init__(self, folder, cluster, day):
        self.folder, self.store, self.day = folder, cluster.client_file, day
        self.noon_s = start_s(day) + DAY_S // 2
        self.link, self.now_s, self.lines, self.notes = Link(self.store), self.noon_s, [], []
        self.remove_sent, self.file, self.watcher = True, None, None
        folder.mkdir()
        self.restart()

    def restart(self):
        if self.watcher:
            self.watcher.close()
        sender = Sender(self.link, on_file=self.lines.append, on_note=self.notes.append)
        self.watcher = Watcher(sender, [self.folder], remove_sent=self.remove_sent, clock=lambda: self.now_s)

    def lose_notes(self):
        self.watcher.close()
        shutil.rmtree(state_folder())
        self.restart()

    def wait(self, seconds=follow.APPEND_S + 1, steps=5):
        for _ in range(steps):
            self.watcher.step()
            self.now_s += seconds / (steps - 1)

    def open(self, name):
        self.close()
        self.file = (self.folder / name).open("wb", buffering=0)

    def grow(self, data):
        self.file.write(data[self.file.tell() :])

    def close(self):
        if self.file:
            self.file.close()

    def follow(self, capture, counts, name="a.pcap"):
        self.open(name)
        for count in counts:
            self.grow(capture.data(count))
            self.wait()

    def names(self):
        return sorted(path.name for path in entries_of(self.folder))

    def cells(self):
        days = [day for day in (self.day, next_day(self.day)) if self.link.call(api.GetDay(day)).receipts]
        return sum((self.link.publish(day) and cells_of(self.store, day) for day in days), Counter())


def next_day(day):
    return day_of(start_s(day) // 3600 + 24)


@pytest.fixture
def tap(tmp_path, cluster, past_day):
    tap = Tap(tmp_path / "east", cluster, past_day)
    yield tap
    tap.close()
    tap.watcher.close()
