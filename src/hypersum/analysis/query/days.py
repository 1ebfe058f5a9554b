"""Why the packets of a store's published days may be fewer or more than there were."""

from collections.abc import Mapping
from itertools import chain

from hypersum.analysis.reader.caveats import Caveat, caveats
from hypersum.analysis.shared.selection import Selection
from hypersum.analysis.shared.threads import each
from hypersum.errors import HypersumError, Unavailable
from hypersum.store.source import Source


def caveats_of_days(source: Source, versions: Mapping[str, int]) -> list[Caveat]:
    """Return the caveats of one version of each day. An outage is waited for only once, and is a caveat."""
    outages = list[Unavailable]()

    def unchecked(day: str, error: Exception) -> list[Caveat]:
        return [Caveat(day, "unchecked", f"{day} may be incomplete: its manifest wasn't read: {error}")]

    def of_day(day: str) -> list[Caveat]:
        if outages:
            return unchecked(day, outages[0])
        try:
            manifest = source.manifest(day, version=versions[day])
        except (HypersumError, OSError) as error:
            if isinstance(error, Unavailable):
                outages.append(error)
            return unchecked(day, error)
        return caveats(source, Selection((day,)), {day: manifest})

    return [caveat for caveat in chain(*each(of_day, list(versions))) if caveat.is_doubt]
