"""Between whole hunts, a follower finds floods and scans from little more than the newest hour."""

import threading
from contextlib import closing

import msgspec
import numpy as np
import pytest

from hypersum.analysis.hunt import follow
from hypersum.analysis.hunt.glance import Lookout
from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.hunt.survey import Survey
from hypersum.analysis.selection import Selection
from hypersum.analysis.store import open_source
from tests.analysis import planted
from tests.analysis.stores import publish
from tests.client.commands import wait_for
from tests.support.analysis.following import DAY, USUAL, scan
from tests.support.analysis.hunts import DAYS, HOME, cells, ip, named, news, store_of

FORGED, SWEPT = (40 << 24) + 4099 * np.arange(3000), ip("10.64.0.0") + np.arange(2048)
INCIDENTS = {
    "flood": [cells(FORGED, "10.1.1.80", 1), cells("10.1.1.80", FORGED, 3)],
    "sweep": [cells("10.2.0.1", SWEPT, 1), cells(SWEPT[::2], "10.2.0.1", 1)],
    "small sweep": [cells("10.2.0.1", SWEPT[:12], 1)],
    "carpet": [planted.carpet("10.20.64.0/22", 5, [9]).cells[9]],
}


def store_with(incident, days, later=None):
    """The incident is in hour 9, and `later` has those of other hours."""

    def traffic(day, hour):
        yield cells((60 << 24) + 65537 * (600 * hour + np.arange(600)), FORGED[:600] + hour, 9)
        # A habit that the one like day has in the next hour.
        yield from [cells("10.7.0.1", SWEPT[:300], 1)] * (len(days) > 1 and hour == 10 - (day == DAYS[-1]))
        yield from {9: incident, **(later or {})}.get(hour, []) * (day == DAYS[-1])

    return store_of(traffic, days)


@pytest.mark.parametrize(("name", "days"), [*((name, DAYS) for name in INCIDENTS), ("flood", DAYS[-1:])])
def test_a_glance_gives_a_whole_hunt_s_finding_from_few_of_the_other_cells(monkeypatch, name, days):
    read, apply, lookout = [], Survey.apply, Lookout()

    def counted(self, layers):
        read.append(sum(int((layer.counts == 9).sum()) for layer in layers))
        return apply(self, layers)

    monkeypatch.setattr(Survey, "apply", counted)
    assert not news(store := store_with([], days), lookout=lookout, is_glance=True) and not read
    assert not news(store, site=HOME, lookout=lookout)
    whole, read[:], store = sum(read), [], store_with(INCIDENTS[name], days)
    found = news(store, site=HOME, lookout=lookout, is_glance=True)
    assert sum(read) <= whole * 2 / (24 * len(days))
    read.clear()
    assert not news(store, site=HOME, lookout=lookout, is_glance=True) and not read
    assert len(found) == 1 and found == news(store, site=HOME)


def test_a_glance_makes_no_finding_of_a_suspect_s_part_in_an_earlier_incident():
    reflectors, hosts = np.meshgrid(FORGED[:150], ip("10.2.0.0") + np.arange(256))
    carpet, lookout = [cells(reflectors.ravel(), hosts.ravel(), 1)], Lookout()
    before = news(store_with(carpet, DAYS), site=HOME, lookout=lookout)
    store = store_with(carpet, DAYS, {13: INCIDENTS["small sweep"]})
    found = news(store, site=HOME, lookout=lookout, is_glance=True)
    assert named(found) == [("scan", "10.2.0.1")]
    assert sorted(named(before + found)) == sorted(named(news(store, site=HOME)))


def test_a_tap_s_backlog_of_other_hours_does_not_hide_a_sweep_from_glances():
    backlog = {hour: [cells((60 << 24) + 65537 * 600 * hour, FORGED[:1] + hour, 900)] for hour in (2, 3)}
    news(store_with([], DAYS), site=HOME, lookout=(lookout := Lookout()))
    store = store_with(INCIDENTS["small sweep"], DAYS, backlog)
    found = [one for _ in range(2) for one in news(store, site=HOME, lookout=lookout, is_glance=True)]
    assert named(found) == [("scan", "10.2.0.1")]


def test_a_slow_whole_hunt_holds_up_no_alert_and_repeats_none(tmp_path, monkeypatch):
    store = publish(tmp_path, {period: own for period, own in USUAL.items() if period[1] < 9})
    printed, lookout, may_end = [], Lookout(), threading.Event()

    def search(view, is_glance):
        assert is_glance or may_end.wait(60)
        return msgspec.to_builtins(hunt(view, lookout=lookout, is_glance=is_glance))

    options = {"webhook": None, "on_finding": printed.append, "on_note": print}
    follower = follow.Follower(open_source(store), Selection((DAY,)), search, tmp_path / "state", **options)
    with closing(follower):
        may_end.set()
        follower.turn()
        may_end.clear()
        monkeypatch.setattr(follow, "PATIENCE_S", 0)
        publish(tmp_path, {(DAY, 9): scan("192.0.2.1", 1200)})
        follower.turn()
        publish(tmp_path, {(DAY, 10): scan("192.0.3.1", 1200) | {("10.3.0.1", "192.0.9.9"): 9000}})
        follower.turn()
        assert [found["address"] for found in printed] == ["192.0.2.1", "192.0.3.1"]
        may_end.set()
        wait_for(lambda: follower.turn() or len(printed) > 2, "the next whole hunt")
    assert [found["kind"] for found in printed] == ["scan", "scan", "transfer"]
