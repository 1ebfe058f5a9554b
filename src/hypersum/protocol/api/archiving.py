"""The calls that copy days to an archive, and take them back."""

from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from hypersum.plan.columns import Columns
from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import DayInfo
from hypersum.protocol.api.calls import Call, Change, Day, Name
from hypersum.protocol.api.days import MatrixChange
from hypersum.protocol.api.taps import Tap


class Marks(Struct, frozen=True, omit_defaults=True):
    """What a cluster has been told of a day, wherever its matrix is."""

    signed_off: tuple[str, ...] = ()
    withdrawn: tuple[str, ...] = ()  # Taps whose last word is a withdrawal.
    withdrawal_ids: tuple[tuple[str, str], ...] = ()  # As in `Day`.
    ever_withdrawn: tuple[str, ...] = ()  # At least each tap that has lost a sign-off.
    doubtful: bool = False
    until_heard: tuple[str, ...] = ()  # Its doubts' ids, if all end when nodes that were given up return.
    heard: tuple[str, ...] = ()  # The ids of those that have ended so.
    silences: dict[str, int] = {}  # A 0 undoes an archive's.
    signed_s: dict[str, int] = {}  # When each signed off. It is 0 if that came with the day, or before 0.7.0.
    writers: dict[str, int] = {}  # A 1 undoes an archive's.
    missed: tuple[str, ...] = ()  # As in `Day`.


class Version(Struct, frozen=True, omit_defaults=True):
    """A publication, with all that its readers are told besides. An archive stores this."""

    day: Day
    life: str  # The cluster, and `DayStatus.life`.
    snapshot: Snapshot
    doubtful: bool
    silences: dict[str, int]
    taken_from: str = ""  # The archive's entry that this life of the day began as.
    signed_off: tuple[str, ...] = ()  # Taps that vouch for it, some perhaps since its manifest was written.
    withdrawals: dict[str, str] = {}  # By tap, the id of a withdrawal that no sign-off has followed.
    ended: dict[str, str] = {}  # And of the last of each other tap. It still holds for earlier versions.
    until_heard: tuple[str, ...] = ()  # As in `Marks`. A doubt that the day expires with will last.
    writers: dict[str, int] = {}  # Of the taps that have several.

    @property
    def has_lasting_doubt(self) -> bool:
        return self.doubtful and not self.until_heard

    def withdrawals_unseen_by(self, marks: Marks) -> dict[str, str]:
        return {tap: id_ for tap, id_ in self.withdrawals.items() if (tap, id_) not in marks.withdrawal_ids}

    def withdrawn_since(self, earlier: "Version") -> set[str]:
        """Return the taps that have withdrawn since an earlier entry of its life was written."""
        news = (self.ended | self.withdrawals).items() - (earlier.ended | earlier.withdrawals).items()
        return {*dict(news)} | {*self.snapshot.withdrawn}.difference(earlier.snapshot.withdrawn)

    def _doubt_outlasts(self, marks: Marks) -> bool:
        """Whether a cluster with these marks can't see its doubt end, as when it has forgotten that."""
        return self.has_lasting_doubt or not {*self.until_heard} <= {*marks.until_heard, *marks.heard}

    def _forgotten_without_ids(self, earlier: "Version", written_ms: int, marks: Marks) -> dict[str, str]:
        """Release 0.7.0 archived no ids. Make some up for the withdrawals that this has shown no sign of.

        A sign-off from before the entry was written can only have ended an earlier one.
        """
        old, id_ = earlier.snapshot, f"0-{earlier.snapshot.manifest.digest[:8].hex()}"
        known = marks.ever_withdrawn if self.snapshot.version > old.version else self.snapshot.withdrawn
        stale = {tap for tap, at_s in marks.signed_s.items() if at_s * 1000 < written_ms}
        seen = {*known} - stale.difference(earlier.ended)
        taps = {*old.withdrawn}.difference(earlier.signed_off, earlier.withdrawals, seen)
        return {tap: id_ for tap in taps if (tap, id_) not in marks.withdrawal_ids}

    def after(self, earlier: "Version", written_ms: int, marks: Marks) -> "Version":
        """Return it with the caveats of an earlier entry that a cluster with these marks has forgotten."""
        unseen = earlier.withdrawals_unseen_by(marks) | self._forgotten_without_ids(
            earlier, written_ms, marks
        )
        will_last = earlier._doubt_outlasts(marks)
        return replace(
            self,
            snapshot=replace(self.snapshot, withdrawn=tuple(sorted({*self.snapshot.withdrawn, *unseen}))),
            signed_off=tuple(tap for tap in self.signed_off if tap not in unseen),
            withdrawals=dict(sorted((self.withdrawals | unseen).items())),
            doubtful=self.doubtful or will_last,
            until_heard=() if will_last else self.until_heard,
        )

    def joined(self, marks: Marks) -> "Version":
        """Return it with a cluster's marks. A doubt or a withdrawal stands, unless those have seen it end."""
        unseen = self.withdrawals_unseen_by(marks)
        ids = unseen | {tap: id_ for tap, id_ in marks.withdrawal_ids if tap in marks.withdrawn}
        withdrawn = {*unseen, *marks.withdrawn}
        last = self.ended | {tap: id_ for tap, id_ in marks.withdrawal_ids if tap in marks.ever_withdrawn}
        will_last = self._doubt_outlasts(marks) or (marks.doubtful and not marks.until_heard)
        return replace(
            self,
            snapshot=replace(
                self.snapshot,
                withdrawn=tuple(sorted({*self.snapshot.withdrawn, *withdrawn})),
                silent=tuple(sorted({*self.snapshot.silent, *marks.missed})),
            ),
            signed_off=tuple(sorted({*self.signed_off, *marks.signed_off} - withdrawn)),
            withdrawals=dict(sorted(ids.items())),
            ended={tap: id_ for tap, id_ in sorted(last.items()) if tap not in ids},
            doubtful=will_last or marks.doubtful,
            until_heard=() if will_last else marks.until_heard,
            silences={tap: s for tap, s in sorted((self.silences | marks.silences).items()) if s},
            writers={tap: n for tap, n in sorted((self.writers | marks.writers).items()) if n > 1},
        )


Aging = Literal["", "thin", "remove"]


class Wrong(Struct, frozen=True, array_like=True):
    """A version that the operator has deleted as wrong."""

    digest: bytes  # Of its manifest, or of an entry that has it.
    said_ms: int  # When that was. It is 0 if release 0.10.0 took a later publication for that word.
    is_undone: bool = False  # The operator has since taken that manifest back, so no word on it holds.
    is_replaced: bool = False  # Some archive may have a later life, which has left the cluster too.
    life: int | None = None  # The day's `last_deletion` until then, unless an earlier release noted it.


class HeldDay(Struct, frozen=True, omit_defaults=True):
    day: str
    last_version: int = 0
    has_captures: bool = False
    off_site: str = ""  # As in `Day`.
    version: Version | None = None  # The newest.
    same_as: str = ""  # The entry that it was taken back from, while it has that very matrix.
    may_expire: bool = False  # By `keep_days`, once that version has been read back from an archive.
    stays: str = ""  # Why it may not, though it is old enough.
    marks: Marks = Marks()
    lacks_marks: bool = (
        False  # Those from before its expiry are only in that entry, as release 0.7.0 left it.
    )
    is_lost: bool = False  # Some of its matrix is, and it can't be made again.
    equal_manifests: tuple[bytes, ...] = ()  # As in `Day`, if it is lost.
    columns: Columns = Columns()  # Even if they lack some files.
    lost_only_bytes: bool = False
    last_gone: int = (
        0  # The last published receipt whose capture is lost or expired, so that no table gains it.
    )
    at_ms: int = 0  # When all this was so, by the cluster's clock.
    off_site_files: bytes = b""  # As in `Day`.
    wrong: tuple[Wrong, ...] = ()
    is_archived: bool = False  # The home has its newest version, which has all its captures.
    is_kept_by_taps: bool = False  # Some have lately asked whether it is.
    aging: Aging = ""  # What the settings ask of the home for this expired day, and no run has finished.
    is_removed: bool = False  # By `keep_archived_days`.


class Home(Struct, frozen=True, omit_defaults=True):
    """The one archive into which days may expire, and for which taps keep their files."""

    id: Name
    place: Annotated[str, Meta(max_length=5000)]
    elsewhere: tuple[Day, ...] = ()  # Days that had expired into another when the operator chose this one.


TAKEN_BACK = "back-"  # Starts the last part of the names of such a day's blobs.
NOT_EMPTY = (
    "the cluster has other captures of this day: keep those files, `publish` the day, `delete --wrong` it, "
    "take it back, and send them again"
)
OTHER_DELETIONS = (
    "If the day is wrong, add --wrong, and archives set it aside too. To do without a copy, add --unarchived"
)


class ListVersions(Call[list[HeldDay]], frozen=True):
    """Return a page of the days that follow `after`."""

    role = "read"
    after: Day | None = None
    for_room: bool = False  # Tell which may expire now, whatever `keep_days` and `keep_captures_s` say.
    only: Day | None = None  # Return just this day.


class GetHome(Call[Home | None], frozen=True):
    role = "read"


class Expired(Struct, frozen=True):
    home: Home | None
    days: tuple[DayInfo, ...] = ()
    held: HeldDay | None = None


class ListExpired(Call[Expired], frozen=True):
    """Return the `days` that have expired into the home, or what is `held` of one day if it has expired."""

    role = "read"
    day: Day | None = None


class NoteAged(Call[None], frozen=True):
    """Say that the home has done a day's `aging`."""

    day: Day
    off_site: str
    done: Aging


class SetHome(Change[Home], frozen=True):
    """Make an archive the home, on the operator's word."""

    home: Home

    @property
    def subject(self) -> tuple[str, ...]:
        return ("archive",)


class Expire(MatrixChange[None], frozen=True):
    """Let a day go, on the caller's word that it has just read this version back from an archive."""

    version: Version
    entry: Name
    archive: str = ""  # The id of its `Home`.
    files: Annotated[bytes, Meta(max_length=32)] = b""  # For `Day.off_site_files`.
    for_room: bool = False  # As in `ListVersions`.


class HoldBlobs(Call[str], frozen=True):
    """Return a new id under which blobs are kept for two minutes, or renew one."""

    owner: Annotated[str, Meta(pattern=r"\A([0-9]{1,19}-[0-9a-f]{16})?\Z")] = ""
    ends: bool = False  # Let that one's blobs go instead.


class RequireMatrix(Call[None], frozen=True):
    """Fail unless the nodes that are up show each blob of a day's matrices. Audits trust silent nodes."""

    day: Day


class TakeCaveats(MatrixChange[None], frozen=True):
    """Give a day the withdrawals and the doubt that an archive has of its life, and that it has forgotten."""

    version: Version


class TakeBack(MatrixChange[None], frozen=True):
    """Make an empty day this version, whose blobs have been stored under such an id."""

    version: Version
    last_version: int  # This and the next are what the caller knew of the day when it chose the version.
    off_site: str
    mends: bytes = b""  # Or the day isn't empty, and this is the manifest's digest of its damaged equal.
    source: Annotated[bytes, Meta(max_length=32)] = b""  # The digest of the manifest that it is a copy of.
    is_named: bool = False  # The operator has named its life.


TAPS_A_CALL = 1000  # Each is a key in one commit.


class TakeTaps(Change[list[Tap]], frozen=True):
    """Take each of an archive's words on taps that is later than the cluster's. Return those taken."""

    taps: Annotated[tuple[Tap, ...], Meta(max_length=TAPS_A_CALL)]

    @property
    def subject(self) -> tuple[str, ...]:
        return ("taps",)


LINE_CHARS = 2000
_Line = Annotated[str, Meta(max_length=LINE_CHARS, pattern=r"\A[^\x00-\x1f\x7f-\x9f]*\Z")]


class NoteArchived(Call[str], frozen=True):
    """Say that the home has a version whole, so that taps need keep its files no longer.

    Return why the day can't expire yet, if it stays for those taps.
    """

    role = "read"
    day: Day
    manifest: Annotated[bytes, Meta(max_length=64)]  # Its digest.
    archive: Name  # The id of its `Home`. A word on any other archive says nothing.


class NoteRun(Call[None], frozen=True):
    """Say that a run which copies days to this place begins or has ended, for `health`."""

    role = "read"
    place: _Line
    ended: bool
    trouble: _Line | None = None  # Empty if it went well, and None if it had nothing to try.
    was_opened: bool = False  # The place is an archive, which may have days of this cluster.


class ListArchives(Call[list[str]], frozen=True):
    """Return the places other than the home to which runs have lately copied days."""
