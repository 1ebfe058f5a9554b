"""The steps of a backlog or a rebuild that outlasts its coordinator.

A rebuild is one round if it can be. A later coordinator adds the receipts to a *draft* in steps, and only the
last step swaps the day's pointer. So no reader sees a draft, and dropping one costs nothing but time.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from hypersum.plan import records
from hypersum.plan.day import Day, Snapshot
from hypersum.plan.receipt import Receipt
from hypersum.store.index import DayIndex, read_list
from hypersum.store.pacing import paced
from hypersum.work.round import Contents, read_contents
from hypersum.work.site import Site


class Steps:
    """A backlog's steps halve after each term in which none ended, and double again as they succeed."""

    def __init__(self, index: DayIndex) -> None:
        self._index = index
        self._halvings: dict[str, int] = {}  # In this term. A day's record has the next term's.
        self.behind: set[str] = set()  # Days whose last round left receipts. Their next takes what it can.

    def shortened(self, name: str, step: Sequence[Receipt], short_packets: int) -> int:
        """Return how many receipts of a whole step to add. One of `short_packets` or fewer isn't noted."""
        if sum(receipt.packets for receipt in step) <= short_packets:
            return len(step)
        halvings = self._halvings.setdefault(name, (day := self._index.day(name)).halvings)
        count = max(1, len(step) >> halvings)
        self._index.put(replace(day, halvings=halvings + (count > 1)))
        return count

    def on_end(self, name: str) -> None:
        (self.behind.add if (day := self._index.day(name)).is_behind else self.behind.discard)(name)
        if day.halvings:
            halvings = self._halvings.get(name, 0) * day.is_behind
            self._index.put(replace(day, halvings=halvings))
            self._halvings[name] = max(0, halvings - 1)


class Drafts:
    def __init__(self, site: Site, index: DayIndex) -> None:
        self._site, self._index = site, index
        self._steps: dict[str, int] = {}  # How many receipts each day's next step adds, in this term.

    def cutoff(self, day: Day) -> int:
        """Return where a rebuild's next step ends. If none ends in this term, the next term's is halved."""
        if day.day not in self._steps or not day.step:
            step = self._steps[day.day] = day.step or day.receipts
            self._index.put(replace(self._index.day(day.day), step=max(1, step // 2)))
        start, step = day.draft.cutoff if day.draft else 0, self._steps[day.day]
        return start + step if 2 * (day.receipts - start - step) > step else day.receipts

    async def read(self, draft: Snapshot) -> tuple[Contents, list[Receipt]]:
        """Return it with its receipts, which may add other counts than the ledger's do."""
        contents, receipts = await read_contents(self._site, draft.manifest), list[Receipt]()
        for run in contents.lists:
            listed = records.each_listed(await read_list(self._site.part, run))
            receipts += [one async for one in paced(listed)]
        return contents, receipts

    def keep(self, name: str, draft: Snapshot) -> None:
        """Steps double, so that a coordinator that lasts needs few."""
        self._index.put(replace(self._index.day(name), draft=draft, step=self._steps[name]))
        self._steps[name] *= 2

    def drop(self, name: str) -> None:
        self._index.put(replace(self._index.day(name), draft=None))
