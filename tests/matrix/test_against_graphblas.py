"""SuiteSparse:GraphBLAS as an independent oracle for the algebra and the nine quantities."""

import random

import pytest

from hypersum.matrix.add import add_tiles
from hypersum.matrix.cells import count_keys, transpose
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summary import merge
from hypersum.matrix.tile import decode, encode
from tests.matrix.oracle import items, random_matrix, split, to_cells

gb = pytest.importorskip("graphblas")


@pytest.mark.parametrize("section", [Section.SRC4, Section.SRC6])
def test_sums_transposes_and_quantities(section):
    for seed in range(8):
        rng = random.Random(seed)
        matrices = [random_matrix(rng, rng.choice([5, 900]), [section]) for _ in range(2 + seed)]
        check(section, matrices, max_cells=rng.choice([20, 700]))


def check(section, matrices, max_cells):
    # GraphBLAS indexes have 60 bits, so addresses are numbered in order.
    addresses = sorted({address for matrix in matrices for key in matrix for address in split(key)})
    number = {address: index for index, address in enumerate(addresses)}
    total = gb.Matrix("UINT64", 2**32, 2**32)
    for matrix in matrices:
        rows, columns = zip(*([number[address] for address in split(key)] for key in matrix), strict=True)
        part = gb.Matrix.from_coo(rows, columns, list(matrix.values()), "UINT64", nrows=2**32, ncols=2**32)
        total = total.ewise_add(part, gb.binary.plus).new()

    parts = [to_cells(matrix, section) for matrix in matrices]
    parts = [count_keys(section, cells.keys[::-1], cells.counts[::-1]) for cells in parts]
    inputs = [encode([cells, transpose(cells)]) for cells in parts]
    tiles = list(add_tiles(inputs, FIRST, LAST, max_cells=max_cells, summarize=True))

    assert items(cells for tile in tiles for cells in decode(tile.data)) == [
        (orientation.prefix + addresses[row] + addresses[column], int(count))
        for orientation, matrix in [(section, total), (section.transposed, total.T.new())]
        for row, column, count in sorted(zip(*matrix.to_coo(), strict=True))
    ]
    links = total.apply(gb.unary.one).new()
    assert merge(tile.summary for tile in tiles).quantities() == {
        "n_packets": total.reduce_scalar().value,
        "n_links": total.nvals,
        "max_packets": total.reduce_scalar("max").value,
        "n_sources": total.reduce_rowwise().new().nvals,
        "max_source_packets": total.reduce_rowwise().new().reduce("max").value,
        "max_fan_out": links.reduce_rowwise().new().reduce("max").value,
        "n_destinations": total.reduce_columnwise().new().nvals,
        "max_destination_packets": total.reduce_columnwise().new().reduce("max").value,
        "max_fan_in": links.reduce_columnwise().new().reduce("max").value,
    }
