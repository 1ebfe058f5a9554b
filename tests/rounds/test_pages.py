"""Leads store their bands' pages, and take over those of earlier releases."""

from msgspec.structs import replace

from hypersum.analysis.reader.outline import Outline
from hypersum.matrix.keys import Section
from hypersum.matrix.summary import Row, Rows, Summary
from hypersum.periods import WHOLE_DAY
from hypersum.plan import records
from hypersum.plan.manifest import Manifest, Page, Part, Period
from hypersum.plan.pages import band_page
from hypersum.plan.stored import Ref
from tests.rounds.memory import Day


def filled():
    day = Day()
    day.add(20_000, merge=True)
    assert len(day.starts) == 2
    return day


def as_one_page(day, page, cells):
    """Return a period as release 0.6.0 stored it, and as a round then reads it."""
    day.blobs[blob := f"day/0.pages-{len(day.blobs)}"] = data = records.pack(page)
    part = Part(Ref(blob, ("a",), 0, len(data)), records.digest(data))
    return Period(0, cells, 0, page=part, bands=(band_page(page, part),))


def test_a_periods_cells_are_known_without_a_read():
    day = filled()
    assert Outline(None, day.periods[WHOLE_DAY]).cells == {Section.SRC4: len(day.truth)}


def test_a_round_adds_to_pages_from_before_format_3():
    day = filled()
    day.periods = {number: as_one_page(day, page, 1) for number, page in day.pages.items()}
    day.add(300, merge=False)
    day.check()


def test_a_bare_page_offers_no_summary_and_gets_one_in_the_next_round():
    def bare(page):
        part = replace(page.summary.sections[Section.SRC4], top_cells=(), first=Row(b"", 0, 0), inner=Rows())
        tiles = tuple(replace(tile, cells=tile.cells + 1, sums=()) for tile in page.tiles)
        return as_one_page(day, Page(Summary({Section.SRC4: part}), tiles), None)

    day = filled()
    day.periods = {number: bare(page) for number, page in day.pages.items()}
    assert Outline(day, day.periods[0]).summary_to(1, Section.SRC4) is None
    assert not day.run(day.plan([]))
    day.check()


def test_a_leaf_of_no_hour_goes_only_into_the_day():
    day = Day()
    for packets in 20_000, 500:
        assert not day.run(day.plan([replace(day.leaf(packets), epoch_hour=-1)]))
    assert day.periods.keys() == {WHOLE_DAY}
    day.check()


def test_a_manifests_format_can_be_read_without_decompressing_it():
    manifest = Manifest("day", 1, 1, 0, filled().periods, (), {}, (), {})
    assert records.decode(data := records.encode_manifest(manifest), dict)["format"] == 4
    assert records.decode_manifest(data, Ref("", (), 0, 0)) == manifest
