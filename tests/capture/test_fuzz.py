"""Short seeded runs of fuzz.py and fuzz_decoders.py."""

import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest

from hypersum.capture.records import DETAIL
from hypersum.capture.sample import SAMPLE_MARKS
from hypersum.capture.window import RUN_WORDS, Position, Sampler, Window
from hypersum.native import _loops
from tests.capture.fuzz import fuzz, run_sanitized


def test_mutated_captures_are_counted_or_refused():
    outcomes = fuzz(1, lambda outcomes: outcomes.total() < 1500)
    assert min(outcomes[kind] for kind in ("counted", "cut short", "refused")) > 100


def test_the_walk_and_the_decoders_stay_inside_their_buffers():
    runtime = shutil.which("cc") and subprocess.check_output(["cc", "-print-file-name=libasan.so"], text=True)
    if not runtime or not Path(runtime.strip()).is_absolute():
        pytest.skip("the C compiler has no AddressSanitizer")
    run_sanitized(
        "-c",
        "from tests.capture import fuzz, fuzz_decoders, fuzz_piles;"
        "fuzz_piles.fuzz(2, 40);"
        "fuzz.fuzz(2, lambda outcomes: outcomes.total() < 200);"
        "fuzz_decoders.fuzz(2, lambda outcomes: outcomes['sound'] < 8)",
    )


@pytest.mark.parametrize("short", range(6))
def test_the_walk_refuses_an_output_that_is_too_small(short):
    outputs = [np.empty((5 - (n == short), words), np.uint64) for n, words in enumerate((RUN_WORDS, 1, 1, 4))]
    details = np.empty(5 - (short == 4), DETAIL)
    filled, sampler = Window(Position()).filled, Sampler(SAMPLE_MARKS + 1 - (short == 5))
    with pytest.raises(ValueError, match="don't fit"):
        _loops.walk(3, False, 0, 5, b"", b"", details, filled, *outputs, sampler.data)
    outputs = [np.empty((5, words), np.uint64) for words in (RUN_WORDS, 1, 1, 4)]
    _loops.walk(3, False, 0, 5, b"", b"", np.empty(5, DETAIL), filled, *outputs, Sampler().data)
