"""Where days and receipts are in the catalog."""

from collections.abc import Iterator, Mapping, Sequence
from itertools import chain, islice

from hypersum.errors import InvariantError
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.receipt import VOID, Receipt, Segment

DAYS, RECEIPTS = "day/", "receipt/"
RESENT = "resent/"  # The bytes of a re-send that stand in for a receipt's own, until the day has let them go.


def day_key(day: str) -> str:
    return DAYS + day


def receipts_prefix(day: str) -> str:
    return f"{RECEIPTS}{day}/"


def receipt_key(day: str, number: int) -> str:
    return f"{receipts_prefix(day)}{number:09}"


def resent_prefix(day: str) -> str:
    return f"{RESENT}{day}/"


def resent_key(day: str, number: int) -> str:
    return f"{resent_prefix(day)}{number:09}"


def prefixes_up_to(day: str, last: int) -> list[str]:
    """Return a few prefixes that match just the keys of receipts 0 to `last`."""
    end, start = receipt_key(day, last + 1), len(receipts_prefix(day))
    return [end[:at] + str(digit) for at in range(start, len(end)) for digit in range(int(end[at]))]


def days(entries: Mapping[str, bytes]) -> dict[str, Day]:
    keys = sorted(key for key in entries if key.startswith(DAYS))
    return {key.removeprefix(DAYS): records.decode(entries[key], Day) for key in keys}


def each_receipt(day: Day, lists: Sequence[bytes], entries: Mapping[str, bytes]) -> Iterator[Receipt]:
    """Decode a day's receipts one by one: the archived from its snapshot's `lists`, then the catalog's."""
    listed = islice(chain.from_iterable(map(records.each_listed, lists)), day.archived)
    credits = dict(day.credits)
    for number in range(1, day.receipts + 1):
        if (receipt := next(listed, None)) is VOID:
            yield VOID
            continue
        if receipt is None:
            if (data := entries.get(receipt_key(day.day, number))) is None:
                raise InvariantError(f"{day.day}: the catalog has lost receipt {number}")
            receipt = records.decode(data, Receipt)
        receipt = receipt.credited_to(credits[number]) if number in credits else receipt
        resent = entries.get(resent_key(day.day, number))
        yield receipt.relocated(records.decode(resent, Segment)) if resent else receipt
