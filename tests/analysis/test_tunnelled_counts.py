"""`taps` counts the tunnelled packets that a day has, each once."""

from hypersum.build import build
from hypersum.periods import DAY_S, start_s
from tests.capture import forms
from tests.support.analysis.commands import read
from tests.support.capture.mirrors import mirrored

DAY, NEXT_DAY = "2026-03-02", "2026-03-03"


def tunnelled(tmp_path, packets, day):
    (path := tmp_path / "east" / "a.pcap").parent.mkdir(exist_ok=True)
    path.write_bytes(forms.pcap(packets))
    build([path], tmp_path / "store", jobs=1)
    return sum(read(tmp_path / "store", f"taps {day}")[0]["tunnelled"].values())


def plain(from_s):
    return [(start_s(DAY) + from_s + n, frame) for n, (_, frame) in enumerate(forms.traffic(400, 1)[0])]


def test_a_file_that_has_grown_counts_its_beginning_once(tmp_path):
    packets = mirrored(plain(0))
    assert [tunnelled(tmp_path, packets[:end], DAY) for end in (200, 300, 400)] == [200, 300, 400]


def test_a_piece_that_passes_midnight_counts_each_day_s_own(tmp_path):
    packets = mirrored(plain(DAY_S - 400)) + plain(DAY_S)
    assert [tunnelled(tmp_path, packets, day) for day in (DAY, NEXT_DAY)] == [400, 0]
    packets += mirrored(plain(DAY_S + 400))[:150]
    assert [tunnelled(tmp_path, packets, day) for day in (DAY, NEXT_DAY)] == [400, 150]
