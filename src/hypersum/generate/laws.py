"""The statistics of ordinary traffic, and the number of cells that they lead to.

Each flow picks a link by a power law. A link's source and destination are fixed by hashing, each
by a power law of its own. So new cells keep coming, but ever more slowly, as on a real network.
"""

from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

Words = npt.NDArray[np.uint64]
Floats = npt.NDArray[np.float64]


@dataclass(frozen=True)
class PowerLaw:
    """Zipf-Mandelbrot: a rank in [0, size) has a chance in proportion to (rank + offset) ** -slope."""

    size: float
    slope: float
    offset: float

    def _tail(self, rank: Floats | float) -> Floats:
        return np.asarray((1 + rank / self.offset) ** (1 - self.slope))

    def ranks(self, uniform: Floats) -> Words:
        """Turn numbers in [0, 1) into ranks."""
        tail = 1 - uniform * (1 - self._tail(self.size))
        rank = (tail ** (1 / (1 - self.slope)) - 1) * self.offset
        return np.minimum(rank, self.size - 1).astype(np.int64).view(np.uint64)

    def classes(self) -> tuple[Floats, Floats]:
        """Return the sizes of runs of nearly equally likely ranks, and the chance of a rank in each."""
        edges = np.unique(np.geomspace(1, self.size + 1, 200).round()) - 1
        sizes = np.diff(edges)
        return sizes, -np.diff(self._tail(edges)) / (1 - self._tail(self.size)) / sizes

    def rank_with(self, chance: float) -> int:
        """Return a rank that is about this likely, or the likeliest."""
        sizes, chances = self.classes()
        return int(sizes[chances > chance].sum())


# The links' slope is what gives 60 billion packets their 2 billion cells.
LINKS = PowerLaw(size=1e12, slope=1.121, offset=20)
SOURCES = PowerLaw(size=1e9, slope=1.1, offset=20)
DESTINATIONS = PowerLaw(size=1e9, slope=1.08, offset=20)

# The packets in a burst: 1,024 quantiles of a Pareto distribution, from 1 to 161, with a mean of 2.5.
BURSTS = (((np.arange(1024) + 0.5) / 1024) ** (-1 / 1.5)).astype(np.int64)
MEAN_BURST = float(BURSTS.mean())


def expected_links(packets: float) -> float:
    sizes, chances = LINKS.classes()
    return float(sizes @ -np.expm1(-packets / MEAN_BURST * chances))


def expected_cells(packets: float) -> float:
    """Return the cells in this many ordinary packets. Links between busy hosts may share one."""
    return expected_pairs(expected_links(packets))


def expected_pairs(draws: float) -> float:
    """Return the distinct pairs among so many draws of a source and a destination."""
    (rows, row_chances), (columns, column_chances) = SOURCES.classes(), DESTINATIONS.classes()
    filled = -np.expm1(-draws * np.outer(row_chances, column_chances))
    return float(rows @ filled @ columns)


def scramble(words: Words) -> Words:
    """Hash 64-bit words, one to one."""
    words = (words ^ (words >> 32)) * 0xD6E8FEB86659FD93
    words = (words ^ (words >> 29)) * 0xA0761D6478BD642F
    words ^= words >> 32
    return words
