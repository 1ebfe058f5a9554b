"""Lets a day leave the cluster only for its *home*: the one archive that the cluster knows by id and place.

Only the operator's word makes a home, since no look at a folder tells a disk from its bare mount point.
See journal/archive-home.md.
"""

from collections.abc import Collection
from contextlib import suppress
from functools import cached_property

from hypersum.archive.entries import Entry
from hypersum.archive.objects import ArchiveFailure
from hypersum.archive.reading import IDS, Archive, receipts_of
from hypersum.client.cluster import Cluster
from hypersum.errors import Corrupt, Denied, NotFound
from hypersum.periods import DAY_S, day_of, start_s
from hypersum.plan import records
from hypersum.plan.day import Snapshot
from hypersum.plan.deleted_files import file_key
from hypersum.protocol import api

_CHOOSE = "run `archive` to it once with --expire-here"


def entry_of_expired(archive: Archive, day: api.HeldDay) -> Entry | None:
    """Return the newest of the life in which an archive has the matrix that expired, perhaps into another.

    A site that goes back uses a version's number again. So the entry's digest must show it, or its files, or
    else the operator, by naming the life in the address.
    """
    if not (gone := Entry.parse(day.off_site)):
        return None
    entries = archive.all_entries().get(day.day, [])
    alike = [one for one in entries if one.digest == gone.digest]
    if not alike and day.off_site_files and (alike := [one for one in entries if one.has_matrix_of(gone)]):
        with suppress(Corrupt, NotFound):  # Whoever reads it next names the damage.
            alike = alike if _files_of(archive, alike[-1]) == day.off_site_files else []
    if not alike and (unproven := alike_by_name(archive, day)) and unproven.life == archive.life:
        alike = [unproven]
    return max(one for one in entries if one.life == alike[-1].life) if alike else None


def alike_by_name(archive: Archive, day: api.HeldDay) -> Entry | None:
    """Return an entry that has an expired day's number and total, if the cluster kept no more than those.

    Releases before 0.9.0 kept no digest of its files.
    """
    gone, entries = Entry.parse(day.off_site), archive.all_entries().get(day.day, [])
    alike = (one for one in entries if gone and not day.off_site_files and one.has_matrix_of(gone))
    return max(alike, default=None)


def _files_of(archive: Archive, entry: Entry) -> bytes:
    """Return a digest of each file's end, which a compaction of its appends doesn't change."""
    segments = (one.segment for one in receipts_of(archive.version(entry).snapshot, archive.part))
    ends = {file: end for file, *end in sorted((file_key(one), one.end, one.identity) for one in segments)}
    return records.digest(records.encode(ends))


def require_present(archive: Archive, home: api.Home) -> None:
    if home.id not in archive.ids():
        raise ArchiveFailure(
            f"{archive.address} is not the archive that was there: check that it is mounted. "
            f"If its {IDS}/ was removed, or a new archive is to take its place, {_CHOOSE}"
        )


def why_stray(cluster: Cluster, snapshot: Snapshot) -> str:
    receipts = (one for one in receipts_of(snapshot, cluster.part) if one.hours)
    is_stray = sum(1 if one.is_stray else -1 for one in receipts) > 0
    return "it has mostly stray times, and once expired would refuse the next file that has one" * is_stray


def why_outdone(archive: Archive, entry: Entry) -> str:
    is_outdone = entry not in archive.standing({entry, *archive.all_entries().get(entry.day, ())})
    return "the archive has a later entry or life in its place, which its readers get" * is_outdone


class Expiry:
    def __init__(
        self,
        cluster: Cluster,
        archive: Archive,
        days: Collection[api.HeldDay],
        *,
        here: bool,
        age_rule_days: int,
    ) -> None:
        """With `here`, the archive becomes the home. Raises if the home is missing from its place."""
        self._cluster, self._archive, place = cluster, archive, archive.objects.place
        self._age_rule_s = age_rule_days * DAY_S
        expired = [day for day in days if day.off_site and not self.has_aged_out(day)]
        lacking = tuple(day.day for day in expired if not entry_of_expired(archive, day))
        home = cluster.call(api.GetHome())
        if home and home.place == place and not here:
            require_present(self._archive, home)
        if not archive.ids():
            archive.make_id()
        if here:
            if not (ids := archive.ids()):
                raise ArchiveFailure(f"{archive.address} has gone during this run: check that it is mounted")
            home = cluster.call(api.SetHome(api.Home(min(ids), place, lacking)), busy_s=120)
        self._chosen, self._home = home, home if home and home.place == place else None
        if self._home and (at_ms := max((day.at_ms for day in days), default=0)):
            require_present(self._archive, self._home)
            archive.renew_id(self._home.id, day_of(at_ms // 3600_000))
        # Those that expired into this very archive, and are gone from it.
        self.lost = [day for day in lacking if self._home and day not in self._home.elsewhere]

    def has_aged_out(self, day: api.HeldDay) -> bool:
        """Whether a day has expired, and a run or the archive's own rule may have begun to remove it."""
        return self._is_past_rule(day) or day.is_removed or day.aging == "remove"

    def _is_past_rule(self, day: api.HeldDay) -> bool:
        return bool(day.off_site) and 0 < self._age_rule_s < day.at_ms / 1000 - start_s(day.day)

    def may_be_partly_gone(self, day: api.HeldDay) -> bool:
        """Whether this archive may have begun to remove it. The cluster's settings touch only the home."""
        return self._is_past_rule(day) or bool(self._home and day.aging == "remove")

    @property
    def may_age(self) -> bool:
        """Whether this run may thin and remove expired days."""
        return bool(self._home) and self._is_admin

    def note_aged(self, day: api.HeldDay) -> None:
        assert self._home
        require_present(self._archive, self._home)  # Its disk may have gone during this run.
        self._cluster.call(api.NoteAged(day.day, day.off_site, day.aging), busy_s=120)

    @cached_property
    def _is_admin(self) -> bool:
        try:
            self._cluster.call(api.ListTokens())
        except Denied:
            return False
        return True

    def obstacle(self, snapshot: Snapshot, *, for_room: bool) -> str:
        """Return why a day stays, though the cluster would let it go."""
        if not self._is_admin:
            return "only an admin's token removes it"
        if self._chosen and not self._home:
            return f"days expire only into {self._chosen.place}. To change that, {_CHOOSE}"
        if not self._home:
            return f"no archive has been chosen for days to expire into. If this is the one, {_CHOOSE}"
        if self.lost and not for_room:  # Only a run is told of a rule that removes old days, and it warns.
            return f"this archive has lost {self.lost[0]}, which had expired into it"
        return why_stray(self._cluster, snapshot)

    def why_taps_wait(self, day: api.HeldDay) -> str:
        if self._chosen or not day.is_kept_by_taps:
            return ""
        return (
            f"taps keep their files of {day.day} until the home archive has it, and the cluster has no home. "
            f"If this archive is the one, {_CHOOSE}"
        )

    def free_taps(self, version: api.Version) -> str:
        """If this is the home, let taps remove a copied version's files. Return why it stays for them."""
        if not self._home:
            return ""
        self._archive.sync(version.day)
        require_present(self._archive, self._home)  # Its disk may have gone during this run.
        call = api.NoteArchived(version.day, version.snapshot.manifest.digest, self._home.id)
        return self._cluster.call(call, busy_s=120)

    def let_go(self, version: api.Version, entry: Entry, *, for_room: bool) -> str:
        """Let a day expire into an entry that has just been read back, or return why it stays."""
        archive, day = self._archive, version.day
        assert self._home
        if reason := why_outdone(archive, entry):
            return reason
        archive.sync(day)
        require_present(self._archive, self._home)  # Its disk may have gone during this run.
        files = _files_of(archive, entry)
        self._cluster.call(api.Expire(day, version, entry.name, self._home.id, files, for_room), busy_s=120)
        return ""
