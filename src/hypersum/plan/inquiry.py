"""What must be read before a day adds a receipt beside the others of its time.

`overlaps.py` comes first, and settles the files with which it has a run in common. `sharing.py` and
`scattered.py` judge it against the rest.
"""

from collections.abc import Collection, Generator, Iterable, Iterator, Mapping, Sequence

from msgspec.structs import replace

from hypersum.errors import Refused
from hypersum.plan.altered import is_altered_copy
from hypersum.plan.day import Day
from hypersum.plan.duplicates import also_sent_by
from hypersum.plan.ledger import Ledger
from hypersum.plan.offers import Around, Offer, as_kept, left_elsewhere
from hypersum.plan.overlaps import Collation, collation, known_between, one_for_each
from hypersum.plan.receipt import Common, Receipt, Segment
from hypersum.plan.scattered import Lookup, Tracing, are_one_file
from hypersum.plan.screening import are_marked_apart, are_plainly_distinct
from hypersum.plan.sharing import SEPARATE, MayRepeat, Search, refusal, searches
from hypersum.plan.writers import Writers, writers_of


def _other_observers(tap: str, listed_taps: Collection[str]) -> set[str]:
    """To list two taps is the operator's word that they are two observers."""
    return set(listed_taps) - {tap} if tap in listed_taps else set()


def _may_read(new: Receipt, other: Segment) -> bool:
    """Samples alone judge an append against other taps, or each second would cost a reading of every tap."""
    return not new.segment.parent or other.tap == new.tap


def _doubtful(offer: Offer, new: Receipt, ledger: Ledger, listed_taps: Collection[str]) -> list[int]:
    """Return the indexes of the receipts of a new one's time, less those that plainly have other packets."""
    indexes = ledger.at_same_time(new, _other_observers(new.tap, listed_taps))
    # More is known of these, and of those in `ledger.repeats`, than their samples show.
    known = {fact.other for fact in offer.segment.comparisons}
    known.update(one.sought for one in offer.sightings if one.found)
    known.update(key for one in offer.sightings if one.is_copy for key in (one.sought, one.holder))
    shared = {one.upload for one in offer.collated if one.is_shared}

    def is_known(one: Receipt) -> bool:
        return bool(known or ledger.repeats) and ((key := one.segment.key) in known or key in ledger.repeats)

    if is_known(new):
        return indexes
    others = [ledger.receipts[index] for index in indexes]
    screened = zip(indexes, others, are_plainly_distinct(new, others), strict=True)
    return [
        index
        for index, other, is_plain in screened
        if not is_plain or is_known(other) or other.segment.upload in shared
    ]


def _neighbour(own: Segment, other: Segment, day: Day, ledger: Ledger) -> dict[str, Segment]:
    """Return the append that may go on with a packet which one of the two has at its file's beginning."""
    if own.parent:
        before = None if other.parent else ledger.ending_with(own.head, own.parent.identity)
        field, index = "prequel", ledger.index_of(before.segment.key) if before else None
    else:
        field, index = "sequel", ledger.sequel(other)
    return {} if index is None else {field: as_kept(day, ledger, index)}


def _early_copies(keys: Iterable[str], ledger: Ledger) -> Iterator[str]:
    """Yield the keys of a day's captures and appends that are wholly within a longer one of these."""
    for index in (at for key in keys if (at := ledger.index_of(key)) is not None):
        longer = ledger.receipts[index].segment
        shared = dict(ledger.shared_with(longer.key))
        for one in (ledger.receipts[at].segment for at in (ledger.relatives(longer) if shared else ())):
            is_within = longer.first <= one.first and one.end <= shared.get(one.key, 0)
            if is_within and (one.first, one.end) != (longer.first, longer.end) and not one.separate:
                yield one.key


class Inquiry:
    """The questions about one offer, which has the runs of `commons` in common with other captures."""

    def __init__(
        self, offer: Offer, commons: Sequence[Common], around: Around, listed_taps: Collection[str]
    ) -> None:
        self._offer, self._commons, self._around, self._listed_taps = offer, commons, around, listed_taps
        self._shared = {fact.other: fact.shared for fact in offer.segment.comparisons}
        joined = {one.other for one in commons}
        # By day. A run with a file has all that is common with its early copies, which may be gone.
        self._settled = {name: {*joined, *_early_copies(joined, own)} for name, (_, own) in around.items()}
        self._overlapping = [ledger for _, ledger in around.values() if ledger.between]
        self._collated = {one.upload: one for one in offer.collated}
        self._alike = {one.upload for one in offer.collated if one.is_doubtful}
        key = offer.segment.key
        pairs = [(one, {one.sought, one.holder}) for one in offer.sightings]
        self._suspects = {
            at
            for one, keys in pairs
            if (one.is_near or one.found or one.is_copy) and key in keys
            for at in keys
        }
        self._copies = {at for one, keys in pairs if one.is_copy for at in keys}
        settled = joined.union(*self._settled.values())
        self._sightings = [one for one, keys in pairs if key not in keys or settled.isdisjoint(keys)]

    def collations(self, receipts: Mapping[str, Receipt]) -> Generator[None, None, tuple[Collation, ...]]:
        """Return the readings that its receipts in some days still need. It yields before each day."""
        asked = list[Collation]()
        for name, new in receipts.items():
            yield
            asked += self._collations(name, new)
        # A run may begin in a day that has all its packets from an early copy.
        read = {job.other.key for job in asked}
        for name, new in ((name, new) for name, new in receipts.items() if read and not new.hours):
            yield
            whole = replace(new, hours=new.segment.census.hours)
            asked += (job for job in self._collations(name, whole) if job.other.key in read)
        jobs, done = one_for_each(asked), self._collated
        unread = [job for job in jobs if not ((one := done.get(job.other.upload)) and one.answers(job))]
        keys = [job.other.key for job in unread]
        may_wait = {key for name in receipts for key in _early_copies(keys, self._around[name][1])}
        return tuple(job for job in unread if job.other.key not in may_wait)

    def _unscreened(self, new: Receipt, ledger: Ledger) -> list[int]:
        """Return the indexes of its tap's receipts of its time, less small ones that need no reading."""
        indexes, file = ledger.at_same_time(new, (), new.tap), new.segment.sure_file
        are_apart = are_marked_apart(new, [ledger.receipts[at] for at in indexes])
        overlapping = (own for one in self._overlapping for own, _ in one.between)
        if not any(are_apart) or self._commons or self._suspects or file in overlapping:
            return indexes
        return [at for at, is_apart in zip(indexes, are_apart, strict=True) if not is_apart]

    def _collations(self, name: str, new: Receipt) -> Iterator[Collation]:
        (day, ledger), own = self._around[name], new.segment
        beside = [(day, ledger, self._unscreened(new, ledger))]
        is_copy = (at := ledger.index_of(own.key)) is not None and ledger.receipts[at].tap != own.tap
        # Two duplicates may be two taps' files, from one backup.
        if not is_copy and (copies := also_sent_by(own.tap, day, ledger)):
            beside.append((day, ledger, sorted(copies.intersection(ledger.at_same_time(new)))))
        # A duplicate is compared with no relative, but its receipt has been.
        shared = dict(ledger.shared_with(own.key)) if is_copy else self._shared
        beside += left_elsewhere(own, name, self._around) if day.neighbours and not new.is_stray else ()
        each = ((day, ledger, index) for day, ledger, indexes in beside for index in indexes)
        for day, ledger, index in each if new.hours else ():
            key = (other := (earlier := ledger.receipts[index]).segment).key
            if (
                (other.tap != own.tap and (own.tap, key) not in day.duplicates)
                or key in self._settled[name]
                or shared.get(key)
                or are_one_file(own, other)
            ):
                continue
            known = known_between(own, other, self._commons, self._overlapping)
            job = collation(new, earlier, known, is_suspect=key in self._suspects)
            if job and not ((done := self._collated.get(other.upload)) and done.is_apart):
                if not (known or new.is_stray):
                    # The neighbours of a file that is under another name may be so too, and be overlooked.
                    least = Writers.BESIDE if is_copy or other.tap != own.tap else Writers.UNKNOWN
                    writers = writers_of(new, earlier.credited_to(own.tap), ledger, self._alike)
                    job = replace(job, writers=max(least, writers))
                if is_copy:  # It adds nothing, so a file that has gone is no cause to refuse it.
                    job = replace(job, sign_us=None, ends=())
                yield replace(job, other=as_kept(day, ledger, index), **_neighbour(own, other, day, ledger))

    def readings(self, name: str, new: Receipt) -> tuple[Receipt, list[Search], list[Lookup]]:
        """Also return it with its `repeats`. Raises Refused if it would count packets again."""
        if new.segment.holes and not new.segment.added_from(new.first):
            return new, [], []
        self._require_no_end(new, ledger := self._around[name][1])
        doubtful = _doubtful(self._offer, new, ledger, self._listed_taps)
        doubtful = [at for at in doubtful if ledger.receipts[at].segment.key not in self._offer.companions]
        wanted, tracing = list[Search](), Tracing(new, ledger.repeats, self._sightings)
        try:
            self._add_searches(name, new, doubtful, wanted)
            lookups = list(self._lookups(name, new, doubtful, tracing))
        except Refused:
            # A search may yet lead to a run with one append, which goes on in the one that would refuse it.
            if not (wanted := [one for one in wanted if one.other.tap == new.tap and one.other.parent]):
                raise
            return new, wanted, []
        return replace(new, repeats=tracing.repeats), wanted, lookups

    def _require_no_end(self, new: Receipt, ledger: Ledger) -> None:
        """Refuse it if it would add the first or last packet of a file that has gone."""
        gone = {
            one.upload
            for one in self._collated.values()
            if any(at >= new.first and new.segment.adds_any(at, at + 1) for at in one.ends)
        }
        for index in ledger.at_same_time(new, (), new.tap) if gone else ():
            if (other := ledger.receipts[index].segment).upload in gone:
                raise MayRepeat(
                    f"it overlaps {other.origin} (receipt {other.id}), which is lost or no longer kept to "
                    "compare with: if that is lost, send it again first. Or cut off the common time with "
                    f"`editcap -A` or `-B`. {SEPARATE}"
                )

    def _add_searches(self, name: str, new: Receipt, doubtful: list[int], wanted: list[Search]) -> None:
        observers, refusals = _other_observers(new.tap, self._listed_taps), list[Refused]()
        for day, ledger, indexes in (
            (*self._around[name], doubtful),
            *left_elsewhere(new.segment, name, self._around),
        ):
            for index in (at for at in indexes if ledger.receipts[at].tap not in observers):
                try:
                    own = self._searches(name, new, ledger.receipts[index])
                except Refused as error:
                    refusals.append(error)
                else:
                    wanted += (replace(one, other=as_kept(day, ledger, index)) for one in own)
        if refusals:
            raise refusals[0]

    def _searches(self, name: str, new: Receipt, earlier: Receipt) -> list[Search]:
        key, done = (other := earlier.segment).key, self._collated.get(earlier.segment.upload)
        if key in self._settled[name] or key in self._offer.companions:
            return []
        if (
            key in self._copies
            or (done and done.is_shared)
            or is_altered_copy(new, earlier, self._shared.get(key, 0))
        ):
            raise refusal(other)
        if key in self._offer.distinct or (done and done.is_apart):
            return []
        return [one for one in searches(new, earlier, self._shared.get(key, 0)) if _may_read(new, other)]

    def _lookups(self, name: str, new: Receipt, doubtful: list[int], tracing: Tracing) -> Iterator[Lookup]:
        """Yield the readings of kept captures that a tracing needs. Raises Refused as that does."""
        day, ledger = self._around[name]

        def other_files(one: Receipt, indexes: list[int]) -> list[Receipt]:
            settled = self._settled[name] if one is new else set()
            others = (other for at in indexes if (other := ledger.receipts[at]).segment.key not in settled)
            return [other for other in others if not are_one_file(one.segment, other.segment)]

        def beside_of(one: Receipt) -> list[Receipt]:
            return other_files(one, ledger.at_same_time(one, _other_observers(one.tap, self._listed_taps)))

        for lookup in tracing.lookups(beside, beside_of) if (beside := other_files(new, doubtful)) else ():
            index = ledger.index_of(lookup.holder.key)
            sought = new if (at := ledger.index_of(lookup.sought)) is None else ledger.receipts[at]
            is_allowed = _may_read(new, lookup.holder) and _may_read(new, sought.segment)
            if is_allowed and (index is None or as_kept(day, ledger, index).is_readable):
                yield lookup
