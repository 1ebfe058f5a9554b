"""A day's receipts in order, and the rule that counts a capture once however it is sent."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

from msgspec import Struct

from hypersum.errors import Busy, Refused
from hypersum.plan.receipt import Ack, Receipt


class Ledger:
    """Receipt n is at index n - 1."""

    def __init__(self, receipts: Iterable[Receipt] = ()) -> None:
        self.receipts: list[Receipt] = []
        self._numbers: dict[bytes, int] = {}
        self._families: dict[tuple[str, bytes], list[int]] = defaultdict(list)
        for receipt in receipts:
            self.append(receipt)

    def append(self, receipt: Receipt) -> int:
        self.receipts.append(receipt)
        number = self._numbers[receipt.census.digest] = len(self.receipts)
        self._families[receipt.tap, receipt.census.head].append(number)
        return number

    def number(self, digest: bytes) -> int | None:
        return self._numbers.get(digest)

    def find(self, digest: bytes) -> Receipt | None:
        return self.receipts[number - 1] if (number := self.number(digest)) else None

    def relatives(self, receipt: Receipt) -> list[Receipt]:
        """Return the tap's captures that start with the same packet, and so may be prefixes."""
        return [self.receipts[n - 1] for n in self._families.get((receipt.tap, receipt.census.head), ())]


class Verdict(Struct, frozen=True):
    """One of four answers to an offered receipt."""

    ack: Ack | None = None
    relatives: tuple[Receipt, ...] = ()  # Compare the file with these, and offer it again.
    skip: int | None = None  # Count it again without this many leading packets, and offer it again.
    kept: frozenset[str] = (
        frozenset()
    )  # It would replace these blobs: see that its own exist, and offer it again.


def judge(receipt: Receipt, compared: Collection[bytes], ledgers: Sequence[Ledger]) -> Verdict:
    """Decide on a receipt whose `skipped` reflects a comparison with the `compared` digests.

    Judging and recording happen with no other receipt in between, and an offer stands only if
    it was compared with every relative. So two versions of a growing file can't both add their
    common packets, even when they arrive together.
    """
    census = receipt.census
    for ledger in ledgers:
        if first := ledger.find(census.digest):
            if first.census.skipped != census.skipped:
                return Verdict(skip=first.census.skipped)
            # An offer that is repeated because its answer was lost is still the first.
            repeated = (first.tap, first.received_s) == (receipt.tap, receipt.received_s)
            return Verdict(ack=_acknowledge(receipt, new_packets=receipt.packets if repeated else 0))
    relatives = {other.census.digest: other for ledger in ledgers for other in ledger.relatives(receipt)}
    if unseen := tuple(other for digest, other in relatives.items() if digest not in compared):
        return Verdict(relatives=unseen)
    return Verdict(ack=_acknowledge(receipt, new_packets=receipt.packets))


def require_whole_family(receipt: Receipt, ledgers: Sequence[Ledger]) -> None:
    """Refuse a file if a deleted day has taken away part of what its other versions added.

    A receipt skips the same packets in each of its days, so those days must agree on what they hold.
    """
    digest, skipped = receipt.census.digest, receipt.census.skipped
    firsts = [first for ledger in ledgers if (first := ledger.find(digest))]
    family = [other for ledger in ledgers for own in (receipt, *firsts) for other in ledger.relatives(own)]
    for day, ledger in zip(receipt.days, ledgers, strict=True):
        for other in family:
            if day not in other.days or ledger.number(other.census.digest):
                continue
            # The file itself can fill its own gap, if none of its packets there were ever another's.
            lacks_start = other.census.skipped and day == other.days[0]
            if other.census.digest != digest or lacks_start or any(map(ledger.relatives, (receipt, other))):
                kept = " and ".join(name for name in other.days if name != day)
                raise Refused(
                    f"it has grown, or has a longer version, and {day} was deleted with a part of that "
                    f"(receipt {other.id}). To count it again, first delete {kept} too"
                )
    if (
        skipped
        and not firsts
        and all(min(o.census.packets, receipt.census.packets) != skipped for o in family)
    ):
        raise Busy("an earlier version of the file has just been deleted: send it again")


def _acknowledge(receipt: Receipt, *, new_packets: int) -> Ack:
    census = receipt.census
    return Ack(
        file=receipt.name,
        receipt=receipt.id,
        packets=census.packets,
        new_packets=new_packets,
        windows=census.windows,
        duplicate=census.packets > 0 and not new_packets,
        cut_short=census.cut_short,
        unaddressed=census.unaddressed,
        days=receipt.days,
    )
