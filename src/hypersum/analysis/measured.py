"""Finds a snapshot's bytes and services, which a cluster adds a little after its packets."""

import time

from msgspec.structs import replace

from hypersum.analysis.recent import Recent
from hypersum.analysis.sites import read_parts
from hypersum.capture.census import MEASURES, Kind
from hypersum.errors import NotFound, Unavailable
from hypersum.plan import records
from hypersum.plan.manifest import Manifest, Part, Period
from hypersum.store.source import Source

PATIENCE_S = 600.0

_recent = Recent[Part, dict[int, Period]](1 << 22)


def lack_of(manifest: Manifest) -> str:
    """Say why a snapshot has no bytes or services now, or return nothing if it has them."""
    day, measured = manifest.day, manifest.measured
    if manifest.is_measured:
        return ""
    if may_come(manifest):
        return f"the bytes and services of {day} are still being counted"
    if measured and manifest.left_out:
        return f"{day} has no bytes or services while a salvage leaves captures out"
    cause = measured.lacks if measured else "an earlier release made it, or it was replaced before they came"
    return f"{day} has no bytes or services, since {cause}: `hypersum rebuild` adds them from kept captures"


def may_come(manifest: Manifest) -> bool:
    return bool(manifest.measured and not manifest.measured.lacks and not manifest.left_out)


def wait_for(source: Source, manifest: Manifest, *, may_move: bool) -> Manifest:
    """Return the snapshot once it has them. If it `may_move`, the first later one that has them will do."""
    found, until_s = manifest, time.monotonic() + PATIENCE_S
    while not found.is_measured:
        if not may_come(found):
            raise NotFound(lack_of(found))
        if time.monotonic() > until_s:
            raise Unavailable(f"{lack_of(found)}: ask again later, or see `hypersum health`")
        if hasattr(source, "next_measured"):
            found = source.next_measured(manifest)
        elif (found := source.manifest(found.day, version=found.version)) == manifest:
            raise NotFound(f"{lack_of(found)}: let `build` end, or run it again")
    if not may_move and (found.cutoff, found.periods) != (manifest.cutoff, manifest.periods):
        raise NotFound(f"{manifest.day} was replaced before its bytes were counted: open the newest")
    return found if may_move else replace(manifest, measured=found.measured)


def as_kind(source: Source, manifest: Manifest, kind: Kind) -> Manifest:
    """Return a snapshot that has them with the periods of its bytes or its services."""
    assert manifest.measured
    assert manifest.is_measured
    if (periods := _recent.get(root := manifest.measured.roots[MEASURES.index(kind)])) is None:
        periods = records.decode_manifest(read_parts(source, [root])[0], root.ref).periods
        _recent.put(root, periods, root.ref.size)
    return replace(manifest, periods=periods)
