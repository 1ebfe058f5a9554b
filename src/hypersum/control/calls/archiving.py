"""The coordinator's part in archiving. It never touches the archive: `hypersum archive` carries the blobs."""

from collections.abc import Awaitable, Callable, Mapping

from msgspec.structs import replace

from hypersum.archive.entries import Entry
from hypersum.control.audit.copy_check import require_roots
from hypersum.control.audit.findings import Redundancy
from hypersum.control.calls.days import allowed_silences
from hypersum.control.calls.readers import Steps, each, page
from hypersum.control.rounds.scheduler import Rounds
from hypersum.control.state.archive_records import HOME, Runs, Versions
from hypersum.control.state.incomplete_days import Doubts
from hypersum.control.state.tables import TAPS_SET
from hypersum.control.state.term import Term
from hypersum.errors import Busy, Corrupt, HypersumError, NotFound, Unavailable
from hypersum.periods import DAY_S, start_s
from hypersum.plan import records, stopped_taps
from hypersum.plan.columns import Columns
from hypersum.plan.day import Day, Snapshot
from hypersum.plan.manifest import DayInfo, Manifest
from hypersum.plan.retraction import require_known
from hypersum.protocol import api
from hypersum.protocol.uploads import OpenUpload
from hypersum.store.blob_names import owner_of
from hypersum.store.index import DayIndex
from hypersum.work.pages import read_manifest

KEPT_MENDINGS = 16  # After so many in a row, an archive must have had one of them to mend the day again.
_LEASE = OpenUpload("", (), resumable=True)


class Archiving:
    def __init__(
        self,
        term: Term,
        index: DayIndex,
        rounds: Rounds,
        redundancy: Redundancy,
        doubts: Doubts,
        entries: Mapping[str, bytes],
    ) -> None:
        self._term, self._index, self._rounds = term, index, rounds
        self._redundancy, self._doubts = redundancy, doubts
        self._cluster = records.digest(term.follower.cluster_name.encode()).hex()[:12]
        self._home = records.decode(entries[HOME], api.Home) if HOME in entries else None
        self._versions, self._runs = Versions(term, entries), Runs(term, entries)

    @property
    def home_place(self) -> str:
        return self._home.place if self._home else ""

    @property
    def _home_id(self) -> str:
        return self._home.id if self._home else ""

    async def note_run(self, call: api.NoteRun) -> None:
        self._runs.note(call, self.home_place)

    async def list_archives(self, _: api.ListArchives) -> list[str]:
        return self._runs.archives(self.home_place)

    async def note_archived(self, call: api.NoteArchived) -> str:
        day = self._index.day(call.day)
        if call.archive == self._home_id:
            self._versions.note_archived(day, call.manifest, call.archive)
        return self._versions.why_kept(day)

    async def note_aged(self, call: api.NoteAged) -> None:
        self._versions.note_aged(self._index.day(call.day), call)

    def _aging(self, day: Day) -> api.Aging:
        """Return what the settings ask for an expired day, and the home hasn't done."""
        settings, done = self._term.state.settings, self._versions.aged(day)
        if not (day.off_site and self._term.may_expire) or done == "remove":
            return ""
        if self._is_older(day, settings.keep_archived_days):
            return "remove"
        return "thin" if not done and self._is_older(day, settings.keep_hours_days) else ""

    def _is_older(self, day: Day, days: float) -> bool:
        """Whether the clock and the taps both say so, since a single server's clock has none to outvote it.

        The taps do once they have sent that many later days, whose dates may be as wrong as the clock. A day
        counts if it is published and signed off, or has expired. Stray times alone bring about neither.
        """
        now_s = self._term.now_s()
        if not days or now_s <= start_s(day.day) + (1 + days) * DAY_S:
            return False
        sent = (
            name
            for name, one in self._index.days.items()
            if one.off_site or (one.signed_off and one.publication)
        )
        return sum(day.day < name and start_s(name) <= now_s for name in sent) >= days

    def list_expired(self, call: api.ListExpired) -> Steps[api.Expired]:
        def info(day: Day) -> DayInfo | None:
            if not (entry := Entry.parse(day.off_site)) or self._versions.aged(day) == "remove":
                return None
            return None if day.day in elsewhere else DayInfo(day.day, entry.version, entry.packets)

        if call.day:
            day = self._index.day(call.day)
            return api.Expired(self._home, held=self._held(day) if day.off_site else None)
        elsewhere = set(self._home.elsewhere if self._home else ())
        days = yield from each([day for day in self._index.days.values() if day.off_site], info)
        return api.Expired(self._home, tuple(days))

    def unarchived_s(self) -> float:
        """No run vouches for a day whose bytes can never be added up, so such days don't count."""
        days = (
            name
            for name, day in self._index.days.items()
            if (own := day.publication) and (own.is_whole or day.expired < day.receipts)
            if not self._versions.is_archived(day, self._home_id)
        )
        return (
            max(0, self._term.now_s() - start_s(oldest) - DAY_S) if (oldest := min(days, default="")) else 0
        )

    def may_free(self, name: str) -> bool:
        """Answer a tap that keeps files of a day: return whether the home has all that the day has."""
        self._versions.note_asked(day := self._index.day(name))
        return self._versions.is_archived(day, self._home_id)

    def troubles(self) -> dict[str, str]:
        """Return why runs fail, by the places of their archives."""
        return self._runs.troubles(self.home_place)

    async def delete(
        self, carry_out: Callable[[api.Delete], Awaitable[api.Deletion]], call: api.Delete
    ) -> api.Deletion:
        """Have a day deleted. One that an archive should have goes only by expiring, or on a word."""
        before = self._index.day(call.day)
        if call.captures_only and (call.wrong or call.unarchived):
            raise HypersumError("--wrong and --unarchived delete a whole day: leave out --captures")
        if call.wrong and not (before.receipts or before.off_site or before.undecodable):
            raise NotFound(
                f"{call.day} has no captures and no matrix: see `hypersum days`. If an archive still has it, "
                f"run `hypersum archive {call.day} --withdraw --store ARCHIVE`"
            )
        has_word = call.captures_only or call.give_up or call.wrong or call.unarchived
        if expires := bool(not has_word and before.receipts and (self._home or self._versions.has_archives)):
            if not self._home:
                raise HypersumError(
                    f"{call.day} stays, since no home archive can show that it has the day: run `hypersum "
                    f"archive all --to ARCHIVE --expire-here` once, and try again. {api.OTHER_DELETIONS}"
                )
            if not call.dry_run:
                raise HypersumError(
                    f"{call.day} stays until it has been read back from {self._home.place}, "
                    f"as `hypersum delete {call.day}` does. {api.OTHER_DELETIONS}"
                )
        deletion = await carry_out(call)
        if not (call.dry_run or call.captures_only):
            self._versions.note_deleted(before, is_wrong=call.wrong)
            if call.wrong:  # Its taps may be wrong too, so the next day isn't to miss them.
                self._index.put(replace(self._index.day(call.day), unlisted_senders=()))
        return replace(deletion, expiring_days=int(expires), taken_back_days=int(bool(before.taken_from)))

    async def take_taps(self, call: api.TakeTaps) -> list[api.Tap]:
        term = self._term
        marks = await term.commits.catalog.read(TAPS_SET)  # Of taps that an earlier release retired too.

        def joined(new: api.Tap, own: api.Tap) -> api.Tap:
            is_later = new.set_s > own.set_s or not (own.is_set or TAPS_SET + own.name in marks)
            return new.over(own).as_set(own) if is_later else own.over(new)

        pairs = ((new, term.state.taps.get(new.name, api.Tap(new.name, False, 0))) for new in call.taps)
        if taken := tuple(tap for new, own in pairs if (tap := joined(new, own)) != own):
            term.handle(api.TakeTaps(taken))
            at = replace(now := term.witness, commit=now.commit + 1)
            term.commits.stage({TAPS_SET + tap.name: at for tap in taken})
        return list(taken)

    async def get_home(self, _: api.GetHome) -> api.Home | None:
        return self._home

    async def set_home(self, call: api.SetHome) -> api.Home:
        return self._put_home(call.home)

    def _put_home(self, home: api.Home) -> api.Home:
        self._home = home
        self._term.commits.stage({HOME: home})
        return home

    def list_versions(self, call: api.ListVersions) -> Steps[list[api.HeldDay]]:
        def held(name: str) -> api.HeldDay:
            found = self._held(self._index.day(name), for_room=call.for_room)
            return replace(found, at_ms=int(self._term.now_s() * 1000))

        def names(one: api.HeldDay) -> int:
            """A version repeats the marks."""
            return 2 * sum(map(len, (one.marks.signed_off, one.marks.signed_s, one.marks.silences)))

        later = (
            [call.only] if call.only else sorted(one for one in self._index.days if one > (call.after or ""))
        )
        return (yield from page(later, held, names))

    def _marks(self, day: Day) -> api.Marks:
        # Nobody is told of an unlisted tap that never signed. Of an empty day, only its archive may know.
        expected = day.expected_taps(self._term.state.listed_taps) if day.withdrawals else ()
        signed_s = dict(day.signed_s)
        return api.Marks(
            signed_off=day.signed_off,
            withdrawn=tuple(tap for tap in day.withdrawn_taps if tap in expected or not day.receipts),
            withdrawal_ids=day.withdrawal_ids,
            ever_withdrawn=tuple(sorted({*day.withdrawals, *day.own_taps})),
            doubtful=self._doubts.covers(day),
            until_heard=self._doubts.until_heard(day),
            heard=self._doubts.ended,
            silences=allowed_silences(day, self._term.state.taps),
            writers=day.writers | self._term.state.writers,
            signed_s={tap: signed_s.get(tap, 0) for tap in day.signed_off},
            missed=day.missed,
        )

    def _held(self, day: Day, *, for_room: bool = False) -> api.HeldDay:
        marks = self._marks(day)
        held = api.HeldDay(day.day, day.last_version, day.receipts > 0, day.off_site, marks=marks)
        is_archived = self._versions.is_archived(day, self._home_id)
        held = replace(held, wrong=self._versions.wrong(day), is_archived=is_archived)
        held = replace(held, is_kept_by_taps=bool(self._versions.why_kept(day)))
        self._versions.give(day)
        if not (own := day.publication):
            lacks_marks = bool(day.off_site) and day.erased is None
            held = replace(held, aging=self._aging(day), is_removed=self._versions.aged(day) == "remove")
            return replace(held, lacks_marks=lacks_marks, off_site_files=day.off_site_files)
        columns = Columns.of(own).spent(0) if own.is_whole else Columns()  # A later copy adds them.
        state, snapshot = self._term.state, columns.given_to(replace(own, committed_s=0.0, weak=False))
        version = api.Version(day.day, f"{self._cluster}-{day.deleted}", snapshot, False, {}, day.taken_from)
        signed_off = day.signed_off if day.published == day.receipts else ()  # Else some are for later files.
        # One that was taken back is kept as long as a new one.
        since_s = max(start_s(day.day) + DAY_S, day.first_received_s if day.taken_from else 0)
        is_old = for_room or 0 < state.settings.keep_days * DAY_S < self._term.now_s() - since_s
        stays = self._why_kept(day, for_room=for_room) if is_old else ""
        may_expire, is_lost = is_old and not stays, self._redundancy.usage(day).needs_archive
        until_heard = () if may_expire else marks.until_heard
        return replace(
            held,
            version=version.joined(replace(marks, signed_off=signed_off, until_heard=until_heard)),
            same_as=day.taken_from if snapshot.version == day.taken_version else "",
            is_lost=is_lost,
            equal_manifests=day.equal_manifests if is_lost else (),
            columns=Columns.of(own),
            lost_only_bytes=is_lost and self._redundancy.has_lost_only_bytes(day),
            last_gone=self._redundancy.last_gone(day),
            may_expire=may_expire,
            stays=stays,
        )

    def _why_kept(self, day: Day, *, for_room: bool) -> str:
        if day.published < day.receipts or day.awaited:
            return "a newer version is on its way"
        if for_room and self._term.now_s() < start_s(day.day) + DAY_S:
            return "it hasn't ended, and once expired would refuse the rest of its files"
        if for_room and day.owes_table and day.expired < day.receipts:
            return "its bytes and services are still being added up"
        if not for_room and day.expired < day.receipts:
            return "its captures are still kept"
        if not (for_room or self._term.may_expire):
            return "the nodes don't agree on the time or the settings"
        return self._versions.why_kept(day)

    async def expire(self, call: api.Expire) -> None:
        held = self._held(self._index.day(call.day), for_room=call.for_room)
        if held.off_site == call.entry:  # Another run came first.
            return
        if not held.may_expire or held.version != call.version:
            raise HypersumError(f"{call.day} has changed since it was archived, or `keep_days` keeps it")
        if not (home := self._home) or home.id != call.archive:
            raise HypersumError(f"{call.day} stays, since days now expire into another archive")
        self._rounds.forget(call.day)
        self._index.expire(call.day, call.entry, call.files)
        if call.day in home.elsewhere:
            self._put_home(replace(home, elsewhere=tuple(day for day in home.elsewhere if day != call.day)))
        self._redundancy.hurry(call.day)

    async def hold_blobs(self, call: api.HoldBlobs) -> str:
        if call.ends:
            self._term.leases.end(call.owner)
            return call.owner
        self._term.leases.renew(owner := call.owner or self._term.leases.begin(_LEASE), _LEASE)
        return owner

    async def require_matrix(self, call: api.RequireMatrix) -> None:
        day, runner = self._index.day(call.day), self._rounds.runner
        try:
            await runner.require_copies(day)
            await require_roots(self._term, call.day, Columns.of(day.newest).roots if day.newest else ())
        except (Unavailable, NotFound, Corrupt) as error:
            if self._index.day(call.day).newest != day.newest:  # What it has replaced may have gone.
                raise Busy(f"{call.day} has just changed") from error
            self._redundancy.hurry(call.day)
            raise HypersumError(
                f"the cluster can't read it, but doesn't yet know it to be lost ({error}). Start any silent "
                "node, or `hypersum cluster drain` it if it is gone for good, and run this again"
            ) from error

    async def take_caveats(self, call: api.TakeCaveats) -> None:
        held = self._held(day := self._index.day(call.day))
        if not held.version or held.version.life != call.version.life:
            raise HypersumError(f"{call.day} has changed: run this again")
        for tap, id_ in call.version.withdrawals_unseen_by(held.marks).items():
            self._rounds.cancel(call.day)  # Its manifest may name the tap.
            day = day.withdrawn(tap, id_)
        self._index.put(replace(day, doubtful=day.doubtful or call.version.has_lasting_doubt))

    async def take_back(self, call: api.TakeBack) -> None:
        term, name, snapshot = self._term, call.day, call.version.snapshot
        manifest = await read_manifest(term.storage, root := snapshot.manifest)
        if (manifest.day, manifest.version, manifest.cutoff) != (name, snapshot.version, snapshot.cutoff):
            raise HypersumError(f"{root.ref.blob} is not the manifest of that version of {name}")
        # Each blob was written with all its copies. Those on a node that has died since are made again only
        # once the day names them, so waiting for them here would never end.
        await require_roots(term, name, snapshot.roots)
        day, owner = self._index.day(name), owner_of(root.ref.blob)
        if term.state.halted:
            raise Busy(term.state.halted)
        if day.receipts and not call.mends:
            raise HypersumError(api.NOT_EMPTY)
        digest = day.publication.manifest.digest if day.publication else b""
        is_as_seen = (day.last_version, day.off_site, digest) == (
            call.last_version,
            call.off_site,
            call.mends,
        )
        is_new_number = snapshot.version >= day.last_version + (not day.off_site)
        if term.state.watermark.is_aborted(owner) or not (is_as_seen and is_new_number):
            raise HypersumError(
                "the copying stood still for too long, or the day has changed: run this again"
            )
        if call.mends:
            day = _mended(day, snapshot, term.now_s())
        else:
            require_known(name, self._index.retractions.standing(name), manifest.retracted)
            self._versions.take_back(day, call.source, is_named=call.is_named)
            self._index.retractions.take(name, manifest.retracted)
            self._index.retractions.save()
            day = replace(day, doubtful=day.doubtful or self._doubts.covers_copy(day, manifest.created_s))
            day = _taken_back(day, call.version.joined(self._marks(day)), manifest, term.now_s())
            day = self._with_senders(day, manifest)
        self._rounds.forget(name)
        self._index.evict(name)
        self._index.edits[name] += 1
        self._index.put(day)
        self._rounds.wake.set()
        term.leases.end(owner)
        self._redundancy.hurry(name)

    def _with_senders(self, day: Day, manifest: Manifest) -> Day:
        """Give a day that has come back its unlisted taps, which the next day will miss if they stop."""
        state = self._term.state
        unlisted = sorted(manifest.taps.keys() - state.listed_taps - {*manifest.unsigned_taps})
        day = replace(day, unlisted_senders=tuple(unlisted))
        # So that an operator can retire them.
        unknown = [
            api.Tap(tap, False, 0) for tap in (*unlisted, *manifest.silent_taps) if tap not in state.taps
        ]
        if unknown:
            self._term.handle(api.TakeTaps(tuple(unknown)))
        # Two days that have both come back have brought their gaps, and their site may have retired a tap.
        if not (before := self._index.day(stopped_taps.day_before(day.day))).taken_from:
            day = stopped_taps.after(day, before, self._rounds.runner.is_retired)
        if not (following := self._index.day(stopped_taps.day_after(day.day))).taken_from:
            self._index.put(stopped_taps.after(following, day, self._rounds.runner.is_retired))
        return stopped_taps.missing(day, manifest.silent_taps)


def _mended(day: Day, copy: Snapshot, now_s: float) -> Day:
    """Return a day with a copy in place of its publication, and without older ones, which share its blobs."""
    assert day.publication
    columns = Columns.of(copy).spent(day.published) or Columns.of(day.publication)
    own = columns.given_to(replace(day.publication, manifest=copy.manifest, version=copy.version))
    return replace(
        day,
        snapshots=(replace(own, committed_s=now_s, weak=False),),
        last_version=copy.version,
        mended=(*day.equal_manifests[-KEPT_MENDINGS:], copy.manifest.digest),
        taken_version=copy.version if day.taken_version == day.publication.version else day.taken_version,
    )


def _taken_back(day: Day, version: api.Version, manifest: Manifest, now_s: float) -> Day:
    """Return an empty day as a version that has been joined with its marks."""
    snapshot, count = version.snapshot, version.snapshot.cutoff
    manifest = manifest.without_sign_offs(snapshot.withdrawn)
    signed_off = {*manifest.signed_off, *version.signed_off}
    unseen = {tap: id_ for tap, id_ in version.withdrawals.items() if (tap, id_) not in day.withdrawal_ids}
    return replace(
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
        withdrawals=tuple(sorted({*day.withdrawals, *snapshot.withdrawn})),
        withdrawal_ids=(*day.withdrawal_ids, *unseen.items()),
        resumed=tuple(tap for tap in day.resumed if tap not in unseen),
        own_taps=tuple(sorted(signed_off.union(manifest.unsigned_taps, snapshot.withdrawn, day.own_taps))),
        silences=version.silences,
        writers=version.writers,
        doubtful=version.doubtful and not version.until_heard,
        off_site="",
        off_site_files=b"",
        missed=(),
        taken_from=version.taken_from,
        taken_version=snapshot.version,
        taken_cutoff=count,
    )
