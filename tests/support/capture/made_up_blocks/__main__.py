"""Give random files, mostly spoiled, to both hand-overs.

    python -m tests.support.capture.made_up_blocks FILES SEED

Both must come to the same verdict. A file that the old one took must give the same content in each piece
when it is read again from the old one's carries. `bench.handover --made-up-blocks` compares their speed.
"""

import io
import random
import sys
from collections import Counter
from itertools import pairwise

from hypersum.capture.compression import Content, NoHandOver
from hypersum.capture.streams import StoredPiece
from tests.capture.fuzz_decoders import some_content, some_frame, spoil, verdict
from tests.support.capture.made_up_blocks import in_use


def compare(packed, cuts):
    with in_use():
        whole = verdict(packed)
    if whole != verdict(packed):
        return "ANOTHER VERDICT"
    try:
        with in_use():
            old = verdict(packed, cuts)
    except NoHandOver:
        return "counted whole"
    if not old:
        return "refused"
    for (start, end), part, carry in zip(pairwise([0, *cuts, None]), old[0], [None, *old[2]], strict=True):
        piece = StoredPiece(io.BytesIO(packed[start:end]), io.BytesIO(packed[:end]))
        if b"".join(map(bytes, Content(piece, carry=carry, last=end is None))) != part:
            return "OTHER CONTENT"
    return "read again alike"


def compare_many(count, seed):
    rng, outcomes = random.Random(seed), Counter()
    for number in range(count):
        packed = some_frame(rng, some_content(rng, int(10 ** rng.uniform(2, 5.8))))
        packed = spoil(rng, packed) if number % 5 else packed
        cuts = sorted(rng.randrange(len(packed)) for _ in range(3))
        outcomes[compare(packed, cuts)] += 1
    return dict(outcomes)


if __name__ == "__main__":
    print(compare_many(*map(int, sys.argv[1:])))
