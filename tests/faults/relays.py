"""Senders beside the listed taps, for the counting rule and for files of several stripes.

They send forks, and versions of one file that different taps relay or that are saved again as pcapng.
"""

from concurrent.futures import ThreadPoolExecutor

from tests.faults import captures
from tests.faults.taps import SHARED_START, Tap

PAYLOAD_BYTES = 1000
# A stripe that one node counts, one whose pieces are counted apart, two stripes, and three.
MEGABYTES = (66, 6, 20, 20, 66, 130)


class Relay(Tap):
    WAYS = (4, 4, 1)

    def step(self):
        self.rng.choice((self.fork, self.fork, self.relayed_growth, self.converted))()

    def encode(self, capture):
        data = captures.as_pcapng(capture.data) if self.rng.random() < 0.4 else capture.data
        form = self.rng.choice(["", ".gz", ".zst", ".zst", ".lz4"])
        return form, captures.WRAPPERS[form](data)

    def scatter(self, files):
        """Have any relays send the files, in any order or all at once."""
        self.rng.shuffle(files)
        senders = [self.rng.choice(self.load.relays) for _ in files]

        def send(sender, capture):
            with self.load.calendar.using(capture.days) as is_open:
                if is_open:
                    sender.insist(capture)

        with ThreadPoolExecutor(self.rng.choice((1, len(files)))) as pool:
            list(pool.map(send, senders, files))

    def stretches(self, count, **shape):
        """Return the runs of consecutive half hours, which may cross midnight."""
        day, start_s = self.load.calendar.day(), self.rng.choice((9 * 3600, 9 * 3600, 86400 - 2700))
        return [self.runs(day, start_s=start_s + 1800 * n, **shape) for n in range(count)]

    def fork(self):
        """Two or three files part after about as many packets as the rule names, or after many."""
        start, *ends = self.stretches(self.rng.randint(3, 4))
        if packets := self.rng.choice((1, SHARED_START - 1, SHARED_START, SHARED_START + 1, 0, 0)):
            start = [(*start[index % len(start)][:3], 1) for index in range(packets)]
        self.scatter(self.branches(start, ends))

    def relayed_growth(self):
        files = self.write(*self.stretches(3))
        self.scatter([*files, *self.rng.sample(files, 2)])

    def converted(self):
        self.scatter(self.write(*self.stretches(1)) * 3)


class Bulk(Relay):
    def __init__(self, name, load):
        super().__init__(name, load)
        self.count = 0

    def step(self):
        """Send a large file alone, with an early copy, or with a copy whose end differs."""
        packets = MEGABYTES[self.count % len(MEGABYTES)] * 10**6 // (PAYLOAD_BYTES + 50)
        self.count += 1
        start, end, other = self.stretches(3, runs=300, repeat=packets // 300)
        start, end = ([(*run[:3], packets // 600 + 1) for run in runs] for runs in (start, end))
        if self.rng.random() < 0.3:
            self.scatter(self.branches(start, [end, other[:20]], payload_bytes=PAYLOAD_BYTES))
        else:
            files = self.write(start, end, payload_bytes=PAYLOAD_BYTES)
            self.scatter(files[self.rng.random() < 0.6 :])
