"""Count a tap's windows again, with none of the product's parsing or adding.

    python -m bench.drill_windows STORE DAY [--largest 27]

It downloads the busiest tap's generated captures until it has one largest window, and compares all the
windows within that with `stats --window`. It takes some minutes, and 3 GB for 2^27 packets.
"""

import argparse
import sys
from pathlib import Path

import numpy as np
import zstandard
from msgspec.structs import astuple

import hypersum
from hypersum.analysis.reader.store import open_source

FILE_HEADER, RECORD_HEADER = 24, 16
FIRST_UNUSED = 224 << 24  # No generated IPv4 address is this high, so IPv6 ones are numbered from here.


def keys_of(capture, numbers):
    """Yield the source and destination of each IP packet of a generated capture, as one word."""
    with zstandard.ZstdDecompressor().stream_reader(capture) as content:
        content.read(FILE_HEADER)
        data = b""
        while chunk := content.read(1 << 24):
            data, starts, at = data + chunk, [], 0
            while at + RECORD_HEADER <= len(data) and (end := at + RECORD_HEADER + data[at + 8]) <= len(data):
                starts.append(at + RECORD_HEADER)
                at = end
            octets, frames = np.frombuffer(data, np.uint8), np.array(starts)
            kinds = octets[frames + 12].astype(int) << 8 | octets[frames + 13]
            frames, is_v6 = frames[kinds != 0x0806], kinds[kinds != 0x0806] == 0x86DD
            keys = octets[frames[:, None] + np.arange(26, 34)].view(">u8")[:, 0].astype(np.uint64)
            keys[is_v6] = [
                numbers.setdefault(data[at + 22 : at + 38], FIRST_UNUSED + len(numbers)) << 32
                | numbers.setdefault(data[at + 38 : at + 54], FIRST_UNUSED + len(numbers))
                for at in frames[is_v6].tolist()
            ]
            yield keys
            data = data[at:]


def quantities(keys):
    links, packets = np.unique(keys, return_counts=True)
    found = [len(keys), len(links), packets.max()]
    for ends in links >> 32, links & 0xFFFFFFFF:
        _, which, fans = np.unique(ends, return_inverse=True, return_counts=True)
        found += [len(fans), np.bincount(which, packets).max(), fans.max()]
    return tuple(map(int, found))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store", type=Path)
    parser.add_argument("day")
    parser.add_argument("--largest", type=int, default=27, help="as a power of two")
    args = parser.parse_args()
    source, day, size = open_source(args.store), hypersum.open(args.store).day(args.day), 1 << args.largest
    tap = max(day.manifest.taps, key=lambda tap: sum(day.manifest.taps[tap].packets))
    found = day.tap(tap).windows(f"2^17..2^{args.largest}")
    receipts = sorted(
        (r for r in source.receipts(args.day) if r.tap == tap), key=lambda r: r.hours[0].first_s
    )
    keys, count, numbers = np.empty(size, np.uint64), 0, {}
    for own in (own for receipt in receipts for own in keys_of(source.capture(receipt), numbers)):
        keys[count : count + len(own)] = own[: size - count]
        if (count := count + len(own)) >= size:
            break
    else:
        sys.exit(f"{tap} has only {count:,} addressed packets: lower --largest")
    checked = [window for window in found if window.window * (window.index + 1) <= size]
    for window in checked:
        if astuple(window.stats) != (
            due := quantities(keys[window.window * window.index :][: window.window])
        ):
            sys.exit(f"{window} should have {due}")
    if len(checked) != 2 * (size >> 17) - 1:
        sys.exit(f"there are {len(checked):,} windows in {tap}'s first {size:,} packets")
    print(
        f"all {len(checked):,} windows in {tap}'s first {size:,} packets are right. The last: {checked[-1]}"
    )


if __name__ == "__main__":
    main()
