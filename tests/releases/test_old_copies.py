"""Whatever form a file had when it expired in format 1, no copy of it is taken for another capture."""

import asyncio
import io
import shutil
import subprocess
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest

from hypersum.capture.old_digest import digest_all, read_start
from hypersum.capture.pieces import count_piece
from hypersum.errors import Refused
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import UNTIMED_DAY, OldDigest, Receipt, Segment
from hypersum.plan.stored import Piece, pack
from hypersum.work.old_copies import compare_with_old
from tests.capture import wire
from tests.capture.forms import FORMATS, NOON, Ng, traffic
from tests.client.commands import cells_of, run, write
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


def segment_of(data, tap, name, old=None, skip=0):
    census = count_piece(
        io.BytesIO(data), None, last=True, on_leaf=lambda _: None, skip=skip, sample_stride=1000
    )
    return Segment("", tap, name, 0, pack([Piece(0, len(data), census, ())]), old=old)


def shared(data, tap, form, packets=PACKETS):
    """Compare with the first 600 packets, as tap a sent them in some form."""
    old = FORMS[form](packets[:600])
    old = segment_of(old, "a", f"00.{form.partition('-')[0]}", OldDigest(*digest_all(io.BytesIO(old))))
    return shared_with(old, data, tap)


def shared_with(old, data, tap):
    async def read(_, reader):
        return reader(io.BytesIO(data))

    async def count(jobs, _):
        return [segment_of(data, tap, "new", skip=job.skip).pieces[0] for job in jobs]

    pieces = SimpleNamespace(read=read, count=count)
    [fact] = asyncio.run(compare_with_old(pieces, segment_of(data, tap, "new"), [old], {}))
    return fact.shared


@pytest.mark.skipif(not shutil.which("editcap"), reason="needs editcap")
@pytest.mark.parametrize("saved_as", ["pcap", "nsecpcap", "pcapng"])
@pytest.mark.parametrize("form", FORMS)
def test_a_conversion_of_any_length_is_refused_or_counts_once(form, saved_as, tmp_path):
    for packets in 50, 600, 1000:
        (tmp_path / "file").write_bytes(FORMS[form](PACKETS[:packets]))
        copy = subprocess.check_output(["editcap", "-F", saved_as, tmp_path / "file", "-"])
        # From another tap, only an equal length can show a copy whose first record can't be made again.
        for tap in "a" if form in ("erf", "pcapng-comments") and packets != 600 else "ab":
            if copy.startswith(FORMS[form](PACKETS[:600])):
                assert shared(copy, tap, form) == 600
                continue
            with pytest.raises(Refused, match="which an earlier release knew only by its bytes"):
                shared(copy, tap, form)


@pytest.mark.parametrize("form", FORMS)
def test_the_file_itself_is_known_and_late_files_are_taken(form):
    assert [shared(FORMS[form](PACKETS[:packets]), "b", form) for packets in (600, 1000)] == [600, 600]
    other, last_s = traffic(500, seed=1)[0], max(second for second, _ in PACKETS[:600])
    assert shared(FORMS[form]([(PACKETS[0][0], other[0][1]), *other]), "b", form) == 0
    following = sorted((last_s + second - NOON, frame) for second, frame in [(NOON, other[0][1]), *other])
    assert shared(FORMS[form](following), "a", form) == 0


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
    old = segment_of(first, "a", "old", OldDigest(*digest_all(io.BytesIO(first))))
    ledger = Ledger([Receipt(old.within(old.days[-1]), 0, 0, (), (), other_days=old.days[:-1])])
    assert ledger.old_relatives(segment_of(data, "b", "new"), *read_start(io.BytesIO(data))) == [0]
    with pytest.raises(Refused, match="it has, in another form, the first packet of old"):
        shared_with(old, data, "b")
    other = data.replace(PACKETS[0][1], PACKETS[0][1][::-1], 1)
    related = ledger.old_relatives(segment_of(other, "b", "new"), *read_start(io.BytesIO(other)))
    assert len(related) == (len(old.days) > 1)


def test_the_next_boot_of_a_tap_whose_clock_starts_in_1970_is_taken():
    first, second = (
        [(20 + boot + n, frame) for n, (_, frame) in enumerate(traffic(30, seed=boot)[0])] for boot in (0, 1)
    )
    assert shared(FORMS["pcapng-flags"](second), "a", "pcapng-flags", first) == 0
    for copy in first, first[:20], first + [(50 + time_s, frame) for time_s, frame in second]:
        with pytest.raises(Refused, match="which an earlier release knew only by its bytes"):
            shared(FORMS["pcap"](copy), "a", "pcapng-comments", first)


@pytest.mark.parametrize(("days_later", "unset", "relatives"), [(1, 5, []), (0, 5, [0]), (1, 100, [0])])
def test_boots_that_share_only_1970_are_not_compared(days_later, unset, relatives):
    def boot(days):
        packets = [(n if n < unset else NOON + 86400 * days, frame) for n, (_, frame) in enumerate(PACKETS)]
        return FORMS["pcap"](packets)

    old = segment_of(boot(0), "a", "old", OldDigest(*digest_all(io.BytesIO(boot(0)))))
    ledger = Ledger([Receipt(old.within(UNTIMED_DAY), 0, 0, (), (), other_days=old.days[1:])])
    assert ledger.old_relatives(segment_of(boot(days_later), "a", "new"), old.head, 0) == relatives


def test_a_folder_takes_a_longer_file_that_began_with_one_that_has_gone(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    unpack("0.4.0")
    shutil.rmtree("captures")
    first_s = 1_799_064_003  # Of `north/first.pcap`, which has 600 of the day's 1,800 packets.
    packets = [wire.packet((first_s + n) * 10**6) for n in range(7000)]
    run("build", write(Path("west/a.pcap"), wire.pcap(packets)), "--out", "build")
    assert cells_of(Path("build"), "2027-01-04").total() == 1800 + 7000
