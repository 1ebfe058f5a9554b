"""Why the packets of a store's published days may not be all that there were."""

from collections.abc import Sequence
from itertools import chain

from hypersum.analysis.caveats import Caveat, caveats
from hypersum.analysis.selection import Selection
from hypersum.analysis.threads import each
from hypersum.errors import HypersumError, Unavailable
from hypersum.plan.manifest import DayInfo
from hypersum.store.source import Source


def caveats_of_days(source: Source, published: Sequence[DayInfo]) -> list[Caveat]:
    """The list of days is still right while manifests can't be read, so an outage is waited for only once."""
    outages = list[Unavailable]()

    def unchecked(day: str, error: Exception) -> list[Caveat]:
        return [Caveat(day, "unchecked", f"{day} may be incomplete: its manifest wasn't read: {error}")]

    def of_day(info: DayInfo) -> list[Caveat]:
        if outages:
            return unchecked(info.day, outages[0])
        try:
            manifest = source.manifest(info.day, version=info.version)
        except (HypersumError, OSError) as error:
            if isinstance(error, Unavailable):
                outages.append(error)
            return unchecked(info.day, error)
        return caveats(source, Selection((info.day,)), {info.day: manifest})

    return [caveat for caveat in chain(*each(of_day, published)) if caveat.is_shortfall]
