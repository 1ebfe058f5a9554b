"""A scan in address order takes next to no room in a tile, so its encoded size says nothing of its memory."""

import tracemalloc

import numpy as np
import pytest

from hypersum.analysis.jobs import sweep
from hypersum.analysis.jobs.reductions import Compare
from hypersum.analysis.reader import asking
from hypersum.matrix.keys import Section
from tests.analysis.stores import ipv4_cells
from tests.support.analysis.fleet import DAY, Fleet, opened

CELLS = 6_000_000
DECODED_BYTES = 16 * CELLS


def scanned(tile_cells, hours=None):
    scan = [ipv4_cells(1, np.arange(5), 1), ipv4_cells(1 << 10, 2**24 + np.arange(CELLS), 1)]
    store = Fleet(1, tile_cells)
    store.publish(DAY, {0: [*scan, ipv4_cells(1 << 20, np.arange(5), 1)], **(hours or {})})
    return store


@pytest.mark.parametrize("tile_cells", [8_000, 200_000])
def test_an_export_never_holds_a_whole_scan(tile_cells):
    view = opened(scanned(tile_cells))
    tracemalloc.start()
    try:
        last, count = b"", 0
        for chunk in view.cells():
            assert last < chunk.key(0) and (chunk.counts == 1).all()
            last, count = chunk.key(-1), count + len(chunk)
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert count == CELLS + 10
    assert peak < DECODED_BYTES / 3


def test_the_changes_of_a_rolled_up_scan_fill_no_reply_past_its_limit():
    store = scanned(200_000, {1: [ipv4_cells(1, np.arange(5), 1)]})
    now, before = (opened(store, hour=hour, rollup_src="24") for hour in "01")
    recipe = asking.recipe_of(now.selection, Section.SRC4, Compare())
    found = asking.sweep(store, [now.pages(), before.pages()], recipe)
    assert sum(changes.matched for changes in found) == CELLS + 5
    assert store.reader["largest"] <= sweep.REPLY_BYTES
