"""What `send` does beside a watcher counts when a deleted day is filled again."""

# ruff: noqa: F811 (the fixture `tap` is imported)

from hypersum.periods import DAY_S, start_s
from hypersum.protocol import api
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from tests.client.commands import write
from tests.support.client.live import Capture, tap  # noqa: F401
from tests.support.client.sign_off import signs_off


def test_a_deleted_day_that_is_sent_again_by_hand_is_signed_off(tap, tmp_path):
    write(tap.folder / "a.pcap", data := Capture(tap.noon_s).data())
    tap.wait()
    tap.now_s += DAY_S
    assert signs_off(tap)
    tap.link.publish(tap.day)
    tap.link.call(api.Delete(tap.day), busy_s=60)
    send(Sender(tap.link), [write(tmp_path / "backup/east/a.pcap", data)])
    assert signs_off(tap)


def test_a_file_that_was_also_sent_by_hand_after_midnight_refills_its_first_day(tap):
    capture = Capture(start_s(tap.day) + DAY_S - 20, 600)
    tap.now_s = start_s(tap.day) + DAY_S + 60
    tap.follow(capture, [150, 250])
    tap.grow(capture.data(450))
    send(Sender(tap.link), [tap.folder / "a.pcap"])
    tap.grow(capture.data())
    tap.wait()
    tap.close()
    assert signs_off(tap)
    tap.link.publish(tap.day)
    tap.link.call(api.Delete(tap.day), busy_s=60)
    (tap.folder / "a.pcap").unlink()
    tap.wait()
    write(tap.folder / "again.pcap", capture.data())
    assert signs_off(tap)
