"""So many live taps that the coordinator paces them, each with several open files, all in one day.

A tap's appends go in bundles, as `send --watch` sends them. Each file has a service of its own, so a snapshot
shows how much it has of each. One tap is retracted while the others go on, and another's token is revoked
within a bundle. In the end the day is deleted just as some taps send one.
"""

import random
import secrets
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

from hypersum.client.cluster import Cluster
from hypersum.control.state.pace import FEW_TAPS
from hypersum.protocol import api
from hypersum.protocol.uploads import Bundled
from hypersum.tap.appends import Chain
from hypersum.tap.disk.writers import Past
from tests.faults.bundles import BUNDLE_S
from tests.faults.captures import FILE_HEADER
from tests.faults.flows import RECORD, VALUES, sums
from tests.faults.history import Failed
from tests.faults.lifetimes import Lifetime
from tests.faults.tables import Table
from tests.faults.taps import UPLOAD_S
from tests.faults.wire import as_failure

TAPS, FILES = FEW_TAPS + 30, 3
FIRST_PACKETS, APPEND_PACKETS = 120, 10
APPENDS = 4, 30, 30, 30  # A tap's files have one of these. Those that end early are compacted meanwhile.
APPEND_S, READ_S = 2.5, 15
DOOMED_TAPS, DOOMED_APPENDS = 4, 20


class Fleet(Lifetime):
    """One day of them."""

    def __init__(self, load, number):
        super().__init__(load, load.wire.client_file, None, number)
        self.files, self.acknowledged = {}, {}  # The streams of each tap, and the packets of each stream.
        for at in range(TAPS):
            tap, appends = f"fleet{at:02}", self.rng.choice(APPENDS) if at else APPENDS[0]
            shape = FIRST_PACKETS + appends * APPEND_PACKETS, 8 * 3600, 7200
            self.files[tap] = [self.traffic.growing(*shape, tap) for _ in range(FILES)]
        self.table = Table(load.record, self.wire, self.traffic)
        for streams in self.files.values():
            for at, stream in enumerate(streams):
                self.table.offers(stream, f"{at}.pcap")
        self.wrong, self.ousted, *_ = self.files
        self.doubted = []  # The streams whose retraction has been asked for.

    def live(self):
        with ThreadPoolExecutor(TAPS + 3) as pool:
            sending = {tap: pool.submit(self.follow, tap) for tap in self.files}
            jobs = [*sending.values(), pool.submit(self.retract_after, sending[self.wrong])]
            asking = pool.submit(self.keep_asking, [self.so_far] * 3 + [self.published], jobs)
            for job in *jobs, asking, pool.submit(self.keep_reading, jobs):
                job.result()
        questions = self.questions()
        self.ask_all([self.published, questions.every_column, questions.tap_minutes])
        for step in self.table.publish, self.table.read, self.table.read_minutes:
            self.insist(step)
        self.insist(self.command, "verify", self.day)
        self.delete_within_bundles()

    def keep_reading(self, jobs):
        """Put some answers on record, for `judge_tables`."""
        while not all(job.done() for job in jobs):
            time.sleep(READ_S)
            with suppress(Failed):
                self.table.publish()
                self.table.read(way="export")

    def delete_within_bundles(self):
        """An append is taken only after the one before, so none may leave a receipt behind."""
        taps, shape = (
            [f"doomed{at}" for at in range(DOOMED_TAPS)],
            (FIRST_PACKETS + DOOMED_APPENDS * APPEND_PACKETS, 12 * 3600, 7200),
        )
        self.files |= {tap: [self.traffic.growing(*shape, tap) for _ in range(FILES)] for tap in taps}
        with ThreadPoolExecutor(DOOMED_TAPS) as pool:
            turns = threading.Semaphore(0)
            jobs = {tap: pool.submit(self.follow, tap, turns) for tap in taps}
            try:
                while not all(
                    job.done() or self.files[t][-1] in self.acknowledged for t, job in jobs.items()
                ):
                    time.sleep(0.1)
                self.insist(self.race, turns)
            finally:
                turns.release(DOOMED_TAPS * DOOMED_APPENDS)
            for job in jobs.values():
                job.result()
        left = self.insist(self.call, api.GetStatus(first=self.day, last=self.day)).days
        self.load.expect("P2", not any(day.receipts for day in left), f"{self.day} outlasts its deletion")

    def race(self, turns):
        """A deletion is refused if an append comes first, since the day then has an unpublished one."""
        with suppress(Failed):  # An earlier try may have deleted it.
            self.command("publish", self.day, "--timeout", 60)
        turns.release(DOOMED_TAPS)
        time.sleep(self.rng.uniform(0, 0.05))
        self.delete()

    def call(self, call, done_if=None):
        """`done_if` is the status which says that an earlier try has worked."""
        try:
            with as_failure():
                return self.load.client.call(call)
        except Failed as error:
            if error.status != done_if:
                raise

    def revoke_within(self, tap, files, after_s):
        """Whatever of the bundle was taken before that must count once, when it is sent again."""

        def revoke():
            time.sleep(after_s)
            self.insist(self.call, api.RevokeToken(name), 404)

        name, secret = f"{tap}-{self.day}", secrets.token_hex(20)
        self.insist(self.call, api.CreateToken(name, secret, "tap", tap))
        with Cluster(self.load.wire.client_file, token=secret) as client, ThreadPoolExecutor(1) as pool:
            revoking = pool.submit(revoke)
            with suppress(Failed):
                self.together(tap, files, client)
            revoking.result()
            with suppress(Failed):
                acks = self.together(tap, files, client)
                self.load.expect("tokens", not any(acks), f"{name} was taken after its revocation")

    def follow(self, tap, turns=None):
        """One that takes `turns` for its appends is doomed, and ends with the first that isn't taken."""
        streams, rng = self.files[tap], random.Random(f"{self.load.seed} {self.day} {tap}")
        with ExitStack() as stack:
            paths = [self.write(f"{tap}/{at}.pcap", b"") for at in range(FILES)]
            files = [stack.enter_context(path.open("ab", 0)) for path in paths]
            chains = [stack.enter_context(closing(Chain(path, Past.GROWING))) for path in paths]
            contents = list(map(self.traffic.pcap, streams))
            for end in range(FIRST_PACKETS, len(streams[0]) + 1, APPEND_PACKETS):
                is_doomed = turns and end > FIRST_PACKETS and turns.acquire()
                time.sleep(0 if turns else APPEND_S * rng.uniform(0.5, 1.5))
                for file, data in zip(files, contents, strict=True):
                    file.write(data[file.tell() : len(FILE_HEADER) + end * RECORD.itemsize])
                appends = [chain.cut(closed=False) for chain in chains]
                named = [Bundled(p.name, one.body, one.parent) for p, one in zip(paths, appends, strict=True)]
                if tap == self.ousted and end == FIRST_PACKETS + APPEND_PACKETS:
                    self.revoke_within(tap, named, rng.uniform(0, 0.2))
                acks = [None] * FILES
                with suppress(Failed):
                    acks = self.together(tap, named, self.load.client)
                if is_doomed and not all(acks):
                    return
                for stream, chain, append, one, ack in zip(
                    streams, chains, appends, named, acks, strict=True
                ):
                    chain.advance(append, ack or self.insist(self.alone, tap, one))
                    self.acknowledged[stream] = end
                    if not turns:
                        self.table.held(stream, "acknowledged", end)

    def together(self, tap, files, client):
        with self.load.record.request("live-append", way="bundle") as event, as_failure():
            acks = client.upload_appends(tap, files, BUNDLE_S)
            event["reply"] = [ack and ack.packets for ack in acks]
        return acks

    def alone(self, tap, file):
        """`judge_live` allows no refusal, which would mean that an acknowledged append is gone."""
        with self.load.record.request("live-append", way="alone") as event, as_failure():
            ack = self.load.client.upload(tap, file.name, file.data, parent=file.parent, timeout_s=UPLOAD_S)
            event["reply"] = ack.packets
        return ack

    def retract_after(self, sending):
        sending.result()
        self.doubted = self.files[self.wrong]
        self.table.retracting(self.doubted)
        self.insist(self.command, "retract", self.day, "--tap", self.wrong, "--timeout", 60)
        self.table.retracted(self.doubted)
        self.traffic.streams = [stream for stream in self.traffic.streams if stream not in self.doubted]

    def published(self):
        """A publication has all that was acknowledged before it was asked for."""
        owed = dict(self.acknowledged)
        self.command("publish", self.day, "--timeout", 60)
        return self.so_far(owed)

    def so_far(self, owed=None):
        """The links and every column are those of whole appends, and of no fewer than the last time."""
        streams = self.traffic.streams
        with as_failure():
            day = self.store.day(self.day, so_far=not owed, with_bytes=True)
            links = {f"{src},{dst}": packets for src, dst, packets in day}
            rows = day.drill("service,tap,hour", sort="opens")
        packets = Counter()
        for row in rows:
            packets[row["service"]] += row["packets"]
        shown = {stream: packets[stream.sign] for stream in streams}
        least = {s: max(self._shown.get(s, 0), (owed or {}).get(s, 0)) for s in streams}
        fallen = [s.sign for s in streams if shown[s] < least[s] and s not in self.doubted]
        self.load.expect("P5" if owed else "P4", not fallen, f"{self.day} lacks appends of {fallen}")
        torn = [s.sign for s in streams if shown[s] % APPEND_PACKETS or shown[s] > len(s)]
        self.load.expect("P2", not torn, f"{self.day} has parts of appends of {torn}")
        self._shown, truth = shown, self.traffic.rows(shown)
        got = [{f"{row['service']},{row['tap']},{_hour(row)}": row[name] for row in rows} for name in VALUES]
        want = [dict(sums(truth, name, "service", "tap", "hour")) for name in VALUES]
        return [links, *got], [dict(sums(truth, "packets", "src", "dst")), *want]


def _hour(row):
    return int(row["hour"][11:13])
