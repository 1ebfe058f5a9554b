"""Which columns of a list are read, each with its lengths or its ranges' ends."""

import re
from collections import defaultdict
from collections.abc import Collection
from itertools import pairwise

from hypersum.analysis.lists import headings, lengths, ranges
from hypersum.analysis.lists.grid import Grid, cell_at
from hypersum.analysis.lists.tally import Tallied
from hypersum.analysis.lists.words import host_of, is_mask
from hypersum.analysis.notation import Unreadable


class Columns(Tallied):
    def __init__(self, grid: Grid, column: str | None, of_text: Collection[str] = ()) -> None:
        """Columns whose headings are in `of_text` hold no addresses, if any other does."""
        super().__init__(grid)
        self.has_labels = bool(of_text)
        self.chosen = chosen = None if column is None else self._named(column)
        found = [at for at in sorted(self.tallies) if self._holds_addresses(at)]
        found = [at for at in found if self.heading(at).lower() not in of_text] or found
        self._is_headed = any(headings.is_of_addresses(self.heading(at)) for at in found)
        masks = [at for at in found if self._holds_masks(at)]
        masks = masks if masks != found else masks[1:]
        others, found = sorted({*self.tallies} - {*found}), sorted({*found} - {*masks})

        self.lasts = ranges.headed(self, found, chosen)  # For the column of a range's first addresses.
        is_open = len(found) == 2 and chosen is None and not (masks or self.lasts)
        if is_open and ranges.unexplained(self, found[0], found[1], has_others=bool(others)):
            self.lasts = {found[0]: found[1]}
        self._all = sorted({*found} - {*self.lasts.values()})
        self._shared_line = self._first_shared_row()
        self.read = self._all if chosen is None else [chosen]

        self.lengths = defaultdict[int, list[int]](list)  # For a column of addresses.
        single = [at for at in self.read if at not in self.lasts]
        numeric = [at for at in others if self.heading(at).lower() not in of_text]
        for at in (*masks, *lengths.among(self, numeric, single, is_headed=self._is_headed)):
            for owner in self._owners(at):
                self.lengths[owner].append(at)
        self.others = sorted(set(others).difference(*self.lengths.values()))
        filled = {at for at, tally in self.tallies.items() if tally.filled > tally.blanks}
        self._has_empty_lengths = bool(filled) and any(
            headings.is_length(name) for at, name in enumerate(grid.header) if at not in filled
        )

        bare = [at for at in single if at not in self.lengths]
        self._require_no_extent_left(bare)
        if chosen is None:
            self._require_no_choice()
        self._require_no_range(bare, chosen)
        self._require_no_bare_network(bare)

    def is_named(self, at: int) -> bool:
        return self._is_headed and bool(self.heading(at))

    def means_hosts(self, at: int) -> bool | None:
        """Whether an address inside its row's network means itself alone. None if no heading tells."""
        heading, has_hosts = self.heading(at), any(map(headings.is_of_hosts, self.grid.header))
        if headings.is_of_networks(heading):
            return None if has_hosts and not headings.is_of_networks(heading, alone=True) else False
        return has_hosts or None

    def has_extents(self, at: int) -> bool:
        """Whether another column is there to say how far this one's entries reach, even if it is empty."""
        after = self.tallies.get(at + 1)
        return bool(
            at in self.lengths or at in self.lasts or self._has_empty_lengths or (after and after.sure_masks)
        )

    def _named(self, column: str) -> int:
        if (count := self.grid.header.count(column)) > 1:
            raise Unreadable(f"{count} columns are headed {column!r}: give a number from 1", self.line)
        if count:
            return self.grid.header.index(column)
        if re.fullmatch("[1-9][0-9]{0,3}", column) and (int(column) <= self.width or not self.width):
            return int(column) - 1
        raise Unreadable(
            f"there is no column {column!r}: give its heading, or its number from 1 to {self.width or 1}",
            self.line or 1,
        )

    def _holds_addresses(self, at: int) -> bool:
        """A column of text under a heading may mention some, but has no cell with addresses alone."""
        tally = self.tallies[at]
        return bool(tally.line) or tally.addresses >= (tally.filled / 2 if self.heading(at) else 1)

    def _holds_masks(self, at: int) -> bool:
        tally, heading = self.tallies[at], self.heading(at)
        is_headed_so = headings.is_length(heading) or (tally.sure_masks > 0 and bool(heading))
        return tally.masks >= tally.addresses and is_headed_so

    def _first_shared_row(self) -> int:
        """Return the first line that fills several columns of addresses, other than with a mask, or 0."""
        for number, cells in self.grid if len(self._all) > 1 else ():
            own = [cell for at in self._all if (cell := cell_at(cells, at))] if len(cells) > 1 else []
            if len(own) > 2 or (len(own) == 2 and (self.is_named(self._all[-1]) or not is_mask(own[1]))):
                return number
        return 0

    def _owners(self, at: int) -> list[int]:
        """Return the columns of addresses that a column of lengths or masks is about."""
        heading = self.heading
        found = [own for own in self._all if not headings.is_router(heading(own))] or self._all
        if side := headings.sides(heading(at)):
            found = [own for own in found if headings.sides(heading(own)) & side] or [
                own for own in found if not headings.sides(heading(own))
            ]
        if len(found) < 2 or not self._shared_line:
            return found
        networks = [own for own in found if headings.is_of_networks(heading(own))]
        if at - 1 in found and (at - 2 not in found or networks == [at - 1]):
            return [at - 1]
        if set(found) & set(self.read):
            raise Unreadable(
                f"column {self.names(at)} may give the lengths of {self.names(*found)}: write ADDRESS/LENGTH",
                self.line,
            )
        return found

    def _require_no_extent_left(self, bare: list[int]) -> None:
        """No column is passed over that may say how far an entry reaches."""
        for at in (at for at in self.others if bare and self.tallies[at].odd_lengths):
            raise Unreadable(
                f"column {self.names(at)} may be a length or a mask: write ADDRESS/LENGTH", self.line
            )
        ends = [at for at in self.others if self.tallies[at].numbers or headings.is_last(self.heading(at))]
        for own in bare:
            ranges.require_no_short_end(self, own, ends)

    def _require_no_range(self, bare: list[int], chosen: int | None) -> None:
        # Without headings, a mask follows its address.
        firsts = {at for at in bare if not (at + 1 in self._all and self.tallies[at + 1].sure_masks)}
        pairs = pairwise(self._all) if chosen is None else ((chosen, at) for at in self._all if at != chosen)
        is_headed, count = any(self.grid.header), len(self._all)
        if chosen is None and count == 2 and not is_headed:  # `unexplained` has judged them.
            return
        is_list = chosen is None and count > 2 and (self.grid.has_arrays or not is_headed)
        ranges.require_no_range(self, [pair for pair in pairs if pair[0] in firsts], is_list=is_list)

    def _require_no_bare_network(self, bare: list[int]) -> None:
        """Whatever gives the extent of such a column's entries, it was not understood."""
        has_numbers = any(self.tallies[at].numbers for at in self.others)
        for at in (at for at in bare if at in self.tallies and headings.is_of_networks(self.heading(at))):
            hosts = (host_of(cell_at(cells, at)) for _, cells in self.grid)
            starts = [host[-1] for host in hosts if host and not host[-1] % 4]
            if 2 * len(starts) > self.tallies[at].addresses and (has_numbers or 0 in starts):
                raise Unreadable(
                    f"column {self.names(at)} has no lengths, though it is headed as networks: "
                    "write ADDRESS/LENGTH, head a column of lengths prefix_length, or head this one host",
                    self.line,
                )

    def _require_no_choice(self) -> None:
        mixed = [own for at in self._all if (own := self.tallies[at]).addresses <= own.filled / 2]
        if self._shared_line and (self.others or (mixed and self.grid.header)):
            raise Unreadable(
                f"the columns {self.names(*self._all)} all hold addresses: choose one, as in @FILE:COLUMN",
                (mixed and mixed[0].line) or self._shared_line,
            )
