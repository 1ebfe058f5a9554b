"""What the capture scripts share: writers of small captures, `build`, a local cluster, and the exit status.

The truth is always the list of packets that a script wrote. A count is a Counter of (hour, source,
destination), and a packet without addresses has the source "unaddressed". Every packet written has right
lengths and checksums.
"""

import calendar
import csv
import io
import json
import os
import random
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

HYPERSUM = Path(os.environ.get("HYPERSUM", ".venv/bin/hypersum")).resolve()
CONTROL = "--control" in sys.argv
NOON = 1_767_268_800  # 2026-01-01 12:00 UTC
MACS = bytes.fromhex("02aabbccdd0102aabbccdd02")


class Packet(NamedTuple):
    time_us: int
    frame: bytes
    src: str
    dst: str
    wire: int | None = None  # If it isn't the frame's length.


def checksum(data):
    return struct.pack(">H", 0xFFFF - int.from_bytes(data + bytes(len(data) % 2)) % 0xFFFF)


def _checked(addresses, protocol, payload):
    """Fill in the checksum of TCP, UDP or ICMPv6, also after one extension header of 8 bytes."""
    if protocol in (0, 60):
        return payload[:8] + _checked(addresses, payload[0], payload[8:])
    if (at := {6: 16, 17: 6, 58: 2}.get(protocol)) is None:
        return payload
    return (
        payload[:at]
        + checksum(addresses + struct.pack(">HH", protocol, len(payload)) + payload)
        + payload[at + 2 :]
    )


def ipv4(src, dst, payload, protocol=17, ident=1):
    addresses = socket.inet_aton(src) + socket.inet_aton(dst)
    head = struct.pack(">BBHHHBB", 0x45, 0, 20 + len(payload), ident, 0x4000, 64, protocol)
    return head + checksum(head + addresses) + addresses + _checked(addresses, protocol, payload)


def udp(data):
    return struct.pack(">HHHH", 40000, 5000, 8 + len(data), 0) + data


def ethernet(packet, ethertype=None):
    return MACS + struct.pack(">H", ethertype or (0x0800 if packet[0] >> 4 == 4 else 0x86DD)) + packet


def traffic(count, *, size=80, start_us=NOON * 10**6, step_us=100, seed=1, net=10, noise=False):
    """UDP packets of `size` bytes, or of a size drawn from it. None ends in a zero."""
    rng, packets = random.Random(seed), []
    for n in range(count):
        src, dst = f"{net}.1.{rng.randrange(1, 4)}.{rng.randrange(1, 9)}", f"{net}.2.1.{rng.randrange(1, 9)}"
        room = (size if isinstance(size, int) else rng.choice(size)) - 42
        data = rng.randbytes(room - 1) + b"\1" if noise else b"x" * room
        frame = ethernet(ipv4(src, dst, udp(data), ident=0x0101 + n % 100))
        packets.append(Packet(start_us + n * step_us, frame, src, dst))
    return packets


def pcap_header(link=1, order="<", snap=262144, magic=0xA1B2C3D4):
    return struct.pack(order + "IHHiIII", magic, 2, 4, 0, 0, snap, link)


def record(p, order="<"):
    return (
        struct.pack(
            order + "IIII",
            *divmod(p.time_us, 10**6),
            len(p.frame),
            len(p.frame) if p.wire is None else p.wire,
        )
        + p.frame
    )


def pcap(packets, link=1, order="<", snap=262144):
    return pcap_header(link, order, snap) + b"".join(record(p, order) for p in packets)


def block(kind, body, order="<"):
    body += bytes(-len(body) % 4)
    return struct.pack(order + "II", kind, len(body) + 12) + body + struct.pack(order + "I", len(body) + 12)


def option(code, value, order="<"):
    return struct.pack(order + "HH", code, len(value)) + value + bytes(-len(value) % 4)


def section(order="<"):
    return block(0x0A0D0D0A, struct.pack(order + "IHHq", 0x1A2B3C4D, 1, 0, -1), order)


def interface(link=1, options=b"", order="<", snap=262144):
    return block(1, struct.pack(order + "HHI", link, 0, snap) + (options and options + bytes(4)), order)


def packet_block(p, ticks=None, number=0, order="<"):
    ticks = p.time_us if ticks is None else ticks
    head = struct.pack(
        order + "IIIII",
        number,
        ticks >> 32,
        ticks % 2**32,
        len(p.frame),
        len(p.frame) if p.wire is None else p.wire,
    )
    return block(6, head + p.frame, order)


def original(count, *, untimed=(), binary=0, unset=()):
    """A pcapng's first packets, 1.5 ms apart. With `binary`, its ticks are that power of a half second.

    The `unset` have the time of a clock that was started 20 s before, in 1970.
    """
    per_s = 2**binary if binary else 10**6
    blocks = (
        block(3, struct.pack("<I", len(p.frame)) + p.frame)
        if n in untimed
        else packet_block(p, (p.time_us - (n in unset) * (NOON - 20) * 10**6) * per_s // 10**6)
        for n, p in enumerate(traffic(count, step_us=1500))
    )
    return section() + interface(1, option(9, bytes([128 + binary])) if binary else b"") + b"".join(blocks)


def copy_of(path, count, form):
    """The copy that editcap makes of a capture's first packets."""
    tool("editcap", "-F", form, "-r", path, copy := path.with_name(f"copy-{count}.{form}"), f"1-{count}")
    return copy


def in_all_days(store):
    days = json.loads(tool(HYPERSUM, "days", "--store", store, "--json"))
    return total(cells_of(store, [day["day"] for day in days]))


def total(cells):
    return sum(cells.values())


def tool(*command, data=None):
    return subprocess.run(
        list(map(str, command)), input=data, capture_output=True, check=True, timeout=170
    ).stdout


def hypersum(*arguments, timeout=170):
    return subprocess.run([HYPERSUM, *map(str, arguments)], capture_output=True, text=True, timeout=timeout)


@dataclass
class Outcome:
    refused: bool
    message: str
    cells: Counter = field(default_factory=Counter)

    def __str__(self):
        if not self.refused:
            return f"{total(self.cells):,} packets"
        line = self.message.strip().splitlines()[0]
        return f"refused ({line[max(line.find('offset'), 0) :][:90]})"

    def against(self, cells):
        if self.refused:
            return str(self)
        return f"{self}, {total(self.cells - cells):,} false and {total(cells - self.cells):,} missing"


def cells_of(store, days):
    cells = Counter()
    for day in days:
        text = tool(HYPERSUM, "export", day, "--store", store, "--each", "hour", "--format", "csv").decode()
        for row in csv.DictReader(io.StringIO(text)):
            hour = next(value for name, value in row.items() if name not in ("src", "dst", "packets"))
            hour = calendar.timegm(time.strptime(hour[:13].replace(" ", "T"), "%Y-%m-%dT%H")) // 3600
            cells[hour, row["src"], "" if row["src"] == "unaddressed" else row["dst"]] += int(row["packets"])
    return cells


def _refusal(done):
    if done.returncode != 1 or "Traceback" in done.stderr:
        raise RuntimeError(f"status {done.returncode}: {done.stderr[-2000:]}")
    return Outcome(True, done.stderr)


def build(*paths, jobs=2, out=None):
    with tempfile.TemporaryDirectory() as scratch:
        out = out or Path(scratch) / "store"
        done = hypersum("build", *paths, "--out", out, "--jobs", jobs, "--json")
        if done.returncode:
            return _refusal(done)
        return Outcome(False, done.stderr, cells_of(out, [day["day"] for day in json.loads(done.stdout)]))


def send(store, *paths, tap="east"):
    """Send files, publish every day that has packets, and read those."""
    done = hypersum("send", *paths, "--tap", tap, "--store", store, "--json")
    if done.returncode:
        return _refusal(done)
    held = json.loads(tool(HYPERSUM, "status", "--json", "--store", store))["days"]
    days = [one["day"] for one in held if one["packets"]]
    for day in days:
        tool(HYPERSUM, "publish", day, "--store", store)
    return Outcome(False, done.stderr, cells_of(store, days))


@contextmanager
def cluster(folder, nodes=3, settings=()):
    home = Path(folder) / "cluster"
    try:
        tool(
            HYPERSUM,
            "cluster",
            "up",
            "--dir",
            home,
            "--nodes",
            nodes,
            "--detach",
            *(f"--set={s}" for s in settings),
        )
        yield home / "client.toml"
    finally:
        hypersum("cluster", "down", "--dir", home)


def write(path, data):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(data)
    return Path(path)


def run(main):
    """`main(folder)` returns whether the bug showed, and the last line."""
    try:
        with tempfile.TemporaryDirectory() as folder:
            os.environ["XDG_CACHE_HOME"] = os.environ["XDG_STATE_HOME"] = folder + "/state"
            shown, line = main(Path(folder))
    except BaseException:
        traceback.print_exc()
        print("The script itself failed.")
        sys.exit(2)
    print(("BUG: " if shown else "right: ") + line)
    sys.exit(int(bool(shown)))
