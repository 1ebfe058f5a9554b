"""Files of a fixed length in time, and the end of their day."""

from hypersum.periods import DAY_S, start_s
from tests.client.commands import write
from tests.support.client.live import Capture
from tests.support.client.sign_off import signs_off

FILE_S = DAY_S // 6


def file_at(tap, place, size=240):
    return Capture(start_s(tap.day) + place * FILE_S, size, seed=place, step_s=FILE_S / size)


def end_the_day(tap):
    tap.now_s = start_s(tap.day) + DAY_S + 100
    write(tap.folder / "next-day.pcap", Capture(start_s(tap.day) + DAY_S).data())
    assert signs_off(tap), tap.notes
    tap.link.publish(tap.day)
    return tap.link.manifest(tap.day).gaps.get("east", ())
