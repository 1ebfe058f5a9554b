"""A file that another tap had sent already is noted, so that no retraction takes its only copy unasked."""

import pytest

import hypersum
from hypersum.build import build
from hypersum.errors import HypersumError
from hypersum.periods import start_s
from tests.client.commands import write
from tests.support.capture.drops import Writer

DAY = "2026-08-01"


def test_so_is_one_whose_statistics_give_it_a_receipt(tmp_path):
    writer, store = Writer().packets(first_s := start_s(DAY)), tmp_path / "store"
    build([write(tmp_path / "wrong/x.pcapng", writer.data)], store, jobs=1)
    build([write(tmp_path / "true/y.pcapng", writer.stating(5, first_s, first_s + 200).data)], store, jobs=1)
    with pytest.raises(HypersumError, match=r"lose true/y\.pcapng, which"):
        hypersum.open(store).retract(DAY, tap="wrong")
