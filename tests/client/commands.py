"""Runs the real commands, and reads back what a store holds."""

import json
import struct
import subprocess
import sys
import time
from collections import Counter

from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.periods import WHOLE_DAY, start_s
from tests.capture import forms
from tests.capture.counting import pairs

COMMAND = [sys.executable, "-m", "hypersum"]


def run(*words, code=0, stdin=b"", timeout=120, **options):
    """Return a finished command, with `out` and `err` as text. A `code` of None allows any."""
    done = subprocess.run(
        [*COMMAND, *map(str, words)], input=stdin, capture_output=True, timeout=timeout, **options
    )
    done.out, done.err = done.stdout.decode(), done.stderr.decode()
    assert code in (done.returncode, None), done.err
    assert "Traceback" not in done.err
    return done


def json_lines(done):
    return [json.loads(line) for line in done.out.splitlines()]


def wait_for(condition, what):
    give_up_s = time.monotonic() + 60
    while not (value := condition()):
        assert time.monotonic() < give_up_s, f"never happened: {what}"
        time.sleep(0.05)
    return value


def health(*words, code=0, shows=lambda _: True):
    """Return `hypersum health` once it has this verdict. After a stall it reports more for a while."""

    def verdict():
        done = run("health", *words, code=None)
        print(done.out)
        return done.returncode == code and shows(done) and done

    return wait_for(verdict, f"health's verdict {code}")


def cells_of(store, day):
    """Return a publication as {(epoch hour, source, destination): packets}, checked against its day."""
    view = View.open(open_source(store), Selection.parse(day))
    cells, whole = Counter(), Counter()
    for hour in view.manifests[day].periods.keys() - {WHOLE_DAY}:
        for chunk in view.where(hours=(hour,)).cells():
            cells.update({(start_s(day) // 3600 + hour, *key): n for key, n in pairs(chunk)})
            whole.update(dict(pairs(chunk)))
    assert whole == {key: n for chunk in view.cells() for key, n in pairs(chunk)}
    return cells


class Traffic:
    """Packets of a day, from noon to two, whose first few can be written as a capture."""

    def __init__(self, day, size=300, seed=0):
        shift_s = start_s(day) + 12 * 3600 - forms.NOON
        packets, keys = forms.traffic(size, seed)
        self.packets = [(second + shift_s, frame) for second, frame in packets]
        self.keys = [(hour + shift_s // 3600, *pair) for hour, *pair in keys]

    def pcap(self, count=None):
        return forms.pcap(self.packets[:count])

    def cells(self, count=None):
        return Counter(self.keys[:count])

    def corrupt(self):
        """A capture with an impossible record in its middle."""
        return self.pcap(50) + struct.pack("<4I", self.packets[0][0], 0, 2**31, 2**31) + self.pcap()[24:]


def write(path, data):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data)
    return path
