"""A `grb` export as release 0.4.0 wrote it: UINT64, and with no name that marks it as ours."""

import io

import pytest

from hypersum.analysis.export.grb import write_grb

graphblas = pytest.importorskip("graphblas")


def write_grb_of_0_4_0(cells, out, name):
    write_grb(cells, signed := io.BytesIO(), lambda: "")
    out.write(graphblas.Matrix.ss.deserialize(signed.getvalue()).dup("UINT64").ss.serialize())
