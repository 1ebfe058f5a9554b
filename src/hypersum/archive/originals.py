"""Finds each blob of a damaged version wherever it is left, in the archive or in the cluster.

Versions share blobs, so an archive of an earlier one may have all that a later one has lost. A blob that is
taken back gets a new name, which ends in a hash of its first. Blobs of tiles that have one hash are equal.
Their records are written anew, but those with one hash and one place in a manifest differ only in names.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cached_property, partial
from itertools import accumulate

from hypersum.archive.reading import BLOBS, Archive, checked_blob, roots_of
from hypersum.client.cluster import Cluster
from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.plan import records
from hypersum.plan.manifest import Manifest, Part
from hypersum.plan.stored import Ref
from hypersum.protocol import api

_COPY = re.compile(rf".*\.{api.TAKEN_BACK}[0-9]+-([0-9a-f]{{24}})")


def _first_name_hash(blob: str) -> str:
    return found[1] if (found := _COPY.fullmatch(blob)) else records.digest(blob.encode()).hex()[:24]


def copy_name(blob: str, number: int) -> str:
    """Return what follows the owner in the name of a blob's copy."""
    return f"{api.TAKEN_BACK}{number}-{_first_name_hash(blob)}"


def _places(manifest: Manifest) -> dict[Part, tuple[object, ...]]:
    """Return what each of its records has in common with its copies, and with no other."""
    ends = accumulate(run.count for run in manifest.lists)
    found: list[tuple[Part | None, object]] = [
        (part, (end, run.count, at))
        for run, end in zip(manifest.lists, ends, strict=True)
        for at, part in enumerate(run.parts)
    ]
    for number, period in manifest.periods.items():
        found.append((period.summary_part, number))
        for band in period.bands:
            place = number, band.lo, band.hi
            # A whole page from before format 3 stays its period's, even once it is a band.
            found += (band.tiles, ("tiles", place) if band.summary else number), (band.summary, place)
    return {part: (_first_name_hash(part.ref.blob), place) for part, place in found if part}


class NotLeft(NotFound):
    """Neither has a blob. The text ends a sentence, in which the caller says what that was part of."""


class Originals:
    """The archive is asked first, since the cluster waits for a blob's holders before it gives up."""

    def __init__(self, cluster: Cluster, archive: Archive, version: api.Version) -> None:
        self._cluster, self._archive, self._version = cluster, archive, version
        self._equals = defaultdict[str, list[str]](list)
        for name in archive.objects.names(f"{BLOBS}/{version.day}"):
            self._equals[_first_name_hash(blob := f"{version.day}/{name}")].append(blob)

    def part(self, part: Part) -> bytes:
        with suppress(Corrupt, NotFound):
            return self._archive.part(part)
        with self._last_resort():
            return self._cluster.part(part)

    def reader_of(self, manifest: Manifest) -> Callable[[Part], bytes]:
        """In place of a lost record that a take-back wrote, it gives the one from which that was made."""

        def read(part: Part) -> bytes:
            try:
                return self.part(part)
            except NotFound:
                if not (original := self._archived_records.get(places[part])):
                    raise
                return self._archive.part(original)

        places = _places(manifest)
        return read

    @cached_property
    def _archived_records(self) -> dict[tuple[object, ...], Part]:
        archive, found = self._archive, dict[tuple[object, ...], Part]()
        for entry in archive.entries_of(self._version.day):
            with suppress(Corrupt, NotFound):
                for root in roots_of(archive.version(entry).snapshot):
                    places = _places(records.decode_manifest(archive.part(root), root.ref))
                    found |= {place: part for part, place in places.items()}
        return found

    def tiles(self, ref: Ref) -> bytes:
        """Return a whole blob of tiles, with its checksum."""
        for blob in dict.fromkeys([ref.blob, *self._equals.get(_first_name_hash(ref.blob), ())]):
            with suppress(Corrupt, NotFound):
                return self._archive.blob(blob)
        with self._last_resort():
            return bytes(self._cluster.whole_blob(ref, partial(checked_blob, ref.blob)))

    @contextmanager
    def _last_resort(self) -> Iterator[None]:
        try:
            yield
        except (Corrupt, NotFound, Unavailable) as error:
            raise NotLeft(
                f"which this archive lacks ({error}). Start any node that is down, or try another archive"
            ) from error
