"""Rare bytes that pass for something else."""

import random

import pytest

from tests.capture import wire
from tests.capture.counting import outcome
from tests.capture.test_spoiling import Capture, packed, read


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="P9: noise can spell a likely header")
@pytest.mark.parametrize(("name", "seed"), [("pcap-big-endian", 14), ("erf", 6)])
def test_noise_that_looks_like_a_record_is_no_packet(name, seed):
    capture, rng, false = Capture(name, "busy", seed), random.Random(seed), []
    for at in capture.offsets()[:-1]:
        start, end = capture.ends[capture.whole_before(at) :][:2]
        for more in () if (name, at - start) == ("erf", 11) else (8, 15, 40):
            found, _ = read(capture.data[:at] + rng.randbytes(end - at + more)) or ([], True)
            false += [(at, packet) for packet in found if packet not in capture.packets]
    assert not false


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="P14: it is taken for gzip")
def test_an_erf_file_may_begin_with_the_magic_of_gzip():
    """Those bytes are the last 4 ms of its first packet's time."""
    data = b"\x1f\x8b\x08" + wire.erf(packets := wire.traffic(20))[3:]
    counted = outcome(data)
    assert not isinstance(counted, str), counted
    assert counted["cells"] == wire.cells(packets)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="P18: the block seems cut")
def test_a_flip_that_makes_a_stored_block_of_the_last_run_of_zstd_loses_nothing():
    capture, data = packed("zstd-blocks", 12)
    at = len(data) - 11  # The run's header. Its byte, an empty block and the checksum follow.
    result = read(data[:at] + bytes([data[at] ^ 2]) + data[at + 1 :])
    assert result is None or len(result[0]) == len(capture.packets)
