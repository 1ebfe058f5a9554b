"""Finds what a snapshot stores beside its links, and says which parts of that a selection reads.

A day has a table, which a cluster may add a little after the links. A day of releases 0.7.0 to 0.10.0 has a
matrix of bytes and one of services instead, and one that was added to since has all three. No other reader
tells those apart.
"""

import time
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from hypersum.analysis.jobs.row_choice import Kept, RowChoice
from hypersum.analysis.reader.outline import Outline
from hypersum.analysis.reader.sites import read_parts
from hypersum.analysis.shared.recent import Recent
from hypersum.analysis.shared.selection import Column, Selection
from hypersum.analysis.shared.services import WELL_KNOWN_PORTS, port_of
from hypersum.analysis.shared.threads import each
from hypersum.capture.census import MEASURES, Kind
from hypersum.errors import Busy, NotFound, Unavailable
from hypersum.periods import HOURS, WHOLE_DAY
from hypersum.plan import records
from hypersum.plan.manifest import Manifest, Part
from hypersum.plan.table import lacking, may_come
from hypersum.store.source import Source

PATIENCE_S = 600.0

_recent = Recent[Part, Manifest](1 << 25)


def lack_of(manifest: Manifest, columns: Iterable[str] = ("bytes",)) -> str:
    """Say why a snapshot lacks the first of these that it does lack, or return nothing.

    They are the keys of `plan.table.lacking`, and `ports`, which are those of both ends.
    """
    found = lacking(manifest)
    if "taps" in found:
        found["ports"] = found["taps"].replace("taps", "ports of both ends", 1)
    return next(filter(None, map(found.get, columns)), "")


def needs_of(chosen: Selection, day: str) -> list[str]:
    """Return what a day must have for a selection's cells. Its packets by tap can also be counted again."""
    has_hours = len(chosen.hours_of(day)) < len(HOURS)
    needs: list[str] = [chosen.column] * (chosen.column != "packets") + ["hours"] * has_hours
    if chosen.service is not None:
        needs += ["services", "services by hour"][: 1 + has_hours]
    if port_of(chosen.service) >= WELL_KNOWN_PORTS:  # The lower port of its packets may be a client's.
        needs.append("ports")
    return needs + ["taps"] * (bool(chosen.taps) and not chosen.is_of_all_packets)


def wait_for(source: Source, manifest: Manifest, *, may_move: bool) -> Manifest:
    """Return the snapshot once no more of its columns are to come.

    If it `may_move`, the first later one of the day's same life will do. A publication's is a publication.
    """
    found, until_s = manifest, time.monotonic() + PATIENCE_S
    while may_come(found):
        if time.monotonic() > until_s:
            raise Unavailable(f"{lack_of(found)}: ask again later, or see `hypersum health`")
        if later := source.next_measured(manifest):
            found = later
        elif (found := source.manifest(found.day, version=found.version)) == manifest:
            raise NotFound(f"{lack_of(found)}: let `build` end, or run it again")
    if not may_move and (found.cutoff, found.periods) != (manifest.cutoff, manifest.periods):
        raise NotFound(f"{manifest.day} was replaced before its bytes were counted: open the newest")
    return found if may_move else replace(manifest, measured=found.measured, table=found.table)


def with_table(source: Source, manifest: Manifest, until_s: float) -> Manifest:
    """Return the first snapshot from this one on that has its table, or the newest if none has by then."""
    found = manifest
    with suppress(Busy):  # The table's steps keep failing.
        while may_come(found) and time.monotonic() < until_s and (later := source.next_measured(manifest)):
            found = later
    return found


def table_of(source: Source, manifest: Manifest) -> Manifest | None:
    """Return the manifest of a snapshot's table, if it has one."""
    return _stored(source, manifest.table.root) if manifest.table and manifest.table.root else None


def has_older_matrices(manifest: Manifest) -> bool:
    """Whether the bytes and services that an earlier release made still count."""
    return bool(manifest.measured) and not (manifest.table and not manifest.table.after)


def older_matrices(source: Source, manifest: Manifest) -> dict[Kind, Manifest]:
    """Return the manifests of those, if they do."""
    if not (manifest.measured and has_older_matrices(manifest)):
        return {}
    return {
        kind: _stored(source, root) for kind, root in zip(MEASURES, manifest.measured.roots, strict=False)
    }


def fetch_manifests(source: Source, manifests: Iterable[Manifest]) -> None:
    """Read those of many days' tables side by side, so that they are at hand."""
    roots = (root for one in manifests for root in (one.table and one.table.root, *_older_roots(one)))
    each(lambda root: _stored(source, root), [root for root in set(roots) if root and not _recent.get(root)])


def _older_roots(manifest: Manifest) -> Sequence[Part]:
    return manifest.measured.roots if manifest.measured else ()


def _stored(source: Source, root: Part) -> Manifest:
    if (found := _recent.get(root)) is None:
        found = records.decode_manifest(read_parts(source.all_taps, [root])[0], root.ref)
        _recent.put(root, found, root.ref.size)
    return found


def link_pages(source: Source, manifest: Manifest, chosen: Selection) -> list[Outline]:
    """Return the pages whose sum is a day's selected column by link, where the links don't have it."""
    choice = RowChoice(columns=(chosen.column,), service=chosen.service)
    pages, older = _table_pages(source, manifest, chosen, choice), older_matrices(source, manifest)
    if older and chosen.service is None:
        return _pages(source, older[Kind.BYTES], chosen.periods_of(manifest.day)) + pages
    services = replace(choice, form="services")
    return (_pages(source, older[Kind.SERVICES], [WHOLE_DAY], services) if older else []) + pages


def row_pages(
    source: Source,
    manifest: Manifest,
    chosen: Selection,
    columns: Collection[Column],
    keep: Collection[Kept],
    tap_names: Sequence[str],
) -> list[Outline]:
    """Return the pages whose sum is a day's selected rows. The names number the taps.

    An earlier release's services have no unaddressed packets and no hours. Without a service, such a day's
    rows are made of its `link_pages`.
    """
    choice = RowChoice(columns=tuple(columns), service=chosen.service, keep=tuple(keep))
    pages, older = _table_pages(source, manifest, chosen, choice, tap_names), older_matrices(source, manifest)
    services = replace(choice, form="services")
    return (_pages(source, older[Kind.SERVICES], [WHOLE_DAY], services) if older else []) + pages


def _pages(
    source: Source, manifest: Manifest, periods: Iterable[int], choice: RowChoice | None = None
) -> list[Outline]:
    return [Outline(source, manifest.periods[n], choice) for n in periods if n in manifest.periods]


def _table_pages(
    source: Source, manifest: Manifest, chosen: Selection, choice: RowChoice, tap_names: Sequence[str] = ()
) -> list[Outline]:
    hours, table = chosen.hours_of(manifest.day), table_of(source, manifest)
    if not table or not hours:
        return []
    if wanted := tap_names or chosen.taps:
        numbers = {name: number for number, name in enumerate(wanted, 1)}
        taps = tuple((own, numbers[name]) for own, name in enumerate(table.tap_names, 1) if name in numbers)
        if not taps:
            return []
        choice = replace(choice, taps=taps)
    return _pages(source, table, [WHOLE_DAY], replace(choice, hours=hours * (len(hours) < len(HOURS))))
