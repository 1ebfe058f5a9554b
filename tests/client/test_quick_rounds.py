"""Readers of a snapshot that a quick round made get the same answers as from the publication."""

import os

from hypersum.analysis.query.overview import overview
from hypersum.analysis.query.stats import stats
from hypersum.analysis.query.top import top
from hypersum.analysis.query.verify import verify
from hypersum.analysis.selection import Selection
from hypersum.analysis.view import View
from hypersum.periods import WHOLE_DAY
from hypersum.protocol import api
from tests.client.commands import wait_for
from tests.client.test_live import Capture, Tap


def answers(view, day):
    shown, views = overview(view, day), [view, view.where(hours=(12,)), view.where(hours=(13,))]
    tops = [top(one, by) for one in views for by in ("fan-out", "dst-packets", "links")]
    return shown.cells, shown.hours, list(map(stats, views)), tops, verify(view, day).problems


def uncounted(view, day):
    return {number for number, period in view.manifests[day].periods.items() if period.cells is None}


def test_a_bare_snapshot_answers_exactly_and_is_never_published(start_cluster, tmp_path, day):
    cores = os.sched_getaffinity(0)
    try:
        os.sched_setaffinity(0, [min(cores)])  # Whether rounds are quick depends on the cells for each core.
        cluster = start_cluster(1, tile_cells=1000)
    finally:
        os.sched_setaffinity(0, cores)
    tap = Tap(tmp_path / "east", cluster, day)
    capture = Capture(tap.noon_s + 3000, 9000)  # Packet 6,000 is the next hour's first.

    def snapshot_of(packets):
        tap.grow(capture.data(packets))
        tap.wait()
        wait_for(lambda: tap.link.call(api.GetDay(day)).included_packets == packets, "a snapshot")
        return View.open(tap.link, Selection((day,), so_far=True))

    tap.open("a.pcap")
    assert [uncounted(snapshot_of(packets), day) for packets in (5000, 7000, 8000)] == [
        set(),
        {WHOLE_DAY, 12, 13},
        {WHOLE_DAY, 13},
    ]
    wait_for(lambda: tap.link.manifest(day, so_far=True).periods[13].cells, "summaries, once appends stop")
    bare = snapshot_of(9000)
    tap.close()
    tap.watcher.close()
    assert tap.cells() == capture.cells()
    published = View.open(tap.link, Selection((day,)))
    assert (uncounted(bare, day), uncounted(published, day)) == ({WHOLE_DAY, 13}, set())
    assert answers(bare, day) == answers(published, day)
    assert not verify(published, day).problems
