"""The coordinator's part in archiving. It never touches the archive: `hypersum archive` carries the blobs."""

from msgspec.structs import replace

from hypersum.control.audit.copy_check import require_whole
from hypersum.control.audit.findings import Redundancy
from hypersum.control.calls.days import allowed_silences
from hypersum.control.rounds.scheduler import Rounds
from hypersum.control.state.incomplete_days import Doubts
from hypersum.control.state.term import Term
from hypersum.errors import Busy, HypersumError
from hypersum.periods import DAY_S, start_s
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.protocol import api
from hypersum.protocol.uploads import OpenUpload
from hypersum.store.blob_names import owner_of
from hypersum.store.index import DayIndex
from hypersum.work.pages import read_manifest
from hypersum.work.round import read_contents

_LEASE = OpenUpload("", (), resumable=True)


class Archiving:
    def __init__(
        self, term: Term, index: DayIndex, rounds: Rounds, redundancy: Redundancy, doubts: Doubts
    ) -> None:
        self._term, self._index, self._rounds = term, index, rounds
        self._redundancy, self._doubts = redundancy, doubts
        self._cluster = records.digest(term.follower.cluster_name.encode()).hex()[:12]

    async def list_versions(self, _: api.ListVersions) -> list[api.HeldDay]:
        return [self._held(day) for _, day in sorted(self._index.days.items())]

    def _held(self, day: Day) -> api.HeldDay:
        held = api.HeldDay(day.day, day.last_version, day.receipts > 0, day.off_site)
        if not (snapshot := day.publication):
            return held
        measured = snapshot.measured if snapshot.is_measured else None  # A later copy adds them.
        state, snapshot = self._term.state, replace(snapshot, committed_s=0.0, weak=False, measured=measured)
        silences = allowed_silences(day, state.taps)
        signed_off = day.signed_off if day.published == day.receipts else ()  # Else some are for later files.
        life, doubtful = f"{self._cluster}-{day.deleted}", self._doubts.covers(day)
        is_as_taken = (
            snapshot.version == day.taken_version
            and not (snapshot.withdrawn or day.signed_s)
            and doubtful == day.doubtful
        )
        # One that was taken back is kept as long as a new one.
        since_s = max(start_s(day.day) + DAY_S, day.first_received_s if day.taken_from else 0)
        is_old = 0 < state.settings.keep_days * DAY_S < self._term.now_s() - since_s
        stays = self._why_kept(day) if is_old else ""
        return replace(
            held,
            version=api.Version(day.day, life, snapshot, doubtful, silences, day.taken_from, signed_off),
            same_as=day.taken_from if is_as_taken else "",
            may_expire=is_old and not stays,
            stays=stays,
        )

    def _why_kept(self, day: Day) -> str:
        if day.published < day.receipts or day.awaited:
            return "a newer version is on its way"
        if day.expired < day.receipts:
            return "its captures are still kept"
        return "" if self._term.may_expire else "the nodes don't agree on the time or the settings"

    async def expire(self, call: api.Expire) -> None:
        held = self._held(self._index.day(call.day))
        if not held.may_expire or held.version != call.version:
            raise HypersumError(f"{call.day} has changed since it was archived, or `keep_days` keeps it")
        self._rounds.forget(call.day)
        self._index.delete(call.day)
        self._index.put(replace(self._index.day(call.day), off_site=call.entry))
        self._redundancy.hurry(call.day)

    async def hold_blobs(self, call: api.HoldBlobs) -> str:
        self._term.leases.renew(owner := call.owner or self._term.leases.begin(_LEASE), _LEASE)
        return owner

    async def take_back(self, call: api.TakeBack) -> None:
        term, name, snapshot = self._term, call.day, call.version.snapshot
        manifest = await read_manifest(term.storage, root := snapshot.manifest)
        if (manifest.day, manifest.version, manifest.cutoff) != (name, snapshot.version, snapshot.cutoff):
            raise HypersumError(f"{root.ref.blob} is not the manifest of that version of {name}")
        # Each blob was written with all its copies. Those on a node that has died since are made again only
        # once the day names them, so waiting for them here would never end.
        for own in snapshot.roots:
            await require_whole(term, name, await read_contents(term.storage, own), root=own)
        day, owner, now_s, count = (
            self._index.day(name),
            owner_of(root.ref.blob),
            term.now_s(),
            snapshot.cutoff,
        )
        if term.state.halted:
            raise Busy(term.state.halted)
        if day.receipts:
            raise HypersumError(api.NOT_EMPTY)
        if term.state.watermark.is_aborted(owner) or snapshot.version < day.last_version + (not day.off_site):
            raise HypersumError(
                "the copying stood still for too long, or the day has changed: run this again"
            )
        signed_off = {*manifest.signed_off, *call.version.signed_off}
        self._rounds.forget(name)
        self._index.evict(name)
        self._index.edits[name] += 1
        self._index.put(
            replace(
                day,
                receipts=count,
                requested=count,
                expired=count,
                secured=((count, now_s),),
                packets=snapshot.packets,
                first_received_s=now_s,
                last_received_s=now_s,
                snapshots=(replace(snapshot, committed_s=now_s),),
                last_version=snapshot.version,
                signed_off=tuple(sorted(signed_off)),
                signed_s=(),
                own_taps=tuple(sorted(signed_off.union(manifest.unsigned_taps))),
                silences=call.version.silences,
                doubtful=call.version.doubtful or day.doubtful,
                off_site="",
                taken_from=call.version.taken_from,
                taken_version=snapshot.version,
            )
        )
        term.leases.end(owner)
        self._redundancy.hurry(name)
