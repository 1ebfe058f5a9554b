"""Nodes that place a new day's hours in another way, for `bench.day`'s option `--module`.

With HOUR_PLACING=shared a worker has the same keys in every period, so it adds the day from its own disk.
With HOUR_PLACING=loose any worker may take any earlier hour's task. Neither shortened a rebuild:
journal/rebuild.md has the figures.
"""

import os

from hypersum.cli.main import main
from hypersum.periods import WHOLE_DAY
from hypersum.plan import tree
from hypersum.plan.tiling import Cut, Tiling

usual = tree._Tree._cuts


def shared(self, runs, period):
    band = self.band
    if band.old[WHOLE_DAY]:
        return usual(self, runs, period)
    if not hasattr(self, "shares"):
        marks = sorted((key, band.shape.sample_stride) for key, _ in band.samples)
        self.shares = Tiling(band, WHOLE_DAY, marks).cuts()
    return Tiling(band, period, self._marks(runs), self.shares).cuts()


def loose(self, runs, period):
    cuts = usual(self, runs, period)
    if period in (self.last_hour, WHOLE_DAY) or self.band.old[period]:
        return cuts
    return [Cut(cut.stretch, most_cells=cut.most_cells) for cut in cuts]


if __name__ == "__main__":
    tree._Tree._cuts = {"shared": shared, "loose": loose}[os.environ["HOUR_PLACING"]]
    main()
