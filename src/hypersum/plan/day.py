"""A day's record in the catalog, and its transitions. Time is passed in."""

import math
from bisect import bisect_left
from collections.abc import Collection, Iterable

from msgspec import Struct
from msgspec.structs import replace

from hypersum.capture.census import HourCount
from hypersum.errors import HypersumError, InvariantError, NotFound
from hypersum.periods import DAY_S, start_s
from hypersum.plan.first_close import FirstClose
from hypersum.plan.manifest import DayInfo, Measured, Part, Table, is_whole

MAX_SECURED = 16
KEPT_WITHDRAWALS = 4  # For each tap.
CLOCK_ALLOWANCE_S = 3600
BUSY_PACKETS = 10_000  # A destination with so many in a day keeps its minutes for good.


class Snapshot(Struct, frozen=True, omit_defaults=True):
    manifest: Part
    version: int  # 0 if it isn't a publication.
    cutoff: int
    packets: int
    committed_s: float  # Infinite until most nodes have agreed on the time.
    rules: tuple[int, ...] = ()
    left_out: tuple[int, ...] = ()
    weak: bool = False  # Some of its blobs have not yet been seen with all their copies.
    withdrawn: tuple[
        str, ...
    ] = ()  # Taps whose sign-offs, which its manifest may name, were withdrawn since.
    measured: Measured | None = None  # An earlier release's bytes and services, while they are needed.
    table: Table | None = None  # None if it has none, and will get none.
    silent: tuple[
        str, ...
    ] = ()  # Taps that a publication misses, some perhaps since its manifest was written.

    @property
    def is_whole(self) -> bool:
        """As in `Manifest`."""
        return is_whole(self.cutoff, self.left_out, self.table, self.measured)

    @property
    def roots(self) -> tuple[Part, ...]:
        """The manifests that name all its blobs."""
        table = (self.table.root,) if self.table and self.table.root else ()
        return self.manifest, *(self.measured.roots if self.measured else ()), *table


def _with_columns(snapshot: Snapshot, table: Table, measured: Measured | None) -> Snapshot:
    """An earlier release's bytes and services stay until the table has all that they have."""
    is_needed = measured and (table.after or table.cutoff < measured.cutoff)
    return replace(snapshot, table=table, measured=measured if is_needed else None)


class Share(Struct, frozen=True, array_like=True):
    """What a receipt adds, as in the fields of `Receipt`."""

    first: int
    hours: tuple[HourCount, ...]
    rules: tuple[int, ...]


class Day(Struct, frozen=True, omit_defaults=True):
    day: str
    receipts: int = 0
    packets: int = 0
    first_received_s: float = 0
    last_received_s: float = 0
    # Oldest first. Readers may be on any of them, and the last is the pointer.
    snapshots: tuple[Snapshot, ...] = ()
    last_version: int = 0  # Outlives a deletion, so that no number names two matrices.
    requested: int = 0  # The cutoff that a publication must reach.
    requested_s: float = 0
    rebuild: int = 0  # The first version that must be counted again from the captures.
    signed_off: tuple[str, ...] = ()
    withdrawals: tuple[str, ...] = ()  # So that a restore takes no older sign-off for one that it lacks.
    # Each (cutoff, time) says that an audit then found a publication of that cutoff at full redundancy.
    secured: tuple[tuple[int, float], ...] = ()
    archived: int = 0  # Its first so many receipts have left the catalog: the newest snapshot lists them.
    expired: int = 0  # It no longer keeps the captures of its first so many receipts.
    deleted: int = 0  # The tombstone: receipts with a lower epoch than this are of a day that was deleted.
    doubtful: bool = False  # Acknowledged captures were lost with their receipts, so none can name them.
    recounted_for: int = 0  # The newest counting rule for which it has been rebuilt unasked.
    rebuilt: int = 0  # The last version that a rebuild made.
    unkept: int = 0  # The last receipt whose capture format 1 let go, while it kept earlier ones.
    called_off: str = ""  # Why its last rebuild ended without a version, unless an operator ended it.
    unasked: bool = False  # It is requested only because it fell due.
    # Each tap's last withdrawals, with ids, by which a restore tells whether a sign-off came after them.
    withdrawal_ids: tuple[tuple[str, str], ...] = ()
    # Only while a rebuild is owed (`control/rounds/rebuild_steps.py`): the first receipts, as it has counted
    # them again, and how many more a new coordinator adds to those in its first step.
    draft: Snapshot | None = None
    step: int = 0
    halvings: int = 0  # Of an ordinary step, after so many terms in which a long one didn't end.
    expired_at: int = 0  # The commit in which `expired` last grew, unless an earlier release made that.
    # The number and tap of each receipt that weak snapshots have credited to another (`plan/credit.py`).
    credits: tuple[tuple[int, str], ...] = ()
    shares: tuple[str, ...] = ()  # The catalog's keys of those that they have added otherwise, oldest first.
    shelved: tuple[int, int] | None = None  # Only in the catalog: see `store/layout.py`.
    # By tap, the files that its deletions took and the sum of their lengths, if all were counted.
    lost: dict[str, tuple[int, int]] | None = None
    neighbours: tuple[str, ...] = ()  # The other days of the files that its deletions took.
    wrong_version: int = 0  # The migration found that its captures hold other cells, and rebuilds it.
    off_site: str = ""  # The archive's entry that has had it since `keep_days` ended. It takes no uploads.
    taken_from: str = ""  # The entry that it was taken back from, and the number that that version got.
    taken_version: int = 0
    signed_s: tuple[tuple[str, int], ...] = ()  # When each tap's sign-off came.
    first_close: FirstClose | None = None
    # Taps whose sign-off it needs even if they aren't listed: they withdrew one, or its archive names them.
    own_taps: tuple[str, ...] = ()
    silences: dict[str, int] = {}  # From its archive: the seconds for which each of those may fall silent.
    # Set while `deleted` is the tombstone of an expiry, which takes no files: that of the last real deletion.
    erased: int | None = None
    resumed: tuple[str, ...] = ()  # Those of `withdrawals` that have added packets since.
    doubted_s: float = 0  # When it was last deleted while `doubtful`. No earlier copy of it is any better.
    taken_cutoff: int = 0  # The receipts that came back with `taken_from`.
    # The digests of manifests that have one matrix and one list of receipts. A mending made each later one.
    mended: tuple[bytes, ...] = ()
    lost_digests: dict[
        str, int
    ] = {}  # Of the files of `lost`. A restore or an earlier release may omit some.
    off_site_files: bytes = b""  # A digest of the files of `off_site`, unless an earlier release let it go.
    lost_ends: dict[bytes, int] = {}  # By `start`, the lengths of the followed files of `neighbours`.
    writers: dict[str, int] = {}  # From its archive: those of the taps that have several.
    unlisted_senders: tuple[str, ...] = ()  # The taps in its last publication that were not listed.
    retracting: bool = False  # Its next round starts from nothing, without the files that are retracted.
    retractions: int = 0  # How many such rounds it has had.
    # The receipts from this index on are known to have their notes of equal files: see `store/equals.py`.
    equals_from: int | None = None
    missed: tuple[str, ...] = ()  # Stopped taps that it has learnt of while `off_site`, for its archive.
    undecodable: tuple[str, ...] = ()  # Never stored: it stands in for these keys (`store/undecodable.py`).

    @property
    def fault(self) -> str:
        """Why it only stands in for the day, if it does."""
        if not self.undecodable:
            return ""
        return (
            f"the catalog's record {self.undecodable[0]} can't be decoded: report that as a bug, or "
            f"run `hypersum delete {self.day} --give-up` and fill the day again"
        )

    def decoded(self) -> "Day":
        """Return itself, unless it is such a stand-in."""
        if self.undecodable:
            raise InvariantError(self.fault)
        return self

    @property
    def newest(self) -> Snapshot | None:
        return self.snapshots[-1] if self.snapshots else None

    @property
    def publication(self) -> Snapshot | None:
        return self.newest if self.newest and self.newest.version else None

    @property
    def included(self) -> int:
        return self.newest.cutoff if self.newest else 0

    @property
    def published(self) -> int:
        return self.publication.cutoff if self.publication else 0

    @property
    def awaited(self) -> bool:
        """Whether someone is waiting for a publication."""
        return self.requested > self.published or self.rebuild > self.last_version or self.is_outnumbered

    @property
    def is_outnumbered(self) -> bool:
        """Whether a restore has dropped a version with a higher number, so that it needs a new one."""
        return bool(self.publication and self.publication.version < self.last_version)

    @property
    def keeps_all(self) -> bool:
        """Whether it keeps every capture, so that its matrix can be made again."""
        return not (self.expired or self.unkept)

    @property
    def footing(self) -> Snapshot | None:
        """The last snapshot that has had all its copies, if it stands in for captures that are gone.

        It and the captures that are kept give any later snapshot again.
        """
        solid = next((snapshot for snapshot in reversed(self.snapshots) if not snapshot.weak), None)
        covers = solid and not solid.left_out and solid.cutoff >= max(self.expired, self.unkept)
        return solid if covers and not self.keeps_all else None

    @property
    def can_be_remade(self) -> bool:
        """Whether all that its newest snapshot was made of is kept."""
        return self.keeps_all or self.footing not in (None, self.newest)

    @property
    def is_behind(self) -> bool:
        """Whether the newest snapshot lacks a receipt, or has a retracted one."""
        return self.included < self.receipts or bool(self.newest and self.newest.left_out) or self.retracting

    @property
    def owes_table(self) -> bool:
        """Whether its captures may still be needed for its table."""
        own = self.newest and (self.newest.table or self.newest.measured)
        return bool(self.newest and own and not own.lacks and not self.newest.is_whole)

    @property
    def next_table(self) -> Table:
        """The table that its next receipts are added to."""
        if self.newest and self.newest.table:
            return replace(self.newest.table, lacks="")
        return (None if self.keeps_all else self.table_after_measured) or Table(spent=self.included)

    @property
    def table_afresh(self) -> Table | None:
        """What its table can be made again from: nothing, or an earlier version's and the kept captures."""
        own, gone = self.next_table, max(self.expired, self.unkept)
        earlier = (one.table for one in self.snapshots[:-1] if one.table and one.table.after == own.after)
        start = next((one for one in earlier if gone <= one.cutoff < own.cutoff), None) if gone else Table()
        return start and replace(start, spent=max(own.cutoff, own.spent))

    @property
    def table_after_measured(self) -> Table | None:
        """An empty table that goes on from an earlier release's bytes and services, if it has those."""
        measured = self.newest and self.newest.measured
        return Table(after=measured.cutoff, cutoff=measured.cutoff) if measured and measured.cutoff else None

    @property
    def may_be_thinned(self) -> bool:
        """Whether it is finished, with a table that has quiet minutes. An archive's copy stays as it came."""
        own = self.publication
        if not (own and own.table and own.table.root and own.is_whole) or self.is_behind or self.awaited:
            return False
        if (
            own.packets < BUSY_PACKETS
        ):  # It would gain a few kilobytes, and stray times make hundreds of those.
            return False
        return not (own.table.without or self.retracting) and own.version != self.taken_version

    @property
    def listers(self) -> list[Snapshot]:
        """Those that list the archived receipts, from the newest back to one that has had all its copies."""
        found = []
        for snapshot in reversed(self.snapshots if self.archived else ()):
            found += [snapshot] * (snapshot.cutoff >= self.archived)
            if not snapshot.weak:
                break
        return found

    @property
    def equal_manifests(self) -> tuple[bytes, ...]:
        """The digests of its publication's manifest, and of those that it is a mended copy of."""
        own = (self.publication.manifest.digest,) if self.publication else ()
        return self.mended if self.mended[-1:] == own else own

    @property
    def off_site_text(self) -> str:
        remedy = (
            f"read it there with --store, or take it back with `hypersum archive {self.day} --from ARCHIVE`"
        )
        return f"{self.day} has expired into an archive: {remedy}"

    def was_deleted_after(self, commit: int) -> bool:
        """A tombstone is two above the last commit before its deletion."""
        return self.deleted > commit + 1

    @property
    def last_deletion(self) -> int:
        """The tombstone of the last deletion that took its files for good, by which taps know its life."""
        return self.deleted if self.erased is None else self.erased

    def was_erased_after(self, commit: int) -> bool:
        """As `was_deleted_after`, but an expiry doesn't count."""
        return self.last_deletion > commit + 1

    @property
    def withdrawn_taps(self) -> tuple[str, ...]:
        """Those whose last word is a withdrawal."""
        return tuple(tap for tap in self.withdrawals if tap not in self.signed_off)

    def lacks_files(self, tap: str, resent: int, packets: int | None, digest: int | None = None) -> bool:
        """Whether its deletions may have taken more of a tap's files, or longer ones, than it sent again."""
        if not self.last_deletion or self.lost is None:
            return bool(self.last_deletion)
        files, length = self.lost.get(tap, (0, 0))
        are_the_same = digest is not None and digest == self.lost_digests.get(tap)
        return resent < files or (packets is not None and packets < length and not are_the_same)

    def info(self) -> DayInfo | None:
        found = self.publication
        return DayInfo(self.day, found.version, found.packets) if found else None

    def find(self, *, version: int | None, so_far: bool) -> Snapshot:
        if self.decoded().off_site:
            raise NotFound(self.off_site_text)
        if version is not None:
            for snapshot in self.snapshots:
                if snapshot.version == version > 0:
                    return snapshot
            if 0 < version <= self.last_version:
                fate = "has expired, or was deleted with its day" if self.deleted else "has expired"
                raise NotFound(f"{self.day} version {version} {fate}: read the newest version")
            raise NotFound(f"{self.day} has no version {version}: `hypersum days` shows the newest")
        if found := self.newest if so_far else self.publication:
            return found
        if not self.receipts:
            raise NotFound(f"{self.day} has no captures: `hypersum days` lists the published days")
        if so_far:
            raise NotFound(f"{self.day} has no snapshot yet: try again in a few seconds")
        raise NotFound(f"{self.day} is not published: run `hypersum publish {self.day}`, or read --so-far")

    def received(self, packets: int, now_s: float, receipts: int = 1) -> "Day":
        return replace(
            self,
            receipts=self.receipts + receipts,
            packets=self.packets + packets,
            first_received_s=self.first_received_s or now_s,
            last_received_s=now_s,
            equals_from=self.receipts if self.equals_from is None else self.equals_from,
        )

    def resumed_by(self, tap: str) -> "Day":
        """Note that a tap has added packets, after which its watcher may end a withdrawal."""
        is_news = tap in self.withdrawals and tap not in self.resumed
        return replace(self, resumed=tuple(sorted((*self.resumed, tap)))) if is_news else self

    def after_deletion(self, tombstone: int, now_s: float) -> "Day":
        """A withdrawal or a doubt is remembered, since an archive may bring back the very files."""
        withdrawn = self.withdrawn_taps
        return Day(
            self.day,
            last_version=self.last_version,
            deleted=tombstone,
            neighbours=self.neighbours,
            unlisted_senders=self.unlisted_senders,
            withdrawals=withdrawn,
            withdrawal_ids=tuple(pair for pair in self.withdrawal_ids if pair[0] in withdrawn),
            doubted_s=now_s if self.doubtful else self.doubted_s,
        )

    def after_expiry(self, tombstone: int, entry: str, files: bytes = b"") -> "Day":
        """Only its matrix and its receipts go. All that was said of them is kept."""
        return Day(
            self.day,
            last_version=self.last_version,
            deleted=tombstone,
            erased=self.last_deletion,
            off_site=entry,
            off_site_files=files,
            lost=self.lost,
            lost_digests=self.lost_digests,
            neighbours=self.neighbours,
            unlisted_senders=self.unlisted_senders,
            signed_off=self.signed_off,
            signed_s=self.signed_s,
            withdrawals=self.withdrawals,
            withdrawal_ids=self.withdrawal_ids,
            resumed=self.resumed,
            own_taps=self.own_taps,
            silences=self.silences,
            writers=self.writers,
            doubtful=self.doubtful,
            doubted_s=self.doubted_s,
        )

    def request(self, now_s: float, *, unasked: bool = False) -> "Day":
        """Ask for a publication of every receipt so far."""
        if self.off_site:
            raise NotFound(self.off_site_text)
        if not self.receipts:
            raise NotFound(f"{self.day} has no captures to publish: send some, or check the date")
        since_s = self.requested_s if self.awaited else now_s
        return replace(self, requested=self.receipts, requested_s=since_s, unasked=unasked)

    def request_rebuild(self, now_s: float) -> "Day":
        """Ask for a version that is counted again from the captures."""
        day = self.request(now_s)
        if not day.keeps_all:
            gone = "some" if day.unkept > day.expired else day.expired
            raise HypersumError(f"{day.day} can't be rebuilt: {gone} of its captures are no longer kept")
        return replace(day, rebuild=day.last_version + 1, called_off="")

    def without_recount(self, why: str) -> "Day":
        """Call off the rebuild or the retraction that it owes. Its newest snapshot stays."""
        return replace(self, rebuild=0, retracting=False, called_off=why)

    def has_old_rule(self, rule: int) -> bool:
        """Whether an earlier parser counted some of it, and all its captures are kept to count again."""
        older = self.publication and min(self.publication.rules, default=rule) < rule
        return bool(older) and self.keeps_all and self.recounted_for < rule

    def signed(self, tap: str, now_s: float) -> "Day":
        if start_s(self.day) > now_s + CLOCK_ALLOWANCE_S:
            raise HypersumError(
                f"{self.day} hasn't begun, so {tap} can't sign it off: check the date and the tap's clock"
            )
        taps, at = self.signed_off, bisect_left(self.signed_off, tap)
        return (
            self if taps[at : at + 1] == (tap,) else replace(self, signed_off=(*taps[:at], tap, *taps[at:]))
        )

    def withdrawn(self, tap: str, id_: str) -> "Day":
        dropped = [pair for pair in self.withdrawal_ids if pair[0] == tap][: 1 - KEPT_WITHDRAWALS]
        ids = *(pair for pair in self.withdrawal_ids if pair not in dropped), (tap, id_)
        taps = tuple(sorted({*self.withdrawals, tap}))
        resumed = tuple(other for other in self.resumed if other != tap)
        return replace(self.without_sign_off(tap), withdrawals=taps, withdrawal_ids=ids, resumed=resumed)

    def without_sign_off(self, tap: str) -> "Day":
        """A close that nobody asked for is called off, and falls due again only by `is_due`."""
        if tap not in self.signed_off:
            return self
        return replace(
            self,
            signed_off=tuple(other for other in self.signed_off if other != tap),
            own_taps=tuple(sorted({*self.own_taps, tap})),
            snapshots=tuple(
                replace(one, withdrawn=tuple(sorted({*one.withdrawn, tap}))) for one in self.snapshots
            ),
            requested=0 if self.unasked and not self.publication else self.requested,
        )

    def is_due(self, listed_taps: Collection[str], now_s: float, publish_after_s: float) -> bool:
        """Whether the day should be published though nobody asked."""
        if not self.receipts or self.requested or self.publication:
            return False
        if 0 < len(listed_taps) <= len(self.signed_off) and self.expected_taps(listed_taps) <= set(
            self.signed_off
        ):
            return True
        # A day that is sent late gets its time too.
        return now_s >= max(start_s(self.day) + DAY_S, self.first_received_s) + publish_after_s

    def expected_taps(self, listed_taps: Iterable[str]) -> set[str]:
        """Return those without whose sign-off its readers are warned. To retire a tap changes no past day."""
        return {*listed_taps, *self.own_taps, *(self.first_close.unsigned_taps if self.first_close else ())}

    def unsigned(
        self, listed_taps: Iterable[str], *, at_cutoff: "Day", sent_since: Collection[str]
    ) -> list[str]:
        """Return the taps that a snapshot can't call complete. A sign-off vouches only for earlier files."""
        signed = {*at_cutoff.signed_off, *(tap for tap in self.signed_off if tap not in sent_since)}
        return [tap for tap in listed_taps if tap not in signed]

    def pointed_at(self, snapshot: Snapshot) -> "Day":
        """Swap the pointer. Coverage only grows, and a published day stays published."""
        if not self.included <= snapshot.cutoff <= self.receipts:
            raise InvariantError(f"{self.day}: cutoff {snapshot.cutoff} can't follow {self.included}")
        if snapshot.version != self.last_version + 1 and (snapshot.version or self.publication):
            raise InvariantError(f"{self.day}: version {snapshot.version} can't follow {self.last_version}")
        if snapshot.version and snapshot.left_out:
            raise InvariantError(f"{self.day}: a snapshot that leaves captures out can't be published")
        version = snapshot.version or self.last_version
        rebuilt = version if self.last_version < self.rebuild <= version else self.rebuilt
        # It goes on from the table of the one before, which keeps that only if it is whole.
        earlier, table, measured = list(self.snapshots), Table(spent=snapshot.cutoff), None
        if rebuilt == self.rebuilt and not self.retracting:
            table = (self.newest and self.newest.table) or self.next_table
            measured = self.newest.measured if self.newest else None
        table = snapshot.table or table  # A sifting makes both at once.
        if earlier and not earlier[-1].is_whole:
            earlier[-1] = replace(earlier[-1], table=None, measured=None)
        earlier = [one for one in earlier if one.version or not self.retracting]
        if len(earlier) > 2 and earlier[-3].version and not earlier[-2].version:
            del earlier[-2]  # It was left by a thinning, and the catalog keeps versions in an unbroken run.
        snapshots = *earlier, _with_columns(snapshot, table, measured)
        return replace(self, snapshots=snapshots, last_version=version, rebuilt=rebuilt)

    def with_table(self, began: "Day", table: Table) -> "Day":
        """Give a step's result to the snapshot that was newest when it `began`, and to those since.

        It is dropped if anything else has changed the table meanwhile.
        """
        now, before = ((day.deleted, day.rebuilt, day.retractions, day.next_table) for day in (self, began))
        if not began.newest or now != before:
            return self
        first, measured = (began.newest.version, began.newest.cutoff), began.newest.measured

        def taking(one: Snapshot) -> Snapshot:
            new = _with_columns(one, table, measured)
            return new if one is self.newest or (new.is_whole and (one.version, one.cutoff) >= first) else one

        return replace(self, snapshots=tuple(map(taking, self.snapshots)))

    def with_only(self, table: Table) -> "Day":
        """Give its newest snapshot this table, and let go of all else that the table doesn't rest on."""
        *earlier, own = self.snapshots
        own = replace(own, table=table, measured=own.measured if table.after else None)
        return replace(self, snapshots=(*earlier, own))

    def secured_at(self, cutoff: int, now_s: float, spacing_s: float) -> "Day":
        """Note a clean audit. Notes closer than `spacing_s` are merged, into the later time."""
        if cutoff <= self.secured_before(math.inf):
            return self
        notes = self.secured[-MAX_SECURED:]
        if len(notes) > 1 and notes[-1][1] - notes[-2][1] < spacing_s:
            notes = notes[:-1]
        return replace(self, secured=(*notes, (cutoff, now_s)))

    def secured_before(self, time_s: float) -> int:
        return max((cutoff for cutoff, at_s in self.secured if at_s <= time_s), default=0)

    def pruned(self, now_s: float, *, keep_versions_s: float, keep_snapshots_s: float) -> "Day":
        """Forget the snapshots that were replaced longer ago than their grace period."""
        # Without its captures, a version is all that is left until a later one is seen to be redundant.
        replaceable = math.inf if self.keeps_all else self.secured_before(math.inf)
        needed = [*self.listers[-1:], self.footing]
        kept = [
            snapshot
            for snapshot, successor in zip(self.snapshots, self.snapshots[1:], strict=False)
            if successor.cutoff > replaceable
            or snapshot in needed
            or now_s - successor.committed_s < (keep_versions_s if snapshot.version else keep_snapshots_s)
        ]
        return replace(self, snapshots=(*kept, *self.snapshots[-1:]))
