"""Only new packets make a watcher sign off a day whose sign-off was withdrawn."""

# ruff: noqa: F811 (the fixture `tap` is imported)

from hypersum.periods import DAY_S
from hypersum.protocol import api
from tests.client.commands import write
from tests.support.client.live import Capture, tap  # noqa: F401
from tests.support.client.sign_off import signs_off


def test_a_file_that_is_only_touched_leaves_a_withdrawal_and_the_watcher_says_why(tap):
    tap.remove_sent, tap.now_s = False, tap.noon_s + DAY_S
    tap.restart()
    path = write(tap.folder / "a.pcap", Capture(tap.noon_s).data())
    assert signs_off(tap)
    tap.link.call(api.WithdrawSignOff("east", tap.day))
    path.chmod(0o600)
    assert not signs_off(tap) and "withdrawn" in tap.notes[-1]
    write(tap.folder / "b.pcap", Capture(tap.noon_s + 60, seed=1).data())
    assert signs_off(tap)
