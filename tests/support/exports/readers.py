"""Reading exports back."""

import csv
import io
from importlib.util import find_spec

import pytest

from tests.exports.samples import spell

GRB = pytest.param("grb", marks=pytest.mark.skipif(not find_spec("graphblas"), reason="no graphblas"))


def read_csv(path):
    header, *rows = csv.reader(io.StringIO(path.read_text()))
    assert header == ["src", "dst", "packets"]
    return [(src, dst, int(packets)) for src, dst, packets in rows]


def read_grb(path):
    graphblas = pytest.importorskip("graphblas")
    matrix = graphblas.Matrix.ss.deserialize(path.read_bytes())
    assert (matrix.shape, matrix.dtype) == ((2**32, 2**32), graphblas.dtypes.INT64)
    triples = numeric(*matrix.to_coo())
    assert matrix.reduce_rowwise().reduce(allow_empty=False).new() == sum(n for _, _, n in triples)
    return triples


def numeric(*columns):
    triples = zip(*(column.tolist() for column in columns), strict=True)
    return [(spell(src.to_bytes(4)), spell(dst.to_bytes(4)), n) for src, dst, n in triples]
