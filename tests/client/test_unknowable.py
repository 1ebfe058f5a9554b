"""Each case leaves a folder with the very bytes of a harmless one, so no watcher can be right in both."""

# ruff: noqa: F811 (the fixtures are imported)

import pytest

from tests.client.commands import write
from tests.support.client.live import Capture, tap  # noqa: F401
from tests.support.client.rotations import bring, spool  # noqa: F401
from tests.support.client.unseen_files import FILE_S, end_the_day, file_at


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="J303: it is declared to have one writer")
def test_a_silent_writers_file_stays_when_a_second_writer_begins_behind_the_same_file_server(spool):
    bring(spool, "first-writer.pcap", 0, 300)
    bring(spool, "second-writer.pcap", 310, 600)
    assert "first-writer.pcap" in spool.names()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="J304: it looks like a quiet link")
def test_readers_are_told_of_an_unseen_file_that_was_lost_between_two_quiet_ones(tap):
    write(tap.folder / "3.pcap", Capture(tap.noon_s - 300, seed=9).data()).unlink()
    for place in range(6):
        write(tap.folder / f"{place + (place > 2)}.pcap", file_at(tap, place, FILE_S // 600).data())
    assert end_the_day(tap)
