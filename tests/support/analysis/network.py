"""Captures of made-up conversations with true handshakes, for hunts that need the table."""

import struct
from collections import defaultdict
from ipaddress import IPv4Address

import numpy as np

from hypersum.build import build
from hypersum.periods import start_s

SYN, SYN_ACK, ACK, RESET = 0x02, 0x12, 0x10, 0x14
TCP, UDP, HOUR = 6, 17, 3600
_FIELDS = (
    "time:<u4 us:<u4 kept:<u4 size:<u4 macs:V12 type:>u2 version:u1 _:V8 proto:u1 sum:V2 src:>u4 dst:>u4"
)
_FIELDS += " sport:>u2 dport:>u2 number:>u8 offset:u1 flags:u1 rest:V6"
_RECORD = np.dtype([tuple(field.split(":")) for field in _FIELDS.split()])


def ip(text, count=None, step=1):
    return int(IPv4Address(text)) + (0 if count is None else step * np.arange(count))


def times(start, seconds, count):
    return start + seconds * np.arange(count) / count


class Network:
    """Times are seconds from the midnight of `day`. Any argument but the tap may be an array."""

    def __init__(self):
        self.day, self._records = None, defaultdict(list)

    def packets(self, when, src, dst, sport, dport, flags=ACK, size=60, proto=TCP, count=1, tap="edge"):
        ends = (ip(end) if isinstance(end, str) else end for end in (src, dst))
        columns = np.broadcast_arrays(np.atleast_1d(start_s(self.day) + when), *ends, sport, dport)
        records = np.zeros(len(columns[0]) * count, _RECORD)
        for name, column in zip(("time", "src", "dst", "sport", "dport"), columns, strict=True):
            records[name] = np.repeat(column, count)
        fixed = {"kept": 54, "type": 0x800, "version": 0x45, "offset": 0x50}
        for name, value in (fixed | {"size": size, "proto": proto, "flags": flags}).items():
            records[name] = value
        self._records[tap].append(records)

    def calls(self, when, client, server, port, sent=3, got=3, sizes=(120, 500), answer=SYN_ACK, tap="edge"):
        """A handshake, and then so many packets each way if it was accepted."""
        self.packets(when, client, server, 50000, port, SYN, tap=tap)
        if answer:
            self.packets(when, server, client, port, 50000, answer, tap=tap)
        if answer == SYN_ACK:
            self.packets(when, client, server, 50000, port, size=sizes[0], count=sent, tap=tap)
            self.packets(when, server, client, port, 50000, size=sizes[1], count=got, tap=tap)

    def drop(self, host, start, end):
        """Take away a host's packets of that time."""
        for parts in self._records.values():
            for at, own in enumerate(parts):
                when = own["time"].astype(int) - start_s(self.day)
                is_its = (own["src"] == ip(host)) | (own["dst"] == ip(host))
                parts[at] = own[~(is_its & (start <= when) & (when < end))]

    def write(self, folder):
        for tap, parts in self._records.items():
            records = np.concatenate(parts).astype(_RECORD)
            records = records[np.argsort(records["time"], kind="stable")]
            records["number"] = np.arange(len(records))
            (folder / tap).mkdir(parents=True)
            header = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 54, 1)
            (folder / tap / "all.pcap").write_bytes(header + records.tobytes())
        return folder

    def publish(self, folder, **options):
        build([self.write(folder / "captures")], folder / "store", jobs=2, **options)
        return folder / "store"
