"""A quick round reads no tile that it keeps, knows the exact totals all the same, and is made good later."""

from hypersum.plan.sums import add_sums, bare_summary
from tests.rounds.memory import Day, Site


def add_quickly(day, packets):
    assert not day.run(day.plan([day.leaf(packets)], merge=True, quick=True))


def test_totals_stay_exact_through_merges_and_splits_and_a_round_without_leaves_gives_the_summary():
    (day := Day()).add(20_000, merge=True)
    for _ in range(40):
        add_quickly(day, 1000)
        for page in day.pages.values():
            totals = bare_summary(add_sums(tile.sums for tile in page.tiles))
            assert page.is_bare and totals.packets == day.truth.total() and totals.cells >= len(day.truth)
    assert not day.run(day.plan([]))
    assert not any(tile.sums for page in day.pages.values() for tile in page.tiles)
    assert totals.total(False) == day.pages[0].summary.total(False)
    day.check()
    assert day.plan([]) == []


def test_a_quick_round_reads_only_what_is_new(monkeypatch):
    (day := Day()).add(60_000, merge=True)
    add_quickly(day, 100)
    read, slice_ = [], Site.slice
    monkeypatch.setattr(Site, "slice", lambda site, ref, *keys: read.append(ref) or slice_(site, ref, *keys))
    assert not day.run(day.plan([day.leaf(100)], quick=True))
    assert read and not any(".tile" in ref.blob for ref in read)
    day.add(100, merge=False)
    day.check()
