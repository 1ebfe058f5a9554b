"""What a job of `stats --window` holds is bounded in bytes, whichever family its packets are of."""

import struct
import tracemalloc

import numpy as np
import pytest

import hypersum
from hypersum.analysis.kept import jobs, shapes, spans
from hypersum.build import build
from hypersum.forks import Lock
from hypersum.periods import start_s
from tests.kept.traffic import DAY

PACKETS = 1 << 18


def flood(folder, *, is_v6):
    """Every packet has a source of its own."""
    header = b"\x60" + bytes(5) + b"\x3b\x40" if is_v6 else b"\x45\0\0\x14" + bytes(4) + b"\x40\xfd\0\0"
    size = 40 if is_v6 else 20
    start = struct.pack("<4I", start_s(DAY), 0, size, size) + header
    packets = np.tile(np.frombuffer(start.ljust(16 + size, b"\1"), np.uint8), (PACKETS, 1))
    packets[:, len(start) :][:, :4] = np.arange(PACKETS, dtype=">u4").view(np.uint8).reshape(-1, 4)
    (folder / "a.pcap").write_bytes(
        struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 99, 101) + packets.tobytes()
    )
    build([folder / "a.pcap"], folder / "store", jobs=1)
    return hypersum.open(folder / "store").day(DAY)


@pytest.mark.parametrize("is_v6", [False, True])
def test_a_block_takes_a_few_times_its_bytes(tmp_path, monkeypatch, is_v6):
    day, peaks, alone, add_block = flood(tmp_path, is_v6=is_v6), [], Lock(), shapes.AddBlock.run

    def measured(job, site):
        with alone:
            tracemalloc.start()
            try:
                return add_block(job, site)
            finally:
                peaks.append(tracemalloc.get_traced_memory()[1])
                tracemalloc.stop()

    monkeypatch.setattr(shapes, "BLOCK_PACKETS", PACKETS // 2)
    monkeypatch.setattr(shapes, "BLOCK_BYTES", 20 * PACKETS // 2, raising=False)
    monkeypatch.setattr(shapes.AddBlock, "run", measured)
    found = day.windows("2^13..2^18")
    assert len(found) == 63 and all(window.stats.n_sources == window.window for window in found)
    assert max(peaks) < 6 * shapes.BLOCK_BYTES


def test_a_lead_holds_neither_its_blocks_rows_nor_all_its_strips(tmp_path, monkeypatch):
    day, batches, run_all = flood(tmp_path, is_v6=False), [], spans.MeasureSpan._run_all

    def counted(span, site, own):
        batches.append((own, results := run_all(span, site, own)))
        return results

    monkeypatch.setattr(spans.MeasureSpan, "_run_all", counted)
    monkeypatch.setattr(jobs, "INLINE_BYTES", 0)
    monkeypatch.setattr(shapes, "BLOCK_PACKETS", 1 << 13)
    monkeypatch.setattr(shapes, "SAMPLE_WORDS", 1 << 10)
    monkeypatch.setattr(spans, "RANGE_SAMPLES", 8)
    monkeypatch.setattr(spans, "HELD_STRIPS", 100)
    found = day.windows("2^12..2^18")
    assert all((w.stats.n_sources, w.stats.max_fan_in) == (w.window, w.window) for w in found)
    blocks = [result for _, results in batches for result in results if isinstance(result, shapes.Block)]
    assert len(blocks) == 32 and not any(isinstance(run.data, bytes) for b in blocks for run in b.rows)
    ranges = [results for own, results in batches if own and isinstance(own[0], shapes.AddTiles)]
    strips = [sum(len(of_size) for result in results for of_size in result) for results in ranges]
    assert max(strips) <= 100 < sum(strips) / 10
