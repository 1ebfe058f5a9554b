"""An ISA-L whose state has another layout is refused before it decodes anything."""

import runpy

import pytest

from hypersum.capture import isal_state
from hypersum.errors import HypersumError
from hypersum.native import _loops

OFFSETS = ["TOTAL_OUT", "READ_IN", "_TABLES", "BLOCK_STATE", "CRC", "TMP_IN_SIZE", "TMP_IN", "TMP_OUT"]


@pytest.mark.parametrize("shift", [-4, 4, 8])
@pytest.mark.parametrize("field", [*OFFSETS, "_CRC_FLAG", "IN_HEADER", "IN_STORED_BLOCK", "FINISHED"])
def test_a_field_that_lies_elsewhere_is_noticed(monkeypatch, field, shift):
    assert isal_state.has_known_layout()
    monkeypatch.setattr(isal_state, field, getattr(isal_state, field) + shift)
    assert not isal_state.has_known_layout()


def test_a_library_with_other_tables_cannot_be_imported(monkeypatch):
    def inflate(address, state, data, out, real=_loops.inflate):
        outcome = real(address, state, data, out)
        state[100] ^= 1
        return outcome

    monkeypatch.setattr(_loops, "inflate", inflate)
    with pytest.raises(HypersumError):
        runpy.run_path(isal_state.__file__)
