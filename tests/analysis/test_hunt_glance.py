"""Between whole hunts, a follower finds floods from little more than the newest hours."""

import threading
from contextlib import closing

import msgspec
import numpy as np
import pytest

from hypersum.analysis.hunt import follow
from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.hunt.survey import Survey
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.shared.selection import Selection
from tests.analysis import planted
from tests.analysis.stores import publish
from tests.client.commands import wait_for
from tests.support.analysis.following import DAY, USUAL
from tests.support.analysis.hunts import DAYS, HOME, cells, ip, named, news, store_of

FORGED, SWEPT = (40 << 24) + 4099 * np.arange(3000), ip("10.64.0.0") + np.arange(2048)
INCIDENTS = {
    "flood": [cells(FORGED, "10.1.1.80", 1), cells("10.1.1.80", FORGED, 3)],
    "thin flood": [cells(FORGED[:200], "10.1.1.80", 1)],
    "carpet": [planted.carpet("10.20.64.0/22", 9, [23]).cells[23]],
}


def store_with(incident, days=DAYS[-3:]):
    """The incident is in the last hour."""

    def traffic(day, hour):
        yield cells((60 << 24) + 65537 * (60 * hour + np.arange(60)), FORGED[:60] + hour, 77)
        yield from incident * ((day, hour) == (DAYS[-1], 23))

    return store_of(traffic, days)


@pytest.mark.parametrize("name", INCIDENTS)
def test_a_glance_gives_a_whole_hunt_s_finding_from_few_of_the_other_cells(monkeypatch, name):
    read, apply = [], Survey.apply

    def counted(self, layers):
        read.append(sum(int((layer.counts == 77).sum()) for layer in layers))
        return apply(self, layers)

    assert not news(store_with([]), site=HOME)
    monkeypatch.setattr(Survey, "apply", counted)
    found = news(store := store_with(INCIDENTS[name]), site=HOME, is_glance=True)
    assert sum(read) == 2 * 60
    assert len(found) == 1 and found == news(store, site=HOME)


@pytest.mark.parametrize("packets", [1, 10])
def test_a_glance_makes_no_flood_of_a_sweep_or_of_its_answers(packets):
    store = store_with([cells("10.2.0.1", SWEPT, packets), cells(SWEPT[::2], "10.2.0.1", packets)])
    assert named(news(store, site=HOME)) == [("scan", "10.2.0.1")]
    assert not news(store, site=HOME, is_glance=True)


def flood(victim):
    return {(f"20.{n}.0.1", victim): 20 for n in range(200)}


def test_a_slow_whole_hunt_holds_up_no_alert_and_repeats_none(tmp_path, monkeypatch):
    store = publish(tmp_path, {period: own for period, own in USUAL.items() if period[1] < 9})
    printed, may_end = [], threading.Event()

    def search(view, is_glance):
        assert is_glance or may_end.wait(60)
        return msgspec.to_builtins(hunt(view, is_glance=is_glance))

    options = {"webhook": None, "on_finding": printed.append, "on_note": print}
    follower = follow.Follower(open_source(store), Selection((DAY,)), search, tmp_path / "state", **options)
    with closing(follower):
        may_end.set()
        follower.turn()
        may_end.clear()
        monkeypatch.setattr(follow, "PATIENCE_S", 0)
        publish(tmp_path, {(DAY, 9): flood("10.1.2.1")})
        follower.turn()
        publish(tmp_path, {(DAY, 10): flood("10.1.3.1") | {("10.3.0.1", "192.0.9.9"): 9000}})
        follower.turn()
        assert [found["address"] for found in printed] == ["10.1.2.1", "10.1.3.1"]
        may_end.set()
        wait_for(lambda: follower.turn() or len(printed) > 2, "the next whole hunt")
    assert [found["kind"] for found in printed] == ["flood", "flood", "transfer"]
