"""The checks must pass a right day, and notice errors that leave the totals as they were."""

import pytest
from msgspec.structs import replace

from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.build import build
from hypersum.errors import InvariantError
from hypersum.generate import check
from hypersum.generate.folder import write_files
from hypersum.generate.traffic import Traffic, plan_files
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import decode, encode
from hypersum.plan.bands import Shape

TRAFFIC = Traffic("2027-01-04", 150_000, taps=2, flood=(0, 90), file_packets=30_000)


@pytest.fixture(scope="module")
def built(tmp_path_factory):
    folder = tmp_path_factory.mktemp("day")
    truth = write_files(TRAFFIC, plan_files(TRAFFIC), folder / "taps", jobs=1)
    build([folder / "taps"], folder / "out", jobs=2, shape=Shape(tile_cells=8000))
    source = open_source(folder / "out")
    return source, source.manifest(TRAFFIC.day), truth


def test_a_right_day_passes_at_every_depth(built):
    source, manifest, truth = built
    assert check.ask(View.open(source, Selection((TRAFFIC.day,))), TRAFFIC) == check.expected(truth)
    compared = check.compare_cells(source, manifest, truth, plan_files(TRAFFIC))
    assert compared == 2 * sum(period.cells for period in manifest.periods.values())


@pytest.mark.parametrize("parts", [1, 7, 300])
def test_shares_cover_every_tile_once(built, parts):
    source, manifest, truth = built
    shares = [check.sum_tiles(source, manifest, part, parts) for part in range(parts)]
    assert (
        check.compare_sums(truth, [sums for share in shares for sums in share]) == manifest.periods[24].cells
    )
    shares.remove(next(filter(None, shares)))
    with pytest.raises(InvariantError, match="the tiles hold"):
        check.compare_sums(truth, [sums for share in shares for sums in share])


class Miscounting:
    """Swaps the counts of two cells, once."""

    def __init__(self, source, section):
        self.source, self.section, self.part = source, section, source.part

    def slice(self, ref, lo, hi):
        chunks = list(decode(self.source.slice(ref, lo, hi), lo, hi))
        for index, cells in enumerate(chunks):
            if cells.section == self.section and cells.counts.min() < cells.counts.max():
                counts, pair = cells.counts.copy(), [cells.counts.argmin(), cells.counts.argmax()]
                counts[pair] = counts[pair[::-1]]
                chunks[index], self.section = Cells(cells.section, cells.keys, counts), None
        return encode(chunks)


@pytest.mark.parametrize("section", [Section.SRC4, Section.SRC6, Section.DST4, Section.DST6])
def test_packets_in_the_wrong_cell_are_noticed(built, section):
    source, manifest, truth = built
    with pytest.raises(InvariantError, match="the tiles hold"):
        check.compare_sums(truth, check.sum_tiles(Miscounting(source, section), manifest))
    with pytest.raises(InvariantError, match=section.name):
        check.compare_cells(Miscounting(source, section), manifest, truth, plan_files(TRAFFIC))


def test_a_missing_hour_is_noticed(built):
    source, manifest, truth = built
    short = replace(manifest, periods={hour: held for hour, held in manifest.periods.items() if hour != 5})
    with pytest.raises(InvariantError, match="hour 5"):
        check.compare_sums(truth, check.sum_tiles(source, short))
    with pytest.raises(InvariantError, match="hour 5"):
        check.compare_cells(source, short, truth, plan_files(TRAFFIC))
