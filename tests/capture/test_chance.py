"""Rare bytes that pass for something else."""

import random
import struct
from itertools import product

import pytest
import zstandard

from hypersum.capture.compression import NoHandOver
from tests.capture import wire
from tests.capture.counting import outcome
from tests.capture.forms import NOON
from tests.support.capture.decoding import zstd
from tests.support.capture.spoiling import Capture, packed, read


@pytest.mark.parametrize(
    ("name", "seed"),
    [("pcap-big-endian", 14), ("pcap", 17), ("erf", 6), ("erf", 7), ("erf", 18), ("erf", 40)],
)
def test_noise_that_looks_like_a_record_is_no_packet(name, seed):
    capture, rng, false = Capture(name, "busy", seed), random.Random(seed), []
    for at in capture.offsets()[:-1]:
        start, end = capture.ends[capture.whole_before(at) :][:2]
        for more in () if (name, at - start) == ("erf", 11) else (8, 15, 40):
            found, _ = read(capture.data[:at] + rng.randbytes(end - at + more)) or ([], True)
            false += [(at, packet) for packet in found if packet not in capture.packets]
    assert not false


@pytest.mark.parametrize(
    "magic", [*(b"\x1f\x8b\x08" + bytes([flags]) for flags in (0, 4, 8, 99)), b"BZh9", b"\4\x22\x4d\x18"]
)
def test_an_erf_file_may_begin_with_the_magic_of_a_compression(magic):
    """Those bytes are the fraction of its first packet's second."""
    data = magic + wire.erf(packets := wire.traffic(20))[4:]
    counted = outcome(data)
    assert not isinstance(counted, str), counted
    assert counted["cells"] == wire.cells(packets)


def test_a_flip_that_makes_a_stored_block_of_the_last_run_of_zstd_loses_nothing():
    capture, data = packed("zstd-blocks", 12)
    at = len(data) - 11  # The run's header. Its byte, an empty block and the checksum follow.
    result = read(data[:at] + bytes([data[at] ^ 2]) + data[at + 1 :])
    assert result is None or len(result[0]) == len(capture.packets)


@pytest.mark.parametrize("blocks", [b"", b"\1\0\0"], ids=["last", "before an empty one"])
def test_a_run_that_a_flip_has_made_a_stored_block_is_told_from_a_cut_wherever_pieces_end(blocks):
    sound = wire.pcap(wire.traffic(300))
    content = sound + wire.pcap([wire.packet(NOON * 10**6, b"x" * 90)])[24:]
    frame = zstd(content, flush_every=2000)
    packer = zstandard.ZstdCompressor(write_checksum=True, write_content_size=False).compressobj()
    start = packer.compress(content[:-50]) + packer.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
    run, stored = ((50 << 3 | kind << 1 | (not blocks)).to_bytes(3, "little") for kind in (1, 0))
    ending = b"x" + blocks + frame[-4:]
    assert not outcome(start + run + ending)["cut_short"]
    damaged, cut = start + stored + ending, start + stored + ending[:-1] + bytes([ending[-1] ^ 1])
    assert "damaged" in outcome(damaged) and outcome(cut)["cut_short"]
    for data, at in product((damaged, cut), (len(start) // 2, len(start) + 4)):
        with pytest.raises(NoHandOver):  # So a cluster counts it whole, as above.
            outcome(data, [at])


def test_a_cut_packet_may_carry_a_far_time_and_small_numbers():
    carried = struct.pack("<4I", NOON + 200 * 86_400, 7, 6, 6) + b"hello!" + bytes(300)
    packets = wire.traffic(20)
    counted = outcome(wire.pcap([*packets, wire.packet((NOON + 1) * 10**6, b"x" * 30 + carried)])[:-100])
    assert not isinstance(counted, str), counted
    assert (counted["cells"], counted["cut_short"]) == (wire.cells(packets), True)
