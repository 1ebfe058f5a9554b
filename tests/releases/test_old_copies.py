"""Whatever form a file had when it expired in format 1, no copy of it is taken for another capture."""

import io
import shutil
import subprocess
from functools import partial
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from hypersum.capture.old_digest import digest_all
from hypersum.capture.pieces import count_piece
from hypersum.errors import Refused
from hypersum.plan import records
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import OldDigest, Receipt, Segment
from hypersum.plan.stored import Piece, pack
from tests.capture import wire
from tests.capture.forms import FORMATS, NOON, Ng, traffic
from tests.client.commands import cells_of, run, write
from tests.client.copies import DAYS, with_days
from tests.releases.archives import unpack

PACKETS = sorted(traffic(1000, hours=1)[0])  # Or editcap wouldn't recognise ERF.


def in_nanoseconds(packets, code=2, value=b"\1\0\0\0"):
    """As dumpcap may write them: on its second interface, and with an option."""
    ng = Ng()
    options = ng.option(code, value) + ng.option(0, b"")
    blocks = (ng.packet(second * 10**9 + 123_456_789, frame, 1, options) for second, frame in packets)
    return ng.section() + ng.interface(resolution=9) * 2 + b"".join(blocks)


FORMS = {name: FORMATS[name] for name in ("pcap", "pcap-nano-big-endian", "pcapng-big-endian", "erf")}
FORMS |= {"pcapng-flags": in_nanoseconds, "pcapng-comments": partial(in_nanoseconds, code=1, value=b"hello")}


def new_packets(data, old, **options):
    """Return what an upload adds to days in which tap a's `old` file expired in format 1."""
    census = count_piece(io.BytesIO(old), None, last=True, on_leaf=id, sample_stride=1000)
    census = replace(census, identity=b"", head=b"", start=b"", rule=1, sample=None)
    digest, totals = OldDigest(*digest_all(io.BytesIO(old))), []
    segment = Segment("", "a", "old", 0, pack([Piece(0, 0, census, ())]), old=digest)

    async def scenario(days):
        for day, own in segment.by_day():
            (await days.index.ledger(day)).append(Receipt(own, 0, 0, own.census.hours, (1,)))
        await days.send(data, **options)
        totals.append(days.total)

    with_days(scenario)
    return totals[0]


@pytest.mark.skipif(not shutil.which("editcap"), reason="needs editcap")
@pytest.mark.parametrize("saved_as", ["pcap", "nsecpcap", "pcapng"])
@pytest.mark.parametrize("form", FORMS)
def test_a_conversion_of_any_length_is_refused_or_counts_once(form, saved_as, tmp_path):
    old = FORMS[form](PACKETS[:600])
    for packets in 50, 600, 1000:
        (tmp_path / "file").write_bytes(FORMS[form](PACKETS[:packets]))
        copy = subprocess.check_output(["editcap", "-F", saved_as, tmp_path / "file", "-"])
        for tap in "ab":
            if copy.startswith(old):
                assert new_packets(copy, old, tap=tap) == packets - 600
                continue
            with pytest.raises(Refused, match="no longer kept to compare with"):
                new_packets(copy, old, tap=tap)


@pytest.mark.parametrize("form", FORMS)
def test_the_file_itself_is_known_and_late_files_are_taken(form):
    old = FORMS[form](PACKETS[:600])
    assert [new_packets(FORMS[form](PACKETS[:packets]), old, tap="b") for packets in (600, 1000)] == [0, 400]
    other, last_s = traffic(500, seed=1)[0], max(second for second, _ in PACKETS[:600])
    with pytest.raises(Refused, match="--separate"):
        new_packets(FORMS[form](other), old, tap="b")
    assert new_packets(FORMS[form](other), old, tap="b", separate=True) == 500
    following = sorted((last_s + second - NOON, frame) for second, frame in [(NOON, other[0][1]), *other])
    assert new_packets(FORMS[form](following), old) == 501


def untimed_first():
    ng = Ng(">")  # So that no copy has its bytes.
    blocks = (ng.packet(second * 10**6, frame) for second, frame in PACKETS[1:600])
    return ng.section() + ng.interface() + ng.simple(PACKETS[0][1]) + b"".join(blocks)


@pytest.mark.skipif(not shutil.which("editcap"), reason="needs editcap")
@pytest.mark.parametrize("is_copy_first", [False, True])
@pytest.mark.parametrize("saved_as", ["pcap", "nsecpcap", "pcapng"])
def test_a_conversion_is_refused_if_the_first_packet_has_no_time(saved_as, is_copy_first, tmp_path):
    (path := tmp_path / "file").write_bytes(original := untimed_first())
    copy = subprocess.check_output(["editcap", "-F", saved_as, path, "-"])
    first, data = (copy, original) if is_copy_first else (original, copy)
    with pytest.raises(Refused, match="no longer kept to compare with"):
        new_packets(data, first, tap="b")


def test_the_next_boot_of_a_tap_whose_clock_starts_in_1970_is_taken_on_its_senders_word():
    first, second = (
        [(20 + boot + n, frame) for n, (_, frame) in enumerate(traffic(30, seed=boot)[0])] for boot in (0, 1)
    )
    old = FORMS["pcapng-comments"](first)
    assert new_packets(FORMS["pcap"](second), old, separate=True) == 30
    for data in second, first, first[:20], first + [(50 + time_s, frame) for time_s, frame in second]:
        with pytest.raises(Refused, match="no longer kept to compare with"):
            new_packets(FORMS["pcap"](data), old)


def test_a_folder_takes_a_file_of_the_time_of_one_that_has_gone_if_it_is_separate(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    unpack("0.4.0")
    shutil.rmtree("captures")
    first_s = 1_799_064_003  # Of `north/first.pcap`, which has 600 of the day's 1,800 packets.
    packets = [wire.packet((first_s + 10 + n) * 10**6) for n in range(200)]
    path = write(Path("west/a.pcap"), wire.pcap(packets))
    assert "--separate" in run("build", path, "--out", "build", code=1).err
    run("build", path, "--out", "build", "--separate")
    assert cells_of(Path("build"), "2027-01-04").total() == 1800 + 200


def test_a_comparison_that_0_6_0_marked_as_rewritten_stays_true():
    async def scenario(days):
        whole = wire.traffic(400)
        copy = [packet._replace(time_us=packet.time_us - 1) for packet in whole[:300]]
        await days.send(wire.pcap(copy))
        await days.send(wire.pcap(whole), separate=True)
        first, second = (await days.index.ledger(DAYS[0])).receipts
        stored = msgspec.msgpack.decode(records.encode(second))
        stored["segment"] |= {"comparisons": [[first.segment.key, 300, True]], "other_forms": ["00"]}
        stored["segment"]["packed"][0] |= {"rewritten": bytes(16), "near_heads": [], "start_frames": 7}
        both = first, records.decode(records.encode(stored), Receipt)
        assert Ledger(both).share_out(0, 2, (), adds_last=True) == {0: 0, 1: 300}
        assert Ledger(both[::-1]).share_out(0, 2, (), adds_last=True) == {0: 0, 1: 300}

    with_days(scenario)
