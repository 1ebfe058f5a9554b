"""Days of four taps that try the ledger, the counting contract and `retract`, and then go to an archive.

steady     Its watcher is killed. One of its files is retracted, and comes into its folder again.
forgetful  Its watcher comes back with an old ledger, a damaged one, or none.
ring       Its watcher sees a file during an outage. That is then lost, and the tap moves to another folder.
byhand     It sends a restart's overlap, slices and a file in another form.

`tables.py` records it all, and `judge_tables.py` judges that.
"""

import gzip
import random
import shutil
import socket
import time
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from datetime import date, timedelta

from tests.faults.flows import Traffic
from tests.faults.history import Failed
from tests.faults.lifetimes import Lifetime, Program
from tests.faults.tables import Table

FILES, PACKETS = 6, 400  # A tap's files cover the day between them.
FILE_S, WRITES = 86400 // FILES, 3
WATCHED = "steady", "forgetful", "ring"
DAYS_ON = 1000  # After the first of `lifetimes.py`, and so after all of them.
HELD_S = 6  # For so long, at least, a watcher has nothing but the lost file to keep it from signing off.


class Spools(Lifetime):
    """One day of them. On odd days `ring` keeps its files for the archive, and even ones expire into it."""

    def __init__(self, load, archive, number):
        super().__init__(load, load.wire.client_file, None, DAYS_ON + 3 * number)
        self.archive, self.keeps = archive, number % 2
        self.tomorrow = Traffic(str(date.fromisoformat(self.day) + timedelta(1)), self.rng)
        self.table, self.streams = Table(load.record, self.wire, self.traffic), {}
        for tap in (*WATCHED, "byhand"):
            self.streams[tap] = [self.traffic.growing(PACKETS, n * FILE_S, FILE_S, tap) for n in range(FILES)]
            for number, stream in enumerate(self.streams[tap]):
                self.table.offers(stream, f"{number}.pcap", in_series=True)
        self.next_files = {tap: self.tomorrow.pcap(self.tomorrow.growing(200, 0, 600)) for tap in WATCHED}
        self.rngs = {who: random.Random(f"{load.seed} {self.day} {who}") for who in (*self.streams, "reader")}
        self.spooled, self.signed, self.watchers = {}, set(), ExitStack()

    def live(self):
        with self.watchers, ThreadPoolExecutor(6) as pool:
            jobs = [pool.submit(job) for job in (self.steady, self.forgetful, self.ring, self.byhand)]
            for job in [pool.submit(self.repeat, step, jobs) for step in (self.look, self.read)] + jobs:
                job.result()
            self.read_back()
            self.table.note("table-archiving")
            self.insist(self.command, "archive", self.day, "--to", self.archive, "--expire-here")
            self.insist(self.await_removal, self.streams["ring"][2])
        if not self.keeps:
            self.retire()
        self.insist(self.command, "publish", self.tomorrow.day, "--timeout", 60)
        for day in self.day, self.tomorrow.day:
            self.insist(self.delete, day)
        shutil.rmtree(self.folder)

    def repeat(self, step, jobs):
        while not all(job.done() for job in jobs):
            with suppress(Failed):
                step()
            time.sleep(0.5)

    def look(self):
        """Note what the watchers have vouched for, by removing a file or by signing off."""
        for stream, path in self.spooled.copy().items():
            if not path.exists() and self.spooled.pop(stream, None):
                is_kept = self.keeps and stream.tap == "ring"
                self.table.held(stream, "removed as archived" if is_kept else "removed")
        for tap in set(self.load.wire.call("get-day", day=self.day)["signed_off"]) - self.signed:
            self.table.note("tap-signed", tap=tap)
            for stream in self.streams[tap]:
                self.table.held(stream, "signed off")
            self.signed.add(tap)

    def read(self):
        rng = self.rngs["reader"]
        if not (so_far := rng.random() < 0.5):
            self.table.publish()
        self.table.read(so_far, way=rng.choice(("drill", "drill", "export")))

    def read_back(self, store=None, publish=True):
        if publish:
            self.insist(self.table.publish)
        self.insist(self.table.read, False, store)
        self.insist(self.table.read, False, store, "export")
        self.insist(self.table.read_minutes, store)

    def await_removal(self, stream):
        self.look()
        if stream in self.spooled:
            raise Failed(f"{self.spooled.get(stream)} has not been removed")

    def await_sign_off(self, tap):
        if tap not in self.signed:
            raise Failed(f"{tap} has not signed off: {(self.folder / tap / 'out.err').read_text()[-600:]}")

    def watch(self, tap, spool="spool", store=None):
        """Return a running watcher. Each tap has a state folder of its own."""
        (folder := self.folder / tap / spool).mkdir(parents=True, exist_ok=True)
        words = ["send", "--watch", "--remove-sent", folder, "--tap", tap]
        words += ["--until-archived"] * (self.keeps and tap == "ring")
        watcher = Program(folder.parent, "out", *words, "--store", store or self.wire.client_file)
        self.watchers.callback(self.hear, watcher)
        return self.watchers.enter_context(closing(watcher))

    def hear(self, watcher):
        said = watcher.err.read_text()
        self.load.expect("errors", "Traceback" not in said, f"{watcher.err} says {said[-900:]}")

    def rotate(self, tap, numbers, spool="spool", meanwhile=lambda: None):
        """Write files as tcpdump does, and then the next day's first if the day's last is among them."""
        rng = self.rngs[tap]
        for number in numbers:
            data = self.traffic.pcap(stream := self.streams[tap][number])
            with (path := self.folder / tap / spool / f"{number}.pcap").open("wb", 0) as file:
                self.spooled[stream] = path
                for step in range(1, WRITES + 1):
                    file.write(data[file.tell() : len(data) * step // WRITES])
                    time.sleep(rng.uniform(0.2, 2))
                    meanwhile()
        if FILES - 1 in numbers:
            (self.folder / tap / spool / "next.pcap").write_bytes(self.next_files[tap])

    def steady(self):
        watcher, rng, wrong = self.watch("steady"), self.rngs["steady"], self.streams["steady"][0]

        def meanwhile():
            if rng.random() < 0.15:
                watcher.restart()

        self.rotate("steady", range(3), meanwhile=meanwhile)
        self.insist(self.await_removal, wrong)
        self.take_out([wrong], "--file", "steady/0.pcap")
        again = self.write("steady/spool/again.pcap.gz", gzip.compress(self.traffic.pcap(wrong)))
        self.rotate("steady", range(3, FILES), meanwhile=meanwhile)
        self.insist(self.await_sign_off, "steady")
        self.load.expect("retract", again.exists(), f"{again} was left out, and yet removed")

    def take_out(self, streams, *words):
        """The first command is killed."""
        self.table.retracting(streams)
        with self.running("retracting", "retract", self.day, *words):
            time.sleep(self.rngs["steady"].uniform(0.3, 2))
        self.insist(self.command, "retract", self.day, *words, "--timeout", 60)
        self.table.retracted(streams)

    def forgetful(self):
        """Its ledger may rightly hold the day for good, so it need only send and remove its files."""
        watcher, rng = self.watch("forgetful"), self.rngs["forgetful"]
        state, old = self.folder / "forgetful/hypersum", self.folder / "forgetful/old"

        def meanwhile():
            harm = rng.choice(("copy", "copy", "old", "flip", "lose", *[""] * 12))
            if not harm or not state.exists():
                return
            watcher.close()
            self.table.note("tap-harmed", harm=harm)
            if harm == "copy":
                shutil.rmtree(old, ignore_errors=True)
                shutil.copytree(state, old)
            elif harm == "flip":
                for path in (path for path in state.rglob("*") if path.is_file() and path.stat().st_size):
                    data = bytearray(path.read_bytes())
                    data[int(harming.random() * min(len(data), 200))] ^= 0x10
                    path.write_bytes(data)
            else:
                shutil.rmtree(state)
                if harm == "old" and old.exists():
                    shutil.copytree(old, state)
            watcher.restart()

        harming = random.Random(rng.random())  # Its draws depend on the files.
        self.rotate("forgetful", range(FILES), meanwhile=meanwhile)
        for stream in self.streams["forgetful"]:
            self.insist(self.await_removal, stream)

    def ring(self):
        first, lost = self.streams["ring"][:2]
        self.insist(self.send, first, "0.pcap")
        with socket.socket() as door:  # A proxy at which nothing listens.
            door.bind(("127.0.0.1", 0))
            near = self.load.wire.client_file.read_text()
            cut_off = self.write(
                "cut-off.toml", f'proxy = ["127.0.0.1:{door.getsockname()[1]}"]\n{near}'.encode()
            )
            watcher = self.watch("ring", "before", cut_off)
            path = self.write("ring/before/1.pcap", self.traffic.pcap(lost))
            self.insist(self.await_note, path)
            watcher.close()
        path.unlink()
        self.table.note("tap-lost", tap="ring")
        watcher = self.watch("ring")
        self.rotate("ring", range(2, FILES - 1))
        watcher.restart()
        self.rotate("ring", [FILES - 1])
        self.insist(self.await_line, watcher, "next.pcap")
        time.sleep(HELD_S)
        self.insist(self.look)
        self.table.note("tap-found", tap="ring")
        found = self.write("ring/found", gzip.compress(self.traffic.pcap(lost)))
        found.rename(self.folder / "ring/spool/found.pcap.gz")
        self.insist(self.await_sign_off, "ring")

    def await_note(self, path):
        """The copy of what holds sign-offs names the file."""
        if not any(b64encode(bytes(path)) in one.read_bytes() for one in path.parents[1].glob("*/*.holds")):
            raise Failed(f"the watcher has not noted {path}")

    def await_line(self, watcher, text):
        if text not in watcher.out.read_text():
            raise Failed(f"{text} has not been acknowledged: {watcher.err.read_text()[-600:]}")

    def send(self, stream, name, *words, form=bytes):
        path = self.write(f"{stream.tap}-{name}", form(self.traffic.pcap(stream)))
        self.command("send", path, "--tap", stream.tap, "--json", *words)
        self.table.held(stream, "acknowledged")

    def byhand(self):
        streams, rng = self.streams["byhand"], self.rngs["byhand"]
        for number in rng.sample(range(FILES), FILES):
            self.insist(self.send, streams[number], f"{number}.pcap")
        # A restarted writer has its first frames in common with the last one's. Both records count.
        # With three hours of overlaps, the tap would be taken to have two writers, and so gaps.
        own = self.traffic.growing(100, 2 * FILE_S, FILE_S // 8, "byhand")
        overlap, part = streams[1].part(PACKETS - 50, None, own), streams[3].part(50, 160)
        self.table.offers(overlap, "overlap", borrows=True)
        self.insist(self.send, overlap, "overlap.pcap")
        for name, stream, reason in (
            ("slice", part, "is a copy"),
            ("merge", streams[3].part(PACKETS - 50, None, streams[4]), "is a copy"),
            ("source", streams[4].part(PACKETS - 9, None, streams[5], self._late()), "every packet of"),
        ):
            path = self.write(f"byhand/{name}.pcap", self.traffic.pcap(stream))
            self.insist(self.ask, self.refusal, path, reason)
        self.insist(lambda: self.send(streams[0], "again.pcap.gz", form=gzip.compress))
        self.table.offers(part, "separate", borrows=True)
        self.insist(self.send, part, "separate.pcap", "--separate")

    def _late(self):
        return self.traffic.growing(20, 86399, 1, "byhand")

    def retire(self):
        """Without its captures the day loses a whole tap, expires, comes back, and is sent again."""
        self.insist(self.command, "delete", self.day, "--captures")
        self.take_out(self.streams["forgetful"], "--tap", "forgetful")
        self.read_back(publish=False)
        with self.running("archiving", "archive", self.day, "--to", self.archive):
            time.sleep(self.rng.uniform(0.3, 2))
        self.insist(self.expire, self.archive)
        for store in None, self.archive:
            self.read_back(store, publish=False)
        self.insist(self.command, "archive", self.day, "--from", self.archive)
        self.insist(self.send, self.streams["ring"][3], "again.pcap")
        for stream in self.streams["forgetful"][2], self.streams["steady"][0]:
            path = self.write(f"{stream.tap}/again.pcap", self.traffic.pcap(stream))
            self.insist(self.ask, self.refusal, path, "has been retracted")
        self.read_back()
