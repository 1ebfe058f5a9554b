"""A day's hours and the days before it, and how to look a few rows up in them."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from hypersum.analysis.addresses import Addresses, Words
from hypersum.analysis.reductions import Tabulate
from hypersum.analysis.rows import Rows, find, joined, prefix_ends
from hypersum.analysis.selection import Filter, Lengths
from hypersum.analysis.view import View
from hypersum.matrix.keys import Section


@dataclass(frozen=True)
class History:
    view: View
    earlier: Sequence[View]  # The latest first.

    @property
    def today(self) -> list[View]:
        """Each hour, and then the whole day."""
        return [*self.view.split("hour").values(), self.view]

    @property
    def all(self) -> View:
        """The sum of the day and the earlier days."""
        manifests = {
            day: manifest for view in (self.view, *self.earlier) for day, manifest in view.manifests.items()
        }
        days = replace(self.view.selection, days=tuple(sorted(manifests)), version=None)
        return View(self.view.source, days, manifests)

    def within(self, by: Filter) -> View:
        return self.view.where(filter=self.view.selection.filter & by)

    def look_up(
        self,
        section: Section,
        prefixes: Words,
        lengths: Lengths,
        layers: Sequence[View],
        dst: Addresses | None = None,
    ) -> Rows:
        """Tabulate these rows, which are in order, with a column for each layer."""
        out = Rows(prefixes, *np.zeros((2, len(prefixes), len(layers)), np.uint64))
        if len(prefixes) and layers:
            wanted = Addresses.covering([prefix_ends(prefixes, lengths)])
            view = self.within(Filter(dst=wanted) if section.by_destination else Filter(wanted, dst))
            for part in joined(view.reduce(section, Tabulate(lengths), layers)):
                at, found = find(prefixes, part.addresses)
                out.packets[at], out.degree[at] = part.packets[found], part.degree[found]
        return out
