"""Awkward matrices as dictionaries from (src, dst) text to packets, and stores that hold them."""

import ipaddress
import random
import socket
import subprocess
import sys

from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.matrix.keys import Reason, Section
from hypersum.matrix.tile import encode
from hypersum.periods import WHOLE_DAY
from hypersum.plan.manifest import Manifest
from tests.analysis.stores import Memory
from tests.matrix.oracle import random_matrix, split, to_chunks, transposed

DAY = "2027-01-04"
REASONS = {"truncated": Reason.TRUNCATED << 32, "ethertype-0x0806": Reason.ETHERTYPE << 32 | 0x0806}


def spell(packed):
    if packed.startswith(bytes(10) + b"\xff\xff"):
        return socket.inet_ntop(socket.AF_INET6, packed)
    return str(ipaddress.ip_address(packed))


def random_cells(seed, size, sections=(Section.SRC4, Section.SRC6), unaddressed=True):
    """Has extreme addresses, long rows and columns, and counts above 2**32."""
    rng = random.Random(seed)
    cells = {tuple(map(spell, split(key))): n for key, n in random_matrix(rng, size, sections).items()}
    return cells | {("unaddressed", reason): rng.randrange(1, 9) for reason in REASONS if unaddressed}


def stored_key(ends):
    if ends[0] == "unaddressed":
        return Section.UNADDRESSED.prefix + REASONS[ends[1]].to_bytes(8)
    packed = b"".join(ipaddress.ip_interface(end).packed for end in ends)
    return (Section.SRC4 if len(packed) == 8 else Section.SRC6).prefix + packed


def in_order(cells):
    return [(*ends, cells[ends]) for ends in sorted(cells, key=stored_key)]


def view_of(hours, tile_cells=150, **selection):
    """A view of {hour: cells}, in tiles so small that rows span several."""
    store, tiles = Memory(tile_cells), {}
    for hour, cells in hours.items():
        matrix = {stored_key(ends): n for ends, n in cells.items()}
        addressed = {key: n for key, n in matrix.items() if key[0] != Section.UNADDRESSED}
        tiles[hour] = encode(to_chunks(matrix | transposed(addressed)))
    periods = {hour: store._period([tile]) for hour, tile in tiles.items()}
    periods[WHOLE_DAY] = store._period(list(tiles.values()))
    store.published[DAY] = Manifest(DAY, 1, 0, 2.0**40, periods, store._part(b""), {}, (), {}, gaps={})
    return View.open(store, Selection.parse(DAY, **selection))


def hypersum(*words, **options):
    return subprocess.run(
        [sys.executable, "-m", "hypersum", *map(str, words)], capture_output=True, **options
    )
