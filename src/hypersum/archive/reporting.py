"""Tells a cluster how each run that copies its days has gone, so that `health` can."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from hypersum.archive.copying import copy_days
from hypersum.archive.objects import place_of
from hypersum.archive.reading import Archive, split_address
from hypersum.archive.runs import NoSuchDay, Outcome, parse_range
from hypersum.archive.taps import check_taps
from hypersum.client.cluster import Cluster
from hypersum.errors import HypersumError
from hypersum.protocol import api


def _line(text: str) -> str:
    return "".join(one if one.isprintable() else " " for one in text[: api.LINE_CHARS])


def copy_and_report(
    cluster: Cluster,
    days: str,
    address: str | Path,
    *,
    check: bool = False,
    expire_here: bool = False,
    age_rule_days: int = 0,
) -> Iterator[Outcome]:
    """Do as `copy_days` does, and report even an archive that can't be opened."""

    def report(trouble: str | None) -> None:
        call = api.NoteRun(place, ended=True, trouble=trouble and _line(trouble), was_opened=bool(outcomes))
        cluster.call(call, busy_s=120)

    parse_range(days)
    place, troubles = _line(place_of(split_address(address)[0])), list[str]()
    cluster.call(api.NoteRun(place, ended=False), busy_s=120)
    outcomes = None
    try:
        archive = Archive(address)
        outcomes = copy_days(
            cluster, days, archive, check=check, expire_here=expire_here, age_rule_days=age_rule_days
        )
        for one in outcomes:
            troubles += (
                [trouble] if (trouble := f"{one.day}: {one.error}" if one.error else one.warning) else []
            )
            yield one
        if check:
            check_taps(archive)
    except HypersumError as error:
        with suppress(HypersumError):  # The run's own failure says more.
            report(None if isinstance(error, NoSuchDay) else str(error))
        raise
    report(f"{len(troubles):,} days, first {troubles[0]}" if troubles[1:] else "".join(troubles))
