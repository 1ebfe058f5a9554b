"""Which receipts a retraction takes out of a day, and which uploads it then turns away. No I/O.

Nothing is subtracted. A round adds the day up from nothing, with those receipts void. So the day becomes
just what its other files give, and one that shares a beginning with a retracted file adds that itself.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from math import inf
from shlex import quote

from hypersum.capture.names import text_of
from hypersum.errors import Busy, Copy, HypersumError, Refused
from hypersum.plan import records, sifting
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.offers import Offer, Verdict
from hypersum.plan.old_holes import resting_on
from hypersum.plan.receipt import VOID, Receipt, Segment
from hypersum.plan.retracted import Retracted, are_alike

NAMED_FILES = 5


def files_of(ledger: Ledger, ids: Iterable[str] | None = None) -> dict[Retracted, list[Receipt]]:
    """Return a day's files, as a retraction records them, with their receipts. With `ids`, only those."""
    wanted = None if ids is None else set(ids)
    heads = sorted({id_.partition("-")[0] for id_ in wanted or ()})
    places = (at for head in heads for at in ledger.family(bytes.fromhex(head)))
    real = [ledger.receipts[at] for at in (ledger.real_from(0) if wanted is None else places)]
    groups = _grouped(ledger, [one for one in real if one.segment.end])
    groups += ([one] for one in _without_packets(ledger, real))
    alike = defaultdict[tuple[str, bytes], list[list[Receipt]]](list)
    for group in (group for group in groups if group[0].segment.start):
        alike[group[0].tap, group[0].segment.start].append(group)
    files = {_file_of(group, alike[group[0].tap, group[0].segment.start]): group for group in groups}
    chosen = (file for file in files if wanted is None or file.id in wanted)
    return {file: files[file] for file in sorted(chosen, key=lambda file: (file.tap, file.name, file.id))}


def _without_packets(ledger: Ledger, receipts: Iterable[Receipt]) -> list[Receipt]:
    """Return those of files that only state drops, as a recorder's do for its pauses.

    Other receipts of statements go with the file that they name, or have a counter that others go on with.
    """
    stating = (one for one in receipts if one.segment.start and not one.segment.end)
    if not (found := [one for one in stating if not any(it.start for it in one.segment.census.stated)]):
        return []
    others = (ledger.receipts[at].segment for at in ledger.real_from(0))
    named = {name for one in others if one.end for name in (one.start, one.head)}
    return [one for one in found if one.segment.start not in named]


def _grouped(ledger: Ledger, receipts: Iterable[Receipt]) -> list[list[Receipt]]:
    """Return the receipts of each file, the longest first.

    A receipt joins one of its tap that ends as it does or appends to it, or else a longer one of its name.
    """
    groups = list[list[Receipt]]()
    by_end, by_key = dict[tuple[str, bytes], list[Receipt]](), dict[str, tuple[Receipt, list[Receipt]]]()
    for receipt in sorted(receipts, key=lambda one: -one.segment.end):
        own = receipt.segment
        longer = (by_key.get(key) for key, shared in ledger.shared_with(own.key) if shared == own.end)
        named = (
            its for one, its in filter(None, longer) if one.tap == own.tap and are_alike(one.name, own.name)
        )
        if not (group := by_end.get((own.tap, own.identity)) or next(named, None)):
            groups.append(group := [])
        group.append(receipt)
        by_key[own.key], parent = (receipt, group), own.parent
        for end in own.identity, *((parent.identity, *dict(parent.days).values()) if parent else ()):
            by_end.setdefault((own.tap, end), group)
    return groups


def _file_of(receipts: Sequence[Receipt], alike: Iterable[Sequence[Receipt]]) -> Retracted:
    """`alike` are the files of its tap that have its first 100 packets."""
    own, segments = receipts[0].segment, [one.segment for one in receipts]
    before = (day for one in segments if one.parent for day, _ in one.parent.days)
    days = {*before, *(day for one in receipts for day in one.other_days)}
    # It stays as the file grows. An early reading of a retracted file may count again under another name.
    digest = records.digest(records.encode((own.tap, segments[-1].name, segments[-1].identity)))
    return Retracted(
        id=f"{own.head.hex()}-{digest.hex()}",
        tap=own.tap,
        name=own.name,
        head=own.head,
        start=own.start,
        identities=(*(one.identity for one in segments[1:] if not one.start), own.identity),
        packets=sum(one.packets for one in receipts),
        end=own.end,
        is_old=bool(own.old),
        other_days=tuple(sorted(days.difference(*(one.days for one in segments)))),
        other_names=tuple(sorted({one.name for one in segments} - {own.name})),
        paths=tuple(sorted({text_of(one.origin) for one in segments if one.path})),
        spared=tuple(one.segment.identity for other in alike if other is not receipts for one in other),
    )


def indexes_of(ledger: Ledger, files: Iterable[Retracted]) -> set[int]:
    """Return the indexes of some files' receipts, with those of their statements, which have no head."""
    stated = defaultdict[bytes, list[int]](list)
    for at in ledger.family(b""):
        stated[ledger.receipts[at].segment.start].append(at)
    return {
        at
        for file in files
        for at in (*ledger.family(file.head), *stated[file.start], *stated[file.head])
        if file.includes(ledger.receipts[at].segment)
    }


def counts(ledger: Ledger, file: Retracted, cutoff: float = inf) -> bool:
    """Whether any of a day's first so many receipts is of a file."""
    return any(at < cutoff and file.includes(ledger.receipts[at].segment) for at in ledger.family(file.head))


def without(ledger: Ledger, files: Iterable[Retracted]) -> Ledger:
    """Return a ledger in which some files' receipts are void. The others keep their numbers."""
    gone = indexes_of(ledger, files)
    return Ledger(VOID if at in gone else receipt for at, receipt in enumerate(list(ledger.receipts)))


def require_separable(day: Day, ledger: Ledger, files: Collection[Retracted]) -> None:
    """Raise unless the day's other files can be added up without these."""
    gone = indexes_of(ledger, files)
    if not day.keeps_all and (cause := sifting.obstacle(day, ledger, gone)):
        raise HypersumError(
            f"{day.day} can't be added up again, since some of its captures have expired, and {cause}. "
            "If its taps still have the right files, you can `delete --wrong` the day and send those again"
        )
    receipts = [ledger.receipts[at] for at in sorted(gone)]
    # Releases 0.8.0 and 0.9.0 left packets out of one file that another had. A longer copy inherits that.
    leaning = [one for one, _ in resting_on(receipts, ledger)]
    kin = sorted({at for one in (*receipts, *leaning) for at in ledger.family(one.segment.head)} - gone)
    ends = {ledger.receipts[at].segment.identity for at in kin}
    for receipt in map(ledger.receipts.__getitem__, kin):
        parent = receipt.segment.parent
        is_stranded = parent and (end := dict(parent.days).get(day.day)) and end not in ends
        leaning += [receipt] * bool(is_stranded or receipt.segment.holes)
    if leaning:
        names = sorted({f"{one.tap}/{one.name}" for one in leaning})
        raise HypersumError(
            f"{day.day} has only a part of {', '.join(names[:NAMED_FILES])}, whose other packets are in what "
            "would be retracted: retract that too. After `--undo` for it, it can be sent again whole"
        )


def require_unretracted(offer: Offer, day: Day, files: Iterable[Retracted]) -> None:
    """Turn away a retracted file. One that begins like it waits while the day still has that."""
    segment = offer.segment
    for file in (file for file in files if file.stands and file.begins_like(segment)):
        undo = _undoing(day.day, file)
        is_same = segment.tap == file.tap and segment.identity in file.identities and not segment.parent
        begins_so = offer.identities.get(file.end) == file.identities[-1]
        if is_same or (begins_so and _may_be_all_in(day.day, segment, file)):
            raise Copy(f"it has been retracted from {day.day}, so it is left out. {undo} lets it in again")
        if segment.tap == file.tap and file.has_name(segment.name) and segment.identity not in file.spared:
            raise Refused(
                f"it has the name and the first packets of a file that has been retracted from {day.day}. "
                f"If it is the right one, give it another name, or run {undo}"
            )
        if day.retracting:  # It would be acknowledged for packets that are about to go.
            raise Busy(f"it begins like {file.tap}/{file.name}, which is being retracted from {day.day}")


def _may_be_all_in(day: str, segment: Segment, file: Retracted) -> bool:
    """Whether it may be all of a followed file, and have no more in that day than was retracted."""
    is_longer = not segment.parent and 0 < file.end < segment.end and segment.identity not in file.spared
    is_alike = segment.tap == file.tap and file.has_name(segment.name) and file.begins_like(segment)
    if not (file.stands and is_longer and is_alike and day in segment.days):
        return False
    return sum(hour.packets for hour in segment.within(day).census.hours) == file.packets


def identity_for_barring(offer: Offer, days: Iterable[tuple[Day, Iterable[Retracted]]]) -> int:
    """Return after how many packets `barring` needs the upload's identity, or 0."""
    ends = (file.end for day, files in days for file in files if _may_be_all_in(day.day, offer.segment, file))
    return next((end for end in ends if end not in offer.identities), 0)


def barring(offer: Offer, days: Iterable[tuple[Day, Sequence[Retracted]]]) -> tuple[Copy | None, set[str]]:
    """If an upload is a retracted file, return why it is left out, and the days that have barred it.

    The others are yet to say whether they lack it. A followed file's first day knows only a beginning of it.
    """
    errors, is_whole = dict[str, Refused](), False
    for day, files in days:
        is_whole |= any(file.stands and offer.segment.identity in file.identities for file in files)
        try:
            require_unretracted(offer, day, files)
        except Refused as error:
            errors[day.day] = error
    copy = next((error for error in errors.values() if isinstance(error, Copy)), None)
    refusal = next((error for error in errors.values() if not isinstance(error, Copy)), None)
    if refusal and not (copy and is_whole):  # It may have grown in that day since.
        raise refusal
    return copy, set(errors)


def left_out(copy: Copy, lacking: Sequence[str]) -> Refused:
    """Only a file that no day lacks may be left out of a sign-off."""
    if not lacking:
        return copy
    return Refused(
        f"{', '.join(lacking)} lacks its packets, but {copy}. Then send it, and retract it from there again"
    )


def require_not_grown(offer: Offer, day: str, new: Receipt, files: Iterable[Retracted]) -> Verdict | None:
    """Refuse an upload that begins with all of a retracted file of its tap, if its `new` receipt adds that.

    Return what its uploader must find out first, if anything. A file of format 1 goes by its first packet.
    """
    segment = offer.segment
    for file in (file for file in files if file.stands and file.tap == segment.tap and new.first < file.end):
        if file.is_old and not segment.parent:
            if offer.old_head is None:
                return Verdict(wants_old_head=True)
            part = "the first packet" * (offer.old_head == file.head)
        elif file.begins_like(segment) and file.end <= segment.end and segment.identity not in file.spared:
            if file.end not in offer.identities:
                return Verdict(wants_identity=file.end)
            part = "all the packets" * (offer.identities[file.end] == file.identities[-1])
        else:
            continue
        if part:
            raise Refused(
                f"it begins with {part} of {file.name}, which has been retracted from {day}. "
                f"If it is to count, run {_undoing(day, file)}"
            )
    return None


def require_known(day: str, files: Iterable[Retracted], listed: Iterable[Retracted]) -> None:
    """Refuse an archive's version whose manifest doesn't list all of a day's retracted files."""
    known = {file.id: file.turn for file in listed}
    for file in (file for file in files if known.get(file.id, 0) < file.turn):
        raise HypersumError(
            f"that version is from before {file.tap}/{file.name} was retracted, and may have it. Take a "
            f"later one, or first run {_undoing(day, file)}"
        )


def _undoing(day: str, file: Retracted) -> str:
    return f"`hypersum retract {day} --file {quote(f'{file.tap}/{file.name}')} --undo`"
