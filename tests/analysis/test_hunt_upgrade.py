"""In the week after an upgrade, the days without the table still say what is usual."""

import pytest

from hypersum.analysis.reader.store import open_source
from hypersum.build import build
from tests.support.analysis.hunts import DAYS, HOME, named, news
from tests.support.analysis.network import HOUR, Network, ip, times

SWEEPER, GUESSER, LOGIN = "10.1.0.1", "64.0.0.1", "10.0.0.22"
UPGRADE = 3  # The first day with the table.


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    folder, old, new = tmp_path_factory.mktemp("upgrade"), Network(), Network()
    for number, day in enumerate(DAYS):
        net = old if number < UPGRADE else new
        net.day = day
        net.calls(times(0, 24 * HOUR, 2880), "10.6.0.1", "10.6.0.2", 80, sent=2)
        net.calls(times(0, 24 * HOUR, 24), "70.0.0.1", LOGIN, 22)
        for scanner in ip(f"90.{number}.0.1", 5, 256):  # Others come each day.
            net.calls(times(HOUR, 900, 40), scanner, ip("10.2.0.0", 40), 23, answer=None)
        if number in (0, 1, 6):  # An audit that only the older days have seen.
            net.calls(times(9 * HOUR, 600, 100), "10.0.0.4", ip("10.3.0.1", 100), 22, sent=1, got=0)
        if number in (4, 6):
            sweeper = ip(SWEEPER) + number
            net.calls(times(3 * HOUR, 300, 100), sweeper, ip("10.4.0.0", 100), 445, answer=None)
    net.calls(times(8 * HOUR, 3000, 600), GUESSER, LOGIN, 22, sent=4)
    for net, name in (old, "old"), (new, "new"):
        build([net.write(folder / name)], folder / "store", jobs=2, packets_only=net is old)
    return open_source(folder / "store")


@pytest.mark.parametrize(
    ("number", "expected"),
    [
        (3, []),
        (4, [("scan", "10.1.0.5")]),
        (5, []),
        (6, [("scan", "10.1.0.7")]),
        (7, [("guessing", GUESSER, LOGIN)]),
    ],
)
def test_the_routine_is_no_news_and_a_note_says_what_can_t_be_told_yet(store, number, expected):
    notes = []
    assert named(news(store, DAYS[number], site=HOME, on_lack=notes.append)) == expected
    assert any("too few earlier days have opens" in note for note in notes) == (number < UPGRADE + 3)
