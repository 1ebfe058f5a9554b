"""The files of `bench.rough_day`: each tap's generated stream, as one kind of capture set-up would write it.

The truth is a plain count of the records that the writers wrote. It uses nothing of the product.
"""

import gzip
import random
import struct
import zlib
from collections import Counter
from itertools import pairwise

import zstandard

PCAP_HEADER_BYTES, RECORD = 24, struct.Struct("<IIII")
ETHERTYPE = slice(12, 14)
ADDRESSES = {b"\x08\x00": slice(26, 34), b"\x86\xdd": slice(22, 54)}  # In a frame, by its EtherType.
STRAY_EVERY = 5000
THREADS = 4
OVERLAPS = 0, 0, 1, 5, 40, 400  # The packets that a restarted writer records before the old one has ended.


def records_of(data):
    at = PCAP_HEADER_BYTES
    while at < len(data):
        yield data[at : (at := at + RECORD.size + RECORD.unpack_from(data, at)[2])]


def time_of(record):
    return RECORD.unpack_from(record)[:2]


def addresses_of(record):
    """Return its two addresses, or its EtherType if it has none."""
    frame = record[RECORD.size :]
    return frame[ADDRESSES.get(frame[ETHERTYPE], ETHERTYPE)]


def count(records):
    return Counter((time_of(record)[0] // 3600, addresses_of(record)) for record in records)


def with_time(record, second, micro):
    return RECORD.pack(second, micro, *RECORD.unpack_from(record)[2:]) + record[RECORD.size :]


def cuts_of(records, files):
    return [len(records) * number // files for number in range(files + 1)]


def rotations(records, files, rng):
    """One writer."""
    return [records[first:end] for first, end in pairwise(cuts_of(records, files))]


def mirror(records, files, rng):
    """One writer behind a mirror, which repeats all packets or some, at once or a moment later."""
    share, delay_us, repeated = rng.choice([1, 1, 0.5, 0.05]), rng.choice([0, 0, 7]), []
    for record in records:
        repeated.append(record)
        if rng.random() < share:
            second, micro = time_of(record)
            repeated.append(with_time(record, second, min(micro + delay_us, 999_999)))
    return rotations(repeated, files, rng)


def threads(records, files, rng):
    """Several writers, each with the packets of its own links."""
    dealt = [[] for _ in range(THREADS)]
    for record in records:
        dealt[zlib.crc32(addresses_of(record)) % THREADS].append(record)
    return [file for own in dealt for file in rotations(own, max(2, files // THREADS), rng)]


def restarts(records, files, rng):
    """Writers that each begin before the last one has ended. Both records of a frame count."""
    cuts = cuts_of(records, files)
    return [records[max(0, first - rng.choice(OVERLAPS)) : end] for first, end in pairwise(cuts)]


KINDS = rotations, mirror, threads, restarts, mirror


def with_strays(records, rng):
    """Give a few records a wrong time, and sometimes one of the first or last ten."""
    records, near_an_end = list(records), [rng.randrange(-10, 10)] * (rng.random() < 0.3)
    for at in {*near_an_end, *rng.sample(range(len(records)), len(records) // STRAY_EVERY)}:
        second, micro = time_of(records[at])
        wrong = rng.choice([(0, 0), (0, micro), (2**32 - 1, 0), (second - 9 * 3600, micro)])
        records[at] = with_time(records[at], *wrong)
    return records


def save(path, header, records):
    compress = {".zst": zstandard.compress, ".gz": gzip.compress}[path.suffix]
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(compress(header + b"".join(records), 1))


def write_tap(stream, kind, folder, files, seed):
    """Write a tap's files in place of its stream. Return all their cells, and the *copied ends*.

    A file has a copied end if its beginning goes again by itself, and the next file has all the rest. If it
    comes after those two, the rule turns it away as a copy. Each such end's cells are given by tap and name.

    In `folder`, `written/TAP` has the writers' files. `again/TAP` has some of those under other names, or
    only their beginnings, which count once whichever comes first. `copies/TAP` has a slice and a merge,
    which add nothing if they come last.
    """
    tap, data = stream.parent.name, stream.read_bytes()
    rng, header = random.Random(f"{seed} {tap}"), data[:PCAP_HEADER_BYTES]
    written = [with_strays(file, rng) for file in kind(list(records_of(data)), files, rng)]
    copied_ends = {}
    for number, (file, following) in enumerate(pairwise([*written, []])):
        save(folder / "written" / tap / f"{number:04}.pcap.zst", header, file)
        if rng.random() < 0.15:
            end = rng.choice([len(file), rng.randrange(len(file) // 2, len(file))])
            save(folder / "again" / tap / f"again-{number:04}.pcap.gz", header, file[:end])
            if file[end:] and not Counter(file[end:]) - Counter(following):
                copied_ends[tap, f"{number:04}"] = count(file[end:])
    one, *_, other = rng.sample(written, 3)
    save(folder / "copies" / tap / "slice.pcap.zst", header, one[len(one) // 4 : len(one) // 2])
    save(folder / "copies" / tap / "merge.pcap.zst", header, sorted(one + other, key=time_of))
    stream.unlink()
    return count(record for file in written for record in file), copied_ends
