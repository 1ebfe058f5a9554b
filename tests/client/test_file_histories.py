"""Whatever becomes of a spool's files, each that was seen and not sent holds its day, and no other."""

import gzip
import os
import random
import re
from collections import Counter
from contextlib import closing

import pytest

from hypersum.periods import start_s
from hypersum.tap.disk.facts import IDLE_S
from hypersum.tap.sender import Sender
from hypersum.tap.watch import Watcher
from tests.client.spools import NotingCluster
from tests.support.client.live import Capture
from tests.support.client.watcher import MONDAY, TUESDAY

PACKETS = 300


class History(NotingCluster):
    """One writer, whose files are taken only once they are `sent`, or by a `ring`, or at `random`."""

    def __init__(self, root, seed, taking):
        super().__init__()
        self.random, self.taking, self.folder = random.Random(seed), taking, root / "east"
        self.is_numbered = taking == "random" or self.random.random() < 0.5
        self.remove_sent, self.now_s = self.random.random() < 0.3, start_s(TUESDAY) - 20_000.25
        self.written, self.paths, self.settled, self.notes = Counter(), {}, set(), []
        self.file, self.watcher, self.seen = None, None, set()
        self.folder.mkdir()
        self.rotate()
        self.grow()
        self.stop_or_start()
        self.look()

    def close(self):
        self.file.close()
        if self.watcher:
            self.watcher.close()

    def touch(self, path):
        self.now_s += 0.001
        os.utime(path, (self.now_s, self.now_s))

    def rotate(self):
        if self.file:
            self.file.close()
        self.number = len(self.written) + 1
        self.capture, self.written[self.number] = Capture(int(self.now_s) + self.number, PACKETS, step_s=0), 0
        counter = f"_{self.number:05}_" if self.is_numbered else "-"
        self.paths[self.number] = path = self.folder / f"east{counter}2027010400{self.number:04}.pcap"
        self.file = path.open("wb", buffering=0)
        self.touch(path)
        if self.random.random() < 0.7:
            self.grow()

    def grow(self):
        self.written[self.number] = count = self.random.randint(self.written[self.number] or 1, PACKETS)
        self.file.write(self.capture.data(count)[self.file.tell() :])
        self.touch(self.file.fileno())

    def closed(self):
        return [number for number, path in self.paths.items() if number != self.number and path.exists()]

    def compress(self):
        """The compressor may be seen at work, may not keep the time, and may be killed."""
        if not (plain := [number for number in self.closed() if self.paths[number].suffix == ".pcap"]):
            return
        path = self.paths[number := self.random.choice(plain)]
        data, modified_ns = gzip.compress(path.read_bytes()), path.stat().st_mtime_ns
        is_killed = self.taking != "sent" and self.random.random() < 0.2
        with (packed := path.with_suffix(".pcap.gz")).open("wb", buffering=0) as file:
            file.write(data[: len(data) // 2])
            self.touch(packed)
            if self.random.random() < 0.5:
                self.step()
            if is_killed:
                return
            file.write(data[len(data) // 2 :])
            self.touch(packed)
            if self.random.random() < 0.7:
                os.utime(packed, ns=(modified_ns, modified_ns))
        path.unlink(missing_ok=True)
        self.paths[number] = packed

    def rename(self):
        if numbers := sorted(self.settled.intersection(self.closed())):
            path = self.paths[number := self.random.choice(numbers)]
            self.paths[number] = path.rename(path.with_name(f"old-{path.name}"))

    def take(self):
        closed = self.closed()
        numbers = {"sent": sorted(self.settled.intersection(closed)), "ring": closed[:1], "random": closed}
        if numbers := numbers[self.taking]:
            path = self.paths[self.random.choice(numbers)]
            path.unlink() if self.random.random() < 0.5 else path.rename(self.folder.parent / path.name)

    def turn(self):
        """A ring needs more time to turn than a watcher that is looking leaves it."""
        self.now_s += 12
        for _ in range(self.random.randint(1, 4)):
            self.rotate()
            self.take()
            self.take()

    def cut_or_mend(self):
        self.up = not self.up

    def stop_or_start(self):
        if self.watcher:
            self.watcher = self.watcher.close()
        else:
            sender = Sender(self, on_note=self.notes.append)
            self.watcher = Watcher(
                sender, [self.folder], remove_sent=self.remove_sent, clock=lambda: self.now_s
            )

    def step(self, seconds=1):
        if self.watcher:
            self.seen.update(n for n, path in self.paths.items() if self.written[n] and path.exists())
            self.watcher.step()
        self.now_s += seconds

    def look(self):
        for _ in range(6):
            self.step()
        if self.watcher and self.up:
            self.settled.update(number for number in self.closed() if self.written[number])

    def live(self):
        def rotate():
            self.rotate()
            self.step()

        events = rotate, self.grow, self.compress, self.rename, self.take, self.turn, self.step, self.look
        events += self.cut_or_mend, self.stop_or_start
        for event in self.random.choices(
            events, (3, 2, 3, 1, 2, 1, 2, 3, 1, 1), k=self.random.randint(5, 30)
        ):
            event()
        self.up, self.now_s = True, start_s(TUESDAY) + 10
        self.rotate()
        self.grow()
        if not self.watcher:
            self.stop_or_start()
        for seconds in 1, 1, IDLE_S:
            for _ in range(5):
                self.step(seconds)

    def unsent(self):
        sent = Counter()
        for name, packets in self.sent:
            if found := re.search(r"2027010400(\d{4})", name):
                sent |= {int(found[1]): packets}
        return {number for number in self.written - sent if number != self.number}


@pytest.mark.parametrize("taking", ["sent", "ring", "random"])
@pytest.mark.parametrize("seed", range(12))
def test_a_day_is_signed_off_only_with_all_files_that_were_seen_and_always_if_only_sent_files_go(
    tmp_path, seed, taking
):
    with closing(History(tmp_path, seed, taking)) as history:
        history.live()
    is_signed = ("east", MONDAY) in history.signed
    assert not (is_signed and history.unsent() & history.seen), history.notes
    if taking == "sent":
        assert is_signed, history.notes
