"""A day's receipts in order, and the rule that counts a capture once however it is sent."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

from msgspec import Struct

from hypersum.plan.receipt import Ack, Receipt


def _family(receipt: Receipt) -> tuple[str, bytes]:
    return receipt.tap, receipt.census.head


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
        self._families[_family(receipt)].append(number)
        return number

    def number(self, digest: bytes) -> int | None:
        return self._numbers.get(digest)

    def find(self, digest: bytes) -> Receipt | None:
        return self.receipts[number - 1] if (number := self.number(digest)) else None

    def relatives(self, receipt: Receipt) -> list[Receipt]:
        """Return the tap's captures that start with the same packet, and so may be prefixes."""
        return [self.receipts[n - 1] for n in self._families.get(_family(receipt), ())]


def merge_lists(lists: Sequence[Sequence[Receipt]], skips: dict[bytes, int]) -> list[Receipt]:
    """Join lists of one day's receipts from different times, of which the earlier have the last word.

    A restore may share a growing file's packets out anew, and a mix of two such ways would count some twice.
    So a list adds to a family only if it has all that were taken, and agrees with `skips`, which it extends.
    """
    taken: dict[bytes, Receipt] = {}
    for receipts in lists:
        own = {receipt.census.digest: receipt for receipt in receipts}
        at_odds = {_family(receipt) for digest, receipt in taken.items() if digest not in own}
        at_odds |= {_family(r) for d, r in own.items() if skips.get(d, r.census.skipped) != r.census.skipped}
        for receipt in receipts:
            if _family(receipt) not in at_odds:
                taken.setdefault(receipt.census.digest, receipt)
                skips[receipt.census.digest] = receipt.census.skipped
    # Another day mustn't take what this one has left out, which will be counted afresh.
    skips.update(
        {r.census.digest: -1 for receipts in lists for r in receipts if r.census.digest not in taken}
    )
    return list(taken.values())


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
