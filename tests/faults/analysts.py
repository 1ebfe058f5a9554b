"""Readers of kept captures, findings and exports. They read a day of their own, whose every packet is known.

Each question returns its answer and the truth, which is worked out here from the packets that were written.
"""

import csv
import ipaddress
import json
import random
import struct
import subprocess
import sys
import tempfile
import threading
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, date, datetime, timedelta
from importlib.util import find_spec
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

import pyarrow.parquet

from hypersum.analysis.reader.records import extra
from tests.console.browsing import console
from tests.faults import captures, model
from tests.faults.captures import SCANNER, SERVER, UNADDRESSED
from tests.faults.history import Failed
from tests.faults.load import wait_until_clear
from tests.faults.panels import Panels
from tests.faults.wire import COMMAND_S

DAYS_BACK = 4000  # Before the days of every other client.
HOURS, TAPS = range(8, 14), ("east", "west")
WINDOW = 5000
INTRUDER, INTRUSION_HOUR, PROBED = "203.0.113.200", 11, 1500
AT_ONCE = 3


class Packet(NamedTuple):
    tap: str
    second: int
    micros: int
    pair: tuple[str, str]

    @property
    def hour(self):
        return self.second // 3600 % 24


def cells_of(packets):
    return Counter(",".join(packet.pair) for packet in packets if packet.pair != UNADDRESSED)


class Analysts:
    def __init__(self, load):
        self.load, self.rng = load, random.Random(f"{load.seed} analysts")
        self.day = str(date.fromisoformat(load.first) - timedelta(DAYS_BACK))
        self.written = []  # Each tap's packets are in the order of its files.
        self.questions = [self.drill, self.packets, self.windows, self.one_tap, self.hunt, self.seen]
        self.questions += [self.mtx, self.parquet, self.d4m, self.forked, self.taps]
        self.questions += [self.grb] * bool(find_spec("graphblas"))

    def send(self):
        """One file is large enough for parity. The others have whole copies."""
        start_s = int(datetime.fromisoformat(self.day).replace(tzinfo=UTC).timestamp())
        for tap in TAPS:
            for hour in HOURS:
                repeat = 300 if (tap, hour) == (TAPS[0], HOURS[1]) else 6
                runs = captures.draw_runs(
                    self.rng, start_s + 3600 * hour, 3600, runs=700, repeat=repeat, spread=900
                )
                if (tap, hour) == (TAPS[1], INTRUSION_HOUR):
                    probed = (f"172.16.{n >> 8}.{n & 255}" for n in range(PROBED))
                    runs += [(runs[-1][0], n, (INTRUDER, host), 1) for n, host in enumerate(probed)]
                self.written += [Packet(tap, *run[:3]) for run in runs for _ in range(run[3])]
                data = captures.write_stream(self.rng, tap, [runs])[0][0].data
                path = f"/v1/captures/{tap}/{hour}.pcap"
                self.load.insist(lambda path=path, data=data: self.load.wire.request("PUT", path, data))
        self.load.insist(lambda: self.load.publish(self.day, "analyst-publish", route="publish"))

    def delete(self):
        try:
            self.load.wire.call("delete", day=self.day, unarchived=True)
        except Failed as error:
            if error.status != 404:  # Otherwise an earlier attempt worked.
                raise

    def ask(self, question):
        """Raises Failed if there is no answer."""
        with self.load.record.request("analysis", question=question.__name__) as event:
            got, want = question()
            event["reply"] = got == want
        wrong = "" if got == want else f"{question.__name__} gave {str(got)[:400]}, not {str(want)[:400]}"
        self.load.expect("readers", not wrong, wrong)

    def ask_all(self):
        """Every question must get its answer, whatever fault is in force."""

        def unanswered(question):
            try:
                return self.ask(question)
            except Failed as error:
                return f"{question.__name__} has no answer: {error}"

        with ThreadPoolExecutor(AT_ONCE + 1) as pool:
            for text in pool.map(lambda each: wait_until_clear(lambda: unanswered(each)), self.questions):
                self.load.expect("service", not text, text)

    @contextmanager
    def asking(self):
        """Keep questions under way, so that faults strike in the middle of them."""
        done = threading.Event()

        def loop():
            while not done.is_set():
                with suppress(Failed):
                    self.ask(self.rng.choice(self.questions))

        with ThreadPoolExecutor(AT_ONCE) as pool:
            loops = [pool.submit(loop) for _ in range(AT_ONCE - 1)]
            try:
                yield
            finally:
                done.set()
            for each in loops:
                each.result()

    def json(self, command, *words):
        return json.loads(self.load.wire.command(command, self.day, "--json", *words))

    @contextmanager
    def file(self, command, name, *words):
        with tempfile.TemporaryDirectory(dir=self.load.scratch) as folder:
            self.load.wire.command(command, self.day, "--out", path := Path(folder, name), *words)
            yield path

    def drill(self):
        got = self.json("drill", "--by", "tap,hour,src,dst")
        rows = [
            ((r["tap"], int(r["hour"][11:13]), r["src"], r["dst"]), r["packets"], r["bytes"]) for r in got
        ]
        want = [
            ((tap, hour, src, dst or "ethertype-0x0806"), count, count * len(captures.frame((src, dst))))
            for (tap, hour, (src, dst)), count in Counter(
                (p.tap, p.hour, p.pair) for p in self.written
            ).items()
        ]
        return sorted(rows), sorted(want)

    def packets(self):
        """Those of one microsecond may come in any order."""
        with self.file("packets", "some.pcap", "--src", SCANNER) as path:
            data = path.read_bytes()
        at, got, per_micro = 24, [], 1000 if data.startswith(struct.pack("<I", 0xA1B23C4D)) else 1
        while at < len(data):
            second, fraction, size, _ = struct.unpack_from("<IIII", data, at)
            got.append((second, fraction // per_micro, data[at + 16 : (at := at + 16 + size)]))
        got = [packet for _, same in groupby(got, lambda packet: packet[:2]) for packet in sorted(same)]
        chosen = (packet for packet in self.written if packet.pair[0] == SCANNER)
        return got, sorted((packet.second, packet.micros, captures.frame(packet.pair)) for packet in chosen)

    def windows(self):
        got = {(row["tap"], row["index"]): row for row in self.json("stats", "--window", WINDOW)}
        want = {}
        for tap in TAPS:
            own = [packet for packet in self.written if packet.tap == tap and packet.pair != UNADDRESSED]
            for index in range(len(own) // WINDOW):
                want[tap, index] = model.statistics(cells_of(own[index * WINDOW :][:WINDOW]))
        return {key: {name: row[name] for name in want.get(key, ())} for key, row in got.items()}, want

    def one_tap(self):
        tap = self.rng.choice(TAPS)
        got = model.parse_csv(self.load.wire.command("export", self.day, "--out", "-", "--tap", tap))
        return got, self.whole(packet for packet in self.written if packet.tap == tap)

    def taps(self):
        """The cluster's listed taps are shown too, with nothing."""
        rows = (row for row in self.json("taps") if row["files"] or any(row["hours"]))
        got = {row["tap"]: (row["files"], row["hours"], row["overlaps"]) for row in rows}
        return got, {tap: (len(HOURS), hours, []) for tap, hours in self.hours_of_taps().items()}

    def hours_of_taps(self):
        counts = Counter((packet.tap, packet.hour) for packet in self.written)
        return {tap: [counts[tap, hour] for hour in range(24)] for tap in TAPS}

    def hunt(self):
        return self.planted(self.json("hunt"))

    @staticmethod
    def planted(findings):
        """The one planted scan is found with its size, and no source that isn't there."""
        scans = [finding for finding in findings if finding["kind"] == "scan"]
        got = [
            (each["address"], each["hours"], each["value"]) for each in scans if each["address"] != SCANNER
        ]
        return got, [(INTRUDER, [INTRUSION_HOUR], PROBED)]

    def seen(self):
        got = {row["address"]: [row["packets"], row["peers"]] for row in self.json("seen", "--dst", SERVER)}
        sources = [packet.pair[0] for packet in self.written if packet.pair[1] == SERVER]
        return got, {SERVER: [len(sources), len(set(sources))]}

    def mtx(self):
        with self.file("export", "day.mtx") as path:
            lines = [line.split() for line in path.read_text().splitlines() if not line.startswith("%")]
            return self.with_rest(
                path, ((int(row) - 1, int(column) - 1, int(n)) for row, column, n in lines[1:])
            )

    def grb(self):
        graphblas = extra("graphblas")  # It starts at its first use, which two threads must not make at once.
        with self.file("export", "day.grb") as path:
            columns = graphblas.Matrix.ss.deserialize(path.read_bytes()).to_coo()
            return self.with_rest(path, zip(*(column.tolist() for column in columns), strict=True))

    def with_rest(self, path, triples):
        lines = [
            f"{ipaddress.IPv4Address(src)},{ipaddress.IPv4Address(dst)},{n}\n" for src, dst, n in triples
        ]
        rest = Path(f"{path}.rest.csv").read_text()
        return model.parse_csv(rest + "".join(lines)), self.whole(self.written)

    def parquet(self):
        got, want = defaultdict(lambda: "src,dst,packets\n"), {}
        with self.file("export", "day.parquet", "--each", "hour") as path:
            for row in pyarrow.parquet.read_table(path).to_pylist():
                got[str(row["hour"])[11:13]] += f"{row['src']},{row['dst']},{row['packets']}\n"
        for hour in HOURS:
            want[f"{hour:02}"] = self.whole(packet for packet in self.written if packet.hour == hour)
        return {hour: model.parse_csv(text) for hour, text in got.items()}, want

    def d4m(self):
        def padded(address):
            return ".".join(octet.zfill(3) for octet in address.split("."))

        text = self.load.wire.command("export", self.day, "--out", "-", "--format", "d4m", "--dst", SERVER)
        want = Counter(packet.pair for packet in self.written if packet.pair[1] == SERVER)
        return list(csv.reader(text.splitlines())), sorted(
            [*map(padded, pair), str(n)] for pair, n in want.items()
        )

    def forked(self):
        script, hours = Path(__file__).with_name("forked.py"), HOURS[:3]
        line = [sys.executable, "-P", script, self.load.wire.client_file, self.day, TAPS[0], *map(str, hours)]
        try:
            done = subprocess.run(line, capture_output=True, text=True, timeout=COMMAND_S)
        except subprocess.TimeoutExpired as error:
            raise Failed(f"no answer in {COMMAND_S} s") from error
        if done.returncode:
            raise Failed(done.stderr[-3000:])
        return json.loads(done.stdout), [
            [
                cells_of(p for p in self.written if p.hour == hour and p.tap in taps)
                for taps in (TAPS, TAPS[:1])
            ]
            for hour in (hours[0], hours[-1], *hours)
        ]

    @staticmethod
    def whole(packets):
        """Return the cells as `model.parse_csv` does."""
        packets = list(packets)
        return cells_of(packets) + Counter({model.UNADDRESSED: sum(p.pair == UNADDRESSED for p in packets)})


def with_analysts(script):
    """Return a run's script that plays `script(episodes, analysts)` while they read."""

    def whole(episodes):
        analysts = Analysts(episodes.load)
        analysts.send()
        episodes.recover()
        with console(episodes.load.wire.client_file) as running:
            analysts.questions += Panels(analysts, running).questions
            with analysts.asking():
                script(episodes, analysts)
            analysts.ask_all()
        episodes.load.insist(analysts.delete)

    return whole
