"""Where days and receipts are in the catalog."""

from collections.abc import Iterator, Mapping

import msgspec

from hypersum.errors import InvariantError
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.receipt import Receipt

DAYS = "day/"


def day_key(day: str) -> str:
    return DAYS + day


def receipts_prefix(day: str) -> str:
    return f"receipt/{day}/"


def receipt_key(day: str, number: int) -> str:
    return f"{receipts_prefix(day)}{number:09}"


def prefixes_up_to(day: str, last: int) -> list[str]:
    """Return a few prefixes that match just the keys of receipts 0 to `last`."""
    end, start = receipt_key(day, last + 1), len(receipts_prefix(day))
    return [end[:at] + str(digit) for at in range(start, len(end)) for digit in range(int(end[at]))]


def days(entries: Mapping[str, bytes]) -> dict[str, Day]:
    return {key.removeprefix(DAYS): records.decode(entries[key], Day) for key in sorted(entries)}


def receipts(day: Day, archive: bytes | None, entries: Mapping[str, bytes]) -> list[Receipt]:
    return list(each_receipt(day, archive, entries))


def each_receipt(day: Day, archive: bytes | None, entries: Mapping[str, bytes]) -> Iterator[Receipt]:
    """Decode the archived receipts one by one, overlaid with those that the catalog has."""
    archived = records.decode(archive, list[msgspec.Raw]) if archive else []
    for number in range(1, day.receipts + 1):
        data = entries.get(receipt_key(day.day, number))
        if data is None and number > len(archived):
            raise InvariantError(f"{day.day}: the catalog has lost receipt {number}")
        yield records.decode(archived[number - 1] if data is None else data, Receipt)
