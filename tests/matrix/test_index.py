"""Summaries that grow with an index equal a plain recount, and a damaged index never gives a wrong one.

python -m tests.matrix.test_index SEEDS     # under AddressSanitizer and UBSan
"""

import mmap
import os
import random
import sys
from collections import Counter

import numpy as np
import pytest

from hypersum.errors import Corrupt, InvariantError
from hypersum.matrix.cells import add, count_keys
from hypersum.matrix.index import Run, grow, overlay
from hypersum.matrix.keys import Section
from hypersum.matrix.summarize import summarize
from tests.capture.fuzz import run_sanitized


def rounds(seed, count):
    """Yield each round's cells: long rows, ties, extreme keys, sizes around a group's, and repeats."""
    rng, section, parts = np.random.default_rng(seed), Section(seed % 5), []
    spreads = [int(rng.choice([1, 3, 300, 2**32])) for _ in range(2 * section.words)]
    most = int(rng.choice([1, 4, 2**44]))
    for _ in range(count):
        size = int(rng.choice([1, 2, 31, 32, 33, 500, 1024, 1025, 5000]))
        halves = np.column_stack([rng.integers(spread, size=size, dtype=np.uint64) for spread in spreads])
        keys = halves[:, ::2] << 32 | halves[:, 1::2]
        keys = ~keys if seed % 3 == 0 else keys
        if parts and rng.random() < 0.6:
            keys = np.vstack([keys, rng.choice(parts[rng.integers(len(parts))].keys, size)])
        parts.append(count_keys(section, keys, rng.integers(1, most + 1, len(keys), np.uint64)))
        yield parts[-1]


def recount(parts):
    return summarize([add(parts)]).sections[parts[0].section]


def grown(old, runs, new, floors=(0, 0, 0)):
    """The index gets no old top lists, and what it reports is joined with those as a lead would."""
    found, run = grow(old and old.above([2**64] * 3), runs, new, floors)
    return (found.after(old) if old else found).above(floors), run


def copied(run):
    """In buffers of their exact size, so that a sanitizer sees any overrun."""
    return Run(*(one._replace(data=np.array(one.data).data) for one in run))


@pytest.mark.parametrize("seed", range(60))
def test_every_round_gives_the_summary_of_a_recount(seed):
    rng, summary, runs, parts, floors = random.Random(seed), None, [], [], (0, 0, 0)
    for new in rounds(seed, 10):
        parts.append(new)
        summary, run = grown(summary, runs, new, floors)
        assert summary == recount(parts).above(floors)
        runs.insert(0, copied(run))
        while len(runs) > 1 and rng.random() < 0.4:
            runs[:2] = [copied(overlay(new.section, *runs[:2]))]
        if seed % 2:
            floors = [
                own[len(own) // 2][1] if own else old for own, old in zip(summary.lists, floors, strict=True)
            ]


def damaged(rng, one):
    data, at = bytearray(one.data), int(len(one.data) ** rng.random()) - 1
    kind, size = rng.randrange(5), min(rng.choice([1, 8, 64, 4096]), len(data) - at)
    if kind == 0:
        data[at] ^= 1 << rng.randrange(8)
    elif kind == 1:
        start = rng.randrange(len(data) - size + 1) // 8 * 8
        data[at // 8 * 8 : at // 8 * 8 + size] = data[start : start + size]
    else:
        data[at : at + size] = [bytes(size), b"\xff" * size, rng.randbytes(size)][kind - 2]
    return one._replace(data=memoryview(data))


@pytest.mark.parametrize("seed", range(20))
def test_damage_is_refused_or_does_not_matter(seed):
    rng, (old, new), outcomes = random.Random(seed), rounds(seed, 2), Counter()
    summary, run = grow(None, [], old)
    right, after = recount([old, new]), recount([old, new, old])
    for _ in range(60):
        bad = copied(run._replace(**{(name := rng.choice(Run._fields)): damaged(rng, getattr(run, name))}))
        try:
            found, newer = grown(summary, [bad], new)
            assert found == right
            assert grown(found, [overlay(old.section, newer, bad)], old)[0] == after
        except Corrupt:
            outcomes["refused"] += 1
    assert outcomes["refused"] > 20


def test_a_file_that_is_cut_while_it_is_mapped_ends_only_the_call(tmp_path):
    cells = count_keys(Section.SRC4, np.random.default_rng(0).integers(2**60, size=50_000, dtype=np.uint64))
    summary, run = grow(None, [], cells)
    (path := tmp_path / "map").write_bytes(run.cells.data)
    with path.open("rb") as file:
        data = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
    os.truncate(path, 0)
    cut = run._replace(cells=run.cells._replace(data=data))
    with pytest.raises(Corrupt):
        grow(summary, [cut], cells)
    with pytest.raises(Corrupt):
        overlay(cells.section, run, cut)


def test_a_total_past_64_bits_is_refused():
    cells = count_keys(Section.SRC4, np.array([5], np.uint64), np.array([2**63], np.uint64))
    summary, run = grow(None, [], cells)
    with pytest.raises(InvariantError, match="64 bits"):
        grow(summary, [run], cells)


if __name__ == "__main__":
    if "SANITIZED" in os.environ:
        for number in range(int(sys.argv[1])):
            test_every_round_gives_the_summary_of_a_recount(number)
            test_damage_is_refused_or_does_not_matter(number)
        print(f"{sys.argv[1]} seeds, and no finding")
    else:
        run_sanitized("-m", "tests.matrix.test_index", *sys.argv[1:])
