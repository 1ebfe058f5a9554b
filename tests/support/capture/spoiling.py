"""Captures whose records lie at known offsets, in every packing."""

import gzip
import io
from itertools import chain

import lz4.frame
import numpy as np
import zstandard

from hypersum.capture.compression import Content
from hypersum.capture.records import DETAIL, Bookmark, Records
from hypersum.capture.window import Position, Window
from hypersum.errors import Refused
from tests.capture import forms, wire
from tests.capture.counting import outcome
from tests.support.capture.decoding import zstd

KINDS = {
    "busy": {},
    "quiet": {"step_us": 2_000_017},
    "offloaded": {"offloaded": True},
    "sliced": {"snap": 64, "sizes": range(40, 900)},
}
PACKINGS = forms.COMPRESSORS | {
    "gzip-stored": lambda data: gzip.compress(data, 0, mtime=0),
    "zstd-blocks": lambda data: zstd(data, flush_every=700),
    "zstd-unchecked": zstandard.compress,
    "pzstd": lambda data: forms.members(lambda part: b"\x50\x2a\x4d\x18\4\0\0\0size" + zstd(part), data, 700),
    "lz4-unchecked": lz4.frame.compress,
    "lz4-frames": lambda data: forms.members(forms.COMPRESSORS["lz4"], data, 700),
}


def read(data):
    """Each packet's second and key, and whether the file is called cut short. None if it is refused.

    It makes no leaves, which would take most of the time.
    """
    content, records, found = Content(io.BytesIO(data)), Records(Bookmark()), []
    window, detail = Window(Position(), room=1), np.empty(1, DETAIL)
    try:
        for chunk in chain(content, [b""]):
            records.feed(chunk)
            while records.ready:
                window.clear()
                records.walk(window, 1, detail)
                found += [(window.latest_s, keys.tobytes()) for keys in window.keys().values()]
    except Refused as error:
        assert str(error).startswith("offset ")
        return None
    return found, records.cut_short or content.cut_short


class Capture:
    def __init__(self, name, kind, seed, count=8, **options):
        packets = wire.traffic(count, seed=seed, **KINDS[kind] | options)
        self.data = (write := wire.FORMATS[name])(packets)
        self.ends = [len(write(packets[:n])) for n in range(count + 1)]
        self.packets, cut_short = read(self.data)
        assert not cut_short and outcome(self.data)["cells"] == wire.cells(packets)

    def whole_before(self, at):
        return sum(end <= at for end in self.ends[1:])

    def offsets(self):
        """Those of all but the first records, which decide whether it is a capture at all."""
        return range(self.ends[2], len(self.data) + 1)


def packed(packing, seed, name="pcap", **options):
    capture = Capture(name, "busy", seed, 20, **options)
    return capture, PACKINGS[packing](capture.data)
