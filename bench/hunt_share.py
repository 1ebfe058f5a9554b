"""Time `hunt` on one core's share of a full day, and of the week before it.

    python -m bench.hunt_share FILE [--packets 1.4e7] [--runs 3] [--network offices|campus --size 34]

The week is made once, and kept in FILE. 1.4e7 packets give 2 million cells a day, a share of 1,000 cores.
Its IPv4 addresses are pressed together until a /24 has as many cells as on a full day, when all are in use.
`--network` takes a two-way site instead, with incidents on its last day.
The floor is the time that it takes only to decode the same tiles.
"""

import argparse
import pickle
import time
from hashlib import sha256
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.hunt.site import Site
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.selection import Selection
from hypersum.generate.flows import Network
from hypersum.generate.laws import expected_cells
from hypersum.generate.traffic import Traffic, plan_files
from hypersum.generate.truth import every_cell
from hypersum.matrix.cells import count_keys, reuse_memory
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import decode
from hypersum.periods import WHOLE_DAY
from hypersum.plan.pages import read_tiles
from tests.analysis.lifelike import NETWORKS, days_from, news
from tests.analysis.stores import Memory, ipv4_cells

DAYS = days_from("2027-01-06", 8)


def crowded_day(day: str, packets: int) -> dict[int, list]:
    traffic, hours = Traffic(day, packets, taps=1), {}
    times = np.uint64(expected_cells(6e10) / expected_cells(packets))
    for hour, matrices in every_cell(Network(traffic), plan_files(traffic)):
        if hour != WHOLE_DAY:
            keys, counts = matrices[1][0].ravel(), matrices[1][1]
            ends = (end // times + (40 << 24) for end in (keys >> 32, keys & 0xFFFFFFFF))
            hours[hour] = [ipv4_cells(*ends, 2 * counts), count_keys(Section.SRC6, *matrices[4])]
    return hours


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("file", type=Path)
    parser.add_argument("--packets", type=lambda text: int(float(text)), default=14_000_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--network", choices=NETWORKS)
    parser.add_argument("--size", type=int, default=34)
    options = parser.parse_args()
    make, home = NETWORKS.get(options.network, (None, None))
    if not options.file.exists():
        store = Memory()
        for day in DAYS:
            if make:
                store.publish(day, *make(day, 1, options.size, planted=day == DAYS[-1])[:2])
            else:
                store.publish(day, crowded_day(day, options.packets))
        options.file.write_bytes(pickle.dumps(store))
    store = pickle.loads(options.file.read_bytes())
    reuse_memory()
    periods = [period for manifest in store.published.values() for period in manifest.periods.values()]
    tiles = [store.blobs[int(tile.ref.blob)] for period in periods for tile in read_tiles(store.part, period)]
    began_s = time.process_time()
    cells = sum(len(chunk) for tile in tiles for chunk in decode(tile))
    print(f"the day has {store.published[DAYS[-1]].periods[WHOLE_DAY].cells:,} cells")
    print(f"floor: {time.process_time() - began_s:.2f} s, for {cells:,} in {sum(map(len, tiles)):,} bytes")
    for _ in range(options.runs):
        began_s = time.process_time()
        found = news(store, DAYS[-1], home)
        digest = sha256(repr(found).encode()).hexdigest()[:8]
        print(f"hunt: {time.process_time() - began_s:.2f} s, and {len(found)} findings with digest {digest}")
    # To a follower that first saw one packet less in the last hour, that hour has grown.
    last, asked = store.published[DAYS[-1]], {"recurring": False}
    asked["site"] = Site(home and Addresses.parse(home))
    less = replace(last.periods[23], packets=last.periods[23].packets - 1)
    for manifest in replace(last, periods=last.periods | {23: less}), last:
        store.published[last.day], began_s = manifest, time.process_time()
        hunt(View.open(store, Selection((last.day,))), is_glance=manifest is last, **asked)
    print(f"glance: {time.process_time() - began_s:.2f} s")


if __name__ == "__main__":
    main()
