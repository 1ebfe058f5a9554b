"""Days from their first packet to their return from an archive, by the commands that a site really runs.

Senders and watchers are processes, which are killed and started again. The days are nobody else's.
Each request is recorded, and its answer is compared at once with the truth of `flows.py`.
"""

import gzip
import json
import os
import random
import shutil
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from datetime import date, timedelta
from functools import partial
from itertools import count
from math import inf

import zstandard

import hypersum
from tests.faults.flows import PROBED, Traffic, sums
from tests.faults.history import Failed
from tests.faults.load import SETTLE_S, GaveUp
from tests.faults.questions import (
    EVERY_COLUMN,
    Questions,
    by_every_column,
    by_service,
    parse_every_column,
    parse_services,
)
from tests.faults.wire import HYPERSUM, Wire, as_failure

DAYS_BACK = 5000  # Before the days of every other client.
PATIENCE_S = 2 * SETTLE_S  # Faults go on meanwhile, but the cluster recovers between them.
SCAN_HOUR = 11
WRITES = 12  # Of each growing file.
_HOME = threading.Lock()  # Each day makes its own archive the home.


@dataclass(frozen=True)
class Backlog:
    senders: int = 3
    files: int = 6  # Of each sender.
    packets: tuple[int, ...] = (30, 3000, 3000, 80_000)  # A file has one of these.
    growing_packets: tuple[int, ...] = (3000, 200_000)


class Program:
    """A command that runs in the background, with its output and its notes in a folder."""

    def __init__(self, folder, name, *words):
        self._line, self.out, self.err = [*HYPERSUM, *map(str, words)], folder / name, folder / f"{name}.err"
        self._environment = os.environ | dict.fromkeys(("XDG_STATE_HOME", "XDG_CACHE_HOME"), str(folder))
        self.process = None
        self.restart()

    def restart(self):
        self.close()
        with self.out.open("ab") as out, self.err.open("ab") as err:
            # Linux shares the cores among sessions, and each node has its own.
            self.process = subprocess.Popen(
                self._line, stdout=out, stderr=err, env=self._environment, start_new_session=True
            )

    def close(self):
        if self.process:
            self.process.kill()
            self.process.wait()


class Lifetime:
    def __init__(self, load, client_file, backlog, number):
        self.load, self.wire, self.backlog = load, Wire(client_file, load.seed), backlog
        self.rng = random.Random(f"{load.seed} lifetime {number}")
        self.day = str(date.fromisoformat(load.first) + timedelta(number - DAYS_BACK))
        self.traffic, self.scanner = Traffic(self.day, self.rng), f"{11 + number % 80}.0.113.200"
        self.folder = load.scratch.with_name("lifetimes") / self.day  # It stays if the day fails.
        self.folder.mkdir(parents=True)
        self.store = hypersum.open(client_file)
        self._shown = {}  # The packets of each stream that the last snapshot had.

    def insist(self, attempt, *arguments):
        give_up_s = time.monotonic() + PATIENCE_S
        while True:
            try:
                return attempt(*arguments)
            except Failed as error:
                if time.monotonic() > give_up_s:
                    raise GaveUp(f"{self.day}: {arguments}: {error}") from error
            time.sleep(1)

    def command(self, *words):
        with self.load.record.request("command", words=list(map(str, words))) as event:
            event["reply"] = self.wire.command(*words)
        return event["reply"]

    def ask(self, question, *arguments):
        with self.load.record.request("analysis", of=self.day, question=question.__name__) as event:
            got, want = question(*arguments)
            event["reply"] = self.load.record.keep(repr(got))
        if got != want:
            bodies = event["reply"], self.load.record.keep(repr(want))
            text = f"{question.__name__} of {self.day} gave {str(got)[:200]}, not {str(want)[:200]}: {bodies}"
            self.load.expect("readers", False, text)

    @contextmanager
    def running(self, name, *words):
        with closing(Program(self.folder, name, *words, "--store", self.wire.client_file)) as program:
            yield program
        said = program.err.read_text()
        self.load.expect("errors", "Traceback" not in said, f"{name} of {self.day} said {said[-900:]}")
        is_refused = "is a copy" in said or "every packet of" in said
        self.load.expect("refusal", not is_refused, f"{name} of {self.day} said {said[-900:]}")

    def write(self, name, data):
        (path := self.folder / name).parent.mkdir(exist_ok=True)
        path.write_bytes(data)
        return path

    def fill(self, before):
        """Send the day while it is read and followed, and then publish it and ask every question."""
        jobs = [self.prepare_backlog(), self.prepare_watchers()]
        with (
            self.running("findings", "hunt", self.day, "--follow") as follower,
            ThreadPoolExecutor() as pool,
        ):
            sending = [pool.submit(job) for job in jobs]
            asking = [pool.submit(self.keep_asking, self.questions_so_far, sending)]
            if before:  # Bytes may take long to come, so these are what most faults meet.
                asking.append(pool.submit(before.keep_asking, before.questions().all, sending))
            for job in asking + sending:
                job.result()
            self.insist(self.command, "publish", self.day, "--timeout", 60)
            self.ask_all(self.questions(before).all)
            self.insist(self.ask, self.questions().rates, True)
            self.insist(self.ask, self.questions().planted_scan, self.scanner, SCAN_HOUR)
            self.insist(self.ask, self.one_alert, follower)

    def keep_asking(self, questions, jobs):
        while not all(job.done() for job in jobs):
            with suppress(Failed):
                self.ask(self.rng.choice(questions))
            time.sleep(1)

    def questions(self, before=None, store=None):
        command = partial(self.wire.command, store=store)
        return Questions(command, self.rng, self.folder, self.traffic, before and before.traffic)

    def ask_all(self, questions):
        for question in questions:
            self.insist(self.ask, question)

    def ask_main(self, questions):
        main = questions.services, questions.every_column, questions.tap_minutes
        self.ask_all([*main, self.rng.choice(questions.all)])

    def prepare_backlog(self):
        """Write the closed files, and return what sends them. Some senders are killed on the way."""
        backlog, rng, span_s = self.backlog, self.rng, 86400 // self.backlog.files
        taps = [tap.name for tap in self.load.taps[: backlog.senders]]
        for tap in taps:
            for at in range(backlog.files):
                stream = self.traffic.closed(tap, rng.choice(backlog.packets), at * span_s, span_s)
                self.write(f"{tap}/{at}.pcap.zst", zstandard.compress(self.traffic.pcap(stream), 1))
        scan = self.traffic.closed(taps[0], PROBED, SCAN_HOUR * 3600, 600, self.scanner)
        self.scan_file = self.write(f"{taps[0]}/scan.pcap", self.traffic.pcap(scan))

        def send(tap, kill_after_s):
            with self.running(f"{tap}.out", "send", self.folder / tap, "--jobs", backlog.files) as sender:
                with suppress(subprocess.TimeoutExpired):
                    sender.process.wait(kill_after_s)
                sender.close()
                self.insist(finish, sender)

        def finish(sender):
            with self.load.record.request("command", words=["send", sender.out.stem]) as event:
                event["last_status"] = sender.process.returncode
                if sender.process.returncode:
                    sender.restart()
                if sender.process.wait():
                    raise Failed(sender.err.read_text()[-900:])
                event["reply"] = None

        def send_all():
            with ThreadPoolExecutor(len(taps)) as pool:
                list(pool.map(send, taps, [rng.choice((None, None, rng.uniform(0.3, 4))) for _ in taps]))

        return send_all

    def prepare_watchers(self):
        """Return what has two writers' files grow. A second watcher follows a growing copy of the first."""
        packets = self.backlog.growing_packets
        streams = [self.traffic.growing(self.rng.choice(packets), 8 * 3600, 7200) for _ in range(2)]
        first, second = map(self.traffic.pcap, streams)
        files = {"fast/0.pcap": first, "fast/1.pcap": second, "mirror/0.pcap": first}

        def all_are_shown():
            if any(self._shown.get(stream, 0) < len(stream) for stream in streams):
                raise Failed("a followed file's packets have not all arrived")

        def grow():
            with ExitStack() as watching:
                with ExitStack() as writing:
                    opened = {n: writing.enter_context(self.write(n, b"").open("ab", 0)) for n in files}
                    watchers = [
                        watching.enter_context(
                            self.running(f"{tap}.out", "send", "--watch", "--remove-sent", self.folder / tap)
                        )
                        for tap in ("fast", "mirror")
                    ]
                    for step in range(1, WRITES + 1):
                        for name, data in files.items():
                            end = int(len(data) * (step + self.rng.random()) / WRITES)
                            opened[name].write(data[opened[name].tell() : end])
                            time.sleep(self.rng.uniform(0, 1))
                        self.disturb(step, watchers)
                self.insist(all_are_shown)

        return grow

    def disturb(self, step, watchers):
        """Maybe kill a watcher, or copy a file that it follows: beside it, or to be sent by another tap."""
        draw, data = self.rng.randrange(8), (self.folder / f"fast/{step % 2}.pcap").read_bytes()
        if draw == 0:
            self.rng.choice(watchers).restart()
        elif draw == 1:
            self.write(f"fast/copy{step}.pcap", data)
        elif draw == 2:
            self.insist(self.command, "send", self.write(f"copies/{step}.pcap.gz", gzip.compress(data, 1)))

    def snapshot_rows(self, packets_of):
        """Return what a snapshot must hold, given the packets that it has of each marker or own service."""
        shown = {}
        for stream in self.traffic.streams:
            packets = packets_of(stream.sign)
            shown[stream] = packets if "/" in stream.sign else len(stream) * bool(packets)
        fallen = [stream.sign for stream in shown if shown[stream] < self._shown.get(stream, 0)]
        self.load.expect("P4", not fallen, f"a snapshot of {self.day} has less of {fallen} than the last")
        self._shown = shown
        return self.traffic.rows(shown)

    @property
    def questions_so_far(self):
        return self.services_so_far, self.table_so_far, self.python_so_far

    def table_so_far(self):
        got = parse_every_column(self.wire.command("query", self.day, "--so-far", *EVERY_COLUMN))
        packets = Counter()
        for (src, _, service, _, name), value in got.items():
            packets.update(dict.fromkeys((src, service), value * (name == "packets")))
        return got, by_every_column(self.snapshot_rows(packets.__getitem__))

    def services_so_far(self):
        got = parse_services(self.wire.command("export", self.day, "--so-far", "--by-service", "--out", "-"))
        packets = dict.fromkeys((stream.sign for stream in self.traffic.streams), 0)
        for src, _, service, number, _ in got:
            for sign in packets.keys() & {src, service}:
                packets[sign] += number
        return got, by_service(self.snapshot_rows(packets.get))

    def python_so_far(self):
        """One opening has the packets, bytes and services of the same files."""
        with as_failure():
            day = self.store.day(self.day, so_far=True, with_bytes=True)
            got = [{f"{src},{dst}": value for src, dst, value in matrix} for matrix in (day, day.bytes)]
            packets = {s.sign: day.service(s.sign).sum() for s in self.traffic.streams if "/" in s.sign}
        packets |= {cell.partition(",")[0]: value for cell, value in got[0].items()}
        rows = self.snapshot_rows(lambda sign: packets.get(sign, 0))
        return got, [dict(sums(rows, value, "src", "dst")) for value in ("packets", "bytes")]

    def one_alert(self, follower):
        lines = follower.out.read_text().split("\n")[:-1]
        if not (found := [each for each in map(json.loads, lines) if each["address"] == self.scanner]):
            raise Failed(f"no alert yet: {follower.err.read_text()[-300:]}")
        return [each["kind"] for each in found], ["scan"]

    def refusal(self, path, reason):
        try:
            with as_failure():
                return self.load.client.upload(path.parent.name, path.name, path.read_bytes()), "refused"
        except Failed as error:
            if reason not in str(error):
                raise
            return "refused", "refused"

    def retract(self):
        """A wrong file is published and then taken out, by a command that is killed and one that isn't."""
        other = Traffic(self.day, rng := random.Random(f"{self.load.seed} wrong file of {self.day}"))
        tap = self.load.taps[0].name
        wrong = self.write(f"{tap}/wrong.pcap", other.pcap(other.closed(tap, 3000, 0, 9000)))
        self.insist(self.command, "send", "--separate", wrong)
        self.insist(self.command, "publish", self.day, "--timeout", 60)
        with self.running("retracting", "retract", self.day, "--file", wrong.name):
            time.sleep(rng.uniform(0.3, 2))
        self.insist(self.command, "retract", self.day, "--file", wrong.name, "--timeout", 60)
        self.insist(self.ask, self.refusal, wrong, "has been retracted")
        self.ask_all([(questions := self.questions()).services, questions.hourly_bytes])
        self.ask_all([questions.every_column, questions.tap_minutes])

    def retire(self):
        """Let the day expire into an archive, take it back, add a late file, and delete it twice over."""
        archive, grown = self.folder / "archive", self.traffic.streams[-1]
        part = self.write("parts/part.pcap", self.traffic.pcap(grown, len(grown) // 3, len(grown) // 2))
        self.insist(self.ask, self.refusal, part, "is a copy")
        with self.running("archiving", "archive", self.day, "--to", archive):
            time.sleep(self.rng.uniform(0.3, 2))
        self.insist(self.command, "delete", self.day, "--captures")
        self.ask_main(self.questions())
        with _HOME:
            self.insist(self.expire, archive)
            self.ask_main(self.questions())  # The nodes now read it there.
            self.insist(self.ask, self.questions().rates, True)
        self.ask_main(self.questions(store=archive))

        tap = self.load.taps[-1].name
        late = self.write(f"{tap}/late", self.traffic.pcap(self.traffic.closed(tap, 2000, 0, 9000)))
        self.insist(self.ask, self.refusal, late, "archive")
        self.insist(self.command, "archive", self.day, "--from", archive)
        self.insist(self.command, "send", self.scan_file)
        self.insist(self.command, "send", "--separate", late)
        self.insist(self.command, "publish", self.day, "--timeout", 60)
        self.ask_all([(questions := self.questions()).services, questions.hourly_bytes, questions.one_end])
        self.ask_all([questions.every_column, questions.tap_minutes])
        with _HOME:
            self.delete_for_room_and_as_wrong(archive)
        shutil.rmtree(self.folder)

    def delete_for_room_and_as_wrong(self, archive):
        """Each by a command that is killed, and one that isn't."""
        rng = random.Random(f"{self.load.seed} deletions of {self.day}")

        def delete(*words, if_done):
            """Return whether an earlier attempt had worked."""
            try:
                return not self.command("delete", self.day, *words)
            except Failed as error:
                if if_done not in str(error):
                    raise
                return True

        def kill(*words):
            with self.running("deleting", "delete", self.day, *words):
                time.sleep(rng.uniform(0.3, 2))

        self.insist(self.command, "archive", self.day, "--to", archive, "--expire-here")
        kill()
        self.insist(partial(delete, if_done="has expired into an archive"))
        self.ask_all([self.questions().every_column, self.questions(store=archive).every_column])
        kill("--wrong")
        if self.insist(partial(delete, "--wrong", if_done="has no captures and no matrix")):
            self.insist(self.command, "archive", self.day, "--to", archive)
        self.insist(self.ask, self.reading_refused, None, "has no captures")
        self.insist(self.ask, self.reading_refused, archive, "withdrawn as wrong")

    def reading_refused(self, store, reason):
        try:
            return self.wire.command("stats", self.day, store=store), "refused"
        except Failed as error:
            if reason not in str(error):
                raise
            return "refused", "refused"

    def expire(self, archive):
        outcome = self.command("archive", self.day, "--to", archive, "--expire-here", "--json")
        if not json.loads(outcome)["expired"]:
            raise Failed(f"`keep_days` has not let the day go: {outcome}")

    def delete(self, day=None):
        try:
            self.load.wire.call("delete", day=day or self.day, unarchived=True)
        except Failed as error:
            if error.status != 404:  # Otherwise an earlier attempt worked.
                raise


@contextmanager
def one_after_another(load, make_day, last_start_s=inf):
    """Have the days that `make_day` gives for each number live in turn. One that has begun is finished."""
    done = threading.Event()

    def send():
        with load.noting_crashes(send):
            for number in count():
                make_day(number).live()
                if done.is_set() or load.record.now() > last_start_s:
                    return

    (thread := threading.Thread(target=send, daemon=True)).start()
    try:
        yield
    finally:
        done.set()
    thread.join()


@contextmanager
def living(load, client_file, backlog):
    """Have days pass, one after another. Each is retired while a later one fills."""
    done = threading.Event()

    def retire(day):
        with load.noting_crashes(retire):
            day.retract()
            day.retire()

    def fill():
        before = None
        with load.noting_crashes(fill), ThreadPoolExecutor(2) as pool:
            for number in count():
                (day := Lifetime(load, client_file, backlog, number)).fill(before)
                if before:
                    pool.submit(retire, before)
                before = day
                if done.is_set():
                    return retire(day)

    (thread := threading.Thread(target=fill, daemon=True)).start()
    try:
        yield
    finally:
        done.set()
    thread.join()
